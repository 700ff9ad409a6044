//! Runs a chain of operators on [encoded columns](holdfast_columns).
//!
//! A plan's types stay as they are, and `execute` always gives plain batches. An operator that can do with less calls
//! [`execute`] here instead. Scans, probes, projections, filters and unions then hand on codes and narrow numbers, and ask
//! the same of their inputs. Any other operator ends the chain, and so never meets an encoded column.

mod choice;
mod expressions;
mod hashing;
mod narrow;

use std::sync::Arc;

use datafusion::arrow::array::{Array, ArrayRef, RecordBatch};
use datafusion::arrow::datatypes::SchemaRef;
use datafusion::common::cast::as_boolean_array;
use datafusion::common::{Result, ScalarValue};
use datafusion::execution::TaskContext;
use datafusion::physical_expr::expressions::Literal;
use datafusion::physical_plan::ExecutionPlan;
use datafusion::physical_plan::filter::FilterExec;
use datafusion::physical_plan::projection::ProjectionExec;
use futures::{StreamExt, TryStreamExt, future};
use holdfast_columns::{Selection, coded, encoded_batch, plain, plain_batch};
use holdfast_plan::template::{Exec, Expr};
use holdfast_protocol::Optimization;
use holdfast_scan::ScanExec;

pub use self::expressions::Expressions;
pub use self::hashing::HashedTexts;
use crate::batches::{Batches, set_rows};
use crate::hash_join::ProbeExec;
use crate::stand_in::{self, StandIn};
use crate::union::ConcatExec;

/// What the reader of some batches can take.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Form {
    Plain,
    /// Each column may be encoded or plain. Its rows may keep far more memory alive than they take themselves.
    Encoded,
}

impl Form {
    /// Gives batches that may be encoded in this form.
    pub fn of(self, batches: Batches, schema: SchemaRef) -> Batches {
        match self {
            Self::Plain => batches.map(move |batch| Ok(plain_batch(batch?, &schema)?)).boxed(),
            Self::Encoded => batches,
        }
    }
}

/// The operator's rows. They and their order are the same in either form.
pub fn execute(operator: &Exec, context: Arc<TaskContext>, form: Form) -> Result<Batches> {
    if form == Form::Plain || !Optimization::EncodedColumns.is_enabled() {
        Ok(operator.execute(0, context)?.boxed())
    } else if let Some(stand_in) = operator.downcast_ref::<StandIn>() {
        stand_in.run(context, form)
    } else if let Some(scan) = operator.downcast_ref::<ScanExec>() {
        Ok(scan.encoded().execute(0, context)?.boxed())
    } else if let Some(probe) = operator.downcast_ref::<ProbeExec>() {
        probe.run(context, form)
    } else if let Some(union) = operator.downcast_ref::<ConcatExec>() {
        Ok(union.run(context, form))
    } else if let Some(projection) = operator.downcast_ref::<ProjectionExec>() {
        project(projection, context)
    } else if let Some(filter) = operator.downcast_ref::<FilterExec>().filter(|filter| filter.fetch().is_none()) {
        select(filter, context)
    } else {
        execute(operator, context, Form::Plain)
    }
}

/// Runs `input` on encoded columns, and makes their values last. It is for a reader that keeps no batch as it comes.
pub fn decoded(input: Exec) -> Exec {
    stand_in::around(input, |input, context, form| Ok(form.of(execute(input, context, Form::Encoded)?, input.schema())))
}

fn project(projection: &ProjectionExec, context: Arc<TaskContext>) -> Result<Batches> {
    let (input, exprs) = (projection.input(), Vec::from_iter(projection.expr().iter().map(|it| Arc::clone(&it.expr))));
    // A constant text, as names a branch of a union, is a dictionary of one value.
    let text = |expr: &Expr| match expr.downcast_ref::<Literal>()?.value() {
        text @ ScalarValue::Utf8View(_) => text.to_array().ok(),
        _ => None,
    };
    let texts = Vec::from_iter(exprs.iter().map(text));
    let mut expressions = Expressions::new(exprs, input.schema(), &context);
    let project = move |batch: Result<RecordBatch>| {
        let batch = batch?;
        let mut values = expressions.over(&batch)?;
        let column = |(expr, text): (usize, &Option<ArrayRef>)| match text {
            Some(text) => Ok(coded(vec![0; batch.num_rows()].into(), Arc::clone(text))),
            None => values.of(expr),
        };
        Ok(encoded_batch(texts.iter().enumerate().map(column).collect::<Result<_>>()?, batch.num_rows())?)
    };
    Ok(execute(input, context, Form::Encoded)?.map(project).boxed())
}

fn select(filter: &FilterExec, context: Arc<TaskContext>) -> Result<Batches> {
    let (input, kept) = (filter.input(), filter.projection().clone());
    let mut predicate = Expressions::new(vec![Arc::clone(filter.predicate())], input.schema(), &context);
    let select = move |batch: Result<RecordBatch>| {
        let batch = batch?;
        let verdicts = plain(&predicate.over(&batch)?.of(0)?)?;
        let verdicts = as_boolean_array(&verdicts)?;
        let passed = verdicts.nulls().map_or_else(|| verdicts.values().clone(), |it| verdicts.values() & it.inner());
        let batch = if let Some(kept) = &kept { batch.project(kept)? } else { batch };
        let count = passed.count_set_bits();
        if count == batch.num_rows() {
            return Ok(batch);
        }
        let mut selection = Selection::new(set_rows(&passed).into());
        Ok(encoded_batch(batch.columns().iter().map(|column| selection.of(column)).collect(), count)?)
    };
    let batches = execute(input, context, Form::Encoded)?.map(select);
    Ok(batches.try_filter(|batch| future::ready(batch.num_rows() > 0)).boxed())
}
