//! Who sweeps what, and when. Each duty runs by itself, so that none waits behind another.
//!
//! The ledger says when each was last done. It falls to the first coordinator, and to each of the others a while after
//! the one before, so it gets done though the first is new, sick or slow. That only saves work: any number may do it at once.

use std::collections::{HashMap, HashSet};
use std::sync::Arc;
use std::time::Duration;

use holdfast_protocol::QueryError;
use holdfast_store::Hedging;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep};

use super::Collector;

/// Only live queries should have outputs or take room in the ledger, so those are seen to often.
const QUICK_SWEEP_INTERVAL: Duration = Duration::from_secs(2);
const LEAST_WAIT_FOR_PEER: Duration = Duration::from_secs(5);

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub(super) enum Duty {
    Expiry,
    /// Moves ended queries out of the ledger.
    Archive,
    Merge,
    /// Those of the archive that have expired.
    Batches,
    Outputs,
    /// Those that were saved after their folder had been swept.
    LateOutputs,
    Pages,
    Records,
    Leftovers,
    Audit,
    /// Makes rows of `system.runtime.history` from the audit log's new lines.
    History,
    /// Whatever goes by its age alone.
    Aged,
    Uploads,
    Ledger,
}

/// With their names in the ledger.
const DUTIES: [(Duty, &str); 14] = [
    (Duty::Expiry, "expiry-mark"),
    (Duty::Archive, "archive"),
    (Duty::Merge, "merge"),
    (Duty::Batches, "batches"),
    (Duty::Outputs, "outputs"),
    (Duty::LateOutputs, "late-outputs"),
    (Duty::Pages, "pages"),
    (Duty::Records, "records"),
    (Duty::Leftovers, "leftovers"),
    (Duty::Audit, "audit"),
    (Duty::History, "history"),
    (Duty::Aged, "aged"),
    (Duty::Uploads, "uploads"),
    (Duty::Ledger, "ledger"),
];

impl Collector {
    pub async fn run(self) {
        let (collector, mut sweeps) = (Arc::new(self), JoinSet::new());
        let (mut running, mut tried_at) = (HashSet::new(), HashMap::<Duty, Instant>::new());
        let tick = collector.period(Duty::Outputs);
        let (mut ledger_time_us, mut moved_at) = (0, Instant::now());
        loop {
            sleep(tick).await;
            let (Some(rank), Ok(done)) = (collector.node.membership.rank(), collector.node.ledger.sweeps().await)
            else {
                continue;
            };
            while let Some(finished) = sweeps.try_join_next() {
                running.remove(&finished.expect("a sweep has panicked"));
            }
            if std::mem::replace(&mut ledger_time_us, done.now_us) != done.now_us {
                moved_at = Instant::now();
            }
            for (duty, name) in DUTIES {
                // What will be due before the next tick is due now.
                let period = collector.period(duty) - tick / 2;
                // A full etcd takes no heartbeats, so its clock stands still until these have made room.
                let uncounted =
                    if matches!(duty, Duty::Ledger | Duty::Archive) { moved_at.elapsed() } else { Duration::ZERO };
                let is_due = done.since(name) + uncounted >= period + LEAST_WAIT_FOR_PEER.max(period / 2) * rank;
                if is_due && tried_at.get(&duty).is_none_or(|at| at.elapsed() >= period) && running.insert(duty) {
                    tried_at.insert(duty, Instant::now());
                    let (collector, began_at_us, unswept) = (collector.clone(), done.now_us, done.since(name));
                    sweeps.spawn(async move {
                        if let Err(error) = collector.discharge(duty, name, began_at_us, unswept).await {
                            tracing::warn!(%error, duty = name, "a sweep was cut short");
                        }
                        duty
                    });
                }
            }
        }
    }

    async fn discharge(
        self: &Arc<Self>,
        duty: Duty,
        name: &str,
        began_at_us: i64,
        unswept: Duration,
    ) -> Result<(), QueryError> {
        Hedging::Off.scope(self.sweep(duty, unswept)).await?;
        Ok(self.node.ledger.note_sweep(name, began_at_us).await?)
    }

    pub(super) fn period(&self, duty: Duty) -> Duration {
        let settings = &self.node.settings;
        let period = Duration::from_secs(settings.sweep_seconds.min(settings.retention_seconds / 2).max(1));
        let is_quick = matches!(duty, Duty::Expiry | Duty::Archive | Duty::Merge | Duty::Outputs);
        if is_quick { period.min(QUICK_SWEEP_INTERVAL) } else { period }
    }
}
