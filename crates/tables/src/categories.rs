//! Finds the columns whose statistics are wrong because an old Arrow C++ wrote them from dictionary arrays of text or
//! bytes, such as pandas' categories.
//!
//! Before version 6 it counts no NULLs in them. Before version 11 its bounds and its count cover only the first chunk of
//! a chunked array. Nothing in the figures shows this, so the embedded Arrow schema has to. Without that, any text may be such.

use std::slice::from_ref;

use arrow::datatypes::{DataType, FieldRef};
use parquet::arrow::parquet_to_arrow_schema;
use parquet::basic::Type;
use parquet::file::metadata::FileMetaData;

use crate::leaves::has_arrow_schema;
use crate::schema::children;

const FIRST_SOUND_VERSION: u32 = 11;

/// The numbers of those Parquet columns, in ascending order.
pub fn with_wrong_statistics(file: &FileMetaData) -> Vec<usize> {
    if arrow_version(file.created_by().unwrap_or_default()).is_none_or(|version| version >= FIRST_SOUND_VERSION) {
        return Vec::new();
    }
    // `decoded_fields` refuses a file for which this fails.
    let Ok(schema) = parquet_to_arrow_schema(file.schema_descr(), file.key_value_metadata()) else { return Vec::new() };
    let columns = file.schema_descr().columns().iter().zip(are_dictionaries(schema.fields())).enumerate();
    let wrong = columns.filter(|(_, (column, is_dictionary))| {
        (*is_dictionary || !has_arrow_schema(file)) && column.physical_type() == Type::BYTE_ARRAY
    });
    wrong.map(|(leaf, _)| leaf).collect()
}

/// The major version of Arrow C++, which before version 4 called itself `parquet-cpp version 1`.
fn arrow_version(writer: &str) -> Option<u32> {
    writer.strip_prefix("parquet-cpp")?.split_once(" version ")?.1.split('.').next()?.parse().ok()
}

/// For each leaf of the fields, whether it is a dictionary array.
fn are_dictionaries(fields: &[FieldRef]) -> Vec<bool> {
    use DataType::*;
    let leaves = fields.iter().flat_map(|field| match field.data_type() {
        LargeList(item) | FixedSizeList(item, _) | ListView(item) | LargeListView(item) => {
            are_dictionaries(from_ref(item))
        }
        nested @ (Struct(_) | List(_) | Map(..)) => are_dictionaries(children(nested)),
        leaf => vec![matches!(leaf, Dictionary(..))],
    });
    leaves.collect()
}
