//! What the catalog and the scan both know about tables: files and their versions, footers, schemas and pruning.
//!
//! The crate knows nothing of table names, snapshots, stages or tasks.

mod arrow_schema;
mod calendar;
mod categories;
pub mod clustering;
pub mod convert;
pub mod description;
pub mod error;
pub mod file;
pub mod footer;
pub mod footer_reader;
pub mod invalid_text;
pub mod leaves;
pub mod memory;
pub mod off_thread;
pub mod only_values;
pub mod overwrites;
pub mod own_files;
mod pace;
pub mod page_index;
mod pandas;
mod probe;
pub mod prune;
mod renewing;
pub mod schema;
pub mod schema_check;
pub mod shared_looks;
pub mod small_files;
pub mod storage;
mod stored_schema;
pub mod subfields;
pub mod text;
pub mod thrift;
pub mod throttle;
pub mod vended;
mod wire;
