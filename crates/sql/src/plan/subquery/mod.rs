//! Subqueries as joins. None is ever run once for each row.
//!
//! The general method is that of Neumann and Kemper, "Unnesting Arbitrary Queries": compute the subquery for all
//! distinct values of the outer columns at once (`domain`). Where the correlation is only in conditions that can be
//! lifted out, as it mostly is, those become the join's, and the outer side is read only once (`pull_up`).

mod carried;
mod deferred;
mod domain;
mod exact;
mod mark;
mod outer;
mod pull_up;
mod single_row;
mod three_valued;

use std::sync::Arc;

use datafusion::common::{Column, Result, Spans, internal_datafusion_err};
use datafusion::logical_expr::utils::conjunction;
use datafusion::logical_expr::{Expr, FetchType, JoinType, LogicalPlan, SkipType, Subquery, lit};
use deferred::{Deferred, defer_failures};
pub use mark::{MarkJoin, expand_marks};
use outer::Correlation;
pub use outer::outer_references;

use super::shared::{evaluate_once, reads_work_table};
use super::{ColumnIds, build};

/// What a subquery adds to each row.
pub enum Apply {
    /// The value of its only column: NULL if it has no row, and an error if it has two.
    Scalar {
        output: Column,
    },
    Exists {
        mark: Column,
    },
    /// Whether any of its rows meets the condition, or NULL if none does but one might. `IN` is such a test.
    Quantified {
        condition: Expr,
        mark: Column,
    },
    Lateral {
        left_outer: bool,
        on: Option<Expr>,
    },
}

/// How often the outer side can be read.
#[derive(Clone, Copy, PartialEq)]
enum Reads {
    /// It has the latest rows of a recursion, or may depend on them.
    Once,
    Many,
}

/// What an outer row needs to know of a subquery.
#[derive(Clone, Copy, PartialEq)]
enum Wanted {
    Rows,
    AnyRow,
}

/// The two sides of an ordinary join that stands for a dependent one. `right` may have gained columns.
struct Decorrelated {
    left: LogicalPlan,
    right: LogicalPlan,
    conditions: Vec<Expr>,
}

/// Gives `left`'s columns, then the new ones. Outer references in `right` that `left` does not have are left for a
/// later call.
pub fn apply(
    left: LogicalPlan,
    right: LogicalPlan,
    kind: Apply,
    is_in_recursion: bool,
    ids: &mut ColumnIds,
) -> Result<LogicalPlan> {
    let is_of_round = is_in_recursion && (reads_work_table(&left) || !outer_references(&left)?.is_empty());
    let reads = if is_of_round { Reads::Once } else { Reads::Many };
    match kind {
        Apply::Scalar { output } => scalar(left, right, output, reads, ids),
        Apply::Exists { mark } => {
            let Decorrelated { left, right, conditions } =
                decorrelate(left, as_far_as_it_decides_emptiness(right), Wanted::AnyRow, reads, ids)?;
            MarkJoin::plan(left, right, conjunction(conditions), None, mark)
        }
        Apply::Quantified { condition, mark } => {
            let Decorrelated { left, right, conditions } = decorrelate(left, right, Wanted::Rows, reads, ids)?;
            MarkJoin::plan(left, right, conjunction(conditions), Some(condition), mark)
        }
        Apply::Lateral { left_outer, on } => {
            let columns = [left.schema().columns(), right.schema().columns()].concat();
            let keeps_every_row = !left_outer || on.as_ref().is_none_or(|on| *on == lit(true));
            let joined = if keeps_every_row && single_row::has_one_row(&right) {
                build::filter(single_row::join(left, &right, reads, ids)?, on)?
            } else {
                let Decorrelated { left, right, conditions } = decorrelate(left, right, Wanted::Rows, reads, ids)?;
                let kind = if left_outer { JoinType::Left } else { JoinType::Inner };
                build::join(left, right, kind, conjunction(conditions.into_iter().chain(on)))?
            };
            build::project(joined, columns, Vec::new())
        }
    }
}

