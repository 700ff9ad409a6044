//! One query, as its owner runs it.
//!
//! Events only record facts: this attempt finished, that worker is gone. `settle` then works out what follows from
//! the facts as they now stand. There is no recovery mode, because under churn there would be no leaving it.
//!
//! A query is made of parts that each guard their own state. Those that lineage depends on know when they have changed
//! in a way that it must see.
//!
//! | part | what it knows |
//! |---|---|
//! | `graph` | The stages, their tasks and outputs; by lineage, which must run and which must be kept |
//! | `attempts` | What is running, and where |
//! | `homes` | Which worker has the data of each scan's task, or is fetching it |
//! | `breadths` | Which workers a stage of small tasks keeps to |
//! | `speeds` | How fast each worker runs each stage |
//! | `restores` | Who is about to serve a saved output whose holder has gone |
//! | `congestion` | Which stages run only a few readers at a time, so that those finish before their workers go |
//! | `refusals` | Which saved outputs the store will not give, and how long to wait for them |
//! | `doomed` | Which outputs will go with a worker that has a notice, and when to make them again |
//! | `search` | What the store has that nobody has told of |
//! | `planning` | When more stages are defined |
//! | `pages` | When pages are published |
//! | `commit` | How far a write is from being in its table |
//! | `flow` | How far the result is ahead of its reader |
//! | `writer`, `checkpoints`, `waits` | How anything reaches the ledger, and what goes there for a successor |
//! | `orders` | Which workers have something, and how to address them |
//! | `stall`, `poison` | Whether the query is getting nowhere, or is itself what kills the workers |
//! | `workload` | How much work it is, and so where it stands among the others |
//! | `recorder`, `latency` | What people get to see of all this, and where the time went |
//!
//! The other files each answer one question that spans several parts.
//!
//! | file | question |
//! |---|---|
//! | `tracing` | What follows from a pass of lineage? |
//! | `launch`, `placing` | Which task starts next, and where? |
//! | `overlap` | Which stages start before their inputs have finished? |
//! | `zone` | In which zone do its shuffles stay? |
//! | `riding` | Which tasks start out of turn, beside another query's that fetches the same bytes? |
//! | `outcomes` | What happens when an attempt ends? |
//! | `blame` | May a file be blamed, or may there be workers that have not tried it? |
//! | `limits` | Has it used more than it may? |
//! | `stealing` | Which tasks are taken from a slow worker, or run a second time beside it? |
//! | `stragglers` | Which attempts may never end, and need a speculative one? |
//! | `loss` | What is lost when a worker or an output goes? |
//! | `pieces` | Which lost tasks are made again in pieces, by many workers? |
//! | `releases` | Which saved outputs may be deleted already? |
//! | `volatile` | How do stages that cannot be repeated keep to one history? |
//! | `handover` | When does its owner offer it to the other coordinators? |
//! | `takeover` | How does a new owner carry on? |
//! | `view`, `invariants` | What does it show, and what must always hold? |

mod attempts;
mod blame;
mod branches;
mod breadth;
mod checkpoints;
mod commit;
mod congestion;
mod doomed;
mod flow;
mod graph;
mod handover;
mod homes;
mod invariants;
mod latency;
mod launch;
mod limits;
mod loss;
mod orders;
mod outcomes;
mod overlap;
mod pages;
mod pieces;
mod placing;
mod planning;
mod poison;
mod recorder;
mod refusals;
mod releases;
mod restores;
mod riding;
mod search;
mod spares;
mod speeds;
mod stall;
mod stealing;
mod stragglers;
mod takeover;
mod tracing;
mod usage;
mod view;
mod volatile;
mod waits;
mod workload;
mod writer;
mod zone;

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use holdfast_protocol::{
    Acceptance, AttemptEnd, Ending, Entry, Epoch, ErrorCode, Forecast, Lane, NodeId, Outcome, PlanStep, QueryContext,
    QueryError, QueryId, QueryLog, Reprieve, StageId, Wait,
};
use holdfast_sharing::Priority;

