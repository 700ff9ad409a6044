//! The loop round the state machine: events in, actions out.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use datafusion::common::human_readable_size;
use futures::FutureExt;
use holdfast_net::clock::Clock;
use holdfast_net::{News, Notices};
use holdfast_protocol::{AttemptId, ErrorCode, Failure, NodeId, QueryError, QueryId, Save, WorkerInfo, keys};
use holdfast_scheduler::Time;
use holdfast_scheduler::worker::{Action, RestoreFailure, Worker};
use holdfast_shuffle::{HeldOutput, SaveError, ShuffleError};
use object_store::{ObjectStore, ObjectStoreExt, PutPayload};
use tokio::sync::mpsc;
use tokio::task::{JoinHandle, JoinSet};
use tokio::time::{sleep_until, timeout};
use tokio_util::sync::CancellationToken;
use tokio_util::task::AbortOnDropHandle;

use crate::Settings;
use crate::attempt::Runner;
use crate::crash::{self, Crash};
use crate::health::{Health, Report};
use crate::link::{LinkEvent, Outbox};
use crate::memory::Guard;
use crate::metrics::Metrics;
use crate::pod::{self, PodState};
use crate::queries::{Event, EventKind, Queries};
use crate::store_use::StoreUse;

const TICK: Duration = Duration::from_millis(50);
/// How long goodbyes may take to leave.
const FLUSH: Duration = Duration::from_secs(1);
const NOTICE_AFTER_CRASHES: Duration = Duration::from_secs(60);

pub struct Driver {
    machine: Worker,
    queries: Queries,
    events: mpsc::UnboundedReceiver<Event>,
    /// With the number of the session.
    links: HashMap<NodeId, (u64, Outbox)>,
    store_use: StoreUse,
    guard: Guard,
    health: Health,
    metrics: Arc<Metrics>,
    warming: JoinHandle<()>,
    clock: Clock,
    store: Arc<dyn ObjectStore>,
    /// Words of crashes on their way to the store.
    last_words: JoinSet<()>,
    pod: Arc<PodState>,
    /// When the pod was last told of the stake.
    sampled: Time,
    _tending_pod: AbortOnDropHandle<()>,
    drained: bool,
}

impl Driver {
    pub fn new(
        info: WorkerInfo,
        settings: &Settings,
        runner: Arc<Runner>,
        guard: Guard,
        health: Health,
        metrics: Arc<Metrics>,
        warming: JoinHandle<()>,
    ) -> Self {
        let store = runner.store.store.clone();
        let (clock, (queries, events)) = (Clock::start(), Queries::new(runner, info.zone.clone()));
        let mut machine = Worker::new(info, settings.machine(), clock.now());
        machine.note_on_demand(settings.on_demand);
        let pod = Arc::new(PodState::default());
        Self {
            machine,
            queries,
            events,
            links: HashMap::new(),
            store_use: StoreUse::new(),
            guard,
            health,
            metrics,
            warming,
            _tending_pod: AbortOnDropHandle::new(tokio::spawn(pod::tend(settings, pod.clone()))),
            pod,
            sampled: clock.now(),
            clock,
            store,
            last_words: JoinSet::new(),
            drained: false,
        }
    }

