//! SQL's types as Iceberg stores them, and back.

use std::collections::HashMap;
use std::sync::Arc;

use arrow::datatypes::{DataType, Field};
use holdfast_functions::{RowField, Type as SqlType, Zone};
use holdfast_tables::error::{Result, unsupported};
use iceberg::spec::{ListType, MapType, NestedField, PrimitiveType, StructType, Type};
use itertools::Itertools;
use parquet::arrow::PARQUET_FIELD_ID_META_KEY;

use crate::iceberg::data_type;

/// As in Trino, a type that Iceberg lacks is widened where that loses nothing, and times have six digits.
/// Nested fields take the ids after `last_id`.
pub fn to_iceberg(ty: &SqlType, last_id: &mut i32) -> Result<Type> {
    let mut child = |name: &str, ty: &SqlType, required: bool| {
        *last_id += 1;
        Ok::<_, holdfast_protocol::QueryError>(Arc::new(NestedField::new(
            *last_id,
            name,
            to_iceberg(ty, last_id)?,
            required,
        )))
    };
    let primitive = match ty {
        SqlType::Boolean => PrimitiveType::Boolean,
        SqlType::Tinyint | SqlType::Smallint | SqlType::Integer => PrimitiveType::Int,
        SqlType::Bigint => PrimitiveType::Long,
        SqlType::Real => PrimitiveType::Float,
        SqlType::Double => PrimitiveType::Double,
        SqlType::Decimal { precision, scale } => {
            PrimitiveType::Decimal { precision: (*precision).into(), scale: (*scale).into() }
        }
        SqlType::Varchar(_) | SqlType::Char(_) => PrimitiveType::String,
        SqlType::Varbinary => PrimitiveType::Binary,
        SqlType::Date => PrimitiveType::Date,
        SqlType::Time(_) => PrimitiveType::Time,
        SqlType::Timestamp(_) => PrimitiveType::Timestamp,
        SqlType::TimestampTz { .. } => PrimitiveType::Timestamptz,
        SqlType::Uuid => PrimitiveType::Uuid,
        SqlType::Array(element) => return Ok(Type::List(ListType::new(child("element", element, false)?))),
        SqlType::Map(key, value) => {
            return Ok(Type::Map(MapType::new(child("key", key, true)?, child("value", value, false)?)));
        }
        SqlType::Row(fields) => {
            let names: Option<Vec<_>> = fields.iter().map(|field| field.name.as_deref()).collect();
            let names = names.filter(|names| names.iter().map(|name| name.to_lowercase()).all_unique());
            let names = names.ok_or_else(|| unsupported(format!("each field of {ty} needs a name of its own")))?;
            let members = names.into_iter().zip(fields).map(|(name, field)| child(name, &field.ty, false));
            return Ok(Type::Struct(StructType::new(members.try_collect()?)));
        }
        other => return Err(unsupported(format!("Iceberg has no type for {other}; cast it to another"))),
    };
    Ok(Type::Primitive(primitive))
}

pub fn to_sql(ty: &Type) -> Result<SqlType> {
    let zoned = |precision| SqlType::TimestampTz { precision, zone: Some(Zone::UTC) };
    Ok(match ty {
        Type::Primitive(PrimitiveType::Timestamptz) => zoned(6),
        Type::Primitive(PrimitiveType::TimestamptzNs) => zoned(9),
        Type::Primitive(primitive) => SqlType::from_arrow(&data_type(primitive))
            .ok_or_else(|| unsupported(format!("Iceberg's type {primitive} is not supported")))?,
        Type::List(list) => SqlType::array(to_sql(&list.element_field.field_type)?),
        Type::Map(map) => SqlType::map(to_sql(&map.key_field.field_type)?, to_sql(&map.value_field.field_type)?),
        Type::Struct(record) => {
            let member = |field: &Arc<NestedField>| {
                to_sql(&field.field_type).map(|ty| RowField { name: Some(field.name.clone()), ty })
            };
            SqlType::Row(record.fields().iter().map(member).try_collect()?)
        }
        Type::Variant(_) => return Err(unsupported("Iceberg's variant type is not supported")),
    })
}

/// As a data file has it.
pub fn to_file_field(field: &NestedField) -> Result<Field> {
    let data_type = match field.field_type.as_ref() {
        Type::Primitive(PrimitiveType::Fixed(bytes)) => DataType::FixedSizeBinary(*bytes as i32),
        Type::Primitive(primitive) => data_type(primitive),
        Type::List(list) => DataType::List(to_file_field(&list.element_field)?.into()),
        Type::Map(map) => {
            let pair = vec![to_file_field(&map.key_field)?, to_file_field(&map.value_field)?];
            DataType::Map(Field::new_struct("key_value", pair, false).into(), false)
        }
        Type::Struct(record) => DataType::Struct(record.fields().iter().map(|it| to_file_field(it)).try_collect()?),
        Type::Variant(_) => return Err(unsupported("Iceberg's variant type is not supported")),
    };
    let id = HashMap::from([(PARQUET_FIELD_ID_META_KEY.to_owned(), field.id.to_string())]);
    Ok(Field::new(&field.name, data_type, !field.required).with_metadata(id))
}
