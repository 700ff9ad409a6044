//! `UNNEST`: a row for each element of the longest of some lists, with NULLs beyond the ends of the others.
//!
//! DataFusion's operator makes several calls through a trait for each element, and never cuts one row's list into batches.

use std::sync::Arc;

use datafusion::arrow::array::{Array, ArrayRef, AsArray, ListArray, RecordBatch, UInt32Array, new_null_array};
use datafusion::arrow::buffer::{BooleanBuffer, NullBuffer};
use datafusion::arrow::compute::take;
use datafusion::arrow::datatypes::{DataType, SchemaRef};
use datafusion::common::{NullHandling, Result};
use datafusion::physical_plan::unnest::{ListUnnest, UnnestExec};
use futures::{StreamExt, TryStreamExt, stream};
use holdfast_plan::template::Exec;

use crate::batches::BATCH_ROWS;
use crate::stand_in::{Run, counted};

pub fn stand_in(operator: &Exec) -> Option<Run> {
    let unnest = operator.downcast_ref::<UnnestExec>().filter(|it| it.struct_column_indices().is_empty())?;
    let least_rows = match unnest.options().null_handling {
        NullHandling::Drop => 0,
        NullHandling::PreserveAndExpandEmpty => 1,
        NullHandling::Preserve => return None,
    };
    let input = unnest.input().schema();
    let position = |&ListUnnest { index_in_input_schema: position, depth }| {
        (depth == 1 && matches!(input.field(position).data_type(), DataType::List(_))).then_some(position)
    };
    let lists: Arc<[usize]> = unnest.list_column_indices().iter().map(position).collect::<Option<_>>()?;
    Some(Arc::new(move |operator, context| {
        let (schema, lists) = (operator.schema(), Arc::clone(&lists));
        let expand =
            move |batch| stream::iter(Expansion::new(batch, Arc::clone(&lists), least_rows, Arc::clone(&schema)));
        Ok(operator.children()[0].execute(0, context)?.map_ok(expand).try_flatten().then(counted).boxed())
    }))
}

/// The batches that one batch of the input becomes.
struct Expansion {
    input: RecordBatch,
    /// The columns that are unnested.
    lists: Arc<[usize]>,
    schema: SchemaRef,
    /// How many rows each row becomes.
    counts: Vec<u32>,
    /// The next row, and the next position in its lists.
    next: (usize, u32),
}

impl Expansion {
    fn new(input: RecordBatch, lists: Arc<[usize]>, least_rows: u32, schema: SchemaRef) -> Self {
        let mut counts = vec![least_rows; input.num_rows()];
        for list in lists.iter().map(|position| input.column(*position).as_list()) {
            counts.iter_mut().enumerate().for_each(|(row, count)| *count = length(list, row).max(*count));
        }
        Self { input, lists, schema, counts, next: (0, 0) }
    }

    /// `rows` and `positions` say where each new row comes from.
    fn batch(&self, rows: &UInt32Array, positions: &[u32]) -> Result<RecordBatch> {
        let column = |(index, column): (usize, &ArrayRef)| match self.lists.contains(&index) {
            true => elements(column.as_list(), rows.values(), positions),
            false => Ok(take(column, rows, None)?),
        };
        let columns = self.input.columns().iter().enumerate().map(column).collect::<Result<_>>()?;
        Ok(RecordBatch::try_new(Arc::clone(&self.schema), columns)?)
    }
}

impl Iterator for Expansion {
    type Item = Result<RecordBatch>;

    fn next(&mut self) -> Option<Self::Item> {
        let (mut rows, mut positions) = (Vec::new(), Vec::new());
        while let (row, start) = self.next
            && row < self.counts.len()
            && rows.len() < BATCH_ROWS
        {
            let end = self.counts[row].min(start + (BATCH_ROWS - rows.len()) as u32);
            positions.extend(start..end);
            rows.resize(positions.len(), row as u32);
            self.next = if end == self.counts[row] { (row + 1, 0) } else { (row, end) };
        }
        (!rows.is_empty()).then(|| self.batch(&rows.into(), &positions))
    }
}

