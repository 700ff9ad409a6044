//! Cuts sorted rows into chunks, as soon as the functions allow.

use datafusion::arrow::array::RecordBatch;
use datafusion::arrow::compute::concat_batches;
use datafusion::common::Result;
use datafusion::common::utils::memory::RecordBatchMemoryCounter;
use datafusion::execution::memory_pool::MemoryReservation;
use futures::{StreamExt, TryStreamExt};
use holdfast_plan::template::Expr;

use super::chunk::{Chunk, Keys, runs};
use crate::batches::Batches;

/// Well under a batch, as a cut is looked for within one.
const MAX_NEIGHBOURS: usize = 1024;

/// The rows that no cut may part.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum Together {
    #[default]
    Nothing,
    Peers,
    Partitions,
}

/// What a function must see at once.
#[derive(Clone, Copy, Default)]
pub struct Needs {
    pub together: Together,
    /// How many rows on either side of a row.
    pub neighbours: usize,
    /// What it allocates for each row of a chunk, if that is much more than its result.
    pub bytes_per_row: usize,
}

impl Needs {
    pub fn whole(together: Together) -> Self {
        Self { together, ..Self::default() }
    }

    pub fn neighbours(neighbours: usize) -> Self {
        match neighbours {
            ..=MAX_NEIGHBOURS => Self { neighbours, ..Self::default() },
            _ => Self::whole(Together::Partitions),
        }
    }

    pub fn and(self, other: Self) -> Self {
        let together = self.together.max(other.together);
        let neighbours = if together == Together::Partitions { 0 } else { self.neighbours.max(other.neighbours) };
        Self { together, neighbours, bytes_per_row: self.bytes_per_row.max(other.bytes_per_row) }
    }

    /// The one beyond the neighbours tells whether its partition goes on, and is the next to leave a sliding frame.
    fn earlier_rows(self) -> usize {
        if self.together == Together::Partitions { 0 } else { self.neighbours + 1 }
    }
}

impl Keys {
    /// Those in which the rows agree.
    pub fn of(&self, together: Together) -> Vec<Expr> {
        match together {
            Together::Nothing => Vec::new(),
            Together::Peers => [&self.partition[..], &self.order].concat(),
            Together::Partitions => self.partition.clone(),
        }
    }
}

pub struct Cutter {
    input: Batches,
    keys: Keys,
    needs: Needs,
    pending: Vec<RecordBatch>,
    /// How many of the pending rows belonged to earlier chunks.
    done: usize,
    reservation: MemoryReservation,
}

impl Cutter {
    pub fn new(input: Batches, keys: Keys, needs: Needs, reservation: MemoryReservation) -> Self {
        Self { input: input.fuse().boxed(), keys, needs, pending: Vec::new(), done: 0, reservation }
    }

    pub async fn next(&mut self) -> Result<Option<Chunk>> {
        let own = self.done..self.read_to_a_cut().await?;
        if own.is_empty() {
            return Ok(None);
        }
        let rows = concat_batches(self.pending[0].schema_ref(), &self.pending)?;
        self.done = own.end.min(self.needs.earlier_rows());
        self.forget(own.end - self.done);
        self.reservation.free();
        Chunk::new(rows, own, self.keys.clone()).map(Some)
    }

    /// Gives the number of pending rows before the cut.
    async fn read_to_a_cut(&mut self) -> Result<usize> {
        let mut counter = RecordBatchMemoryCounter::new();
        let mut rows = self.pending.iter().map(RecordBatch::num_rows).sum();
        while let Some(batch) = self.input.try_next().await? {
            let cut = self.last_cut(&batch)?;
            if cut > 0 {
                self.pending.push(batch);
                return Ok(rows + cut);
            }
            self.reservation.try_grow(counter.count_batch(&batch) + self.needs.bytes_per_row * batch.num_rows())?;
            rows += batch.num_rows();
            self.pending.push(batch);
        }
        Ok(rows)
    }

    /// Zero if there is none.
    fn last_cut(&self, batch: &RecordBatch) -> Result<usize> {
        let latest = batch.num_rows().saturating_sub(self.needs.neighbours);
        if self.needs.together == Together::Nothing {
            return Ok(latest);
        }
        let runs = runs(&self.keys.of(self.needs.together), &batch.slice(0, latest))?;
        Ok(runs.last().map_or(0, |last| last.start))
    }

    /// Keeps slices of the input. A slice of the chunk would hold on to the strings of every chunk before it.
    fn forget(&mut self, mut rows: usize) {
        self.pending.retain_mut(|batch| {
            let dropped = rows.min(batch.num_rows());
            rows -= dropped;
            *batch = batch.slice(dropped, batch.num_rows() - dropped);
            batch.num_rows() > 0
        });
    }
}
