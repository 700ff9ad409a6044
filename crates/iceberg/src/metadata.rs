//! A table's metadata file: its text, and as much of it as we understand.
//!
//! The `iceberg` crate's own type will not do. It refuses tables that Spark and PyIceberg write, and forgets parts of
//! others, which a commit would then erase.

use std::collections::{BTreeMap, HashMap};
use std::sync::Arc;

use iceberg::spec::{
    FormatVersion, MAIN_BRANCH, MetadataLog, PartitionSpec, SchemaRef, SnapshotLog, SortOrder, UnboundPartitionField,
    UnboundPartitionSpec,
};
use serde::{Deserialize, Serialize, Serializer};
use serde_json::value::RawValue;
use serde_json::{Map, Value, json};

use super::{ListSource, parse};
use holdfast_tables::error::Parsed;

pub const FIRST_PARTITION_FIELD_ID: i32 = 1000;
const NO_SNAPSHOT: i64 = -1;

#[derive(Clone, Debug, Deserialize)]
#[serde(try_from = "Box<RawValue>")]
pub struct TableMetadata {
    json: Box<RawValue>,
    plain: Plain,
    schemas: BTreeMap<i32, SchemaRef>,
    current_schema_id: i32,
    specs: BTreeMap<i32, PartitionSpec>,
    default_spec_id: i32,
    snapshots: HashMap<i64, Arc<Snapshot>>,
}

/// What needs no more than a default. Version 1 may leave most of it out.
#[derive(Clone, Debug, Deserialize)]
#[serde(rename_all = "kebab-case")]
struct Plain {
    format_version: FormatVersion,
    table_uuid: Option<String>,
    location: String,
    last_sequence_number: Option<i64>,
    last_updated_ms: i64,
    last_column_id: i32,
    last_partition_id: Option<i32>,
    properties: Option<HashMap<String, String>>,
    current_snapshot_id: Option<i64>,
    snapshot_log: Option<Vec<SnapshotLog>>,
    metadata_log: Option<Vec<MetadataLog>>,
    #[serde(default, deserialize_with = "parse::with_any_transforms")]
    sort_orders: Option<Vec<SortOrder>>,
    default_sort_order_id: Option<i64>,
    refs: Option<HashMap<String, Reference>>,
    statistics: Option<Vec<Value>>,
    partition_statistics: Option<Vec<Value>>,
    next_row_id: Option<u64>,
}

/// What is looked up by its id. Version 1 may have just the one `schema` and `partition_spec`.
#[derive(Deserialize)]
#[serde(rename_all = "kebab-case")]
struct Numbered {
    schema: Option<Box<RawValue>>,
    schemas: Option<Vec<Box<RawValue>>>,
    current_schema_id: Option<i32>,
    #[serde(default, deserialize_with = "parse::with_any_transforms")]
    partition_spec: Option<Vec<UnboundPartitionField>>,
    #[serde(default, deserialize_with = "parse::with_any_transforms")]
    partition_specs: Option<Vec<UnboundPartitionSpec>>,
    default_spec_id: Option<i32>,
    snapshots: Option<Vec<Snapshot>>,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub struct Snapshot {
    pub snapshot_id: i64,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub parent_snapshot_id: Option<i64>,
    /// Version 1 has none, which stands for 0.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub sequence_number: Option<i64>,
    pub timestamp_ms: i64,
    /// Empty if it has `manifests` instead.
    #[serde(default, skip_serializing_if = "String::is_empty")]
    pub manifest_list: String,
    /// Version 1 may name them here.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub manifests: Option<Vec<String>>,
    #[serde(default)]
    pub summary: BTreeMap<String, String>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub schema_id: Option<i32>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub first_row_id: Option<u64>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub added_rows: Option<u64>,
    /// Of the key that its manifest list is encrypted with.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub key_id: Option<String>,
}

/// A branch or a tag.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub struct Reference {
    pub snapshot_id: i64,
    /// Which of the two it is, and for how long its owner wants it and its snapshots kept.
    #[serde(flatten)]
    settings: Map<String, Value>,
}

impl Reference {
    pub fn setting(&self, name: &str) -> Option<&Value> {
        self.settings.get(name)
    }
}

impl Snapshot {
    pub fn list(&self) -> ListSource {
        ListSource::of(&self.manifest_list, self.manifests.as_deref())
    }

    pub fn list_file(&self) -> Option<&str> {
        Some(self.manifest_list.as_str()).filter(|path| !path.is_empty())
    }

    /// One of the summary's figures.
    pub fn count(&self, name: &str) -> Option<u64> {
        self.summary.get(name)?.parse().ok()
    }
}

impl Reference {
    pub fn tag(snapshot_id: i64) -> Self {
        Self { snapshot_id, settings: Map::from_iter([("type".to_owned(), json!("tag"))]) }
    }

    pub fn is_branch(&self) -> bool {
        self.settings.get("type").and_then(Value::as_str).is_none_or(|kind| !kind.eq_ignore_ascii_case("tag"))
    }

