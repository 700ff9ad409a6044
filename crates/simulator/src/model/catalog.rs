//! A catalog, with a table for each write, and the steps by which a coordinator commits to it.
//!
//! Like a REST catalog, it takes a commit only if the table is as its sender last saw it. Other writers keep changing the
//! table, answers get lost, and a request may arrive long after its sender has given up on it, or died.

use std::time::Duration;

use holdfast_protocol::{Attempt, AttemptId, Epoch, ErrorCode, QueryError, Segment, StageId, TaskId, codec};
use holdfast_scheduler::owner::CommitOutcome;

use super::data;
use crate::check;
use crate::client::Query;
use crate::model::network::Endpoint;
use crate::moments::Moment;
use crate::node::coordinator;
use crate::world::{Event, QueryIndex, World};

const CHANCE_OF_OUTAGE: f64 = 0.1;
const CHANCE_OF_LOST_ANSWER: f64 = 0.25;
const CHANCE_OF_OTHER_COMMIT: f64 = 0.3;
const CHANCE_OF_DROP: f64 = 0.03;
/// For a coordinator that is cut off.
const TIMEOUT: Duration = Duration::from_secs(4);

#[derive(Debug, Default)]
pub struct Table {
    version: u32,
    /// How often a coordinator that is not cut off has set out to commit the write.
    pub tries: usize,
    /// The files of each commit that the write has made.
    pub snapshots: Vec<Vec<Segment>>,
    pub was_dropped: bool,
}

#[derive(Clone, Copy, Debug)]
pub struct Try {
    pub from: usize,
    pub query: QueryIndex,
    pub epoch: Epoch,
    pub in_doubt: bool,
}

#[derive(Debug)]
pub enum Step {
    /// The coordinator reads the log and the table.
    Look,
    /// It sends what it has built on them. It may have been frozen since.
    Send(Request),
    Answer(CommitOutcome),
}

#[derive(Debug)]
pub struct Request {
    version: u32,
    files: Vec<Segment>,
}

impl World {
    pub(crate) fn take_commit_step(&mut self, at: Try, step: Step) {
        match step {
            Step::Look => self.look_at_table(at),
            Step::Send(_) if self.is_cut_off(at.from) => {
                self.next_step(at, TIMEOUT, Step::Answer(CommitOutcome::Unknown))
            }
            Step::Send(request) if self.random.chance(CHANCE_OF_LOST_ANSWER) => {
                let (timeout, lands) = (self.random.seconds(0.01..3.0), self.random.seconds(0.001..20.0));
                self.next_step(at, timeout, Step::Answer(CommitOutcome::Unknown));
                self.after(lands, Event::Commit { at, request, is_awaited: false });
            }
            Step::Send(request) => {
                self.after(self.settings.network_delay, Event::Commit { at, request, is_awaited: true })
            }
            Step::Answer(outcome) => {
                let node = &mut self.coordinators[at.from];
                let now = self.now + node.host.skew;
                node.scheduler
                    .iter_mut()
                    .for_each(|it| it.handle_committed(now, &at.query.id(), at.epoch, outcome.clone()));
            }
        }
    }

    fn next_step(&mut self, at: Try, delay: Duration, step: Step) {
        self.tell_coordinator(at.from, delay, coordinator::Event::Commit(at, step));
    }

    fn look_at_table(&mut self, at: Try) {
        self.queries[at.query].table.tries += usize::from(!self.is_cut_off(at.from));
        let not_sent = |code| Step::Answer(CommitOutcome::NotSent(QueryError::new(code, "not now")));
        let Some(delay) = self.ledger_round_trip(at.from) else {
            return self.next_step(at, Duration::from_secs(1), not_sent(ErrorCode::LedgerUnavailable));
        };
        let log = self.ledger.log(at.query).filter(|log| log.is_committing() && log.epoch == at.epoch);
        let Some(files) = log.and_then(|log| log.prepared.clone()) else {
            self.read_log(at.from, at.query, coordinator::Event::Log);
            return self.next_step(at, delay, not_sent(ErrorCode::LedgerUnavailable));
        };
        self.queries[at.query].history.catalog_failed_last_try = false;
        if self.is_cut_off(at.from) {
            return self.next_step(at, delay + TIMEOUT, not_sent(ErrorCode::CatalogUnavailable));
        }
        let Query { table, history, .. } = &mut self.queries[at.query];
        table.was_dropped |= table.snapshots.is_empty() && self.random.chance(CHANCE_OF_DROP);
        let step = match () {
            () if self.random.chance(CHANCE_OF_OUTAGE) => {
                history.catalog_failed_last_try = true;
                history.catalog_given_up_from.get_or_insert(self.now + self.settings.owner.stall_timeout);
                not_sent(ErrorCode::CatalogUnavailable)
            }
            () if !table.snapshots.is_empty() => applied(at),
            () if table.was_dropped => {
                let result = Err(QueryError::new(ErrorCode::CommitConflict, "the table was dropped"));
                Step::Answer(CommitOutcome::Settled { result, withdrawn: !at.in_doubt })
            }
            () => Step::Send(Request { version: table.version, files }),
        };
        let building = self.random.seconds(0.001..1.0);
        self.next_step(at, delay + building, step);
        self.reach(Moment::TableRead, Endpoint::Coordinator(at.from));
    }

    pub(crate) fn land_commit(&mut self, at: Try, request: Request, is_awaited: bool) {
        let table = &mut self.queries[at.query].table;
        table.version += u32::from(self.random.chance(CHANCE_OF_OTHER_COMMIT));
        let is_taken = table.version == request.version && !table.was_dropped;
        if is_taken {
            table.version += 1;
            table.snapshots.push(request.files);
            self.note(check::writes::agree(self, at.query));
            self.reach(Moment::Committed, Endpoint::Coordinator(at.from));
        }
        if is_awaited {
            self.next_step(at, self.settings.network_delay, if is_taken { applied(at) } else { Step::Look });
        }
    }
}

fn applied(at: Try) -> Step {
    let (task, attempt) = (TaskId { stage: StageId(u32::MAX), index: 0 }, Attempt { epoch: at.epoch, number: 0 });
    let one_page = (0..).find(|value| data::page_count(*value) == 1).map(|value: u64| codec::encode(&value));
    let count = Segment { output: AttemptId { task, attempt }, pages: 1, rows: 1, inline: one_page };
    Step::Answer(CommitOutcome::Settled { result: Ok(count), withdrawn: false })
}
