//! Notices that something may be wrong with this worker, and lets coordinators examine it. Only they can tell whether
//! the other workers have the same, so only they decide: see `holdfast_scheduler::owner::health`.

mod link;
mod probes;
mod stalls;
mod tables;

use std::sync::Arc;
use std::time::{Duration, Instant};

use holdfast_protocol::{Examination, Findings, Measurements, NodeId};
use holdfast_shuffle::Fetcher;
pub use link::LinkProbe;
pub use probes::Probes;
pub use stalls::Standstill;
use stalls::StoreProbes;
use tokio::task::JoinSet;

use crate::compute::Pace;
use crate::metrics::Metrics;

const CHECK_EVERY: Duration = Duration::from_secs(2);
/// Asking the store costs money, so it is asked only while some attempt has stood still for this long.
const STALL: Duration = Duration::from_millis(500);

pub enum Report {
    Unwell,
    Examined { coordinator: NodeId, findings: Findings },
}

pub struct Health {
    probes: Arc<Probes>,
    pace: Arc<Pace>,
    fetcher: Arc<Fetcher>,
    metrics: Arc<Metrics>,
    reported_sent_bytes: u64,
    measurements_due: Instant,
    under_way: JoinSet<Option<Report>>,
    disk_due: Instant,
    store_due: Instant,
    store_probes: StoreProbes,
}

impl Health {
    pub fn new(probes: Probes, pace: Arc<Pace>, fetcher: Arc<Fetcher>, metrics: Arc<Metrics>) -> Self {
        let (probes, now) = (Arc::new(probes), Instant::now());
        Self {
            probes,
            pace,
            fetcher,
            metrics,
            reported_sent_bytes: 0,
            measurements_due: now,
            under_way: JoinSet::new(),
            disk_due: now,
            store_due: now,
            store_probes: StoreProbes::default(),
        }
    }

    /// `workers` is the size of the fleet.
    pub fn handle_tick(&mut self, standstill: Standstill, workers: u32) {
        let (now, unwell) = (Instant::now(), |_| Report::Unwell);
        let has_stalled = now >= self.store_due && standstill.of_any >= STALL;
        let awaits_store = standstill.on_store >= STALL;
        if now >= self.disk_due || has_stalled {
            self.disk_due = now + CHECK_EVERY;
            if !awaits_store {
                self.store_probes.note_calm();
            }
            let probes = self.probes.clone();
            self.under_way.spawn(async move { probes.disk().await.map(unwell) });
        }
        if has_stalled {
            self.store_due = now + CHECK_EVERY;
            if rand::random_bool(self.store_probes.chance(awaits_store, workers)) {
                let probes = self.probes.clone();
                self.under_way.spawn(async move { probes.store().await.map(unwell) });
            }
        }
    }

    /// Returns what the worker's work has shown since the last report, if the next is due.
    pub fn take_measurements(&mut self) -> Option<Measurements> {
        let now = Some(Instant::now()).filter(|now| *now >= self.measurements_due)?;
        self.measurements_due = now + Measurements::EVERY;
        let ((held_us, cpu_us), (fetched, fetched_from)) = (self.pace.take(), self.fetcher.links.take());
        let sent = self.metrics.served_bytes.get() + self.metrics.relayed_bytes.get();
        let sent_bytes = sent - std::mem::replace(&mut self.reported_sent_bytes, sent);
        Some(Measurements { held_us, cpu_us, sent_bytes, fetched, fetched_from })
    }

    pub fn examine(&mut self, coordinator: NodeId, examination: Examination) {
        let probes = self.probes.clone();
        self.under_way
            .spawn(async move { Some(Report::Examined { coordinator, findings: probes.examine(examination).await }) });
    }

    /// `None` at once if nothing is under way.
    pub async fn next(&mut self) -> Option<Report> {
        loop {
            if let Ok(Some(report)) = self.under_way.join_next().await? {
                return Some(report);
            }
        }
    }
}
