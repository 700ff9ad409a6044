//! This worker's part in keeping partial results: it holds those of some keys, sends new entries to their homes, and copies
//! its own to new homes as workers come and go.

use std::collections::{HashMap, HashSet};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use async_trait::async_trait;
use axum::Router;
use axum::extract::DefaultBodyLimit;
use axum::routing::post;
use bytes::Bytes;
use futures::{StreamExt, stream};
use holdfast_net::{ApiError, MAX_BODY_BYTES, Peer};
use holdfast_partials::{Cache, Client, Entry, Homes, Lookup, MOST_ENTRY_BYTES, Member, Partials, Request};
use holdfast_protocol::{ErrorCode, NodeId, ReuseKey, codec};
use holdfast_shuffle::Throttle;
use itertools::Itertools;
use parking_lot::Mutex;
use rand::seq::SliceRandom;
use tokio::sync::Notify;
use tokio::time::{sleep, timeout};

use crate::credentials::Coordinators;

/// After sending new entries a worker waits this long, so that under load many share a request.
const SEND_EVERY: Duration = Duration::from_millis(50);
/// New entries beyond this are dropped while they wait to be sent.
const MOST_BACKLOG_BYTES: usize = 8 << 20;
const LONGEST_HAND_OVER: Duration = Duration::from_secs(5);
const PEERS_AT_ONCE: usize = 8;
/// The list of homes is asked for this often, and less often on a large fleet, where a change moves few keys.
const ASK_EVERY: Duration = Duration::from_secs(1);
const ASK_LATER_PER_WORKER: Duration = Duration::from_millis(10);
const ANSWER_WITHIN: Duration = Duration::from_secs(1);

pub struct KeptPartials {
    me: NodeId,
    pub cache: Cache,
    client: Client,
    sending: Throttle,
    unsent: Mutex<Backlog>,
    /// What was sent since the list of homes was last asked for. That list may turn out to have been out of date.
    lately_sent: Mutex<Backlog>,
    has_unsent: Notify,
    repair: tokio::sync::Mutex<Repair>,
    sent_bytes: AtomicU64,
}

#[derive(Default)]
struct Backlog {
    entries: Vec<Arc<Entry>>,
    bytes: usize,
}

impl Backlog {
    fn push(&mut self, entry: Arc<Entry>) {
        if self.bytes < MOST_BACKLOG_BYTES {
            self.bytes += entry.bytes();
            self.entries.push(entry);
        }
    }

    fn take(&mut self) -> Vec<Arc<Entry>> {
        std::mem::take(self).entries
    }
}

struct Repair {
    http: reqwest::Client,
    coordinators: Coordinators,
    /// The coordinator that answered last. It is asked first, since one that has just started knows only some workers.
    source: Option<String>,
    /// The list for which this worker has made its copies.
    settled: Arc<Homes>,
    /// The homes to which a copy has failed. They are sent all their entries again.
    owed: HashSet<NodeId>,
}

impl KeptPartials {
    pub fn new(me: NodeId, bytes: u64, http: reqwest::Client, sending: Throttle, coordinators: Coordinators) -> Self {
        let client = Client::new(http.clone());
        let repair = Repair { http, coordinators, source: None, settled: Arc::default(), owed: HashSet::new() }.into();
        let (unsent, lately_sent, has_unsent, sent_bytes) = Default::default();
        Self { me, cache: Cache::new(bytes), client, sending, unsent, lately_sent, has_unsent, repair, sent_bytes }
    }

    pub fn sent_bytes(&self) -> u64 {
        self.sent_bytes.load(Relaxed)
    }

    pub fn routes(self: Arc<Self>) -> Router {
        let answer = async move |_: Peer, request: Bytes| match codec::decode::<Request>(&request) {
            Ok(request) => Ok(request.answer(&self.cache).await),
            Err(error) => Err(ApiError::new(ErrorCode::BadRequest, error.to_string())),
        };
        Router::new().route(&holdfast_partials::path(), post(answer).layer(DefaultBodyLimit::max(MAX_BODY_BYTES)))
    }

    /// Never returns.
    pub async fn run(self: Arc<Self>) {
        let sending = async {
            loop {
                self.has_unsent.notified().await;
                self.send_new().await;
                sleep(SEND_EVERY).await;
            }
        };
        let repairing = async {
            loop {
                self.repair(false).await;
                sleep(ASK_EVERY + ASK_LATER_PER_WORKER * self.client.homes().0.len() as u32).await;
            }
        };
        let forgetting = async {
            loop {
                sleep(Duration::from_mins(1)).await;
                let this = self.clone();
                // It goes through all entries, which would hold up heartbeats.
                let _ = tokio::task::spawn_blocking(move || this.cache.forget_idle()).await;
            }
        };
        tokio::join!(sending, repairing, forgetting);
    }

    /// Copies away whatever would be lost with this worker.
    pub async fn hand_over(self: &Arc<Self>, time_left: Duration) {
        let copy = async {
            self.send_new().await;
            if self.cache.bytes() > 0 {
                self.repair(true).await;
            }
        };
        let _ = timeout(time_left.min(LONGEST_HAND_OVER), copy).await;
    }

    fn enqueue(&self, entry: Arc<Entry>) {
        self.unsent.lock().push(entry);
        self.has_unsent.notify_one();
    }

