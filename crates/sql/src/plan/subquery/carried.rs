//! What a scalar subquery aggregates must not fail for a row that no outer row matches.
//!
//! Its correlated conditions are lifted into a join, so it is grouped for every key. A row's failure is therefore kept as a
//! value, which its group carries through the join, and is raised only for an outer row that has that group.
//!
//! ```text
//! Aggregate: max(10 / k)      Aggregate: max(IF(failure IS NULL, 10 / k)), min(failure)
//!   Filter: k = 3 - a.id  =>    Project: failure = the failure of 10 / k
//!     Scan b                      Filter: k = 3 - a.id
//!                                   Scan b
//! ```

use std::collections::HashSet;
use std::sync::Arc;

use datafusion::common::tree_node::{Transformed, TransformedResult, TreeNode};
use datafusion::common::{Column, Result};
use datafusion::logical_expr::utils::{conjunction, split_conjunction};
use datafusion::logical_expr::{Aggregate, Expr, ExprSchemable, Filter, LogicalPlan, when};
use holdfast_functions::failure::is_risky;
use holdfast_functions::lambda::failure_of;
use holdfast_functions::{Type, Typed};

use super::deferred::{fails_by_its_row, may_wait};
use super::outer::Correlation;
use super::single_row::aggregate_call;
use crate::optimize::early_check;
use crate::plan::{ColumnIds, build};

/// A plan, and the column with each row's first failure, if it can have one.
struct Carrying {
    plan: LogicalPlan,
    failure: Option<Column>,
}

/// Gives the aggregate under new names, and its last column, which has the failure. `None` if nothing beneath it needs that.
pub fn carry_failures(
    aggregate: &Aggregate,
    correlation: &Correlation,
    ids: &mut ColumnIds,
) -> Result<Option<(Aggregate, Column)>> {
    if !correlation.is_in_plan(&aggregate.input)? {
        return Ok(None);
    }
    let read = aggregate.aggr_expr.iter().flat_map(Expr::column_refs).collect();
    let (mut rows, mut functions) = (of_plan(&aggregate.input, &read, correlation, ids)?, Vec::new());
    for (function, name) in aggregate.aggr_expr.iter().zip(aggregate.schema.columns()) {
        let mut function = function.clone().unalias();
        let mut filter = None;
        if let Expr::AggregateFunction(call) = &mut function
            && let Some(own) = call.params.filter.take()
        {
            filter = Some(rows.guard(*own, None, ids)?);
        }
        function = function.map_children(|arg| rows.guard(arg, filter.as_ref(), ids).map(Transformed::yes)).data()?;
        if let Expr::AggregateFunction(call) = &mut function {
            call.params.filter = filter.map(Box::new);
        }
        functions.push(build::named(function, ids.fresh(&name.name)));
    }
    let Some(of_row) = rows.failure else { return Ok(None) };
    let failure = ids.fresh("failure");
    functions.push(build::named(aggregate_call("min", of_row.into())?, failure.clone()));
    Ok(Some((Aggregate::try_new(Arc::new(rows.plan), Vec::new(), functions)?, failure)))
}

/// Only projections may lie above the condition, since any other operator could drop a row that has failed.
/// A column that is not `read` is never computed, and so cannot fail.
fn of_plan(
    plan: &LogicalPlan,
    read: &HashSet<&Column>,
    correlation: &Correlation,
    ids: &mut ColumnIds,
) -> Result<Carrying> {
    match plan {
        _ if !correlation.is_in_plan(plan)? => Ok(Carrying { plan: plan.clone(), failure: None }),
        LogicalPlan::Filter(filter) => of_filter(filter, ids),
        LogicalPlan::Projection(projection) => {
            let items = Vec::from_iter(projection.schema.columns().into_iter().zip(&projection.expr));
            let below = items.iter().filter(|(name, _)| read.contains(name)).flat_map(|(_, expr)| expr.column_refs());
            let (mut rows, mut computed) =
                (of_plan(&projection.input, &below.collect(), correlation, ids)?, Vec::new());
            for (name, expr) in &items {
                let expr = (*expr).clone().unalias();
                computed.push((name.clone(), if read.contains(name) { rows.guard(expr, None, ids)? } else { expr }));
            }
            Ok(Carrying { plan: build::project(rows.plan, Vec::from_iter(rows.failure.clone()), computed)?, ..rows })
        }
        _ => Ok(Carrying { plan: plan.clone(), failure: None }),
    }
}

fn of_filter(filter: &Filter, ids: &mut ColumnIds) -> Result<Carrying> {
    let (mut conditions, mut waiting) = (Vec::new(), Vec::new());
    for condition in split_conjunction(&filter.predicate) {
        let passes = may_wait(condition, filter)?.then(|| early_check(condition)).flatten();
        waiting.extend(passes.is_some().then_some(condition));
        conditions.push(passes.unwrap_or_else(|| condition.clone()));
    }
    let mut rows =
        Carrying { plan: build::filter(filter.input.as_ref().clone(), conjunction(conditions))?, failure: None };
    for condition in waiting {
        rows.add(failure_of(Typed::new(condition.clone(), Type::Boolean))?, ids)?;
    }
    Ok(rows)
}

impl Carrying {
    /// The same value, but NULL in a row that has failed. Only the rows that pass `filter` can fail by it.
    fn guard(&mut self, value: Expr, filter: Option<&Expr>, ids: &mut ColumnIds) -> Result<Expr> {
        let is_fixed = !value.is_volatile() && !value.contains_outer() && !value.contains_scalar_subquery();
        if !(is_fixed && is_risky(&value) && fails_by_its_row(&value)?) {
            return Ok(value);
        }
        let data_type = value.get_type(self.plan.schema())?;
        let Some(ty) = Type::from_arrow(&data_type).filter(|it| it.to_arrow() == data_type) else { return Ok(value) };
        let failure = failure_of(Typed::new(value.clone(), ty))?;
        let Some(filter) = filter else { return when(self.add(failure, ids)?.is_null(), value).end() };
        let failure = self.add(when(filter.clone(), failure).end()?, ids)?;
        when(failure.is_null().and(filter.clone()), value).end()
    }

    /// Gives the new column of failures.
    fn add(&mut self, later: Expr, ids: &mut ColumnIds) -> Result<Expr> {
        let first = match self.failure.take().map(Expr::Column) {
            Some(earlier) => when(earlier.clone().is_null(), later).otherwise(earlier)?,
            None => later,
        };
        let column = self.failure.insert(ids.fresh("failure")).clone();
        self.plan = build::extend(std::mem::take(&mut self.plan), vec![(column.clone(), first)])?;
        Ok(column.into())
    }
}
