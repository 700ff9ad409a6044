//! The form in which a snapshot travels to the workers that read its manifests.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use holdfast_plan::files::ManifestRef;
use holdfast_protocol::codec;
use holdfast_tables::error::{Parsed, Result, decoding, internal};
use holdfast_tables::file::{Metrics, PinnedFile, Version};
use iceberg::spec::{FieldSummary, ManifestContentType, ManifestFile};
use serde::{Deserialize, Serialize};
use serde_json::value::{RawValue, to_raw_value};

use crate::types::{KEPT_NAME_MAPPING_PROPERTY, NAME_MAPPING_PROPERTY};
use crate::{Locator, Metadata, TableMetadata};

/// The members of a metadata file that workers need, or without which it would not parse. The history may be megabytes.
const SENT_MEMBERS: [&str; 12] = [
    "format-version",
    "location",
    "last-sequence-number",
    "last-updated-ms",
    "last-column-id",
    "next-row-id",
    "schema",
    "schemas",
    "current-schema-id",
    "partition-spec",
    "partition-specs",
    "default-spec-id",
];
/// This stands in for the counts that a manifest list of version 1 may lack.
const GUESSED_ROWS_IN_FILE: u64 = 100_000;

#[derive(Serialize, Deserialize)]
struct SentTable {
    file: String,
    json: String,
    schema_id: i32,
    locator: Locator,
    deletes: Vec<Listed>,
}

#[derive(Serialize, Deserialize)]
struct Listed(#[serde(with = "ListedFields")] ManifestFile);

#[derive(Serialize, Deserialize)]
#[serde(remote = "ManifestFile")]
struct ListedFields {
    manifest_path: String,
    manifest_length: i64,
    partition_spec_id: i32,
    #[serde(with = "Content")]
    content: ManifestContentType,
    sequence_number: i64,
    min_sequence_number: i64,
    added_snapshot_id: i64,
    added_files_count: Option<u32>,
    existing_files_count: Option<u32>,
    deleted_files_count: Option<u32>,
    added_rows_count: Option<u64>,
    existing_rows_count: Option<u64>,
    deleted_rows_count: Option<u64>,
    partitions: Option<Vec<FieldSummary>>,
    key_metadata: Option<Vec<u8>>,
    first_row_id: Option<u64>,
}

#[derive(Serialize, Deserialize)]
#[serde(remote = "ManifestContentType")]
enum Content {
    Data,
    Deletes,
}

impl Metadata {
    /// Encodes what every reader of the table's manifests needs, with the manifests of deletes at these positions.
    pub fn encode(&self, of_deletes: &[usize]) -> Result<Bytes> {
        let json = self.sent_json.get_or_init(|| decoding(&self.file, || without_history(&self.iceberg))).clone()?;
        let listed = of_deletes.iter().map(|position| &self.listed[*position]);
        let deletes = listed.map(|it| self.manifest_url(it).map(|_| Listed(it.clone()))).collect::<Result<_>>()?;
        let (file, schema_id, locator) = (self.file.clone(), self.schema.schema_id(), self.locator.clone());
        Ok(codec::encode(&SentTable { file, json, schema_id, locator, deletes }))
    }

    /// Describes the manifest at this position for a plan.
    pub fn manifest_ref(&self, position: usize) -> Result<ManifestRef> {
        let listed = &self.listed[position];
        let file = PinnedFile {
            url: self.manifest_url(listed)?,
            size: listed.manifest_length.max(0) as u64,
            version: Version::Commit(self.locator.commit(listed.added_snapshot_id), Metrics::default()),
            grant: self.locator.grant.clone(),
        };
        let files = self.files_in(position);
        let rows = listed.added_rows_count.zip(listed.existing_rows_count);
        let rows = rows.map_or(files * GUESSED_ROWS_IN_FILE, |(added, kept)| added.saturating_add(kept));
        Ok(ManifestRef { file, listed: codec::encode(&Listed(listed.clone())), files, rows })
    }

    /// The table as one task sees it. Its list begins with `manifests`, and then has the manifests of deletes.
    pub fn decode(table: &[u8], manifests: &[ManifestRef]) -> Result<Self> {
        let SentTable { file, json, schema_id, locator, deletes } = codec::decode(table).map_err(internal)?;
        let iceberg: TableMetadata = serde_json::from_str(&json).map_err(internal)?;
        let schema = iceberg.schema_by_id(schema_id).ok_or_else(|| internal("a scan's schema was not sent"))?.clone();
        let of_data = manifests.iter().map(|manifest| codec::decode(&manifest.listed).map_err(internal));
        let listed = of_data.chain(deletes.into_iter().map(Ok)).map(|it: Result<Listed>| Ok(it?.0));
        Self::new(file, Arc::new(iceberg), schema, locator, listed.collect::<Result<_>>()?)
    }
}

/// Of the properties, only the name mapping is kept. A plan goes into the ledger, and the others may hold secrets.
fn without_history(table: &TableMetadata) -> Parsed<String> {
    let mapping = [NAME_MAPPING_PROPERTY, KEPT_NAME_MAPPING_PROPERTY]
        .into_iter()
        .filter_map(|key| Some((key, table.property(key)?)));
    let properties = to_raw_value(&BTreeMap::from_iter(mapping))?;
    let mut members: BTreeMap<String, &RawValue> = serde_json::from_str(table.json().get())?;
    members.retain(|name, _| SENT_MEMBERS.contains(&name.as_str()));
    members.insert("properties".to_owned(), &properties);
    Ok(serde_json::to_string(&members)?)
}
