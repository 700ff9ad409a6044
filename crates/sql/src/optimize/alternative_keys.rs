//! A join on `a = b OR c = d` has no key, so it would try every pair of rows. It becomes a hash join for each alternative,
//! in which a pair counts only if no earlier alternative has it. The rows without a partner, which any other than an inner join
//! needs, are those that pass an anti join for each alternative.
//!
//! ```text
//! Left join: a = b OR c = d    Union
//!   t                            Inner join: a = b; t, u
//!   u                      =>    Inner join: c = d, unless a = b; t, u
//!                                Project: NULL for u
//!                                  Anti join: c = d; (Anti join: a = b; t, u), u
//! ```
//!
//! A key is computed for every row, so one that may fail is NULL where it does. Whether such a row fails the query is decided by
//! one more join, which tries the alternative as it is written on those rows alone, and gives no row.

use std::sync::Arc;

use arrow::datatypes::FieldRef;
use datafusion::common::tree_node::Transformed;
use datafusion::common::{Column, NullEquality, Result, ScalarValue};
use datafusion::logical_expr::utils::{
    can_hash, conjunction, find_valid_equijoin_key_pair, split_binary, split_conjunction,
};
use datafusion::logical_expr::{BinaryExpr, Expr, ExprSchemable, Join, JoinType, LogicalPlan, Operator, lit, when};
use holdfast_functions::failure::is_risky;
use holdfast_functions::lambda::fails;
use holdfast_protocol::Optimization;
use itertools::Itertools;

use super::{Estimate, prune_columns};
use crate::plan::{Materializer, build, reads_work_table};

/// Fewer pairs take less time than another stage.
const MANY_PAIRS: f64 = 5e6;
const MAX_ALTERNATIVES: usize = 8;
/// The joins for a semi join grow with the square of its alternatives.
const MAX_OUTER_ALTERNATIVES: usize = 4;
/// To try each of fewer rows costs less than to read the other side again for the anti joins.
const LEAST_OUTER_ROWS: f64 = 1000.;

pub fn join_by_each_alternative(plan: LogicalPlan, materializer: &mut Materializer) -> Result<LogicalPlan> {
    let split = plan.transform_up_with_subqueries(|node| match &node {
        LogicalPlan::Join(join)
            if !reads_work_table(&node)
                && let Some(branches) = branches(join)
                && Optimization::JoinOnAlternatives.fires() =>
        {
            union(join, &branches, materializer).map(Transformed::yes)
        }
        _ => Ok(Transformed::no(node)),
    })?;
    if split.transformed { prune_columns(split.data) } else { Ok(split.data) }
}

struct Branch {
    key: (Expr, Expr),
    filter: Option<Expr>,
    /// For each side whose key may fail, what finds the rows on which it does.
    key_fails: [Option<Expr>; 2],
    /// The filter with the key's equality, each condition after those that guard it.
    conditions: Vec<Expr>,
}

fn branches(join: &Join) -> Option<Vec<Branch>> {
    let filter = join.filter.as_ref().filter(|filter| !filter.is_volatile())?;
    if !join.on.is_empty() {
        return None;
    }
    let (left_rows, right_rows) = (Estimate::of(&join.left).rows, Estimate::of(&join.right).rows);
    let most = match join.join_type {
        _ if left_rows * right_rows < MANY_PAIRS => return None,
        JoinType::Inner => MAX_ALTERNATIVES,
        // The anti joins would apply a later alternative to pairs that an earlier one guards.
        _ if join.null_aware || is_risky(filter) || left_rows.min(right_rows) < LEAST_OUTER_ROWS => return None,
        _ => MAX_OUTER_ALTERNATIVES,
    };
    let key_of = |test: &Expr| {
        let Expr::BinaryExpr(BinaryExpr { left, op: Operator::Eq, right }) = test else { return None };
        let (left, right) =
            find_valid_equijoin_key_pair(left, right, join.left.schema(), join.right.schema()).ok()??;
        let key_type = left.get_type(join.left.schema()).ok().filter(|it| can_hash(it) && !it.is_nested())?;
        (right.get_type(join.right.schema()).ok()? == key_type).then_some((left, right))
    };
    let conjuncts = split_conjunction(filter);
    conjuncts.iter().enumerate().find_map(|(place, &choice)| {
        let alternatives = Some(split_binary(choice, Operator::Or)).filter(|all| all.len() <= most)?;
        let branch = |(number, alternative): (usize, &&Expr)| {
            let tests = split_conjunction(alternative);
            let (at, (left, right)) = tests.iter().enumerate().find_map(|(at, test)| Some((at, key_of(test)?)))?;
            let (left, left_fails) = guarded_key(left, &tests, &join.left)?;
            let (right, right_fails) = guarded_key(right, &tests, &join.right)?;
            let is_new = alternatives[..number].iter().map(|earlier| (*earlier).clone().is_not_true());
            let before = conjuncts[..place].iter().copied().cloned().chain(is_new).collect_vec();
            let key_place = before.len() + at;
            let conditions = before.into_iter().chain(tests.iter().chain(&conjuncts[place + 1..]).copied().cloned());
            let conditions = conditions.collect_vec();
            let filter = conjunction(conditions[..key_place].iter().chain(&conditions[key_place + 1..]).cloned());
            Some(Branch { key: (left, right), filter, key_fails: [left_fails, right_fails], conditions })
        };
        alternatives.iter().enumerate().map(branch).collect()
    })
}

