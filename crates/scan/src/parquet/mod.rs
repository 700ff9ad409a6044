//! From the bytes of a Parquet row group to the columns of its table.

pub mod block;
pub mod bloom;
mod checksum;
pub mod chunks;
mod conform;
pub mod decoder;
pub mod dropped_parts;
pub mod pages;
pub mod row_group;
