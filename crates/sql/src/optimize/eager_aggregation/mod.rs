//! Eager aggregation: partial aggregates before a join, and the final ones after it.
//!
//! To total sales by a customer's name and address, first total them by the customer's key. The join, and the
//! grouping by all those strings, then see a row for each customer instead of one for each sale. It is right whether
//! or not the key is unique: a partial total that joins twice is counted twice, as its rows would have been.

mod partials;

use std::sync::Arc;

use datafusion::common::tree_node::{Transformed, TransformedResult, TreeNode};
use datafusion::common::{Column, DFSchema, ExprSchema, Result};
use datafusion::logical_expr::{Aggregate, Expr, Join, JoinType, LogicalPlan};
use holdfast_functions::Type;
use holdfast_protocol::Optimization;
use itertools::Itertools;

use crate::optimize::cardinality::{Estimate, column_index};
use crate::optimize::joins::{choose_sides, mirror};
pub use partials::Partials;

/// The step may be another stage to schedule, which fewer rows than this do not pay for.
const MIN_ROWS: f64 = 200_000.;
/// How many joined rows a partial total must stand for. Each task makes its own, so the real gain is less.
const MIN_REDUCTION: f64 = 8.;
/// A join that drops more of its input than this is better done first.
const MIN_JOINED_SHARE: f64 = 0.4;
/// The step pays if the join would attach this much to each row, or is large enough to be shuffled.
const WIDE_ROW_BYTES: f64 = 48.;
const MANY_ROWS: f64 = 1e6;

pub fn rewrite(plan: LogicalPlan) -> Result<LogicalPlan> {
    match &plan {
        LogicalPlan::Aggregate(aggregate) => {
            Ok(aggregate_early(aggregate)?.filter(|_| Optimization::EagerAggregation.fires()).unwrap_or(plan))
        }
        _ => Ok(plan),
    }
}

fn aggregate_early(aggregate: &Aggregate) -> Result<Option<LogicalPlan>> {
    let exprs = aggregate.group_expr.iter().chain(&aggregate.aggr_expr).cloned().collect();
    let Some((join, mut keys)) = over_join(&aggregate.input, exprs)? else { return Ok(None) };
    let functions = keys.split_off(aggregate.group_expr.len());
    let Some(partials) = Partials::of(&functions, &join.schema) else { return Ok(None) };
    for join in [join.clone(), mirror(join.clone())?] {
        if can_aggregate_right(&join, &partials)
            && let Some(join) = aggregate_right(join, &keys, &partials)?
        {
            // Two keys that were different columns may have turned out to be one expression, or to share a name.
            let merged = partials.merge(Arc::new(join), keys).ok();
            return merged.and_then(|merged| partials.finish(merged, &aggregate.schema)).transpose();
        }
    }
    Ok(None)
}

/// The join that `plan` is, beneath any projections, and `exprs` in terms of that join's columns.
fn over_join(plan: &LogicalPlan, exprs: Vec<Expr>) -> Result<Option<(&Join, Vec<Expr>)>> {
    let (input, definitions) = match plan {
        LogicalPlan::Join(join) => {
            let is_plain = matches!(join.join_type, JoinType::Inner | JoinType::Left | JoinType::Right);
            let conditions = join.on.iter().flat_map(|(left, right)| [left, right]).chain(&join.filter);
            let is_movable = !conditions.chain(&exprs).any(Expr::is_volatile);
            return Ok((is_plain && is_movable).then_some((join, exprs)));
        }
        LogicalPlan::Projection(projection) => (&projection.input, projection.expr.clone()),
        LogicalPlan::SubqueryAlias(alias) => {
            (&alias.input, alias.input.schema().columns().into_iter().map_into().collect())
        }
        _ => return Ok(None),
    };
    let substitute = |expr: Expr| match &expr {
        Expr::Column(column) => {
            Ok(Transformed::yes(definitions[plan.schema().index_of_column(column)?].clone().unalias()))
        }
        _ => Ok(Transformed::no(expr)),
    };
    over_join(input, exprs.into_iter().map(|expr| expr.transform_up(substitute).data()).try_collect()?)
}

fn can_aggregate_right(join: &Join, partials: &Partials) -> bool {
    partials.calls.iter().all(|call| {
        let exprs = call.params.args.iter().chain(call.params.filter.as_deref());
        let is_own = exprs.flat_map(Expr::column_refs).all(|column| join.right.schema().has_column(column));
        // A row that a left join pads with NULLs has no partial total, so it must have added nothing.
        is_own && (join.join_type != JoinType::Left || column_index(&call.params.args[0], &join.schema).is_some())
    })
}

/// The join with partial totals in place of its right input, if that pays.
fn aggregate_right(join: Join, keys: &[Expr], partials: &Partials) -> Result<Option<LogicalPlan>> {
    let used = join.on.iter().map(|(_, right)| right).chain(&join.filter).chain(keys);
    let columns = columns_of(used, join.right.schema());
    // Grouping would make one value of 0.0 and -0.0, which an expression above may tell apart.
    let has_floats = |column| {
        let ty = join.schema.data_type(column).ok().and_then(Type::from_arrow);
        ty.is_some_and(|ty| ty.contains(&Type::is_float))
    };
    if columns.is_empty() || columns.iter().any(has_floats) {
        return Ok(None);
    }
    let partial = partials.begin(Arc::clone(&join.right), columns.into_iter().map_into().collect())?;

    let (left, right) = (Estimate::of(&join.left), Estimate::of(&join.right));
    let joined_rows = Estimate::join(&join, &left, &right).rows;
    let totals = Estimate::over(&partial, vec![right.clone()]);
    let is_reduced = right.rows >= MIN_ROWS && right.rows.min(joined_rows) >= MIN_REDUCTION * totals.rows;
    let is_costly = left.row_bytes() >= WIDE_ROW_BYTES || left.rows >= MANY_ROWS;
    if !(is_reduced && is_costly && joined_rows >= MIN_JOINED_SHARE * right.rows) {
        return Ok(None);
    }

    let partial = Arc::new(rewrite(partial)?);
    let Join { left: kept, on, filter, join_type, join_constraint, null_equality, .. } = join;
    let join = Join::try_new(kept, partial, on, filter, join_type, join_constraint, null_equality, false)?;
    Ok(Some(choose_sides(join, vec![left, totals])?.plan))
}

/// The columns of `schema` that `exprs` use, in the schema's order.
fn columns_of<'a>(exprs: impl Iterator<Item = &'a Expr>, schema: &DFSchema) -> Vec<Column> {
    let indexes = exprs.flat_map(Expr::column_refs).filter_map(|column| schema.maybe_index_of_column(column));
    indexes.sorted().dedup().map(|index| Column::from(schema.qualified_field(index))).collect()
}
