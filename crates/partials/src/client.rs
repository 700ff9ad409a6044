//! Requests to the homes of a key, over HTTP.

use std::sync::Arc;
use std::time::{Duration, Instant};

use async_trait::async_trait;
use bytes::Bytes;
use futures::TryFutureExt;
use holdfast_protocol::{ENGINE_VERSION, Home, NodeId};
use holdfast_retry::SilentPeers;
use parking_lot::Mutex;
use tokio::runtime::Handle;

use crate::{Coverage, Entry, Homes, Lookup, Survey};

/// A lookup waits about as long as the scan would take, but within these limits.
const LEAST_PATIENCE: Duration = Duration::from_millis(100);
const MOST_PATIENCE: Duration = Duration::from_millis(500);
const NANOS_PER_ROW: u64 = 30;
const SEND_WITHIN: Duration = Duration::from_secs(2);
/// Long enough for coordinators to stop naming a worker that has vanished, or for a busy one to catch its breath.
const AVOID_SILENT_FOR: Duration = Duration::from_secs(2);

/// Where a worker takes requests. Entries never pass between versions of the engine.
pub fn path() -> String {
    format!("/internal/{ENGINE_VERSION}/partials")
}

pub struct Client {
    http: reqwest::Client,
    homes: Mutex<Arc<Homes>>,
    /// The workers that have lately been too slow for a lookup, and those that have not taken entries.
    slow: SilentPeers<NodeId>,
    silent: SilentPeers<NodeId>,
    io: Handle,
}

impl Client {
    /// Requests will run on the current tokio runtime, whichever thread asks.
    pub fn new(http: reqwest::Client) -> Self {
        let [slow, silent] = [AVOID_SILENT_FOR; 2].map(SilentPeers::new);
        Self { http, homes: Mutex::default(), slow, silent, io: Handle::current() }
    }

    pub fn homes(&self) -> Arc<Homes> {
        self.homes.lock().clone()
    }

    pub fn set_homes(&self, homes: Arc<Homes>) {
        *self.homes.lock() = homes;
    }

    /// Returns what the homes of these shards have for the lookup.
    pub async fn find(&self, lookup: &Lookup, shards: Vec<u8>) -> Vec<Arc<Entry>> {
        self.homes().find(lookup, shards, |home, request| self.ask(lookup, home, request)).await
    }

    async fn ask(&self, lookup: &Lookup, home: Home, request: Bytes) -> Option<Bytes> {
        let patience = Duration::from_nanos(lookup.work.saturating_mul(NANOS_PER_ROW));
        self.post(&home, request, patience.clamp(LEAST_PATIENCE, MOST_PATIENCE), &self.slow).await
    }

    /// Sends an encoded [`crate::Request::Keep`]. `None` unless it has arrived.
    pub async fn send(&self, home: &Home, request: Bytes) -> Option<()> {
        self.post(home, request, SEND_WITHIN, &self.silent).await.map(drop)
    }

    async fn post(
        &self,
        home: &Home,
        request: Bytes,
        patience: Duration,
        avoided: &SilentPeers<NodeId>,
    ) -> Option<Bytes> {
        /// On a larger fleet a node would end up connected to every worker, so it closes each connection after its reply.
        const MOST_LASTING_PEERS: usize = 256;
        if avoided.contains(&home.id, Instant::now()) {
            return None;
        }
        let mut request = self.http.post(format!("{}{}", home.url, path())).body(request).timeout(patience);
        if self.homes().len() > MOST_LASTING_PEERS {
            request = request.header(reqwest::header::CONNECTION, "close");
        }
        let reply = async { request.send().and_then(async |reply| reply.error_for_status()?.bytes().await).await };
        self.io.spawn(reply).await.ok()?.inspect_err(|_| avoided.note_silence(home.id, Instant::now())).ok()
    }
}

#[async_trait]
impl Survey for Client {
    async fn survey(&self, lookup: &Lookup) -> Vec<Coverage> {
        self.homes().survey(lookup, |home, request| self.ask(lookup, home, request)).await
    }
}
