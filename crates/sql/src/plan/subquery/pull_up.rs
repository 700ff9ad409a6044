//! Lifts correlated conditions out of a subquery, where that leaves nothing correlated behind.

use std::sync::Arc;

use datafusion::common::tree_node::TreeNode;
use datafusion::common::{Column, Result};
use datafusion::logical_expr::utils::{conjunction, split_conjunction};
use datafusion::logical_expr::{
    Aggregate, BinaryExpr, Expr, Join, JoinType, LogicalPlan, Operator, Projection, binary_expr,
};
use holdfast_functions::failure::is_risky;
use holdfast_functions::ops::is_trivial;
use itertools::Itertools;

use super::MarkJoin;
use super::deferred::fails_by_its_row;
use super::outer::Correlation;
use crate::plan::{ColumnIds, build};

/// For any outer row, the subquery's rows are those of `plan` that meet the conditions.
pub struct Pulled {
    pub plan: LogicalPlan,
    pub conditions: Vec<Expr>,
}

/// Whether the subquery computes something that may fail, from rows that its correlated conditions have picked. Were those
/// lifted, it would be computed for all rows. A condition counts beneath an aggregate, where it cannot be `deferred`.
pub fn would_meet_other_rows(subquery: &LogicalPlan, correlation: &Correlation) -> Result<bool> {
    let is_risky_filter = |node: &LogicalPlan| match node {
        LogicalPlan::Filter(filter) => Ok(fails_by_its_row(&filter.predicate)? && correlation.is_in_plan(node)?),
        _ => Ok(false),
    };
    let is_exposed = |node: &LogicalPlan| {
        if matches!(node, LogicalPlan::Aggregate(_)) && node.exists(is_risky_filter)? {
            return Ok(true);
        }
        let computes = matches!(node, LogicalPlan::Projection(_) | LogicalPlan::Aggregate(_));
        Ok(computes && node.expressions().iter().any(is_risky) && correlation.is_in_plan(node)?)
    };
    subquery.exists(is_exposed)
}

/// Whether the subquery does nothing with the outer columns but equate them, as they are, with something of its own.
pub fn only_equates_columns(subquery: &LogicalPlan, correlation: &Correlation) -> Result<bool> {
    let is_plain = |conjunct: &Expr| {
        !correlation.is_in(conjunct)
            || as_equality(conjunct.clone(), correlation).is_some_and(|(_, _, outer)| is_trivial(&outer))
    };
    Ok(!subquery.exists(|node| Ok(!node.expressions().iter().flat_map(split_conjunction).all(is_plain)))?)
}

pub fn pull_up(plan: &LogicalPlan, correlation: &Correlation, ids: &mut ColumnIds) -> Result<Option<Pulled>> {
    if !correlation.is_in_plan(plan)? {
        return Ok(Some(Pulled { plan: plan.clone(), conditions: Vec::new() }));
    }
    let is_correlated_itself = plan.expressions().iter().any(|expr| correlation.is_in(expr));
    match plan {
        LogicalPlan::Filter(filter) => {
            let Some(mut input) = pull_up(&filter.input, correlation, ids)? else { return Ok(None) };
            let staying = lift(Some(&filter.predicate), correlation, &mut input.conditions);
            Ok(Some(Pulled { plan: build::filter(input.plan, staying)?, ..input }))
        }
        LogicalPlan::Join(join) if join.on.is_empty() => through_join(join, is_correlated_itself, correlation, ids),
        _ if is_correlated_itself => Ok(None),
        LogicalPlan::Sort(sort) if sort.fetch.is_none() => pull_up(&sort.input, correlation, ids),
        LogicalPlan::Projection(projection) => {
            let Some(input) = pull_up(&projection.input, correlation, ids)? else { return Ok(None) };
            let (given, read) = (projection.schema.columns(), columns_in(&input.conditions));
            let more = read.into_iter().filter(|column| !given.contains(column)).map(Expr::Column);
            let exprs = projection.expr.iter().cloned().chain(more).collect();
            Ok(Some(Pulled {
                plan: LogicalPlan::Projection(Projection::try_new(exprs, Arc::new(input.plan))?),
                ..input
            }))
        }
        LogicalPlan::Aggregate(aggregate) if matches!(aggregate.group_expr[..], [Expr::Column(_), ..]) => {
            through_aggregate(aggregate, correlation, ids)
        }
        _ => match MarkJoin::of(plan) {
            Some(join) if !correlation.is_in_plan(&join.right)? => {
                let Some(left) = pull_up(&join.left, correlation, ids)? else { return Ok(None) };
                let MarkJoin { right, condition, test, mark, .. } = join.clone();
                Ok(Some(Pulled { plan: MarkJoin::plan(left.plan, right, condition, test, mark)?, ..left }))
            }
            _ => Ok(None),
        },
    }
}

