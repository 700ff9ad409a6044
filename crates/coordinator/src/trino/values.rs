//! Where Trino's JSON spells a value differently from ours.

use arrow::array::{ArrayRef, AsArray, LargeStringArray, make_array};
use arrow::compute::cast;
use arrow::datatypes::{DataType, Int64Type, IntervalDayTimeType, IntervalUnit, IntervalYearMonthType, TimeUnit};
use arrow::error::ArrowError;

use crate::json::{ISO_8601, Spelling, formatted};

pub const TRINO: Spelling = Spelling { texts, structs_as_arrays: true };
const DAY_MS: i64 = 86_400_000;

fn texts(array: &ArrayRef) -> Result<LargeStringArray, ArrowError> {
    match array.data_type() {
        DataType::Time32(unit) | DataType::Time64(unit) => {
            formatted(array, &ISO_8601.with_time_format(Some(&format!("%T{}", fraction(*unit)))))
        }
        // An instant is given in UTC, whatever zone its column names.
        DataType::Timestamp(unit, zone) => {
            let in_utc = array.to_data().into_builder().data_type(DataType::Timestamp(*unit, None)).build()?;
            let format = format!("%F %T{}{}", fraction(*unit), if zone.is_some() { " UTC" } else { "" });
            formatted(&make_array(in_utc), &ISO_8601.with_timestamp_format(Some(&format)))
        }
        DataType::Interval(IntervalUnit::YearMonth) => {
            Ok(array.as_primitive::<IntervalYearMonthType>().iter().map(|months| months.map(year_to_month)).collect())
        }
        DataType::Interval(IntervalUnit::DayTime) => {
            let intervals = array.as_primitive::<IntervalDayTimeType>().iter();
            let lengths_ms =
                intervals.map(|value| value.map(|v| i64::from(v.days) * DAY_MS + i64::from(v.milliseconds)));
            Ok(lengths_ms.map(|length_ms| length_ms.map(day_to_second)).collect())
        }
        DataType::Duration(_) => {
            let lengths_ms = cast(&cast(array, &DataType::Duration(TimeUnit::Millisecond))?, &DataType::Int64)?;
            Ok(lengths_ms.as_primitive::<Int64Type>().iter().map(|length_ms| length_ms.map(day_to_second)).collect())
        }
        _ => formatted(array, &ISO_8601),
    }
}

fn fraction(unit: TimeUnit) -> &'static str {
    match unit {
        TimeUnit::Second => "",
        TimeUnit::Millisecond => "%.3f",
        TimeUnit::Microsecond => "%.6f",
        TimeUnit::Nanosecond => "%.9f",
    }
}

fn year_to_month(months: i32) -> String {
    format!("{}{}-{}", if months < 0 { "-" } else { "" }, (months / 12).abs(), (months % 12).abs())
}

fn day_to_second(length_ms: i64) -> String {
    let (sign, ms) = (if length_ms < 0 { "-" } else { "" }, length_ms.unsigned_abs());
    let (days, hours, minutes, seconds) = (ms / DAY_MS as u64, ms / 3_600_000 % 24, ms / 60_000 % 60, ms / 1000 % 60);
    format!("{sign}{days} {hours:02}:{minutes:02}:{seconds:02}.{:03}", ms % 1000)
}