    /// Returns when the drain is over, with what is left of the notice. Cancels `may_join` once the machine is not doomed.
    pub async fn run(
        mut self,
        mut links: mpsc::Receiver<LinkEvent>,
        mut notices: Notices,
        may_join: &CancellationToken,
    ) -> Duration {
        let (mut ticked, mut resting) = (tokio::time::Instant::now(), false);
        while !self.drained {
            // Wake-ups are nearly all that an idle worker costs, and it needs none between two heartbeats.
            resting &= self.machine.rest().is_some();
            let pause = self.machine.rest().filter(|_| resting).unwrap_or(TICK);
            tokio::select! {
                Some(event) = links.recv() => self.on_link(event),
                Some(event) = self.events.recv() => self.on_event(event),
                news = notices.news() => self.on_news(news, may_join),
                Some(resident_bytes) = self.guard.overrun() => self.on_overrun(resident_bytes),
                Some(report) = self.health.next() => self.on_health(report),
                () = sleep_until(ticked + pause) => {
                    self.on_tick();
                    (ticked, resting) = (tokio::time::Instant::now(), true);
                }
            }
            if let Some(crash) = crash::next() {
                self.on_crash(crash);
            }
            self.act();
        }
        drop(links);
        let flushes = self.links.into_values().map(|(_, outbox)| outbox.close());
        // A new owner lists the store once this worker's link has closed.
        let _ = timeout(FLUSH, self.last_words.join_all().then(|_| futures::future::join_all(flushes))).await;
        if crash::next().is_some_and(|crash| !crash.is_contained) {
            crash::proceed();
            return std::future::pending().await;
        }
        tracing::info!("drained");
        self.machine.notice_left(self.clock.now())
    }

    fn on_link(&mut self, event: LinkEvent) {
        let now = self.clock.now();
        match event {
            LinkEvent::Connected { coordinator, outbox, session: answer } => {
                let session = self.machine.handle_connected(now, coordinator);
                self.links.insert(coordinator, (session, outbox));
                let _ = answer.send(session);
            }
            LinkEvent::Message { coordinator, envelope } => self.machine.handle_message(now, coordinator, *envelope),
            LinkEvent::Disconnected { coordinator, session } => {
                self.cut(coordinator, session);
                self.machine.handle_disconnected(now, coordinator, session);
            }
        }
    }

    fn on_event(&mut self, event: Event) {
        if !self.queries.is_current(&event) {
            return;
        }
        let (now, query) = (self.clock.now(), &event.query);
        match event.kind {
            EventKind::Ended(_, Ok(finished)) => {
                if let Some(output) = self.queries.finish(query, *finished) {
                    self.metrics.finished(&output);
                    self.machine.handle_finished(now, query, output);
                }
            }
            EventKind::Ended(attempt, Err(failure)) => self.fail(query, attempt, failure),
            EventKind::Saved(outputs, outcome) => self.on_saved(query, outputs, outcome),
            EventKind::Restored(output, outcome) => self.on_restored(query, output, outcome),
            EventKind::List(_, Some(locations)) => self.queries.patch(query, &locations),
            EventKind::List(stage, None) => self.machine.handle_lacking_locations(now, query, stage),
            EventKind::Missing(misses) => {
                tracing::info!(%query, count = misses.len(), first = ?misses.first(), "inputs are missing");
                self.metrics.misses.inc_by(misses.len() as u64);
                self.machine.handle_missing(now, query, misses);
            }
            EventKind::Blocked(wait, blocked) => {
                self.queries.note_wait(query, wait, blocked);
                self.report_blocking(query);
            }
        }
    }

    fn on_saved(&mut self, query: &QueryId, mut outputs: Vec<AttemptId>, outcome: Result<Vec<Save>, SaveError>) {
        outputs.retain(|&output| self.queries.end_transfer(query, output));
        let now = self.clock.now();
        let SaveError { error, damaged } = match outcome {
            Ok(saves) => {
                self.metrics.saves.inc_by(outputs.len() as u64);
                return self.machine.handle_saved(now, query, saves);
            }
            Err(failure) => failure,
        };
        tracing::warn!(%query, count = outputs.len(), first = ?outputs.first(), %error, "cannot save outputs");
        self.machine.handle_save_failed(now, query, &outputs);
        if let Some(output) = damaged.filter(|output| outputs.contains(output)) {
            self.queries.discard(query, output);
            self.machine.handle_dropped(now, query, output);
        }
    }

