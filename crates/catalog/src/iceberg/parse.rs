//! Parses the schemas and partition specs of tables and manifests, where the `iceberg` crate alone would be too strict.

use std::collections::BTreeMap;

use holdfast_tables::error::Parsed;
use iceberg::spec::{PartitionField, PartitionSpec, Schema, SchemaRef, UnboundPartitionField};
use serde_json::value::RawValue;
use serde_json::{Value, json};

use super::metadata::FIRST_PARTITION_FIELD_ID;

const UNKNOWN_TO_THE_LIBRARY: [&str; 3] = ["geometry", "geography", "unknown"];

/// A type that the library does not know becomes `variant`, which it knows and which no query may read either. So the
/// other columns can be read.
pub fn schema(json: &str) -> Parsed<SchemaRef> {
    let mut schema = exactly(json)?;
    replace_types(&mut schema);
    Ok(serde_json::from_value::<Schema>(schema)?.into())
}

/// It is not judged by the rules for making a new one, which a dropped field breaks. Early writers gave fields no ids.
pub fn spec(id: Option<i32>, fields: &[UnboundPartitionField]) -> Parsed<PartitionSpec> {
    let numbered = fields.iter().cloned().zip(FIRST_PARTITION_FIELD_ID..).map(|(field, by_position)| {
        let UnboundPartitionField { source_id, field_id, name, transform } = field;
        PartitionField { source_id, field_id: field_id.unwrap_or(by_position), name, transform }
    });
    Ok(serde_json::from_value(json!({"spec-id": id, "fields": Vec::from_iter(numbered)}))?)
}

/// `serde_json` may take a fraction for its neighbour, and a column's default must be the very number.
pub fn exactly(json: &str) -> Parsed<Value> {
    let mut value = serde_json::from_str(json)?;
    mend_fractions(&mut value, json).map(|()| value)
}

fn mend_fractions(value: &mut Value, json: &str) -> Parsed<()> {
    match value {
        _ if !has_fraction(value) => {}
        Value::Array(items) => {
            for (item, text) in items.iter_mut().zip(serde_json::from_str::<Vec<&RawValue>>(json)?) {
                mend_fractions(item, text.get())?;
            }
        }
        Value::Object(members) => {
            for (name, text) in serde_json::from_str::<BTreeMap<String, &RawValue>>(json)? {
                mend_fractions(&mut members[&name], text.get())?;
            }
        }
        fraction => *fraction = json.trim().parse::<f64>()?.into(),
    }
    Ok(())
}

fn has_fraction(value: &Value) -> bool {
    match value {
        Value::Array(items) => items.iter().any(has_fraction),
        Value::Object(members) => members.values().any(has_fraction),
        other => other.is_f64(),
    }
}

fn replace_types(value: &mut Value) {
    let is_unknown = |name: &str| UNKNOWN_TO_THE_LIBRARY.contains(&name.split('(').next().unwrap_or_default());
    match value {
        Value::Array(items) => items.iter_mut().for_each(replace_types),
        Value::Object(members) => {
            for (name, member) in members {
                match (name.as_str(), member.as_str()) {
                    ("type" | "element" | "key" | "value", Some(kind)) if is_unknown(kind) => {
                        *member = "variant".into()
                    }
                    ("fields" | "type" | "element" | "key" | "value", _) => replace_types(member),
                    _ => {}
                }
            }
        }
        _ => {}
    }
}
