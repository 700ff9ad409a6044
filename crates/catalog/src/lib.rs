//! Tables, snapshots, splits and scans.
//!
//! On a coordinator, [`Catalog::pin`] fixes a table's snapshot, and scanning it gives a [`TableScanExec`]: a
//! [`ScanSpec`] that says what to read and the [`Split`]s that say where. Both are plain data. On a worker, a
//! [`ScanReader`] turns any share of those splits into rows, reading exactly the pinned versions or failing.
//!
//! The crate knows nothing of stages, tasks or SQL text.

mod catalog;
mod clustering;
mod error;
mod folder;
mod footer;
mod hedge;
mod iceberg;
mod plan;
mod prune;
mod scan;
mod schema;
mod split;
mod statistics;
mod storage;
mod table;
mod wire;

pub use catalog::Catalog;
pub use clustering::Clustering;
pub use plan::{ScanFacts, ScanSpec, TableScanExec};
pub use scan::{DiskCache, HotColumns, Lender, Lenders, ScanExec, ScanReader};
pub use split::Split;
