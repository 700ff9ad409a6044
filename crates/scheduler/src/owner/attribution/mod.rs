//! Whose fault a failure is. Nothing here acts: it is told of failures and successes, and says what follows.
//!
//! | the fault is | once | and then |
//! |---|---|---|
//! | the worker's | it fails probes that others pass, or its failed tasks keep succeeding elsewhere (`health`) | it is set aside |
//! | the query's | a task has panicked, or the query has crashed workers, three times (`poison`) | the query fails |
//! | a file's | an [`Inquiry`] has found that no worker can use it | the query fails |
//! | unknown | until then | the task runs again, for as long as its query may stall |
//!
//! An error for a file may be final, and any number of workers may lack a role or a mount. So an inquiry goes through these steps,
//! and the task's success ends it at any of them:
//!
//! ```text
//! InTurn --- sound workers agree ---> AtOnce --- all agree ---> the file's fault
//!   ^                                  |    \                          ^
//!   |<-- there may be other workers ---'     '--> ByOwner --- it agrees
//!   '<-- the owner can read the file ---------------'
//! ```
//!
//! A way back defers the decision. The log says since when, so that a new owner does not begin to wait afresh, and a decision
//! that is deferred for as long as a query may stall ends in a retryable error.

mod census;
mod failures;
mod poison;

use std::collections::BTreeSet;
use std::time::Duration;

use holdfast_protocol::{AttemptId, ErrorCode, NodeId, QueryError};

pub use self::census::Census;
pub use self::failures::{Failures, MOST_WITNESSES, TaskFailure, is_disk_fault};
pub use self::poison::PoisonBackoff;
use super::Shared;
use super::fleet::Fleet;
use crate::Time;

/// What a failure leads to, besides another attempt.
#[derive(Debug, PartialEq, Eq)]
pub enum Decision {
    /// Log that the decision on the task's files is deferred, unless the log says so already.
    Defer,
    /// Have the owner read the task's files as they were pinned, and call [`Inquiry::handle_files_tried`].
    TryFiles,
    Fail(QueryError),
}

/// What an inquiry needs to know of its query.
#[derive(Clone, Copy)]
pub struct View<'a> {
    pub shared: &'a Shared,
    /// How long the query's decision has been deferred.
    pub deferred_for: Duration,
    /// The query has been taken over, and a worker has yet to say what it has of it.
    pub may_lack_inventories: bool,
}

/// Finds out whether the files that a stage's task is refused are at fault. It is about one task at a time.
#[derive(Debug, Default)]
pub struct Inquiry {
    /// The first of the unfinished tasks to have been refused a file.
    first_refused: Option<u32>,
    step: Step,
}

#[derive(Debug, Default)]
enum Step {
    /// Tasks go from worker to worker, like any that fail.
    #[default]
    InTurn,
    /// The task goes to all the other workers at once. In a large fleet those that have refused it are a sample, and the few
    /// sound ones may all be outside it. And one that is set aside may be well again, or lack something else.
    AtOnce {
        index: u32,
        /// The error of the workers that were asked in turn. Whoever answers last may have another, for an illness of its own.
        error: QueryError,
        began: Time,
        /// Workers that come later are left out, or a fleet that keeps changing would never be done.
        undecided: BTreeSet<NodeId>,
    },
    /// The owner tries the files itself, and the stage waits. Workers with the wrong endpoint all find another version of a
    /// file, and the only worker with access to a table may be too sick to answer.
    ByOwner { attempt: AttemptId, error: QueryError },
}

impl Inquiry {
    /// The attempt has found a file unreadable on `worker`. `failures` are its task's, with this one.
    pub fn handle_refusal(
        &mut self,
        view: View<'_>,
        (attempt, worker, error): (AttemptId, NodeId, &QueryError),
        failures: &Failures,
        is_missing: impl Fn(u32) -> bool,
    ) -> Option<Decision> {
        let (Shared { fleet, now, .. }, own) = (view.shared, attempt.task.index);
        self.first_refused = self.first_refused.filter(|&it| is_missing(it)).or(Some(own));
        if matches!(self.step, Step::AtOnce { index, .. } if index != own && !is_missing(index)) {
            self.step = Step::InTurn;
        }
        let error = match &mut self.step {
            Step::AtOnce { index, error, began, undecided } if *index == own => {
                let is_examined = |it| fleet.health(it).has_cleared(*began) || fleet.health(it).has_faulted(*began);
                let is_ruled_out = |it| fleet.sickness(it).is_some() && !fleet.is_worth_asking(it) && is_examined(it);
                undecided.retain(|&it| it != worker && fleet.is_staying(it) && !is_ruled_out(it));
                undecided.is_empty().then(|| error.clone())?
            }
            Step::ByOwner { .. } => return None,
            _ if !failures.speak_against_file(view.shared, error) => return None,
            step => {
                let witnesses: BTreeSet<_> = failures.witnesses().collect();
                let is_undecided = |&it: &NodeId| {
                    it != worker && fleet.is_staying(it) && (fleet.sickness(it).is_some() || !witnesses.contains(&it))
                };
                let undecided: BTreeSet<_> = fleet.members().filter(is_undecided).collect();
                if !undecided.is_empty() {
                    if matches!(step, Step::InTurn) {
                        *step = Step::AtOnce { index: own, error: error.clone(), began: *now, undecided };
                    }
                    return None;
                }
                error.clone()
            }
        };
        Some(self.decide(view, attempt, error, failures))
    }

