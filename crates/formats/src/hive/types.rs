//! Hive's types, which files' types may stand for them, and its partition values.

use arrow::compute::kernels::cast_utils::parse_decimal;
use arrow::datatypes::{DECIMAL128_MAX_PRECISION, DataType, Date32Type, Decimal128Type, Field, TimeUnit};
use chrono::{NaiveDate, NaiveDateTime, NaiveTime, Timelike};
use datafusion::scalar::ScalarValue;
use holdfast_tables::schema::{Identity, children, map_of, null};

use super::DEFAULT_PARTITION;

const DEEPEST_TYPE: usize = 64;

/// `None` for a type that cannot be read. Among those is `char(n)`: it compares as if padded, and writers differ on
/// whether they store the padding. `unit` is that of timestamps.
pub fn parse(text: &str, unit: TimeUnit) -> Option<DataType> {
    parse_within(&text.to_lowercase(), DEEPEST_TYPE, unit)
}

fn parse_within(text: &str, depth: usize, unit: TimeUnit) -> Option<DataType> {
    use DataType::*;
    let (text, depth) = (text.trim(), depth.checked_sub(1)?);
    let (name, arguments) = match text.split_once(['<', '(']) {
        Some((name, rest)) => (name.trim(), split_arguments(rest.strip_suffix(['>', ')'])?)),
        None => (text, Vec::new()),
    };
    let decimal = |precision: &str, scale: &str| {
        let (precision, scale): (u8, u8) = (precision.trim().parse().ok()?, scale.trim().parse().ok()?);
        ((scale.max(1)..=DECIMAL128_MAX_PRECISION).contains(&precision)).then_some(Decimal128(precision, scale as i8))
    };
    let member = |text: &&str| {
        let (name, kind) = text.split_once(':')?;
        Some(Field::new(name.trim().trim_matches('`'), parse_within(kind, depth, unit)?, true))
    };
    Some(match (name, &arguments[..]) {
        ("boolean", []) => Boolean,
        ("tinyint", []) => Int8,
        ("smallint", []) => Int16,
        ("int" | "integer", []) => Int32,
        ("bigint", []) => Int64,
        ("float", []) => Float32,
        ("double" | "double precision", []) => Float64,
        ("decimal", []) => Decimal128(10, 0),
        ("decimal", [precision]) => decimal(precision, "0")?,
        ("decimal", [precision, scale]) => decimal(precision, scale)?,
        ("string", []) | ("varchar", [] | [_]) => Utf8View,
        ("binary", []) => BinaryView,
        ("date", []) => Date32,
        ("timestamp" | "timestamp_ntz", []) => Timestamp(unit, None),
        ("array", [item]) => DataType::new_list(parse_within(item, depth, unit)?, true),
        ("map", [key, value]) => map_of(parse_within(key, depth, unit)?, parse_within(value, depth, unit)?),
        ("struct", members) => Struct(members.iter().map(member).collect::<Option<_>>()?),
        _ => return None,
    })
}

/// The `n` of each `varchar(n)` in a type, depth first, and `None` for each other text.
pub fn lengths(text: &str) -> Vec<Option<u32>> {
    // A member's name is followed by a colon.
    let words = text.split_inclusive(['<', '>', '(', ')', ',', ':']).map(|word| word.to_lowercase().replace(' ', ""));
    let words = Vec::from_iter(words.chain([String::new()]));
    let length = |pair: &[String]| match pair[0].trim_end_matches(['>', ',']) {
        "string" | "varchar" => Some(None),
        "varchar(" => Some(pair[1].trim_end_matches(')').parse().ok()),
        _ => None,
    };
    words.windows(2).filter_map(length).collect()
}

/// At the commas that are outside all brackets.
fn split_arguments(text: &str) -> Vec<&str> {
    let mut depth = 0;
    let is_separator = |character| {
        depth += i32::from(matches!(character, '<' | '(')) - i32::from(matches!(character, '>' | ')'));
        character == ',' && depth == 0
    };
    text.split(is_separator).collect()
}

pub fn identity(field: &Field) -> Identity {
    let children = children(field.data_type()).iter().map(|child| identity(child)).collect();
    Identity { id: None, names: Some(vec![field.name().to_lowercase()]), any_case: true, children }
}

