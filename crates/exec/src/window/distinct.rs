//! Aggregates with `DISTINCT` over frames that reach an end of their partition, for any number of distinct values.
//!
//! If such a frame holds a value at all, it holds the row with that value which is nearest to that end. So the call is
//! the same as one without `DISTINCT` over only those rows, and a sort finds them.

use std::sync::Arc;

use datafusion::arrow::array::{Array, ArrayRef, AsArray, BooleanArray, RecordBatch, UInt64Array};
use datafusion::arrow::compute::{SortOptions, concat_batches};
use datafusion::arrow::datatypes::{DataType, Field, Schema, SchemaRef};
use datafusion::common::{Result, internal_datafusion_err};
use datafusion::logical_expr::WindowFrame;
use datafusion::physical_expr::aggregate::{AggregateExprBuilder, AggregateFunctionExpr};
use datafusion::physical_expr::expressions::{Column, lit};
use datafusion::physical_expr::{LexOrdering, PhysicalSortExpr};
use datafusion::physical_plan::sorts::sort::SortExec;
use futures::{StreamExt, TryStreamExt, future};
use holdfast_functions::aggregate::is_distinct_by_bits;
use holdfast_plan::template::{Exec, Expr};
use itertools::chain;

use super::chunk::runs;
use crate::stand_in::take_over;
use crate::{leaf, sort};

/// The columns that the calls of one window want beside their input. The first is the number of the row.
#[derive(Default)]
pub struct FirstRows(Vec<Mark>);

/// Is true for one of the wanted rows of a partition with each value.
#[derive(Clone)]
struct Mark {
    values: Vec<Expr>,
    wanted: Expr,
    /// Whether that is the last, and not the first.
    is_last: bool,
}

impl FirstRows {
    /// An equal call without `DISTINCT` and its `FILTER`, if there is one.
    pub fn without_distinct(
        &mut self,
        function: &AggregateFunctionExpr,
        filter: Option<&Expr>,
        frame: &WindowFrame,
        input: &Schema,
    ) -> Option<(AggregateFunctionExpr, Expr)> {
        let (values, is_last) = (function.expressions(), !frame.start_bound.is_unbounded());
        let types = values.iter().map(|value| value.data_type(input).ok()).collect::<Option<Vec<_>>>()?;
        if !function.is_distinct()
            || (is_last && !frame.end_bound.is_unbounded())
            || !is_distinct_by_bits(function.fun(), &types)
        {
            return None;
        }
        let plain = AggregateExprBuilder::new(Arc::new(function.fun().clone()), values.clone());
        let plain = plain.schema(Arc::new(input.clone())).alias(function.name()).build().ok()?;
        self.0.push(Mark { values, wanted: filter.cloned().unwrap_or_else(|| lit(true)), is_last });
        Some((plain, column(input.fields().len() + self.0.len())))
    }

    /// The rows in the same order, with the further columns.
    pub fn add_to(&self, input: &Exec, partition: &[Expr]) -> Result<Exec> {
        if self.0.is_empty() {
            return Ok(Arc::clone(input));
        }
        let number = column(input.schema().fields().len());
        let mut rows = with_column(Arc::clone(input), DataType::UInt64, 0, |next, batch| {
            let first = std::mem::replace(next, *next + batch.num_rows() as u64);
            Ok(Arc::new(UInt64Array::from_iter_values(first..*next)))
        })?;
        for Mark { values, wanted, is_last } in self.0.iter().cloned() {
            let keys = Vec::from_iter(chain![partition.iter().cloned(), [Arc::clone(&wanted)], values]);
            let by_value = sorted(rows, &keys, &number, is_last)?;
            rows = with_column(by_value, DataType::Boolean, None, move |before, batch| {
                firsts(&keys, &wanted, before.replace(batch.slice(batch.num_rows() - 1, 1)), batch)
            })?;
        }
        sorted(rows, &[], &number, false)
    }
}

/// Whether each row is wanted, and has other keys than the row before it.
fn firsts(keys: &[Expr], wanted: &Expr, before: Option<RecordBatch>, batch: &RecordBatch) -> Result<ArrayRef> {
    let rows = concat_batches(batch.schema_ref(), before.iter().chain([batch]))?;
    let wanted = wanted.evaluate(&rows)?.into_array(rows.num_rows())?;
    let mut marks = vec![false; rows.num_rows()];
    for run in runs(keys, &rows)? {
        marks[run.start] = wanted.is_valid(run.start) && wanted.as_boolean().value(run.start);
    }
    Ok(Arc::new(BooleanArray::from(marks.split_off(rows.num_rows() - batch.num_rows()))))
}

fn column(place: usize) -> Expr {
    Arc::new(Column::new(&name(place), place))
}

fn name(place: usize) -> String {
    format!("column {place}")
}

fn sorted(rows: Exec, keys: &[Expr], number: &Expr, descending: bool) -> Result<Exec> {
    let last = PhysicalSortExpr::new(Arc::clone(number), SortOptions { descending, nulls_first: false });
    let order = LexOrdering::new(keys.iter().cloned().map(PhysicalSortExpr::new_default).chain([last]));
    let order = order.ok_or_else(|| internal_datafusion_err!("a sort has no keys"))?;
    take_over(Arc::new(SortExec::new(order, rows)), &[sort::stand_in])
}

/// `compute` is given each batch that has rows, and what it remembers, which is `first` to begin with.
fn with_column<T: Clone + Send + Sync + 'static>(
    input: Exec,
    data_type: DataType,
    first: T,
    compute: impl Fn(&mut T, &RecordBatch) -> Result<ArrayRef> + Clone + Send + Sync + 'static,
) -> Result<Exec> {
    let mut fields = input.schema().fields().to_vec();
    fields.push(Arc::new(Field::new(name(fields.len()), data_type, false)));
    let schema = SchemaRef::new(Schema::new(fields));
    leaf::from_fn(Arc::clone(&schema), move |context| {
        let (schema, compute, mut memory) = (Arc::clone(&schema), compute.clone(), first.clone());
        let widen = move |batch: Result<RecordBatch>| {
            let batch = batch?;
            let columns = chain![batch.columns().iter().cloned(), [compute(&mut memory, &batch)?]];
            Ok(RecordBatch::try_new(Arc::clone(&schema), columns.collect())?)
        };
        Ok(input.execute(0, context)?.try_filter(|batch| future::ready(batch.num_rows() > 0)).map(widen).boxed())
    })
}
