//! Strings and bytes: their functions, regular expressions, URLs, hashes, encodings, `uuid` and `ipaddress`.
//!
//! A string is counted in code points. A `char` is stored with its padding.

mod binary;
mod case;
mod color;
mod compose;
mod encoding;
mod extension;
mod format;
mod hash;
mod identifiers;
mod regexp;
mod search;
mod slice;
mod spooky;
mod transform;
mod url;

pub use color::describe as describe_color;
use datafusion::common::Result;
pub use identifiers::{can_cast, cast};
pub use slice::is_space;

use crate::error::invalid_value;
use crate::{Registry, Type, Typed};

pub fn register(registry: &mut Registry) {
    slice::register(registry);
    search::register(registry);
    compose::register(registry);
    transform::register(registry);
    regexp::register(registry);
    url::register(registry);
    binary::register(registry);
    encoding::register(registry);
    hash::register(registry);
    identifiers::register(registry);
    format::register(registry);
    color::register(registry);
    extension::register(registry);
}

/// No `varchar` has a greater length. One that could has none.
const MAX_LENGTH: u128 = i32::MAX as u128;

fn declared_length(value: &Typed) -> u128 {
    match value.ty {
        Type::Varchar(Some(length)) | Type::Char(length) => length.into(),
        _ => MAX_LENGTH,
    }
}

fn varchar_of(length: u128) -> Type {
    Type::Varchar((length < MAX_LENGTH).then_some(length as u32))
}

#[inline]
fn char_count(text: &str) -> usize {
    if text.is_ascii() { text.len() } else { text.chars().count() }
}

/// The byte at which a text has had so many characters, or its end.
#[inline]
fn offset_of(text: &str, chars: usize) -> usize {
    let ascii_end = chars.min(text.len());
    if text.as_bytes()[..ascii_end].is_ascii() {
        return ascii_end;
    }
    text.char_indices().nth(chars).map_or(text.len(), |(offset, _)| offset)
}

/// A count that cannot be negative, or any greater one, as a size.
#[inline]
fn size(count: i64) -> usize {
    count.try_into().unwrap_or(0)
}

#[inline]
fn require(condition: bool, message: &str) -> Result<()> {
    if condition { Ok(()) } else { Err(invalid_value(message)) }
}
