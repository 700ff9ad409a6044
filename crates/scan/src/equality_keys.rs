//! Finds the keys of equality deletes, which may be fields of structs, in files and in batches.

use std::iter::successors;

use arrow::array::{ArrayRef, RecordBatch};
use arrow::datatypes::Fields;
use arrow::row::{RowConverter, Rows, SortField};
use holdfast_tables::error::{Result, internal};
use holdfast_tables::footer::Footer;
use holdfast_tables::schema::{Identity, TableColumn, children};
use holdfast_tables::subfields::only_field;

/// The fields from the column itself down to its key.
fn path(column: &TableColumn) -> impl Iterator<Item = &Identity> {
    successors(Some(&column.identity), |field| field.children.first().filter(|_| field.id != Some(column.key)))
}

/// Whether the file stores the key. One that is missing from a delete file must not be read as NULL.
pub fn is_stored(column: &TableColumn, footer: &Footer) -> bool {
    let descend = |fields: Fields, field: &Identity| Some(children(fields[field.find(&fields)?].data_type()).into());
    path(column).try_fold(footer.fields().clone(), descend).is_some()
}

/// Encodes each row's keys. A key within a NULL struct is NULL.
pub fn encode(columns: &[TableColumn], batch: &RecordBatch) -> Result<Rows> {
    let key = |(column, values): (&TableColumn, &ArrayRef)| {
        path(column).skip(1).try_fold(values.clone(), |parent, _| only_field(&parent))
    };
    let keys = columns.iter().zip(batch.columns()).map(key).collect::<Result<Vec<_>, _>>().map_err(internal)?;
    let fields = keys.iter().map(|key| SortField::new(key.data_type().clone())).collect();
    RowConverter::new(fields).and_then(|converter| converter.convert_columns(&keys)).map_err(internal)
}
