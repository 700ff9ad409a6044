//! A hot key in a window or an aggregate, all of whose rows would meet in one task.
//!
//! Statistics do not tell how frequent a key is, and a plan that is safe at any skew costs even keys more. So the optimizer
//! gives both plans. The usual one begins, and if its shuffle has a hot partition, the skew plan takes over from their input.
//!
//! ```text
//! Window by k                          Skew plan: sample, window by (k, range), join
//!   Shuffle by k: one is hot     =>      The same shuffle, read by producer
//!
//! Aggregate by k, final                Skew plan: a grouping by (k, value) for each value, joins
//!   Shuffle by k: one is hot     =>      A new stage of the input's rows
//!     Aggregate by k, partial
//! ```
//!
//! No stage has been built on the usual plan by then, and the choice is recorded with the stages that follow from it. So
//! lineage sees only ordinary stages, and one execution of the input.

use holdfast_plan::body::Action;
use holdfast_plan::graph::NodeIndex;
use holdfast_protocol::Optimization;

use super::fragment::{Fragment, Partitioning};
use super::{Decided, Waiting, Walk};

impl Walk<'_> {
    /// `grouped` is the node's input. If the node has a skew plan that would end sooner, this takes it and waits.
    pub(super) fn check_for_hot_key(&mut self, index: NodeIndex, grouped: &Fragment) -> Decided<()> {
        let (Some(plan), &Action::Read { port, .. }, Partitioning::Hashed { .. }) =
            (self.graph.skew_plan(index), &grouped.root.action, &grouped.partitioning)
        else {
            return Ok(());
        };
        if !self.is_lopsided(port) || self.largest_share(port) * self.sizing.slots() < f64::from(plan.cost) {
            return Ok(());
        }
        // The input must get the runtime filters that the stages beneath it have had.
        let mut beneath = self.graph.nodes[index].inputs[0];
        while beneath > plan.input {
            self.push_filters(beneath);
            beneath = self.graph.nodes[beneath].inputs[0];
        }
        Optimization::SkewedGrouping.record(1);
        self.keep(plan.input, &[])?;
        let shuffle = self.stage_at(port).stage;
        self.progress.materialized.iter_mut().filter(|it| it.stage == shuffle).for_each(|it| it.is_lopsided = true);
        self.progress.skewed.push(index);
        Err(Waiting)
    }

    /// Whether a hot key in the node's rows can still be spread.
    pub(super) fn is_input_of_skew_plan(&self, index: NodeIndex) -> bool {
        self.graph.skew_plans.iter().any(|plan| plan.input == index)
    }

    pub(super) fn is_in_skew_plan(&self, index: NodeIndex) -> bool {
        self.graph.skew_plans.iter().any(|plan| plan.nodes.contains(&index))
    }
}
