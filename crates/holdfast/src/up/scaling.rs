//! Keeps the number of workers at what the coordinators want, between a least and a most.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;
use std::time::{Duration, Instant};

use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;
use serde::Deserialize;
use tokio::sync::watch;

use super::say;

const ASK_EVERY: Duration = Duration::from_secs(1);
const ANSWER_WITHIN: Duration = Duration::from_secs(2);

/// How many workers there may be, and how many there are or are about to be.
pub struct Quota {
    count: watch::Sender<Count>,
    /// By their ids, the nodes that have not been reaped.
    processes: RefCell<BTreeMap<String, Pid>>,
}

struct Count {
    allowed: usize,
    taken: usize,
}

impl Quota {
    pub fn new(allowed: usize) -> Self {
        Self { count: watch::Sender::new(Count { allowed, taken: 0 }), processes: RefCell::default() }
    }

    /// Waits until there may be one more worker.
    pub async fn take(&self) {
        let mut changes = self.count.subscribe();
        let take = |count: &mut Count| (count.taken < count.allowed).then(|| count.taken += 1).is_some();
        while !self.count.send_if_modified(take) {
            changes.changed().await.expect("the quota is the sender");
        }
    }

    /// Until its `exit`, the scaler may drain this node.
    pub async fn running<T>(&self, id: String, pid: u32, exit: impl Future<Output = T>) -> T {
        self.processes.borrow_mut().insert(id.clone(), Pid::from_raw(pid.cast_signed()));
        let status = exit.await;
        self.processes.borrow_mut().remove(&id);
        status
    }

    /// A worker has exited. Returns whether there was one too many, so that it is not to be replaced.
    pub fn give_back_excess(&self) -> bool {
        self.count.send_if_modified(|count| (count.taken > count.allowed).then(|| count.taken -= 1).is_some())
    }
}

#[derive(Deserialize)]
struct Cluster {
    nodes: Vec<Node>,
    wanted_workers: usize,
}

#[derive(Deserialize)]
struct Node {
    id: String,
    role: String,
    state: String,
    #[serde(default)]
    unsaved_bytes: u64,
    #[serde(default)]
    attempts: u32,
}

pub struct Scaler<'a> {
    pub quota: &'a Quota,
    pub bounds: RangeInclusive<usize>,
    pub shrink_after: Duration,
    pub coordinators: Vec<String>,
    pub client: reqwest::Client,
}

impl Scaler<'_> {
    /// Grows at once, and shrinks to the most that has been wanted for `shrink_after`. Never returns.
    pub async fn run(self) {
        if self.bounds.start() == self.bounds.end() {
            return std::future::pending().await;
        }
        let mut lately = Vec::new();
        for url in self.coordinators.iter().cycle() {
            tokio::time::sleep(ASK_EVERY).await;
            let Ok(cluster) = self.ask(url).await else { continue };
            lately.retain(|(at, _): &(Instant, usize)| at.elapsed() < self.shrink_after);
            lately.push((Instant::now(), cluster.wanted_workers));
            let most = lately.iter().map(|(_, wanted)| *wanted).max().unwrap_or_default();
            let allowed = most.clamp(*self.bounds.start(), *self.bounds.end());
            if self.quota.count.send_if_modified(|count| std::mem::replace(&mut count.allowed, allowed) != allowed) {
                say(format_args!("{allowed} workers are wanted"));
            }
            self.drain_beyond(allowed, cluster.nodes);
        }
    }

    async fn ask(&self, url: &str) -> reqwest::Result<Cluster> {
        self.client.get(format!("{url}/v1/cluster")).timeout(ANSWER_WITHIN).send().await?.json().await
    }

    /// Those that hold least go first. The notice is a signal, because over HTTP a worker takes one only from an admin.
    fn drain_beyond(&self, allowed: usize, nodes: Vec<Node>) {
        let processes = self.quota.processes.borrow();
        let active = nodes.into_iter().filter(|node| node.role == "worker" && node.state == "active");
        let ranked: BTreeSet<_> =
            active.filter_map(|node| Some((node.unsaved_bytes, node.attempts, *processes.get(&node.id)?))).collect();
        for (.., pid) in ranked.iter().take(ranked.len().saturating_sub(allowed)) {
            if let Err(error) = kill(*pid, Signal::SIGTERM) {
                say(format_args!("cannot drain the worker with pid {pid}: {error}"));
            }
        }
    }
}