fn scalar(
    left: LogicalPlan,
    right: LogicalPlan,
    output: Column,
    reads: Reads,
    ids: &mut ColumnIds,
) -> Result<LogicalPlan> {
    if outer_references(&right)?.is_empty() && !reads_work_table(&right) {
        return build::extend(left, vec![(output, uncorrelated_scalar(right, ids)?)]);
    }
    let right = if single_row::has_one_row(&right) { right } else { single_row::enforce(right, ids)? };
    let (kept, value) = (left.schema().columns(), only_column(&right)?);
    build::project(single_row::join(left, &right, reads, ids)?, kept, vec![(output, Expr::Column(value))])
}

/// The planner makes it a stage, which every task reads.
fn uncorrelated_scalar(plan: LogicalPlan, ids: &mut ColumnIds) -> Result<Expr> {
    let subquery = Arc::new(evaluate_once(plan, ids)?);
    Ok(Expr::ScalarSubquery(Subquery { subquery, outer_ref_columns: Vec::new(), spans: Spans::new() }))
}

fn only_column(plan: &LogicalPlan) -> Result<Column> {
    plan.schema().columns().pop().ok_or_else(|| internal_datafusion_err!("a scalar subquery has no column"))
}

fn decorrelate(
    left: LogicalPlan,
    right: LogicalPlan,
    wanted: Wanted,
    reads: Reads,
    ids: &mut ColumnIds,
) -> Result<Decorrelated> {
    let correlation = Correlation::between(&left, &right)?;
    if prefers_domain(&left, &right, &correlation, reads)? {
        return domain::decorrelate(left, &right, &correlation, ids);
    }
    let Deferred { plan, checks } = defer_failures(&right, &correlation, ids)?;
    match pull_up::pull_up(&plan, &correlation, ids)? {
        Some(mut pulled) => {
            // Only the checks tell its rows apart, and the sound ones are all alike. One of those spares a nested loop.
            if wanted == Wanted::AnyRow && !checks.is_empty() && !pulled.conditions.iter().any(Expr::any_column_refs) {
                pulled.plan = exact::group_exactly(pulled.plan, pull_up::columns_in(&checks), Vec::new(), ids)?;
            }
            let conditions = pulled.conditions.into_iter().chain(checks).map(|it| correlation.as_columns(it));
            Ok(Decorrelated { left, right: pulled.plan, conditions: conditions.collect::<Result<_>>()? })
        }
        None => domain::decorrelate(left, &right, &correlation, ids),
    }
}

/// The domain keeps a subquery from failing for rows that no outer row asks for. But it meets no later condition, not even
/// the key of `IN`. So it is preferred only where it can neither multiply rows nor fail.
fn prefers_domain(left: &LogicalPlan, right: &LogicalPlan, correlation: &Correlation, reads: Reads) -> Result<bool> {
    Ok(reads == Reads::Many
        // A domain of two columns may be joined to a table by one of them alone.
        && correlation.columns.len() == 1
        && pull_up::would_meet_other_rows(right, correlation)?
        && pull_up::only_equates_columns(right, correlation)?
        // Shared rows would hide their own correlation from the query around them, which could then not lift it.
        && outer_references(left)?.is_empty()
        && domain::has_plain_source(left, &correlation.columns))
}

/// Without the operators at its top that give a row if and only if they get one.
fn as_far_as_it_decides_emptiness(plan: LogicalPlan) -> LogicalPlan {
    let input = match &plan {
        LogicalPlan::Projection(projection) => &projection.input,
        LogicalPlan::Sort(sort) if sort.fetch.is_none() => &sort.input,
        LogicalPlan::Aggregate(aggregate) if matches!(aggregate.group_expr[..], [Expr::Column(_), ..]) => {
            &aggregate.input
        }
        LogicalPlan::Limit(limit)
            if matches!(limit.get_skip_type(), Ok(SkipType::Literal(0)))
                && matches!(limit.get_fetch_type(), Ok(FetchType::Literal(None | Some(1..)))) =>
        {
            &limit.input
        }
        _ => return plan,
    };
    as_far_as_it_decides_emptiness(input.as_ref().clone())
}
