//! Writes this node's heartbeat to the ledger, by which its peers know that it lives and whether it has a notice.

use std::sync::Arc;

use holdfast_protocol::{ENGINE_VERSION, Heartbeat};
use tokio::time::sleep;

use crate::failure_detector::INTERVAL;
use crate::membership::calls;
use crate::service::QueryService;

pub struct HeartbeatWriter {
    service: Arc<QueryService>,
    heartbeat: Heartbeat,
}

impl HeartbeatWriter {
    pub fn new(service: Arc<QueryService>, url: &str) -> Self {
        let (id, stable) = (service.id, service.settings.stable);
        let heartbeat = Heartbeat {
            id,
            url: url.into(),
            count: 0,
            engine_version: ENGINE_VERSION,
            stable,
            draining: false,
            workers: 0,
            ledger_time_us: 0,
            demand: Default::default(),
        };
        Self { service, heartbeat }
    }

    pub async fn write(&mut self) {
        self.heartbeat.count += 1;
        self.heartbeat.draining = self.service.draining.is_cancelled();
        // Asking the driver also makes the heartbeat stand still if the driver does.
        (self.heartbeat.workers, self.heartbeat.demand) =
            self.service.driver.inspect(|scheduler, _| (scheduler.active_workers(), scheduler.demand())).await;
        self.heartbeat.ledger_time_us = self.service.ledger.clock().earliest_us();
        if let Err(error) = self.service.ledger.write_heartbeat(&self.heartbeat).await {
            tracing::warn!(%error, "could not write a heartbeat");
        }
    }

    /// Has the peers look at the ledger now, rather than at their next round of failure detection.
    pub async fn alert_peers(&self) {
        self.service.membership.tell_all(calls::DETECT, &()).await;
    }

    pub async fn run(mut self) {
        self.alert_peers().await;
        let draining = self.service.draining.clone();
        while draining.run_until_cancelled(sleep(INTERVAL)).await.is_some() {
            self.write().await;
        }
        loop {
            self.write().await;
            tokio::join!(self.alert_peers(), sleep(INTERVAL));
        }
    }
}
