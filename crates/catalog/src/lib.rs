//! Table names, and their snapshots.
//!
//! A cluster has several [`Catalogs`]. In each, a `Metastore` says which tables there are and where, and
//! [`Catalog::pin`] fixes a table's snapshot. Scanning that gives a `TableScanExec`: a `ScanSpec` that says what to
//! read and the `Split`s that say where. Both are plain data, which a worker's scan turns into rows.
//!
//! The crate knows nothing of stages, tasks or SQL text.

mod aliases;
mod bounded_files;
mod catalog;
mod catalogs;
mod exact;
mod folder;
mod found;
mod hive;
mod iceberg;
mod lineage;
mod listings;
mod metastore;
mod name;
mod rows;
mod server_locations;
mod snapshot;
mod statistics;
mod summaries;
mod table;
mod view;
mod write;

pub use aliases::{Alias, Location, Matters};
pub use bounded_files::{ImmutableFile, table_of_files};
pub use catalog::Catalog;
pub use catalogs::{CatalogUrl, Catalogs};
pub use exact::ExactStatistic;
pub use found::Found;
use holdfast_tables::off_thread;
pub use holdfast_tables::prune::Bounds;
pub use holdfast_tables::schema::MetadataColumn;
pub use holdfast_tables::throttle::with_submitter;
pub use iceberg::{Declaration, DeclaredColumn};
pub use lineage::{ColumnLineage, Concerns, Lineage, Shift};
pub use metastore::WarehouseSetup;
pub use name::{AsOf, MetadataTable, Selection, TableName};
pub use snapshot::SnapshotIdentity;
pub use table::{
    comment_of, declaration_of, exact_statistic, has_files, identity_of, is_same_snapshot, padded_numbers_of,
    snapshot_id_of, unfiltered_partition_columns, with_all_statistics, with_metadata_columns, with_statistics_ignored,
    with_subfields, with_summary_rows,
};
pub use view::View;
pub use write::gate::{InUse, LiveWrite, Queries};
pub use write::upkeep::{CompactionSource, Deletion, Procedure};
pub use write::{
    Alteration, Clearance, Collected, ColumnChange, ColumnDefinition, ColumnPosition, Commit, Committed, Ended, Fence,
    Fingerprint, IfExists, Intent, Kind, Layout, Plan, Positions, Property, Request, RowSource, Settled, StoredColumn,
    TableDefinition, TableRead, Unsettled, Verdict,
};

/// The catalog of `--tables`. A bare name is looked for there, unless its query names another.
pub const DEFAULT_CATALOG: &str = "holdfast";
/// The engine's own tables. No metastore may take its name.
pub const SYSTEM_CATALOG: &str = "system";
/// Where a bare name is looked for, unless its query names another schema.
pub const DEFAULT_SCHEMA: &str = "default";
