//! `system.jdbc`, from which Trino's JDBC driver answers `DatabaseMetaData`. JDBC fixes the columns.

use std::sync::Arc;

use arrow::array::{BooleanArray, RecordBatch};
use holdfast_functions::Type;
use holdfast_protocol::QueryError;

use super::{Rows, TableColumn, all_catalogs, all_columns, all_schemas, all_tables, yes_or_no};
use crate::Tables;

/// Each type's name, and its number in `java.sql.Types`.
const TYPES: [(&str, i64); 15] = [
    ("array", 2003),
    ("bigint", -5),
    ("boolean", 16),
    ("char", 1),
    ("date", 91),
    ("decimal", 3),
    ("double", 8),
    ("integer", 4),
    ("real", 7),
    ("smallint", 5),
    ("time", 92),
    ("timestamp", 93),
    ("tinyint", -6),
    ("varbinary", -3),
    ("varchar", 12),
];
/// The types that `java.sql.Types` has no number for, or that have more than one word in their name.
const OTHER_TYPES: [(&str, i64); 16] = [
    ("HyperLogLog", JAVA_OBJECT),
    ("P4HyperLogLog", JAVA_OBJECT),
    ("SetDigest", JAVA_OBJECT),
    ("color", JAVA_OBJECT),
    ("interval day to second", JAVA_OBJECT),
    ("interval year to month", JAVA_OBJECT),
    ("ipaddress", JAVA_OBJECT),
    ("json", JAVA_OBJECT),
    ("map", JAVA_OBJECT),
    ("qdigest", JAVA_OBJECT),
    ("row", JAVA_OBJECT),
    ("tdigest", JAVA_OBJECT),
    ("time with time zone", TIME_WITH_TIMEZONE),
    ("timestamp with time zone", TIMESTAMP_WITH_TIMEZONE),
    ("unknown", JAVA_OBJECT),
    ("uuid", JAVA_OBJECT),
];
/// Tables of things that there are none of, each with its columns. Tools ask for them all the same.
const ALWAYS_EMPTY: [(&str, &str); 7] = [
    (
        "attributes",
        "type_cat type_schem type_name attr_name data_type attr_type_name attr_size decimal_digits num_prec_radix \
         nullable remarks attr_def sql_data_type sql_datetime_sub char_octet_length ordinal_position is_nullable \
         scope_catalog scope_schema scope_table source_data_type",
    ),
    ("procedures", "procedure_cat procedure_schem procedure_name remarks procedure_type specific_name"),
    (
        "procedure_columns",
        "procedure_cat procedure_schem procedure_name column_name column_type data_type type_name precision length \
         scale radix nullable remarks column_def sql_data_type sql_datetime_sub char_octet_length ordinal_position \
         is_nullable specific_name",
    ),
    (
        "pseudo_columns",
        "table_cat table_schem table_name column_name data_type column_size decimal_digits num_prec_radix \
         column_usage remarks char_octet_length is_nullable",
    ),
    ("super_tables", "table_cat table_schem table_name supertable_name"),
    ("super_types", "type_cat type_schem type_name supertype_cat supertype_schem supertype_name"),
    ("udts", "type_cat type_schem type_name class_name data_type remarks base_type"),
];
const TIME_WITH_TIMEZONE: i64 = 2013;
const TIMESTAMP_WITH_TIMEZONE: i64 = 2014;
const JAVA_OBJECT: i64 = 2000;

pub async fn rows(table: &str, tables: &dyn Tables) -> Result<Option<RecordBatch>, QueryError> {
    let stored = tables.catalogs();
    let catalogs: Vec<_> = stored.iter().map(|catalog| catalog.name.as_str()).collect();
    Ok(Some(match table {
        "catalogs" => Rows::of(&all_catalogs(tables)).text("table_cat", |catalog| &catalog.name).finish(),
        "schemas" => Rows::of(&all_schemas(&catalogs, tables).await?)
            .text("table_schem", |(_, name)| name)
            .text("table_catalog", |(catalog, _)| catalog)
            .finish(),
        "table_types" => Rows::of(&["TABLE", "VIEW"]).text("table_type", |name| name).finish(),
        "tables" => Rows::of(&all_tables(&catalogs, tables).await?)
            .text("table_cat", |(name, _)| &name.catalog)
            .text("table_schem", |(name, _)| &name.schema)
            .text("table_name", |(name, _)| &name.table)
            .text("table_type", |(_, kind)| kind.to_string().to_uppercase())
            .blank(&["remarks", "type_cat", "type_schem", "type_name", "self_referencing_col_name", "ref_generation"])
            .finish(),
        "columns" => columns(&all_columns(&catalogs, tables).await?),
        "types" => types(),
        _ => match ALWAYS_EMPTY.iter().find(|(name, _)| *name == table) {
            Some((_, columns)) => Rows::<()>::of(&[]).blank(&columns.split_whitespace().collect::<Vec<_>>()).finish(),
            None => return Ok(None),
        },
    }))
}

