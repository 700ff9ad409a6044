//! Hive-style partitions: folders named `column=value`.

use arrow::datatypes::{DECIMAL128_MAX_PRECISION, DataType, TimeUnit};
use chrono::{NaiveDate, NaiveTime};
use datafusion::common::exec_err;
use datafusion::error::Result;
use datafusion::scalar::ScalarValue;
use holdfast_tables::convert::cast_exactly;
use itertools::Itertools;
use percent_encoding::percent_decode_str;

/// The partition columns and values in the path of a file, relative to its table. `None` is NULL.
pub fn partitions(path: &str, writer: &str) -> Vec<(String, Option<String>)> {
    let is_null = |value: &str| value == "__HIVE_DEFAULT_PARTITION__" || (value == "NULL" && spells_out_null(writer));
    let decode = |text: &str| percent_decode_str(text).decode_utf8().unwrap_or(text.into()).into_owned();
    let folders = path.rsplit_once('/').map_or("", |(folders, _)| folders);
    let pairs = folders.split('/').filter_map(|folder| folder.split_once('=')).filter(|(name, _)| !name.is_empty());
    pairs.map(|(name, value)| (decode(name), (!is_null(value)).then(|| decode(value)))).collect()
}

/// Early releases of DuckDB named the folder of NULLs `column=NULL`. From any other writer that is the word itself.
fn spells_out_null(writer: &str) -> bool {
    writer == "DuckDB" || ["DuckDB version v0.", "DuckDB version v1."].iter().any(|early| writer.starts_with(early))
}

/// The narrowest type in which every value of a column can be read. They stay texts if a number would lose what was
/// written: the zeros of `zip=007`, or the difference between `month=7` and `month=07`.
pub fn infer_type(column: &str, values: &[&str]) -> DataType {
    let all = |test: fn(&str) -> bool| !values.is_empty() && values.iter().all(|value| test(value));
    let inferred = if values.iter().any(|value| has_leading_zero(value)) && !is_part_of_time(column, values) {
        return DataType::Utf8View;
    } else if let Some(number) = number_type(values) {
        number
    } else if all(is_date) {
        DataType::Date32
    } else if all(|value| is_date(value) || is_timestamp(value)) {
        DataType::Timestamp(TimeUnit::Microsecond, None)
    } else {
        return DataType::Utf8View;
    };
    if stay_distinct(values, &inferred) { inferred } else { DataType::Utf8View }
}

/// The type of number that these values would have if leading zeros did not count.
pub fn type_without_zeros(values: &[&str]) -> Option<DataType> {
    number_type(values).filter(|number| stay_distinct(values, number))
}

fn stay_distinct(values: &[&str], data_type: &DataType) -> bool {
    values.iter().map(|text| value(Some(text), data_type).ok()).all_unique()
}

fn has_leading_zero(value: &str) -> bool {
    digits(value).is_some_and(|(whole, _)| whole > 1) && value.trim_start_matches('-').starts_with('0')
}

/// Whether the column is like `month=07`, which is padded only so that its folders sort, and is compared with numbers.
fn is_part_of_time(column: &str, values: &[&str]) -> bool {
    const UNITS: [&str; 8] = ["year", "quarter", "month", "week", "day", "hour", "minute", "second"];
    const ABBREVIATIONS: [&str; 18] =
        ["y", "yy", "yr", "m", "mm", "mo", "mon", "mth", "wk", "d", "dd", "doy", "h", "hh", "hr", "mi", "min", "sec"];
    /// Those of a day of the year.
    const MOST_DIGITS: usize = 3;
    let name = column.to_lowercase();
    let is_unit = |word: &str| {
        ABBREVIATIONS.contains(&word) || UNITS.iter().any(|unit| word.trim_end_matches('s').ends_with(unit))
    };
    name.split(|character: char| !character.is_alphabetic()).any(is_unit)
        && values.iter().all(|value| value.len() <= MOST_DIGITS)
}

fn number_type(values: &[&str]) -> Option<DataType> {
    let is_beyond_numbers =
        |value: &str| matches!(value.strip_prefix('-').unwrap_or(value), "nan" | "NaN" | "inf" | "Infinity");
    let mut finite = values.iter().filter(|value| !is_beyond_numbers(value)).peekable();
    finite.peek()?;
    if values.iter().all(|value| digits(value).is_some() && value.parse::<i64>().is_ok()) {
        return Some(DataType::Int64);
    }
    decimal_type(values).or_else(|| finite.all(|value| is_double(value)).then_some(DataType::Float64))
}

