//! SQL's types as Parquet's. A page's Arrow types say less: a `uuid` is only 16 bytes there, and a timestamp whose zone
//! differs from row to row is a struct.

use std::sync::Arc;

use anyhow::{Context, bail};
use arrow::array::{Array, ArrayRef, AsArray, ListArray, MapArray, RecordBatch, StructArray};
use arrow::compute::{is_null, nullif};
use arrow::datatypes::{DataType, FieldRef, Schema};
use holdfast_protocol::Column;
use holdfast_sql::Type;
use parquet::arrow::ArrowSchemaConverter;
use parquet::basic::{LogicalType, Type as PhysicalType};
use parquet::schema::types::{SchemaDescriptor, Type as ParquetType, TypePtr};

/// The names and SQL types of a result's columns.
pub struct ColumnTypes<'a>(Vec<(&'a str, Type)>);

impl<'a> ColumnTypes<'a> {
    pub fn of(columns: &'a [Column]) -> anyhow::Result<Self> {
        let parse = |Column { name, sql_type }: &'a Column| {
            Ok((
                name.as_str(),
                Type::parse(sql_type)
                    .with_context(|| format!("Parquet has no type for {sql_type}; cast {name} to varchar"))?,
            ))
        };
        columns.iter().map(parse).collect::<anyhow::Result<_>>().map(Self)
    }

    pub fn convert(&self, batch: &RecordBatch) -> anyhow::Result<Vec<ArrayRef>> {
        let columns = batch.columns().iter().zip(&self.0);
        columns
            .map(|(values, (name, ty))| convert(values, ty).with_context(|| format!("cannot write the column {name}")))
            .collect()
    }
}

fn convert(values: &ArrayRef, ty: &Type) -> anyhow::Result<ArrayRef> {
    Ok(match (ty, values.data_type()) {
        (Type::IpAddress | Type::TimeTz(_), _) => bail!("Parquet has no type for {ty}; cast it to varchar"),
        // As in an Iceberg table, the instant is kept without its zone.
        (Type::TimestampTz { .. }, DataType::Struct(_)) => nullif(values.as_struct().column(0), &is_null(values)?)?,
        (Type::Row(fields), DataType::Struct(_)) => {
            Arc::new(convert_fields(values.as_struct(), fields.iter().map(|it| &it.ty).collect())?)
        }
        (Type::Array(element), DataType::List(_)) => {
            let (field, offsets, items, nulls) = values.as_list::<i32>().clone().into_parts();
            let items = convert(&items, element)?;
            Arc::new(ListArray::try_new(retyped(&field, &items), offsets, items, nulls)?)
        }
        (Type::Map(key, value), DataType::Map(..)) => {
            let (field, offsets, entries, nulls, is_sorted) = values.as_map().clone().into_parts();
            let entries = convert_fields(&entries, vec![key, value])?;
            Arc::new(MapArray::try_new(retyped(&field, &entries), offsets, entries, nulls, is_sorted)?)
        }
        _ => values.clone(),
    })
}

fn convert_fields(rows: &StructArray, types: Vec<&Type>) -> anyhow::Result<StructArray> {
    let columns = rows.columns().iter().zip(types).map(|(values, ty)| convert(values, ty));
    let columns = columns.collect::<anyhow::Result<Vec<_>>>()?;
    let fields = rows.fields().iter().zip(&columns).map(|(field, values)| retyped(field, values)).collect();
    Ok(StructArray::try_new_with_length(fields, columns, rows.nulls().cloned(), rows.len())?)
}

fn retyped(field: &FieldRef, values: &dyn Array) -> FieldRef {
    Arc::new(field.as_ref().clone().with_data_type(values.data_type().clone()))
}

/// For converted columns, in which any 16 bytes without a meaning are a UUID.
pub fn parquet_schema(schema: &Schema) -> anyhow::Result<SchemaDescriptor> {
    let plain = ArrowSchemaConverter::new().convert(schema)?;
    Ok(SchemaDescriptor::new(with_uuids(&plain.root_schema_ptr())?))
}

fn with_uuids(field: &TypePtr) -> anyhow::Result<TypePtr> {
    Ok(Arc::new(match field.as_ref() {
        ParquetType::GroupType { basic_info, fields } => {
            let fields = fields.iter().map(with_uuids).collect::<anyhow::Result<_>>()?;
            ParquetType::GroupType { basic_info: basic_info.clone(), fields }
        }
        ParquetType::PrimitiveType { basic_info, type_length: 16, .. } if basic_info.logical_type_ref().is_none() => {
            ParquetType::primitive_type_builder(basic_info.name(), PhysicalType::FIXED_LEN_BYTE_ARRAY)
                .with_length(16)
                .with_repetition(basic_info.repetition())
                .with_logical_type(Some(LogicalType::Uuid))
                .build()?
        }
        other => other.clone(),
    }))
}
