//! Counts the optimizations that have shaped a stage.
//!
//! A walk makes its choices again at every step, and drops many. So they are read off a stage when that is defined.

use holdfast_plan::body::{Action, Body, JoinDistribution, Routing};
use holdfast_plan::graph::{Graph, Kind};
use holdfast_protocol::{Optimization, OptimizationCounts, OptimizationScope};

use super::fragment::Partitioning;

/// With them comes all else that has been counted since the stage before, such as the rewrites of the logical plan.
pub(super) fn of_stage(graph: &Graph, body: &Body, partitioning: &Partitioning) -> OptimizationCounts {
    body.for_each(&mut |operator| match (&operator.action, &graph.nodes[operator.node].kind) {
        // A join without keys has no other way to run.
        (Action::Join { distribution: JoinDistribution::Broadcast, .. }, Kind::Join(join)) if !join.keys.is_empty() => {
            Optimization::BroadcastJoin.record(1);
        }
        (Action::NotNull(_), _) => Optimization::NullKeyFilter.record(1),
        (Action::Keys(_), _) => Optimization::RuntimeFilterKeys.record(1),
        (Action::BloomPart { .. }, _) => Optimization::RuntimeBloomFilter.record(1),
        (Action::ReadManifests(_), _) => Optimization::ManifestsOnWorkers.record(1),
        _ => {}
    });
    Optimization::RangePartitionedSort.record(matches!(body.routing, Routing::Range { .. }).into());
    of_partitioning(partitioning);
    OptimizationScope::current().map(|scope| scope.take_counts()).unwrap_or_default()
}

fn of_partitioning(partitioning: &Partitioning) {
    match partitioning {
        Partitioning::KeyRanges { range_inputs, .. } if range_inputs.is_empty() => Optimization::Colocation.record(1),
        Partitioning::KeyRanges { .. } => Optimization::RangePartitionedJoin.record(1),
        Partitioning::Skewed { .. } => Optimization::SkewedJoin.record(1),
        Partitioning::Branches(_, branches) => branches.iter().for_each(|(branch, _)| of_partitioning(branch)),
        _ => {}
    }
}
