//! A cluster's catalogs, and the commits to them.
//!
//! There are several [`Catalogs`]. In each, a `Metastore` says which tables there are and where. [`Catalog::pin`] has
//! `holdfast_formats` fix a table's snapshot, and `write` changes a table. A statement sees both only through the names and
//! traits of `holdfast_connector`, of which this crate passes on those that its own callers need.
//!
//! The crate knows nothing of stages, tasks or SQL text.

mod aliases;
mod catalog;
mod catalogs;
mod external_locations;
mod found;
mod metastore;
mod server_locations;
mod uncommitted;
mod view;
mod write;

pub use aliases::{Alias, Location, Matters};
pub use catalog::Catalog;
pub use catalogs::Catalogs;
pub use external_locations::named_place;
pub use found::Found;
pub use holdfast_connector::{
    Alteration, Automatic, ColumnChange, ColumnDefinition, ColumnLineage, DEFAULT_CATALOG, DEFAULT_SCHEMA, IfExists,
    Lineage, Procedure, Property, Request, SYSTEM_CATALOG, Selection, Shift, SnapshotIdentity, TableDefinition,
    TableName, Unload, View, WritePlan,
};
pub use holdfast_formats::{ImmutableFile, table_of_files};
use holdfast_formats::{hive, iceberg};
pub use holdfast_metastore::CatalogUrl;
use holdfast_tables::off_thread;
pub use holdfast_tables::own_files;
pub use holdfast_tables::prune::Bounds;
pub use holdfast_tables::throttle::with_submitter;
pub use metastore::WarehouseSetup;
pub use write::gate::{InUse, LiveWrite, Queries};
pub use write::upkeep::{Assessment, Deletion};
pub use write::{
    Clearance, Collected, Commit, Committed, Ended, Fence, Fingerprint, Intent, Kind, Plan, Positions, Settled,
    Unsettled, Verdict,
};
