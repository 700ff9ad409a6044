//! The Iceberg table format: metadata files, manifest lists, manifests, and which deletes apply to which data files.
//!
//! Both coordinators and workers may import this crate. It knows nothing of catalogs, table names, stages or tasks.
//!
//! The `iceberg` library gives the types of schemas, partition specs and values. It is built on another version of Arrow,
//! so nothing of Arrow passes through it, and data files are read just as those of a folder are.

pub mod avro;
mod deletes;
mod difference;
mod imported;
mod locator;
mod manifest;
mod manifest_list;
mod metadata;
pub mod parse;
mod partitions;
mod scan;
mod schema_json;
mod snapshot;
mod summaries;
mod targets;
pub mod types;
mod update;
mod wire;

pub use deletes::{DeleteFiles, DeleteIndex};
pub use difference::Difference;
pub use locator::Locator;
pub use manifest::{
    DELETED_PATH, DELETED_POSITION, Entry, Manifest, Manifests, Original, Partition, Rewrite, count_entries,
    for_each_path, manifest_id,
};
pub use manifest_list::{ListSource, ManifestList, Unverified};
pub use metadata::{FIRST_PARTITION_FIELD_ID, Reference, Snapshot, TableMetadata};
pub use scan::Scan;
pub use schema_json::{schema_json, serialize_schema};
pub use snapshot::Metadata;
pub use targets::Target;
pub use update::{LAST_ADDED, Update};
