//! From the bytes of a Parquet row group to the columns of its table.

pub mod block;
mod checksum;
mod conform;
pub mod fetch;
pub mod interval;
pub mod row_group;
