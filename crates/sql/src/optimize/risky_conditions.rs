//! A condition that fails for some values, such as `CAST(text AS integer) > 0`, must not fail for a row that a join
//! drops.
//!
//! To leave it above the joins would join all the rows that it drops. So it is applied twice: at its table, where a
//! row on which it fails passes, and after the joins, where such a row fails the query.

use std::collections::HashSet;
use std::sync::{Arc, LazyLock};

use arrow::datatypes::DataType;
use datafusion::common::tree_node::{Transformed, TransformedResult, TreeNode};
use datafusion::common::{Column, Result};
use datafusion::logical_expr::utils::{conjunction, split_conjunction, split_conjunction_owned};
use datafusion::logical_expr::{
    BinaryExpr, ColumnarValue, Expr, Filter, Join, JoinType, LogicalPlan, Operator, ScalarFunctionArgs, ScalarUDF,
    ScalarUDFImpl, Signature, Volatility,
};
use holdfast_functions::failure::is_risky;
use holdfast_functions::lambda::true_on_failure;

use super::band_bounds;
use crate::plan::build;

/// Marks a copy of a condition while the plan is optimized. Unlike the closure that replaces it, rules can look inside.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Check {
    /// Moves down like any condition, and lets a row pass on which it fails.
    Early,
    /// Stays above the joins.
    Late,
}

impl Check {
    pub fn of(expr: &Expr) -> Option<(Self, &Expr)> {
        let Expr::ScalarFunction(call) = expr else { return None };
        Some((*call.func.inner().downcast_ref::<Self>()?, &call.args[0]))
    }

    pub fn is_late(expr: &Expr) -> bool {
        matches!(Self::of(expr), Some((Self::Late, _)))
    }

    pub fn mark(self, condition: &Expr) -> Expr {
        ScalarUDF::from(self).call(vec![condition.clone()])
    }
}

impl ScalarUDFImpl for Check {
    fn name(&self) -> &str {
        if *self == Self::Early { "early_check" } else { "late_check" }
    }

    fn signature(&self) -> &Signature {
        static ONE: LazyLock<Signature> = LazyLock::new(|| Signature::any(1, Volatility::Immutable));
        &ONE
    }

    fn return_type(&self, _: &[DataType]) -> Result<DataType> {
        Ok(DataType::Boolean)
    }

    fn is_strict(&self) -> bool {
        true
    }

    /// So that no part of the condition is computed beforehand, as a common subexpression.
    fn short_circuits(&self) -> bool {
        true
    }

    fn invoke_with_args(&self, mut call: ScalarFunctionArgs) -> Result<ColumnarValue> {
        Ok(call.args.remove(0))
    }
}

/// What can be applied at once of a risky condition that has to wait.
pub fn early_check(condition: &Expr) -> Option<Expr> {
    needs_checks(condition).then(|| Check::Early.mark(condition))
}

/// Whether it may be the key of a join within `input`, or the key of one with a query around it.
pub fn may_be_key(condition: &Expr, input: &LogicalPlan) -> bool {
    let is_equality =
        matches!(condition, Expr::BinaryExpr(BinaryExpr { op: Operator::Eq | Operator::IsNotDistinctFrom, .. }));
    (is_equality && condition.contains_outer() && condition.any_column_refs())
        || has_risky_key(condition, &|columns| is_one_relation(columns, input))
}

