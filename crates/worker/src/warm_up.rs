//! A replacement starts with empty caches, and asks a few of its peers what to fill them with.

use std::sync::Arc;
use std::time::Duration;

use axum::Router;
use axum::routing::get;
use futures::future::join_all;
use holdfast_net::Peer;
use holdfast_protocol::{Class, codec};
use holdfast_scan::{HotColumns, ScanReader};
use reqwest::{Client, Url};
use tokio::time::{Instant, timeout};

use crate::attempt::Runner;

const PATH: &str = "/internal/hot-columns";
const ANSWER_WITHIN: Duration = Duration::from_secs(1);
/// Coordinators keep scans away from a warming worker, so it must not take long.
const WARM_WITHIN: Duration = Duration::from_secs(15);

pub fn routes(scans: Arc<ScanReader>) -> Router {
    Router::new().route(PATH, get(async move |_: Peer| codec::encode(&scans.hot_columns())))
}

pub async fn warm(runner: Arc<Runner>, client: Client, join: Vec<Url>) {
    let started = Instant::now();
    let peers = some_workers(&client, &join).await;
    let answers = join_all(peers.iter().map(|peer| hot_columns(&client, peer))).await;
    let (warm_peers, lists): (Vec<_>, Vec<_>) =
        peers.into_iter().zip(answers).filter_map(|(peer, list)| Some((peer.into(), list?))).unzip();
    // It is dashboards that a cold cache would hold up.
    let cache_peers = runner.peer_cache.cache_peers(Class::Dashboard, &warm_peers);
    let outcome = timeout(WARM_WITHIN, runner.scans.warm_up(lists, cache_peers)).await;
    if outcome != Ok(0) {
        tracing::info!(row_groups = outcome.ok(), elapsed_ms = started.elapsed().as_millis(), "cache warmed");
    }
}

async fn some_workers(client: &Client, join: &[Url]) -> Vec<String> {
    let ask = async |coordinator: &Url| {
        let request = client.get(coordinator.join("/internal/some-workers").ok()?).timeout(ANSWER_WITHIN);
        request.send().await.ok()?.json().await.ok()
    };
    for coordinator in join {
        if let Some(workers) = ask(coordinator).await {
            return workers;
        }
    }
    Vec::new()
}

/// Nothing from a peer that is as cold as we are.
async fn hot_columns(client: &Client, peer: &str) -> Option<HotColumns> {
    let response = client.get(format!("{peer}{PATH}")).timeout(ANSWER_WITHIN).send().await.ok()?;
    let columns: HotColumns = codec::decode(&response.error_for_status().ok()?.bytes().await.ok()?).ok()?;
    (!columns.is_empty()).then_some(columns)
}
