//! A coordinator: the production scheduler, wired to the simulated ledger, planner and workers.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use holdfast_protocol::{
    Acceptance, AttemptId, Change, Concurrency, ENGINE_VERSION, Ending, Entry, Envelope, Limits, Listing, NodeId,
    Outcome, Output, PlanStep, QueryContext, QueryLog, Record, Role, ToCoordinator, ToWorker,
};
use holdfast_scheduler::owner::{self, Action, AppendOutcome, Scheduler};
use holdfast_scheduler::{Skew, Time};

use super::commit::{self, Turn};
use super::failure_detector::{FailureDetector, Findings};
use super::{TICK, worker};
use crate::measure::{self, Stopwatch};
use crate::model::ledger::{Append, Purpose};
use crate::model::network::{Endpoint, Host};
use crate::model::planner::{StageShape, Work};
use crate::moments::Moment;
use crate::world::{self, QueryIndex, World};
use crate::{check, client};

/// Events that arrive within this time of the first share one round of decisions.
const ROUND: Duration = Duration::from_micros(200);

#[derive(Debug)]
pub enum Event {
    Tick,
    Poll,
    Message(usize, Envelope<ToCoordinator>),
    Disconnected {
        worker: usize,
        session: u64,
    },
    Submit(QueryIndex),
    Cancel(QueryIndex),
    Appended(Append, AppendOutcome),
    Planned {
        query: QueryIndex,
        step: u32,
        result: PlanStep,
    },
    /// Another coordinator has cancelled the query.
    Hint(QueryIndex),
    Log(Box<QueryLog>),
    Orphan(Box<QueryLog>),
    Listed(QueryIndex, Listing),
    Read(QueryIndex, Vec<(AttemptId, Option<Output>)>),
    SearchFailed(QueryIndex),
    FilesTried(QueryIndex, AttemptId, bool),
    Commit(Turn, commit::Event),
    Beat,
    /// One that is not `regular` was asked for by a peer with a notice.
    ReadPeers {
        regular: bool,
    },
    PeersRead(Findings),
    Notice,
}

impl Event {
    pub fn is_routine(&self) -> bool {
        matches!(
            self,
            Self::Tick
                | Self::Poll
                | Self::Beat
                | Self::ReadPeers { .. }
                | Self::PeersRead(_)
                | Self::Message(_, Envelope { message: ToCoordinator::Heartbeat(_) | ToCoordinator::Measured(_), .. })
        )
    }
}

pub struct Coordinator {
    pub id: NodeId,
    pub host: Host,
    /// It is never reclaimed.
    pub stable: bool,
    pub draining: bool,
    /// Until then it alone reaches neither the store nor the catalog.
    pub cut_off_until: Time,
    /// Until it dies.
    pub scheduler: Option<Box<Scheduler>>,
    pub(super) detector: FailureDetector,
    pub stopwatch: Stopwatch,
    poll_due: bool,
}

impl World {
    pub fn add_coordinator(&mut self, stable: bool) {
        let (index, host) = (self.coordinators.len(), self.new_host());
        let id = NodeId::new(Role::Coordinator, index as u64);
        let mut scheduler = Box::new(Scheduler::new(id, self.settings.owner.clone(), self.now + host.skew));
        // The ledger's clock is the true one.
        scheduler.handle_clock(self.now + host.skew, Skew { lead: host.skew, ..Skew::default() });
        let scheduler = Some(scheduler);
        let detector = FailureDetector::new(id, self.settings.takeover_after);
        let (draining, cut_off_until, stopwatch, poll_due) = Default::default();
        self.coordinators.push(Coordinator {
            id,
            host,
            stable,
            draining,
            cut_off_until,
            scheduler,
            detector,
            stopwatch,
            poll_due,
        });
        for event in [Event::Tick, Event::Beat, Event::ReadPeers { regular: true }] {
            let phase = self.random.between(Duration::ZERO..TICK);
            self.tell_coordinator(index, phase, event);
        }
    }

