//! Hive-style partitions: folders named `column=value`.

use arrow::datatypes::DataType;
use chrono::NaiveDate;
use percent_encoding::percent_decode_str;

/// The partition columns and values in the path of a file, relative to its table. `None` is NULL.
pub fn partitions(path: &str) -> Vec<(String, Option<String>)> {
    let decode = |text: &str| percent_decode_str(text).decode_utf8_lossy().into_owned();
    let folders = path.rsplit_once('/').map_or("", |(folders, _)| folders);
    let pairs = folders.split('/').filter_map(|folder| folder.split_once('=')).filter(|(name, _)| !name.is_empty());
    pairs
        .map(|(name, value)| {
            (decode(name), (!matches!(value, "__HIVE_DEFAULT_PARTITION__" | "NULL")).then(|| decode(value)))
        })
        .collect()
}

/// A column is a number or a date only if every value is written just as one would be, so that `007` keeps its zeros.
pub fn infer_type(values: &[&str]) -> DataType {
    fn round_trips<T: std::str::FromStr + ToString>(values: &[&str]) -> bool {
        !values.is_empty()
            && values.iter().all(|value| value.parse::<T>().is_ok_and(|parsed| parsed.to_string() == *value))
    }
    if round_trips::<i64>(values) {
        DataType::Int64
    } else if round_trips::<NaiveDate>(values) {
        DataType::Date32
    } else {
        DataType::Utf8View
    }
}