/// Gives a join and the `conditions` above it with two checks for each risky one. `None` if there is none.
pub fn check_twice(conditions: &[&Expr], join: &Join) -> Result<Option<LogicalPlan>> {
    if let Some(join) = with_checks_in_on(join) {
        return build::filter(LogicalPlan::Join(join), conjunction(conditions.iter().copied().cloned())).map(Some);
    }
    let on = join.filter.iter().filter(|_| join.join_type == JoinType::Inner).flat_map(split_conjunction);
    let is_exposed = |condition: &Expr| is_exposed(condition, join, conditions);
    let late =
        conjunction(on.chain(conditions.iter().copied()).filter(|it| is_exposed(it)).map(|it| Check::Late.mark(it)));
    if late.is_none() {
        return Ok(None);
    }
    // Other rules find in what it implies the keys, and the conditions on single tables, that the mark hides.
    let checked = |it: &Expr| match is_exposed(it) {
        true => [implied(it), Some(Check::Early.mark(it))],
        false => [None, Some(it.clone())],
    };
    let early = |conditions: &[&Expr]| conjunction(conditions.iter().copied().flat_map(checked).flatten());
    let mut join = join.clone();
    if join.join_type == JoinType::Inner {
        join.filter = join.filter.as_ref().and_then(|on| early(&split_conjunction(on)));
    }
    build::filter(build::filter(LogicalPlan::Join(join), early(conditions))?, late).map(Some)
}

/// The `ON` of any other than an inner join cannot move above it, so its late checks stay where they are.
fn with_checks_in_on(join: &Join) -> Option<Join> {
    let on = split_conjunction(join.filter.as_ref().filter(|_| join.join_type != JoinType::Inner)?);
    let is_exposed = |it: &Expr| needs_checks(it) && side_with(&it.column_refs(), join).is_some();
    let checked = |it: &&Expr| match is_exposed(it) {
        true => [implied(it), Some(Check::Early.mark(it)), Some(Check::Late.mark(it))],
        false => [None, None, Some((*it).clone())],
    };
    on.iter()
        .any(|it| is_exposed(it))
        .then(|| Join { filter: conjunction(on.iter().flat_map(checked).flatten()), ..join.clone() })
}

/// Applies a rule to a join, or to filters above one, out of sight of the late checks in its `ON`.
pub fn hiding_late_checks(
    plan: LogicalPlan,
    rule: impl FnOnce(LogicalPlan) -> Result<Transformed<LogicalPlan>>,
) -> Result<Transformed<LogicalPlan>> {
    let mut late = Vec::new();
    let plan = with_on(plan, &mut |on| late.extend(on.extract_if(.., |it| Check::is_late(it))))?;
    rule(plan)?.map_data(|plan| with_on(plan, &mut |on| on.append(&mut late)))
}

fn with_on(plan: LogicalPlan, change: &mut dyn FnMut(&mut Vec<Expr>)) -> Result<LogicalPlan> {
    match plan {
        LogicalPlan::Filter(_) => plan.map_children(|input| with_on(input, change).map(Transformed::yes)).data(),
        LogicalPlan::Join(mut join) => {
            let mut on = join.filter.take().map_or_else(Vec::new, split_conjunction_owned);
            change(&mut on);
            Ok(LogicalPlan::Join(Join { filter: conjunction(on), ..join }))
        }
        other => Ok(other),
    }
}

/// Applies a rule to a join, or to filters above one, and makes an early check of each risky condition that the rule
/// derives for a side. Such a copy meets other values than its original: those of the other side's key.
pub fn with_copies_checked_early(
    plan: LogicalPlan,
    rule: impl FnOnce(LogicalPlan) -> Result<Transformed<LogicalPlan>>,
) -> Result<Transformed<LogicalPlan>> {
    let (mut join, mut conditions) = (&plan, Vec::new());
    while let LogicalPlan::Filter(filter) = join {
        conditions.extend(split_conjunction(&filter.predicate));
        join = &filter.input;
    }
    if let LogicalPlan::Join(Join { filter: Some(on), .. }) = join {
        conditions.extend(split_conjunction(on));
    }
    let mut written = Vec::from_iter(conditions.into_iter().filter(|it| needs_checks(it)).cloned());
    if written.is_empty() {
        return rule(plan);
    }
    for side in join.inputs() {
        if let LogicalPlan::Filter(filter) = side {
            written.extend(split_conjunction(&filter.predicate).into_iter().cloned());
        }
    }
    rule(plan)?.map_data(|plan| mark_copies(plan, &written))
}

