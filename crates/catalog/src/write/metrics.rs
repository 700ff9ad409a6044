//! How much a table wants its manifests to say of each column, by the properties that Iceberg has for that.

use std::collections::{BTreeMap, HashSet};

use holdfast_plan::write::Metrics;
use iceberg::spec::{NestedField, Schema, Type};

use crate::iceberg::TableMetadata;

const PREFIX: &str = "write.metadata.metrics.";
const DEFAULT: Metrics = Metrics::Truncate(64);
/// Unless the table has a default mode, only so many of its first columns have one. This is Iceberg's number.
const COLUMNS_WITH_DEFAULT: usize = 100;

/// By the id of each leaf.
pub fn of(table: &TableMetadata) -> BTreeMap<i32, Metrics> {
    let (schema, property) = (table.current_schema(), |name: &str| table.property(&format!("{PREFIX}{name}")));
    let most = property("max-inferred-column-defaults").and_then(|it| it.parse().ok()).unwrap_or(COLUMNS_WITH_DEFAULT);
    let columns = schema.as_struct().fields();
    let first: HashSet<_> = columns.iter().take(most).flat_map(|column| leaves(column)).collect();
    let mode = |id: i32| {
        let own = schema.name_by_field_id(id).and_then(|name| parse(property(&format!("column.{name}"))?));
        let inferred = if first.contains(&id) { DEFAULT } else { Metrics::None };
        (id, own.or_else(|| parse(property("default")?)).unwrap_or(inferred))
    };
    columns.iter().flat_map(|column| leaves(column)).map(mode).collect()
}

/// The properties for columns that `schema` lacks. While a table has one, Iceberg's Java library changes no property.
pub fn stale_properties(table: &TableMetadata, schema: &Schema) -> Vec<String> {
    let is_stale = |name: &String| {
        let column = name.strip_prefix(PREFIX).and_then(|rest| rest.strip_prefix("column."));
        column.is_some_and(|column| schema.field_by_name(column).is_none())
    };
    table.properties().into_keys().filter(is_stale).collect()
}

fn leaves(field: &NestedField) -> Vec<i32> {
    match field.field_type.as_ref() {
        Type::Struct(record) => record.fields().iter().flat_map(|member| leaves(member)).collect(),
        Type::List(list) => leaves(&list.element_field),
        Type::Map(map) => [leaves(&map.key_field), leaves(&map.value_field)].concat(),
        Type::Primitive(_) | Type::Variant(_) => vec![field.id],
    }
}

fn parse(mode: &str) -> Option<Metrics> {
    match mode.trim().to_lowercase().as_str() {
        "none" => Some(Metrics::None),
        "counts" => Some(Metrics::Counts),
        "full" => Some(Metrics::Full),
        other => other.strip_prefix("truncate(")?.strip_suffix(')')?.parse().ok().map(Metrics::Truncate),
    }
}
