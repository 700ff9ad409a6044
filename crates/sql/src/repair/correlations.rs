//! The conditions that tie a subquery to the query around it.
//!
//! To make a join, DataFusion passes their columns up through the subquery by name, and groups by them. So it takes
//! `a.k` and `b.k` for one column, and under `CAST(t AS date) = outer.day` it has a group for each moment of the day.

use std::sync::Arc;

use datafusion::common::config::ConfigOptions;
use datafusion::common::tree_node::{Transformed, TransformedResult, TreeNode, TreeNodeRecursion};
use datafusion::common::{Column, Result};
use datafusion::logical_expr::utils::{conjunction, split_conjunction_owned};
use datafusion::logical_expr::{BinaryExpr, Expr, Filter, LogicalPlan, LogicalPlanBuilder, Operator};
use datafusion::optimizer::AnalyzerRule;
use itertools::Itertools;

use super::subqueries::cannot_be_joined;

/// Computes the subquery's side of each such condition beforehand, under a name of its own, wherever that matters.
#[derive(Debug)]
pub struct NameCorrelatedKeys;

impl AnalyzerRule for NameCorrelatedKeys {
    fn name(&self) -> &str {
        "name_correlated_keys"
    }

    fn analyze(&self, plan: LogicalPlan, _config: &ConfigOptions) -> Result<LogicalPlan> {
        let mut named = 0;
        let rewrite = |plan: LogicalPlan| {
            plan.inputs().into_iter().try_for_each(refuse_repeated_groups)?;
            let LogicalPlan::Subquery(mut subquery) = plan else { return Ok(Transformed::no(plan)) };
            if subquery.outer_ref_columns.is_empty() {
                return Ok(Transformed::no(LogicalPlan::Subquery(subquery)));
            }
            let may_clash = may_clash(&subquery.subquery)?;
            let inner = Arc::unwrap_or_clone(subquery.subquery).transform_up(|operator| match operator {
                LogicalPlan::Filter(filter) if filter.predicate.contains_outer() => {
                    name_keys(filter, may_clash, &mut named)
                }
                other => Ok(Transformed::no(other)),
            })?;
            subquery.subquery = Arc::new(inner.data);
            Ok(Transformed::new_transformed(LogicalPlan::Subquery(subquery), inner.transformed))
        };
        plan.transform_up_with_subqueries(rewrite).data()
    }
}

/// Of each operator that has any.
fn correlations(plan: &LogicalPlan) -> Result<Vec<Vec<Expr>>> {
    let mut found = Vec::new();
    plan.apply(|operator| {
        if let LogicalPlan::Filter(filter) = operator
            && filter.predicate.contains_outer()
        {
            found.push(
                split_conjunction_owned(filter.predicate.clone()).into_iter().filter(Expr::contains_outer).collect(),
            );
        }
        Ok(TreeNodeRecursion::Continue)
    })?;
    Ok(found)
}

/// Whether a column that is passed up could meet another of its name.
fn may_clash(subquery: &LogicalPlan) -> Result<bool> {
    let columns_of =
        |conditions: &Vec<Expr>| conditions.iter().flat_map(Expr::column_refs).cloned().unique().collect_vec();
    let passed = correlations(subquery)?.iter().flat_map(columns_of).collect_vec();
    // Above a derived table, a column that comes from it goes by that table's name.
    let mut carriers = Vec::new();
    subquery.apply(|operator| {
        if let LogicalPlan::SubqueryAlias(table) = operator
            && !correlations(operator)?.is_empty()
        {
            carriers.push(Some(table.alias.clone()));
        }
        Ok(TreeNodeRecursion::Continue)
    })?;
    let clashes = |other: &Column| {
        let is_carried = passed.len() == 1 && carriers.contains(&other.relation);
        !is_carried && passed.iter().any(|column| column.name == other.name && column != other)
    };
    let makes_namesake = |operator: &LogicalPlan| {
        let makes_columns = matches!(operator, LogicalPlan::Projection(_) | LogicalPlan::Aggregate(_));
        Ok(makes_columns && operator.schema().columns().iter().any(clashes))
    };
    Ok(!passed.iter().map(|column| &column.name).all_unique() || subquery.exists(makes_namesake)?)
}

fn name_keys(filter: Filter, may_clash: bool, named: &mut usize) -> Result<Transformed<LogicalPlan>> {
    let (correlated, local): (Vec<_>, Vec<_>) =
        split_conjunction_owned(filter.predicate.clone()).into_iter().partition(Expr::contains_outer);
    let mut keys = Vec::new();
    let mut name = |key: &mut Expr| {
        *named += 1;
        let name = format!("__key_{named}");
        keys.push(std::mem::replace(key, Expr::Column(Column::from_name(&name))).alias(name));
    };
    let mut conditions = Vec::new();
    for mut condition in correlated {
        if let Some(side) = computed_side(&mut condition) {
            name(side);
        } else if may_clash {
            let rename = |mut part: Expr| {
                if matches!(part, Expr::Column(_)) {
                    name(&mut part);
                }
                Ok(Transformed::yes(part))
            };
            condition = condition.transform_up(rename)?.data;
        }
        conditions.push(condition);
    }
    if keys.is_empty() {
        return Ok(Transformed::no(LogicalPlan::Filter(filter)));
    }
    let columns: Vec<Expr> = filter.input.schema().columns().into_iter().map(Expr::Column).collect();
    let rows = filtered(filter.input.into(), local)?.project(columns.iter().cloned().chain(keys))?;
    filtered(rows, conditions)?.project(columns)?.build().map(Transformed::yes)
}

fn filtered(rows: LogicalPlanBuilder, conditions: Vec<Expr>) -> Result<LogicalPlanBuilder> {
    match conjunction(conditions) {
        Some(condition) => rows.filter(condition),
        None => Ok(rows),
    }
}

/// The sides of an equality that has the subquery's columns on the one, and outer references on the other.
fn is_key(inner: &Expr, outer: &Expr) -> bool {
    inner.any_column_refs() && !inner.contains_outer() && !outer.any_column_refs()
}

fn computed_side(condition: &mut Expr) -> Option<&mut Expr> {
    let Expr::BinaryExpr(BinaryExpr { left, op: Operator::Eq, right }) = condition else { return None };
    let (inner, outer) = if left.contains_outer() { (right, left) } else { (left, right) };
    (is_key(inner, outer) && !matches!(**inner, Expr::Column(_))).then_some(&mut **inner)
}

/// Under any condition but an equality, a `LATERAL` subquery would give a group once for each value of its columns.
fn refuse_repeated_groups(input: &LogicalPlan) -> Result<()> {
    let LogicalPlan::Subquery(lateral) = input else { return Ok(()) };
    let is_equality = |condition: &Expr| matches!(condition, Expr::BinaryExpr(BinaryExpr { left, op: Operator::Eq, right }) if is_key(left, right) || is_key(right, left));
    let repeats = |operator: &LogicalPlan| {
        let is_grouped = matches!(operator, LogicalPlan::Aggregate(_) | LogicalPlan::Distinct(_));
        Ok(is_grouped && !correlations(operator)?.iter().flatten().all(is_equality))
    };
    if lateral.subquery.exists(repeats)? { cannot_be_joined() } else { Ok(()) }
}
