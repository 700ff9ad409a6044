//! Hive-style partitions: folders named `column=value`.

use arrow::datatypes::DataType;
use chrono::NaiveDate;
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
