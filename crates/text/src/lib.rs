//! Files of text: CSV, JSON and Hive's lines. A [`RangeReader`] turns bytes into rows, and [`infer`] finds the columns of
//! files that nobody has declared.
//!
//! There are two sets of rules. In a folder, a value is read exactly or is an error. In a table of a metastore, it is read as
//! Trino reads it, which often means NULL. No error quotes a value, since its row may be hidden from the user.
//!
//! The crate does no I/O, and knows nothing of tables, splits or filters.

mod column;
mod decompress;
mod fault;
mod framing;
pub mod infer;
mod reader;
mod syntax;
#[cfg(test)]
mod tests;
mod values;

pub use crate::fault::LineError;
pub use crate::framing::{LOOKAHEAD_BYTES, count_lines};
pub use crate::reader::{RangeReader, Step, Wanted};
