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

use std::sync::Arc;

use arrow::datatypes::FieldRef;
use datafusion::common::tree_node::Transformed;
use datafusion::common::{Column, NullEquality, Result, ScalarValue};
use datafusion::logical_expr::utils::{
    can_hash, conjunction, find_valid_equijoin_key_pair, split_binary, split_conjunction,
};
use datafusion::logical_expr::{BinaryExpr, Expr, ExprSchemable, Join, JoinType, LogicalPlan, Operator, lit};
use holdfast_functions::failure::is_risky;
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
                && let Some(branches) = branches(join) =>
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
        // A key is computed for every row, also for one on which the condition as it is written would not fail.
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
    conjuncts.iter().find_map(|&choice| {
        let alternatives = Some(split_binary(choice, Operator::Or)).filter(|all| all.len() <= most)?;
        let branch = |(number, alternative): (usize, &&Expr)| {
            let mut tests = split_conjunction(alternative);
            let (at, key) = tests.iter().enumerate().find_map(|(at, test)| Some((at, key_of(test)?)))?;
            tests.remove(at);
            let tests = tests.into_iter().chain(conjuncts.iter().copied().filter(|other| *other != choice)).cloned();
            let is_new = alternatives[..number].iter().map(|earlier| (*earlier).clone().is_not_true());
            Some(Branch { key, filter: conjunction(tests.chain(is_new)) })
        };
        alternatives.iter().enumerate().map(branch).collect()
    })
}

type Sides = [Arc<LogicalPlan>; 2];

fn union(join: &Join, branches: &[Branch], with: &mut Materializer) -> Result<LogicalPlan> {
    use JoinType::*;
    let sides: Sides = [
        Arc::new(with.for_rereading(join.left.as_ref().clone())?),
        Arc::new(with.for_rereading(join.right.as_ref().clone())?),
    ];
    let hash_join = |[left, right]: Sides, Branch { key, filter }: &Branch, kind| {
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
        Inner => pairs.collect(),
        Left | Right => pairs.chain([filled(unmatched(side), None)]).collect(),
        Full => pairs.chain([0, 1].map(|side| filled(unmatched(side), None))).collect(),
        LeftSemi | RightSemi => matched.collect(),
        LeftMark | RightMark => {
            matched.map(|rows| filled(rows, Some(true))).chain([filled(unmatched(side), Some(false))]).collect()
        }
    };
    build::union_of_alike(parts?, with.ids)
}
