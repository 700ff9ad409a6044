//! What lies above the totals of a correlated subquery.
//!
//! Where nothing matches, DataFusion's join has no row of totals, so it works out what that row would have given. It
//! gets that right through projections alone: it forgets a `HAVING`, or forgets the row because of one.

use std::sync::Arc;

use datafusion::common::config::ConfigOptions;
use datafusion::common::tree_node::{Transformed, TransformedResult, TreeNode, TreeNodeRecursion};
use datafusion::common::{DFSchema, Result};
use datafusion::logical_expr::expr::Exists;
use datafusion::logical_expr::utils::conjunction;
use datafusion::logical_expr::{Expr, LogicalPlan, Projection, Subquery, when};
use datafusion::optimizer::AnalyzerRule;
use holdfast_functions::legacy::rewrite::rewrite_expressions;

use super::subqueries::{cannot_be_joined, is_correlated_total};

/// Of an expression that is written out. Each derived table could double it.
const MAX_PARTS: usize = 500;

/// Makes the conditions on such totals a part of the subquery's value, and refuses what cannot be written so.
#[derive(Debug)]
pub struct FoldHaving;

impl AnalyzerRule for FoldHaving {
    fn name(&self) -> &str {
        "fold_having"
    }

    fn analyze(&self, plan: LogicalPlan, _config: &ConfigOptions) -> Result<LogicalPlan> {
        plan.apply_with_subqueries(|operator| {
            operator.inputs().into_iter().try_for_each(refuse_lateral_having)?;
            Ok(TreeNodeRecursion::Continue)
        })?;
        rewrite_expressions(plan, |expr, _| fold(expr))
    }
}

fn refuse_lateral_having(input: &LogicalPlan) -> Result<()> {
    match input {
        LogicalPlan::Subquery(lateral) if having(lateral)?.is_some() => cannot_be_joined(),
        _ => Ok(()),
    }
}

fn fold(expr: Expr) -> Result<Transformed<Expr>> {
    let (Expr::Exists(Exists { subquery, .. }) | Expr::ScalarSubquery(subquery)) = &expr else {
        return Ok(Transformed::no(expr));
    };
    let Some((condition, row)) = having(subquery)? else { return Ok(Transformed::no(expr)) };
    let scalar = |value: Expr| -> Result<Expr> {
        let projection = Projection::try_new(vec![value.alias("__value")], Arc::new(row.totals.clone()))?;
        Ok(Expr::ScalarSubquery(subquery.with_plan(Arc::new(LogicalPlan::Projection(projection)))))
    };
    let folded = match (&expr, &row.values[..]) {
        (Expr::Exists(Exists { negated: true, .. }), _) => scalar(condition)?.is_not_true(),
        (Expr::Exists(_), _) => scalar(condition)?.is_true(),
        (_, [value]) => scalar(when(condition, value.clone()).end()?)?,
        _ => return cannot_be_joined(),
    };
    Ok(Transformed::yes(folded))
}

/// The condition under which a subquery of correlated totals has its row, if there is any.
fn having(subquery: &Subquery) -> Result<Option<(Expr, Row<'_>)>> {
    if !has_correlated_total(&subquery.subquery) {
        return Ok(None);
    }
    let row = Row::of(&subquery.subquery)?;
    let Some(condition) = conjunction(row.conditions.iter().cloned()) else { return Ok(None) };
    // Written out, a random value would be drawn once for each mention.
    if condition.is_volatile() || row.values.iter().any(Expr::is_volatile) {
        return cannot_be_joined();
    }
    Ok(Some((condition, row)))
}

/// The totals of a `LATERAL` subquery further in are that one's concern.
fn has_correlated_total(plan: &LogicalPlan) -> bool {
    !matches!(plan, LogicalPlan::Subquery(_))
        && (is_correlated_total(plan) || plan.inputs().into_iter().any(has_correlated_total))
}

/// A plan's only row, in terms of the totals beneath it.
struct Row<'a> {
    totals: &'a LogicalPlan,
    values: Vec<Expr>,
    conditions: Vec<Expr>,
}

impl<'a> Row<'a> {
    fn of(plan: &'a LogicalPlan) -> Result<Self> {
        match plan {
            totals if is_correlated_total(totals) => {
                let values = totals.schema().columns().into_iter().map(Expr::Column).collect();
                Ok(Self { totals, values, conditions: Vec::new() })
            }
            LogicalPlan::SubqueryAlias(table) => Self::of(&table.input),
            LogicalPlan::Filter(filter) => {
                let mut row = Self::of(&filter.input)?;
                row.conditions.push(row.write_out(&filter.predicate, filter.input.schema())?);
                Ok(row)
            }
            LogicalPlan::Projection(projection) => {
                let row = Self::of(&projection.input)?;
                let values = projection.expr.iter().map(|expr| row.write_out(expr, projection.input.schema()));
                Ok(Self { values: values.collect::<Result<_>>()?, ..row })
            }
            _ => cannot_be_joined(),
        }
    }

    fn write_out(&self, expr: &Expr, schema: &DFSchema) -> Result<Expr> {
        let write = |part: Expr| match &part {
            Expr::Column(column) => copy(&self.values[schema.index_of_column(column)?]).map(Transformed::yes),
            Expr::Alias(alias) => Ok(Transformed::yes((*alias.expr).clone())),
            // Each of these would put a join above the totals.
            Expr::Exists(_) | Expr::InSubquery(_) | Expr::SetComparison(_) => cannot_be_joined(),
            Expr::ScalarSubquery(subquery) if !subquery.outer_ref_columns.is_empty() => cannot_be_joined(),
            _ => Ok(Transformed::no(part)),
        };
        expr.clone().transform_up(write).data()
    }
}

fn copy(value: &Expr) -> Result<Expr> {
    let mut parts = 0;
    let is_large = value.exists(|_| {
        parts += 1;
        Ok(parts > MAX_PARTS)
    })?;
    if is_large { cannot_be_joined() } else { Ok(value.clone()) }
}
