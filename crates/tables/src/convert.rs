//! The one way from a type of a file to the type of its table: each value stays exactly what it is, or the cast fails.
//! Only a Hive catalog that sets a precision has its timestamps rounded.

use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray};
use arrow::compute::kernels::cmp::distinct;
use arrow::compute::{CastOptions, cast_with_options};
use arrow::datatypes::{
    DataType, DurationMillisecondType, Int64Type, IntervalDayTime, IntervalDayTimeType, IntervalUnit, TimeUnit,
};
use arrow::error::ArrowError;
use arrow::temporal_conversions::MILLISECONDS_IN_DAY;
use arrow::util::display::array_value_to_string;
use serde::{Deserialize, Serialize};

use crate::calendar::ticks_per_day;
use crate::schema::widen;

/// What becomes of a stored value that is more precise than its column's type.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Conversion {
    /// It fails the query.
    Exact,
    /// A timestamp is rounded, with halves towards the future, as in Trino. Any other value fails the query.
    RoundTimestamps,
}

impl Conversion {
    /// Converts values that are not nested. It keeps their order, and so serves for bounds too.
    pub fn apply(self, array: &ArrayRef, target: &DataType) -> Result<ArrayRef, ArrowError> {
        match (self, array.data_type(), target) {
            (Self::RoundTimestamps, DataType::Timestamp(from, _), DataType::Timestamp(to, _)) if from > to => {
                let (ticks, step) = (cast(array, &DataType::Int64)?, ticks_per_day(*from) / ticks_per_day(*to));
                let round = |tick: i64| tick.div_euclid(step) + i64::from(tick.rem_euclid(step) >= step / 2);
                cast(&(Arc::new(ticks.as_primitive::<Int64Type>().unary::<_, Int64Type>(round)) as _), target)
            }
            _ => cast_exactly(array, target),
        }
    }
}

/// For types that are not nested.
pub fn cast_exactly(array: &ArrayRef, target: &DataType) -> Result<ArrayRef, ArrowError> {
    match array.data_type() {
        DataType::Interval(IntervalUnit::DayTime) => {
            let length = |it: IntervalDayTime| i64::from(it.days) * MILLISECONDS_IN_DAY + i64::from(it.milliseconds);
            let lengths = array.as_primitive::<IntervalDayTimeType>().unary::<_, DurationMillisecondType>(length);
            return cast_exactly(&(Arc::new(lengths) as _), target);
        }
        // Only Spark stores a duration as a bare integer, of microseconds.
        DataType::Int64 if matches!(target, DataType::Duration(_)) => {
            return cast_exactly(&cast(array, &DataType::Duration(TimeUnit::Microsecond))?, target);
        }
        DataType::Time32(unit) | DataType::Time64(unit) => check_times_of_day(array, *unit)?,
        DataType::Timestamp(unit @ (TimeUnit::Second | TimeUnit::Millisecond), _) => check_timestamps(array, *unit)?,
        _ => {}
    }
    if array.data_type() == target {
        return Ok(Arc::clone(array));
    }
    let converted = cast(array, target)?;
    if !never_rounds(array.data_type(), target)
        && let Some(row) = distinct(array, &cast(&converted, array.data_type())?)?.values().set_indices().next()
    {
        let (value, nearest) = (array_value_to_string(array, row)?, array_value_to_string(&converted, row)?);
        return Err(ArrowError::CastError(format!("{value} would become {nearest}, as the table's type is {target}")));
    }
    Ok(converted)
}

/// Whether [`cast_exactly`] is sure to take every value of one canonical type to another.
pub fn always_converts(from: &DataType, to: &DataType) -> bool {
    use DataType::*;
    match (from, to) {
        (Null, _) | (Boolean, Boolean) | (Date32, Date32) => true,
        (Decimal256(..), _) | (Int64 | UInt64 | Decimal128(..), Float64) => false,
        _ => (from.is_numeric() || from.is_string() || from.is_binary()) && widen(from, to).as_ref() == Some(to),
    }
}

/// A value that is too large is an error, never a NULL.
fn cast(array: &ArrayRef, target: &DataType) -> Result<ArrayRef, ArrowError> {
    cast_with_options(array, target, &CastOptions { safe: false, ..Default::default() })
}

