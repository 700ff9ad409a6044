//! Iceberg's partition transforms, which say to which of a table's partitions a row that is written belongs.

use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, BinaryViewArray, Int32Array, StringViewArray};
use arrow::compute::cast;
use arrow::datatypes::{DataType, Date32Type, Decimal128Type, Int32Type, Int64Type, TimeUnit};
use datafusion::common::{Result, internal_err};

use crate::error::overflow;
use crate::escaped_text::{replaced, stored};
use crate::{Context, Invocation, Kernel, Registry, Type, Typed};

const MICROSECONDS_IN_HOUR: i64 = 3_600_000_000;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Transform {
    Identity,
    Year,
    Month,
    Day,
    Hour,
    Bucket(u32),
    Truncate(u32),
    Void,
}

const YEAR: Kernel = Kernel::new("$partition_year", |call| from_days(call, |days| months(days).div_euclid(12)));
const MONTH: Kernel = Kernel::new("$partition_month", |call| from_days(call, months));
const DAY: Kernel = Kernel::new("$partition_day", |call| from_days(call, |days| days));
const HOUR: Kernel = Kernel::new("$partition_hour", hours);
const BUCKET: Kernel = Kernel::new("$partition_bucket", bucket);
const TRUNCATE: Kernel = Kernel::new("$partition_truncate", truncate);

pub(crate) fn register(registry: &mut Registry) {
    registry.kernels(&[YEAR, MONTH, DAY, HOUR, BUCKET, TRUNCATE]);
}

impl Transform {
    /// The value has a type that Iceberg stores, and one that the transform takes.
    pub fn apply(self, value: Typed, context: &Context) -> Result<Typed> {
        let ty = value.ty.clone();
        Ok(match self {
            Self::Identity => value,
            Self::Void => Typed::null(Type::Integer)?,
            Self::Year => YEAR.call(vec![value], Type::Integer, context),
            Self::Month => MONTH.call(vec![value], Type::Integer, context),
            Self::Day => DAY.call(vec![value], Type::Integer, context),
            Self::Hour => HOUR.call(vec![value], Type::Integer, context),
            Self::Bucket(count) => BUCKET.call(vec![value, Typed::bigint(count.into())], Type::Integer, context),
            Self::Truncate(width) => TRUNCATE.call(vec![value, Typed::bigint(width.into())], ty, context),
        })
    }
}

/// A whole number or a date as it is, and any time in microseconds.
fn as_longs(values: &ArrayRef) -> Result<arrow::array::Int64Array> {
    let per_unit = match values.data_type() {
        DataType::Timestamp(TimeUnit::Nanosecond, _) | DataType::Time64(TimeUnit::Nanosecond) => 1000,
        DataType::Date32 => return Ok(values.as_primitive::<Date32Type>().unary(i64::from)),
        _ => 1,
    };
    Ok(cast(values, &DataType::Int64)?.as_primitive::<Int64Type>().unary(|ticks| ticks.div_euclid(per_unit)))
}

fn from_days(call: &Invocation, unit: fn(i64) -> i64) -> Result<ArrayRef> {
    let per_day = if *call.arg_type(0) == Type::Date { 1 } else { 24 * MICROSECONDS_IN_HOUR };
    let units: Int32Array = as_longs(&call.array(0)?)?.unary(|ticks| unit(ticks.div_euclid(per_day)) as i32);
    Ok(Arc::new(units))
}

fn hours(call: &Invocation) -> Result<ArrayRef> {
    let hour = |us: i64| i32::try_from(us.div_euclid(MICROSECONDS_IN_HOUR)).map_err(|_| overflow("hour", "integer"));
    Ok(Arc::new(as_longs(&call.array(0)?)?.try_unary::<_, Int32Type, _>(hour)?))
}

