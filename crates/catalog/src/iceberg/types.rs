//! Iceberg's schemas and values as ours.

use std::sync::Arc;

use arrow::datatypes::{DataType, Field, TimeUnit};
use datafusion::scalar::ScalarValue;
use holdfast_tables::error::{Result, decoding, unsupported};
use holdfast_tables::schema::{Identity, TableColumn, map_of, null};
use iceberg::spec::{
    Literal, MappedField, NameMapping, NestedField, PrimitiveLiteral, PrimitiveType, TableMetadata, Type,
};

const NAME_MAPPING_PROPERTY: &str = "schema.name-mapping.default";

/// The names of fields in files that were written without ids, if the table has any such.
pub struct Names(Option<Vec<Arc<MappedField>>>);

impl Names {
    pub fn of(metadata: &TableMetadata) -> Result<Self> {
        let Some(json) = metadata.properties().get(NAME_MAPPING_PROPERTY) else { return Ok(Self(None)) };
        let mapping: NameMapping =
            decoding(format!("the name mapping of {}", metadata.location()), || serde_json::from_str(json))?;
        let mut fields: Vec<_> = mapping.fields().iter().cloned().map(Arc::new).collect();
        let mut visited = 0;
        while let Some(field) = fields.get(visited).cloned() {
            fields.extend(field.fields().iter().cloned());
            visited += 1;
        }
        Ok(Self(Some(fields)))
    }

    fn of_field(&self, id: i32) -> Option<Vec<String>> {
        let mapped = self.0.as_ref()?.iter().filter(|field| field.field_id() == Some(id));
        Some(mapped.flat_map(|field| field.names().to_vec()).collect())
    }
}

pub fn column(field: &NestedField, names: &Names) -> Result<TableColumn> {
    let (data_type, identity) = convert(field, names)?;
    let default = match &field.initial_default {
        None => Some(null(&data_type)),
        Some(Literal::Primitive(literal)) => scalar(literal, &data_type),
        Some(_) => None,
    };
    let default = default.ok_or_else(|| unsupported_default(field))?;
    Ok(TableColumn { field: Field::new(&field.name, data_type, !field.required), identity, key: field.id, default })
}

fn unsupported_default(field: &NestedField) -> holdfast_protocol::QueryError {
    unsupported(format!("the Iceberg field {} has a nested initial default, which is not supported", field.name))
}

fn convert(field: &NestedField, names: &Names) -> Result<(DataType, Identity)> {
    let nested = |child: &NestedField| match child.initial_default {
        Some(_) => Err(unsupported_default(child)),
        None => convert(child, names),
    };
    let (data_type, children) = match field.field_type.as_ref() {
        Type::Primitive(primitive) => (data_type(primitive), Vec::new()),
        Type::Struct(record) => {
            let member =
                |child: &Arc<NestedField>| nested(child).map(|(kind, id)| (Field::new(&child.name, kind, true), id));
            let (fields, children): (Vec<_>, _) = record.fields().iter().map(member).collect::<Result<_>>()?;
            (DataType::Struct(fields.into()), children)
        }
        Type::List(list) => nested(&list.element_field).map(|(item, id)| (DataType::new_list(item, true), vec![id]))?,
        Type::Map(map) => {
            let ((key, key_id), (value, value_id)) = (nested(&map.key_field)?, nested(&map.value_field)?);
            (map_of(key, value), vec![Identity { children: vec![key_id, value_id], ..Default::default() }])
        }
        Type::Variant(_) => {
            return Err(unsupported(format!(
                "the field {} has Iceberg's variant type, which is not supported",
                field.name
            )));
        }
    };
    Ok((data_type, Identity { id: Some(field.id), names: names.of_field(field.id), children }))
}

pub fn data_type(primitive: &PrimitiveType) -> DataType {
    match primitive {
        PrimitiveType::Boolean => DataType::Boolean,
        PrimitiveType::Int => DataType::Int32,
        PrimitiveType::Long => DataType::Int64,
        PrimitiveType::Float => DataType::Float32,
        PrimitiveType::Double => DataType::Float64,
        PrimitiveType::Decimal { precision, scale } => DataType::Decimal128(*precision as u8, *scale as i8),
        PrimitiveType::Date => DataType::Date32,
        PrimitiveType::Time => DataType::Time64(TimeUnit::Microsecond),
        PrimitiveType::Timestamp => DataType::Timestamp(TimeUnit::Microsecond, None),
        PrimitiveType::Timestamptz => DataType::Timestamp(TimeUnit::Microsecond, Some("UTC".into())),
        PrimitiveType::TimestampNs => DataType::Timestamp(TimeUnit::Nanosecond, None),
        PrimitiveType::TimestamptzNs => DataType::Timestamp(TimeUnit::Nanosecond, Some("UTC".into())),
        PrimitiveType::String => DataType::Utf8View,
        PrimitiveType::Uuid => DataType::FixedSizeBinary(16),
        PrimitiveType::Fixed(bytes) => DataType::FixedSizeBinary(*bytes as i32),
        PrimitiveType::Binary => DataType::BinaryView,
    }
}

/// Iceberg's Java library orders UUIDs as two signed numbers, and all else as bytes, so their bounds mean nothing sure.
pub fn may_be_uuid(data_type: &DataType) -> bool {
    *data_type == DataType::FixedSizeBinary(16)
}

/// A literal that was written for a column of this type, or of a type that has since been promoted to it.
pub fn scalar(literal: &PrimitiveLiteral, data_type: &DataType) -> Option<ScalarValue> {
    use PrimitiveLiteral::*;
    let plain = match (literal, data_type) {
        (Int128(unscaled), DataType::Decimal128(precision, scale)) => {
            ScalarValue::Decimal128(Some(*unscaled), *precision, *scale)
        }
        (Int(days), DataType::Date32 | DataType::Timestamp(..)) => ScalarValue::Date32(Some(*days)),
        (Long(ticks), DataType::Timestamp(TimeUnit::Microsecond, zone)) => {
            ScalarValue::TimestampMicrosecond(Some(*ticks), zone.clone())
        }
        (Boolean(value), _) => (*value).into(),
        (Int(value), _) => (*value).into(),
        (Long(value), _) => (*value).into(),
        (Float(value), _) => value.0.into(),
        (Double(value), _) => value.0.into(),
        (String(text), _) => ScalarValue::Utf8View(Some(text.clone())),
        (Binary(bytes), _) => ScalarValue::Binary(Some(bytes.clone())),
        (UInt128(uuid), _) => ScalarValue::Binary(Some(uuid.to_be_bytes().into())),
        (Int128(_) | AboveMax | BelowMin, _) => return None,
    };
    if plain.data_type() == *data_type { Some(plain) } else { plain.cast_to(data_type).ok() }
}
