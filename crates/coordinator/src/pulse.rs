//! Writes this node's beat to the ledger, by which its peers know that it lives and whether it has a notice.

use std::sync::Arc;

use futures::future::join_all;
use holdfast_protocol::{ENGINE_VERSION, Heartbeat};
use tokio::time::{sleep, timeout};

use crate::roster::{BRIEFLY, calls};
use crate::service::QueryService;
use crate::survey::INTERVAL;

pub struct Pulse {
    service: Arc<QueryService>,
    beat: Heartbeat,
}

impl Pulse {
    pub fn new(service: Arc<QueryService>, url: &str) -> Self {
        let (id, stable) = (service.id, service.settings.stable);
        let beat = Heartbeat {
            id,
            url: url.into(),
            count: 0,
            engine_version: ENGINE_VERSION,
            stable,
            draining: false,
            workers: 0,
            ledger_time_us: 0,
        };
        Self { service, beat }
    }

    pub async fn beat(&mut self) {
        self.beat.count += 1;
        self.beat.draining = self.service.draining.is_cancelled();
        // Asking the driver also makes the beat stand still if the driver does.
        self.beat.workers = self.service.driver.inspect(|scheduler, _| scheduler.active_workers()).await;
        self.beat.ledger_time_us = self.service.ledger.clock().now_us();
        if let Err(error) = self.service.ledger.write_heartbeat(&self.beat).await {
            tracing::warn!(%error, "could not beat");
        }
    }

    /// Has the peers look at the ledger now, rather than at their next survey.
    pub async fn alert_peers(&self) {
        let roster = &self.service.roster;
        let alerts = roster.active_peers().into_iter().map(|peer| roster.call::<()>(peer.id, calls::SURVEY, &()));
        let _ = timeout(BRIEFLY, join_all(alerts)).await;
    }

    pub async fn run(mut self) {
        self.alert_peers().await;
        let draining = self.service.draining.clone();
        while draining.run_until_cancelled(sleep(INTERVAL)).await.is_some() {
            self.beat().await;
        }
        loop {
            self.beat().await;
            tokio::join!(self.alert_peers(), sleep(INTERVAL));
        }
    }
}