fn columns(columns: &[TableColumn]) -> RecordBatch {
    Rows::of(columns)
        .text("table_cat", |column| &column.table.catalog)
        .text("table_schem", |column| &column.table.schema)
        .text("table_name", |column| &column.table.table)
        .text("column_name", |column| &column.name)
        .number("data_type", |column| Some(type_number(&column.ty)))
        .text("type_name", |column| column.ty.to_string())
        .number("column_size", |column| size(&column.ty))
        .number("buffer_length", |_| Some(0))
        .number("decimal_digits", |column| fraction_digits(&column.ty))
        .number("num_prec_radix", |column| radix(&column.ty))
        .number("nullable", |column| Some(column.is_nullable.into()))
        .optional_text("remarks", |column| column.comment.as_deref())
        .blank(&["column_def"])
        .number("sql_data_type", |_| None)
        .number("sql_datetime_sub", |_| None)
        .number("char_octet_length", |column| {
            size(&column.ty).filter(|_| matches!(column.ty, Type::Varchar(_) | Type::Char(_) | Type::Varbinary))
        })
        .number("ordinal_position", |column| Some(column.position))
        .text("is_nullable", |column| yes_or_no(column.is_nullable))
        .blank(&["scope_catalog", "scope_schema", "scope_table"])
        .number("source_data_type", |_| None)
        .blank(&["is_autoincrement", "is_generatedcolumn"])
        .finish()
}

fn types() -> RecordBatch {
    const NULLABLE: i64 = 1;
    const SEARCHABLE: i64 = 3;
    let all = [&TYPES[..], &OTHER_TYPES].concat();
    let booleans = |value: Option<bool>| Arc::new(BooleanArray::from(vec![value; all.len()]));
    // Where a type has a parameter, that decides its precision.
    let without_parameters = |name: &str| Type::parse(name).filter(|ty| ty.to_string() == name && name != "varchar");
    Rows::of(&all)
        .text("type_name", |(name, _)| name)
        .number("data_type", |(_, number)| Some(*number))
        .number("precision", |(name, _)| size(&without_parameters(name)?))
        .blank(&["literal_prefix", "literal_suffix", "create_params"])
        .number("nullable", |_| Some(NULLABLE))
        .with("case_sensitive", booleans(Some(false)))
        .number("searchable", |_| Some(SEARCHABLE))
        .with("unsigned_attribute", booleans(None))
        .with("fixed_prec_scale", booleans(Some(false)))
        .with("auto_increment", booleans(None))
        .blank(&["local_type_name"])
        .number("minimum_scale", |_| Some(0))
        .number("maximum_scale", |_| Some(0))
        .number("sql_data_type", |_| None)
        .number("sql_datetime_sub", |_| None)
        .number("num_prec_radix", |(name, _)| radix(&without_parameters(name)?))
        .finish()
}

fn radix(ty: &Type) -> Option<i64> {
    ty.is_numeric().then_some(if ty.is_float() { 2 } else { 10 })
}

/// In digits for a number, and otherwise in the characters of its longest text.
fn size(ty: &Type) -> Option<i64> {
    let fraction = |digits: u8| if digits == 0 { 0 } else { 1 + i64::from(digits) };
    Some(match *ty {
        Type::Tinyint => 3,
        Type::Smallint => 5,
        Type::Integer => 10,
        Type::Bigint => 19,
        Type::Real => 24,
        Type::Double => 53,
        Type::Decimal { precision, .. } => precision.into(),
        Type::Varchar(Some(length)) | Type::Char(length) => length.into(),
        Type::Varchar(None) | Type::Varbinary => i32::MAX.into(),
        Type::Date => 14,
        Type::Time(digits) => 8 + fraction(digits),
        Type::TimeTz(digits) => 14 + fraction(digits),
        Type::Timestamp(digits) => 21 + fraction(digits),
        Type::TimestampTz { precision, .. } => 55 + fraction(precision),
        _ => return None,
    })
}

fn fraction_digits(ty: &Type) -> Option<i64> {
    match *ty {
        Type::Decimal { scale: digits, .. }
        | Type::Time(digits)
        | Type::Timestamp(digits)
        | Type::TimestampTz { precision: digits, .. } => Some(digits.into()),
        _ => None,
    }
}

fn type_number(ty: &Type) -> i64 {
    if matches!(ty, Type::TimestampTz { .. }) {
        return TIMESTAMP_WITH_TIMEZONE;
    }
    if matches!(ty, Type::TimeTz(_)) {
        return TIME_WITH_TIMEZONE;
    }
    let name = ty.to_string();
    let base = name.split('(').next();
    TYPES.iter().find(|(name, _)| Some(*name) == base).map_or(JAVA_OBJECT, |(_, number)| *number)
}
