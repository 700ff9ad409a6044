//! Subqueries that DataFusion would turn into joins wrongly, or not at all.

use std::sync::Arc;

use datafusion::common::config::ConfigOptions;
use datafusion::common::tree_node::{Transformed, TransformedResult, TreeNode, TreeNodeRecursion};
use datafusion::common::{Result, not_impl_err};
use datafusion::logical_expr::expr_rewriter::NamePreserver;
use datafusion::logical_expr::{Expr, LogicalPlan, Projection, Subquery};
use datafusion::optimizer::AnalyzerRule;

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
        plan.transform_up_with_subqueries(rewrite_operator).data()
    }
}

fn rewrite_operator(plan: LogicalPlan) -> Result<Transformed<LogicalPlan>> {
    let names = NamePreserver::new(&plan);
    plan.map_expressions(|expr| {
        if !expr.exists(|expr| Ok(matches!(expr, Expr::InSubquery(_) | Expr::SetComparison(_))))? {
            return Ok(Transformed::no(expr));
        }
        let name = names.save(&expr);
        let renamed = expr.transform_up(|mut expr| {
            match &mut expr {
                Expr::InSubquery(test) => name_values(&mut test.subquery)?,
                Expr::SetComparison(test) => name_values(&mut test.subquery)?,
                _ => {}
            }
            Ok(Transformed::yes(expr))
        });
        Ok(renamed?.update_data(|expr| name.restore(expr)))
    })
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

/// Refuses an optimized plan that still has a subquery to run for each row.
pub fn refuse_correlated(plan: &LogicalPlan) -> Result<()> {
    let is_per_row = |expr: &Expr| match expr {
        Expr::ScalarSubquery(subquery) => Ok(!subquery.outer_ref_columns.is_empty()),
        other => Ok(matches!(other, Expr::Exists(_) | Expr::InSubquery(_) | Expr::OuterReferenceColumn(..))),
    };
    let check = |expr: &Expr| match expr.exists(is_per_row)? {
        true => not_impl_err!("this subquery cannot be turned into a join; write it as a join, or move it to WHERE"),
        false => Ok(TreeNodeRecursion::Continue),
    };
    plan.apply_with_subqueries(|node| node.apply_expressions(check)).map(drop)
}
