//! Requests to the homes of a key, over HTTP, and a home's answers to them.

use std::sync::Arc;
use std::time::{Duration, Instant};

use async_trait::async_trait;
use bytes::Bytes;
use futures::TryFutureExt;
use holdfast_protocol::{ENGINE_VERSION, NodeId, codec};
use holdfast_retry::SilentPeers;
use parking_lot::Mutex;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tokio::runtime::Handle;

use crate::{Cache, Coverage, Entry, Homes, Lookup, Member, Partials, Survey};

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

/// Where a coordinator tells its [`Homes`].
pub fn members_path() -> String {
    format!("{}/homes", path())
}

#[derive(Serialize, Deserialize)]
pub enum Request {
    Find(Lookup),
    Survey(Lookup),
    Keep(Vec<Arc<Entry>>),
}

impl Request {
    pub async fn answer(self, cache: &Cache) -> Bytes {
        match self {
            Self::Find(lookup) => codec::encode(&cache.find(&lookup).await),
            Self::Survey(lookup) => codec::encode(&cache.survey(&lookup).await),
            Self::Keep(entries) => {
                entries.into_iter().for_each(|entry| cache.insert(entry));
                Bytes::new()
            }
        }
    }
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

    /// Returns what the first home that answers has, or nothing.
    pub async fn ask<T: DeserializeOwned>(&self, lookup: &Lookup, request: fn(Lookup) -> Request) -> Vec<T> {
        /// More would not fit in the body of a request.
        const MOST_EXTENTS: usize = 200_000;
        let patience = Duration::from_nanos(lookup.work.saturating_mul(NANOS_PER_ROW));
        let mut first_extents = lookup.clone();
        first_extents.extents.truncate(MOST_EXTENTS);
        let (homes, body) = (self.homes(), codec::encode(&request(first_extents)));
        for home in homes.of(lookup.key) {
            let patience = patience.clamp(LEAST_PATIENCE, MOST_PATIENCE);
            let reply = self.post(home, body.clone(), patience, &self.slow).await;
            if let Some(answer) = reply.and_then(|reply| codec::decode(&reply).ok()) {
                return answer;
            }
        }
        Vec::new()
    }

    /// Sends an encoded [`Request::Keep`]. `None` unless it has arrived.
    pub async fn send(&self, home: &Member, request: Bytes) -> Option<()> {
        self.post(home, request, SEND_WITHIN, &self.silent).await.map(drop)
    }

    async fn post(
        &self,
        home: &Member,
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
        if self.homes().0.len() > MOST_LASTING_PEERS {
            request = request.header(reqwest::header::CONNECTION, "close");
        }
        let reply = async { request.send().and_then(async |reply| reply.error_for_status()?.bytes().await).await };
        self.io.spawn(reply).await.ok()?.inspect_err(|_| avoided.note_silence(home.id, Instant::now())).ok()
    }
}

#[async_trait]
impl Survey for Client {
    async fn survey(&self, lookup: &Lookup) -> Vec<Coverage> {
        self.ask(lookup, Request::Survey).await
    }
}
