//! The one Arrow type that holds each SQL type, and the SQL type of what a table holds.

use std::collections::HashMap;
use std::sync::Arc;

use arrow::datatypes::{DataType, Field, FieldRef, Fields, IntervalUnit, TimeUnit};

use super::{MAX_DECIMAL_PRECISION, RowField, Type, Zone};

const TIME_WITH_OFFSET: [&str; 2] = ["time", "offset"];
const INSTANT_WITH_ZONE: [&str; 2] = ["instant", "zone"];

/// The unit of a timestamp with so many digits after the seconds. Parquet has the same three.
pub fn time_unit(precision: u8) -> TimeUnit {
    match precision {
        0..=3 => TimeUnit::Millisecond,
        4..=6 => TimeUnit::Microsecond,
        _ => TimeUnit::Nanosecond,
    }
}

fn precision_of(unit: TimeUnit) -> u8 {
    match unit {
        TimeUnit::Second => 0,
        TimeUnit::Millisecond => 3,
        TimeUnit::Microsecond => 6,
        TimeUnit::Nanosecond => 9,
    }
}

pub fn map_entries(key: DataType, value: DataType) -> FieldRef {
    let pair = vec![Field::new("key", key, false), Field::new("value", value, true)];
    Arc::new(Field::new_struct("entries", pair, false))
}

fn struct_of<N: Into<String>>(fields: impl IntoIterator<Item = (N, DataType)>) -> DataType {
    DataType::Struct(fields.into_iter().map(|(name, ty)| Field::new(name, ty, true)).collect::<Fields>())
}

/// Aggregates know only the layout of their arguments. So a row with the fields of a zoned time says that it is a row.
fn row_of(fields: &[RowField]) -> DataType {
    let is_named = |names: [&str; 2]| fields.iter().map(|field| field.name.as_deref()).eq(names.map(Some));
    let is_marked = is_named(TIME_WITH_OFFSET) || is_named(INSTANT_WITH_ZONE);
    let field = |(position, RowField { name, ty }): (usize, &RowField)| {
        let field = Field::new(name.clone().unwrap_or_else(|| format!("field{position}")), ty.to_arrow(), true);
        if is_marked { field.with_metadata(HashMap::from([("of".to_owned(), "row".to_owned())])) } else { field }
    };
    DataType::Struct(fields.iter().enumerate().map(field).collect())
}

impl Type {
    pub fn to_arrow(&self) -> DataType {
        match self {
            Self::Unknown | Self::Function(..) => DataType::Null,
            Self::Boolean => DataType::Boolean,
            Self::Tinyint => DataType::Int8,
            Self::Smallint => DataType::Int16,
            Self::Integer | Self::Color => DataType::Int32,
            Self::Bigint => DataType::Int64,
            Self::Real => DataType::Float32,
            Self::Double => DataType::Float64,
            Self::Decimal { precision, scale } => DataType::Decimal128(*precision, *scale as i8),
            Self::Varchar(_) | Self::Char(_) | Self::Json => DataType::Utf8View,
            Self::Varbinary | Self::Sketch(_) => DataType::BinaryView,
            Self::Date => DataType::Date32,
            Self::Time(_) => DataType::Time64(TimeUnit::Nanosecond),
            Self::TimeTz(_) => {
                struct_of(TIME_WITH_OFFSET.into_iter().zip([DataType::Time64(TimeUnit::Nanosecond), DataType::Int16]))
            }
            Self::Timestamp(precision) => DataType::Timestamp(time_unit(*precision), None),
            Self::TimestampTz { precision, zone: Some(zone) } => {
                DataType::Timestamp(time_unit(*precision), Some(zone.to_string().into()))
            }
            Self::TimestampTz { precision, zone: None } => {
                let instant = Self::TimestampTz { precision: *precision, zone: Some(Zone::UTC) };
                struct_of(INSTANT_WITH_ZONE.into_iter().zip([instant.to_arrow(), DataType::Utf8View]))
            }
            Self::IntervalYearMonth => DataType::Interval(IntervalUnit::YearMonth),
            Self::IntervalDayTime => DataType::Duration(TimeUnit::Millisecond),
            Self::Array(element) => DataType::new_list(element.to_arrow(), true),
            Self::Map(key, value) => DataType::Map(map_entries(key.to_arrow(), value.to_arrow()), false),
            Self::Row(fields) => row_of(fields),
            Self::Uuid | Self::IpAddress => DataType::FixedSizeBinary(16),
        }
    }

    /// Whether a kernel that expects this type can read such an array. It looks only at the outermost level.
    pub(crate) fn is_laid_out_like(&self, data_type: &DataType) -> bool {
        match self {
            Self::Function(..) => true,
            Self::Array(_) | Self::Map(..) | Self::Row(_) => data_type.is_nested(),
            _ => std::mem::discriminant(&self.to_arrow()) == std::mem::discriminant(data_type),
        }
    }

    /// `None` if no SQL type holds it. The values may still need converting to `to_arrow()`, which changes none.
    pub fn from_arrow(data_type: &DataType) -> Option<Self> {
        use DataType::*;
        Some(match data_type {
            Null => Self::Unknown,
            Boolean => Self::Boolean,
            Int8 => Self::Tinyint,
            Int16 | UInt8 => Self::Smallint,
            Int32 | UInt16 => Self::Integer,
            Int64 | UInt32 => Self::Bigint,
            UInt64 => Self::decimal(20, 0),
            Float16 | Float32 => Self::Real,
            Float64 => Self::Double,
            Decimal32(precision, scale)
            | Decimal64(precision, scale)
            | Decimal128(precision, scale)
            | Decimal256(precision, scale) => (*precision <= MAX_DECIMAL_PRECISION)
                .then_some(Self::decimal(*precision, u8::try_from(*scale).ok()?))?,
            Utf8 | LargeUtf8 | Utf8View => Self::VARCHAR,
            FixedSizeBinary(16) => Self::Uuid,
            Binary | LargeBinary | BinaryView | FixedSizeBinary(_) => Self::Varbinary,
            Date32 => Self::Date,
            Time32(unit) | Time64(unit) => Self::Time(precision_of(*unit)),
            Timestamp(unit, None) => Self::Timestamp(precision_of(*unit)),
            Timestamp(unit, Some(zone)) => {
                Self::TimestampTz { precision: precision_of(*unit), zone: Some(Zone::parse(zone)?) }
            }
            Interval(IntervalUnit::YearMonth) => Self::IntervalYearMonth,
            Duration(TimeUnit::Millisecond) => Self::IntervalDayTime,
            List(item) | LargeList(item) | ListView(item) | LargeListView(item) | FixedSizeList(item, _) => {
                Self::array(Self::from_arrow(item.data_type())?)
            }
            Struct(fields) => {
                let field = |field: &FieldRef| {
                    Some(RowField { name: Some(field.name().clone()), ty: Self::from_arrow(field.data_type())? })
                };
                Self::Row(fields.iter().map(field).collect::<Option<_>>()?)
            }
            Map(entries, _) => match Self::from_arrow(entries.data_type())?.children()[..] {
                [key, value] => Self::map(key.clone(), value.clone()),
                _ => return None,
            },
            Dictionary(_, values) => Self::from_arrow(values)?,
            RunEndEncoded(_, values) => Self::from_arrow(values.data_type())?,
            Date64 | Duration(_) | Interval(_) | Union(..) => return None,
        })
    }
}
