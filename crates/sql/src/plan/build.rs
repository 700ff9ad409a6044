//! DataFusion's operators, built as they are given. Its own builder would look names up again and add casts and keys.

use std::sync::Arc;

use arrow::array::{RecordBatch, RecordBatchOptions};
use arrow::datatypes::Schema;
use datafusion::common::tree_node::{Transformed, TransformedResult, TreeNode};
use datafusion::common::{Column, DFSchema, NullEquality, Result, ScalarValue};
use datafusion::execution::context::ExecutionProps;
use datafusion::logical_expr::utils::{conjunction, split_conjunction};
use datafusion::logical_expr::{
    Aggregate, EmptyRelation, Expr, Filter, Join, JoinConstraint, JoinType, LogicalPlan, Projection, Union,
};
use datafusion::physical_expr::create_physical_expr;

use super::ColumnIds;
use crate::optimize::ExactExpr;

/// A column, and what it is computed from.
pub type Definition = (Column, Expr);

pub fn one_row() -> LogicalPlan {
    LogicalPlan::EmptyRelation(EmptyRelation { produce_one_row: true, schema: Arc::new(DFSchema::empty()) })
}

pub fn named(expr: Expr, name: Column) -> Expr {
    match expr {
        Expr::Column(column) if column == name => Expr::Column(column),
        expr => expr.alias_qualified(name.relation, name.name),
    }
}

/// Gives the columns that are `kept`, then the new ones.
pub fn project(input: LogicalPlan, kept: Vec<Column>, computed: Vec<Definition>) -> Result<LogicalPlan> {
    if computed.is_empty() && kept.len() == input.schema().fields().len() && kept == input.schema().columns() {
        return Ok(input);
    }
    let computed = computed.into_iter().map(|(name, expr)| named(expr, name));
    let exprs = kept.into_iter().map(Expr::Column).chain(computed).collect();
    Projection::try_new(exprs, Arc::new(input)).map(LogicalPlan::Projection)
}

pub fn extend(input: LogicalPlan, computed: Vec<Definition>) -> Result<LogicalPlan> {
    if computed.is_empty() {
        return Ok(input);
    }
    let kept = input.schema().columns();
    project(input, kept, computed)
}

pub fn filter(input: LogicalPlan, predicate: Option<Expr>) -> Result<LogicalPlan> {
    match predicate {
        Some(predicate) => Filter::try_new(predicate, Arc::new(input)).map(LogicalPlan::Filter),
        None => Ok(input),
    }
}

/// Filters by those parts of `predicate` that have not been `applied` beneath.
pub fn filter_but(input: LogicalPlan, predicate: &Expr, applied: &[Expr]) -> Result<LogicalPlan> {
    let is_applied =
        |part: &Expr| applied.iter().any(|it| it == part && ExactExpr::of(it.clone()) == ExactExpr::of(part.clone()));
    filter(input, conjunction(split_conjunction(predicate).into_iter().filter(|part| !is_applied(part)).cloned()))
}

/// The optimizer finds the keys in the condition.
pub fn join(left: LogicalPlan, right: LogicalPlan, kind: JoinType, condition: Option<Expr>) -> Result<LogicalPlan> {
    let (left, right, nulls) = (Arc::new(left), Arc::new(right), NullEquality::NullEqualsNothing);
    Join::try_new(left, right, Vec::new(), condition, kind, JoinConstraint::On, nulls, false).map(LogicalPlan::Join)
}

pub fn union(mut inputs: Vec<LogicalPlan>) -> Result<LogicalPlan> {
    match inputs.len() {
        1 => Ok(inputs.remove(0)),
        _ => Union::try_new(inputs.into_iter().map(Arc::new).collect()).map(LogicalPlan::Union),
    }
}

/// For plans that have the same columns, as the result has. A union alone would drop their qualifiers.
pub fn union_of_alike(inputs: Vec<LogicalPlan>, ids: &mut ColumnIds) -> Result<LogicalPlan> {
    let columns = inputs[0].schema().columns();
    let names: Vec<_> = columns.iter().map(|column| ids.fresh(&column.name)).collect();
    let rename = |plan, from: &[Column], to: &[Column]| {
        project(plan, Vec::new(), to.iter().cloned().zip(from.iter().cloned().map(Expr::Column)).collect())
    };
    let inputs = inputs.into_iter().map(|input| rename(input, &columns, &names)).collect::<Result<_>>()?;
    rename(union(inputs)?, &names, &columns)
}

/// `None` if the value depends on a row or on chance.
pub fn constant(expr: &Expr) -> Result<Option<ScalarValue>> {
    if let Expr::Literal(value, _) = expr {
        return Ok(Some(value.clone()));
    }
    if expr.any_column_refs() || expr.contains_outer() || expr.is_volatile() {
        return Ok(None);
    }
    let options = RecordBatchOptions::new().with_row_count(Some(1));
    let row = RecordBatch::try_new_with_options(Arc::new(Schema::empty()), Vec::new(), &options)?;
    let physical = create_physical_expr(expr, &DFSchema::empty(), &ExecutionProps::new(), &Default::default())?;
    ScalarValue::try_from_array(&physical.evaluate(&row)?.into_array(1)?, 0).map(Some)
}

pub fn aggregate(input: LogicalPlan, keys: Vec<Column>, functions: Vec<Expr>) -> Result<LogicalPlan> {
    let keys = keys.into_iter().map(Expr::Column).collect();
    Aggregate::try_new(Arc::new(input), keys, functions).map(LogicalPlan::Aggregate)
}

/// The new input must have the old one's columns.
pub fn with_first_input(plan: LogicalPlan, first: LogicalPlan) -> Result<LogicalPlan> {
    let mut first = Some(first);
    plan.map_children(|input| Ok(first.take().map_or_else(|| Transformed::no(input), Transformed::yes))).data()
}
