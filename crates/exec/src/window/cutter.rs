//! Cuts sorted rows into chunks, as soon as the functions allow.

use std::sync::Arc;

use datafusion::arrow::array::RecordBatch;
use datafusion::arrow::compute::concat_batches;
use datafusion::common::Result;
use datafusion::execution::TaskContext;
use datafusion::execution::memory_pool::{MemoryConsumer, MemoryReservation};
use futures::{StreamExt, TryStreamExt, stream};
use holdfast_plan::template::Expr;
use holdfast_shuffle::{Route, without_slack};

use super::chunk::{Chunk, Keys, runs};
use crate::batches::Batches;
use crate::spill::{self, Spilled, Spiller};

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

pub enum Cut {
    Chunk(Chunk),
    /// Memory ran out before there was a place to cut.
    TooLarge,
    End,
}

pub struct Cutter {
    /// The last comes first. All but the first are rows that were put back.
    inputs: Vec<Batches>,
    keys: Keys,
    pending: Vec<RecordBatch>,
    /// How many of the pending rows belonged to earlier chunks.
    done: usize,
    /// What the pending rows take, and how that is covered.
    bytes: usize,
    reservation: MemoryReservation,
    context: Arc<TaskContext>,
}

impl Cutter {
    pub fn new(input: Batches, keys: Keys, context: &Arc<TaskContext>) -> Self {
        let (reservation, context) = (spill::reservation("window", context), Arc::clone(context));
        Self { inputs: vec![input], keys, pending: Vec::new(), done: 0, bytes: 0, reservation, context }
    }

    /// A cut must be allowed after `most_rows`.
    pub async fn next(&mut self, needs: Needs, most_rows: usize) -> Result<Cut> {
        let Some(cut) = self.read_to_a_cut(needs, most_rows).await? else { return Ok(Cut::TooLarge) };
        let own = self.done..cut.min(self.done.saturating_add(most_rows));
        if own.is_empty() {
            return Ok(Cut::End);
        }
        let rows = concat_batches(self.pending[0].schema_ref(), &self.pending)?;
        self.done = own.end.min(needs.earlier_rows());
        self.forget(own.end - self.done);
        self.release();
        Chunk::new(rows, own, self.keys.clone()).map(Cut::Chunk)
    }

    /// Until the next cut, the rows get what other tasks are not using, if that is enough.
    pub fn insist(&mut self) -> Result<()> {
        self.reservation = MemoryConsumer::new("a window's partition").register(self.context.memory_pool());
        self.reservation.try_grow(self.bytes)
    }

    /// Moves the next rows that are `together` to the disk, from where they come again. Also gives the row before them.
    pub async fn spill_first_run(&mut self, together: Together) -> Result<(Option<RecordBatch>, Spilled)> {
        self.put_back();
        let before = self.pending.last().map(|batch| batch.slice(batch.num_rows() - 1, 1));
        let mut batch = self.read().await?.expect("rows were too many");
        let (keys, first) = (self.keys.of(together), batch.slice(0, 1));
        let mut spiller = Spiller::new(batch.schema(), 1, &self.context);
        loop {
            let rows = runs(&keys, &concat_batches(first.schema_ref(), [&first, &batch])?)?[0].len() - 1;
            spiller.write(batch.slice(0, rows), Route::Partition(0))?;
            if rows < batch.num_rows() {
                self.inputs.push(stream::iter([Ok(batch.slice(rows, batch.num_rows() - rows))]).boxed());
                break;
            }
            let Some(next) = self.read().await? else { break };
            batch = next;
        }
        let spilled = spiller.finish()?.remove(0);
        self.inputs.push(spilled.read());
        Ok((before, spilled))
    }

    /// Leaves pending only the rows of earlier chunks.
    fn put_back(&mut self) {
        let (all, mut wanted) = (self.pending.clone(), self.done);
        self.forget(self.done);
        self.inputs.push(stream::iter(std::mem::take(&mut self.pending)).map(Ok).boxed());
        for batch in all {
            let rows = wanted.min(batch.num_rows());
            wanted -= rows;
            self.pending.extend((rows > 0).then(|| batch.slice(0, rows)));
        }
        self.release();
    }

    fn release(&mut self) {
        self.bytes = 0;
        match self.reservation.consumer().can_spill() {
            true => drop(self.reservation.free()),
            false => self.reservation = spill::reservation("window", &self.context),
        }
    }

    /// Never an empty batch.
    async fn read(&mut self) -> Result<Option<RecordBatch>> {
        while let Some(input) = self.inputs.last_mut() {
            match input.try_next().await? {
                Some(batch) if batch.num_rows() > 0 => return Ok(Some(batch)),
                Some(_) => {}
                None => drop(self.inputs.pop()),
            }
        }
        Ok(None)
    }

    /// Gives the number of pending rows before the cut, or `None` if memory is refused.
    async fn read_to_a_cut(&mut self, needs: Needs, most_rows: usize) -> Result<Option<usize>> {
        let mut rows: usize = self.pending.iter().map(RecordBatch::num_rows).sum();
        let enough = (self.done + needs.neighbours).saturating_add(most_rows);
        while rows < enough
            && let Some(batch) = self.read().await?
        {
            let cut = self.last_cut(&batch, needs)?;
            if cut > 0 {
                self.pending.push(batch);
                return Ok(Some(rows + cut));
            }
            let (batch, bytes) = without_slack(&batch)?;
            (rows, self.bytes) = (rows + batch.num_rows(), self.bytes + bytes + needs.bytes_per_row * batch.num_rows());
            self.pending.push(batch);
            if self.reservation.try_resize(self.bytes).is_err() {
                return Ok(None);
            }
        }
        Ok(Some(rows))
    }

    /// Zero if there is none.
    fn last_cut(&self, batch: &RecordBatch, needs: Needs) -> Result<usize> {
        let latest = batch.num_rows().saturating_sub(needs.neighbours);
        if needs.together == Together::Nothing {
            return Ok(latest);
        }
        let runs = runs(&self.keys.of(needs.together), &batch.slice(0, latest))?;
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
