//! Subqueries that DataFusion would turn into joins wrongly, or not at all.

use std::sync::Arc;

use datafusion::common::config::ConfigOptions;
use datafusion::common::tree_node::{Transformed, TreeNode, TreeNodeRecursion};
use datafusion::common::{DataFusionError, Result, not_impl_err};
use datafusion::logical_expr::expr::Exists;
use datafusion::logical_expr::{Expr, LogicalPlan, Operator, Projection, Subquery, binary_expr};
use datafusion::optimizer::{AnalyzerRule, ApplyOrder, OptimizerConfig, OptimizerRule};
use holdfast_functions::legacy::rewrite::rewrite_expressions;

/// Gives the value of an `IN` or `ANY` subquery a name of its own.
///
/// To make a join, DataFusion adds the columns of a correlated condition to the subquery's output, unless a column
/// of that name is there. `CAST(x AS bigint)` goes by the name of `x`, and so does `x + 1 AS x`.
#[derive(Debug)]
pub struct NameSubqueryValues;

impl AnalyzerRule for NameSubqueryValues {
    fn name(&self) -> &str {
        "name_subquery_values"
    }

    fn analyze(&self, plan: LogicalPlan, _config: &ConfigOptions) -> Result<LogicalPlan> {
        rewrite_expressions(plan, |mut expr, _| {
            match &mut expr {
                Expr::InSubquery(test) => name_values(&mut test.subquery)?,
                Expr::SetComparison(test) => name_values(&mut test.subquery)?,
                _ => return Ok(Transformed::no(expr)),
            }
            Ok(Transformed::yes(expr))
        })
    }
}

fn name_values(subquery: &mut Subquery) -> Result<()> {
    if let LogicalPlan::Projection(projection) = &*subquery.subquery
        && !subquery.outer_ref_columns.is_empty()
    {
        let named = projection.expr.iter().zip(1..).map(|(expr, number)| match expr {
            Expr::Column(_) => expr.clone(),
            _ => expr.clone().unalias().alias(format!("__value_{number}")),
        });
        let projection = Projection::try_new(named.collect(), Arc::clone(&projection.input))?;
        subquery.subquery = Arc::new(LogicalPlan::Projection(projection));
    }
    Ok(())
}

/// DataFusion looks for the value of an `IN` subquery in its last projection, and one found to be empty has none left.
#[derive(Debug)]
pub struct ProjectSubqueryValues;

impl OptimizerRule for ProjectSubqueryValues {
    fn name(&self) -> &str {
        "project_subquery_values"
    }

    fn apply_order(&self) -> Option<ApplyOrder> {
        Some(ApplyOrder::TopDown)
    }

    fn rewrite(&self, plan: LogicalPlan, _config: &dyn OptimizerConfig) -> Result<Transformed<LogicalPlan>> {
        let project = |mut expr: Expr| {
            let Expr::InSubquery(test) = &mut expr else { return Ok(Transformed::no(expr)) };
            let rows = &mut test.subquery.subquery;
            let is_bare = rows.head_output_expr()?.is_none();
            if is_bare {
                let columns = rows.schema().columns().into_iter().map(Expr::Column).collect();
                *rows = Arc::new(LogicalPlan::Projection(Projection::try_new(columns, Arc::clone(rows))?));
            }
            Ok(Transformed::new_transformed(expr, is_bare))
        };
        match plan {
            LogicalPlan::Filter(_) | LogicalPlan::Projection(_) => {
                plan.map_expressions(|expr| expr.transform_up(project))
            }
            other => Ok(Transformed::no(other)),
        }
    }
}

/// Turns `IN`, `ANY` and `ALL` over the totals of correlated rows into a comparison with that one row.
///
/// As a join, the subquery has no row where nothing matches, although it should have one of NULLs and zeros. DataFusion
/// makes up for that only in a scalar subquery, and only if all that is correlated lies beneath the totals.
#[derive(Debug)]
pub struct CompareWithTotals;

impl AnalyzerRule for CompareWithTotals {
    fn name(&self) -> &str {
        "compare_with_totals"
    }

    fn analyze(&self, plan: LogicalPlan, _config: &ConfigOptions) -> Result<LogicalPlan> {
        rewrite_expressions(plan, |expr, _| compare_with_totals(expr))
    }
}

fn compare_with_totals(expr: Expr) -> Result<Transformed<Expr>> {
    let (subquery, comparison) = match &expr {
        Expr::InSubquery(test) => {
            (&test.subquery, Some((&test.expr, if test.negated { Operator::NotEq } else { Operator::Eq })))
        }
        Expr::SetComparison(test) => (&test.subquery, Some((&test.expr, test.op))),
        Expr::Exists(Exists { subquery, .. }) | Expr::ScalarSubquery(subquery) => (subquery, None),
        _ => return Ok(Transformed::no(expr)),
    };
    let plan = &*subquery.subquery;
    if !plan.exists(|operator| Ok(is_correlated_total(operator)))? {
        return Ok(Transformed::no(expr));
    }
    let is_one_row = matches!(plan, LogicalPlan::Projection(projection) if is_correlated_total(&projection.input));
    let is_correlated_above = |operator: &LogicalPlan| {
        Ok(operator.contains_outer_reference() && operator.exists(|beneath| Ok(is_correlated_total(beneath)))?)
    };
    match comparison {
        _ if plan.exists(is_correlated_above)? => cannot_be_joined(),
        Some((value, op)) if is_one_row => {
            Ok(Transformed::yes(binary_expr((**value).clone(), op, Expr::ScalarSubquery(subquery.clone()))))
        }
        Some(_) => cannot_be_joined(),
        None => Ok(Transformed::no(expr)),
    }
}

pub fn is_correlated_total(plan: &LogicalPlan) -> bool {
    matches!(plan, LogicalPlan::Aggregate(aggregate) if aggregate.group_expr.is_empty())
        && !plan.all_out_ref_exprs().is_empty()
}

pub fn cannot_be_joined<T>() -> Result<T> {
    not_impl_err!("this subquery cannot be turned into a join; write it as a join, or move it to WHERE")
}

/// Every name in `plan` was found. If the optimizer then misses one, it was lost on the way out of a subquery.
pub fn blame_correlation(error: DataFusionError, plan: &LogicalPlan) -> Result<LogicalPlan> {
    let is_about_names = matches!(error.find_root(), DataFusionError::SchemaError(..));
    let find = |operator: &LogicalPlan| match operator.contains_outer_reference() {
        true => Ok(TreeNodeRecursion::Stop),
        false => Ok(TreeNodeRecursion::Continue),
    };
    if is_about_names && plan.apply_with_subqueries(find)? == TreeNodeRecursion::Stop {
        return cannot_be_joined();
    }
    Err(error)
}

/// Refuses an optimized plan that still has a subquery to run for each row.
pub fn refuse_correlated(plan: &LogicalPlan) -> Result<()> {
    let is_per_row = |expr: &Expr| match expr {
        Expr::ScalarSubquery(subquery) => Ok(!subquery.outer_ref_columns.is_empty()),
        other => Ok(matches!(other, Expr::Exists(_) | Expr::InSubquery(_) | Expr::OuterReferenceColumn(..))),
    };
    let check = |expr: &Expr| match expr.exists(is_per_row)? {
        true => cannot_be_joined(),
        false => Ok(TreeNodeRecursion::Continue),
    };
    plan.apply_with_subqueries(|node| node.apply_expressions(check)).map(drop)
}
