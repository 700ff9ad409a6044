//! Checks a file's schema against its table's, for tables whose format does not promise that they agree.

use arrow::datatypes::{DataType, Fields};
use serde::{Deserialize, Serialize};

use crate::description::FileDescription;
use crate::error::{Result, unreadable};
use crate::file::DataFile;
use crate::schema::{TableColumn, children};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct SchemaCheck {
    /// Each of these columns must fit the type that a Hive metastore declares.
    pub declared: Vec<TableColumn>,
}

impl SchemaCheck {
    pub fn apply(&self, file: &DataFile, description: &dyn FileDescription) -> Result<()> {
        let fields = description.table_fields();
        self.declared.iter().try_for_each(|column| check_declared(file, &fields, column))
    }
}

/// Spark's own schema of the file, as JSON, if that may have an interval. The file stores those as bare integers.
pub fn spark_schema(description: &dyn FileDescription) -> Option<&str> {
    description.property("org.apache.spark.sql.parquet.row.metadata").filter(|json| json.contains("\"interval "))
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
