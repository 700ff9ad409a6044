//! Parses the schemas and partition specs of tables and manifests, where the `iceberg` crate alone would be too strict.

use std::collections::BTreeMap;

use holdfast_tables::error::Parsed;
use iceberg::spec::{PartitionField, PartitionSpec, Schema, SchemaRef, Transform, UnboundPartitionField};
use serde::de::{DeserializeOwned, Error};
use serde::{Deserialize, Deserializer};
use serde_json::value::RawValue;
use serde_json::{Value, json};

use super::metadata::FIRST_PARTITION_FIELD_ID;

const UNKNOWN_TO_THE_LIBRARY: [&str; 3] = ["geometry", "geography", "unknown"];
const MOST_GROWTH_OF_NAMES: usize = 32;
const NAME_BYTES_PER_FIELD: usize = 512;
const SPARE_NAME_BYTES: usize = 1 << 20;

/// A type that the library does not know becomes `variant`, which it knows and which no query may read either. So the
/// other columns can be read.
pub fn schema(json: &str) -> Parsed<SchemaRef> {
    let mut schema = exactly(json)?;
    replace_types(&mut schema);
    Ok(schema_from(schema)?.into())
}

fn schema_from(json: Value) -> Parsed<Schema> {
    check_full_names(&json)?;
    Ok(serde_json::from_value(json)?)
}

/// The library keeps several copies of each field's full name, such as `a.b.c`. So a long name with many fields below
/// it would take memory out of all proportion to its text.
pub fn check_full_names(schema: &Value) -> Parsed<()> {
    let mut lengths = Vec::new();
    measure_full_names(schema, 0, &mut lengths);
    // The text can be padded with a comment, but the fields cannot.
    let (by_text, by_fields) = (MOST_GROWTH_OF_NAMES * schema.to_string().len(), NAME_BYTES_PER_FIELD * lengths.len());
    let fits = lengths.iter().sum::<usize>() <= by_text.min(SPARE_NAME_BYTES + by_fields);
    fits.then_some(()).ok_or("the name of a column is too long for so many fields within it".into())
}

/// Of the fields within a type whose own full name has `prefix_bytes`.
fn measure_full_names(ty: &Value, prefix_bytes: usize, lengths: &mut Vec<usize>) {
    let fields = ty["fields"].as_array().into_iter().flatten();
    let fields = fields.map(|field| (field["name"].as_str().unwrap_or_default(), &field["type"]));
    let parts = ["element", "key", "value"].into_iter().filter_map(|name| Some((name, ty.get(name)?)));
    for (name, ty) in fields.chain(parts) {
        let bytes = prefix_bytes + 1 + name.len();
        lengths.push(bytes);
        measure_full_names(ty, bytes, lengths);
    }
}

/// For `deserialize_with`.
pub fn schemas<'de, D: Deserializer<'de>>(from: D) -> Result<Vec<Schema>, D::Error> {
    Vec::deserialize(from)?.into_iter().map(|json| schema_from(json).map_err(D::Error::custom)).collect()
}

/// It is not judged by the rules for making a new one, which a dropped field breaks. Early writers gave fields no ids.
pub fn spec(id: Option<i32>, fields: &[UnboundPartitionField]) -> Parsed<PartitionSpec> {
    let numbered = fields.iter().cloned().zip(FIRST_PARTITION_FIELD_ID..).map(|(field, by_position)| {
        let UnboundPartitionField { source_id, field_id, name, transform } = field;
        PartitionField { source_id, field_id: field_id.unwrap_or(by_position), name, transform }
    });
    Ok(serde_json::from_value(json!({"spec-id": id, "fields": Vec::from_iter(numbered)}))?)
}

/// For `deserialize_with`, of partition specs and sort orders. A reader must ignore a transform that it does not know, but
/// the library takes only the word `unknown` for one. No transform of several columns is known.
pub fn with_any_transforms<'de, D: Deserializer<'de>, T: DeserializeOwned>(from: D) -> Result<T, D::Error> {
    let mut json = Value::deserialize(from)?;
    replace_transforms(&mut json);
    serde_json::from_value(json).map_err(D::Error::custom)
}

fn replace_transforms(value: &mut Value) {
    if let Some(transform) = value["transform"].as_str() {
        if transform.parse::<Transform>().is_err() || !value["source-ids"][1].is_null() {
            value["transform"] = "unknown".into();
        }
        if value["source-id"].is_null() {
            value["source-id"] = value["source-ids"][0].clone();
        }
    } else if let Some(fields) = value.get_mut("fields") {
        replace_transforms(fields);
    } else if let Some(items) = value.as_array_mut() {
        items.iter_mut().for_each(replace_transforms);
    }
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_long_name_over_very_many_fields_is_refused() {
        let with_name = |length: usize| {
            let field =
                |id: usize, name: String, ty: Value| json!({"id": id, "name": name, "required": false, "type": ty});
            let within = Vec::from_iter((3..500).map(|id| field(id, format!("f{id}"), "int".into())));
            let element = json!({"type": "struct", "fields": within});
            let list = json!({"type": "list", "element-id": 2, "element-required": false, "element": element});
            schema(
                &json!({"type": "struct", "schema-id": 0, "fields": [field(1, "n".repeat(length), list)]}).to_string(),
            )
        };
        assert!(with_name(1_000).is_ok());
        assert!(with_name(30_000).is_err());
    }
}
