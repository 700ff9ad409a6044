//! Checks a file's schema against its table's, for tables whose format does not promise that they agree.

use arrow::datatypes::{DataType, Fields};
use itertools::Itertools;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use crate::error::{Result, unreadable, unsupported};
use crate::file::DataFile;
use crate::footer::Footer;
use crate::schema::{TableColumn, children};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum SchemaCheck {
    /// Each of these columns must fit the type that a Hive metastore declares.
    Declared(Vec<TableColumn>),
    /// The schema must have one of these hashes, because the table's columns were inferred from those schemas alone.
    OneOf(Vec<u64>),
}

impl SchemaCheck {
    pub fn one_of<'a>(footers: impl Iterator<Item = &'a Footer>) -> Self {
        Self::OneOf(footers.map(hash_of_schema).unique().collect())
    }

    pub fn apply(&self, file: &DataFile, footer: &Footer) -> Result<()> {
        match self {
            Self::Declared(columns) => {
                let fields = footer.table_fields();
                columns.iter().try_for_each(|column| check_declared(file, &fields, column))
            }
            Self::OneOf(hashes) if hashes.contains(&hash_of_schema(footer)) => Ok(()),
            Self::OneOf(_) => Err(unsupported(format!(
                "{} has other columns than the sampled files of its folder, which is too large for all to be looked at; \
                 declare the table's columns in a catalog",
                file.pinned
            ))),
        }
    }
}

/// Spark's own schema of the file, as JSON, if that may have an interval. The file stores those as bare integers.
pub fn spark_schema(footer: &Footer) -> Option<&str> {
    footer.property("org.apache.spark.sql.parquet.row.metadata").filter(|json| json.contains("\"interval "))
}

fn hash_of_schema(footer: &Footer) -> u64 {
    xxh3_64(format!("{:?}", (footer.table_fields(), spark_schema(footer))).as_bytes())
}

fn check_declared(file: &DataFile, fields: &Fields, column: &TableColumn) -> Result<()> {
    let (name, declared) = (column.field.name(), column.field.data_type());
    let Some(stored) = column.identity.find(fields).filter(|_| file.constant(column).is_none()) else {
        return Ok(());
    };
    let stored = fields[stored].data_type();
    let reason = column.identity.ambiguity(fields).or_else(|| {
        (!fits(stored, declared)).then(|| format!("it is {stored} there, and {declared} in the metastore"))
    });
    reason.map_or(Ok(()), |reason| Err(unreadable(name, &file.pinned, reason)))
}

/// Whether values that a file has in the canonical type `stored` mean the same as `declared`. A metastore lets a column's
/// type be changed to any other, and engines convert between most pairs in ways of their own.
fn fits(stored: &DataType, declared: &DataType) -> bool {
    use DataType::*;
    match (stored, declared) {
        (Null, _) | (Float32, Float64) | (Timestamp(..), Timestamp(..)) => true,
        // Old writers did not mark text as such.
        (Utf8View | BinaryView, Utf8View | Utf8 | BinaryView) | (FixedSizeBinary(_), BinaryView) => true,
        // A value that is too large, or would be rounded, fails the query.
        (Decimal128(_, stored), Decimal128(_, declared)) => stored <= declared,
        _ if stored.is_integer() && declared.is_numeric() => true,
        (List(stored), List(declared)) => fits(stored.data_type(), declared.data_type()),
        (Map(stored, _), Map(declared, _)) => {
            let mut pairs = children(stored.data_type()).iter().zip(children(declared.data_type()));
            pairs.all(|(stored, declared)| fits(stored.data_type(), declared.data_type()))
        }
        (Struct(stored), Struct(declared)) => declared.iter().all(|member| {
            let mut found = stored.iter().filter(|field| field.name().to_lowercase() == *member.name());
            found.all(|field| fits(field.data_type(), member.data_type()))
        }),
        _ => stored == declared,
    }
}