    pub(crate) fn is_cut_off(&self, coordinator: usize) -> bool {
        self.now < self.coordinators[coordinator].cut_off_until
    }

    pub(crate) fn tell_coordinator(&mut self, index: usize, delay: Duration, event: Event) {
        self.after(delay, world::Event::Coordinator(index, event));
    }

    pub(crate) fn at_coordinator(&mut self, index: usize, event: Event) {
        let node = &mut self.coordinators[index];
        let now = self.now + node.host.skew;
        let Some(scheduler) = node.scheduler.as_mut() else { return };
        let watch = &mut node.stopwatch;
        match event {
            Event::Poll => {
                node.poll_due = false;
                let actions = watch.time(|| scheduler.poll(now));
                watch.end_round();
                return actions.into_iter().for_each(|action| self.perform_for_owner(index, action));
            }
            Event::Tick => {
                watch.time(|| scheduler.handle_tick(now));
                self.tell_coordinator(index, TICK, Event::Tick);
            }
            Event::Message(worker, envelope) => {
                watch.time(|| scheduler.handle_message(now, worker::id(worker), envelope))
            }
            Event::Disconnected { worker, session } => scheduler.handle_disconnected(now, worker::id(worker), session),
            Event::Submit(query) => self.accept(index, query),
            Event::Cancel(query) => self.cancel(index, query),
            Event::Appended(append, outcome) => self.appended(index, now, &append, outcome),
            Event::Planned { query, step, result } => scheduler.handle_planned(now, &query.id(), step, Ok(result)),
            Event::Hint(query) => self.read_log(index, query, Event::Log),
            Event::Log(log) => scheduler.handle_log(now, &log),
            Event::Orphan(log) => {
                watch.time(|| scheduler.handle_orphan(now, *log));
                self.reach(Moment::OrphanRead, Endpoint::Coordinator(index));
            }
            Event::Listed(query, listing) => scheduler.handle_listed(now, &query.id(), listing),
            Event::Read(query, reports) => scheduler.handle_read(now, &query.id(), reports),
            Event::SearchFailed(query) => scheduler.handle_search_failed(now, &query.id()),
            Event::FilesTried(query, attempt, are_readable) => {
                scheduler.handle_files_tried(now, &query.id(), attempt, are_readable)
            }
            Event::Commit(turn, event) => self.at_committer(turn, event),
            Event::Beat => self.beat(index),
            Event::ReadPeers { regular } => self.start_reading_peers(index, regular),
            Event::PeersRead(findings) => self.finish_reading_peers(index, now, findings),
            Event::Notice => {
                scheduler.handle_notice(now);
                node.draining = true;
                self.write_beat(index);
            }
        }
        if !std::mem::replace(&mut self.coordinators[index].poll_due, true) {
            self.tell_coordinator(index, ROUND, Event::Poll);
        }
    }