    /// Every worker that could be asked has refused the file.
    fn decide(&mut self, view: View<'_>, attempt: AttemptId, error: QueryError, failures: &Failures) -> Decision {
        let shared = view.shared;
        // A cluster may keep changing for ever, so that is reason enough only for a while. And a replacement would find
        // another version of the file too.
        let awaits_replacements = (shared.expects_replacements() || view.may_lack_inventories)
            && !error.is_superseded()
            && view.deferred_for < shared.patience_with_replacements();
        if !shared.is_discovered() || shared.peers_reach_others() || awaits_replacements {
            self.end_asking(attempt.task.index);
            defer(view, &error)
        } else if error.is_superseded()
            || (error.code == ErrorCode::PermissionDenied && failures.lack_a_witness(shared))
        {
            self.step = Step::ByOwner { attempt, error };
            Decision::TryFiles
        } else {
            Decision::Fail(error)
        }
    }

    /// A denied write leaves no file to try, so its files count as readable.
    pub fn handle_files_tried(&mut self, view: View<'_>, tried: AttemptId, are_readable: bool) -> Option<Decision> {
        let Step::ByOwner { attempt, error } = &self.step else { return None };
        let decision = if are_readable { defer(view, error) } else { Decision::Fail(error.clone()) };
        (*attempt == tried).then(|| self.step = Step::InTurn).and(Some(decision))
    }

    /// The worker will not get as far as the task's files. One that is set aside has one try, however that fails or hangs.
    pub fn give_up_on(&mut self, own: u32, worker: NodeId) {
        if let Step::AtOnce { index, undecided, .. } = &mut self.step
            && *index == own
        {
            undecided.remove(&worker);
        }
    }

    pub fn handle_success(&mut self, index: u32) {
        self.first_refused.take_if(|first| *first == index);
        self.end_asking(index);
    }

    fn end_asking(&mut self, own: u32) {
        match self.step {
            Step::AtOnce { index, .. } if index == own => self.step = Step::InTurn,
            Step::ByOwner { attempt, .. } if attempt.task.index == own => self.step = Step::InTurn,
            _ => {}
        }
    }

    /// Whether the task may be sent to several workers at once.
    pub fn is_about(&self, own: u32) -> bool {
        self.first_refused == Some(own) || matches!(self.step, Step::AtOnce { index, .. } if index == own)
    }

    /// Whether the task is to go to this worker, or has gone there, with all the others.
    pub fn is_asking(&self, own: u32, worker: NodeId) -> bool {
        matches!(&self.step, Step::AtOnce { index, undecided, .. } if *index == own && undecided.contains(&worker))
    }

    pub fn holds_up_stage(&self) -> bool {
        matches!(self.step, Step::ByOwner { .. })
    }

    /// Returns a task that has been refused a file, and the workers that it is to go to together. A query whose owners keep
    /// changing `is_hurried`: to ask in turn may take longer than any of them lasts.
    pub fn to_ask_at_once(&self, fleet: &Fleet, is_hurried: bool) -> Option<(u32, Vec<NodeId>)> {
        match &self.step {
            Step::AtOnce { index, undecided, .. } => Some((*index, undecided.iter().copied().collect())),
            _ => Some((self.first_refused.filter(|_| is_hurried)?, fleet.active_after(None, MOST_WITNESSES))),
        }
    }
}

fn defer(view: View<'_>, error: &QueryError) -> Decision {
    if view.deferred_for < view.shared.settings.stall_timeout {
        Decision::Defer
    } else {
        Decision::Fail(unconfirmed(error))
    }
}

/// Returns the error as a retryable one. Until sound workers agree, nothing is known against the query.
pub fn unconfirmed(error: &QueryError) -> QueryError {
    let code = if error.code.retryable() { error.code } else { ErrorCode::StoreUnavailable };
    QueryError { code, ..error.clone() }
}
