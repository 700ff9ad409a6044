//! A held side that does not fit. Both sides go to the disk, and each piece of the held one meets all of the other.

use std::sync::Arc;

use datafusion::arrow::array::{BooleanBufferBuilder, RecordBatch};
use datafusion::common::Result;
use datafusion::execution::TaskContext;
use datafusion::execution::memory_pool::MemoryConsumer;

use crate::batches::Batches;
use crate::broadcast::Charged;
use crate::spill::{Hoard, Spilled, reservation};

/// For a held row's place among the points, its key range and its flags.
const BYTES_PER_ROW: usize = 48;

pub struct Pieces {
    context: Arc<TaskContext>,
    held: Spilled,
    unread: Batches,
    unread_rows: usize,
    streamed: Spilled,
    /// Which streamed rows some piece has matched, if those without a match are given too.
    matched: Option<Charged<BooleanBufferBuilder>>,
    /// The streamed rows that this piece is done with.
    passed_rows: usize,
}

impl Pieces {
    pub fn new([held, streamed]: [Spilled; 2], keeps_unmatched: bool, context: Arc<TaskContext>) -> Result<Self> {
        let none_matched = || -> Result<_> {
            let reservation = MemoryConsumer::new("matches of a join").register(context.memory_pool());
            reservation.try_grow(streamed.rows.div_ceil(8))?;
            let mut value = BooleanBufferBuilder::new(streamed.rows);
            value.append_n(streamed.rows, false);
            Ok(Charged { value, reservation })
        };
        let matched = keeps_unmatched.then(none_matched).transpose()?;
        Ok(Self { unread: held.read(), unread_rows: held.rows, held, streamed, matched, passed_rows: 0, context })
    }

    pub fn are_all_taken(&self) -> bool {
        self.unread_rows == 0
    }

    /// As many more held rows as fit, and the streamed side from its start.
    pub async fn take(&mut self) -> Result<(Arc<Charged<RecordBatch>>, Batches)> {
        let needs = |bytes, rows| bytes + rows * BYTES_PER_ROW;
        let mut hoard = Hoard::new(Arc::clone(&self.held.schema), reservation("rows of a join", &self.context), needs);
        // A refusal only ends the piece.
        _ = hoard.fill(&mut self.unread).await?;
        let piece = hoard.joined()?;
        (self.unread_rows, self.passed_rows) = (self.unread_rows - piece.value.num_rows(), 0);
        Ok((Arc::new(piece), self.streamed.read()))
    }

    /// Notes what this piece has matched of the next streamed rows. Leaves unmatched only those that no piece will match.
    pub fn settle(&mut self, matched_now: &mut [bool]) {
        let is_last = self.are_all_taken();
        let Some(Charged { value: ever, .. }) = &mut self.matched else { return };
        for (row, matched) in (self.passed_rows..).zip(&mut *matched_now) {
            ever.set_bit(row, *matched || ever.get_bit(row));
            *matched = ever.get_bit(row) || !is_last;
        }
        self.passed_rows += matched_now.len();
    }
}