fn mark_copies(plan: LogicalPlan, written: &[Expr]) -> Result<LogicalPlan> {
    let is_above_join = matches!(plan, LogicalPlan::Filter(_));
    let mark = |input| match input {
        _ if is_above_join => mark_copies(input, written),
        LogicalPlan::Filter(Filter { predicate, input, .. }) => {
            let checked = |it: &Expr| early_check(it).filter(|_| !written.contains(it)).unwrap_or_else(|| it.clone());
            build::filter(
                Arc::unwrap_or_clone(input),
                conjunction(split_conjunction(&predicate).into_iter().map(checked)),
            )
        }
        side => Ok(side),
    };
    plan.map_children(|input| mark(input).map(Transformed::yes)).data()
}

/// As [`check_twice`], where some conditions move and others cannot: one on an aggregate's keys would meet the groups that one on
/// its results drops, and one within a scan the rows that a subquery, or a condition on `UNNEST`'s elements, drops.
pub fn check_twice_around(
    conditions: &[&Expr],
    node: &LogicalPlan,
    input: &LogicalPlan,
) -> Result<Option<LogicalPlan>> {
    let passes = |column: &Column| match node {
        // An element has the name of its array.
        LogicalPlan::Unnest(unnest) => !unnest.exec_columns.contains(column),
        LogicalPlan::Window(window) => window.window_expr.iter().all(|call| is_partitioned_by(call, column)),
        _ => true,
    };
    let moves = |it: &Expr| can_move_to(it, input) && it.column_refs().into_iter().all(passes);
    let is_exposed = |condition: &Expr| needs_checks(condition) && moves(condition);
    let late = conjunction(conditions.iter().filter(|it| is_exposed(it)).map(|it| Check::Late.mark(it)));
    if late.is_none() || conditions.iter().all(|it| moves(it)) {
        return Ok(None);
    }
    let early = conditions.iter().map(|&it| if is_exposed(it) { Check::Early.mark(it) } else { it.clone() });
    build::filter(build::filter(node.clone(), conjunction(early))?, late).map(Some)
}

pub fn is_partitioned_by(call: &Expr, column: &Column) -> bool {
    match call {
        Expr::Alias(alias) => is_partitioned_by(&alias.expr, column),
        Expr::WindowFunction(call) => call.params.partition_by.iter().any(|key| key.try_as_col() == Some(column)),
        _ => false,
    }
}

fn needs_checks(condition: &Expr) -> bool {
    Check::of(condition).is_none() && is_risky(condition) && !condition.is_volatile()
}

/// Whether the condition might move down, and there meet rows that this join or the `others` above it drop.
fn is_exposed(condition: &Expr, join: &Join, others: &[&Expr]) -> bool {
    let drops_rows = !join.join_type.is_outer() && !matches!(join.join_type, JoinType::LeftMark | JoinType::RightMark);
    let overtakes = |side| !others.iter().all(|other| can_move_to(other, side));
    needs_checks(condition)
        && !has_risky_key(condition, &|columns| is_one_relation_of(columns, join))
        && (drops_rows || side_with(&condition.column_refs(), join).is_some_and(overtakes))
}

/// Whether it compares two tables for equality by something risky, which may be the key of their join.
fn has_risky_key(condition: &Expr, is_one_relation: &dyn Fn(HashSet<&Column>) -> bool) -> bool {
    let Expr::BinaryExpr(BinaryExpr { left, op, right }) = condition else { return false };
    if op.is_logic_operator() {
        return has_risky_key(left, is_one_relation) || has_risky_key(right, is_one_relation);
    }
    matches!(op, Operator::Eq | Operator::IsNotDistinctFrom)
        && left.any_column_refs()
        && right.any_column_refs()
        && is_risky(condition)
        && !is_one_relation(condition.column_refs())
}

fn can_move_to(condition: &Expr, plan: &LogicalPlan) -> bool {
    !condition.is_volatile()
        && !condition.contains_scalar_subquery()
        && condition.column_refs().iter().all(|column| plan.schema().has_column(column))
}

