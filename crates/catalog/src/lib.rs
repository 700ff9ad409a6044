//! Table names, and their snapshots.
//!
//! [`Catalog::pin`] fixes a table's snapshot, and scanning it gives a `TableScanExec`: a `ScanSpec` that says what to
//! read and the `Split`s that say where. Both are plain data, which a worker's scan turns into rows.
//!
//! The crate knows nothing of stages, tasks or SQL text.

mod catalog;
mod folder;
mod iceberg;
mod snapshot;
mod statistics;
mod table;

pub use catalog::Catalog;

/// Where a bare name is looked for, unless its query names another schema.
pub const DEFAULT_SCHEMA: &str = "default";