/// Groups by the inner side of each condition as well, which is the same only if all are equalities. An aggregate
/// without keys loses the row that it has for no input, which the caller must put back.
pub fn through_aggregate(
    aggregate: &Aggregate,
    correlation: &Correlation,
    ids: &mut ColumnIds,
) -> Result<Option<Pulled>> {
    if aggregate.aggr_expr.iter().any(|function| correlation.is_in(function)) {
        return Ok(None);
    }
    let Some(input) = pull_up(&aggregate.input, correlation, ids)? else { return Ok(None) };
    let (mut keys, mut computed, mut conditions) = (aggregate.group_expr.clone(), Vec::new(), Vec::new());
    for condition in input.conditions {
        if !condition.any_column_refs() {
            conditions.push(condition);
            continue;
        }
        let Some((inner, op, outer)) = as_equality(condition, correlation) else { return Ok(None) };
        let key = match inner {
            Expr::Column(_) => inner,
            _ => Expr::Column(computed.push_mut((ids.fresh("key"), inner)).0.clone()),
        };
        conditions.push(binary_expr(outer, op, key.clone()));
        keys.push(key);
    }
    let input = Arc::new(build::extend(input.plan, computed)?);
    let grouped = Aggregate::try_new(input, keys.into_iter().unique().collect(), aggregate.aggr_expr.clone())?;
    Ok(Some(Pulled { plan: LogicalPlan::Aggregate(grouped), conditions }))
}

/// The inner side, the operator and the outer side.
fn as_equality(condition: Expr, correlation: &Correlation) -> Option<(Expr, Operator, Expr)> {
    let Expr::BinaryExpr(BinaryExpr { left, op: op @ (Operator::Eq | Operator::IsNotDistinctFrom), right }) = condition
    else {
        return None;
    };
    let (inner, outer) = if correlation.is_in(&left) { (*right, *left) } else { (*left, *right) };
    let is_separate = !correlation.is_in(&inner) && !outer.any_column_refs();
    (is_separate && !inner.is_volatile() && !outer.is_volatile()).then_some((inner, op, outer))
}

fn through_join(
    join: &Join,
    is_correlated_itself: bool,
    correlation: &Correlation,
    ids: &mut ColumnIds,
) -> Result<Option<Pulled>> {
    // A condition may move above a join only from a side that the join never pads with NULLs.
    let is_liftable = match join.join_type {
        JoinType::Inner => true,
        JoinType::Left | JoinType::LeftSemi | JoinType::LeftAnti => {
            !is_correlated_itself && !correlation.is_in_plan(&join.right)?
        }
        JoinType::Right => !is_correlated_itself && !correlation.is_in_plan(&join.left)?,
        _ => false,
    };
    if !is_liftable {
        return Ok(None);
    }
    let sides = (pull_up(&join.left, correlation, ids)?, pull_up(&join.right, correlation, ids)?);
    let (Some(left), Some(right)) = sides else { return Ok(None) };
    let mut conditions = [left.conditions, right.conditions].concat();
    let staying = lift(join.filter.as_ref(), correlation, &mut conditions);
    Ok(Some(Pulled { plan: build::join(left.plan, right.plan, join.join_type, staying)?, conditions }))
}

/// Moves the correlated conjuncts to `lifted`, and gives the others.
fn lift(predicate: Option<&Expr>, correlation: &Correlation, lifted: &mut Vec<Expr>) -> Option<Expr> {
    let conjuncts = predicate.into_iter().flat_map(split_conjunction).cloned();
    let (correlated, staying): (Vec<_>, Vec<_>) = conjuncts.partition(|conjunct| correlation.is_in(conjunct));
    lifted.extend(correlated);
    conjunction(staying)
}

/// In a fixed order, so that one query always gets one plan.
pub fn columns_in<'a>(exprs: impl IntoIterator<Item = &'a Expr>) -> Vec<Column> {
    exprs.into_iter().flat_map(Expr::column_refs).sorted().dedup().cloned().collect()
}