use self::attempts::{Attempts, Running};
use self::breadth::Breadths;
use self::checkpoints::Checkpoints;
use self::commit::Commit;
use self::congestion::Congestion;
use self::doomed::Doomed;
use self::flow::Flow;
pub(super) use self::flow::READER_GONE_AFTER;
use self::graph::Graph;
pub(super) use self::graph::Mishap;
pub(super) use self::handover::Offer;
pub use self::handover::Round;
use self::homes::Homes;
use self::latency::{Activity, Latency};
pub(super) use self::loss::Churn;
use self::orders::Orders;
use self::pages::Publication;
use self::planning::Planning;
use self::poison::PoisonBackoff;
use self::recorder::ProfileRecorder;
use self::refusals::Refusals;
use self::restores::Restores;
use self::search::Search;
use self::speeds::Speeds;
use self::stall::{Circumstance, Stall};
use self::stealing::Stealing;
use self::takeover::Adoption;
use self::usage::Usages;
use self::waits::RecordedWaits;
use self::workload::Workload;
pub(super) use self::writer::Standing;
use self::writer::Writer;
use self::zone::Spread;
use super::placement::ZoneId;
use super::{Action, AppendOutcome, Shared};
use crate::Time;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Phase {
    /// The claim is on its way to the ledger.
    Claiming,
    /// Workers are saying what they have.
    Adopting {
        round: u64,
        since: Time,
    },
    Running,
    /// A write is prepared, and only the catalog's answer can end it.
    Committing,
    /// The ending is on its way to the ledger.
    Ending,
}

#[derive(Debug)]
pub(super) struct Query {
    acceptance: Arc<Acceptance>,
    phase: Phase,
    is_admitted: bool,
    graph: Graph,
    attempts: Attempts,
    homes: Homes,
    speeds: Speeds,
    stealing: Stealing,
    breadths: Breadths,
    /// The last stage whose tasks the convoys have been told of.
    offered: Option<StageId>,
    restores: Restores,
    refusals: Refusals,
    congestion: Congestion,
    doomed: Doomed,
    search: Search,
    planning: Planning,
    publication: Publication,
    commit: Option<Commit>,
    round: Round,
    flow: Flow,
    writer: Writer,
    checkpoints: Checkpoints,
    usages: Usages,
    adoption: Adoption,
    orders: Orders,
    stall: Stall,
    recorded_waits: RecordedWaits,
    reprieve: Option<Reprieve>,
    poison: PoisonBackoff,
    workload: Workload,
    /// The slots that the fleet had when this owner got the query.
    first_slots: u32,
    zone: Option<ZoneId>,
    spread: Spread,
    /// A copy of the setting.
    overlap_after: Duration,
    /// The stages that wait while a large shuffle of another branch is read.
    postponed: BTreeSet<StageId>,
    spares: spares::Spares,
    latency: Latency,
    recorder: ProfileRecorder,
}

impl Query {
    pub fn accepted(shared: &Shared, log: QueryLog, forecasts: Vec<Forecast>) -> Self {
        let mut query = Self::from_log(shared, &log, log.epoch);
        query.homes.expect(forecasts);
        query
    }