    fn perform_for_owner(&mut self, index: usize, action: Action) {
        match action {
            Action::Send { worker, envelope } => {
                self.measures.note_order(&envelope.message);
                self.reach(Moment::of_order(&envelope.message), Endpoint::Coordinator(index));
                if let ToWorker::Launch { query, epoch, .. } | ToWorker::Locations { query, epoch, .. } =
                    &envelope.message
                    && self.queries[QueryIndex::of(query)].note_work(self.now, *epoch)
                {
                    self.reach(Moment::Resumed, Endpoint::Coordinator(index));
                }
                if let ToWorker::Launch { query, launch, .. } = &envelope.message {
                    self.queries[QueryIndex::of(query)].launches.insert(launch.id, self.now);
                    let verdict = check::blame::launch(self, QueryIndex::of(query), launch, worker.number() as usize);
                    self.note(verdict);
                    self.note(check::rework::launch(self, QueryIndex::of(query), launch));
                }
                let bytes = measure::wire_bytes(&envelope.message);
                self.send_to_worker(index, worker.number() as usize, bytes, || {
                    worker::Event::Message(index, envelope.clone())
                });
            }
            Action::Disconnect { worker, session } => self.send_to_worker(index, worker.number() as usize, 0, || {
                worker::Event::Disconnected { coordinator: index, session }
            }),
            Action::Append { query, position, record } => {
                self.append(Append {
                    from: index,
                    purpose: Purpose::Own,
                    query: QueryIndex::of(&query),
                    position,
                    record,
                });
            }
            Action::ReadLog { query } => self.read_log(index, QueryIndex::of(&query), Event::Log),
            Action::ListSaved { query } => self.list_saved(index, QueryIndex::of(&query)),
            Action::ReadSaved { query, outputs } => self.read_saved(index, QueryIndex::of(&query), outputs),
            Action::TryFiles { query, attempt, .. } => self.try_files(index, QueryIndex::of(&query), attempt),
            Action::Plan { query, step, progress, finished, .. } => {
                let query = QueryIndex::of(&query);
                let result = self.queries[query].shape.next_step(&progress, &finished, &mut self.random);
                let delay = self.settings.planning.mul_f64(self.random.factor(0.5) / 10.0);
                self.tell_coordinator(index, delay, Event::Planned { query, step, result });
            }
            Action::Commit { query, epoch, progress } => {
                self.begin_commit(Turn { from: index, query: QueryIndex::of(&query), epoch }, progress);
            }
            Action::Ended { .. } => {}
        }
    }

    fn send_to_worker(&mut self, from: usize, to: usize, bytes: u64, event: impl Fn() -> worker::Event) {
        let sent = self.coordinators[from].host.sending.pass(self.now, bytes);
        let ends = (Endpoint::Coordinator(from), Endpoint::Worker(to));
        let in_order = &mut self.workers[to].link(from).last_to_worker;
        let (first, second) = self.network.carry(&mut self.random, sent, ends, in_order);
        first.into_iter().chain(second).for_each(|at| self.agenda.add(at, world::Event::Worker(to, event())));
    }

    /// The answer is as old as the request, which is the stalest that a strictly serializable read can be.
    pub(crate) fn read_log(&mut self, index: usize, query: QueryIndex, answer: fn(Box<QueryLog>) -> Event) {
        if let Some((delay, log)) = self.ledger_round_trip(index).zip(self.ledger.log(query)) {
            self.tell_coordinator(index, delay, answer(Box::new(log.clone())));
        }
    }

    /// A request that is repeated is never refused for load.
    fn refuses(&mut self, index: usize, query: QueryIndex) -> bool {
        if self.ledger.log(query).is_some() {
            return false;
        }
        let Some(scheduler) = self.coordinators[index].scheduler.as_deref_mut() else { return true };
        let client::Query { id, shape, .. } = &self.queries[query];
        let user = format!("u{}", shape.user);
        let retry_after =
            match scheduler.handle_submission(id, shape.class, &user, owner::Shape::new(&user, &shape.label)) {
                None if scheduler.admits(shape.class) => return false,
                Some(owner::Refusal::Backlog { retry_after, .. }) => retry_after,
                _ => Duration::ZERO,
            };
        self.note_refusal(query, retry_after);
        true
    }

