//! A join on `a = b OR c = d` has no key, so it would try every pair of rows. It becomes a hash join for each alternative,
//! in which a pair counts only if no earlier alternative has it.

use std::sync::Arc;

use datafusion::common::tree_node::Transformed;
use datafusion::common::{NullEquality, Result};
use datafusion::logical_expr::utils::{
    can_hash, conjunction, find_valid_equijoin_key_pair, split_binary, split_conjunction,
};
use datafusion::logical_expr::{BinaryExpr, Expr, ExprSchemable, Join, JoinType, LogicalPlan, Operator};
use itertools::Itertools;

use super::{Estimate, prune_columns};
use crate::plan::{Materializer, build, reads_work_table};

/// Fewer pairs take less time than another stage.
const MANY_PAIRS: f64 = 5e6;
const MAX_ALTERNATIVES: usize = 8;

pub fn join_by_each_alternative(plan: LogicalPlan, materializer: &mut Materializer) -> Result<LogicalPlan> {
    let split = plan.transform_up_with_subqueries(|node| match &node {
        LogicalPlan::Join(join)
            if !reads_work_table(&node)
                && let Some(branches) = branches(join) =>
        {
            union(join, branches, materializer).map(Transformed::yes)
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
    if join.join_type != JoinType::Inner
        || !join.on.is_empty()
        || Estimate::of(&join.left).rows * Estimate::of(&join.right).rows < MANY_PAIRS
    {
        return None;
    }
    let key_of = |test: &Expr| {
        let Expr::BinaryExpr(BinaryExpr { left, op: Operator::Eq, right }) = test else { return None };
        let (left, right) =
            find_valid_equijoin_key_pair(left, right, join.left.schema(), join.right.schema()).ok()??;
        let key_type = left.get_type(join.left.schema()).ok().filter(|it| can_hash(it) && !it.is_nested())?;
        (right.get_type(join.right.schema()).ok()? == key_type).then_some((left, right))
    };
    let conjuncts = split_conjunction(filter);
    conjuncts.iter().find_map(|&choice| {
        let alternatives = Some(split_binary(choice, Operator::Or)).filter(|all| all.len() <= MAX_ALTERNATIVES)?;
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

fn union(join: &Join, branches: Vec<Branch>, with: &mut Materializer) -> Result<LogicalPlan> {
    let left = Arc::new(with.for_rereading(join.left.as_ref().clone())?);
    let right = Arc::new(with.for_rereading(join.right.as_ref().clone())?);
    let hash_join = |Branch { key, filter }| {
        let (left, right, nulls) = (Arc::clone(&left), Arc::clone(&right), NullEquality::NullEqualsNothing);
        Join::try_new(left, right, vec![key], filter, JoinType::Inner, join.join_constraint, nulls, false)
    };
    build::union_of_alike(branches.into_iter().map(hash_join).map_ok(LogicalPlan::Join).try_collect()?, with.ids)
}
