//! The types of a file's fields, decided for each *leaf*: a Parquet column, which is a field that is not nested or a flat
//! part of one that is.

use std::sync::Arc;

use arrow::array::{Array, ArrayRef, make_array};
use arrow::datatypes::{DECIMAL128_MAX_PRECISION, DataType, Field, FieldRef, Fields, IntervalUnit, TimeUnit};
use arrow::error::ArrowError;
use parquet::arrow::{ARROW_SCHEMA_META_KEY, parquet_to_arrow_schema};
use parquet::basic::{ConvertedType, LogicalType, Type};
use parquet::errors::ParquetError;
use parquet::file::metadata::FileMetaData;
use parquet::schema::types::ColumnDescriptor;

use crate::arrow_schema::hinted_schema;
use crate::calendar::property;
use crate::schema::{canonical, children};

/// What the decoder is asked for. Parquet's own schema gives the nesting and the field ids. The Arrow schema that a
/// writer may embed only says what Parquet cannot say of a leaf.
pub fn decoded_fields(file: &FileMetaData) -> Result<Fields, ParquetError> {
    let schema = file.schema_descr();
    let (plain, hinted) = (parquet_to_arrow_schema(schema, None)?, hinted_schema(file)?);
    let hints = leaf_types(hinted.fields());
    if hints.len() != schema.num_columns() {
        return Err(ParquetError::General("its schema has a column that is in no field".into()));
    }
    let mut leaves = schema.columns().iter().zip(hints);
    let mut decoded = |plain: &DataType| match leaves.next() {
        Some((column, hint)) => decoded_type(column, plain, Some(hint).filter(|_| has_arrow_schema(file))),
        None => plain.clone(),
    };
    Ok(plain.fields().iter().map(|field| with_views(&map_leaves(field, &mut decoded))).collect())
}

/// The decoder can make the table's views of text and bytes directly, which saves a cast. A map's keys are no views there.
fn with_views(field: &Field) -> Field {
    let data_type = match field.data_type() {
        DataType::Struct(fields) => DataType::Struct(fields.iter().map(|field| with_views(field)).collect()),
        DataType::List(item) => DataType::List(with_views(item).into()),
        DataType::Map(entries, sorted) => {
            let [key, value] = children(entries.data_type()) else { return field.clone() };
            let pair = DataType::Struct([key.clone(), with_views(value).into()].into());
            DataType::Map(entries.as_ref().clone().with_data_type(pair).into(), *sorted)
        }
        leaf => match canonical(leaf) {
            view @ (DataType::Utf8View | DataType::BinaryView) => view,
            _ => leaf.clone(),
        },
    };
    field.clone().with_data_type(data_type)
}

pub fn has_arrow_schema(file: &FileMetaData) -> bool {
    property(file, ARROW_SCHEMA_META_KEY).is_some()
}

fn decoded_type(column: &ColumnDescriptor, plain: &DataType, hint: Option<&DataType>) -> DataType {
    use DataType::*;
    let zone = |own: &Option<Arc<str>>| if let Some(Timestamp(_, zone)) = hint { zone.clone() } else { own.clone() };
    let is_enum =
        column.converted_type() == ConvertedType::ENUM || column.logical_type_ref() == Some(&LogicalType::Enum);
    match (plain, hint) {
        (Timestamp(..), Some(nanoseconds @ Timestamp(TimeUnit::Nanosecond, _))) => nanoseconds.clone(),
        // Nanoseconds would wrap round on the year 9999, which warehouses use for "never".
        (Timestamp(_, own), _) if column.physical_type() == Type::INT96 => Timestamp(TimeUnit::Microsecond, zone(own)),
        (Timestamp(unit, own), _) => Timestamp(*unit, zone(own)),
        (Binary, _) if is_enum => Utf8,
        (Int32 | Int64 | Binary, Some(hint)) | (Interval(_), Some(hint @ Interval(IntervalUnit::YearMonth))) => {
            hint.clone()
        }
        _ => plain.clone(),
    }
}

/// The type that a table has for a leaf. Not every value may fit it: see [`crate::convert`].
pub fn table_type(column: &ColumnDescriptor, decoded: &DataType) -> DataType {
    use DataType::*;
    match decoded {
        Duration(_) | Interval(IntervalUnit::DayTime) => Duration(TimeUnit::Millisecond),
        Timestamp(TimeUnit::Second, zone) => Timestamp(TimeUnit::Millisecond, zone.clone()),
        Date64 => Date32,
        Decimal256(precision, scale) => {
            Decimal128(DECIMAL128_MAX_PRECISION.min(*precision), (DECIMAL128_MAX_PRECISION as i8).min(*scale))
        }
        // In a table, a fixed size means a UUID.
        FixedSizeBinary(_) if column.logical_type_ref() != Some(&LogicalType::Uuid) => BinaryView,
        other => other.clone(),
    }
}

/// In order.
pub fn leaf_types(fields: &[FieldRef]) -> Vec<&DataType> {
    use DataType::*;
    let leaves = fields.iter().flat_map(|field| match field.data_type() {
        LargeList(item) | FixedSizeList(item, _) | ListView(item) | LargeListView(item) => {
            leaf_types(std::slice::from_ref(item))
        }
        nested @ (Struct(_) | List(_) | Map(..)) => leaf_types(children(nested)),
        Dictionary(_, values) => vec![values.as_ref()],
        leaf => vec![leaf],
    });
    leaves.collect()
}

/// A decoded field with other types for its leaves, which are visited in order.
pub fn map_leaves(field: &Field, map: &mut dyn FnMut(&DataType) -> DataType) -> Field {
    let mut within = |child: &FieldRef| Arc::new(map_leaves(child, map));
    let data_type = match field.data_type() {
        DataType::Struct(fields) => DataType::Struct(fields.iter().map(within).collect()),
        DataType::List(item) => DataType::List(within(item)),
        DataType::Map(entries, sorted) => DataType::Map(within(entries), *sorted),
        leaf => map(leaf),
    };
    field.clone().with_data_type(data_type)
}

/// Likewise for values, which must keep their types.
pub fn map_leaf_values(
    array: &ArrayRef,
    map: &mut dyn FnMut(&ArrayRef) -> Result<ArrayRef, ArrowError>,
) -> Result<ArrayRef, ArrowError> {
    if !array.data_type().is_nested() {
        return map(array);
    }
    let data = array.to_data();
    let children =
        data.child_data().iter().map(|child| Ok(map_leaf_values(&make_array(child.clone()), map)?.to_data()));
    let children = children.collect::<Result<_, ArrowError>>()?;
    Ok(make_array(data.into_builder().child_data(children).build()?))
}