fn never_rounds(from: &DataType, to: &DataType) -> bool {
    use DataType::*;
    let is_bytes = |data_type: &DataType| data_type.is_string() || data_type.is_binary();
    match (from, to) {
        (Null, _) | (Float16, Float32) | (Float16 | Float32, Float64) => true,
        (Int32, Interval(IntervalUnit::YearMonth)) => true,
        (Decimal64(_, from) | Decimal128(_, from), Decimal128(_, to)) => from <= to,
        (Timestamp(from, _), Timestamp(to, _)) => from <= to,
        _ if from.is_integer() => to.is_integer() || matches!(to, Decimal128(..)),
        _ => is_bytes(from) && is_bytes(to),
    }
}

/// DuckDB and PostgreSQL have `24:00:00`, which SQL's `time` has not.
fn check_times_of_day(times: &ArrayRef, unit: TimeUnit) -> Result<(), ArrowError> {
    let (ticks, day) = (cast(times, &DataType::Int64)?, 0..ticks_per_day(unit));
    match ticks.as_primitive::<Int64Type>().iter().flatten().all(|tick| day.contains(&tick)) {
        true => Ok(()),
        false => Err(ArrowError::CastError("a time of day must be from 00:00:00 to before 24:00:00".into())),
    }
}

/// SQL's functions and its text of a time end at 2⁶¹ milliseconds. DuckDB's `infinity` is beyond that.
fn check_timestamps(timestamps: &ArrayRef, unit: TimeUnit) -> Result<(), ArrowError> {
    let (ticks, most) =
        (cast(timestamps, &DataType::Int64)?, (1 << 61) / if unit == TimeUnit::Second { 1000 } else { 1 });
    match ticks.as_primitive::<Int64Type>().iter().flatten().all(|tick| tick.unsigned_abs() <= most) {
        true => Ok(()),
        false => Err(ArrowError::CastError("a timestamp must be within 73 million years of 1970".into())),
    }
}

/// Parquet's days and milliseconds are unsigned, and Arrow's decoder takes them as signed.
pub(crate) fn unsigned_intervals(array: &ArrayRef) -> Result<ArrayRef, ArrowError> {
    let carry = |interval: IntervalDayTime| {
        let milliseconds = i64::from(interval.milliseconds.cast_unsigned());
        let days = i64::from(interval.days.cast_unsigned()) + milliseconds / MILLISECONDS_IN_DAY;
        let days = days.try_into().map_err(|_| ArrowError::CastError(format!("{days} days are too many")))?;
        Ok::<_, ArrowError>(IntervalDayTime::new(days, (milliseconds % MILLISECONDS_IN_DAY) as i32))
    };
    Ok(Arc::new(array.as_primitive::<IntervalDayTimeType>().try_unary::<_, IntervalDayTimeType, _>(carry)?))
}

#[cfg(test)]
mod tests {
    use arrow::array::Int64Array;
    use arrow::datatypes::DataType::*;
    use arrow::datatypes::TimeUnit::*;

    use super::*;

    #[test]
    fn a_value_is_kept_exactly_or_not_at_all() {
        for (from, to, kept, changed) in [
            (Int64, Float64, 1 << 60, (1 << 53) + 1),
            (Int64, Float64, i64::MIN, i64::MAX),
            (Int32, Float32, 1 << 24, (1 << 24) + 1),
            (Int64, Int8, 127, 128),
            (Int64, Decimal128(3, 1), 99, 100),
            (Duration(Nanosecond), Duration(Millisecond), -1_000_000, -1),
            (Duration(Second), Duration(Millisecond), 1, i64::MAX),
            (Timestamp(Nanosecond, None), Timestamp(Microsecond, None), 1000, 1001),
            (Timestamp(Microsecond, None), Timestamp(Nanosecond, None), 1, i64::MAX / 10),
            (Timestamp(Millisecond, None), Timestamp(Millisecond, None), 1 << 61, i64::MAX),
            (Timestamp(Second, None), Timestamp(Millisecond, None), -(1 << 51), -(1 << 52)),
            (Date64, Date32, MILLISECONDS_IN_DAY, 1),
            (Date64, Date32, 0, MILLISECONDS_IN_DAY << 32),
            (Time64(Microsecond), Time64(Microsecond), 86_399_999_999, 86_400_000_000),
        ] {
            let convert = |value| {
                let values: ArrayRef = Arc::new(Int64Array::from(vec![None, Some(value)]));
                cast_exactly(&cast(&values, &from).unwrap(), &to)
            };
            assert!(convert(kept).is_ok() && convert(changed).is_err(), "{from} to {to}");
            assert!(!always_converts(&from, &to), "{from} to {to}");
        }
    }
}