    fn on_restored(&mut self, query: &QueryId, output: AttemptId, outcome: Result<HeldOutput, ShuffleError>) {
        if !self.queries.end_transfer(query, output) {
            return;
        }
        match outcome {
            Ok(held) => {
                self.metrics.restores.inc();
                self.queries.hold(query, output, held);
                self.machine.handle_restored(self.clock.now(), query, output);
            }
            Err(error) => {
                tracing::warn!(%query, %output, %error, "cannot restore an output");
                let failure = match error {
                    _ if error.is_loss() => RestoreFailure::Lost,
                    ShuffleError::Store(_) => RestoreFailure::Refused,
                    _ => RestoreFailure::NoRoom,
                };
                self.machine.handle_restore_failed(self.clock.now(), query, output, failure);
            }
        }
    }

    fn on_news(&mut self, news: News, may_join: &CancellationToken) {
        match news {
            News::Clear => may_join.cancel(),
            News::Zone(zone) => self.queries.set_zone(self.machine.handle_zone(zone.into())),
            News::Notice(remaining) => self.on_notice(remaining),
            News::Failing(fails) => self.machine.set_notice_source_fails(fails),
            News::EarlyWarning => {
                tracing::info!("the cloud has given an early warning");
                self.machine.handle_early_warning();
            }
        }
    }

    fn on_notice(&mut self, remaining: Duration) {
        tracing::info!(remaining_s = remaining.as_secs_f64(), "draining");
        self.metrics.draining.set(1);
        self.machine.handle_notice(self.clock.now(), remaining);
    }

    fn on_tick(&mut self) {
        self.machine.set_warming(!self.warming.is_finished());
        self.machine.set_memory_short(self.queries.is_memory_short());
        for (query, attempt, metrics, held_bytes) in self.queries.progress() {
            self.machine.handle_progress(query, attempt, metrics, held_bytes);
        }
        if self.queries.take_was_read() {
            self.machine.handle_read(self.clock.now());
        }
        self.queries.release_idle_builds();
        if let Some((bytes_per_s, is_limit)) =
            self.store_use.handle_tick(self.queries.take_store_bytes(), self.queries.is_queueing_for_store())
        {
            self.machine.set_store_use(bytes_per_s, is_limit);
        }
        self.machine.handle_tick(self.clock.now());
        if let Some(measurements) = self.health.take_measurements() {
            self.machine.handle_measured(self.clock.now(), measurements);
        }
        self.health.handle_tick(self.queries.longest_standstill(), self.machine.fleet_size());
        if self.clock.now::<Time>() - self.sampled >= pod::SAMPLE_EVERY {
            self.sampled = self.clock.now();
            self.pod.note_stake(self.machine.stake());
            self.machine.note_on_demand(self.pod.is_on_demand());
        }
        let running = self.queries.running();
        self.guard.set_busy(running > 0);
        self.metrics.running.set(running as i64);
        self.metrics.catch_up(self.machine.counters());
        self.metrics.unsaved_bytes.set(self.machine.unsaved_bytes() as i64);
        self.metrics.links.set(self.links.len() as i64);
    }

    fn on_health(&mut self, report: Report) {
        let now = self.clock.now();
        match report {
            Report::Unwell => self.machine.handle_unwell(now),
            Report::Examined { coordinator, findings } => self.machine.handle_examined(now, coordinator, findings),
        }
    }

    fn on_crash(&mut self, crash: Crash) {
        let (culprit, what) = (self.queries.in_scope(crash.scope), crash.describe());
        tracing::error!(?culprit, what, "a task has crashed");
        let was_fit = !self.queries.has_leaked_much();
        self.queries.note_leak(culprit.as_ref());
        if let Some((query, attempt)) = culprit {
            self.fail(&query, attempt, Failure::KilledWorker(QueryError::new(ErrorCode::QueryCrashesWorkers, what)));
        }
        if !crash.is_contained {
            self.drained = true;
        } else if was_fit && self.queries.has_leaked_much() {
            tracing::error!("crashed tasks hold too much of the memory, so this worker makes way for a fresh one");
            self.on_notice(NOTICE_AFTER_CRASHES);
        }
    }

