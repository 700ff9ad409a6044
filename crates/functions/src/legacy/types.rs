//! The SQL names of Arrow types, spelled as Trino spells them.

use arrow::datatypes::{DataType, IntervalUnit, Schema, TimeUnit};
use holdfast_protocol::Column;
use itertools::Itertools;

/// The columns of a result, as clients see them.
pub fn columns(schema: &Schema) -> Vec<Column> {
    let fields = schema.fields().iter();
    fields.map(|field| Column { name: field.name().clone(), sql_type: type_name(field.data_type()) }).collect()
}

/// SQL has no unsigned integers, so each is named for the smallest type that holds it. None holds the widest, which
/// mostly comes from functions such as `rank` that are `bigint` everywhere else.
pub fn type_name(data_type: &DataType) -> String {
    use DataType::*;
    match data_type {
        Null => "unknown".into(),
        Boolean => "boolean".into(),
        Int8 => "tinyint".into(),
        Int16 | UInt8 => "smallint".into(),
        Int32 | UInt16 => "integer".into(),
        Int64 | UInt32 | UInt64 => "bigint".into(),
        Float16 | Float32 => "real".into(),
        Float64 => "double".into(),
        Decimal32(precision, scale)
        | Decimal64(precision, scale)
        | Decimal128(precision, scale)
        | Decimal256(precision, scale) => format!("decimal({precision},{scale})"),
        Utf8 | LargeUtf8 | Utf8View => "varchar".into(),
        Binary | LargeBinary | BinaryView | FixedSizeBinary(_) => "varbinary".into(),
        Date32 | Date64 => "date".into(),
        Time32(unit) | Time64(unit) => format!("time({})", fraction_digits(*unit)),
        Timestamp(unit, None) => format!("timestamp({})", fraction_digits(*unit)),
        Timestamp(unit, Some(_)) => format!("timestamp({}) with time zone", fraction_digits(*unit)),
        Interval(IntervalUnit::YearMonth) => "interval year to month".into(),
        Interval(IntervalUnit::DayTime) | Duration(_) => "interval day to second".into(),
        Interval(IntervalUnit::MonthDayNano) => "interval".into(),
        List(item) | LargeList(item) | ListView(item) | LargeListView(item) | FixedSizeList(item, _) => {
            format!("array({})", type_name(item.data_type()))
        }
        Struct(fields) => {
            let mut fields = fields.iter().map(|field| format!("{} {}", field.name(), type_name(field.data_type())));
            format!("row({})", fields.join(", "))
        }
        Map(entry, _) => match entry.data_type() {
            Struct(pair) => format!("map({})", pair.iter().map(|field| type_name(field.data_type())).join(", ")),
            other => format!("map({})", type_name(other)),
        },
        Union(..) => "union".into(),
        Dictionary(_, values) => type_name(values),
        RunEndEncoded(_, values) => type_name(values.data_type()),
    }
}

fn fraction_digits(unit: TimeUnit) -> u8 {
    match unit {
        TimeUnit::Second => 0,
        TimeUnit::Millisecond => 3,
        TimeUnit::Microsecond => 6,
        TimeUnit::Nanosecond => 9,
    }
}
