//! Iceberg's schemas and values as ours.

use std::collections::HashSet;
use std::sync::Arc;

use arrow::datatypes::{DataType, Field, TimeUnit};
use datafusion::scalar::ScalarValue;
use holdfast_tables::convert::Conversion;
use holdfast_tables::error::{Result, decoding};
use holdfast_tables::schema::{Identity, TableColumn, map_of, null};
use iceberg::spec::{Datum, Literal, MappedField, NameMapping, NestedField, PrimitiveLiteral, PrimitiveType, Type};
use itertools::Itertools;

use super::TableMetadata;

pub const NAME_MAPPING_PROPERTY: &str = "schema.name-mapping.default";
/// A copy of the mapping that Holdfast last set. At a change of columns, SeaweedFS replaces the mapping by one that has only
/// their present names.
pub const KEPT_NAME_MAPPING_PROPERTY: &str = "holdfast.name-mapping";

/// The table's name mapping, if it has one, with the names that its catalog has since taken out of it.
pub fn name_mapping(table: &TableMetadata) -> Result<Option<Vec<MappedField>>> {
    let Some(json) = table.property(NAME_MAPPING_PROPERTY) else { return Ok(None) };
    let parse = |json| {
        decoding(format!("the name mapping of {}", table.location()), || serde_json::from_str::<NameMapping>(json))
    };
    let kept = parse(table.property(KEPT_NAME_MAPPING_PROPERTY).unwrap_or("[]"))?;
    Ok(Some(with_lost_names(parse(json)?.fields().to_vec(), kept.fields())))
}

pub fn mapped_within(field: &MappedField) -> Vec<MappedField> {
    field.fields().iter().map(|it| it.as_ref().clone()).collect()
}

/// A name that `mapped` gives to another field stays with that.
fn with_lost_names(mut mapped: Vec<MappedField>, kept: &[MappedField]) -> Vec<MappedField> {
    let taken: HashSet<_> = mapped.iter().flat_map(MappedField::names).map(|name| name.to_lowercase()).collect();
    for kept in kept {
        let present = mapped.iter().position(|it| it.field_id() == kept.field_id()).map(|at| mapped.remove(at));
        let lost = kept.names().iter().filter(|name| !taken.contains(&name.to_lowercase()));
        let names = present.iter().flat_map(MappedField::names).chain(lost).cloned().collect();
        let within = with_lost_names(present.as_ref().map(mapped_within).unwrap_or_default(), &mapped_within(kept));
        mapped.push(MappedField::new(kept.field_id(), names, within));
    }
    mapped
}

/// The names of fields in files that were written without ids, if the table has any such.
#[derive(Default)]
pub struct Names {
    fields: Option<Vec<Arc<MappedField>>>,
    /// The fields that only capitals tell from one beside them. Trino, whose `migrate` maps names in lower case, reads
    /// all others in any capitals.
    exact: HashSet<i32>,
}

impl Names {
    pub fn of(metadata: &TableMetadata) -> Result<Self> {
        let Some(mapping) = name_mapping(metadata)? else { return Ok(Self::default()) };
        let mut fields: Vec<_> = mapping.into_iter().map(Arc::new).collect();
        let (mut visited, mut exact) = (0, HashSet::from_iter(differing_in_capitals(&fields)));
        while let Some(field) = fields.get(visited).cloned() {
            fields.extend(field.fields().iter().cloned());
            exact.extend(differing_in_capitals(field.fields()));
            visited += 1;
        }
        Ok(Self { fields: Some(fields), exact })
    }

    fn of_field(&self, id: i32) -> Option<Vec<String>> {
        let mapped = self.fields.as_ref()?.iter().filter(|field| field.field_id() == Some(id));
        Some(mapped.flat_map(|field| field.names().to_vec()).collect())
    }
}

fn differing_in_capitals(siblings: &[Arc<MappedField>]) -> Vec<i32> {
    let names = siblings.iter().flat_map(|field| field.names().iter().map(|name| (name, field.field_id())));
    let alike = names.into_group_map_by(|(name, _)| name.to_lowercase()).into_values();
    alike.filter(|names| !names.iter().map(|(_, id)| id).all_equal()).flatten().filter_map(|(_, id)| id).collect()
}

