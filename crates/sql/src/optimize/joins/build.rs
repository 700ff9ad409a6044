//! A join tree as a plan. Every condition is applied at the first operator that has all of its columns.

use std::sync::Arc;

use datafusion::common::{DFSchemaRef, NullEquality, Result};
use datafusion::logical_expr::utils::conjunction;
use datafusion::logical_expr::{Expr, Filter, Join, JoinConstraint, JoinType, LogicalPlan, Projection};

use super::graph::{Graph, Key, mirror};
use super::search::Tree;
use super::size::Size;
use super::{Set, is_within, members};
use crate::optimize::Estimated;
use crate::optimize::cardinality::Estimate;

pub fn build(graph: &Graph, tree: &Tree) -> Result<Estimated> {
    with_columns(build_tree(graph, tree)?, &graph.output)
}

/// Puts the smaller input of a join that cannot be moved on its left.
pub fn choose_sides(join: Join, mut inputs: Vec<Estimate>) -> Result<Estimated> {
    let output = Arc::clone(&join.schema);
    let [left, right] = [&inputs[0], &inputs[1]].map(|input| Size::new(input.rows, input.row_bytes()));
    let is_mirrored = should_mirror(&join, left, right);
    if is_mirrored {
        inputs.reverse();
    }
    let plan = LogicalPlan::Join(if is_mirrored { mirror(join)? } else { join });
    with_columns(Estimated { estimate: Estimate::over(&plan, inputs), plan }, &output)
}

/// `NOT IN` has one form only.
fn should_mirror(join: &Join, left: Size, right: Size) -> bool {
    right.bytes < left.bytes && !join.null_aware
}

/// Restores the columns, and their order, that the operators above expect.
fn with_columns(input: Estimated, output: &DFSchemaRef) -> Result<Estimated> {
    if input.plan.schema().columns() == output.columns() {
        return Ok(input);
    }
    let columns = output.columns().into_iter().map(Expr::Column).collect();
    let plan = LogicalPlan::Projection(Projection::try_new(columns, Arc::new(input.plan))?);
    Ok(Estimated { estimate: Estimate::over(&plan, vec![input.estimate]), plan })
}

fn build_tree(graph: &Graph, tree: &Tree) -> Result<Estimated> {
    let Some([first, second]) = &tree.inputs else {
        let relation = &graph.relations[tree.relations.trailing_zeros() as usize];
        // Conditions on an attached relation are about the rows that its join gives, NULLs included.
        let conditions =
            if relation.attachment.is_some() { Vec::new() } else { conditions(graph, tree.relations, &[]) };
        return filter(relation.input.clone(), conditions);
    };
    let (left, right) = (build_tree(graph, first)?, build_tree(graph, second)?);
    let (left_plan, right_plan) = (Arc::new(left.plan), Arc::new(right.plan));
    let (join, conditions_after) = match graph.attachment(second.relations) {
        Some(attachment) => {
            (rejoin(&attachment.join, left_plan, right_plan)?, conditions(graph, tree.relations, &[first.relations]))
        }
        None => (inner_join(graph, (left_plan, first.relations), (right_plan, second.relations))?, Vec::new()),
    };
    let (join, estimate) = if should_mirror(&join, first.size, second.size) {
        let join = mirror(join)?;
        let estimate = Estimate::join(&join, &right.estimate, &left.estimate);
        (join, estimate)
    } else {
        let estimate = Estimate::join(&join, &left.estimate, &right.estimate);
        (join, estimate)
    };
    let Estimated { plan, estimate } = filter(Estimated { plan: LogicalPlan::Join(join), estimate }, conditions_after)?;
    Ok(Estimated { plan, estimate: estimate.with_rows(tree.size.rows) })
}

fn rejoin(join: &Join, left: Arc<LogicalPlan>, right: Arc<LogicalPlan>) -> Result<Join> {
    let Join { on, filter, join_type, join_constraint, null_equality, null_aware, .. } = join.clone();
    let rejoined = Join::try_new(left, right, on, filter, join_type, join_constraint, null_equality, null_aware)?;
    Ok(rejoined.with_null_aware_value_keys(join.null_aware_value_keys))
}

fn inner_join(graph: &Graph, left: (Arc<LogicalPlan>, Set), right: (Arc<LogicalPlan>, Set)) -> Result<Join> {
    let key = |class, set| representative(graph, class, set).map(|key| key.expr.clone());
    let on = graph.classes.iter().filter_map(|class| key(class, left.1).zip(key(class, right.1))).collect();
    let filter = conjunction(conditions(graph, left.1 | right.1, &[left.1, right.1]));
    let (kind, nulls) = (JoinType::Inner, NullEquality::NullEqualsNothing);
    Join::try_new(left.0, right.0, on, filter, kind, JoinConstraint::On, nulls, false)
}

/// The keys of a class within `set` are already equal, so one stands for all: that of the largest relation, whose
/// scan gains most from a runtime filter.
fn representative<'a>(graph: &Graph, class: &'a [Key], set: Set) -> Option<&'a Key> {
    let rows = |key: &Key| members(key.relations).map(|index| graph.relations[index].input.estimate.rows).sum::<f64>();
    class.iter().filter(|key| is_within(key.relations, set)).max_by(|a, b| rows(a).total_cmp(&rows(b)))
}

/// The conditions that can be checked over `set`, and could not over any one of its `parts`.
fn conditions(graph: &Graph, set: Set, parts: &[Set]) -> Vec<Expr> {
    let is_new = |relations| is_within(relations, set) && !parts.iter().any(|part| is_within(relations, *part));
    let predicates = graph.predicates.iter().filter(|predicate| is_new(predicate.relations));
    let mut conditions: Vec<Expr> = predicates.map(|predicate| predicate.expr.clone()).collect();
    for class in &graph.classes {
        let mut new_keys = class.iter().filter(|key| is_new(key.relations));
        let settled = parts.iter().find_map(|part| representative(graph, class, *part)).or_else(|| new_keys.next());
        conditions.extend(new_keys.filter_map(|key| Some(settled?.expr.clone().eq(key.expr.clone()))));
    }
    conditions
}

fn filter(input: Estimated, conditions: Vec<Expr>) -> Result<Estimated> {
    let Some(predicate) = conjunction(conditions) else { return Ok(input) };
    let plan = LogicalPlan::Filter(Filter::try_new(predicate, Arc::new(input.plan))?);
    Ok(Estimated { estimate: Estimate::over(&plan, vec![input.estimate]), plan })
}
