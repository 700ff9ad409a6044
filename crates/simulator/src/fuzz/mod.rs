//! Random runs. A seed picks a small cluster, its settings, its queries and a mix of faults. Then the faults stop,
//! and everything must end, rightly, and leave nothing behind.

mod coinciding;
mod commits;
mod crowded;
mod queries;
mod scattered;
mod sick;
mod slow;
mod strained;
mod uneven;

use std::collections::BTreeMap;
use std::fmt;
use std::ops::Range;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::time::Duration;

use holdfast_protocol::{Durability, ErrorCode, QueryState};
use holdfast_scheduler::{Counters, Sabotage};

use crate::check::{self, Promise, Violation};
use crate::faults::{Fault, Victims};
use crate::model::catalog::Catalog;
use crate::model::network::Endpoint;
use crate::random::{Random, Stream};
use crate::world::{QueryIndex, World};
use crate::{Settings, client, parallel, world};

/// After the last fault has begun. Less than the engine's stall timeout, which would otherwise hide a hang.
const TIME_TO_CONVERGE: Duration = Duration::from_secs(280);
/// For timeouts to clear up what nobody was told of.
const TIME_TO_TIDY: Duration = Duration::from_secs(400);
const FOR_GOOD: Duration = Duration::from_secs(86_400);
/// The longer queries of coinciding faults may have to be run this many times over, on one core.
const RUNS_OF_WORK: u32 = 5;

/// How a seed's faults are laid out.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, clap::ValueEnum)]
pub enum Mix {
    /// Up to forty, of any length, at random times.
    #[default]
    Scattered,
    /// A few pairs and triples, each at one instant, on longer queries and a ledger of any speed.
    Coinciding,
    /// Workers that are half alive, and tasks that crash workers.
    Sick,
    /// More queries than the store or the cores can serve, many of which read the same bytes.
    Crowded,
}

#[derive(Clone, Copy, Debug, Default)]
pub struct Options {
    pub mix: Mix,
    /// Has no effect without the `sabotage` feature.
    pub sabotage: Option<Sabotage>,
    pub commit_sabotage: Option<holdfast_commit::Sabotage>,
    /// In place of the default allowance of CPU time, after which an ad hoc query goes to the background.
    pub long_after: Option<Duration>,
    /// In place of the default limit on how far a result gets ahead of its reader.
    pub unread_bytes: Option<u64>,
    /// Half of the readers come only when the faults are over.
    pub late_readers: bool,
    /// Shuffles are merged on fleets of any size.
    pub merging: bool,
    /// Idle workers rest on fleets of any size.
    pub resting: bool,
    /// Makes each of the pools a zone.
    pub zones: bool,
    /// Makes every query a write, and lays faults in wait for the steps of its commit.
    pub writes: bool,
    /// Some of the first coordinators lose the store and the catalog for good, beside one that does not.
    pub cut_off: bool,
    /// See `Settings::restores`.
    pub restores: bool,
    /// Each write is a `DELETE`, an `UPDATE` or a `MERGE`.
    pub row_changes: bool,
    /// Some of the first workers have slow cores or links.
    pub uneven: bool,
    /// Some workers get a thin or lossy link, or little CPU time, for a while.
    pub slow: bool,
    /// The store is at times throttled or partly down, and disks may be small.
    pub strained: bool,
    /// A limit on the queries that run at once, and with it one on their execution time that only some pass.
    pub queries_at_once: Option<u32>,
    pub trace: bool,
}

/// What some seeds came to.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Summary {
    pub seeds: u64,
    pub simulated: Duration,
    pub complete: u64,
    pub failed: u64,
    pub cancelled: u64,
    /// How many of the failed ended with `COMMIT_UNKNOWN`.
    pub unknown: u64,
    pub counters: Counters,
    pub merged_outputs: u64,
    /// Of every event of every seed.
    pub fingerprint: u64,
    pub violations: Vec<(u64, Violation)>,
}