    async fn send_new(&self) {
        let (entries, homes) = (self.unsent.lock().take(), self.client.homes());
        entries.iter().for_each(|entry| self.lately_sent.lock().push(entry.clone()));
        let own = entries.iter().filter(|entry| self.rank_as_home(entry.contents.key).is_some());
        own.for_each(|entry| self.cache.insert(entry.clone()));
        let addressed = entries.iter().flat_map(|entry| {
            let others = homes.of(entry.contents.key).into_iter().filter(|home| home.id != self.me);
            others.map(|home| (home.clone(), entry.clone()))
        });
        let by_home = stream::iter(addressed.into_group_map());
        by_home.for_each_concurrent(PEERS_AT_ONCE, async |(home, entries)| _ = self.send(&home, entries).await).await;
    }

    /// Learns the present list of homes, and makes the copies that its changes call for.
    async fn repair(self: &Arc<Self>, is_leaving: bool) {
        let mut repair = self.repair.lock().await;
        let mut homes = repair.ask().await.unwrap_or_else(|| Homes::clone(&repair.settled));
        homes.0.retain(|member| !is_leaving || member.id != self.me);
        let homes = Arc::new(homes);
        self.client.set_homes(homes.clone());
        let lately_sent = self.lately_sent.lock().take();
        let has_moved = |key| homes != repair.settled && homes.of(key) != repair.settled.of(key);
        lately_sent.into_iter().filter(|entry| has_moved(entry.contents.key)).for_each(|entry| self.enqueue(entry));
        if homes == repair.settled && repair.owed.is_empty() {
            return;
        }
        let (this, before, now, owed) = (self.clone(), repair.settled.clone(), homes.clone(), repair.owed.clone());
        // Each key is hashed with each worker, which on a large fleet would hold up heartbeats.
        let copies = tokio::task::spawn_blocking(move || this.copies(&before, &now, &owed)).await.unwrap_or_default();
        let copy = async |(home, keys): (Member, Vec<ReuseKey>)| {
            let entries = keys.into_iter().flat_map(|key| self.cache.entries_of(key)).collect();
            self.send(&home, entries).await.is_none().then_some(home.id)
        };
        let failures: Vec<_> = stream::iter(copies).map(copy).buffer_unordered(PEERS_AT_ONCE).collect().await;
        (repair.settled, repair.owed) = (homes, failures.into_iter().flatten().collect());
    }

    fn copies(&self, before: &Homes, now: &Homes, owed: &HashSet<NodeId>) -> HashMap<Member, Vec<ReuseKey>> {
        let addressed = self.cache.keys().into_iter().flat_map(|key| {
            let again = (!owed.is_empty()).then(|| now.of(key)).into_iter().flatten();
            let homes = again.filter(|home| owed.contains(&home.id)).chain(now.owed(before, key, self.me));
            homes.unique().map(move |home| (home.clone(), key))
        });
        addressed.into_group_map()
    }

    /// `None` unless all arrived.
    async fn send(&self, home: &Member, mut entries: Vec<Arc<Entry>>) -> Option<()> {
        while let Some(first) = entries.pop() {
            let (mut bytes, mut batch) = (first.bytes(), vec![first]);
            while let Some(entry) = entries.pop_if(|entry| bytes + entry.bytes() <= MOST_ENTRY_BYTES / 4) {
                bytes += entry.bytes();
                batch.push(entry);
            }
            let request = codec::encode(&Request::Keep(batch));
            self.sending.pass(request.len()).await;
            self.sent_bytes.fetch_add(request.len() as u64, Relaxed);
            self.client.send(home, request).await?;
        }
        Some(())
    }

    /// A worker that has no list yet keeps its entries itself, and copies them once it has one.
    fn rank_as_home(&self, key: ReuseKey) -> Option<usize> {
        let homes = self.client.homes();
        if homes.0.is_empty() { Some(0) } else { homes.of(key).iter().position(|home| home.id == self.me) }
    }
}

impl Repair {
    async fn ask(&mut self) -> Option<Homes> {
        let mut urls = self.coordinators.lock().clone();
        urls.shuffle(&mut rand::rng());
        urls.sort_by_key(|url| Some(url) != self.source.as_ref());
        for url in urls {
            let request = self.http.get(format!("{url}{}", holdfast_partials::members_path())).timeout(ANSWER_WITHIN);
            let reply = async { request.send().await?.error_for_status()?.bytes().await }.await;
            let homes = reply.ok().and_then(|reply| codec::decode::<Homes>(&reply).ok());
            if let Some(homes) = homes.filter(|homes| !homes.0.is_empty()) {
                self.source = Some(url);
                return Some(homes);
            }
        }
        None
    }
}

#[async_trait]
impl Partials for KeptPartials {
    async fn find(&self, lookup: &Lookup) -> Vec<Arc<Entry>> {
        let rank = self.rank_as_home(lookup.key);
        let own = if rank.is_some() { self.cache.find(lookup).await } else { Vec::new() };
        // A second home may be too new to have its copies.
        if rank == Some(0) || !own.is_empty() { own } else { self.client.ask(lookup, Request::Find).await }
    }

    fn keep(&self, entry: Entry) {
        self.enqueue(Arc::new(entry));
    }
}
