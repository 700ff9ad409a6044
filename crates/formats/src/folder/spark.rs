//! Spark stores its intervals as bare integers. Only its own schema, in the footer, says what they are.

use std::collections::HashMap;
use std::sync::Arc;

use arrow::datatypes::{DataType, FieldRef, Fields, IntervalUnit, TimeUnit};
use holdfast_tables::description::FileDescription;
use holdfast_tables::schema_check::spark_schema;
use serde_json::Value;

/// The file's fields as a table has them, with Spark's intervals.
pub fn table_fields(description: &dyn FileDescription) -> Fields {
    match spark_schema(description).and_then(|json| serde_json::from_str(json).ok()) {
        Some(record) => members(&description.table_fields(), &record),
        None => description.table_fields(),
    }
}

/// By name, as other writers keep Spark's schema when they drop or reorder its columns.
fn members(fields: &Fields, record: &Value) -> Fields {
    let declared = record["fields"].as_array().into_iter().flatten();
    let types: HashMap<_, _> = declared.filter_map(|it| Some((it["name"].as_str()?, &it["type"]))).collect();
    fields.iter().map(|field| retyped(field, types.get(field.name().as_str()).unwrap_or(&&Value::Null))).collect()
}

fn retyped(field: &FieldRef, declared: &Value) -> FieldRef {
    use DataType::*;
    let first_unit = declared.as_str().and_then(|name| name.strip_prefix("interval ")?.split(' ').next());
    let data_type = match (field.data_type(), first_unit) {
        (Int32, Some("year" | "month")) => Interval(IntervalUnit::YearMonth),
        (Int64, Some("day" | "hour" | "minute" | "second")) => Duration(TimeUnit::Millisecond),
        (List(item), _) => List(retyped(item, &declared["elementType"])),
        (Map(entries, sorted), _) => Map(retyped(entries, declared), *sorted),
        (Struct(entry), _) if declared["type"] == "map" && entry.len() == 2 => {
            Struct([retyped(&entry[0], &declared["keyType"]), retyped(&entry[1], &declared["valueType"])].into())
        }
        (Struct(fields), _) => Struct(members(fields, declared)),
        _ => return Arc::clone(field),
    };
    Arc::new(field.as_ref().clone().with_data_type(data_type))
}