pub fn run_seed(seed: u64, options: Options) -> Summary {
    let mut random = Random::new(seed, Stream::Queries);
    let mut world = World::new(settings(&mut random, options), seed);
    world.trace = options.trace;
    let ran = catch_unwind(AssertUnwindSafe(|| play(&mut world, seed, &mut random, options)));
    let result = ran.unwrap_or_else(|_| Err(Promise::NoPanics.broken(format!("after {:?}", world.elapsed()))));
    let logs = || (0..world.queries.len()).filter_map(|query| world.ledger.log(QueryIndex(query)));
    let count = |state| logs().filter(|log| log.state() == state).count() as u64;
    Summary {
        seeds: 1,
        simulated: world.elapsed(),
        complete: count(QueryState::Complete),
        failed: count(QueryState::Failed),
        cancelled: count(QueryState::Cancelled),
        unknown: logs().filter(|log| log.error().is_some_and(|it| it.code == ErrorCode::CommitUnknown)).count() as u64,
        counters: world.counters(),
        merged_outputs: world.measures.merged_outputs,
        fingerprint: world.fingerprint(),
        violations: result.err().map(|violation| (seed, violation)).into_iter().collect(),
    }
}

/// On all cores.
pub fn run_seeds(seeds: Range<u64>, options: Options) -> Summary {
    parallel::map(seeds, |seed| run_seed(seed, options)).into_iter().fold(Summary::default(), Summary::plus)
}

/// Timeouts and limits are often set low, to reach in seconds what would otherwise take hours or terabytes.
fn settings(
    random: &mut Random,
    Options {
        mix,
        sabotage,
        commit_sabotage,
        long_after,
        unread_bytes,
        zones,
        merging,
        resting,
        writes,
        restores,
        queries_at_once,
        ..
    }: Options,
) -> Settings {
    use Durability::{Adaptive, Drain, Lineage, Restart, WriteThrough};
    let mut settings = Settings {
        durability: random.one_of([Restart, Lineage, Drain, WriteThrough, Adaptive, Adaptive]),
        slots: random.within(1..5),
        pools: random.within(1..4),
        network_delay: random.seconds(0.0001..0.01),
        ledger_delay: random.seconds(0.001..0.1),
        planning: random.seconds(0.001..0.5),
        clock_skew: random.seconds(0.001..10.0),
        hint_chance: random.one_of([0.0, 0.5, 1.0]),
        restores,
        ..Settings::default()
    };
    settings.zones = if zones { settings.pools } else { 1 };
    (settings.writes, settings.hostile_catalogs, settings.commit_sabotage) = (writes, writes, commit_sabotage);
    settings.queries_at_once = queries_at_once;
    settings.execution_limit = queries_at_once.map(|_| Duration::from_secs(25));
    settings.owner.max_running_adhoc = random.one_of([1, 2, 64]);
    settings.owner.max_queued = random.one_of([1, 4096]);
    settings.owner.recovery_bytes_per_s = random.one_of([64 << 20, 32 << 30]);
    settings.owner.restore_for_readers = random.one_of([1, 3, 64]);
    settings.owner.long_after = long_after.unwrap_or(settings.owner.long_after);
    settings.unread_bytes = unread_bytes.or(settings.unread_bytes);
    settings.worker.orphan_timeout = Duration::from_secs(random.one_of([5, 20, 20, 300]));
    settings.worker.write_behind_after = random.seconds(0.1..5.0);
    settings.worker.unsaved_cap_bytes = random.one_of([4 << 20, 1 << 30]);
    (settings.owner.sabotage, settings.worker.sabotage) = (sabotage, sabotage);
    if resting {
        settings.worker.idle_beats_per_s = 1;
    }
    if merging {
        settings.owner.merge_above_holders = 1;
    }
    if zones {
        settings.owner.span_zones_after = Duration::from_millis(random.one_of([100, 1000, 60_000]));
    }
    if mix == Mix::Coinciding {
        coinciding::adjust(&mut settings, random);
    }
    if mix == Mix::Crowded {
        crowded::adjust(&mut settings, random);
    }
    settings
}

