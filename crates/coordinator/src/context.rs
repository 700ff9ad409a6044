//! What all parts of a coordinator share: its connections to the rest of the cluster, and its accounts of live queries.
//!
//! State that only one part needs belongs to that part, and not here.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use holdfast_catalog::Catalogs;
use holdfast_ledger::{Found, Ledger};
use holdfast_net::clock::wall_us;
use holdfast_protocol::{Ending, NodeId, Outcome, QueryId, QueryLog};
use object_store::ObjectStore;
use tokio_util::sync::CancellationToken;

use crate::Settings;
use crate::access::AccessControl;
use crate::audit::AuditLog;
use crate::being_planned::BeingPlanned;
use crate::driver::{Commits, Driver};
use crate::ledger_quota::LedgerQuota;
use crate::live_memory::LiveMemory;
use crate::logs::Logs;
use crate::membership::Membership;
use crate::metrics::Metrics;
use crate::query_locks::QueryLocks;
use crate::readiness::Readiness;

pub struct NodeContext {
    pub id: NodeId,
    pub settings: Arc<Settings>,
    pub lifecycle: Lifecycle,
    pub readiness: Readiness,
    pub access: AccessControl,
    pub audit: Arc<AuditLog>,
    pub metrics: Arc<Metrics>,

    pub ledger: Ledger,
    pub logs: Arc<Logs>,
    pub store: Arc<dyn ObjectStore>,
    pub catalogs: Catalogs,
    pub commits: Commits,
    pub driver: Driver,
    pub membership: Arc<Membership>,
    /// Asks workers which partial results they hold.
    pub partials: Arc<holdfast_partials::Client>,

    pub being_planned: BeingPlanned,
    pub live_memory: LiveMemory,
    pub quota: Arc<LedgerQuota>,
    pub locks: QueryLocks,
    pub asked_for_files: crate::node_files::Asked,
}

impl NodeContext {
    /// Tells the scheduler now what it would otherwise learn at its next append or round of failure detection.
    pub async fn log_changed(&self, query: &QueryId) {
        if let Ok(found) = self.logs.read(query).await {
            let has_ended = matches!(&found, Found::Query(reading) if reading.log.ending.is_some());
            self.driver.log_read(query, found).await;
            if has_ended {
                self.being_planned.stop_steps(query);
            }
        }
    }

    /// An end that is written by someone other than the query's scheduler.
    pub fn ending(&self, log: &QueryLog, outcome: Outcome) -> Ending {
        let elapsed_us = self.ledger.clock().now_us().saturating_sub(log.acceptance.context.ledger_time_us);
        Ending::new(&log.acceptance, outcome, log.stats, elapsed_us.max(0) as u64 / 1000, wall_us())
    }

    /// A copy of the ledger has this node's last heartbeat too, so a coordinator of that copy takes it for a peer.
    pub async fn shares_ledger_with(&self, node: NodeId) -> bool {
        self.membership.members().iter().any(|member| member.id == node)
            || self.ledger.last_heartbeats().await.is_ok_and(|all| all.iter().any(|heartbeat| heartbeat.id == node))
    }
}

/// How far the node is in its life: starting, ready, draining or closing.
#[derive(Default)]
pub struct Lifecycle {
    ready: AtomicBool,
    draining: CancellationToken,
    closing: CancellationToken,
}

impl Lifecycle {
    /// Whether the workers have had time to find this node.
    pub fn is_ready(&self) -> bool {
        self.ready.load(Ordering::Relaxed)
    }

    pub fn become_ready(&self) {
        self.ready.store(true, Ordering::Relaxed);
    }

    /// Cancelled when the node gets a notice.
    pub fn draining(&self) -> &CancellationToken {
        &self.draining
    }

    /// Cancelled when the node stops serving, which cuts long polls short.
    pub fn closing(&self) -> &CancellationToken {
        &self.closing
    }
}
