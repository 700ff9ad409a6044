//! What must hold of the graph between any two events.

use std::collections::BTreeSet;

use holdfast_protocol::{StageId, TaskId};

use super::{Graph, StageState};
use crate::owner::fleet::Fleet;

impl Graph {
    pub fn check_invariants(&self) {
        for stage in &self.stages {
            let (id, need) = (stage.id(), &stage.need);
            let missing = (0..stage.tasks().len() as u32).filter(|&index| need.is_missing(index)).count();
            assert_eq!(missing, need.missing() as usize, "{id:?} miscounts its missing tasks");
            assert!(need.pending().iter().is_sorted_by(|a, b| a < b), "{id:?} has its queue out of order");
            assert!(stage.is_volatile() || stage.choice.is_none(), "{id:?} is repeatable, and has a choice");
            for winner in stage.winners() {
                assert!(winner.is_saved() || winner.holder().is_some(), "{} is nowhere", winner.id());
                assert!(winner.is_saved() || !winner.is_recorded(), "{} is recorded, and not saved", winner.id());
                assert!(stage.exchange.is_indexed(winner), "{} would outlive its holder", winner.id());
                assert!(stage.accepts(winner.id(), winner.output().basis), "{} is of another history", winner.id());
            }
        }
    }

    /// What holds while nothing has asked for lineage to be traced again, so it fails if something should have.
    /// `is_coming` says whether a task's output is on its way.
    pub fn check_lineage(&self, open: &BTreeSet<StageId>, fleet: &Fleet, is_coming: impl Fn(TaskId) -> bool) {
        let assert_known = |stage: &StageState, index: u32| {
            let known = stage.task(index).is_available(fleet) || stage.need.is_missing(index);
            assert!(known, "nobody has noticed that {:?} is missing", stage.task_id(index));
        };
        for stage in &self.stages {
            let need = &stage.need;
            let mut reads = BTreeSet::new();
            for (index, definition) in (0..).zip(&stage.definition.tasks) {
                let id = stage.task_id(index);
                if stage.is_result() || open.contains(&stage.id()) {
                    assert_known(stage, index);
                }
                let is_pending = need.pending().binary_search(&index).is_ok();
                if !need.is_missing(index) {
                    assert!(!is_pending, "{id:?} is pending, and not missing");
                    continue;
                }
                assert!(!stage.task(index).is_available(fleet), "{id:?} is missing, and available");
                if need.is_deferred(index) {
                    assert!(!is_pending, "{id:?} is pending, and deferred");
                    continue;
                }
                let backs_off = self.review_at.is_some_and(|at| at <= stage.retries(index).not_before());
                let is_held_back = stage.on_trial.is_some_and(|tried| tried != index && need.is_missing(tried));
                assert!(
                    is_pending || backs_off || is_held_back || is_coming(id),
                    "{id:?} is missing, and nothing will make it"
                );
                let producers = definition.reads.iter().map(|read| (read.producers.start, read.producers.end));
                reads.extend(stage.definition.inputs.iter().zip(producers));
            }
            for (&input, (start, end)) in reads {
                (start..end).for_each(|index| assert_known(&self[input], index));
            }
        }
    }
}