    /// One of the numbers that say how long its snapshots are kept, such as `min-snapshots-to-keep`.
    pub fn limit(&self, name: &str) -> Option<u64> {
        self.settings.get(name)?.as_u64()
    }
}

impl Serialize for TableMetadata {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        self.json.serialize(serializer)
    }
}

impl TryFrom<Box<RawValue>> for TableMetadata {
    type Error = Box<dyn std::error::Error>;

    fn try_from(json: Box<RawValue>) -> Parsed<Self> {
        let (plain, numbered): (Plain, Numbered) =
            (serde_json::from_str(json.get())?, serde_json::from_str(json.get())?);
        let is_v1 = plain.format_version == FormatVersion::V1;
        let (schemas, current_schema_id) = match (numbered.schemas.zip(numbered.current_schema_id), numbered.schema) {
            (Some((all, current)), _) => {
                (all.iter().map(|it| parse::schema(it.get())).collect::<Parsed<_>>()?, current)
            }
            (None, Some(only)) if is_v1 => parse::schema(only.get()).map(|it| (vec![it.clone()], it.schema_id()))?,
            (None, _) => return Err("it does not say which its schema is".into()),
        };
        let specs = match (numbered.partition_specs, numbered.partition_spec) {
            (Some(all), _) => all.iter().map(|it| parse::spec(it.spec_id(), it.fields())).collect::<Parsed<_>>()?,
            (None, Some(only)) => vec![parse::spec(Some(0), &only)?],
            (None, None) => Vec::new(),
        };
        let mut specs = BTreeMap::from_iter(specs.into_iter().map(|spec| (spec.spec_id(), spec)));
        if specs.is_empty() {
            specs.insert(0, PartitionSpec::unpartition_spec());
        }
        let default_spec_id = numbered.default_spec_id.or(specs.keys().max().copied().filter(|_| is_v1));
        let table = Self {
            json,
            plain,
            schemas: schemas.into_iter().map(|schema| (schema.schema_id(), schema)).collect(),
            current_schema_id,
            specs,
            default_spec_id: default_spec_id.ok_or("it does not say which its partition spec is")?,
            snapshots: numbered.snapshots.into_iter().flatten().map(|it| (it.snapshot_id, Arc::new(it))).collect(),
        };
        table.inconsistency().map_or(Ok(()), |reason| Err(reason.into())).map(|()| table)
    }
}

