//! The bytes of an output.
//!
//! ```text
//! output    = index | blocks of partition 0 | blocks of partition 1 | ...
//! block     = header | column | column | ...          the columns perhaps compressed as one
//! column    = buffer | buffer | ...                   like Arrow's, with integers packed in the bits they need
//! ```
//!
//! An output has the same bytes wherever it is, so a reader that loses one place carries on from another at the same
//! offset. Everything is padded to 16 bytes, the alignment of Arrow's widest values. Blocks carry no schema, which
//! for a small partition would outweigh the rows: the reader knows it from the plan.

pub(crate) mod block;
mod buffers;
mod columns;
pub(crate) mod index;
mod name;
mod staging;
#[cfg(test)]
mod tests;
mod values;
mod words;

pub(crate) use columns::Layout;
pub(crate) use name::Name;
pub(crate) use staging::Staging;

pub(crate) const ALIGNMENT: usize = 16;

const _: () = assert!(cfg!(target_endian = "little"), "buffers are written as they lie in memory");