/// Since January 1970, by eras of 400 years that begin in March.
fn months(days: i64) -> i64 {
    let (era, day) = ((days + 719_468).div_euclid(146_097), (days + 719_468).rem_euclid(146_097));
    let year = (day - day / 1460 + day / 36_524 - day / 146_096) / 365;
    let month = (5 * (day - (365 * year + year / 4 - year / 100)) + 2) / 153;
    (era * 400 + year - 1970) * 12 + month + 2
}

fn parameter(call: &Invocation) -> Result<i64> {
    call.constant::<i64>(1)?.filter(|number| *number > 0).map_or_else(|| internal_err!("a width is positive"), Ok)
}

fn bucket(call: &Invocation) -> Result<ArrayRef> {
    Ok(Arc::new(buckets(&call.array(0)?, parameter(call)?)?))
}

/// The values have the very type of their column.
pub fn buckets(values: &ArrayRef, count: i64) -> Result<Int32Array> {
    let of = |mut bytes: &[u8]| {
        let hash = murmur3::murmur3_32(&mut bytes, 0).expect("a slice can be read");
        (i64::from(hash & i32::MAX as u32) % count) as i32
    };
    Ok(match values.data_type() {
        DataType::Utf8View => values.as_string_view().iter().map(|text| Some(of(&stored(text?)))).collect(),
        DataType::BinaryView => values.as_binary_view().iter().map(|bytes| bytes.map(of)).collect(),
        DataType::FixedSizeBinary(_) => values.as_fixed_size_binary().iter().map(|bytes| bytes.map(of)).collect(),
        DataType::Decimal128(..) => values.as_primitive::<Decimal128Type>().unary(|unscaled| {
            let spare_bits = if unscaled < 0 { unscaled.leading_ones() } else { unscaled.leading_zeros() } - 1;
            of(&unscaled.to_be_bytes()[spare_bits as usize / 8..])
        }),
        _ => as_longs(values)?.unary(|number| of(&number.to_le_bytes())),
    })
}

/// The lowest numbers wrap around, as they do in Iceberg's own library, by which readers will prune.
fn truncate(call: &Invocation) -> Result<ArrayRef> {
    let (values, width) = (call.array(0)?, parameter(call)?);
    Ok(match values.data_type() {
        DataType::Int32 => {
            let floor = |number: i32| number.wrapping_sub(i64::from(number).rem_euclid(width) as i32);
            Arc::new(values.as_primitive::<Int32Type>().unary::<_, Int32Type>(floor))
        }
        DataType::Int64 => {
            let floor = |number: i64| number.wrapping_sub(number.rem_euclid(width));
            Arc::new(values.as_primitive::<Int64Type>().unary::<_, Int64Type>(floor))
        }
        decimal @ DataType::Decimal128(..) => {
            let floor = |unscaled: i128| unscaled.wrapping_sub(unscaled.rem_euclid(width.into()));
            let floors = values.as_primitive::<Decimal128Type>().unary::<_, Decimal128Type>(floor);
            Arc::new(floors.with_data_type(decimal.clone()))
        }
        DataType::Utf8View => {
            // A manifest holds only UTF-8.
            let end = |text: &str| text.char_indices().nth(width as usize).map_or(text.len(), |(end, _)| end);
            let texts = Vec::from_iter(values.as_string_view().iter().map(|text| text.map(replaced)));
            Arc::new(StringViewArray::from_iter(texts.iter().map(|it| it.as_ref().map(|it| &it[..end(it)]))))
        }
        DataType::BinaryView => {
            let starts = values.as_binary_view().iter().map(|it| it.map(|it| &it[..it.len().min(width as usize)]));
            Arc::new(BinaryViewArray::from_iter(starts))
        }
        other => return internal_err!("{other} cannot be truncated"),
    })
}

#[cfg(test)]
mod tests {
    #[test]
    fn months_count_from_1970_in_both_directions() {
        assert_eq!([-366, -365, -1, 0, 30, 31, 59, 17_486].map(super::months), [-13, -12, -1, 0, 0, 1, 2, 574]);
    }
}
