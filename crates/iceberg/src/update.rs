//! Changes to a table's metadata. A REST catalog is sent them, and for a warehouse they are carried out here.

use std::collections::{BTreeSet, HashMap};

use holdfast_tables::error::{Parsed, Result, internal};
use iceberg::spec::{FormatVersion, MAIN_BRANCH, PartitionSpec, Schema, SortOrder};
use serde::Serialize;
use serde_json::{Value, json};

use super::metadata::{Reference, Snapshot, TableMetadata};
use super::parse;

/// In place of an id, since a catalog chooses those.
pub const LAST_ADDED: i32 = -1;
/// With Iceberg's default.
const PREVIOUS_FILES_KEPT: (&str, usize) = ("write.metadata.previous-versions-max", 100);

/// As the REST protocol spells it.
#[derive(Clone, Debug, Serialize)]
#[serde(tag = "action", rename_all = "kebab-case", rename_all_fields = "kebab-case")]
pub enum Update {
    UpgradeFormatVersion {
        format_version: FormatVersion,
    },
    AddSchema {
        #[serde(serialize_with = "crate::serialize_schema")]
        schema: Box<Schema>,
        last_column_id: i32,
    },
    SetCurrentSchema {
        schema_id: i32,
    },
    AddSpec {
        spec: PartitionSpec,
    },
    SetDefaultSpec {
        spec_id: i32,
    },
    AddSortOrder {
        sort_order: SortOrder,
    },
    SetDefaultSortOrder {
        sort_order_id: i64,
    },
    SetLocation {
        location: String,
    },
    SetProperties {
        updates: HashMap<String, String>,
    },
    RemoveProperties {
        removals: Vec<String>,
    },
    AddSnapshot {
        snapshot: Snapshot,
    },
    SetSnapshotRef {
        ref_name: String,
        #[serde(flatten)]
        reference: Reference,
    },
    RemoveSnapshotRef {
        ref_name: String,
    },
    RemoveSnapshots {
        snapshot_ids: BTreeSet<i64>,
    },
    /// The time of a commit that adds no snapshot. REST lacks it, since its servers use their own clocks.
    SetTime {
        timestamp_ms: i64,
    },
}

impl TableMetadata {
    /// It edits the text, so whatever the updates do not name stays. `file` is where `self` is stored, if anywhere.
    pub fn updated(&self, updates: &[Update], file: Option<&str>) -> Result<Self> {
        let edit = || -> Parsed<Self> {
            let mut table = parse::exactly(self.json().get())?;
            updates.iter().for_each(|update| update.apply(&mut table));
            if table["format-version"] == json!(FormatVersion::V1) {
                table["schema"] = with_id(&table["schemas"], "schema-id", &table["current-schema-id"]).clone();
                let spec = with_id(&table["partition-specs"], "spec-id", &table["default-spec-id"]);
                table["partition-spec"] = spec["fields"].clone();
            }
            if let Some(file) = file {
                let (property, default) = PREVIOUS_FILES_KEPT;
                let kept = self.property(property).and_then(|it| it.parse().ok()).unwrap_or(default).max(1);
                let entry = json!({"metadata-file": file, "timestamp-ms": self.last_updated_ms()});
                let log = push(&mut table["metadata-log"], entry);
                log.drain(..log.len().saturating_sub(kept));
            }
            serde_json::value::to_raw_value(&table)?.try_into()
        };
        edit().map_err(internal)
    }
}

