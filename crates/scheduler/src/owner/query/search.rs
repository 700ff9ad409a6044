//! Looking in the store for outputs that were saved without this owner hearing of it.
//!
//! A saved output ends with its own report, so it can be adopted without its holder and without the owner that it was
//! made for. The query's folder is listed after a takeover, and again before a rollback. What the listing shows is only
//! a *lead*: its report is read if lineage finds its task missing, and meanwhile the task neither runs nor wants its
//! inputs. So a successor reads about as many reports as it lacks outputs, and none of stages that are long done.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use holdfast_protocol::{Attempt, AttemptId, Bundled, Epoch, Listing, QueryId, Save, StageId, TaskId};

use super::graph::Graph;
use crate::owner::{Action, Shared};
use crate::{Sabotage, Time};

/// A query waits for an answer of the store for this part of its age, since its age is the most that it could lose.
const WAIT_PARTS_OF_AGE: u32 = 10;
/// Nearly every request to a sound store is answered in this time.
const SHORTEST_WAIT: Duration = Duration::from_millis(250);
/// Enough to list a hundred thousand outputs.
const LONGEST_WAIT: Duration = Duration::from_secs(10);
const RETRY_AFTER: Duration = Duration::from_secs(1);
/// Few enough to be answered within the wait.
const READS_AT_ONCE: usize = 256;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
enum Request {
    #[default]
    None,
    Listing {
        asked: Time,
    },
    Reading,
    Failed {
        retry_at: Time,
    },
}

#[derive(Debug, Default)]
pub(super) struct Search {
    request: Request,
    /// A listing is wanted that is no older than this.
    list_from: Option<Time>,
    leads: BTreeMap<AttemptId, Option<Bundled>>,
    /// Outputs that were adopted on the log's word, until a listing has shown that the store still has them.
    expected: BTreeSet<AttemptId>,
    /// Outputs whose reports were read already, or that a reader has found the store to have lost.
    ruled_out: BTreeSet<AttemptId>,
    /// Lineage has found a task missing that may have a lead.
    has_new_need: bool,
    unanswered_since: Option<Time>,
    /// The store has kept the query waiting for too long. The search goes on, but nothing waits for it.
    overdue: bool,
    /// Which tasks are sought has changed, and lineage has yet to see it.
    stale: bool,
}

impl Search {
    pub fn list(&mut self, shared: &Shared) {
        if !Sabotage::Search.is_on(shared.settings.sabotage) {
            self.list_from = Some(shared.now);
        }
    }

    pub fn expect(&mut self, id: AttemptId) {
        self.expected.insert(id);
    }

    /// Its holder went without a goodbye, and may have saved it while it could not say so. A worker that has no owner to
    /// tell saves each output under its own name.
    pub fn suppose_saved(&mut self, shared: &Shared, id: AttemptId) {
        if !Sabotage::Search.is_on(shared.settings.sabotage) && !self.ruled_out.contains(&id) {
            self.leads.entry(id).or_insert(None);
            self.stale = true;
        }
    }

    pub fn rule_out(&mut self, id: AttemptId) {
        self.stale |= self.leads.remove(&id).is_some();
        self.ruled_out.insert(id);
    }

    pub fn has_leads_of(&self, stage: StageId) -> bool {
        self.leads.keys().any(|lead| lead.task.stage == stage)
    }

    pub fn forget_leads_of(&mut self, stage: StageId) {
        self.leads.retain(|lead, _| lead.task.stage != stage);
    }

    /// Whether the store may yet show something that is missing.
    pub fn is_unfinished(&self) -> bool {
        self.list_from.is_some() || self.request != Request::None
    }

    pub fn unanswered_since(&self) -> Option<Time> {
        self.unanswered_since
    }

    pub fn awaits_listing(&self) -> bool {
        self.list_from.is_some() && !self.overdue
    }

    /// Whether the query waits for a listing that is late. Each owner does so anew, so that must count as a stall.
    pub fn holds_up_query(&self, now: Time) -> bool {
        self.awaits_listing() && self.unanswered_since.is_some_and(|since| now - since >= RETRY_AFTER)
    }

