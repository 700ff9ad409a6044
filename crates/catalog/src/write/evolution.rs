//! Which fields of a table that is replaced live on under their ids.
//!
//! Other engines read branches, snapshots that are restored, and the files of writers that began earlier by the newest
//! schema. There a field with a new id is NULL.

use std::sync::Arc;

use iceberg::spec::{ListType, MapType, NestedField, NestedFieldRef, PrimitiveType, StructType, Type};

use super::types::to_sql;

pub fn namesake<'a>(record: &'a StructType, name: &str) -> Option<&'a NestedFieldRef> {
    let find = |is_it: &dyn Fn(&str) -> bool| record.fields().iter().find(|field| is_it(&field.name));
    find(&|other| other == name).or_else(|| find(&|other| other.to_lowercase() == name.to_lowercase()))
}

/// Whether Iceberg lets a field change from one to the other.
pub fn can_become(old: &Type, new: &Type) -> bool {
    use PrimitiveType::{Decimal, Double, Float, Int, Long};
    match (old, new) {
        (Type::Struct(_), Type::Struct(_)) => true,
        (Type::List(old), Type::List(new)) => can_become(&old.element_field.field_type, &new.element_field.field_type),
        (Type::Map(old), Type::Map(new)) => {
            can_become(&old.key_field.field_type, &new.key_field.field_type)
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
