//! A partial top-N for each group. Drops rows that cannot be among the first few of their group, before they are
//! shuffled and sorted.
//!
//! It looks only at a coarse form of the first sort key, and drops a row once enough strictly better ones have passed.

use std::collections::BinaryHeap;
use std::sync::Arc;

use datafusion::arrow::array::{BooleanArray, RecordBatch, UInt32Array};
use datafusion::arrow::compute::{filter_record_batch, take, take_arrays};
use datafusion::arrow::datatypes::Schema;
use datafusion::common::Result;
use datafusion::execution::TaskContext;
use datafusion::execution::memory_pool::{MemoryConsumer, MemoryReservation};
use futures::StreamExt;
use holdfast_plan::graph::TopRows;
use holdfast_plan::template::Exec;
use holdfast_protocol::Optimization;
use holdfast_shuffle::hash_rows;

use super::aggregate::keys::{self, Keys};
use super::sort::normalized_keys;
use super::stand_in;

/// After this many rows it gives up unless it has dropped a tenth.
const TRIAL_ROWS: usize = 100_000;

/// Rows are counted by a hash of their keys in this many buckets. Only those in a busy one get a closer look, since
/// most groups are too small to lose a row.
const BUCKETS: usize = 1 << 14;

pub fn of(input: Exec, top: &TopRows) -> Exec {
    let (schema, top) = (input.schema(), top.clone());
    let is_key = |key: &usize| keys::is_supported(schema.field(*key).data_type());
    if !normalized_keys::is_supported(schema.field(top.order.column).data_type()) || !top.keys.iter().all(is_key) {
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

struct Sieve {
    top: TopRows,
    /// `None` if all rows are in one group.
    keys: Option<Box<dyn Keys>>,
    buckets: Vec<usize>,
    /// For each group, the best words so far.
    groups: Vec<BinaryHeap<u64>>,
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
        Ok(Self {
            top,
            keys,
            buckets: vec![0; BUCKETS],
            groups: Vec::new(),
            words_kept: 0,
            counts: (0, 0),
            reservation,
        })
    }

    fn sift(&mut self, batch: &RecordBatch) -> Result<RecordBatch> {
        let columns: Vec<_> = self.top.keys.iter().map(|key| Arc::clone(batch.column(*key))).collect();
        let busy = self.in_busy_buckets(&hash_rows(&columns, batch.num_rows())?);
        let mut numbers = vec![0; busy.len()];
        if let Some(keys) = &mut self.keys {
            keys.intern(&take_arrays(&columns, &busy, None)?, busy.len(), &mut numbers)?;
        }
        self.groups.resize(self.keys.as_ref().map_or(1, |keys| keys.len()), BinaryHeap::new());
        let words =
            normalized_keys::coarse(&take(batch.column(self.top.order.column), &busy, None)?, self.top.order.options());
        let mut passes = vec![true; batch.num_rows()];
        for (row, (group, word)) in busy.values().iter().zip(numbers.into_iter().zip(words)) {
            passes[*row as usize] = self.passes(group, word);
        }
        let passed = filter_record_batch(batch, &BooleanArray::from(passes))?;
        Optimization::PartialTopN.record((passed.num_rows() < batch.num_rows()).into());
        self.counts = (self.counts.0 + batch.num_rows(), self.counts.1 + passed.num_rows());
        Ok(passed)
    }

    fn in_busy_buckets(&mut self, hashes: &[u64]) -> UInt32Array {
        let enough = self.top.rows as usize + 4 * self.counts.0 / BUCKETS;
        let is_busy = |row: &u32| {
            let count = &mut self.buckets[hashes[*row as usize] as usize % BUCKETS];
            *count += 1;
            *count > enough
        };
        UInt32Array::from(Vec::from_iter((0..hashes.len() as u32).filter(is_busy)))
    }

    fn passes(&mut self, group: usize, word: u64) -> bool {
        let best = &mut self.groups[group];
        if (best.len() as u64) < self.top.rows {
            best.push(word);
            self.words_kept += 1;
            return true;
        }
        let mut worst = best.peek_mut().expect("at least one row is wanted");
        let passes = word <= *worst;
        if passes {
            *worst = word;
        }
        passes
    }

    fn pays(&mut self) -> bool {
        let keys = self.keys.as_ref().map_or(0, |keys| keys.bytes());
        let bytes = keys + size_of_val(&self.groups[..]) + 2 * self.words_kept * size_of::<u64>();
        let (seen, passed) = self.counts;
        self.reservation.try_resize(bytes).is_ok() && (seen < TRIAL_ROWS || passed < seen / 10 * 9)
    }
}
