//! Names and traits: all that a statement knows of catalogs and table formats.
//!
//! A [`CatalogList`] pins a table by its name. What it gives is a [`View`], or a [`table::Table`] around a format's
//! [`snapshot::Snapshot`]. Scanning that gives a `TableScanExec`: a `ScanSpec` that says what to read and the `Split`s that
//! say where. A write is a [`Request`], which its catalog answers with a [`WritePlan`].
//!
//! The crate does no I/O, and knows no format and no metastore. So `holdfast_sql` is built beside those, not after them.

mod catalog_list;
mod declaration;
pub mod lineage;
mod name;
mod request;
pub mod snapshot;
pub mod statistics;
pub mod summaries;
pub mod table;
mod view;
mod write_plan;

pub use catalog_list::{CatalogEntry, CatalogList, read_only};
pub use declaration::{Declaration, DeclaredColumn};
pub use holdfast_tables::schema::MetadataColumn;
pub use lineage::{ColumnLineage, Concerns, Lineage, Shift};
pub use name::{AsOf, MetadataTable, Selection, TableName};
pub use request::{
    Alteration, Automatic, ColumnChange, ColumnDefinition, ColumnPosition, IfExists, Kind, PartitionSync, Procedure,
    Property, Request, TableDefinition, Unload,
};
pub use snapshot::SnapshotIdentity;
pub use statistics::ExactStatistic;
pub use table::{
    comment_of, declaration_of, exact_statistic, has_files, identity_of, is_same_snapshot, padded_numbers_of,
    reads_every_value, snapshot_id_of, unfiltered_partition_columns, with_all_statistics, with_metadata_columns,
    with_statistics_ignored, with_subfields, with_summary_rows,
};
pub use view::View;
pub use write_plan::{CompactionSource, Layout, RowLineage, RowSource, StoredColumn, TableRead, WritePlan};

/// The catalog of `--tables`. A bare name is looked for there, unless its query names another.
pub const DEFAULT_CATALOG: &str = "holdfast";
/// The engine's own tables. No metastore may take its name.
pub const SYSTEM_CATALOG: &str = "system";
/// Where a bare name is looked for, unless its query names another schema.
pub const DEFAULT_SCHEMA: &str = "default";
