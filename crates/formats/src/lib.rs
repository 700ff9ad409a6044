//! Table formats: folders of files, Hive's tables and Iceberg's.
//!
//! [`Readers`] turns a table's [`Definition`] into a `Snapshot`, which knows the table's columns and finds the splits of a
//! scan. A new table format is a module with such a snapshot, a kind of definition, and an arm in [`Readers::pin`].
//!
//! The crate knows nothing of catalogs or commits, and reads no rows.

mod bounded_files;
mod definition;
mod exact;
pub mod folder;
pub mod hive;
pub mod iceberg;
mod listings;
mod readers;
mod rows;
mod statistics;

pub use bounded_files::{ImmutableFile, table_of_files};
pub use definition::{Definition, Location, refuse_overlap};
use holdfast_tables::off_thread;
pub use readers::Readers;
