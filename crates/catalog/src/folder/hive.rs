//! Hive-style partitions: folders named `column=value`.

use arrow::datatypes::{DECIMAL128_MAX_PRECISION, DataType, TimeUnit};
use chrono::{NaiveDate, NaiveTime};
use percent_encoding::percent_decode_str;

/// The partition columns and values in the path of a file, relative to its table. `None` is NULL.
pub fn partitions(path: &str, writer: &str) -> Vec<(String, Option<String>)> {
    let is_null = |value: &str| value == "__HIVE_DEFAULT_PARTITION__" || (value == "NULL" && spells_out_null(writer));
    let decode = |text: &str| percent_decode_str(text).decode_utf8_lossy().into_owned();
    let folders = path.rsplit_once('/').map_or("", |(folders, _)| folders);
    let pairs = folders.split('/').filter_map(|folder| folder.split_once('=')).filter(|(name, _)| !name.is_empty());
    pairs.map(|(name, value)| (decode(name), (!is_null(value)).then(|| decode(value)))).collect()
}

/// Early releases of DuckDB named the folder of NULLs `column=NULL`. From any other writer that is the word itself.
fn spells_out_null(writer: &str) -> bool {
    writer == "DuckDB" || ["DuckDB version v0.", "DuckDB version v1."].iter().any(|early| writer.starts_with(early))
}

/// The narrowest type in which every value can be read, as in Spark. So `month=07` is a number, and sorts as one.
pub fn infer_type(values: &[&str]) -> DataType {
    let all = |test: fn(&str) -> bool| !values.is_empty() && values.iter().all(|value| test(value));
    if all(|value| digits(value).is_some() && value.parse::<i64>().is_ok()) {
        DataType::Int64
    } else if let Some(decimal) = decimal_type(values) {
        decimal
    } else if all(is_double) {
        DataType::Float64
    } else if all(is_date) {
        DataType::Date32
    } else if all(|value| is_date(value) || is_timestamp(value)) {
        DataType::Timestamp(TimeUnit::Microsecond, None)
    } else {
        DataType::Utf8View
    }
}

/// How many digits a plain number has before its point, and after it.
fn digits(value: &str) -> Option<(usize, usize)> {
    let count = |part: &str| (!part.is_empty() && part.bytes().all(|byte| byte.is_ascii_digit())).then_some(part.len());
    let magnitude = value.strip_prefix('-').unwrap_or(value);
    match magnitude.split_once('.') {
        Some((whole, fraction)) => Some((count(whole)?, count(fraction)?)),
        None => Some((count(magnitude)?, 0)),
    }
}

fn decimal_type(values: &[&str]) -> Option<DataType> {
    /// Leaves room, so that the type does not change whenever a larger value is added.
    const LEAST_PRECISION: u8 = 18;
    let all: Vec<_> = values.iter().map(|value| digits(value)).collect::<Option<_>>()?;
    let (whole, scale) = all.into_iter().reduce(|a, b| (a.0.max(b.0), a.1.max(b.1)))?;
    let precision = u8::try_from(whole + scale).ok().filter(|precision| *precision <= DECIMAL128_MAX_PRECISION)?;
    Some(DataType::Decimal128(precision.max(LEAST_PRECISION), scale as i8))
}

/// Java writes a very large or small double as `1.0E-4`. Without its point that would more likely be hexadecimal, and
/// with more digits than a double has, an id.
fn is_double(value: &str) -> bool {
    const MOST_DIGITS: usize = 24;
    match value.split_once(['e', 'E']) {
        Some((mantissa, _)) => digits(mantissa).is_some_and(|(_, scale)| scale > 0) && value.parse::<f64>().is_ok(),
        None => digits(value).is_some_and(|(whole, scale)| whole + scale <= MOST_DIGITS),
    }
}

fn is_date(value: &str) -> bool {
    value.parse::<NaiveDate>().is_ok_and(|date| date.to_string() == value)
}

/// To the second or microsecond, and without a zone.
fn is_timestamp(value: &str) -> bool {
    let Some((date, time)) = value.split_once([' ', 'T']) else { return false };
    let is_whole = time.find('.').unwrap_or(time.len()) == "00:00:00".len() && time.len() <= "00:00:00.000000".len();
    is_date(date) && is_whole && NaiveTime::parse_from_str(time, "%H:%M:%S%.f").is_ok()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_word_null_means_what_its_writer_meant() {
        for (writer, expected) in [
            ("DuckDB", None),
            ("DuckDB version v1.1.3 (build 0)", None),
            ("DuckDB version v2.0.1 (build 0)", Some("NULL")),
            ("parquet-mr version 1.13.1", Some("NULL")),
        ] {
            assert_eq!(partitions("name=NULL/a.parquet", writer)[0].1.as_deref(), expected, "{writer}");
        }
    }
}
