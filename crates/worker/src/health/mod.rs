//! Notices that something may be wrong with this worker, and lets coordinators examine it. Only they can tell whether
//! the other workers have the same, so only they decide: see `holdfast_scheduler::owner::triage`.

mod probes;
mod tables;

use std::sync::Arc;
use std::time::{Duration, Instant};

use holdfast_protocol::{Examination, Findings, Measurements, NodeId};
use holdfast_shuffle::Fetcher;
pub use probes::Probes;
use prometheus_client::metrics::counter::Counter;
use tokio::task::JoinSet;

use crate::compute::Pace;

const CHECK_EVERY: Duration = Duration::from_secs(2);
/// Asking the store costs money, so it is asked only while some attempt has stood still for this long.
const STALL: Duration = Duration::from_millis(500);
/// To measure its speed takes a moment of the worker's cores, and to compare it a moment of several workers'. So it measures
/// only after slow steps, and complains only if that confirms them.
const MEASURE_SPEED_EVERY: Duration = Duration::from_secs(5);
const SLOW_PERCENT: u8 = 25;

pub enum Report {
    Unwell { slow: bool },
    Examined { coordinator: NodeId, findings: Findings },
}

pub struct Health {
    probes: Arc<Probes>,
    pace: Arc<Pace>,
    fetcher: Arc<Fetcher>,
    /// The bytes that it has served, and how many of them it has reported.
    served: (Counter, u64),
    measurements_due: Instant,
    had_slow_steps: bool,
    under_way: JoinSet<Option<Report>>,
    disk_due: Instant,
    store_due: Instant,
    speed_due: Instant,
}

impl Health {
    pub fn new(probes: Probes, pace: Arc<Pace>, fetcher: Arc<Fetcher>, served_bytes: Counter) -> Self {
        let (probes, now) = (Arc::new(probes), Instant::now());
        Self {
            probes,
            pace,
            fetcher,
            served: (served_bytes, 0),
            measurements_due: now,
            had_slow_steps: false,
            under_way: JoinSet::new(),
            disk_due: now,
            store_due: now,
            speed_due: now,
        }
    }

    /// `standstill` is that of the attempt which has gone longest without computing.
    pub fn handle_tick(&mut self, standstill: Duration) {
        let (now, unwell) = (Instant::now(), |_| Report::Unwell { slow: false });
        let has_stalled = now >= self.store_due && standstill >= STALL;
        if now >= self.disk_due || has_stalled {
            self.disk_due = now + CHECK_EVERY;
            let probes = self.probes.clone();
            self.under_way.spawn(async move { probes.disk().await.map(unwell) });
        }
        if has_stalled {
            self.store_due = now + CHECK_EVERY;
            let probes = self.probes.clone();
            self.under_way.spawn(async move { probes.store().await.map(unwell) });
        }
        if std::mem::take(&mut self.had_slow_steps) && now >= self.speed_due {
            self.speed_due = now + MEASURE_SPEED_EVERY;
            let probes = self.probes.clone();
            self.under_way.spawn(async move {
                (probes.speed_percent().await? < SLOW_PERCENT).then_some(Report::Unwell { slow: true })
            });
        }
    }

    /// Returns what the worker's work has shown since the last report, if the next is due.
    pub fn take_measurements(&mut self) -> Option<Measurements> {
        let now = Some(Instant::now()).filter(|now| *now >= self.measurements_due)?;
        self.measurements_due = now + Measurements::EVERY;
        let ((held_us, cpu_us), (fetched, fetched_from)) = (self.pace.take(), self.fetcher.links.take());
        let served_bytes = self.served.0.get() - self.served.1;
        self.served.1 += served_bytes;
        self.had_slow_steps = held_us >= 300_000 && cpu_us * 8 < held_us;
        Some(Measurements { held_us, cpu_us, served_bytes, fetched, fetched_from })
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
