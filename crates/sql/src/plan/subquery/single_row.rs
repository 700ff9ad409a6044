//! Subqueries that have exactly one row for each outer row, such as an aggregate without `GROUP BY`.
//!
//! Grouping by the correlation gives no row where there was no input, but `count(*)` must still be 0 there. So the
//! groups are joined by an outer join, and a missing one takes the values that the functions have for no rows.

use std::sync::Arc;

use datafusion::common::tree_node::{Transformed, TransformedResult, TreeNode};
use datafusion::common::{Column, DFSchema, Result, ScalarValue, internal_datafusion_err, internal_err};
use datafusion::execution::context::ExecutionProps;
use datafusion::logical_expr::utils::conjunction;
use datafusion::logical_expr::{Aggregate, Expr, ExprSchemable, JoinType, LogicalPlan, lit, when};
use datafusion::physical_expr::aggregate::AggregateExprBuilder;
use datafusion::physical_expr::create_physical_expr;
use holdfast_functions::lambda::unless_failed;
use holdfast_functions::{is_repeatable_aggregate, only_row, session};

use super::carried::carry_failures;
use super::outer::Correlation;
use super::{Decorrelated, Reads, domain, only_column, prefers_domain, pull_up};
use crate::plan::{ColumnIds, build};

pub fn has_one_row(plan: &LogicalPlan) -> bool {
    match plan {
        LogicalPlan::Projection(projection) => has_one_row(&projection.input),
        LogicalPlan::Aggregate(aggregate) => aggregate.group_expr.is_empty(),
        LogicalPlan::EmptyRelation(relation) => relation.produce_one_row,
        _ => false,
    }
}

/// A plan with one row that holds the value of a scalar subquery. It fails for two rows, but only where an outer row
/// asks for them.
pub fn enforce(plan: LogicalPlan, ids: &mut ColumnIds) -> Result<LogicalPlan> {
    let column = Expr::Column(only_column(&plan)?);
    let pick = if is_repeatable_aggregate("min", &[column.get_type(plan.schema())?]) { "min" } else { "first_value" };
    let (value, rows) = (ids.fresh("value"), ids.fresh("rows"));
    let functions = vec![
        build::named(aggregate_call(pick, column)?, value.clone()),
        build::named(aggregate_call("count", lit(1_i64))?, rows.clone()),
    ];
    let checked = (ids.fresh("only_row"), only_row(Expr::Column(value), Expr::Column(rows)));
    build::project(build::aggregate(plan, Vec::new(), functions)?, Vec::new(), vec![checked])
}

pub fn aggregate_call(name: &str, argument: Expr) -> Result<Expr> {
    let function = session().aggregate_functions().get(name);
    Ok(function.ok_or_else(|| internal_datafusion_err!("{name} is not registered"))?.call(vec![argument]))
}

/// Gives the columns of both sides, and perhaps more. Expressions over the aggregates come after the join, so that
/// one cannot fail for a group that no row asks for.
pub fn join(left: LogicalPlan, right: &LogicalPlan, reads: Reads, ids: &mut ColumnIds) -> Result<LogicalPlan> {
    let correlation = Correlation::between(&left, right)?;
    match right {
        LogicalPlan::EmptyRelation(_) => Ok(left),
        LogicalPlan::Projection(projection) => {
            let kept = left.schema().columns();
            let exprs = projection.expr.iter().map(|expr| correlation.as_columns(expr.clone().unalias()));
            let computed = projection.schema.columns().into_iter().zip(exprs.collect::<Result<Vec<_>>>()?).collect();
            build::project(join(left, &projection.input, reads, ids)?, kept, computed)
        }
        LogicalPlan::Aggregate(aggregate) => {
            if !prefers_domain(&left, right, &correlation, reads)? {
                let (lifted, failures) = carry_failures(aggregate, &correlation, ids)?.unzip();
                let lifted = lifted.as_ref().unwrap_or(aggregate);
                if let Some(pulled) = pull_up::through_aggregate(lifted, &correlation, ids)? {
                    let conditions = pulled.conditions.into_iter().map(|condition| correlation.as_columns(condition));
                    let sides =
                        Decorrelated { left, right: pulled.plan, conditions: conditions.collect::<Result<_>>()? };
                    return match failures {
                        Some(failures) => join_failing_groups(sides, lifted, (aggregate, failures), ids),
                        None => join_groups(sides, aggregate, ids),
                    };
                }
            }
            join_groups(domain::decorrelate_groups(left, aggregate, &correlation, ids)?, aggregate, ids)
        }
        other => internal_err!("{} may not have one row", other.display()),
    }
}