    fn accept(&mut self, index: usize, query: QueryIndex) {
        if self.refuses(index, query) {
            return;
        }
        let (node, shape) = (&self.coordinators[index], &self.queries[query].shape);
        let user = format!("u{}", shape.user);
        let change = self.settings.writes.then(Change::default);
        // So short that it often passes while the write is committing.
        let has_limit = change.is_some() && self.random.chance(0.25);
        let run_ms = has_limit.then(|| self.random.seconds(0.5..15.0).as_millis() as u64);
        let in_all = |stages: &[StageShape], bytes: fn(&Work) -> u64| {
            stages.iter().map(|stage| u64::from(stage.tasks) * bytes(&stage.work)).sum()
        };
        let account = |queries| Concurrency { account: "all".into(), queries };
        let context = Arc::new(QueryContext {
            user,
            limits: Limits {
                memory_bytes: self.settings.memory_limit.then_some(u64::MAX),
                worker_memory_bytes: None,
                unread_bytes: self.settings.unread_bytes.filter(|_| change.is_none()),
                run_ms,
                execution_ms: self.settings.execution_limit.map(|limit| limit.as_millis() as u64),
                // Just what it needs, so that it fails if any work is counted twice.
                scan_bytes: self.settings.scan_limit.then(|| in_all(&shape.stages, |work| work.scan_bytes)),
                result_bytes: Some(in_all(&shape.stages[shape.stages.len() - 1..], |work| work.output_bytes)),
                concurrency: Vec::from_iter(self.settings.queries_at_once.map(account)),
                cpu_ms: None,
                cpu_quotas: Vec::new(),
            },
            class: shape.class,
            durability: self.settings.durability,
            page_rows: client::PAGE_ROWS,
            ledger_time_us: self.now.as_micros() as i64,
            ..QueryContext::default()
        });
        let (sql, (columns, schema, plan)) = (shape.label.clone(), Default::default());
        let acceptance = Acceptance {
            sql,
            context,
            engine_version: ENGINE_VERSION,
            columns,
            schema,
            plan,
            scan_bytes: in_all(&shape.stages, |work| work.scan_bytes),
            origin: None,
            change,
            access: Default::default(),
        };
        let first = shape.next_step(&Bytes::new(), &[], &mut self.random);
        let entries = vec![Entry::Accepted(Arc::new(acceptance)), Entry::Planned(Arc::new(first))];
        let record = Arc::new(Record { writer: node.id, entries });
        self.append(Append { from: index, purpose: Purpose::Accept, query, position: 0, record });
    }

    /// Any coordinator can cancel any query, by taking the next position of its log.
    fn cancel(&mut self, index: usize, query: QueryIndex) {
        let Some(log) = self.ledger.log(query).filter(|log| log.can_be_cancelled()) else { return };
        let ending =
            Ending { outcome: Outcome::Cancelled, stats: log.stats, elapsed_ms: 0, outage_ms: 0, details: None };
        let record = Arc::new(Record { writer: self.coordinators[index].id, entries: vec![Entry::Ended(ending)] });
        self.append(Append { from: index, purpose: Purpose::Cancel, query, position: log.next_position, record });
    }

    fn appended(&mut self, index: usize, now: Time, append: &Append, outcome: AppendOutcome) {
        let Some(scheduler) = self.coordinators[index].scheduler.as_mut() else { return };
        let id = self.queries[append.query].id.clone();
        match (append.purpose, outcome) {
            (Purpose::Own, _) => scheduler.handle_appended(now, &id, append.position, outcome),
            (Purpose::Accept, AppendOutcome::Written | AppendOutcome::Conflict) => {
                if let Some(log) = QueryLog::new(id, &append.record).filter(|_| outcome == AppendOutcome::Written) {
                    scheduler.handle_accepted(now, log, self.queries[append.query].shape.forecasts());
                }
                self.after(self.settings.network_delay, world::Event::Client(append.query, client::Event::Accepted));
            }
            (Purpose::Cancel, AppendOutcome::Written) if self.random.chance(self.settings.hint_chance) => {
                scheduler.handle_ended_by_another(now, &id);
                let owner = self.ledger.log(append.query).map_or(index, |log| log.owner.number() as usize);
                self.tell_coordinator(owner, self.settings.network_delay, Event::Hint(append.query));
            }
            // The client asks again.
            (Purpose::Accept | Purpose::Cancel, _) => {}
        }
    }
}