/// A folder's value in its column's type, which is the files' if they have the column too. It is never rounded.
pub fn value(text: Option<&str>, data_type: &DataType) -> Result<ScalarValue> {
    use DataType::*;
    let (parsed_as, scale) = match data_type {
        Date32 => (&Timestamp(TimeUnit::Microsecond, None), Some(6)),
        Decimal128(_, scale) => (data_type, Some(*scale as usize)),
        Timestamp(unit, _) | Time32(unit) | Time64(unit) => (data_type, Some(3 * *unit as usize)),
        _ => (data_type, None),
    };
    let fraction = text.and_then(|text| text.split_once('.')).map_or("", |(_, rest)| rest);
    let fraction = fraction.split(|character: char| !character.is_ascii_digit()).next().unwrap_or_default();
    if scale.is_some_and(|scale| fraction.trim_end_matches('0').len() > scale) {
        return exec_err!("it has more digits than {data_type}");
    }
    let parsed = ScalarValue::Utf8(text.map(str::to_owned)).cast_to(parsed_as)?;
    ScalarValue::try_from_array(&cast_exactly(&parsed.to_array()?, data_type)?, 0)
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

/// A very large or small double is written as `1.0E-4` or `1e-7`. Without a point or a sign that would more likely be
/// hexadecimal, and with more digits than a double has, an id.
fn is_double(value: &str) -> bool {
    let (mantissa, exponent) =
        value.split_once(['e', 'E']).map_or((value, None), |(it, exponent)| (it, Some(exponent)));
    let (Some((_, scale)), Ok(number)) = (digits(mantissa), value.parse::<f64>()) else { return false };
    let significant = |text: &str| text.replace(['-', '.'], "").trim_matches('0').to_owned();
    let written = significant(mantissa);
    // Writers give the fewest digits that tell a double from its neighbours, or a few more.
    let nearest = format!("{number:.*e}", written.len().saturating_sub(1));
    exponent.is_none_or(|exponent| scale > 0 || exponent.starts_with(['+', '-']))
        && nearest.split_once('e').is_some_and(|(mantissa, _)| significant(mantissa) == written)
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
    fn a_type_is_inferred_only_if_it_keeps_the_values_apart() {
        use DataType::*;
        for (values, expected) in [
            (&["07", "12"][..], Int64),
            (&["00501", "501"], Utf8View),
            (&["1.1", "1.10"], Utf8View),
            (&["1e-7", "1e+20", "0.30000000000000004", "0", "-1.0E10", "nan", "-inf"], Float64),
            (&["1e-7", "9007199254740993"], Utf8View),
            (&["1e+999"], Utf8View),
            (&["12e4"], Utf8View),
            (&["nan"], Utf8View),
        ] {
            assert_eq!(infer_type("month", values), expected, "{values:?}");
        }
    }

    #[test]
    fn only_a_part_of_a_time_loses_its_zeros() {
        use DataType::*;
        for (column, values, expected) in [
            ("zip", &["007", "123"][..], Utf8View),
            ("state", &["06", "48"], Utf8View),
            ("secondary_code", &["01"], Utf8View),
            ("zone", &["-05"], Utf8View),
            ("diagnosis", &["001.0", "250.1"], Utf8View),
            ("day", &["01022026"], Utf8View),
            ("month", &["7", "07"], Utf8View),
            ("zip", &["0", "700", "-1"], Int64),
            ("price", &["0.50", "1.25"], Decimal128(18, 2)),
            ("EventMonth", &["01", "12"], Int64),
            ("utc_hr", &["00"], Int64),
            ("dayofyear", &["001", "366"], Int64),
            ("dt", &["0001-01-01"], Date32),
        ] {
            assert_eq!(infer_type(column, values), expected, "{column} {values:?}");
        }
    }

    #[test]
    fn a_value_is_not_rounded_to_the_type_of_the_files() {
        for (data_type, kept, rounded) in [
            (DataType::Decimal128(3, 1), "1.20", "1.25"),
            (DataType::Date32, "2026-01-02", "2026-01-02 03:00:00"),
            (DataType::Timestamp(TimeUnit::Millisecond, None), "2026-01-02 03:00:00.001", "2026-01-02 03:00:00.0001"),
        ] {
            assert!(value(Some(kept), &data_type).is_ok() && value(Some(rounded), &data_type).is_err(), "{data_type}");
        }
    }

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
