//! The legacy calendar of Spark and Hive, which is Julian before 15 October 1582, where Parquet's and SQL's is Gregorian throughout.
//!
//! Spark marks such files, and reads a value back as the year, month and day that were written. So do we. Its old
//! timestamps also depend on Java's offsets for the writer's time zone before 1900, and are refused unless that is UTC.
//! Hive marks its files only since 3.2. Before that its versions differ, so their old dates are refused.
//!
//! Hive also moves its timestamps from its own time zone to UTC. Where it records that zone, they are moved back.

use std::sync::Arc;

use arrow::array::timezone::Tz;
use arrow::array::{Array, ArrayRef, AsArray};
use arrow::compute::cast;
use arrow::datatypes::{DataType, Date32Type, Int64Type, TimeUnit};
use arrow::error::ArrowError;
use chrono::{DateTime, Datelike, NaiveDate, Offset};
use parquet::file::metadata::FileMetaData;

// Days count from 1970.
const FIRST_GREGORIAN_DAY: i32 = -141_427;
const FIRST_DAY_OF_1900: i64 = -25_567;
/// 1 March of the year 0 in the Julian calendar. Years that start in March have their leap day last.
const JULIAN_EPOCH: i64 = -719_470;
const SECONDS_PER_DAY: i64 = 86_400;

/// The values of one Parquet column, with the dates and the times of day that were written.
pub fn as_written(file: &FileMetaData, is_int96: bool, values: &ArrayRef) -> Result<ArrayRef, ArrowError> {
    let values = LegacyCalendar::of(file, is_int96).map_or_else(|| Ok(values.clone()), |it| it.convert(values))?;
    match (values.data_type(), property(file, "writer.time.zone").filter(|zone| is_int96 && !is_utc(zone))) {
        (DataType::Timestamp(unit, None), Some(zone)) => {
            // Java calls a fixed offset `GMT+08:00`.
            let offset = zone.strip_prefix("GMT").or(zone.strip_prefix("UTC")).filter(|it| it.starts_with(['+', '-']));
            let zone: Tz = offset.unwrap_or(zone).parse()?;
            map_ticks(&values, |tick| in_zone(tick, *unit, zone).ok_or_else(out_of_range))
        }
        _ => Ok(values),
    }
}

/// Whether its dates are converted, which refuses some.
pub fn has_legacy_dates(file: &FileMetaData) -> bool {
    LegacyCalendar::of(file, false).is_some_and(|calendar| calendar.dates)
}

fn in_zone(tick: i64, unit: TimeUnit, zone: Tz) -> Option<i64> {
    let per_second = ticks_per_day(unit) / SECONDS_PER_DAY;
    let moment = DateTime::from_timestamp(tick.div_euclid(per_second), 0)?;
    // Arrow's rules end in 2099. Any later day has its like in the 28 years before.
    let is_alike = |other: &DateTime<_>| other.weekday() == moment.weekday() && other.ordinal() == moment.ordinal();
    let earlier = || (2072..=2099).filter_map(|year| moment.with_year(year)).find(is_alike);
    let moment = if moment.year() > 2099 { earlier()? } else { moment }.with_timezone(&zone);
    tick.checked_add(i64::from(moment.offset().fix().local_minus_utc()) * per_second)
}

fn is_utc(zone: &str) -> bool {
    matches!(zone, "UTC" | "Etc/UTC" | "GMT" | "Z")
}

fn map_ticks(timestamps: &ArrayRef, map: impl Fn(i64) -> Result<i64, ArrowError>) -> Result<ArrayRef, ArrowError> {
    let ticks = cast(timestamps, &DataType::Int64)?;
    cast(&ticks.as_primitive::<Int64Type>().try_unary::<_, Int64Type, _>(map)?, timestamps.data_type())
}

pub fn ticks_per_day(unit: TimeUnit) -> i64 {
    SECONDS_PER_DAY
        * match unit {
            TimeUnit::Second => 1,
            TimeUnit::Millisecond => 1_000,
            TimeUnit::Microsecond => 1_000_000,
            TimeUnit::Nanosecond => 1_000_000_000,
        }
}

/// How one column of a file departs from the Gregorian calendar.
#[derive(Clone, Copy, Debug)]
struct LegacyCalendar {
    /// Also timestamps with a zone. Those without are Spark's `TIMESTAMP_NTZ`, which is always Gregorian, or INT96.
    dates: bool,
    int96_timestamps: bool,
    written_in_utc: bool,
    /// If not, the file may be Gregorian after all.
    is_certain: bool,
}

impl LegacyCalendar {
    fn of(file: &FileMetaData, is_int96: bool) -> Option<Self> {
        match property(file, "org.apache.spark.version") {
            Some(_) => Self::of_spark(file, is_int96),
            None => Self::of_hive(file, is_int96),
        }
    }