/// `None` if it is no value of that type. A metastore takes any text.
pub fn partition_value(text: &str, data_type: &DataType) -> Option<ScalarValue> {
    use DataType::*;
    if text == DEFAULT_PARTITION || text == "\\N" {
        return Some(null(data_type));
    }
    let date = || NaiveDate::parse_from_str(text, "%Y-%m-%d").ok();
    Some(match data_type {
        Utf8View => ScalarValue::Utf8View(Some(text.to_owned())),
        Boolean => text.to_lowercase().parse::<bool>().ok()?.into(),
        Int8 => text.parse::<i8>().ok()?.into(),
        Int16 => text.parse::<i16>().ok()?.into(),
        Int32 => text.parse::<i32>().ok()?.into(),
        Int64 => text.parse::<i64>().ok()?.into(),
        Float32 => text.parse::<f32>().ok()?.into(),
        Float64 => text.parse::<f64>().ok()?.into(),
        Decimal128(precision, scale) => {
            let text = text.strip_suffix("BD").unwrap_or(text);
            let digits = text.split_once('.').map_or(0, |(_, fraction)| fraction.trim_end_matches('0').len());
            let is_exact = digits <= *scale as usize && !text.contains(['e', 'E']);
            let unscaled = parse_decimal::<Decimal128Type>(text, *precision, *scale).ok().filter(|_| is_exact)?;
            ScalarValue::Decimal128(Some(unscaled), *precision, *scale)
        }
        Date32 => ScalarValue::Date32(Some(Date32Type::from_naive_date(date()?))),
        Timestamp(unit, _) => {
            let time = NaiveDateTime::parse_from_str(text, "%Y-%m-%d %H:%M:%S%.f").ok();
            let time = time.or_else(|| Some(date()?.and_time(NaiveTime::MIN)));
            let time = time.filter(|time| time.nanosecond() < 1_000_000_000)?.and_utc();
            match unit {
                // Trino truncates a partition's value, though it rounds a file's.
                TimeUnit::Millisecond => ScalarValue::TimestampMillisecond(Some(time.timestamp_millis()), None),
                TimeUnit::Microsecond if time.nanosecond() % 1000 == 0 => {
                    ScalarValue::TimestampMicrosecond(Some(time.timestamp_micros()), None)
                }
                _ => return None,
            }
        }
        _ => return None,
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    fn parse(text: &str) -> Option<DataType> {
        super::parse(text, TimeUnit::Microsecond)
    }

    #[test]
    fn a_type_is_read_whole_or_not_at_all() {
        let pair = vec![Field::new("a", DataType::Decimal128(5, 2), true), Field::new("b", DataType::Utf8View, true)];
        let expected = map_of(DataType::Int32, DataType::new_list(DataType::Struct(pair.into()), true));
        assert_eq!(parse("MAP<int, array<struct<A:decimal(5, 2),`b`:varchar(9)>>>"), Some(expected));
        for text in ["char(2)", "array<char(2)>", "uniontype<int>", "decimal(39,0)", "decimal(2,3)", "array<int", ""] {
            assert_eq!(parse(text), None, "{text}");
        }
        assert_eq!(parse(&format!("{}int{}", "array<".repeat(9_999), ">".repeat(9_999))), None);
    }

    #[test]
    fn each_text_in_a_type_has_its_length() {
        assert_eq!(lengths("struct<string:int,a:map<STRING, varchar(3)>,b:varchar(12)>"), [None, Some(3), Some(12)]);
    }

    #[test]
    fn a_partition_value_is_never_guessed_or_rounded() {
        let value = |text, kind| partition_value(text, &parse(kind).unwrap()).map(|value| value.to_string());
        for (text, kind, expected) in [("007", "int", "7"), ("007", "string", "007"), ("NULL", "string", "NULL")] {
            assert_eq!(value(text, kind).as_deref(), Some(expected));
        }
        let refused = [
            ("", "int"),
            ("300", "tinyint"),
            ("1.25", "decimal(3,1)"),
            ("2024-02-30", "date"),
            ("y", "boolean"),
            ("2024-01-01 00:00:00.0000001", "timestamp"),
        ];
        refused.into_iter().for_each(|(text, kind)| assert_eq!(value(text, kind), None, "{text}"));
    }
}
