//! Writes a schema as JSON. The `iceberg` crate alone panics at a `timestamptz` default from before 1970 that has a fraction.

use iceberg::spec::{NestedField, PrimitiveType, Schema, Type};
use serde::{Serialize, Serializer};
use serde_json::{Value, json};

pub fn schema_json(schema: &Schema) -> Value {
    if !needs_help(schema) {
        return json!(schema);
    }
    let mut json = type_json(&Type::Struct(schema.as_struct().clone()));
    json["schema-id"] = schema.schema_id().into();
    json["identifier-field-ids"] = schema.identifier_field_ids().collect();
    json
}

/// For `serialize_with`.
pub fn serialize_schema<S: Serializer>(schema: &Schema, to: S) -> Result<S::Ok, S::Error> {
    if needs_help(schema) { schema_json(schema).serialize(to) } else { schema.serialize(to) }
}

fn needs_help(schema: &Schema) -> bool {
    let mut fields = schema.field_id_to_fields().values();
    fields.any(|it| {
        without_zone(&it.field_type).is_some() && (it.initial_default.is_some() || it.write_default.is_some())
    })
}

fn without_zone(ty: &Type) -> Option<PrimitiveType> {
    match ty.as_primitive_type()? {
        PrimitiveType::Timestamptz => Some(PrimitiveType::Timestamp),
        PrimitiveType::TimestamptzNs => Some(PrimitiveType::TimestampNs),
        _ => None,
    }
}

fn type_json(ty: &Type) -> Value {
    match ty {
        Type::Struct(row) => {
            json!({"type": "struct", "fields": Value::from_iter(row.fields().iter().map(|it| field_json(it)))})
        }
        Type::List(list) => {
            let NestedField { id, required, field_type, .. } = &*list.element_field;
            json!({"type": "list", "element-id": id, "element-required": required, "element": type_json(field_type)})
        }
        Type::Map(map) => {
            let (key, value) = (&map.key_field, &map.value_field);
            json!({
                "type": "map", "key-id": key.id, "key": type_json(&key.field_type),
                "value-id": value.id, "value-required": value.required, "value": type_json(&value.field_type),
            })
        }
        _ => json!(ty),
    }
}

fn field_json(field: &NestedField) -> Value {
    let NestedField { id, name, required, field_type, doc, initial_default, write_default } = field;
    let mut json = json!({"id": id, "name": name, "required": required, "type": type_json(field_type)});
    doc.iter().for_each(|doc| json["doc"] = json!(doc));
    let plain = without_zone(field_type).map(Type::Primitive);
    for (key, default) in [("initial-default", initial_default), ("write-default", write_default)] {
        let Some(default) = default.clone() else { continue };
        json[key] =
            match default.try_into_json(plain.as_ref().unwrap_or(field_type)).expect("it was parsed by this type") {
                Value::String(time) if plain.is_some() => format!("{time}+00:00").into(),
                value => value,
            };
    }
    json
}

#[test]
fn a_default_before_1970_is_written_as_it_was_read() {
    let at = |id, ty, time| json!({"id": id, "name": format!("f{id}"), "required": false, "type": ty, "initial-default": time, "write-default": time, "doc": "d"});
    let row = json!({"type": "struct", "fields": [at(7, "timestamptz_ns", "1969-12-31T23:59:59.999999999+00:00")]});
    let list = json!({"type": "list", "element-id": 6, "element-required": true, "element": row});
    let map = json!({"type": "map", "key-id": 4, "key": "int", "value-id": 5, "value-required": false, "value": list});
    let fields = json!([
        at(1, "timestamptz", "1960-01-01T00:00:00.500+00:00"),
        at(8, "date", "1960-01-01"),
        {"id": 2, "name": "key", "required": true, "type": "long"},
        {"id": 3, "name": "map", "required": false, "type": map},
    ]);
    let json = json!({"type": "struct", "schema-id": 3, "identifier-field-ids": [2], "fields": fields});
    assert_eq!(schema_json(&crate::parse::schema(&json.to_string()).unwrap()), json);
}