    fn of_hive(file: &FileMetaData, is_int96: bool) -> Option<Self> {
        let mark = property(file, "writer.date.proleptic");
        let is_legacy = mark.map_or(file.schema_descr().name() == "hive_schema", |proleptic| proleptic == "false");
        // Which calendar its timestamps are in depends on settings that it does not record.
        is_legacy.then_some(Self {
            dates: true,
            int96_timestamps: is_int96,
            written_in_utc: false,
            is_certain: mark.is_some(),
        })
    }

    fn of_spark(file: &FileMetaData, is_int96: bool) -> Option<Self> {
        let property = |name: &str| property(file, &format!("org.apache.spark.{name}"));
        let mut numbers = property("version")?.split('.').map(|number| number.parse::<u32>().ok());
        let version = (numbers.next()??, numbers.next()??);
        let dates = version < (3, 0) || property("legacyDateTime").is_some();
        let int96_timestamps = is_int96 && (version < (3, 1) || property("legacyINT96").is_some());
        let written_in_utc = property("timeZone").is_some_and(is_utc);
        (dates || int96_timestamps).then_some(Self { dates, int96_timestamps, written_in_utc, is_certain: true })
    }

    /// The same dates and timestamps in the Gregorian calendar.
    fn convert(&self, array: &ArrayRef) -> Result<ArrayRef, ArrowError> {
        match array.data_type() {
            DataType::Date32 if self.dates => {
                let days = array.as_primitive::<Date32Type>();
                Ok(Arc::new(days.try_unary::<_, Date32Type, _>(|day| self.date(day))?))
            }
            DataType::Timestamp(unit, zone) if self.int96_timestamps || (self.dates && zone.is_some()) => {
                map_ticks(array, |tick| self.timestamp(tick, *unit))
            }
            _ => Ok(Arc::clone(array)),
        }
    }

    fn date(&self, day: i32) -> Result<i32, ArrowError> {
        if day < FIRST_GREGORIAN_DAY && !self.is_certain {
            let reason = "dates before 1582 in a file of Hive that does not say whether it has the legacy calendar";
            return Err(ArrowError::NotYetImplemented(reason.into()));
        }
        gregorian(day).ok_or_else(out_of_range)
    }

    fn timestamp(&self, tick: i64, unit: TimeUnit) -> Result<i64, ArrowError> {
        let per_day = ticks_per_day(unit);
        let day = tick.div_euclid(per_day);
        if day >= FIRST_DAY_OF_1900 {
            return Ok(tick);
        }
        if !self.written_in_utc {
            let reason = "timestamps before 1900 in the legacy calendar, unless Spark wrote them in UTC";
            return Err(ArrowError::NotYetImplemented(reason.into()));
        }
        let shifted = || tick.checked_add((i64::from(gregorian(day.try_into().ok()?)?) - day).checked_mul(per_day)?);
        shifted().ok_or_else(out_of_range)
    }
}

pub fn property<'a>(file: &'a FileMetaData, key: &str) -> Option<&'a str> {
    let pair = file.key_value_metadata()?.iter().find(|pair| pair.key == key)?;
    Some(pair.value.as_deref().unwrap_or_default())
}

fn out_of_range() -> ArrowError {
    ArrowError::NotYetImplemented("a date that is too far off to convert".into())
}

/// A leap day that only the Julian calendar has becomes 1 March, as it does in Spark.
fn gregorian(day: i32) -> Option<i32> {
    const FOUR_YEARS: i64 = 4 * 365 + 1;
    if day >= FIRST_GREGORIAN_DAY {
        return Some(day);
    }
    let quarter_days = 4 * (i64::from(day) - JULIAN_EPOCH) + 3;
    let (year, day_of_year) = (quarter_days.div_euclid(FOUR_YEARS), quarter_days.rem_euclid(FOUR_YEARS) / 4);
    let march = NaiveDate::from_ymd_opt(year.try_into().ok()?, 3, 1)?;
    ((march - NaiveDate::default()).num_days() + day_of_year).try_into().ok()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_day_keeps_the_year_month_and_day_that_were_written() {
        for (stored, written) in [
            (-719_164, "0001-01-01"),
            (-171_597, "1500-02-28"),
            (-171_596, "1500-03-01"),
            (-171_595, "1500-03-01"),
            (-141_431, "1582-10-01"),
            (-141_428, "1582-10-04"),
            (-141_427, "1582-10-15"),
            (0, "1970-01-01"),
        ] {
            assert_eq!(Date32Type::to_naive_date_opt(gregorian(stored).unwrap()).unwrap().to_string(), written);
        }
    }
}