impl Update {
    fn apply(&self, table: &mut Value) {
        let chosen = |id: i32, all: &Value, key: &str| match all.as_array().and_then(|all| all.last()) {
            Some(last) if id == LAST_ADDED => last[key].clone(),
            _ => id.into(),
        };
        match self {
            Self::UpgradeFormatVersion { format_version } => {
                table["format-version"] = json!(format_version);
                for (since, counter) in
                    [(FormatVersion::V2, "last-sequence-number"), (FormatVersion::V3, "next-row-id")]
                {
                    if *format_version >= since && table[counter].is_null() {
                        table[counter] = 0.into();
                    }
                }
                if let Some(members) = table.as_object_mut() {
                    members.retain(|name, _| name != "schema" && name != "partition-spec");
                }
            }
            Self::AddSchema { schema, last_column_id } => {
                push(&mut table["schemas"], crate::schema_json(schema));
                table["last-column-id"] = json!(last_column_id);
            }
            Self::SetCurrentSchema { schema_id } => {
                table["current-schema-id"] = chosen(*schema_id, &table["schemas"], "schema-id");
            }
            Self::AddSpec { spec } => {
                push(&mut table["partition-specs"], json!(spec));
                let last = table["last-partition-id"].as_i64().max(spec.highest_field_id().map(i64::from));
                table["last-partition-id"] = json!(last);
            }
            Self::SetDefaultSpec { spec_id } => {
                table["default-spec-id"] = chosen(*spec_id, &table["partition-specs"], "spec-id");
            }
            Self::AddSortOrder { sort_order } => _ = push(&mut table["sort-orders"], json!(sort_order)),
            Self::SetDefaultSortOrder { sort_order_id } => table["default-sort-order-id"] = json!(sort_order_id),
            Self::SetLocation { location } => table["location"] = json!(location),
            Self::SetProperties { updates } => {
                updates.iter().for_each(|(name, value)| table["properties"][name] = json!(value));
            }
            Self::RemoveProperties { removals } => {
                if let Some(properties) = table["properties"].as_object_mut() {
                    properties.retain(|name, _| !removals.contains(name));
                }
            }
            Self::AddSnapshot { snapshot } => {
                push(&mut table["snapshots"], json!(snapshot));
                table["last-updated-ms"] = snapshot.timestamp_ms.into();
                if let Some(number) = snapshot.sequence_number {
                    table["last-sequence-number"] = number.into();
                }
                if let Some((first, added)) = snapshot.first_row_id.zip(snapshot.added_rows) {
                    table["next-row-id"] = (first + added).into();
                }
            }
            Self::SetSnapshotRef { ref_name, reference } => {
                table["refs"][ref_name] = json!(reference);
                if ref_name == MAIN_BRANCH {
                    table["current-snapshot-id"] = reference.snapshot_id.into();
                    let entry = json!({"snapshot-id": reference.snapshot_id, "timestamp-ms": table["last-updated-ms"]});
                    push(&mut table["snapshot-log"], entry);
                }
            }
            Self::RemoveSnapshotRef { ref_name } => _ = table["refs"].as_object_mut().map(|it| it.remove(ref_name)),
            Self::RemoveSnapshots { snapshot_ids } => remove_snapshots(table, snapshot_ids),
            Self::SetTime { timestamp_ms } => table["last-updated-ms"] = json!(timestamp_ms),
        }
    }
}

fn remove_snapshots(table: &mut Value, snapshot_ids: &BTreeSet<i64>) {
    let is_removed = |it: &Value| it["snapshot-id"].as_i64().is_some_and(|id| snapshot_ids.contains(&id));
    for list in ["snapshots", "statistics", "partition-statistics"] {
        if let Some(items) = table.get_mut(list).and_then(Value::as_array_mut) {
            items.retain(|item| !is_removed(item));
        }
    }
    // A gap in the log would send time travel to a snapshot that was no longer current.
    if let Some(log) = table.get_mut("snapshot-log").and_then(Value::as_array_mut) {
        log.drain(..log.iter().rposition(is_removed).map_or(0, |last| last + 1));
    }
}

/// An empty list may have been left out.
fn push(list: &mut Value, item: Value) -> &mut Vec<Value> {
    if !list.is_array() {
        *list = json!([]);
    }
    let items = list.as_array_mut().expect("it was made one");
    items.push(item);
    items
}

fn with_id<'a>(all: &'a Value, key: &str, id: &Value) -> &'a Value {
    all.as_array().into_iter().flatten().find(|it| it[key] == *id).unwrap_or(&Value::Null)
}
