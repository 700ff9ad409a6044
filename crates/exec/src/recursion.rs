//! `WITH RECURSIVE`. DataFusion runs the rounds, and the duplicates of a `UNION` are dropped here, on their way to it.
//!
//! Its own way to drop them takes new groups to be numbered in the order of their rows. They are not when hashes collide.

use std::sync::Arc;

use datafusion::arrow::array::{BooleanArray, RecordBatch};
use datafusion::arrow::compute::filter_record_batch;
use datafusion::arrow::datatypes::SchemaRef;
use datafusion::common::Result;
use datafusion::execution::TaskContext;
use datafusion::execution::memory_pool::{MemoryConsumer, MemoryReservation};
use datafusion::physical_plan::recursive_query::RecursiveQueryExec;
use futures::StreamExt;
use holdfast_plan::template::Exec;
use parking_lot::Mutex;

use super::aggregate::keys::{self, Keys};
use super::batches::Batches;
use super::stand_in;
use super::union::ConcatExec;

pub fn of(name: &str, schema: SchemaRef, seed: Exec, step: Exec, distinct: bool) -> Result<Exec> {
    let [seed, step] = if distinct { without_duplicates(&schema, seed, step) } else { [seed, step] };
    Ok(Arc::new(RecursiveQueryExec::try_new(name.to_owned(), schema, seed, step, false)?))
}

/// The seed and the step, of which each gives only rows that neither has given before.
fn without_duplicates(schema: &SchemaRef, seed: Exec, step: Exec) -> [Exec; 2] {
    let [seed, step] = [seed, step].map(|term| Arc::new(ConcatExec::new(Arc::clone(schema), vec![term])));
    let of_step = Arc::new(Mutex::new(None));
    let of_seed = Arc::clone(&of_step);
    let seed = stand_in::over(seed, move |seed, context| {
        // A recursion within the step of another starts afresh in each of that one's rounds.
        *of_seed.lock() = Some(SeenRows::new(&seed.schema(), &context)?);
        new_rows(seed, Arc::clone(&of_seed), context)
    });
    [seed, stand_in::over(step, move |step, context| new_rows(step, Arc::clone(&of_step), context))]
}

fn new_rows(term: &Exec, seen: Arc<Mutex<Option<SeenRows>>>, context: Arc<TaskContext>) -> Result<Batches> {
    let keep_new = move |batch: Result<_>| seen.lock().as_mut().expect("the seed runs first").keep_new(&batch?);
    Ok(term.execute(0, context)?.map(keep_new).boxed())
}

struct SeenRows {
    keys: Box<dyn Keys>,
    reservation: MemoryReservation,
}

impl SeenRows {
    fn new(schema: &SchemaRef, context: &TaskContext) -> Result<Self> {
        let reservation = MemoryConsumer::new("rows of a recursive UNION").register(context.memory_pool());
        Ok(Self { keys: keys::new(schema.fields())?, reservation })
    }

    fn keep_new(&mut self, batch: &RecordBatch) -> Result<RecordBatch> {
        let (known, mut groups) = (self.keys.len(), Vec::new());
        self.keys.intern(batch.columns(), batch.num_rows(), &mut groups)?;
        self.reservation.try_resize(self.keys.bytes())?;
        let mut is_unseen = vec![true; self.keys.len() - known];
        let is_first = |group: &usize| group.checked_sub(known).is_some_and(|new| std::mem::take(&mut is_unseen[new]));
        Ok(filter_record_batch(batch, &BooleanArray::from(Vec::from_iter(groups.iter().map(is_first))))?)
    }
}