fn side_with<'a>(columns: &HashSet<&Column>, join: &'a Join) -> Option<&'a LogicalPlan> {
    let has_all = |side: &&Arc<LogicalPlan>| columns.iter().all(|column| side.schema().has_column(column));
    [&join.left, &join.right].into_iter().find(has_all).map(AsRef::as_ref)
}

fn is_one_relation_of(columns: HashSet<&Column>, join: &Join) -> bool {
    side_with(&columns, join).is_some_and(|side| is_one_relation(columns, side))
}

fn is_one_relation<'a>(columns: HashSet<&'a Column>, plan: &'a LogicalPlan) -> bool {
    match plan {
        LogicalPlan::Join(join) => is_one_relation_of(columns, join),
        LogicalPlan::Filter(filter) => is_one_relation(columns, &filter.input),
        LogicalPlan::Projection(projection) => {
            let positions = columns.into_iter().filter_map(|column| projection.schema.maybe_index_of_column(column));
            is_one_relation(positions.flat_map(|at| projection.expr[at].column_refs()).collect(), &projection.input)
        }
        _ => true,
    }
}

/// Replaces the marks, and puts each risky condition after the others. It is the last of all rewrites.
pub fn finish(plan: LogicalPlan) -> Result<LogicalPlan> {
    let finish = |mut plan: LogicalPlan| {
        match &mut plan {
            // A scan applies its filters one after the other.
            LogicalPlan::TableScan(scan) => scan.filters.sort_by_key(is_risky),
            LogicalPlan::Filter(Filter { predicate, .. }) | LogicalPlan::Join(Join { filter: Some(predicate), .. })
                if is_risky(predicate) =>
            {
                *predicate = guarded(predicate).unwrap_or_default();
            }
            _ => {}
        }
        Ok(Transformed::yes(plan.map_expressions(|expr| expr.transform_up(unmarked))?.data))
    };
    plan.transform_up_with_subqueries(band_bounds::compute_beforehand)?.data.transform_up_with_subqueries(finish).data()
}

/// DataFusion's `AND` does not fail for a row that an earlier operand has made false. To a filter NULL is as good, so a
/// risky conjunct follows a test that all before it are true.
fn guarded(predicate: &Expr) -> Option<Expr> {
    let all = split_conjunction(predicate);
    // An early check that has found no earlier place, unless it guards something that comes before the late ones.
    let has_unchecked = all.iter().any(|it| Check::of(it).is_none() && is_risky(it));
    let is_needless = |it: &Expr| {
        !has_unchecked && matches!(Check::of(it), Some((Check::Early, it)) if all.contains(&&Check::Late.mark(it)))
    };
    let mut conjuncts = Vec::from_iter(all.iter().copied().filter(|it| !is_needless(it)).cloned());
    conjuncts.sort_by_key(|it| (is_risky(it), Check::is_late(it)));
    let last = conjuncts.pop();
    // The safe ones also stay as they are, since they may prune files or bound a band join.
    let bare = conjuncts.iter().filter(|it| !is_risky(it) && !it.is_volatile()).cloned();
    conjunction(bare.chain(conjuncts.iter().cloned().map(Expr::is_true)).chain(last))
}

fn unmarked(expr: Expr) -> Result<Transformed<Expr>> {
    Ok(match Check::of(&expr) {
        Some((Check::Early, condition)) => Transformed::yes(true_on_failure(condition.clone())?),
        Some((Check::Late, condition)) => Transformed::yes(condition.clone()),
        None => Transformed::no(expr),
    })
}

/// A safe condition that holds wherever this one does.
fn implied(condition: &Expr) -> Option<Expr> {
    match condition {
        Expr::BinaryExpr(BinaryExpr { left, op: Operator::And, right }) => {
            conjunction([left, right].into_iter().filter_map(|side| implied(side)))
        }
        Expr::BinaryExpr(BinaryExpr { left, op: Operator::Or, right }) => Some(implied(left)?.or(implied(right)?)),
        _ => (!is_risky(condition) && !condition.is_volatile()).then(|| condition.clone()),
    }
}
