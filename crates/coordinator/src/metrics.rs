//! What `/metrics` shows.

use std::time::Duration;

use holdfast_protocol::{Class, ErrorCode, Lane, QueryError, QueryLog, QueryState, Risk};
use holdfast_scheduler::Counters;
use holdfast_scheduler::owner::{AppendOutcome, NodeState, Scheduler, WorkerView};
use holdfast_shuffle::Page;
use prometheus_client::metrics::counter::{ConstCounter, Counter};
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::{ConstGauge, Gauge};
use prometheus_client::metrics::histogram::{Histogram, exponential_buckets};
use prometheus_client::registry::Registry;

use crate::trends::Trends;

type Labels<const N: usize> = [(&'static str, String); N];
type Histograms<const N: usize> = Family<Labels<N>, Histogram, fn() -> Histogram>;

pub struct Metrics {
    pub trends: Trends,
    submissions: Histograms<1>,
    queries: Histograms<2>,
    appends: Histograms<1>,
    rounds: Histogram,
    pages: Counter,
    page_rows: Counter,
    collected: Counter,
    reused_plans: Counter,
    reused_results: Counter,
    reused_bytes: Counter,
}

/// From a quarter of a millisecond to over half an hour.
fn seconds() -> Histogram {
    Histogram::new(exponential_buckets(0.000_25, 2.0, 24))
}

fn label(value: impl std::fmt::Debug) -> String {
    format!("{value:?}").to_lowercase()
}

impl Default for Metrics {
    fn default() -> Self {
        Self {
            trends: Trends::default(),
            submissions: Family::new_with_constructor(seconds),
            queries: Family::new_with_constructor(seconds),
            appends: Family::new_with_constructor(seconds),
            rounds: seconds(),
            pages: Counter::default(),
            page_rows: Counter::default(),
            collected: Counter::default(),
            reused_plans: Counter::default(),
            reused_results: Counter::default(),
            reused_bytes: Counter::default(),
        }
    }
}

impl Metrics {
    pub fn submitted(&self, created: Result<bool, &QueryError>, took: Duration) {
        if created.is_err_and(|error| error.code == ErrorCode::Overloaded) {
            self.trends.refused();
        }
        let outcome = match created {
            Ok(true) => "accepted".into(),
            Ok(false) => "repeated".into(),
            Err(error) => error.code.name().to_lowercase(),
        };
        self.submissions.get_or_create(&[("outcome", outcome)]).observe(took.as_secs_f64());
    }

    pub fn ended(&self, log: &QueryLog) {
        let labels = [("class", label(log.acceptance.context.class)), ("state", label(log.state()))];
        let elapsed_ms = log.ending.as_ref().map_or(0, |ending| ending.duration_ms());
        self.queries.get_or_create(&labels).observe(elapsed_ms as f64 / 1000.0);
        self.trends.ended(log.acceptance.context.class, log.state(), elapsed_ms);
        self.reused_results.inc_by(log.stats.reused_result.into());
        self.reused_bytes.inc_by(log.stats.reused_bytes);
    }

    pub fn plan_reused(&self) {
        self.reused_plans.inc();
    }

    pub fn appended(&self, outcome: AppendOutcome, took: Duration) {
        self.appends.get_or_create(&[("outcome", label(outcome))]).observe(took.as_secs_f64());
    }

    pub fn round_finished(&self, took: Duration) {
        self.rounds.observe(took.as_secs_f64());
    }

    pub fn page_served(&self, page: &Page) {
        self.pages.inc();
        self.page_rows.inc_by(page.rows);
    }

    pub fn object_collected(&self) {
        self.collected.inc();
    }

    pub fn registry(&self, snapshot: Snapshot) -> Registry {
        let mut registry = Registry::with_prefix("holdfast");
        registry.register("submit_seconds", "Time to answer a submission", self.submissions.clone());
        registry.register(
            "query_seconds",
            "Time from acceptance to the end, of queries owned here",
            self.queries.clone(),
        );
        registry.register("ledger_append_seconds", "Time to append to a query's log", self.appends.clone());
        registry.register("scheduler_round_seconds", "Time to handle one batch of events", self.rounds.clone());
        registry.register("pages_served", "Pages sent to clients", self.pages.clone());
        registry.register("rows_served", "Rows sent to clients", self.page_rows.clone());
        registry.register("objects_collected", "Objects deleted from the store", self.collected.clone());
        registry.register("reused_plans", "Queries that took an earlier one's plan", self.reused_plans.clone());
        registry.register("reused_results", "Queries that took another's result", self.reused_results.clone());
        registry.register("reused_bytes", "Table data that reuse spared from scanning", self.reused_bytes.clone());
        let store = holdfast_store::requests();
        for (name, help, count) in [
            ("store_gets", "Reads from the store and tables", store.gets),
            ("store_puts", "Writes to the store", store.puts),
            ("store_lists", "Listings of the store and tables", store.lists),
            ("store_deletes", "Deletions from the store", store.deletes),
            ("store_hedges", "Extra copies of requests to the store that were late", store.hedges),
            ("store_failures", "Requests to the store that failed", store.failures),
        ] {
            registry.register(name, help, ConstCounter::new(count));
        }
        let ignored = Family::<Labels<1>, Gauge>::default();
        for (flag, age) in holdfast_net::unapplied_changes() {
            ignored.get_or_create(&[("file", flag.trim_start_matches('-').into())]).set(age.is_some().into());
        }
        registry.register("config_file_ignored", "1 while a change to the file cannot be applied", ignored);
        snapshot.register(&mut registry);
        registry
    }
}

/// What the scheduler shows at one moment.
pub struct Snapshot {
    counters: Counters,
    workers: Vec<WorkerView>,
    queries: Vec<QueryState>,
    slots: u32,
    risk: Risk,
    wanted_workers: u32,
    wanted_cores: u32,
    admits: [(Class, bool); 2],
    backlogs: [(Lane, usize); 3],
}

impl Snapshot {
    pub fn of(scheduler: &Scheduler) -> Self {
        Self {
            counters: scheduler.counters().clone(),
            workers: scheduler.workers(),
            queries: scheduler.owned().filter_map(|query| Some(scheduler.query(query)?.state)).collect(),
            slots: scheduler.total_slots(),
            risk: scheduler.risk(),
            wanted_workers: scheduler.wanted_workers(),
            wanted_cores: scheduler.wanted_cores(),
            admits: [Class::Dashboard, Class::Adhoc]
                .map(|class| (class, scheduler.admits(class) && !scheduler.is_overloaded(class.into()))),
            backlogs: Lane::ALL.map(|lane| (lane, scheduler.backlog(lane).as_secs() as usize)),
        }
    }

    fn register(self, registry: &mut Registry) {
        let events = Family::<Labels<1>, Counter>::default();
        for (event, count) in self.counters.iter() {
            events.get_or_create(&[("event", event.name().into())]).inc_by(count);
        }
        registry.register("scheduler_events", "What the scheduler has done and met", events);

        let states = [NodeState::Active, NodeState::Draining, NodeState::Suspect, NodeState::Gone];
        let count = |state| (state, self.workers.iter().filter(|worker| worker.state == state).count());
        registry.register("workers", "Workers as this coordinator sees them", gauges("state", states.map(count)));
        let count = |state| (state, self.queries.iter().filter(|owned| **owned == state).count());
        let owned = [QueryState::Queued, QueryState::Running].map(count);
        registry.register("queries", "Queries owned here", gauges("state", owned));
        let admits = self.admits.map(|(class, admits)| (class, usize::from(admits)));
        registry.register("admitting", "1 unless new queries are refused for load", gauges("class", admits));
        registry.register(
            "backlog_seconds",
            "How long the accepted work of all coordinators will take",
            gauges("lane", self.backlogs),
        );

        let present = || self.workers.iter().filter(|worker| worker.state != NodeState::Gone);
        let attempts: u32 = present().map(|worker| worker.attempts).sum();
        let unsaved_bytes: u64 = present().map(|worker| worker.unsaved_bytes).sum();
        let occupancy = f64::from(attempts) / f64::from(self.slots.max(1));
        registry.register("slots", "Slots of the workers that take tasks", ConstGauge::new(i64::from(self.slots)));
        registry.register("fleet_occupancy", "Queued and running attempts for each slot", ConstGauge::new(occupancy));
        for (name, help, seconds) in [
            ("seconds_to_loss", "A worker's expected time to a loss without a drain", self.risk.loss_every_s),
            ("seconds_to_notice", "A worker's expected time to a notice", self.risk.notice_every_s),
        ] {
            registry.register(name, help, ConstGauge::new(i64::from(seconds)));
        }
        let wanted = ConstGauge::new(i64::from(self.wanted_workers));
        registry.register("wanted_workers", "The workers that the present and queued work call for", wanted);
        let wanted = ConstGauge::new(i64::from(self.wanted_cores));
        registry.register("wanted_cores", "The cores that the present and queued work call for", wanted);
        registry.register("unsaved_bytes", "Outputs held by a worker alone", ConstGauge::new(unsaved_bytes as i64));
    }
}

fn gauges<T: std::fmt::Debug>(
    name: &'static str,
    values: impl IntoIterator<Item = (T, usize)>,
) -> Family<Labels<1>, Gauge> {
    let gauges = Family::<Labels<1>, Gauge>::default();
    for (key, value) in values {
        gauges.get_or_create(&[(name, label(key))]).set(value as i64);
    }
    gauges
}
