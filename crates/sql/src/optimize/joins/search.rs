//! The search for the cheapest join tree: exhaustive for a few relations, and greedy until only a few are left.

use std::rc::Rc;

use itertools::Itertools;

use super::graph::Graph;
use super::size::Size;
use super::{Set, is_within};

/// The exhaustive search tries 3^n splits.
const MAX_EXHAUSTIVE: usize = 10;

/// The cost of a byte, relative to one that a join puts out.
const BUILD_COST: f64 = 3.;
const PROBE_COST: f64 = 0.3;
const SHUFFLE_COST: f64 = 2.;
/// A larger hash table is not copied to every worker, so that both inputs must be shuffled.
const BROADCAST_BYTES: f64 = 64e6;

pub struct Tree {
    pub relations: Set,
    pub size: Size,
    /// An attached relation comes second.
    pub inputs: Option<[Rc<Tree>; 2]>,
    cost: Cost,
}

/// A join without keys is the last resort, whatever it seems to cost: when its estimate is wrong, the error is squared.
#[derive(Clone, Copy, Default, PartialEq, PartialOrd)]
struct Cost {
    keyless_joins: u32,
    work: f64,
}

pub fn cheapest(graph: &Graph) -> Rc<Tree> {
    let leaf =
        |relations| Rc::new(Tree { relations, size: graph.size(relations), inputs: None, cost: Cost::default() });
    let mut forest = (0..graph.relations.len()).map(|index| leaf(1 << index)).collect_vec();
    while forest.len() > MAX_EXHAUSTIVE {
        let joined = most_shrinking_pair(graph, &forest);
        forest.retain(|tree| !is_within(tree.relations, joined.relations));
        forest.push(Rc::new(joined));
    }
    exhaustive(graph, &forest)
}

/// Dynamic programming over the subsets of `forest`, which are numbered by a bit for each of its trees.
fn exhaustive(graph: &Graph, forest: &[Rc<Tree>]) -> Rc<Tree> {
    let mut best: Vec<Option<Rc<Tree>>> = vec![None; 1 << forest.len()];
    for (index, tree) in forest.iter().enumerate() {
        best[1 << index] = Some(Rc::clone(tree));
    }
    for subset in (1..best.len()).filter(|subset| !subset.is_power_of_two()) {
        let parts = std::iter::successors(Some(subset), |part| Some((part - 1) & subset).filter(|part| *part != 0));
        let splits = parts.filter_map(|part| best[part].as_ref().zip(best[subset ^ part].as_ref()));
        let costed = splits.filter_map(|(first, second)| Some((cost(graph, first, second)?, first, second)));
        let winner = costed.reduce(|winner, other| if other.0 < winner.0 { other } else { winner });
        best[subset] = winner.map(|(cost, first, second)| Rc::new(join(graph, first, second, cost)));
    }
    best.pop().flatten().expect("the relations can at least be joined in the order they came in")
}

fn most_shrinking_pair(graph: &Graph, forest: &[Rc<Tree>]) -> Tree {
    let pairs = forest.iter().cartesian_product(forest).filter(|(first, second)| !Rc::ptr_eq(first, second));
    let costed = pairs.filter_map(|(first, second)| Some((cost(graph, first, second)?, first, second)));
    let keyed = costed.min_set_by_key(|(cost, a, b)| cost.keyless_joins - a.cost.keyless_joins - b.cost.keyless_joins);
    let joined = keyed.into_iter().map(|(cost, first, second)| join(graph, first, second, cost));
    joined.min_by(|a, b| a.size.bytes.total_cmp(&b.size.bytes)).expect("some two trees can always be joined")
}

fn join(graph: &Graph, first: &Rc<Tree>, second: &Rc<Tree>, mut cost: Cost) -> Tree {
    let relations = first.relations | second.relations;
    let size = graph.size(relations);
    cost.work += size.bytes;
    Tree { relations, size, inputs: Some([Rc::clone(first), Rc::clone(second)]), cost }
}

/// The cost of two trees and of joining them, without that of the output. `None` if they cannot be joined this way
/// round; either order of an inner join is the same, so only one is tried.
fn cost(graph: &Graph, first: &Tree, second: &Tree) -> Option<Cost> {
    let has_keys = match (graph.attachment(first.relations), graph.attachment(second.relations)) {
        (None, Some(attachment)) if is_within(attachment.requires, first.relations) => !attachment.join.on.is_empty(),
        (None, None) if first.relations < second.relations => graph.classes.iter().any(|class| {
            [first, second].iter().all(|tree| class.iter().any(|key| is_within(key.relations, tree.relations)))
        }),
        _ => return None,
    };
    let (build, probe) = (first.size.bytes.min(second.size.bytes), first.size.bytes.max(second.size.bytes));
    let shuffled = if build > BROADCAST_BYTES { build + probe } else { 0. };
    let compared = if has_keys { 0. } else { first.size.rows * second.size.rows };
    let work = BUILD_COST * build + PROBE_COST * probe + SHUFFLE_COST * shuffled + compared;
    Some(Cost {
        keyless_joins: first.cost.keyless_joins + second.cost.keyless_joins + u32::from(!has_keys),
        work: first.cost.work + second.cost.work + work,
    })
}