fn play(
    world: &mut World,
    seed: u64,
    random: &mut Random,
    Options { mix, late_readers, cut_off, uneven, slow, strained, row_changes, .. }: Options,
) -> Result<(), Violation> {
    world.add_workers(random.within(1..9));
    if uneven {
        uneven::slow_some_workers(world, random);
    }
    (0..random.within(1..4)).for_each(|index| world.add_coordinator(index == 2));
    let span = random.seconds(4.0..40.0);
    let (healed, work) = match mix {
        Mix::Scattered => {
            submit_any(world, random, span);
            (scattered::plan(world, random, span), Duration::ZERO)
        }
        Mix::Sick => (sick::plan(world, random, span), Duration::ZERO),
        Mix::Crowded => crowded::plan(world, random, span),
        Mix::Coinciding => {
            let work = coinciding::submit(world, random, span);
            coinciding::plan(world, random, span);
            (span, work)
        }
    };
    if world.settings.writes {
        let mut random = Random::new(seed, Stream::Statements);
        let draw = if row_changes { Catalog::of_row_change } else { Catalog::any };
        world.queries.iter_mut().for_each(|query| query.catalog = draw(&mut random));
    }
    // The checks of blame hold only on seeds that have no other kind of fault.
    if world.settings.writes && !world.mischief.is_single_kind {
        commits::plan(world, random);
    }
    if slow {
        slow::plan(world, random, span);
    }
    if strained {
        strained::plan(world, random, span);
    }
    if cut_off {
        for index in 0..random.within(1..world.coordinators.len() as u32 + 1) {
            let victims = Victims::Node(Endpoint::Coordinator(index as usize));
            world.plan_fault(random.between(Duration::ZERO..span), Fault::CutOff { victims, lasts: FOR_GOOD });
        }
        world.add_coordinator(random.chance(0.5));
    }
    if world.trace {
        println!("{:#?}", world.settings);
    }
    if late_readers {
        world.queries.iter_mut().step_by(2).for_each(|query| query.is_read = false);
    }
    world.run_for(span)?;
    world.queries.iter_mut().for_each(|query| query.is_read = true);
    world.run_until(TIME_TO_CONVERGE + work * RUNS_OF_WORK, |world| world.open_queries == 0)?;
    check::progress::all_ended(world)?;
    world.mischief.lying_in_wait.clear();
    // A late request may still break a promise.
    world.run_until(TIME_TO_CONVERGE, |world| {
        world.queries.iter().all(|it| it.catalog.truth.requests_on_their_way == 0)
    })?;
    world.run_for(healed.saturating_sub(world.elapsed()))?;
    for _ in 0..TIME_TO_TIDY.as_secs() {
        if check::leaks::at_rest(world).is_ok() {
            break;
        }
        world.run_for(Duration::from_secs(1))?;
    }
    check::leaks::at_rest(world)
}

fn submit_any(world: &mut World, random: &mut Random, span: Duration) {
    for _ in 0..random.within(1..7) {
        let after = random.between(Duration::ZERO..span / 2);
        let query = world.submit(after, queries::any(random));
        if random.chance(0.1) {
            world.after(after + random.seconds(0.001..10.0), world::Event::Client(query, client::Event::Cancel));
        }
    }
}

impl Summary {
    fn plus(mut self, other: Self) -> Self {
        self.seeds += other.seeds;
        self.simulated += other.simulated;
        self.complete += other.complete;
        self.failed += other.failed;
        self.cancelled += other.cancelled;
        self.unknown += other.unknown;
        self.merged_outputs += other.merged_outputs;
        self.counters.add(&other.counters);
        self.fingerprint ^= other.fingerprint;
        self.violations.extend(other.violations);
        self
    }
}

impl fmt::Display for Summary {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        for (event, count) in self.counters.iter() {
            writeln!(f, "{:>24} {count}", event.name())?;
        }
        let mut by_promise = BTreeMap::<_, Vec<_>>::new();
        self.violations.iter().for_each(|it| by_promise.entry(it.1.promise).or_default().push(it));
        for (promise, violations) in by_promise {
            writeln!(f, "{promise:?} is broken by {} seeds:", violations.len())?;
            violations.iter().take(12).try_for_each(|(seed, it)| writeln!(f, "  seed {seed}: {}", it.detail))?;
        }
        let Self { seeds, complete, failed, cancelled, unknown, .. } = self;
        let (hours, broken) = (self.simulated.as_secs_f64() / 3600.0, self.violations.len());
        writeln!(f, "{seeds} seeds, {hours:.1} simulated hours, {broken} with a broken promise")?;
        write!(
            f,
            "queries: {complete} complete, {failed} failed for cause ({unknown} COMMIT_UNKNOWN), {cancelled} cancelled"
        )
    }
}
