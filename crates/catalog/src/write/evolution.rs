//! Which fields of a table that is replaced live on under their ids.
//!
//! Other engines read branches, snapshots that are restored, and the files of writers that began earlier by the newest
//! schema. There a field with a new id is NULL.

use std::sync::Arc;

use crate::iceberg::sql_types::to_sql;
use iceberg::spec::{ListType, MapType, NestedField, NestedFieldRef, PrimitiveType, StructType, Type};

pub fn namesake<'a>(record: &'a StructType, name: &str) -> Option<&'a NestedFieldRef> {
    let find = |is_it: &dyn Fn(&str) -> bool| record.fields().iter().find(|field| is_it(&field.name));
    find(&|other| other == name).or_else(|| find(&|other| other.to_lowercase() == name.to_lowercase()))
}

/// The fields of a row, the element of a list, or the key and the value of a map.
pub fn fields_within(ty: &Type) -> Vec<NestedFieldRef> {
    match ty {
        Type::Struct(row) => row.fields().to_vec(),
        Type::List(list) => vec![list.element_field.clone()],
        Type::Map(map) => vec![map.key_field.clone(), map.value_field.clone()],
        _ => Vec::new(),
    }
}

/// Whether Iceberg lets a field change from one to the other.
pub fn can_become(old: &Type, new: &Type) -> bool {
    use PrimitiveType::{Decimal, Double, Float, Int, Long};
    match (old, new) {
        // Other engines cannot read a row of which no field is left.
        (Type::Struct(old), Type::Struct(new)) => new
            .fields()
            .iter()
            .any(|new| namesake(old, &new.name).is_some_and(|old| can_become(&old.field_type, &new.field_type))),
        (Type::List(old), Type::List(new)) => can_become(&old.element_field.field_type, &new.element_field.field_type),
        (Type::Map(old), Type::Map(new)) => {
            let [old_key, new_key] = [old, new].map(|map| &*map.key_field.field_type);
            // Keys that lost a field could become equal.
            (old_key.is_primitive() && can_become(old_key, new_key) || to_sql(old_key) == to_sql(new_key))
                && can_become(&old.value_field.field_type, &new.value_field.field_type)
        }
        (Type::Primitive(Int), Type::Primitive(Long)) | (Type::Primitive(Float), Type::Primitive(Double)) => true,
        (Type::Primitive(Decimal { precision, scale }), Type::Primitive(Decimal { precision: wider, scale: same })) => {
            precision <= wider && scale == same
        }
        _ => old.is_primitive() && to_sql(old) == to_sql(new),
    }
}

/// `new`, where each field within it that continues one of `old` has that one's id.
pub fn with_ids_of(old: &Type, new: &Type) -> Type {
    match (old, new) {
        (Type::Struct(old), Type::Struct(new)) => {
            let fields =
                new.fields().iter().map(|new| namesake(old, &new.name).map_or(new.clone(), |old| field(old, new)));
            Type::Struct(StructType::new(fields.collect()))
        }
        (Type::List(old), Type::List(new)) => Type::List(ListType::new(field(&old.element_field, &new.element_field))),
        (Type::Map(old), Type::Map(new)) => {
            Type::Map(MapType::new(field(&old.key_field, &new.key_field), field(&old.value_field, &new.value_field)))
        }
        _ => new.clone(),
    }
}

fn field(old: &NestedField, new: &NestedFieldRef) -> NestedFieldRef {
    match can_become(&old.field_type, &new.field_type) {
        true => {
            Arc::new(NestedField::new(old.id, &new.name, with_ids_of(&old.field_type, &new.field_type), new.required))
        }
        false => new.clone(),
    }
}

#[test]
fn a_map_whose_keys_or_values_lose_their_meaning_is_a_new_field() {
    let row = |names: &[&str]| {
        let field = |(id, name)| Arc::new(NestedField::optional(id, name, Type::Primitive(PrimitiveType::Int)));
        Type::Struct(StructType::new((1..).zip(names.iter().copied()).map(field).collect()))
    };
    let map = |key: &[&str], value: &[&str]| {
        let [key, value] =
            [(8, key), (9, value)].map(|(id, names)| Arc::new(NestedField::required(id, "it", row(names))));
        Type::Map(MapType::new(key, value))
    };
    let old = map(&["a", "b"], &["x", "y"]);
    assert!(can_become(&old, &map(&["a", "b"], &["x", "z"])));
    assert!(!can_become(&old, &map(&["a"], &["x", "y"])) && !can_become(&old, &map(&["a", "b"], &["z"])));
}
