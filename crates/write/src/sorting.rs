//! Puts waiting rows into their table's sort order.

use arrow::array::RecordBatch;
use arrow::compute::SortOptions;
use arrow::row::{RowConverter, Rows, SortField};
use datafusion::common::Result;
use holdfast_plan::write::SortKey;

/// The sort keys of some batches, in a form that compares as bytes.
#[derive(Default)]
pub struct Sorter {
    keys: Vec<SortKey>,
    converter: Option<RowConverter>,
    batches: Vec<Rows>,
}

impl Sorter {
    pub fn new(keys: &[SortKey]) -> Option<Self> {
        (!keys.is_empty()).then(|| Self { keys: keys.to_vec(), ..Self::default() })
    }

    /// Returns how many bytes the batch's keys take.
    pub fn add(&mut self, batch: &RecordBatch) -> Result<usize> {
        let field = |&SortKey { column, descending, nulls_first }: &SortKey| {
            SortField::new_with_options(
                batch.column(column).data_type().clone(),
                SortOptions { descending, nulls_first },
            )
        };
        let converter = match &mut self.converter {
            Some(converter) => converter,
            none => none.insert(RowConverter::new(self.keys.iter().map(field).collect())?),
        };
        let rows =
            converter.convert_columns(&Vec::from_iter(self.keys.iter().map(|key| batch.column(key.column).clone())))?;
        let bytes = rows.size();
        self.batches.push(rows);
        Ok(bytes)
    }

    /// Each of `rows` is the number of a batch that was added, and of a row in it.
    pub fn sort(&self, rows: &mut [(usize, usize)]) {
        rows.sort_unstable_by_key(|&(batch, row)| self.batches[batch].row(row));
    }
}
