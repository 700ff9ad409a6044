//! What a scalar subquery aggregates must not fail for a row that no outer row matches.
//!
//! Its correlated conditions are lifted into a join, so it is grouped for every key. A row's failure is therefore kept as a
//! value, which its group carries through the join, and is raised only for an outer row that has that group. Each aggregate has its
//! own, so one that nothing reads fails no query.
//!
//! ```text
//! Aggregate: max(10 / k)      Aggregate: max(IF(failure IS NULL, 10 / k)), min(failure)
//!   Filter: k = 3 - a.id  =>    Project: failure = the failure of 10 / k
//!     Scan b                      Filter: k = 3 - a.id
//!                                   Scan b
//! ```

use std::collections::{HashMap, HashSet};
use std::sync::Arc;

use datafusion::common::tree_node::{Transformed, TransformedResult, TreeNode};
use datafusion::common::{Column, Result};
use datafusion::logical_expr::utils::{conjunction, split_conjunction};
use datafusion::logical_expr::{Aggregate, Case, Expr, ExprSchemable, Filter, LogicalPlan, when};
use holdfast_functions::failure::is_risky;
use holdfast_functions::lambda::failure_of;
use holdfast_functions::{Type, Typed};
use itertools::Itertools;

use super::deferred::{fails_by_its_row, may_wait};
use super::outer::Correlation;
use super::single_row::aggregate_call;
use crate::optimize::early_check;
use crate::plan::{ColumnIds, build};

/// A plan, and its columns that hold failures.
struct Carrying {
    plan: LogicalPlan,
    /// Those of its conditions, which count whatever is read of a row.
    of_rows: Vec<Column>,
    /// Each with a column whose value it has spoilt.
    of_values: Vec<(Column, Column)>,
}

/// Gives the aggregate under new names, with further columns. For each of its own it also gives the one with its failure, if
/// it can have one. `None` if none can.
pub fn carry_failures(
    aggregate: &Aggregate,
    correlation: &Correlation,
    ids: &mut ColumnIds,
) -> Result<Option<(Aggregate, Vec<Option<Column>>)>> {
    if !correlation.is_in_plan(&aggregate.input)? {
        return Ok(None);
    }
    let read = aggregate.aggr_expr.iter().flat_map(Expr::column_refs).collect();
    let mut rows = of_plan(&aggregate.input, &read, correlation, ids)?;
    let (mut functions, mut causes) = (Vec::new(), Vec::new());
    for (function, name) in aggregate.aggr_expr.iter().zip(aggregate.schema.columns()) {
        let failures = causes.push_mut([rows.of_rows.clone(), rows.failures_beneath(function)].concat());
        let mut function = function.clone().unalias();
        let mut filter = None;
        if let Expr::AggregateFunction(call) = &mut function
            && let Some(own) = call.params.filter.take()
        {
            filter = Some(rows.guard(*own, None, failures, ids)?);
        }
        let guard = |arg| rows.guard(arg, filter.as_ref(), failures, ids).map(Transformed::yes);
        function = function.map_children(guard).data()?;
        if let Expr::AggregateFunction(call) = &mut function {
            call.params.filter = filter.map(Box::new);
        }
        functions.push(build::named(function, ids.fresh(&name.name)));
    }
    let mut of_groups = HashMap::new();
    for failures in causes.iter().unique() {
        let Some(first) = first_of(failures) else { continue };
        let name = of_groups.entry(failures).or_insert(ids.fresh("failure"));
        functions.push(build::named(aggregate_call("min", first)?, name.clone()));
    }
    if of_groups.is_empty() {
        return Ok(None);
    }
    let failures = causes.iter().map(|it| of_groups.get(it).cloned()).collect();
    Ok(Some((Aggregate::try_new(Arc::new(rows.plan), Vec::new(), functions)?, failures)))
}

/// The first that is not NULL.
fn first_of(failures: &[Column]) -> Option<Expr> {
    let (last, earlier) = failures.split_last()?;
    let arm = |it: &Column| (Box::new(Expr::from(it.clone()).is_not_null()), Box::new(it.clone().into()));
    let choice = Case::new(None, earlier.iter().map(arm).collect(), Some(Box::new(last.clone().into())));
    Some(if earlier.is_empty() { last.clone().into() } else { Expr::Case(choice) })
}

