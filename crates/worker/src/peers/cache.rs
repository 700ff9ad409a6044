//! Carries reads of the peer cache between workers.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use async_trait::async_trait;
use axum::Router;
use axum::routing::post;
use bytes::Bytes;
use holdfast_net::Peer;
use holdfast_protocol::{Class, ENGINE_VERSION};
use holdfast_retry::SilentPeers;
use holdfast_scan::{CachePeer, CachePeers, ScanReader};
use holdfast_shuffle::Throttle;
use tokio::sync::Semaphore;
use tokio::time::{Instant, timeout};

use super::{Http, paced};

/// The store would have answered by now.
const BEGIN_WITHIN: Duration = Duration::from_millis(60);
const END_WITHIN: Duration = Duration::from_millis(500);
/// Long enough for coordinators to stop naming a peer that has vanished, or for a busy one to catch its breath.
const AVOID_SILENT_FOR: Duration = Duration::from_secs(2);
/// A scan reads dozens of row groups ahead, which would take as many connections.
const REQUESTS_AT_ONCE: usize = 4;

/// Which scans ask other workers' caches before the store.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum PeerCacheUse {
    All,
    Dashboards,
    Never,
}

fn path() -> String {
    format!("/internal/{ENGINE_VERSION}/columns")
}

pub fn routes(scans: Arc<ScanReader>, sending: Throttle) -> Router {
    let serve_peer = async move |_: Peer, request: Bytes| paced(vec![scans.serve_peer(&request).await], sending);
    Router::new().route(&path(), post(serve_peer))
}

#[derive(Debug)]
pub struct PeerCacheClient {
    http: Http,
    policy: PeerCacheUse,
    receiving: Throttle,
    silent: SilentPeers<Arc<str>>,
    read_bytes: AtomicU64,
}

impl PeerCacheClient {
    pub fn new(http: Http, policy: PeerCacheUse, receiving: Throttle) -> Self {
        Self { http, policy, receiving, silent: SilentPeers::new(AVOID_SILENT_FOR), read_bytes: AtomicU64::new(0) }
    }

    /// Those of the workers at `urls` that a scan for this class may ask.
    pub fn cache_peers(self: &Arc<Self>, class: Class, urls: &[Arc<str>]) -> CachePeers {
        let is_allowed = match self.policy {
            PeerCacheUse::All => true,
            PeerCacheUse::Dashboards => class == Class::Dashboard,
            PeerCacheUse::Never => false,
        };
        let cache_peer = |url: &Arc<str>| {
            Arc::new(HttpCachePeer {
                peer_cache: self.clone(),
                url: url.clone(),
                turns: Semaphore::new(REQUESTS_AT_ONCE),
            }) as _
        };
        urls.iter().filter(|_| is_allowed).map(cache_peer).collect()
    }

    pub fn read_bytes(&self) -> u64 {
        self.read_bytes.load(Relaxed)
    }

    async fn exchange(&self, url: &str, request: Bytes) -> Option<Bytes> {
        let response = timeout(BEGIN_WITHIN, self.http.post(url, &path()).body(request).send()).await.ok()?.ok()?;
        let reply = timeout(END_WITHIN, response.error_for_status().ok()?.bytes()).await.ok()?.ok()?;
        self.receiving.pass(reply.len()).await;
        self.read_bytes.fetch_add(reply.len() as u64, Relaxed);
        Some(reply)
    }
}

#[derive(Debug)]
struct HttpCachePeer {
    peer_cache: Arc<PeerCacheClient>,
    url: Arc<str>,
    turns: Semaphore,
}

#[async_trait]
impl CachePeer for HttpCachePeer {
    async fn ask(&self, request: Bytes) -> Option<Bytes> {
        let _turn = self.turns.acquire().await.ok()?;
        if self.peer_cache.silent.contains(&self.url, Instant::now()) {
            return None;
        }
        let reply = self.peer_cache.exchange(&self.url, request).await;
        if reply.is_none() {
            self.peer_cache.silent.note_silence(self.url.clone(), Instant::now());
        }
        reply
    }
}
