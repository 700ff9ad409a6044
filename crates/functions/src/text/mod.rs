//! Strings and bytes: their functions, regular expressions, URLs, hashes, encodings, `uuid` and `ipaddress`.
//!
//! A string is counted in code points. A `char` is stored with its padding.

mod binary;
mod case;
mod color;
mod compose;
mod counts;
pub(crate) mod encoding;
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
    offset_beyond_ascii(text.as_bytes(), chars)
}

/// Counts the bytes that start a character, eight at a time.
fn offset_beyond_ascii(bytes: &[u8], mut chars: usize) -> usize {
    const ONES: u64 = u64::MAX / 255;
    let (words, tail) = bytes.as_chunks::<8>();
    for (index, word) in words.iter().enumerate() {
        let word = u64::from_le_bytes(*word);
        // Each byte of this is the number of characters that start in the word up to that byte.
        let started = ((!word >> 7 | word >> 6) & ONES).wrapping_mul(ONES).to_le_bytes();
        match chars.checked_sub(started[7].into()) {
            Some(left) => chars = left,
            None => return index * 8 + started.iter().filter(|count| usize::from(**count) <= chars).count(),
        }
    }
    let mut starts = (0..tail.len()).filter(|offset| tail[*offset] & 0xc0 != 0x80);
    words.len() * 8 + starts.nth(chars).unwrap_or(tail.len())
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

#[cfg(test)]
mod tests {
    use rand::prelude::*;
    use rand_chacha::ChaCha8Rng;

    use super::*;

    #[test]
    fn offsets_are_those_of_the_decoded_characters() {
        let random = &mut ChaCha8Rng::seed_from_u64(1);
        for length in (0..30).cycle().take(2000) {
            let text: String = (0..length).map(|_| ['a', ' ', 'é', '語', '😀'].choose(random).unwrap()).collect();
            for chars in (0..length + 2).chain([usize::MAX]) {
                let expected = text.char_indices().nth(chars).map_or(text.len(), |(offset, _)| offset);
                assert_eq!(offset_of(&text, chars), expected, "{chars} of {text}");
            }
        }
    }
}