    fn record_crash(&mut self, query: &QueryId, attempt: AttemptId) {
        let (store, key) = (self.store.clone(), keys::crash(query, attempt).into());
        while self.last_words.try_join_next().is_some() {}
        self.last_words.spawn(async move {
            if let Err(error) = store.put(&key, PutPayload::new()).await {
                tracing::warn!(%error, "cannot record a crash");
            }
        });
    }

    fn on_overrun(&mut self, resident_bytes: u64) {
        if !self.machine.shed_parked()
            && let Some((query, attempt, bytes)) = self.queries.largest()
            && self.guard.blames(bytes)
        {
            let size = human_readable_size(resident_bytes as usize);
            let message =
                format!("the worker grew to {size}, which left no room in its --memory, and this was its largest task");
            self.fail(&query, attempt, Failure::OutOfMemory(QueryError::new(ErrorCode::OutOfMemory, message)));
        }
    }

    fn fail(&mut self, query: &QueryId, attempt: AttemptId, mut failure: Failure) {
        if let Failure::OutOfMemory(error) = &mut failure
            && !self.queries.is_crowded(query)
        {
            error.code = ErrorCode::MemoryLimitExceeded;
        }
        if self.queries.stop(query, attempt) {
            tracing::warn!(%query, %attempt, ?failure, "an attempt failed");
            self.metrics.failed(&failure);
            self.machine.handle_failed(self.clock.now(), query, attempt, failure);
        }
    }

    fn report_blocking(&mut self, query: &QueryId) {
        for (attempt, blocked) in self.queries.blocking_changes(query) {
            self.machine.handle_blocked(self.clock.now(), query, attempt, blocked);
        }
    }

    /// Until nothing is left to do: an action may itself be an event.
    fn act(&mut self) {
        while let actions = self.machine.poll(self.clock.now())
            && !actions.is_empty()
        {
            actions.into_iter().for_each(|action| self.perform(action));
        }
    }

    fn perform(&mut self, action: Action) {
        match action {
            Action::Send { coordinator, envelope } => {
                let session = envelope.session;
                let link = self.links.get(&coordinator).filter(|(current, _)| *current == session);
                if link.is_some_and(|(_, outbox)| !outbox.send(envelope)) {
                    self.cut(coordinator, session);
                }
            }
            Action::Disconnect { coordinator, session } => self.cut(coordinator, session),
            Action::Start { query, launch } => {
                self.guard.set_busy(true);
                // It may end between two samples.
                self.pod.note_stake(1);
                self.queries.start(query.clone(), *launch);
                self.report_blocking(&query);
            }
            Action::ReadAhead { query, context, scans } => self.queries.read_ahead(&query, &context, &scans),
            Action::Moved { query, affinity } => self.queries.skip_read_ahead(&query, affinity),
            Action::Demote { query } => self.queries.demote(&query),
            Action::Allow { query, attempt, result_bytes } => self.queries.allow(&query, attempt, result_bytes),
            Action::Discard { query, attempt } => self.queries.discard(&query, attempt),
            Action::Locations { query, locations } => self.queries.patch(&query, &locations),
            Action::FetchLocations { query, list } => self.queries.fetch_locations(&query, list),
            Action::Save { query, outputs } => self.queries.save(&query, outputs),
            Action::RecordCrash { query, attempt } => self.record_crash(&query, attempt),
            Action::Restore { query, outputs, partitions } => self.queries.restore(&query, outputs, partitions),
            Action::Cool { query, stage } => self.queries.cool(&query, stage),
            Action::Forget { query } => self.queries.forget(&query),
            Action::Examine { coordinator, examination } => self.health.examine(coordinator, examination),
            Action::Exit => self.drained = true,
        }
    }

    fn cut(&mut self, coordinator: NodeId, session: u64) {
        if self.links.get(&coordinator).is_some_and(|(current, _)| *current == session) {
            self.links.remove(&coordinator);
        }
    }
}