/// A key that cannot fail, and if `key` can, the condition that it does. It is only tried on rows that pass the `tests` on their side.
fn guarded_key(key: Expr, tests: &[&Expr], side: &LogicalPlan) -> Option<(Expr, Option<Expr>)> {
    if !is_risky(&key) {
        return Some((key, None));
    }
    let key_type = key.get_type(side.schema()).ok()?;
    let key = match conjunction(tests.iter().copied().filter(|test| is_about(test, side)).cloned()) {
        Some(guard) => when(guard, key).end().ok()?,
        None => key,
    };
    let key_fails = fails(key.clone(), &key_type).ok()??;
    Some((when(!key_fails.clone(), key).end().ok()?, Some(key_fails)))
}

fn is_about(condition: &Expr, side: &LogicalPlan) -> bool {
    condition.column_refs().into_iter().all(|column| side.schema().has_column(column))
}

/// For each of the branch's keys that may fail, a join that raises the failure unless a condition guards it in every pair.
fn failure_checks(join: &Join, sides: &Sides, branch: &Branch) -> Vec<Result<LogicalPlan>> {
    let check = |side: usize, key_fails: Expr| {
        let [own, other] = [side, 1 - side].map(|side| sides[side].as_ref().clone());
        let guards = branch.conditions.iter().filter(|it| !is_risky(it) && is_about(it, &other)).cloned().collect_vec();
        let (failed, other) = (build::filter(own, Some(key_fails))?, build::filter(other, conjunction(guards))?);
        // The first input is held in memory, and is empty in most queries.
        let pairs = build::join(failed, other, JoinType::Inner, conjunction(branch.conditions.iter().cloned()))?;
        build::project(pairs, join.schema.columns(), Vec::new())
    };
    (0..2).filter_map(|side| Some(check(side, branch.key_fails[side].clone()?))).collect()
}

type Sides = [Arc<LogicalPlan>; 2];

fn union(join: &Join, branches: &[Branch], with: &mut Materializer) -> Result<LogicalPlan> {
    use JoinType::*;
    let sides: Sides = [
        Arc::new(with.for_rereading(join.left.as_ref().clone())?),
        Arc::new(with.for_rereading(join.right.as_ref().clone())?),
    ];
    let hash_join = |[left, right]: Sides, Branch { key, filter, .. }: &Branch, kind| {
        let (on, nulls) = (vec![key.clone()], NullEquality::NullEqualsNothing);
        Join::try_new(left, right, on, filter.clone(), kind, join.join_constraint, nulls, false).map(LogicalPlan::Join)
    };
    // Both sides, but of the one only the rows that none of `branches` matches.
    let without_matches = |side: usize, branches: &[Branch]| {
        branches.iter().try_fold(sides.clone(), |mut sides, branch| {
            sides[side] = Arc::new(hash_join(sides.clone(), branch, [LeftAnti, RightAnti][side])?);
            Result::<_>::Ok(sides)
        })
    };
    let unmatched = |side: usize| without_matches(side, branches).map(|sides| sides[side].as_ref().clone());
    let first_matched_by = |side: usize, at: usize| {
        hash_join(without_matches(side, &branches[..at])?, &branches[at], [LeftSemi, RightSemi][side])
    };
    // What a part lacks of the join's columns is the mark, or the other side's.
    let filled = |part: Result<LogicalPlan>, mark: Option<bool>| {
        let part = part?;
        let own = part.schema().columns();
        let value = |(column, field): (Column, &FieldRef)| match mark {
            _ if own.contains(&column) => Ok((column.clone(), column.into())),
            Some(mark) => Ok((column, lit(mark))),
            None => ScalarValue::try_new_null(field.data_type()).map(|null| (column, lit(null))),
        };
        let values = join.schema.columns().into_iter().zip(join.schema.fields()).map(value).try_collect()?;
        build::project(part, Vec::new(), values)
    };
    let side = usize::from(matches!(join.join_type, Right | RightSemi | RightAnti | RightMark));
    let pairs = branches.iter().map(|branch| hash_join(sides.clone(), branch, Inner));
    let matched = (0..branches.len()).map(|at| first_matched_by(side, at));
    let parts: Result<Vec<_>> = match join.join_type {
        LeftAnti | RightAnti => return unmatched(side),
        Inner => pairs.chain(branches.iter().flat_map(|branch| failure_checks(join, &sides, branch))).collect(),
        Left | Right => pairs.chain([filled(unmatched(side), None)]).collect(),
        Full => pairs.chain([0, 1].map(|side| filled(unmatched(side), None))).collect(),
        LeftSemi | RightSemi => matched.collect(),
        LeftMark | RightMark => {
            matched.map(|rows| filled(rows, Some(true))).chain([filled(unmatched(side), Some(false))]).collect()
        }
    };
    build::union_of_alike(parts?, with.ids)
}
