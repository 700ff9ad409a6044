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
use holdfast_plan::write::SortKey;
use holdfast_shuffle::compact;

use crate::file::Files;
use crate::sorting::Sorter;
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
    /// Present if the table has a sort order.
    sorter: Option<Sorter>,
}

#[derive(Default)]
struct Waiting {
    values: Vec<Option<Bytes>>,
    /// Each is a batch, and a row in it.
    rows: Vec<(usize, usize)>,
}

impl Partitions {
    pub fn new(sorting: &[SortKey]) -> Self {
        Self { sorter: Sorter::new(sorting), ..Self::default() }
    }

    pub fn bytes(&self) -> usize {
        self.bytes
    }

    pub fn add(&mut self, batch: RecordBatch, keys: &[ArrayRef]) -> Result<()> {
        if keys.is_empty() {
            self.partitions.resize_with(1, Waiting::default);
            self.partitions[0].rows.extend((0..batch.num_rows()).map(|row| (self.batches.len(), row)));
        } else {
            self.assign(keys)?;
        }
        if let Some(sorter) = &mut self.sorter {
            self.bytes += sorter.add(&batch)?;
        }
        // A batch may be a slice of buffers that are far larger.
        let batch =
            RecordBatch::try_new(batch.schema(), batch.columns().iter().map(compact).collect::<Result<_, _>>()?)?;
        let values = batch.columns().iter().map(|column| column.to_data().get_slice_memory_size());
        self.bytes += values.sum::<Result<usize, _>>()? + batch.num_rows() * size_of::<(usize, usize)>();
        self.batches.push(batch);
        Ok(())
    }

    /// Adds each row of the next batch to the partition of its keys.
    fn assign(&mut self, keys: &[ArrayRef]) -> Result<()> {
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
        Ok(())
    }

    /// Writes the rows while more are to come. Files stay open for those, unless that would break their sort order.
    pub async fn write_part(self, files: &mut Files) -> Result<()> {
        if self.sorter.is_some() {
            return self.write_to_the_end(files).await;
        }
        for partition in &self.partitions {
            self.append(partition, files).await?;
            files.end_row_group(&partition.values).await?;
        }
        Ok(())
    }

    pub async fn write_to_the_end(mut self, files: &mut Files) -> Result<()> {
        for mut partition in std::mem::take(&mut self.partitions) {
            if let Some(sorter) = &self.sorter {
                sorter.sort(&mut partition.rows);
            }
            self.append(&partition, files).await?;
            files.close(&partition.values).await?;
        }
        Ok(())
    }

    async fn append(&self, partition: &Waiting, files: &mut Files) -> Result<()> {
        for rows in partition.rows.chunks(BATCH_ROWS) {
            // Interleaving takes time for every batch that it is given, so it gets only those that have a row.
            let (mut batches, mut numbers, mut renumbered) = (Vec::new(), HashMap::new(), Vec::new());
            for run in rows.chunk_by(|one, next| one.0 == next.0) {
                let number = *numbers.entry(run[0].0).or_insert_with_key(|batch| {
                    batches.push(&self.batches[*batch]);
                    batches.len() - 1
                });
                renumbered.extend(run.iter().map(|&(_, row)| (number, row)));
            }
            files.append(&partition.values, &interleave_record_batch(&batches, &renumbered)?).await?;
            tokio::task::coop::consume_budget().await;
        }
        Ok(())
    }
}
