//! Join order. A tree of joins is taken apart into a graph, the cheapest tree over that graph is searched for, and
//! that tree is built, with the smaller input of every join on the left, where the hash table is made.

mod build;
mod graph;
mod search;
mod size;

use datafusion::common::Result;
use datafusion::logical_expr::LogicalPlan;

use super::Estimated;
pub use build::choose_sides;
use graph::Graph;
pub use graph::{can_reorder, mirror};

/// A set of a graph's relations, a bit for each.
type Set = u64;

fn members(set: Set) -> impl Iterator<Item = usize> {
    let rests = std::iter::successors(Some(set), |rest| Some(rest & rest.wrapping_sub(1)));
    rests.take_while(|rest| *rest != 0).map(|rest| rest.trailing_zeros() as usize)
}

fn is_within(part: Set, whole: Set) -> bool {
    part & !whole == 0
}

pub fn reorder(plan: LogicalPlan) -> Result<Estimated> {
    let graph = Graph::of(plan)?;
    build::build(&graph, &search::cheapest(&graph))
}
