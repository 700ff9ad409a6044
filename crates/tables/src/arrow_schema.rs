//! The Arrow schema that a writer may embed in a footer.

use arrow::datatypes::Schema;
use arrow::ipc::{Field, Int, root_as_message};
use base64::prelude::{BASE64_STANDARD, Engine};
use parquet::arrow::{ARROW_SCHEMA_META_KEY, parquet_to_arrow_schema};
use parquet::errors::Result;
use parquet::file::metadata::{FileMetaData, KeyValue};

use crate::calendar::property;

/// The file's schema with the types that the embedded one gives, if there is one.
pub fn hinted_schema(file: &FileMetaData) -> Result<Schema> {
    parquet_to_arrow_schema(file.schema_descr(), file.key_value_metadata()).or_else(|error| {
        let narrowed = property(file, ARROW_SCHEMA_META_KEY).and_then(without_wide_integers).ok_or(error)?;
        parquet_to_arrow_schema(file.schema_descr(), Some(&vec![KeyValue::new(ARROW_SCHEMA_META_KEY.into(), narrowed)]))
    })
}

/// Polars has integers of 128 bits, for which Arrow refuses the whole schema. This declares them to have 64. That does not
/// fit the 16 bytes in which they are stored, so they are read as those bytes, and the other columns keep their types.
fn without_wide_integers(encoded: &str) -> Option<String> {
    let mut bytes = BASE64_STANDARD.decode(encoded).ok()?;
    // A continuation marker and a length may come first.
    if bytes.starts_with(&[0xff; 4]) {
        bytes = bytes.get(8..)?.to_vec();
    }
    let mut fields: Vec<Field> = root_as_message(&bytes).ok()?.header_as_schema()?.fields()?.iter().collect();
    let mut widths = Vec::new();
    while let Some(field) = fields.pop() {
        fields.extend(field.children().into_iter().flatten());
        if let Some(Int { _tab: table }) = field.type_as_int().filter(|integer| integer.bitWidth() == 128) {
            widths.push(table.loc() + usize::from(table.vtable().get(Int::VT_BITWIDTH)));
        }
    }
    widths.into_iter().for_each(|low_byte| bytes[low_byte] = 64);
    Some(BASE64_STANDARD.encode(bytes))
}