    /// Whether the task should wait for what the store has of it.
    pub fn awaits(&self, task: TaskId) -> bool {
        let first = AttemptId { task, attempt: Attempt { epoch: Epoch(0), number: 0 } };
        !self.overdue && self.leads.range(first..).next().is_some_and(|(lead, _)| lead.task == task)
    }

    pub fn handle_tick(&mut self, now: Time, age: Duration) {
        let wait = (age / WAIT_PARTS_OF_AGE).clamp(SHORTEST_WAIT, LONGEST_WAIT);
        if !self.overdue && self.unanswered_since.is_some_and(|since| now - since >= wait) {
            (self.overdue, self.stale) = (true, true);
        }
        if matches!(self.request, Request::Failed { retry_at } if retry_at <= now) {
            (self.request, self.has_new_need) = (Request::None, true);
        }
    }

    /// Makes the next request, if there is call for one.
    pub fn advance(&mut self, shared: &mut Shared, query: &QueryId, graph: &Graph) {
        if self.request != Request::None {
            return;
        }
        if self.list_from.is_some() {
            self.request = Request::Listing { asked: shared.now };
            shared.act(Action::ListSaved { query: query.clone() });
        } else if std::mem::take(&mut self.has_new_need) {
            let needed =
                self.leads.iter().filter(|(lead, _)| graph[lead.task.stage].need().is_missing(lead.task.index));
            let outputs: Vec<_> = needed.take(READS_AT_ONCE).map(|(&id, &bundled)| Save { id, bundled }).collect();
            if !outputs.is_empty() {
                self.request = Request::Reading;
                shared.act(Action::ReadSaved { query: query.clone(), outputs });
            }
        }
        self.unanswered_since = self.is_unfinished().then(|| self.unanswered_since.unwrap_or(shared.now));
    }

    pub fn is_stale(&self) -> bool {
        self.stale
    }

    pub fn begin_review(&mut self) {
        (self.stale, self.has_new_need) = (false, true);
    }

    /// Takes the listing that was asked for, if any was, and leaves in it only what can be of use to this `epoch`.
    /// Returns the outputs that were adopted on the log's word, and that the store does not have.
    pub fn note_listing(&mut self, graph: &Graph, epoch: Epoch, listing: &mut Listing) -> Option<BTreeSet<AttemptId>> {
        let Request::Listing { asked } = self.request else { return None };
        self.list_from.take_if(|from| *from <= asked);
        self.note_answer();
        // The others were made by another run under this id, from a plan that this log may not have.
        let Listing { outputs, crashes } = listing;
        outputs.retain(|save| save.id.attempt.epoch.timeline() == epoch.timeline());
        crashes.retain(|id| id.attempt.epoch.timeline() == epoch.timeline());
        let alone: BTreeSet<_> = outputs.iter().filter(|save| save.bundled.is_none()).map(|save| save.id).collect();
        let mut unlisted = std::mem::take(&mut self.expected);
        for &Save { id, bundled } in outputs.iter() {
            unlisted.remove(&id);
            let may_win = graph.task(id.task).is_some() && !graph[id.task.stage].exchange.has_released(id);
            if may_win && !self.is_ruled_out(id) && graph.winner(id).is_none() {
                // An output that is both in a bundle and alone may have been saved again, because the bundle is damaged.
                self.leads.insert(id, bundled.filter(|_| !alone.contains(&id)));
            }
        }
        Some(unlisted)
    }

    pub fn is_ruled_out(&self, id: AttemptId) -> bool {
        self.ruled_out.contains(&id)
    }

    /// Returns whether reports were asked for.
    pub fn note_reports(&mut self) -> bool {
        let was_asked = self.request == Request::Reading;
        if was_asked {
            self.note_answer();
        }
        was_asked
    }

    /// The store has no intact report of the output. A holder that is only cut off may still save it, so a later listing counts.
    pub fn forget_lead(&mut self, id: AttemptId) {
        self.leads.remove(&id);
    }

    pub fn note_failure(&mut self, now: Time) {
        if self.request != Request::None {
            self.request = Request::Failed { retry_at: now + RETRY_AFTER };
        }
    }

    fn note_answer(&mut self) {
        (self.request, self.unanswered_since, self.overdue, self.stale) = (Request::None, None, false, true);
    }
}
