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
//! | `graph` | The stages and their tasks; by lineage, which must run and which outputs must be kept |
//! | `exchange` | Where each output of a stage is, and what its readers are told |
//! | `attempts` | What is running, and where |
//! | `homes` | Which worker has the data of each scan's task, or is fetching it |
//! | `speculation` | When each attempt will end, and which tasks are worth another |
//! | `routes` | Through which workers each reads a broadcast or a wide shuffle |
//! | `restores` | When saved outputs get new holders, and how many at once |
//! | `congestion` | Which stages run only a few readers at a time, so that those finish before their workers go |
//! | `refusals` | Which saved outputs the store will not give, and how long to wait for them |
//! | `search` | What the store has that nobody has told of |
//! | `planning` | When more stages are defined |
//! | `overlap` | Which stages start before their inputs have finished |
//! | `zone` | In which zone its shuffles stay |
//! | `usage`, `limits` | What it has used, and whether that is more than it may |
//! | `pages` | When pages are published |
//! | `commit` | How far a write is from being in its table |
//! | `flow` | How far the result is ahead of its reader |
//! | `writer`, `checkpoints`, `waits` | How anything reaches the ledger, and what goes there for a successor |
//! | `orders` | Which workers have something, and how to address them |
//! | `stall` | Whether the query is getting nowhere |
//! | `probation` | Whether it may be what kills its owners |
//! | `handover` | Which coordinators have tried it, and when it is offered to the others |
//! | `workload` | How much work it is, and so where it stands among the others |
//! | `recorder`, `latency` | What people get to see of all this, and where the time went |
//!
//! The other files each answer one question that spans several parts.
//!
//! | file | question |
//! |---|---|
//! | `settling` | In what order do the parts take their turns? |
//! | `tracing` | What follows from a pass of lineage? |
//! | `launch`, `placing` | Which task starts next, and where? |
//! | `riding` | Which tasks start out of turn, beside another query's that fetches the same bytes? |
//! | `outcomes` | What happens when an attempt ends? |
//! | `loss` | What is lost when a worker or an output goes? |
//! | `slow_holders` | Are a slow worker's outputs saved, made again or left where they are? |
//! | `volatile` | How do stages that cannot be repeated keep to one history? |
//! | `takeover` | How does a new owner carry on? |
//! | `standing` | In which lane is it, and with what priority? |
//! | `ending` | How does it end, or leave this owner? |
//! | `view`, `invariants` | What does it show, and what must always hold? |

mod attempts;
mod branches;
mod checkpoints;
mod commit;
mod congestion;
mod ending;
mod exchange;
mod flow;
mod graph;
mod handover;
mod hangs;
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
mod placing;
mod planning;
mod probation;
mod recorder;
mod refusals;
mod restores;
mod riding;
mod routes;
mod search;
mod settling;
mod slow_holders;
mod speculation;
mod stall;
mod standing;
mod takeover;
mod tracing;
mod usage;
mod view;
mod volatile;
mod waits;
mod workload;
mod writer;
mod zone;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use holdfast_protocol::{
    Acceptance, Entry, Epoch, Forecast, Lane, NodeId, PlanStep, QueryContext, QueryError, QueryId, QueryLog, Reprieve,
    StageId, Wait,
};

use self::attempts::Attempts;
use self::checkpoints::Checkpoints;
use self::commit::Commit;
use self::congestion::Congestion;
use self::flow::Flow;
pub(super) use self::flow::READER_GONE_AFTER;
use self::graph::Graph;
pub(super) use self::handover::Offer;
pub use self::handover::Round;
use self::homes::Homes;
use self::latency::Latency;
pub(super) use self::loss::Churn;
use self::orders::Orders;
use self::overlap::Overlap;
use self::pages::Publication;
use self::planning::Planning;
use self::recorder::ProfileRecorder;
use self::refusals::Refusals;
use self::restores::Restorer;
use self::routes::Routes;
use self::search::Search;
use self::speculation::Speculation;
use self::stall::Stall;
pub(super) use self::stall::patience_with_store;
use self::takeover::Adoption;
use self::usage::Usages;
use self::waits::RecordedWaits;
use self::workload::Workload;
pub(super) use self::writer::Standing;
use self::writer::Writer;
use self::zone::Zoning;
use super::attribution::PoisonBackoff;
use super::{AppendOutcome, Shared};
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
    speculation: Speculation,
    /// The last stage whose tasks the convoys have been told of.
    offered: Option<StageId>,
    routes: Routes,
    restorer: Restorer,
    refusals: Refusals,
    congestion: Congestion,
    /// When each worker last saved an output that it held.
    last_saves: BTreeMap<NodeId, Time>,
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
    /// Since when the decision on a refused file has been deferred.
    reprieve: Option<Reprieve>,
    poison: PoisonBackoff,
    probation: probation::State,
    workload: Workload,
    /// The slots that the fleet had when this owner got the query.
    first_slots: u32,
    zoning: Zoning,
    overlap: Overlap,
    /// The stages that wait while a large shuffle of another branch is read.
    postponed: BTreeSet<StageId>,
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
            routes: Routes::default(),
            restorer: Restorer::default(),
            refusals: Refusals::default(),
            congestion: Congestion::default(),
            last_saves: BTreeMap::new(),
            search: Search::default(),
            homes: Homes::default(),
            speculation: Speculation::default(),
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
            recorded_waits: RecordedWaits::new(shared.now, log.waited, epoch),
            reprieve: log.reprieve,
            poison: PoisonBackoff::new(log),
            probation: probation::State::default(),
            workload: Workload::new(shared, &log.acceptance),
            postponed: BTreeSet::new(),
            first_slots: shared.fleet.placement.slots(),
            zoning: Zoning::default(),
            overlap: Overlap { least_task: shared.settings.overlap_after },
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

    /// Returns how many take up room in its lane's window.
    pub fn attempts(&self, shared: &Shared) -> usize {
        self.attempts.in_turn(&shared.fleet)
    }

    pub fn has_room(&self, shared: &Shared, room: usize) -> bool {
        self.attempts.has_room(&shared.fleet, room)
    }

    pub fn lane(&self) -> Lane {
        self.attempts.lane()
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

    pub fn handle_reader(&mut self, shared: &Shared, page: u64) {
        self.flow.note_asked(shared.now, page);
    }

    pub fn handle_planned(&mut self, shared: &Shared, number: u32, result: Result<PlanStep, QueryError>) {
        if self.phase == Phase::Running
            && let Err(error) = self.planning.handle_answer(shared, number, result, &mut self.graph, &mut self.writer)
        {
            self.fail(shared, error);
        }
    }

    pub fn handle_appended(&mut self, shared: &mut Shared, position: u32, outcome: AppendOutcome) -> Standing {
        let standing = self.writer.handle_appended(shared, position, outcome);
        self.probation.after_hold(shared.now, standing, &self.writer)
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
}
