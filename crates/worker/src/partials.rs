//! This worker's part in keeping partial results: it holds those of some shards, sends new entries to their homes, and copies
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
use holdfast_partials::{
    Cache, Client, Entry, Homes, Lookup, MOST_ENTRY_BYTES, MOST_FOUND_BYTES, Partials, Request, Shard, within,
};
use holdfast_protocol::{ErrorCode, Home, HomesChange, NodeId, codec};
use holdfast_shuffle::Throttle;
use itertools::Itertools;
use parking_lot::Mutex;
use tokio::sync::{Notify, watch};
use tokio::time::{sleep, timeout};

/// After sending new entries a worker waits this long, so that under load many share a request.
const SEND_EVERY: Duration = Duration::from_millis(50);
/// New entries beyond this are dropped while they wait to be sent.
const MOST_BACKLOG_BYTES: usize = 8 << 20;
const LONGEST_HAND_OVER: Duration = Duration::from_secs(5);
const PEERS_AT_ONCE: usize = 8;
/// A copy that has failed is tried again after this long.
const REPAIR_EVERY: Duration = Duration::from_secs(1);
/// A large fleet's list of homes comes later, so what was sent by an outdated one is remembered for longer.
const REPAIR_LATER_PER_HOME: Duration = Duration::from_millis(10);

pub struct KeptPartials {
    me: NodeId,
    pub cache: Cache,
    client: Client,
    /// The homes, as the coordinators last pushed them.
    listed: watch::Receiver<Arc<Homes>>,
    sending: Throttle,
    unsent: Mutex<Backlog>,
    /// What was sent since the last repair. The list of homes may turn out to have been out of date.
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

#[derive(Default)]
struct Repair {
    /// The list for which this worker has made its copies.
    settled: Arc<Homes>,
    /// The homes to which a copy has failed. They are sent all their entries again.
    owed: HashSet<NodeId>,
}

impl KeptPartials {
    pub fn new(
        me: NodeId,
        bytes: u64,
        http: reqwest::Client,
        sending: Throttle,
        listed: watch::Receiver<Arc<Homes>>,
    ) -> Self {
        let (client, repair) = (Client::new(http), Default::default());
        let (unsent, lately_sent, has_unsent, sent_bytes) = Default::default();
        Self {
            me,
            cache: Cache::new(bytes),
            client,
            listed,
            sending,
            unsent,
            lately_sent,
            has_unsent,
            repair,
            sent_bytes,
        }
    }

    pub fn sent_bytes(&self) -> u64 {
        self.sent_bytes.load(Relaxed)
    }

    pub fn routes(self: Arc<Self>) -> Router {
        let answer = async move |_: Peer, request: Bytes| match codec::decode::<Request>(&request) {
            Ok(request) => Ok(request.answer(&self.cache)),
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
            let mut listed = self.listed.clone();
            loop {
                self.repair(false).await;
                let pause = REPAIR_EVERY + REPAIR_LATER_PER_HOME * self.client.homes().len() as u32;
                if let Ok(Err(_)) = timeout(pause, listed.changed()).await {
                    return;
                }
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
        let own = entries.iter().filter(|entry| self.rank_as_home(entry.shard()).is_some());
        own.for_each(|entry| self.cache.insert(entry.clone()));
        let addressed = entries.iter().flat_map(|entry| {
            let others = homes.of(entry.shard()).into_iter().filter(|home| home.id != self.me);
            others.map(|home| (home.clone(), entry.clone()))
        });
        let by_home = stream::iter(addressed.into_group_map());
        by_home.for_each_concurrent(PEERS_AT_ONCE, async |(home, entries)| _ = self.send(&home, entries).await).await;
    }

    /// Takes up the present list of homes, and makes the copies that its changes call for.
    async fn repair(self: &Arc<Self>, is_leaving: bool) {
        let mut repair = self.repair.lock().await;
        let listed = self.listed.borrow().clone();
        let leaves = HomesChange { joined: Vec::new(), left: vec![self.me] };
        let homes = if is_leaving { Arc::new(listed.after(leaves)) } else { listed };
        self.client.set_homes(homes.clone());
        let lately_sent = self.lately_sent.lock().take();
        let has_moved = |shard| homes != repair.settled && homes.of(shard) != repair.settled.of(shard);
        lately_sent.into_iter().filter(|entry| has_moved(entry.shard())).for_each(|entry| self.enqueue(entry));
        if homes == repair.settled && repair.owed.is_empty() {
            return;
        }
        let (this, before, now, owed) = (self.clone(), repair.settled.clone(), homes.clone(), repair.owed.clone());
        // Each shard is hashed with each worker, which on a large fleet would hold up heartbeats.
        let copies = tokio::task::spawn_blocking(move || this.copies(&before, &now, &owed)).await.unwrap_or_default();
        let copy = async |(home, shards): (Home, Vec<Shard>)| {
            let entries = shards.into_iter().flat_map(|shard| self.cache.entries_of(shard)).collect();
            self.send(&home, entries).await.is_none().then_some(home.id)
        };
        let failures: Vec<_> = stream::iter(copies).map(copy).buffer_unordered(PEERS_AT_ONCE).collect().await;
        (repair.settled, repair.owed) = (homes, failures.into_iter().flatten().collect());
    }

    fn copies(&self, before: &Homes, now: &Homes, owed: &HashSet<NodeId>) -> HashMap<Home, Vec<Shard>> {
        let addressed = self.cache.shards().into_iter().flat_map(|shard| {
            let again = (!owed.is_empty()).then(|| now.of(shard)).into_iter().flatten();
            let homes = again.filter(|home| owed.contains(&home.id)).chain(now.owed(before, shard, self.me));
            homes.unique().map(move |home| (home.clone(), shard))
        });
        addressed.into_group_map()
    }

    /// `None` unless all arrived.
    async fn send(&self, home: &Home, mut entries: Vec<Arc<Entry>>) -> Option<()> {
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
    fn rank_as_home(&self, shard: Shard) -> Option<usize> {
        let homes = self.client.homes();
        if homes.is_empty() { Some(0) } else { homes.of(shard).iter().position(|home| home.id == self.me) }
    }
}

#[async_trait]
impl Partials for KeptPartials {
    async fn find(&self, lookup: &Lookup) -> Vec<Arc<Entry>> {
        let ranked = lookup
            .shard_numbers()
            .into_iter()
            .map(|number| (number, self.rank_as_home(Shard { key: lookup.key, number })));
        let ranked = Vec::from_iter(ranked);
        let own = Vec::from_iter(ranked.iter().filter_map(|&(number, rank)| rank.and(Some(number))));
        let found = self.cache.find_in(lookup, &own, MOST_FOUND_BYTES);
        let answered = HashSet::<u8>::from_iter(found.iter().map(|entry| lookup.shards.of(entry.contents.extents[0])));
        // A second home may be too new to have its copies.
        let others = ranked.into_iter().filter(|(number, rank)| *rank != Some(0) && !answered.contains(number));
        let fetched = self.client.find(lookup, others.map(|(number, _)| number).collect()).await;
        within(MOST_FOUND_BYTES, found.into_iter().chain(fetched))
    }

    fn keep(&self, entry: Entry) {
        self.enqueue(Arc::new(entry));
    }
}