    fn from_log(shared: &Shared, log: &QueryLog, epoch: Epoch) -> Self {
        let recorder = ProfileRecorder::new(log, shared.now, shared.skew, !epoch.is_first());
        let mut query = Self {
            acceptance: log.acceptance.clone(),
            phase: if log.is_committing() { Phase::Committing } else { Phase::Running },
            commit: log.is_committing().then(|| Commit::found(shared.now, !epoch.is_first(), log.waited)),
            round: Round::default(),
            is_admitted: false,
            graph: Graph::default(),
            attempts: Attempts::new(log.acceptance.context.class.into(), log.stats.attempts),
            restores: Restores::default(),
            refusals: Refusals::default(),
            congestion: Congestion::default(),
            doomed: Doomed::default(),
            search: Search::default(),
            homes: Homes::default(),
            speeds: Speeds::default(),
            stealing: Stealing::default(),
            breadths: Breadths::default(),
            offered: None,
            planning: Planning::default(),
            publication: Publication::default(),
            flow: Flow::default(),
            writer: Writer::new(log.id.clone(), log.next_position),
            checkpoints: Checkpoints::new(shared.now),
            usages: Usages::new(log),
            adoption: Adoption::default(),
            orders: Orders::new(log.id.clone(), epoch),
            stall: Stall::inherited(shared, log.waited),
            recorded_waits: RecordedWaits { waited: log.waited, owned_since: shared.now },
            reprieve: log.reprieve,
            poison: PoisonBackoff::new(&log.crashes),
            workload: Workload::new(&log.acceptance),
            postponed: BTreeSet::new(),
            first_slots: shared.fleet.placement.slots(),
            spares: spares::Spares::default(),
            zone: None,
            spread: Spread::default(),
            overlap_after: shared.settings.overlap_after,
            latency: Latency::new(recorder.accepted(), if epoch.is_first() { Wait::Planning } else { Wait::Takeover }),
            recorder,
        };
        if let Err(error) = query.planning.replay(shared, &log.steps, &mut query.graph) {
            query.fail(shared, error);
        }
        query
    }

    pub fn id(&self) -> &QueryId {
        self.orders.query()
    }

    pub fn context(&self) -> &Arc<QueryContext> {
        &self.acceptance.context
    }

    pub fn epoch(&self) -> Epoch {
        self.orders.epoch()
    }

    /// But for the riders.
    pub fn attempts(&self) -> usize {
        self.attempts.in_turn()
    }

    pub fn lane(&self) -> Lane {
        self.attempts.lane()
    }

    /// `None` unless it competes for workers.
    pub fn priority(&self, shared: &Shared) -> Option<Priority> {
        (self.is_admitted && !self.is_paused(shared))
            .then(|| Priority::of_query(self.context(), self.lane(), self.workload.ranked_work_us()))
    }

    /// What it has yet to do, unless it is paused, and what it has done since this was last asked.
    pub fn take_work_us(&mut self, shared: &Shared) -> (u64, u64) {
        let left_us = if self.is_paused(shared) { 0 } else { self.work_left_us() };
        (left_us, self.workload.take_served_us())
    }

    fn work_left_us(&self) -> u64 {
        let done_us = self.sum(|stage| stage.metrics.work_us()) + self.attempts.counted().work_us();
        self.workload.work_us().saturating_sub(done_us)
    }

    pub fn has_used(&self, worker: NodeId) -> bool {
        self.orders.workers().contains(&worker)
    }

    pub fn admit(&mut self, shared: &Shared) {
        self.is_admitted = true;
        self.recorder.admit(shared.now, shared.skew);
        // A query writes nothing while it waits.
        if self.checkpoints.is_overdue(shared.now) {
            self.confirm_ownership();
        }
        self.note_wait(shared);
    }

    pub fn handle_planned(&mut self, shared: &Shared, number: u32, result: Result<PlanStep, QueryError>) {
        if self.phase == Phase::Running
            && let Err(error) = self.planning.handle_answer(shared, number, result, &mut self.graph, &mut self.writer)
        {
            self.fail(shared, error);
        }
    }

    pub fn handle_appended(&mut self, shared: &mut Shared, position: u32, outcome: AppendOutcome) -> Standing {
        self.writer.handle_appended(shared, position, outcome)
    }

    /// Only a write proves ownership, so this makes one.
    pub fn confirm_ownership(&mut self) {
        if self.phase == Phase::Running && self.writer.is_sure_of_ownership() {
            self.writer.confirm_by(Entry::Progress(self.stats()));
        }
    }