/// Only projections may lie above the condition, since any other operator could drop a row that has failed.
/// A column that is not `read` is left out. Its unguarded expression could otherwise be shared with a guarded one.
fn of_plan(
    plan: &LogicalPlan,
    read: &HashSet<&Column>,
    correlation: &Correlation,
    ids: &mut ColumnIds,
) -> Result<Carrying> {
    match plan {
        _ if !correlation.is_in_plan(plan)? => Ok(Carrying::new(plan.clone())),
        LogicalPlan::Filter(filter) => of_filter(filter, ids),
        LogicalPlan::Projection(projection) => {
            let items = projection.schema.columns().into_iter().zip(&projection.expr);
            let items = items.filter(|(name, _)| read.contains(name)).collect_vec();
            let below = items.iter().flat_map(|(_, expr)| expr.column_refs());
            let mut rows = of_plan(&projection.input, &below.collect(), correlation, ids)?;
            let (mut computed, mut of_values) = (Vec::new(), Vec::new());
            for (name, expr) in items {
                let mut failures = rows.failures_beneath(expr);
                computed.push((name.clone(), rows.guard(expr.clone().unalias(), None, &mut failures, ids)?));
                of_values.extend(failures.into_iter().map(|failure| (failure, name.clone())));
            }
            let kept = rows.of_rows.iter().chain(of_values.iter().map(|(failure, _)| failure)).unique().cloned();
            Ok(Carrying { plan: build::project(rows.plan, kept.collect(), computed)?, of_values, ..rows })
        }
        _ => Ok(Carrying::new(plan.clone())),
    }
}

fn of_filter(filter: &Filter, ids: &mut ColumnIds) -> Result<Carrying> {
    let (mut conditions, mut waiting) = (Vec::new(), Vec::new());
    for condition in split_conjunction(&filter.predicate) {
        let passes = may_wait(condition, filter)?.then(|| early_check(condition)).flatten();
        waiting.extend(passes.is_some().then_some(condition));
        conditions.push(passes.unwrap_or_else(|| condition.clone()));
    }
    let mut rows = Carrying::new(build::filter(filter.input.as_ref().clone(), conjunction(conditions))?);
    for condition in waiting {
        let failure = rows.add(failure_of(Typed::new(condition.clone(), Type::Boolean))?, ids)?;
        rows.of_rows.push(failure);
    }
    Ok(rows)
}

impl Carrying {
    fn new(plan: LogicalPlan) -> Self {
        Self { plan, of_rows: Vec::new(), of_values: Vec::new() }
    }

    /// Those of the columns that it reads.
    fn failures_beneath(&self, expr: &Expr) -> Vec<Column> {
        let read = expr.column_refs();
        let spoilt = self.of_values.iter().filter(|(_, value)| read.contains(value));
        spoilt.map(|(failure, _)| failure).unique().cloned().collect()
    }

    /// The same value, but NULL in a row in which it fails. It then adds a column to `failures`. Only the rows that pass
    /// `filter` can fail by it.
    fn guard(
        &mut self,
        value: Expr,
        filter: Option<&Expr>,
        failures: &mut Vec<Column>,
        ids: &mut ColumnIds,
    ) -> Result<Expr> {
        let is_fixed = !value.is_volatile() && !value.contains_outer() && !value.contains_scalar_subquery();
        if !(is_fixed && is_risky(&value) && fails_by_its_row(&value)?) {
            return Ok(value);
        }
        let data_type = value.get_type(self.plan.schema())?;
        let Some(ty) = Type::from_arrow(&data_type).filter(|it| it.to_arrow() == data_type) else { return Ok(value) };
        let mut failure = failure_of(Typed::new(value.clone(), ty))?;
        if let Some(filter) = filter {
            failure = when(filter.clone(), failure).end()?;
        }
        let is_sound = Expr::from(failures.push_mut(self.add(failure, ids)?).clone()).is_null();
        when(filter.into_iter().cloned().fold(is_sound, Expr::and), value).end()
    }

    /// Gives the new column.
    fn add(&mut self, failure: Expr, ids: &mut ColumnIds) -> Result<Column> {
        let column = ids.fresh("failure");
        self.plan = build::extend(std::mem::take(&mut self.plan), vec![(column.clone(), failure)])?;
        Ok(column)
    }
}
