//! The groups that a final aggregate has no memory for.
//!
//! Whenever its table is full, all its groups go to buckets on the disk as partial states. In the end the states of each
//! bucket are merged as an input of their own, which may overflow in turn.

use std::sync::Arc;

use datafusion::arrow::array::{RecordBatch, RecordBatchOptions};
use datafusion::arrow::datatypes::{Field, Schema};
use datafusion::common::Result;
use datafusion::execution::TaskContext;
use holdfast_columns::plain;

use super::grouping::Rows;
use crate::batches::{BATCH_ROWS, Batches, sliced};
use crate::spill::{Buckets, Spilled};

#[derive(Default)]
pub struct Overflow {
    /// Of the input that is being read.
    buckets: Option<Buckets>,
    /// How often that input has been divided.
    level: u32,
    /// Each with its level.
    waiting: Vec<(u32, Spilled)>,
    /// How many columns the state of each function has.
    widths: Vec<usize>,
}

impl Overflow {
    /// Whether the input is a bucket, and not the operator's own.
    pub fn is_merging(&self) -> bool {
        self.level > 0
    }

    /// Whether some of this input's groups are on the disk, so that the rest must follow them.
    pub fn has_begun(&self) -> bool {
        self.buckets.is_some()
    }

    pub fn can_divide(&self) -> bool {
        self.level < Buckets::LEVELS
    }

    pub fn write(&mut self, states: Rows, context: &Arc<TaskContext>) -> Result<()> {
        self.widths = states.values.iter().map(Vec::len).collect();
        let (keys, options) = (states.keys.len(), RecordBatchOptions::new().with_row_count(Some(states.count)));
        let columns = states.into_columns().iter().map(plain).collect::<Result<Vec<_>, _>>()?;
        let fields = columns.iter().map(|column| Field::new("", column.data_type().clone(), true));
        let schema = Arc::new(Schema::new(fields.collect::<Vec<_>>()));
        let buckets = self.buckets.get_or_insert_with(|| Buckets::new(Arc::clone(&schema), self.level, context));
        let mut batches = sliced(RecordBatch::try_new_with_options(schema, columns, &options)?, BATCH_ROWS);
        batches.try_for_each(|batch| buckets.write(batch.clone(), &batch.columns()[..keys]))
    }

    /// Ends an input, and gives the next if there is one.
    pub fn next_input(&mut self) -> Result<Option<Batches>> {
        if let Some(buckets) = self.buckets.take() {
            let filled = buckets.finish()?.into_iter().filter(|bucket| bucket.rows > 0);
            self.waiting.extend(filled.map(|bucket| (self.level + 1, bucket)));
        }
        let (level, bucket) = self.waiting.pop().unzip();
        self.level = level.unwrap_or(0);
        Ok(bucket.map(|bucket| bucket.read()))
    }

    /// Takes a batch of a bucket apart again.
    pub fn states(&self, batch: &RecordBatch) -> Rows {
        let (keys, mut rest) = batch.columns().split_at(batch.num_columns() - self.widths.iter().sum::<usize>());
        let values = self.widths.iter().map(|width| rest.split_off(..*width).expect("the widths add up").to_vec());
        Rows { count: batch.num_rows(), keys: keys.to_vec(), values: values.collect() }
    }
}
