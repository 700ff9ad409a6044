//! Clients. Each submits one query until it is acknowledged, reads its pages through any coordinator, and perhaps
//! cancels it.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use holdfast_protocol::{AttemptId, Epoch, QueryId};
use holdfast_scheduler::Time;

use crate::check::errors::History;
use crate::check::{self, pages::Page};
use crate::model::catalog::Catalog;
use crate::model::data::Executions;
use crate::model::planner::Shape;
use crate::node::coordinator;
use crate::node::reader::Copies;
use crate::world::{self, QueryIndex, World};

pub const PAGE_ROWS: u32 = 1000;
const RETRY_AFTER: Duration = Duration::from_secs(1);

#[derive(Clone, Copy, Debug)]
pub enum Event {
    Submit,
    Accepted,
    Read,
    Cancel,
}

/// One change of owner.
#[derive(Clone, Copy, Debug, Default)]
pub struct Takeover {
    /// When the owner before got its notice or stopped, if it did.
    pub cause: Option<Time>,
    pub claimed: Time,
    /// When the new owner first gave a worker a task or shuffle locations.
    pub resumed: Option<Time>,
}

/// A query: what its client has seen, and what really happened to it.
pub struct Query {
    pub id: QueryId,
    pub shape: Shape,
    pub planned_for: Time,
    pub acknowledged: bool,
    /// Whether its client tries again after a refusal.
    pub insists: bool,
    /// The longest wait that a refusal has asked of it.
    pub retry_after: Option<Duration>,
    /// Whether its client waits for its pages.
    pub is_read: bool,
    pub pages: Vec<Page>,
    /// When the client had the last page, or an error.
    pub ended: Option<Time>,
    pub executions: Executions,
    pub(crate) copies: Copies,
    /// When each attempt was sent that has not started yet.
    pub launches: BTreeMap<AttemptId, Time>,
    /// When the ledger took its ending.
    pub concluded: Option<Time>,
    pub history: History,
    pub(crate) catalog: Catalog,
    pub owner_troubled: Option<Time>,
    pub takeovers: Vec<Takeover>,
    /// When an owner was waiting for the store to say what it has.
    pub searches: Vec<Range<Time>>,
    /// Those of which the store has word.
    pub recorded_crashes: Vec<AttemptId>,
    /// When it was last seen to wait behind a limit on queries at once.
    pub queued_until: Time,
    /// The same, before its first task. A successor that knows of none may queue it again.
    pub first_queued_until: Time,
    /// An attempt of it has had to wait for its reader.
    pub has_paused: bool,
    read_due: bool,
}

impl Query {
    pub fn has_begun(&self) -> bool {
        self.executions.all().next().is_some() || !self.launches.is_empty()
    }

    pub fn is_given_up(&self) -> bool {
        !self.insists && self.retry_after.is_some()
    }

    pub fn note_queued(&mut self, now: Time) {
        self.queued_until = now;
        if !self.has_begun() {
            self.first_queued_until = now;
        }
    }

    pub fn note_claim(&mut self, now: Time) {
        self.takeovers.push(Takeover { cause: self.owner_troubled.take(), claimed: now, resumed: None });
    }

    /// The one that began this epoch.
    pub fn takeover(&self, epoch: Epoch) -> Option<&Takeover> {
        self.takeovers.get((epoch.0 as usize).checked_sub(2)?)
    }

    /// Returns whether this is a new owner's first.
    pub fn note_work(&mut self, now: Time, epoch: Epoch) -> bool {
        let takeover = (epoch.0 as usize).checked_sub(2).and_then(|nth| self.takeovers.get_mut(nth));
        takeover.filter(|it| it.resumed.is_none()).map(|it| it.resumed = Some(now)).is_some()
    }
}

