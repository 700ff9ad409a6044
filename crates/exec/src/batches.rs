//! What our operators have in common.

use std::ops::Range;
use std::sync::Arc;

use datafusion::arrow::array::{Array, ArrayRef, RecordBatch, RecordBatchOptions};
use datafusion::arrow::buffer::BooleanBuffer;
use datafusion::arrow::compute::{BatchCoalescer, CastOptions, cast_with_options};
use datafusion::arrow::datatypes::{DataType, SchemaRef};
use datafusion::common::Result;
use datafusion::physical_expr::EquivalenceProperties;
use datafusion::physical_plan::execution_plan::{Boundedness, EmissionType};
use datafusion::physical_plan::{Partitioning, PlanProperties};
use futures::stream::{self, BoxStream};
use futures::{StreamExt, TryStreamExt};
use holdfast_columns::plain_batch;

pub type Batches = BoxStream<'static, Result<RecordBatch>>;

pub const BATCH_ROWS: usize = 8192;

/// Below this many rows, the work that an operator does once for each batch starts to show.
const SMALL_BATCH_ROWS: usize = 512;
const SMALL_BATCH_BYTES: usize = 256 << 10;

/// One partition, and no promise of any order.
pub fn plain_properties(schema: SchemaRef) -> Arc<PlanProperties> {
    let (equivalences, one) = (EquivalenceProperties::new(schema), Partitioning::UnknownPartitioning(1));
    Arc::new(PlanProperties::new(equivalences, one, EmissionType::Incremental, Boundedness::Bounded))
}

/// Joins small batches together, and may let large ones overtake them. Only the large ones stay encoded.
pub fn coalesced(input: Batches, schema: SchemaRef) -> Batches {
    let small = BatchCoalescer::new(schema, 8 * SMALL_BATCH_ROWS);
    let batches = stream::try_unfold((input.fuse(), small), async |(mut input, mut small)| {
        while !small.has_completed_batch() {
            let batch = match input.try_next().await? {
                Some(batch) if batch.num_rows() < SMALL_BATCH_ROWS => Some(plain_batch(batch, &small.schema())?),
                other => other,
            };
            match batch {
                Some(batch) if !is_small(&batch) => return Ok(Some((batch, (input, small)))),
                Some(batch) => small.push_batch(batch)?,
                None => {
                    small.finish_buffered_batch()?;
                    break;
                }
            }
        }
        Ok(small.next_completed_batch().map(|batch| (batch, (input, small))))
    });
    batches.boxed()
}

/// One group's list or text can be many megabytes, and no memory pool would see those pile up.
fn is_small(batch: &RecordBatch) -> bool {
    let may_be_long = |column: &&ArrayRef| matches!(column.data_type(), DataType::List(_) | DataType::LargeUtf8);
    let bytes = || batch.columns().iter().filter(may_be_long).map(Array::get_buffer_memory_size).sum::<usize>();
    batch.num_rows() < SMALL_BATCH_ROWS && bytes() < SMALL_BATCH_BYTES
}

pub fn sliced(all: RecordBatch, batch_rows: usize) -> impl Iterator<Item = RecordBatch> {
    (0..all.num_rows()).step_by(batch_rows).map(move |start| all.slice(start, batch_rows.min(all.num_rows() - start)))
}

/// Gives a batch the names and the nullability of `schema`, inside nested types too.
pub fn conform(batch: RecordBatch, schema: &SchemaRef) -> Result<RecordBatch> {
    let strict = CastOptions { safe: false, ..CastOptions::default() };
    let columns = batch.columns().iter().zip(schema.fields()).map(|(column, field)| {
        if column.data_type() == field.data_type() {
            Ok(Arc::clone(column))
        } else {
            cast_with_options(column, field.data_type(), &strict)
        }
    });
    let options = RecordBatchOptions::new().with_row_count(Some(batch.num_rows()));
    Ok(RecordBatch::try_new_with_options(Arc::clone(schema), columns.collect::<Result<_, _>>()?, &options)?)
}

/// The numbers of the rows whose bits are set.
pub fn set_rows(bits: &BooleanBuffer) -> Vec<u32> {
    let mut rows = Vec::new();
    holdfast_scan::append_set_bits(bits, 0, &mut rows);
    rows
}

/// `test` holds for some start of the range, and for nothing after that.
pub fn first_not(Range { mut start, mut end }: Range<usize>, test: impl Fn(usize) -> bool) -> usize {
    while start < end {
        let middle = start.midpoint(end);
        (start, end) = if test(middle) { (middle + 1, end) } else { (start, middle) };
    }
    start
}
