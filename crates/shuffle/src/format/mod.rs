//! The bytes of an output.
//!
//! ```text
//! output    = index | blocks of partition 0 | blocks of partition 1 | ...
//! block     = header | body                           the body perhaps compressed
//! body      = column | column | ... | 8 zeros
//! column    = validity | values                       like Arrow's, with integers packed in the bits they need
//! ```
//!
//! An output has the same bytes wherever it is, so a reader that loses one place carries on from another at the same
//! offset.
//!
//! A wide shuffle has blocks of few rows, so a block must cost next to nothing. It carries no schema, which the reader
//! knows from the plan, and no padding. Nothing but a dictionary is allocated for it, either when it is written or when it is read.

mod bits;
pub(crate) mod block;
mod columns;
mod dictionary;
pub(crate) mod index;
mod name;
mod nested;
mod staging;
#[cfg(test)]
mod tests;
mod values;
mod words;

pub use block::{Body, Draft};
pub use columns::Layout;
pub(crate) use name::Name;
pub use staging::Staging;

use crate::Corrupt;

const _: () = assert!(cfg!(target_endian = "little"), "buffers are written as they lie in memory");

/// The most rows in a block, and in a batch that is made of several.
pub(crate) const BLOCK_ROWS: usize = 8192;

/// Takes the first `length` bytes off what is left of a body.
fn take<'a>(from: &mut &'a [u8], length: usize) -> Result<&'a [u8], Corrupt> {
    from.split_off(..length).ok_or(Corrupt("a block ends within a column"))
}