    /// Whether this read of the log shows a record that is not ours where ours should go.
    pub fn is_superseded_by(&self, log: &QueryLog) -> bool {
        self.writer.is_overtaken_in(log) || log.epoch > self.epoch()
    }

    pub fn handle_tick(&mut self, shared: &mut Shared) {
        if self.phase == Phase::Running {
            self.graph.handle_tick(shared.now);
            self.search.handle_tick(shared.now, self.adoption.time_at_stake(self.recorder.age(shared.now)));
            self.race_late_pieces(shared);
            self.grant_allowances(shared);
            self.check_progress(shared);
        }
    }

    /// Once a second, for what takes a pass over everything that is under way.
    pub fn review(&mut self, shared: &mut Shared) {
        if self.phase == Phase::Running {
            self.find_stuck_attempts(shared);
            self.find_hung_attempts(shared);
            self.repeat_grants(shared);
            self.insure_choices(shared);
            self.replace_doomed(shared);
            self.race_late_restores(shared);
        }
    }

    /// Does whatever follows from the events since the last call, except launching.
    pub fn settle(&mut self, shared: &mut Shared) {
        #[cfg(feature = "sabotage")]
        self.provoke_panic();
        self.finish_adoption(shared);
        self.reconcile_reruns();
        if self.phase == Phase::Running
            && let Some(error) = self.passed_limit(shared)
        {
            self.fail(shared, error);
        }
        if self.phase == Phase::Running {
            self.steal_tasks(shared);
        }
        if self.phase == Phase::Running && self.is_stale() {
            self.trace_lineage(shared);
        }
        if self.phase == Phase::Running {
            self.search.advance(shared, self.orders.query(), &self.graph);
            self.inform_adopted(shared);
            self.start_restores(shared);
            self.send_patches(shared);
            self.ask_planner(shared);
            self.review_standing(shared);
            self.offer_scans(shared);
            self.publish(shared);
        }
        if self.phase == Phase::Committing {
            self.try_to_commit(shared);
        }
        self.write(shared);
        self.note_wait(shared);
    }

    /// In the build for tests, a query's id can ask for a panic in one phase, an abort, or an end without a word.
    #[cfg(feature = "sabotage")]
    fn provoke_panic(&self) {
        let is_asked = match self.id().as_str() {
            "crash-running-owner" => self.phase == Phase::Running,
            "crash-committing-owner" => {
                self.phase == Phase::Committing && self.writer.is_idle() && !self.writer.is_due()
            }
            "abort-running-owner" if self.phase == Phase::Running => std::process::abort(),
            "kill-running-owner" if self.phase == Phase::Running => std::process::exit(137),
            "crash-ending-owner" => self.phase == Phase::Ending,
            _ => false,
        };
        assert!(!is_asked, "asked to");
    }

    fn review_standing(&mut self, shared: &mut Shared) {
        self.workload.review(shared, &self.graph);
        if self.workload.lane() == Lane::Long && self.lane() != Lane::Long {
            let workers: BTreeSet<_> = self.workers_of_attempts().collect();
            workers.into_iter().for_each(|worker| self.orders.demote(&mut shared.fleet, worker));
        }
        self.attempts.move_to(&mut shared.fleet, self.workload.lane());
    }

    fn write(&mut self, shared: &mut Shared) {
        self.writer.retry(shared);
        if !self.writer.is_idle() {
            return;
        }
        if self.phase == Phase::Running {
            // Thousands may be queued, and would all write at once.
            if self.is_admitted {
                self.record_waits(shared.now);
            }
            self.checkpoint(shared);
        }
        // The planner's answer is a moment away and will need a write too, so the two share one.
        if !(self.phase == Phase::Running && self.planning.is_under_way()) {
            self.writer.flush(shared);
        }
    }

