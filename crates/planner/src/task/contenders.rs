//! Drops rows that cannot be among the first few of their group, before they are shuffled and sorted.
//!
//! It looks only at a coarse form of the first sort key, and drops a row once enough strictly better ones have passed.

use std::collections::BinaryHeap;
use std::sync::Arc;

use datafusion::arrow::array::{BooleanArray, RecordBatch};
use datafusion::arrow::compute::filter_record_batch;
use datafusion::arrow::datatypes::Schema;
use datafusion::common::Result;
use datafusion::execution::TaskContext;
use datafusion::execution::memory_pool::{MemoryConsumer, MemoryReservation};
use futures::StreamExt;

use super::aggregate::keys::{self, Keys};
use super::sort::digits;
use super::stand_in;
use crate::graph::TopRows;
use crate::template::Exec;

/// After this many rows it gives up unless it has dropped a tenth.
const TRIAL_ROWS: usize = 100_000;

pub fn of(input: Exec, top: &TopRows) -> Exec {
    let (schema, top) = (input.schema(), top.clone());
    let is_key = |key: &usize| keys::is_supported(schema.field(*key).data_type());
    if !digits::is_supported(schema.field(top.order.column).data_type()) || !top.keys.iter().all(is_key) {
        return input;
    }
    stand_in::over(input, move |input, context| {
        let mut sieve = Some(Sieve::new(&input.schema(), top.clone(), &context)?);
        let sift = move |batch: Result<RecordBatch>| {
            let Some(working) = &mut sieve else { return batch };
            let passed = working.sift(&batch?)?;
            sieve.take_if(|sieve| !sieve.pays());
            Ok(passed)
        };
        Ok(input.execute(0, context)?.map(sift).boxed())
    })
}

#[derive(Clone, Default)]
struct Group {
    /// Most groups never have enough rows to need `best`, so it starts only after that many.
    rows: u64,
    best: BinaryHeap<u64>,
}

struct Sieve {
    top: TopRows,
    /// `None` if all rows are in one group.
    keys: Option<Box<dyn Keys>>,
    groups: Vec<Group>,
    words_kept: usize,
    /// Rows seen and rows passed.
    counts: (usize, usize),
    reservation: MemoryReservation,
}

impl Sieve {
    fn new(schema: &Schema, top: TopRows, context: &TaskContext) -> Result<Self> {
        let fields: Vec<_> = top.keys.iter().map(|key| Arc::clone(&schema.fields()[*key])).collect();
        let keys = (!fields.is_empty()).then(|| keys::new(&fields)).transpose()?;
        let reservation = MemoryConsumer::new("top rows").with_can_spill(true).register(context.memory_pool());
        Ok(Self { top, keys, groups: Vec::new(), words_kept: 0, counts: (0, 0), reservation })
    }

    fn sift(&mut self, batch: &RecordBatch) -> Result<RecordBatch> {
        let mut numbers = vec![0; batch.num_rows()];
        if let Some(keys) = &mut self.keys {
            let columns: Vec<_> = self.top.keys.iter().map(|key| Arc::clone(batch.column(*key))).collect();
            keys.intern(&columns, batch.num_rows(), &mut numbers)?;
        }
        self.groups.resize(self.keys.as_ref().map_or(1, |keys| keys.len()), Group::default());
        let words = digits::coarse(batch.column(self.top.order.column), self.top.order.options());
        let passes: Vec<bool> = numbers.into_iter().zip(words).map(|(group, word)| self.passes(group, word)).collect();
        let passed = filter_record_batch(batch, &BooleanArray::from(passes))?;
        self.counts = (self.counts.0 + batch.num_rows(), self.counts.1 + passed.num_rows());
        Ok(passed)
    }

    fn passes(&mut self, group: usize, word: u64) -> bool {
        let Group { rows, best } = &mut self.groups[group];
        *rows += 1;
        if *rows > 2 * self.top.rows {
            let mut worst = best.peek_mut().expect("the heap is full");
            let passes = word <= *worst;
            if passes {
                *worst = word;
            }
            return passes;
        }
        if *rows > self.top.rows {
            best.push(word);
            self.words_kept += 1;
        }
        true
    }

    fn pays(&mut self) -> bool {
        let keys = self.keys.as_ref().map_or(0, |keys| keys.bytes());
        let bytes = keys + size_of_val(&self.groups[..]) + 2 * self.words_kept * size_of::<u64>();
        let (seen, passed) = self.counts;
        self.reservation.try_resize(bytes).is_ok() && (seen < TRIAL_ROWS || passed < seen / 10 * 9)
    }
}
