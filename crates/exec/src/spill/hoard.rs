//! Batches that an operator keeps in memory, with the reservation that covers them.

use std::collections::VecDeque;
use std::sync::Arc;

use datafusion::arrow::array::{ArrayRef, RecordBatch, RecordBatchOptions, new_empty_array};
use datafusion::arrow::compute::concat;
use datafusion::arrow::datatypes::SchemaRef;
use datafusion::common::{Result, resources_err};
use datafusion::execution::memory_pool::{MemoryConsumer, MemoryPool, MemoryReservation};
use futures::{StreamExt, TryStreamExt, stream};
use holdfast_shuffle::without_slack;

use crate::batches::Batches;
use crate::broadcast::Charged;

/// The offsets of strings and lists have 32 bits, and what is done with all the rows at once does not yield.
const MOST_BYTES: usize = 1 << 30;
/// While the batches are joined, one column is there twice.
const COLUMN_BYTES_PER_ROW: usize = 16;

pub struct Hoard {
    schema: SchemaRef,
    /// Each with its size.
    batches: VecDeque<(RecordBatch, usize)>,
    bytes: usize,
    rows: usize,
    /// What the operator will need for so many bytes in so many rows, besides the rows themselves.
    needs: fn(usize, usize) -> usize,
    reservation: MemoryReservation,
}

impl Hoard {
    pub fn new(schema: SchemaRef, reservation: MemoryReservation, needs: fn(usize, usize) -> usize) -> Self {
        Self { schema, batches: VecDeque::new(), bytes: 0, rows: 0, needs, reservation }
    }

    /// For a side that is held whole. It may take memory that other tasks are not using.
    pub fn of_join_side(schema: SchemaRef, pool: &Arc<dyn MemoryPool>) -> Self {
        Self::new(schema, MemoryConsumer::new("rows of a join").register(pool), |_, _| 0)
    }

    pub fn is_empty(&self) -> bool {
        self.batches.is_empty()
    }

    /// Takes batches until there are no more, or until memory is refused, which the inner error tells. Even then it has
    /// all that it took.
    pub async fn fill(&mut self, input: &mut Batches) -> Result<Result<()>> {
        while let Some(batch) = input.try_next().await? {
            if batch.num_rows() == 0 {
                continue;
            }
            let (batch, bytes) = without_slack(&batch)?;
            (self.bytes, self.rows) = (self.bytes + bytes, self.rows + batch.num_rows());
            self.batches.push_back((batch, bytes));
            let all = self.bytes + (self.needs)(self.bytes, self.rows).max(self.rows * COLUMN_BYTES_PER_ROW);
            if self.bytes > MOST_BYTES && self.reservation.consumer().can_spill() {
                return Ok(resources_err!("there are too many rows for one batch"));
            }
            if let Err(refusal) = self.reservation.try_resize(all) {
                return Ok(Err(refusal));
            }
        }
        Ok(Ok(()))
    }

    /// All the rows as one batch. The reservation still covers what the operator needs for them.
    pub fn joined(self) -> Result<Charged<RecordBatch>> {
        let batches = self.batches.into_iter().map(|(batch, _)| batch);
        Ok(Charged { value: joined(self.schema, batches)?, reservation: self.reservation })
    }

    /// The same, for an operator that will reserve what it needs by itself.
    pub fn into_rows(self) -> Result<Arc<Charged<RecordBatch>>> {
        let bytes = self.bytes;
        let rows = self.joined()?;
        rows.reservation.resize(bytes);
        Ok(Arc::new(rows))
    }

    /// Hands the batches on, and gives back the memory of each as it goes.
    pub fn into_stream(self) -> Batches {
        let Self { batches, bytes, reservation, .. } = self;
        reservation.resize(bytes);
        let hand_on = move |(batch, bytes)| {
            reservation.shrink(bytes);
            Ok(batch)
        };
        stream::iter(batches).map(hand_on).boxed()
    }
}

/// Column by column, each being freed before the next is copied.
pub fn joined(schema: SchemaRef, batches: impl Iterator<Item = RecordBatch>) -> Result<RecordBatch> {
    let (mut parts, mut rows): (Vec<Vec<ArrayRef>>, _) = (vec![Vec::new(); schema.fields().len()], 0);
    for batch in batches {
        rows += batch.num_rows();
        parts.iter_mut().zip(batch.columns()).for_each(|(parts, part)| parts.push(Arc::clone(part)));
    }
    let columns = parts.into_iter().zip(schema.fields()).map(|(parts, field)| match parts.is_empty() {
        true => Ok(new_empty_array(field.data_type())),
        false => concat(&parts.iter().map(AsRef::as_ref).collect::<Vec<_>>()),
    });
    let columns = columns.collect::<Result<_, _>>()?;
    Ok(RecordBatch::try_new_with_options(schema, columns, &RecordBatchOptions::new().with_row_count(Some(rows)))?)
}
