//! The Iceberg table format: metadata files, manifest lists, manifests, and which deletes apply to which data files.
//!
//! Both coordinators and workers may import this crate. It knows nothing of catalogs, table names, stages or tasks.
//!
//! The `iceberg` library gives the types of schemas, partition specs and values. It is built on another version of Arrow,
//! so nothing of Arrow passes through it, and data files are read just as those of a folder are.

pub mod avro;
mod deletes;
mod imported;
mod locator;
mod manifest;
mod manifest_list;
mod metadata;
pub mod parse;
mod partitions;
mod scan;
mod snapshot;
pub mod types;
mod update;
mod wire;

pub use deletes::{DeleteFiles, DeleteIndex};
pub use locator::Locator;
pub use manifest::{Entry, Manifest, Manifests, Partition, count_entries, for_each_path};
pub use manifest_list::{ManifestList, Unverified};
pub use metadata::{FIRST_PARTITION_FIELD_ID, Reference, Snapshot, TableMetadata};
pub use scan::Scan;
pub use snapshot::Metadata;
pub use update::{LAST_ADDED, Update};