/// What a column has that keeps it from being read.
pub type Refusal = Option<&'static str>;

const NESTED_DEFAULT: &str = "an initial default that is nested, or is for a nested field";

pub fn column(field: &NestedField, names: &Names) -> (TableColumn, Refusal) {
    let mut refusal = None;
    let (data_type, identity) = convert(field, names, &mut refusal);
    let default = match &field.initial_default {
        None => Some(null(&data_type)),
        Some(Literal::Primitive(literal)) => scalar(literal, &data_type),
        Some(_) => None,
    };
    let refusal = refusal.or(default.is_none().then_some(NESTED_DEFAULT));
    let default = default.unwrap_or_else(|| null(&data_type));
    let column = Field::new(&field.name, data_type, !field.required);
    (
        TableColumn {
            field: column,
            identity,
            parents: Vec::new(),
            key: field.id,
            default,
            metadata: None,
            conversion: Conversion::Exact,
        },
        refusal,
    )
}

fn convert(field: &NestedField, names: &Names, refusal: &mut Refusal) -> (DataType, Identity) {
    let mut nested = |child: &NestedField| {
        *refusal = refusal.or(child.initial_default.is_some().then_some(NESTED_DEFAULT));
        convert(child, names, refusal)
    };
    let (data_type, children) = match field.field_type.as_ref() {
        Type::Primitive(primitive) => (data_type(primitive), Vec::new()),
        Type::Struct(record) => {
            let member = |child: &Arc<NestedField>| {
                let (kind, identity) = nested(child);
                (Field::new(&child.name, kind, true), identity)
            };
            let (fields, children): (Vec<_>, _) = record.fields().iter().map(member).unzip();
            (DataType::Struct(fields.into()), children)
        }
        Type::List(list) => {
            let (item, identity) = nested(&list.element_field);
            (DataType::new_list(item, true), vec![identity])
        }
        Type::Map(map) => {
            let ((key, key_id), (value, value_id)) = (nested(&map.key_field), nested(&map.value_field));
            (map_of(key, value), vec![Identity { children: vec![key_id, value_id], ..Default::default() }])
        }
        Type::Variant(_) => {
            *refusal = Some("one of Iceberg's types variant, geometry, geography and unknown");
            (DataType::BinaryView, Vec::new())
        }
    };
    let any_case = !names.exact.contains(&field.id);
    (data_type, Identity { id: Some(field.id), names: names.of_field(field.id), any_case, children })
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
        PrimitiveType::Fixed(_) | PrimitiveType::Binary => DataType::BinaryView,
    }
}

/// Whether values of the one type mean the same in the other. One that does not fit still fails when it is read.
pub fn can_be_read_as(stored: &Type, wanted: &Type) -> bool {
    use PrimitiveType::*;
    let (Type::Primitive(from), Type::Primitive(to)) = (stored, wanted) else {
        // Iceberg's `unknown`, which can become any type, is parsed as a variant.
        return matches!(stored, Type::Variant(_)) || std::mem::discriminant(stored) == std::mem::discriminant(wanted);
    };
    match (from, to) {
        (Int | Long, Int | Long) | (Float, Double) | (Date, Timestamp | TimestampNs) => true,
        (Uuid | Fixed(_) | Binary, Uuid | Fixed(_) | Binary) => true,
        (Decimal { scale, .. }, Decimal { scale: other, .. }) => scale == other,
        _ => from == to,
    }
}

/// Iceberg's Java library orders UUIDs as two signed numbers, and all else as bytes, so their bounds mean nothing sure.
pub fn may_be_uuid(data_type: &DataType) -> bool {
    *data_type == DataType::FixedSizeBinary(16)
}

/// Decodes a lower or upper bound. It is `None` if the bytes are no value of the type, as when a date column has since
/// become a timestamp.
pub fn bound(bytes: &[u8], kind: &PrimitiveType) -> Option<PrimitiveLiteral> {
    match (kind, bytes) {
        // The library would make up a value for these.
        (PrimitiveType::Boolean, [] | [_, _, ..]) | (PrimitiveType::Decimal { .. }, []) => None,
        _ => Datum::try_from_bytes(bytes, kind.clone()).ok().map(PrimitiveLiteral::from),
    }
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