    fn check_progress(&mut self, shared: &Shared) {
        if self.search.holds_up_query(shared.now) {
            self.stall.note_trouble(QueryError::new(ErrorCode::StoreUnavailable, "its saved outputs cannot be listed"));
        }
        let circumstance = self.circumstance(shared);
        if let Some(error) = self.stall.handle_tick(shared.now, circumstance, shared.settings.stall_timeout)
            && !self.has_long_runner(shared)
        {
            self.fail(shared, error);
        }
    }

    fn circumstance(&self, shared: &Shared) -> Circumstance {
        let waits_for_slot = || self.may_launch(shared.now);
        let is_waiting = || !self.is_admitted || !self.writer.is_idle() || waits_for_slot();
        let can_run = || self.attempts.iter().any(|(id, _)| self.graph.has_all_inputs(id.task.stage));
        match () {
            () if shared.fleet.placement.workers() == 0 => Circumstance::NoWorkers,
            () if self.is_paused(shared) => Circumstance::Waiting,
            () if self.is_admitted && self.search.holds_up_query(shared.now) => Circumstance::BeingTried,
            () if self.attempts.is_empty() && is_waiting() => Circumstance::Waiting,
            () if !self.attempts.is_empty() && self.attempts.iter().all(|(_, it)| it.awaits_core) => {
                Circumstance::Waiting
            }
            () if can_run() || waits_for_slot() => Circumstance::BeingTried,
            () => Circumstance::Blocked,
        }
    }

    /// An attempt that has all its inputs and has outlived the trouble around it is a long task, not a stall. Unless
    /// it has been getting nowhere itself.
    fn has_long_runner(&self, shared: &Shared) -> bool {
        let is_old = |started| shared.now - started >= shared.settings.stall_timeout / 2;
        // One that was adopted has run for longer than this owner knows of it.
        let has_run_long = |it: &Running| {
            let run = Duration::from_micros(it.metrics.run_us.saturating_sub(it.metrics.blocked_us));
            run >= shared.settings.stall_timeout / 2 && it.hung_since.is_none()
        };
        let is_long = |it: &Running| {
            (is_old(it.started) || has_run_long(it)) && !it.blocked_since.or(it.hung_since).is_some_and(is_old)
        };
        self.attempts.iter().any(|(id, attempt)| is_long(attempt) && self.graph.has_all_inputs(id.task.stage))
    }

    /// A write that is prepared may be in its table already, so nothing that happens here fails it.
    fn fail(&mut self, shared: &Shared, error: QueryError) {
        if self.commit.is_none() {
            self.conclude(shared, Outcome::Failed(error));
        }
    }

    fn conclude(&mut self, shared: &Shared, outcome: Outcome) {
        if self.phase != Phase::Ending {
            self.phase = Phase::Ending;
            self.latency.turn_to(shared.now, Activity::Over);
            let mut stats = self.stats();
            if outcome == Outcome::Complete {
                stats.tasks_finished = stats.tasks;
            }
            let ending = Ending::new(&self.acceptance.access, outcome, stats, self.recorder.age_ms(shared.now));
            self.writer.push(Entry::Ended(ending));
        }
    }

    /// The ledger says that the query has ended, so the workers may drop it.
    pub fn close(mut self, shared: &mut Shared) {
        self.abandon_attempts(shared);
        shared.pressure.note_served(self.lane(), self.workload.take_served_us());
        self.orders.end(&mut shared.fleet);
        let profile = Box::new(self.profile(shared.now));
        shared.act(Action::Ended { query: self.id().clone(), profile });
    }

    /// Somebody else owns the query now. What the workers have of it is theirs to adopt.
    pub fn disown(mut self, shared: &mut Shared) {
        self.abandon_attempts(shared);
        self.orders.disown(&mut shared.fleet);
    }

    fn abandon_attempts(&mut self, shared: &mut Shared) {
        for id in self.attempts.select(|_, _| true) {
            self.dismiss(shared, id, AttemptEnd::Discarded);
        }
    }
}