impl TableMetadata {
    fn inconsistency(&self) -> Option<&'static str> {
        let (current, last) = (self.current_snapshot_id(), self.plain.last_sequence_number);
        let lacks_counter = match self.format_version() {
            FormatVersion::V1 => false,
            FormatVersion::V2 => last.is_none(),
            FormatVersion::V3 => last.is_none() || self.plain.next_row_id.is_none(),
        };
        let is_ahead = |snapshot: &Arc<Snapshot>| snapshot.sequence_number.unwrap_or(0) > last.unwrap_or(i64::MAX);
        let faults = [
            (!self.schemas.contains_key(&self.current_schema_id), "its current schema is not in it"),
            (!self.specs.contains_key(&self.default_spec_id), "its default partition spec is not in it"),
            (current.is_some_and(|id| !self.snapshots.contains_key(&id)), "its current snapshot is not in it"),
            (self.reference(MAIN_BRANCH).is_some_and(|it| Some(it.snapshot_id) != current), "main is not current"),
            (
                self.snapshots().any(|it| it.list_file().is_none() && it.manifests.is_none()),
                "a snapshot names no manifests",
            ),
            (lacks_counter, "it lacks its last sequence number or its next row id"),
            (self.snapshots().any(is_ahead), "a snapshot is ahead of its last sequence number"),
        ];
        faults.into_iter().find_map(|(is_so, reason)| is_so.then_some(reason))
    }

    pub fn json(&self) -> &RawValue {
        &self.json
    }

    pub fn format_version(&self) -> FormatVersion {
        self.plain.format_version
    }

    pub fn uuid(&self) -> &str {
        self.plain.table_uuid.as_deref().unwrap_or("00000000-0000-0000-0000-000000000000")
    }

    pub fn location(&self) -> &str {
        self.plain.location.trim_end_matches('/')
    }

    pub fn property(&self, name: &str) -> Option<&str> {
        self.plain.properties.as_ref()?.get(name).map(String::as_str)
    }

    pub fn properties(&self) -> HashMap<String, String> {
        self.plain.properties.clone().unwrap_or_default()
    }

    /// The branches and tags by their names, with `main` even if the file leaves that out.
    pub fn all_references(&self) -> BTreeMap<String, Reference> {
        let main = self.current_snapshot_id().map(|id| (MAIN_BRANCH.to_owned(), self.main_at(id)));
        main.into_iter().chain(self.plain.refs.clone().into_iter().flatten()).collect()
    }

    pub fn last_updated_ms(&self) -> i64 {
        self.plain.last_updated_ms
    }

    /// `None` for a format that has no such numbers, here and below.
    pub fn next_sequence_number(&self) -> Option<i64> {
        self.plain.last_sequence_number.filter(|_| self.format_version() > FormatVersion::V1).map(|last| last + 1)
    }

    pub fn next_row_id(&self) -> Option<u64> {
        self.plain.next_row_id.filter(|_| self.format_version() > FormatVersion::V2)
    }

    /// In order of id.
    pub fn schemas(&self) -> impl DoubleEndedIterator<Item = &SchemaRef> {
        self.schemas.values()
    }

    pub fn schema_by_id(&self, id: i32) -> Option<&SchemaRef> {
        self.schemas.get(&id)
    }

    pub fn current_schema(&self) -> &SchemaRef {
        &self.schemas[&self.current_schema_id]
    }

    pub fn current_schema_id(&self) -> i32 {
        self.current_schema_id
    }

    pub fn last_column_id(&self) -> i32 {
        self.plain.last_column_id
    }

    /// In order of id.
    pub fn partition_specs(&self) -> impl DoubleEndedIterator<Item = &PartitionSpec> {
        self.specs.values()
    }

    pub fn partition_spec_by_id(&self, id: i32) -> Option<&PartitionSpec> {
        self.specs.get(&id)
    }

    pub fn default_partition_spec(&self) -> &PartitionSpec {
        &self.specs[&self.default_spec_id]
    }

    pub fn default_partition_spec_id(&self) -> i32 {
        self.default_spec_id
    }

    pub fn last_partition_id(&self) -> i32 {
        let highest = || self.partition_specs().filter_map(PartitionSpec::highest_field_id).max();
        self.plain.last_partition_id.or_else(highest).unwrap_or(FIRST_PARTITION_FIELD_ID - 1)
    }

    pub fn sort_orders(&self) -> &[SortOrder] {
        self.plain.sort_orders.as_deref().unwrap_or_default()
    }

    fn sort_order_by_id(&self, id: i64) -> Option<&SortOrder> {
        self.sort_orders().iter().find(|order| order.order_id == id)
    }

    pub fn default_sort_order(&self) -> SortOrder {
        let order = self.plain.default_sort_order_id.and_then(|id| self.sort_order_by_id(id));
        order.cloned().unwrap_or_else(SortOrder::unsorted_order)
    }

    /// In no order.
    pub fn snapshots(&self) -> impl ExactSizeIterator<Item = &Arc<Snapshot>> {
        self.snapshots.values()
    }

    pub fn snapshot_by_id(&self, id: i64) -> Option<&Arc<Snapshot>> {
        self.snapshots.get(&id)
    }

    pub fn current_snapshot_id(&self) -> Option<i64> {
        self.plain.current_snapshot_id.filter(|id| *id != NO_SNAPSHOT)
    }

    pub fn current_snapshot(&self) -> Option<&Arc<Snapshot>> {
        self.snapshot_by_id(self.current_snapshot_id()?)
    }

    pub fn reference(&self, name: &str) -> Option<&Reference> {
        self.plain.refs.as_ref()?.get(name)
    }

    /// `main` need not be among the references.
    pub fn snapshot_for_ref(&self, name: &str) -> Option<&Arc<Snapshot>> {
        if name == MAIN_BRANCH {
            self.current_snapshot()
        } else {
            self.snapshot_by_id(self.reference(name)?.snapshot_id)
        }
    }

    /// The branches and tags, by name. `main` need not be among them.
    pub fn references(&self) -> impl Iterator<Item = (&String, &Reference)> {
        self.plain.refs.iter().flatten()
    }

    /// A snapshot and its ancestors, newest first, as far as the table still has them.
    pub fn ancestors(&self, id: i64) -> impl Iterator<Item = &Arc<Snapshot>> {
        let all = std::iter::successors(self.snapshot_by_id(id), |it| self.snapshot_by_id(it.parent_snapshot_id?));
        // The bound is for damaged metadata whose parents form a cycle.
        all.take(self.snapshots.len())
    }

    /// The path of each file of statistics, after the id of its snapshot.
    pub fn statistics_files(&self) -> impl Iterator<Item = (i64, &str)> {
        let files = self.plain.statistics.iter().chain(&self.plain.partition_statistics).flatten();
        files
            .filter_map(|it| Some((it["snapshot-id"].as_i64().unwrap_or(NO_SNAPSHOT), it["statistics-path"].as_str()?)))
    }

    /// `main` as it is now in all but its snapshot.
    pub fn main_at(&self, snapshot_id: i64) -> Reference {
        let new = || Map::from_iter([("type".to_owned(), json!("branch"))]);
        Reference { snapshot_id, settings: self.reference(MAIN_BRANCH).map_or_else(new, |it| it.settings.clone()) }
    }

    pub fn history(&self) -> &[SnapshotLog] {
        self.plain.snapshot_log.as_deref().unwrap_or_default()
    }

    pub fn metadata_log(&self) -> &[MetadataLog] {
        self.plain.metadata_log.as_deref().unwrap_or_default()
    }
}