/// Like [`join_groups`] for the groups of `lifted`. Gives each value under its name in `written`, unless it has failed in its group.
fn join_failing_groups(
    sides: Decorrelated,
    lifted: &Aggregate,
    (written, failures): (&Aggregate, Vec<Option<Column>>),
    ids: &mut ColumnIds,
) -> Result<LogicalPlan> {
    let kept = sides.left.schema().columns();
    let check = |(name, value, failure): (Column, Column, Option<Column>)| {
        (name, failure.into_iter().map(Expr::Column).fold(value.into(), unless_failed))
    };
    let checked = itertools::izip!(written.schema.columns(), lifted.schema.columns(), failures).map(check).collect();
    build::project(join_groups(sides, lifted, ids)?, kept, checked)
}

/// Gives the left side's columns, and those of `aggregate`, whose groups the right side has.
pub fn join_groups(sides: Decorrelated, aggregate: &Aggregate, ids: &mut ColumnIds) -> Result<LogicalPlan> {
    let Decorrelated { left, right, conditions } = sides;
    let (mut kept, found) = (left.schema().columns(), ids.fresh("found"));
    let (mut copies, mut patched) = (Vec::new(), Vec::new());
    for (column, function) in aggregate.schema.columns().into_iter().zip(&aggregate.aggr_expr) {
        let of_no_rows = value_of_no_rows(function, aggregate.input.schema())?;
        if of_no_rows.is_null() {
            kept.push(column);
            continue;
        }
        // Under a name of its own, or the optimizer would see one name with two meanings.
        let copy = ids.fresh(&column.name);
        let value =
            when(Expr::Column(found.clone()).is_null(), lit(of_no_rows)).otherwise(Expr::Column(copy.clone()))?;
        copies.push((copy, Expr::Column(column.clone())));
        patched.push((column, value));
    }
    let is_patched = |column: &Column| patched.iter().any(|(name, _)| name == column);
    let unchanged = right.schema().columns().into_iter().filter(|column| !is_patched(column)).collect();
    copies.extend((!patched.is_empty()).then(|| (found, lit(true))));
    let right = build::project(right, unchanged, copies)?;
    build::project(build::join(left, right, JoinType::Left, conjunction(conditions))?, kept, patched)
}

/// Asks the function itself, so that no list of exceptions can fall behind.
fn value_of_no_rows(function: &Expr, input: &DFSchema) -> Result<ScalarValue> {
    let Expr::AggregateFunction(call) = function.clone().unalias() else {
        return internal_err!("{function} is not an aggregate");
    };
    let without_references = |arg: &Expr| {
        let as_null = |part: Expr| match part {
            Expr::OuterReferenceColumn(..) | Expr::ScalarSubquery(_) => {
                Ok(Transformed::yes(lit(ScalarValue::try_new_null(&part.get_type(input)?)?)))
            }
            other => Ok(Transformed::no(other)),
        };
        create_physical_expr(
            &arg.clone().transform_up(as_null).data()?,
            input,
            &ExecutionProps::new(),
            &Default::default(),
        )
    };
    let args = call.params.args.iter().map(without_references).collect::<Result<_>>()?;
    let physical =
        AggregateExprBuilder::new(call.func, args).schema(Arc::clone(input.inner())).alias("empty").build()?;
    physical.create_accumulator()?.evaluate()
}
