//! Rows that wait, sorted into partitions by their numbers alone.
//!
//! An open row group costs megabytes, and a task may meet thousands of partitions in any order. So rows stay in their
//! batches, and the partitions are written one after the other.

use std::collections::HashMap;

use arrow::array::{ArrayRef, RecordBatch};
use arrow::compute::interleave_record_batch;
use arrow::row::{RowConverter, SortField};
use bytes::Bytes;
use datafusion::common::Result;
use holdfast_shuffle::compact;

use crate::file::Files;
use crate::values::single_value;

const BATCH_ROWS: usize = 8192;

#[derive(Default)]
pub struct Partitions {
    batches: Vec<RecordBatch>,
    bytes: usize,
    converter: Option<RowConverter>,
    /// By the row form of their values.
    numbers: HashMap<Box<[u8]>, usize>,
    partitions: Vec<Waiting>,
}

struct Waiting {
    values: Vec<Option<Bytes>>,
    /// Each is a batch, and a row in it.
    rows: Vec<(usize, usize)>,
}

impl Partitions {
    pub fn bytes(&self) -> usize {
        self.bytes
    }

    pub fn add(&mut self, batch: RecordBatch, keys: &[ArrayRef]) -> Result<()> {
        let converter = match &mut self.converter {
            Some(converter) => converter,
            none => none
                .insert(RowConverter::new(keys.iter().map(|key| SortField::new(key.data_type().clone())).collect())?),
        };
        let (encoded, mut previous) = (converter.convert_columns(keys)?, None);
        for (row, key) in encoded.iter().enumerate() {
            let known = previous.filter(|(before, _)| *before == key).map(|(_, number)| number);
            let number = match known.or_else(|| self.numbers.get(key.as_ref()).copied()) {
                Some(number) => number,
                None => {
                    let values = keys.iter().map(|key| single_value(key, row)).collect::<Result<_>>()?;
                    self.partitions.push(Waiting { values, rows: Vec::new() });
                    *self.numbers.entry(key.as_ref().into()).or_insert(self.partitions.len() - 1)
                }
            };
            self.partitions[number].rows.push((self.batches.len(), row));
            previous = Some((key, number));
        }
        // A batch may be a slice of buffers that are far larger.
        let batch =
            RecordBatch::try_new(batch.schema(), batch.columns().iter().map(compact).collect::<Result<_, _>>()?)?;
        let values = batch.columns().iter().map(|column| column.to_data().get_slice_memory_size());
        self.bytes += values.sum::<Result<usize, _>>()? + batch.num_rows() * size_of::<(usize, usize)>();
        self.batches.push(batch);
        Ok(())
    }

    /// Leaves the files open for more rows.
    pub async fn write_row_groups(self, files: &mut Files) -> Result<()> {
        for partition in &self.partitions {
            self.append(partition, files).await?;
            files.end_row_group(&partition.values).await?;
        }
        Ok(())
    }

    pub async fn write_to_the_end(self, files: &mut Files) -> Result<()> {
        for partition in &self.partitions {
            self.append(partition, files).await?;
            files.close(&partition.values).await?;
        }
        Ok(())
    }

    async fn append(&self, partition: &Waiting, files: &mut Files) -> Result<()> {
        for rows in partition.rows.chunks(BATCH_ROWS) {
            // Interleaving takes time for every batch that it is given, so it gets only those that have a row.
            let (mut batches, mut last) = (Vec::new(), None);
            let renumber = |&(batch, row): &(usize, usize)| {
                if last.replace(batch) != Some(batch) {
                    batches.push(&self.batches[batch]);
                }
                (batches.len() - 1, row)
            };
            let rows = Vec::from_iter(rows.iter().map(renumber));
            files.append(&partition.values, &interleave_record_batch(&batches, &rows)?).await?;
            tokio::task::coop::consume_budget().await;
        }
        Ok(())
    }
}