impl World {
    pub fn submit(&mut self, after: Duration, shape: Shape) -> QueryIndex {
        let index = QueryIndex(self.queries.len());
        self.queries.push(Query {
            id: index.id(),
            shape,
            planned_for: self.now + after,
            acknowledged: false,
            insists: true,
            retry_after: None,
            is_read: true,
            pages: Vec::new(),
            ended: None,
            copies: Copies::default(),
            executions: Executions::default(),
            launches: BTreeMap::new(),
            concluded: None,
            history: History::default(),
            catalog: Catalog::default(),
            owner_troubled: None,
            takeovers: Vec::new(),
            searches: Vec::new(),
            recorded_crashes: Vec::new(),
            queued_until: Time::default(),
            first_queued_until: Time::default(),
            has_paused: false,
            read_due: false,
        });
        self.open_queries += 1;
        self.after(after, world::Event::Client(index, Event::Submit));
        index
    }

    pub(crate) fn at_client(&mut self, query: QueryIndex, event: Event) {
        match event {
            Event::Submit if !self.queries[query].acknowledged && !self.queries[query].is_given_up() => {
                if let Some(coordinator) = self.any_coordinator() {
                    let delay = self.settings.planning.mul_f64(self.random.factor(0.3));
                    self.tell_coordinator(coordinator, delay, coordinator::Event::Submit(query));
                }
                self.after(RETRY_AFTER, world::Event::Client(query, event));
            }
            Event::Cancel if self.queries[query].ended.is_none() => {
                self.queries[query].history.cancelled = true;
                if let Some(coordinator) = self.any_coordinator() {
                    self.tell_coordinator(coordinator, self.settings.network_delay, coordinator::Event::Cancel(query));
                }
                self.after(RETRY_AFTER, world::Event::Client(query, event));
            }
            Event::Submit | Event::Cancel => {}
            Event::Accepted => {
                self.queries[query].acknowledged = true;
                self.note(check::progress::acknowledged(self, query));
                self.log_grew(query);
            }
            Event::Read => self.read_pages(query),
        }
    }

    pub(crate) fn note_refusal(&mut self, query: QueryIndex, retry_after: Duration) {
        let state = &mut self.queries[query];
        self.open_queries -= usize::from(!state.insists && !state.is_given_up());
        state.retry_after = state.retry_after.max(Some(retry_after));
    }

    /// The client's request has been waiting for this.
    pub(crate) fn log_grew(&mut self, query: QueryIndex) {
        let state = &mut self.queries[query];
        if state.acknowledged && !std::mem::replace(&mut state.read_due, true) {
            self.after(self.settings.ledger_delay, world::Event::Client(query, Event::Read));
        }
    }

    fn read_pages(&mut self, query: QueryIndex) {
        if self.any_coordinator().and_then(|coordinator| self.ledger_round_trip(coordinator)).is_none() {
            return self.after(RETRY_AFTER / 5, world::Event::Client(query, Event::Read));
        }
        self.queries[query].read_due = false;
        self.note_gap_in_fleet();
        let Some(log) = self.ledger.log(query) else { return };
        let state = &mut self.queries[query];
        let mut checked = check::pages::read(log, &state.executions, &mut state.pages);
        if log.ending.is_some() && state.ended.is_none() {
            let from_store = log.segments.last().is_some_and(|(_, segment)| segment.inline.is_none());
            let last_page = if from_store { self.store.delay(self.now, &mut self.random) } else { Duration::ZERO };
            state.ended = Some(self.now + last_page);
            self.open_queries -= 1;
            let writes = log.acceptance.change.is_some();
            checked =
                checked.and_then(|()| if writes { Ok(()) } else { check::answer::published(log, &state.executions) });
            checked = checked.and_then(|()| check::errors::ending(log, state));
        }
        self.note(checked);
    }

    /// A client is turned away by a coordinator that has a notice or is not there, and goes to the next.
    fn any_coordinator(&mut self) -> Option<usize> {
        let open: Vec<_> = self.live_coordinators().filter(|&index| !self.coordinators[index].draining).collect();
        self.random.pick(&open)
    }
}
