//! Values of any type as bytes, in Arrow's row format, so that a state can hold and compare them without knowing it.

use std::sync::Arc;

use arrow::array::{Array, ArrayRef, ListArray, MapArray, StructArray, new_null_array};
use arrow::buffer::{NullBuffer, OffsetBuffer};
use arrow::compute::SortOptions;
use arrow::datatypes::{DataType, FieldRef};
use arrow::row::{RowConverter, Rows, SortField};
use datafusion::common::{Result, internal_datafusion_err, internal_err};

use crate::error::invalid_value;
use crate::{RowField, Type, ops};

/// An SQL type that has this layout, and compares as the argument's own does.
pub fn type_of(data_type: &DataType) -> Result<Type> {
    let zoned = [3, 6, 9].map(|precision| Type::TimestampTz { precision, zone: None });
    let field = |field: &FieldRef| Ok(RowField { name: Some(field.name().clone()), ty: type_of(field.data_type())? });
    Ok(match data_type {
        DataType::FixedSizeBinary(_) => Type::Uuid,
        DataType::List(element) => Type::array(type_of(element.data_type())?),
        DataType::Map(..) => {
            entry_types(data_type).and_then(|[key, value]| Ok(Type::map(type_of(key)?, type_of(value)?)))?
        }
        DataType::Struct(fields) => {
            match zoned.into_iter().chain([Type::TimeTz(9)]).find(|ty| ty.to_arrow() == *data_type) {
                Some(ty) => ty,
                None => Type::Row(fields.iter().map(field).collect::<Result<_>>()?),
            }
        }
        _ => Type::from_arrow(data_type).ok_or_else(|| internal_datafusion_err!("{data_type} is no SQL type"))?,
    })
}

/// The rows of some columns.
pub struct Encoded {
    rows: Rows,
    /// Of the first column.
    nulls: Option<NullBuffer>,
}

impl Encoded {
    /// As they are, to be decoded again.
    pub fn values(columns: &[ArrayRef]) -> Result<Self> {
        Self::new(columns, std::iter::repeat(SortOptions::default()))
    }

    /// So that the bytes are equal where SQL groups the values together, and sort as `ORDER BY` does.
    pub fn keys(columns: &[ArrayRef], order: impl IntoIterator<Item = SortOptions>) -> Result<Self> {
        let key = |column: &ArrayRef| ops::key_array(column, &type_of(column.data_type())?);
        Self::new(&columns.iter().map(key).collect::<Result<Vec<_>>>()?, order)
    }

    /// The ascending keys of one column.
    pub fn key(column: &ArrayRef) -> Result<Self> {
        Self::keys(std::slice::from_ref(column), [SortOptions { descending: false, nulls_first: false }])
    }

    /// Descending, but with NaN last.
    pub fn greatest_first(column: &ArrayRef) -> Result<Self> {
        let keys = crate::nested::keys_for_max(column, &type_of(column.data_type())?)?;
        Self::new(&[keys], [SortOptions { descending: true, nulls_first: false }])
    }

    /// Of columns that are keys already, as those of an `ORDER BY` are.
    pub fn new(columns: &[ArrayRef], order: impl IntoIterator<Item = SortOptions>) -> Result<Self> {
        let field = |(column, order): (&ArrayRef, _)| SortField::new_with_options(column.data_type().clone(), order);
        let converter = RowConverter::new(columns.iter().zip(order).map(field).collect())?;
        Ok(Self { rows: converter.convert_columns(columns)?, nulls: columns[0].logical_nulls() })
    }

    pub fn at(&self, row: usize) -> &[u8] {
        self.rows.row(row).data()
    }

    pub fn unless_null(&self, row: usize) -> Option<&[u8]> {
        self.nulls.as_ref().is_none_or(|nulls| nulls.is_valid(row)).then(|| self.at(row))
    }
}

pub fn decode<'a>(types: &[DataType], rows: impl IntoIterator<Item = &'a [u8]>) -> Result<Vec<ArrayRef>> {
    let converter = RowConverter::new(types.iter().cloned().map(SortField::new).collect())?;
    let parser = converter.parser();
    Ok(converter.convert_rows(rows.into_iter().map(|row| parser.parse(row)))?)
}

pub fn decode_one<'a>(data_type: &DataType, rows: impl IntoIterator<Item = &'a [u8]>) -> Result<ArrayRef> {
    Ok(decode(std::slice::from_ref(data_type), rows)?.remove(0))
}

pub fn decode_or_null<'a>(data_type: &DataType, rows: impl Iterator<Item = Option<&'a [u8]>>) -> Result<ArrayRef> {
    let null = Encoded::values(&[new_null_array(data_type, 1)])?;
    decode_one(data_type, rows.map(|row| row.unwrap_or_else(|| null.at(0))))
}

/// Where each group's elements lie. A group without any has NULL for its result.
fn spans(lengths: impl Iterator<Item = usize>) -> Result<(OffsetBuffer<i32>, Option<NullBuffer>)> {
    let lengths: Vec<usize> = lengths.collect();
    if i32::try_from(lengths.iter().sum::<usize>()).is_err() {
        return Err(invalid_value("an aggregate gathered more than two billion values"));
    }
    let nulls = lengths.iter().map(|length| *length > 0).collect();
    Ok((OffsetBuffer::from_lengths(lengths), Some(nulls)))
}

pub fn lists(data_type: &DataType, lengths: impl Iterator<Item = usize>, elements: ArrayRef) -> Result<ArrayRef> {
    let DataType::List(element) = data_type else { return internal_err!("{data_type} is no list") };
    let (offsets, nulls) = spans(lengths)?;
    Ok(Arc::new(ListArray::try_new(Arc::clone(element), offsets, elements, nulls)?))
}

pub fn maps(data_type: &DataType, lengths: impl Iterator<Item = usize>, entries: [ArrayRef; 2]) -> Result<ArrayRef> {
    let DataType::Map(entry, _) = data_type else { return internal_err!("{data_type} is no map") };
    let DataType::Struct(fields) = entry.data_type() else { return internal_err!("{data_type} has no entries") };
    let (offsets, nulls) = spans(lengths)?;
    let entries = StructArray::try_new(fields.clone(), entries.into(), None)?;
    Ok(Arc::new(MapArray::try_new(Arc::clone(entry), offsets, entries, nulls, false)?))
}

/// The types of a map's keys and values.
pub fn entry_types(data_type: &DataType) -> Result<[&DataType; 2]> {
    if let DataType::Map(entry, _) = data_type
        && let DataType::Struct(fields) = entry.data_type()
    {
        return Ok([fields[0].data_type(), fields[1].data_type()]);
    }
    internal_err!("{data_type} is no map")
}