#[inline]
fn length(list: &ListArray, row: usize) -> u32 {
    if list.is_valid(row) { list.value_length(row) as u32 } else { 0 }
}

fn elements(list: &ListArray, rows: &[u32], positions: &[u32]) -> Result<ArrayRef> {
    let exists =
        NullBuffer::new(BooleanBuffer::collect_bool(rows.len(), |n| positions[n] < length(list, rows[n] as usize)));
    let index = |n: usize| list.value_offsets()[rows[n] as usize] as usize + positions[n] as usize;
    Ok(match list.values().len().checked_sub(1) {
        None => new_null_array(list.values().data_type(), rows.len()),
        Some(_) if exists.null_count() == 0 && index(rows.len() - 1) - index(0) == rows.len() - 1 => {
            list.values().slice(index(0), rows.len())
        }
        Some(last) => {
            let indices = (0..rows.len()).map(|n| index(n).min(last) as u32).collect();
            take(list.values(), &UInt32Array::new(indices, Some(exists)), None)?
        }
    })
}

#[cfg(test)]
mod tests {
    use datafusion::arrow::array::Int32Array;
    use datafusion::arrow::buffer::OffsetBuffer;
    use datafusion::arrow::compute::concat_batches;
    use datafusion::arrow::datatypes::{Field, Schema};
    use datafusion::common::UnnestOptions;
    use datafusion::datasource::memory::MemorySourceConfig;
    use datafusion::physical_plan::collect;
    use rand::prelude::*;
    use rand_chacha::ChaCha8Rng;

    use super::*;
    use crate::stand_in::in_place_of;

    /// A slice of lists, whose NULLs hide elements.
    fn lists(random: &mut ChaCha8Rng, rows: usize) -> ArrayRef {
        let (longest, valid_share) = (*[0, 1, 4, 3000].choose(random).unwrap(), *[1., 0.7].choose(random).unwrap());
        let offsets = OffsetBuffer::<i32>::from_lengths((0..=rows).map(|_| random.random_range(0..=longest)));
        let values = Int32Array::from_iter((0..offsets[rows + 1]).map(|value| (value % 5 > 0).then_some(value)));
        let nulls = (0..=rows).map(|_| random.random_bool(valid_share)).collect();
        let field = Field::new_list_field(DataType::Int32, true);
        Arc::new(ListArray::new(field.into(), offsets, Arc::new(values), Some(nulls)).slice(1, rows))
    }

    #[tokio::test]
    async fn the_rows_are_those_of_datafusions_operator() {
        let random = &mut ChaCha8Rng::seed_from_u64(1);
        let schema =
            Arc::new(Schema::new(["a", "n", "b"].map(|name| Field::new(name, DataType::Int32, true)).to_vec()));
        for nulls in [NullHandling::Drop, NullHandling::PreserveAndExpandEmpty].repeat(100) {
            let rows = random.random_range(0..20);
            let numbers = Arc::new(Int32Array::from_iter_values(0..rows as i32));
            let batch =
                RecordBatch::try_from_iter([("a", lists(random, rows)), ("n", numbers), ("b", lists(random, rows))])
                    .unwrap();
            let input = MemorySourceConfig::try_new_exec(&[vec![batch.clone(); 2]], batch.schema(), None).unwrap();
            let columns = [0, 2].map(|index_in_input_schema| ListUnnest { index_in_input_schema, depth: 1 }).into();
            let options = UnnestOptions::new().with_null_handling(nulls);
            let theirs: Exec = Arc::new(UnnestExec::new(input, columns, Vec::new(), schema.clone(), options).unwrap());
            let ours = in_place_of(theirs.clone(), stand_in(&theirs).unwrap());
            let run = async |plan| concat_batches(&schema, &collect(plan, Arc::default()).await.unwrap()).unwrap();
            assert_eq!(run(ours).await, run(theirs).await);
        }
    }
}
