//! Arrow types as Trino's clients want them described.

use arrow::datatypes::{DataType, Field, IntervalUnit, Schema, TimeUnit};
use itertools::Itertools;
use serde::Serialize;

#[derive(Serialize)]
#[serde(rename_all = "camelCase")]
pub struct Column {
    name: String,
    #[serde(rename = "type")]
    type_name: String,
    type_signature: Signature,
}

pub fn columns(schema: &Schema) -> Vec<Column> {
    let column = |field: &Field| {
        let type_signature = Signature::of(field.data_type());
        Column { name: field.name().clone(), type_name: type_signature.name(), type_signature }
    };
    schema.fields().iter().map(|field| column(field)).collect()
}

#[derive(Serialize)]
#[serde(rename_all = "camelCase")]
pub struct Signature {
    raw_type: &'static str,
    arguments: Vec<Argument>,
}

#[derive(Serialize)]
#[serde(tag = "kind", content = "value", rename_all = "SCREAMING_SNAKE_CASE", rename_all_fields = "camelCase")]
enum Argument {
    Long(i64),
    Type(Signature),
    NamedType { field_name: FieldName, type_signature: Signature },
}

#[derive(Serialize)]
struct FieldName {
    name: String,
}

/// The length that marks a `varchar` as unbounded.
const UNBOUNDED: i64 = i32::MAX as i64;

impl Signature {
    pub fn of(data_type: &DataType) -> Self {
        use DataType::*;
        let plain = |raw_type| Self { raw_type, arguments: Vec::new() };
        let sized =
            |raw_type, sizes: &[i64]| Self { raw_type, arguments: sizes.iter().copied().map(Argument::Long).collect() };
        let of = |field: &Field| Self::of(field.data_type());
        match data_type {
            Null => plain("unknown"),
            Boolean => plain("boolean"),
            Int8 => plain("tinyint"),
            Int16 | UInt8 => plain("smallint"),
            Int32 | UInt16 => plain("integer"),
            Int64 | UInt32 | UInt64 => plain("bigint"),
            Float16 | Float32 => plain("real"),
            Float64 => plain("double"),
            Decimal32(digits, scale)
            | Decimal64(digits, scale)
            | Decimal128(digits, scale)
            | Decimal256(digits, scale) => sized("decimal", &[(*digits).into(), (*scale).max(0).into()]),
            Binary | LargeBinary | BinaryView | FixedSizeBinary(_) => plain("varbinary"),
            Date32 | Date64 => plain("date"),
            Time32(unit) | Time64(unit) => sized("time", &[fraction_digits(*unit)]),
            Timestamp(unit, None) => sized("timestamp", &[fraction_digits(*unit)]),
            Timestamp(unit, Some(_)) => sized("timestamp with time zone", &[fraction_digits(*unit)]),
            Interval(IntervalUnit::YearMonth) => plain("interval year to month"),
            Interval(IntervalUnit::DayTime) | Duration(_) => plain("interval day to second"),
            List(item) | LargeList(item) | ListView(item) | LargeListView(item) | FixedSizeList(item, _) => {
                Self { raw_type: "array", arguments: vec![Argument::Type(of(item))] }
            }
            Map(entry, _) if let Struct(pair) = entry.data_type() => {
                Self { raw_type: "map", arguments: pair.iter().map(|field| Argument::Type(of(field))).collect() }
            }
            Struct(fields) => {
                let named = |field: &Field| Argument::NamedType {
                    field_name: FieldName { name: field.name().clone() },
                    type_signature: of(field),
                };
                Self { raw_type: "row", arguments: fields.iter().map(|field| named(field)).collect() }
            }
            Dictionary(_, values) => Self::of(values),
            RunEndEncoded(_, values) => of(values),
            // Strings, and as text whatever Trino has no type for, such as an interval of both months and days.
            _ => sized("varchar", &[UNBOUNDED]),
        }
    }

    pub fn name(&self) -> String {
        let spell = |argument: &Argument| match argument {
            Argument::Long(size) => size.to_string(),
            Argument::Type(signature) => signature.name(),
            Argument::NamedType { field_name, type_signature } => {
                format!("\"{}\" {}", field_name.name.replace('"', "\"\""), type_signature.name())
            }
        };
        let arguments = self.arguments.iter().map(spell).join(",");
        match (self.raw_type, self.raw_type.split_once(' ')) {
            ("varchar", _) => "varchar".into(),
            (name, _) if arguments.is_empty() => name.into(),
            (_, Some((first_word, rest))) => format!("{first_word}({arguments}) {rest}"),
            (name, None) => format!("{name}({arguments})"),
        }
    }
}

fn fraction_digits(unit: TimeUnit) -> i64 {
    match unit {
        TimeUnit::Second => 0,
        TimeUnit::Millisecond => 3,
        TimeUnit::Microsecond => 6,
        TimeUnit::Nanosecond => 9,
    }
}
