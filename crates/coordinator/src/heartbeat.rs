//! Writes this node's heartbeat to the ledger, by which its peers know that it lives, whether it has a notice, and
//! whether it is short of memory.

use std::sync::Arc;
use std::time::Duration;

use holdfast_net::machine;
use holdfast_protocol::{ENGINE_VERSION, Heartbeat};
use tokio::time::sleep;

use crate::context::NodeContext;
use crate::failure_detector::INTERVAL;
use crate::membership::calls;

const MEMORY_CHECK_INTERVAL: Duration = Duration::from_millis(100);

pub struct HeartbeatWriter {
    node: Arc<NodeContext>,
    heartbeat: Heartbeat,
    high_water: HighWater,
}

/// The size from which this process is short of memory: 80% of its machine.
#[derive(Clone, Copy)]
struct HighWater(u64);

impl HighWater {
    fn new() -> Self {
        Self(machine::memory_bytes().map_or(u64::MAX, |bytes| bytes / 5 * 4))
    }

    fn is_passed(self) -> bool {
        machine::process_bytes(["RssAnon:"])[0] > self.0
    }

    async fn passed(self) {
        while !self.is_passed() {
            sleep(MEMORY_CHECK_INTERVAL).await;
        }
    }
}

impl HeartbeatWriter {
    pub fn new(node: Arc<NodeContext>, url: &str) -> Self {
        let (id, stable) = (node.id, node.settings.stable);
        let heartbeat = Heartbeat {
            id,
            url: url.into(),
            count: 0,
            engine_version: ENGINE_VERSION,
            stable,
            draining: false,
            short_of_memory: false,
            workers: 0,
            ledger_time_us: 0,
            demand: Default::default(),
        };
        Self { high_water: HighWater::new(), node, heartbeat }
    }

    pub async fn write(&mut self) {
        self.write_after(std::future::ready(())).await;
    }

    /// A shortage of memory is told at once, without waiting for the driver: the kernel may soon kill this process.
    async fn write_after(&mut self, pause: impl Future) {
        // Asking the driver also makes the heartbeat stand still if the driver does.
        let asking = async {
            pause.await;
            self.node.driver.inspect(|scheduler, _| (scheduler.active_workers(), scheduler.demand())).await
        };
        tokio::select! {
            told = asking => (self.heartbeat.workers, self.heartbeat.demand) = told,
            () = self.high_water.passed(), if !self.heartbeat.short_of_memory => {
                tracing::warn!(bytes = self.high_water.0, "this coordinator is short of memory");
            }
        }
        self.heartbeat.count += 1;
        self.heartbeat.draining = self.node.lifecycle.draining().is_cancelled();
        self.heartbeat.short_of_memory = self.high_water.is_passed();
        self.heartbeat.ledger_time_us = self.node.ledger.clock().earliest_us();
        match self.node.ledger.write_heartbeat(&self.heartbeat).await {
            Ok(_) => {
                self.node.being_planned.silences.note_heartbeat();
                self.node.readiness.note_answer_of_ledger();
            }
            Err(error) => tracing::warn!(%error, "could not write a heartbeat"),
        }
    }

    /// Has the peers look at the ledger now, rather than at their next round of failure detection.
    pub async fn alert_peers(&self) {
        self.node.membership.tell_all(calls::DETECT, &()).await;
    }

    pub async fn run(mut self) {
        self.alert_peers().await;
        let draining = self.node.lifecycle.draining().clone();
        while !self.heartbeat.draining {
            self.write_after(draining.run_until_cancelled(sleep(INTERVAL))).await;
        }
        loop {
            tokio::join!(self.alert_peers(), sleep(INTERVAL));
            self.write().await;
        }
    }
}
