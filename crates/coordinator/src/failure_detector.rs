//! Twice a second: read everyone's heartbeats and the live queries, and take over those that [`Peers`] says to.

use std::collections::{HashMap, HashSet};
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use holdfast_ledger::{Census, Clock, LedgerError, LiveQuery};
use holdfast_protocol::{Heartbeat, NodeId, QueryId, QueryLog};
use holdfast_scheduler::owner::NodeState;
use holdfast_scheduler::peers::{Offered, Peers};
use tokio::sync::Semaphore;
use tokio::time::{Instant, sleep_until};

use crate::confirmed::Confirmed;
use crate::context::NodeContext;
use crate::membership::Member;
use crate::recovery::{self, Recovery};

pub const INTERVAL: Duration = Duration::from_millis(500);
const SUSPECT_AFTER: Duration = Duration::from_millis(1400);
/// How long a coordinator that has gone keeps its heartbeat, and then its place in the list of nodes.
const REMEMBERED_FOR: Duration = Duration::from_secs(60);
/// Paces a mass takeover.
const EXAMINED_AT_ONCE: usize = 32;
/// A backlog must not add to the ledger's load. So with this many live queries, the rare ones that have no hint of an
/// owner are looked for only after every so many rounds.
const MANY_LIVE: usize = 128;
const LIGHT_ROUNDS: u32 = 15;

pub struct FailureDetector {
    node: Arc<NodeContext>,
    recovery: Arc<Recovery>,
    confirmed: Arc<Confirmed>,
    clock: Clock,
    peers: Peers,
    started: Instant,
    light_rounds_left: u32,
    /// When a live coordinator of each engine version was last seen.
    versions: HashMap<u32, Instant>,
    /// Every coordinator in the membership, with when its heartbeat was last in the ledger.
    members: HashMap<NodeId, (Member, Instant)>,
    examinations: Arc<Semaphore>,
    /// Retiring may wait long for the store, so it has turns of its own.
    retirements: Arc<Semaphore>,
}

impl FailureDetector {
    pub fn new(node: Arc<NodeContext>, recovery: Arc<Recovery>, confirmed: Arc<Confirmed>) -> Self {
        Self {
            peers: Peers::new(node.id, Duration::from_millis(node.settings.takeover_after_ms)),
            clock: node.ledger.clock().clone(),
            node,
            recovery,
            confirmed,
            started: Instant::now(),
            light_rounds_left: 0,
            versions: HashMap::new(),
            members: HashMap::new(),
            examinations: Arc::new(Semaphore::new(EXAMINED_AT_ONCE)),
            retirements: Arc::new(Semaphore::new(EXAMINED_AT_ONCE)),
        }
    }

    pub async fn run(mut self) {
        loop {
            let next = Instant::now() + INTERVAL;
            if let Err(error) = self.round().await {
                tracing::warn!(%error, "could not read the heartbeats");
            }
            tokio::select! {
                () = sleep_until(next) => {}
                () = self.recovery.alerted() => {}
            }
        }
    }

    async fn round(&mut self) -> Result<(), LedgerError> {
        // In this order, every query that was owned is in the index.
        let owned = self.node.driver.inspect(|scheduler, _| scheduler.owned().cloned().collect()).await;
        let asked = Instant::now();
        let Census { live, heartbeats } = self.node.ledger.census(self.light_rounds_left > 0).await?;
        self.light_rounds_left = match live.len() >= MANY_LIVE && live.iter().all(|query| query.owner.is_some()) {
            true => self.light_rounds_left.checked_sub(1).unwrap_or(LIGHT_ROUNDS),
            false => 0,
        };
        self.node.commits.inherited.note(&live);
        self.judge(heartbeats).await;
        self.confirmed.replace(asked, self.check_ownership(&owned, &live));
        self.node.quota.release_all_but(&live, asked);
        let offered = self.node.driver.inspect(|scheduler, _| scheduler.offered()).await;
        self.find_orphans(&owned, live, &offered);
        Ok(())
    }

    /// Learns who else is there, and takes nothing over.
    pub async fn meet_peers(&mut self) -> Result<(), LedgerError> {
        let Census { live, heartbeats } = self.node.ledger.census(false).await?;
        self.node.commits.inherited.note(&live);
        self.judge(heartbeats).await;
        Ok(())
    }

    async fn judge(&mut self, found: Vec<(NodeId, Option<Heartbeat>)>) {
        let ledger = &self.node.ledger;
        let (mut heartbeats, mut stale) = (Vec::new(), Vec::new());
        for (node, heartbeat) in found {
            match heartbeat {
                Some(heartbeat) => heartbeats.push(heartbeat),
                None => stale.push(node),
            }
        }
        self.peers.handle_heartbeats(self.clock.steady().now.into(), heartbeats);
        stale.extend(self.peers.all().filter(|(_, still)| *still > REMEMBERED_FOR).map(|(heartbeat, _)| heartbeat.id));
        join_all(stale.into_iter().map(|node| ledger.forget_silent_node(node))).await;

        let alive: HashSet<NodeId> = self.peers.alive().map(|heartbeat| heartbeat.id).collect();
        // A heartbeat that is late, or that is seen for the first time, may be all that is left of its node.
        let late = self.peers.all().filter(|(heartbeat, still)| {
            let doubtful = !still.is_zero() || !self.members.contains_key(&heartbeat.id);
            doubtful && alive.contains(&heartbeat.id) && heartbeat.id != self.node.id
        });
        let probes = late.map(async |(heartbeat, _)| {
            self.node.membership.has_exited(heartbeat.id, &heartbeat.url).await.then_some(heartbeat.id)
        });
        for node in join_all(probes).await.into_iter().flatten() {
            self.peers.handle_refused(node);
        }
        self.update_membership();
        self.node.driver.peers_seen(self.peers.company()).await;
    }

    fn update_membership(&mut self) {
        let now = Instant::now();
        let alive: HashSet<NodeId> = self.peers.alive().map(|heartbeat| heartbeat.id).collect();
        self.versions.extend(self.peers.alive().map(|heartbeat| (heartbeat.engine_version, now)));
        let is_up = |member: &Member| member.has_a_pulse && member.state != NodeState::Gone;
        let were_up = Vec::from_iter(self.members.values().filter(|(it, _)| is_up(it)).map(|(it, _)| it.id));
        self.members.retain(|_, (member, seen)| {
            (member.state, member.has_a_pulse) = (NodeState::Gone, false);
            now - *seen < REMEMBERED_FOR
        });
        for (heartbeat, still) in self.peers.all() {
            let state = match () {
                () if !alive.contains(&heartbeat.id) => NodeState::Gone,
                () if still >= SUSPECT_AFTER => NodeState::Suspect,
                () if heartbeat.draining => NodeState::Draining,
                () => NodeState::Active,
            };
            let Heartbeat { id, stable, engine_version, workers, .. } = *heartbeat;
            let (url, has_a_pulse) = (heartbeat.url.as_str().into(), still < SUSPECT_AFTER);
            let member = Member { id, url, stable, engine_version, workers, state, has_a_pulse };
            self.members.insert(id, (member, now));
        }
        if were_up.iter().any(|id| self.members.get(id).is_none_or(|(member, _)| !is_up(member))) {
            self.node.ledger.witness_soon();
        }
        self.node.membership.replace(self.members.values().map(|(member, _)| member.clone()));
    }

    /// An owner with nothing to append would otherwise never learn that its query was cancelled or taken. Returns
    /// those that are still this node's.
    fn check_ownership(&self, owned: &HashSet<QueryId>, live: &[LiveQuery]) -> HashSet<QueryId> {
        let mine = live.iter().filter(|query| query.owner == Some(self.node.id) && owned.contains(&query.id));
        let confirmed: HashSet<QueryId> = mine.map(|query| query.id.clone()).collect();
        for query in owned.difference(&confirmed) {
            self.examine(query.clone(), async |node, query| {
                node.log_changed(&query).await;
                None
            });
        }
        confirmed
    }

    fn find_orphans(&mut self, owned: &HashSet<QueryId>, live: Vec<LiveQuery>, offered: &Offered) {
        let me = self.node.id;
        let hints: HashMap<QueryId, Option<NodeId>> =
            live.into_iter().filter(|query| !owned.contains(&query.id)).map(|query| (query.id, query.owner)).collect();
        // A query without a hint is everybody's to look at.
        let owners = hints.iter().map(|(query, hint)| (query.clone(), hint.unwrap_or(me)));
        for query in self.peers.orphans(self.clock.steady().now.into(), owners, offered) {
            let (hint, versions, started) = (hints[&query], self.versions.clone(), self.started);
            let unseen_for = move |version| versions.get(&version).unwrap_or(&started).elapsed();
            let recovery = self.recovery.clone();
            self.examine(query, async move |_, query| {
                let settled = recovery::settle(&recovery, &query, hint, started.elapsed(), unseen_for).await;
                settled.inspect_err(|error| tracing::warn!(%query, %error, "could not look at an orphan")).ok()?
            });
        }
    }

    /// Runs `work` in the background, unless something is being done about the query already. It returns the
    /// log if the query is to be retired.
    fn examine<F>(&self, query: QueryId, work: impl FnOnce(Arc<NodeContext>, QueryId) -> F)
    where
        F: Future<Output = Option<Arc<QueryLog>>> + Send + 'static,
    {
        let Some(guard) = self.node.locks.try_lock(&query) else { return };
        let (work, examinations) = (work(self.node.clone(), query), self.examinations.clone());
        let (node, retirements) = (self.node.clone(), self.retirements.clone());
        tokio::spawn(async move {
            let turn = examinations.acquire().await;
            let ended = work.await;
            drop(turn);
            if let Some(log) = ended {
                let _turn = retirements.acquire().await;
                if let Err(error) = recovery::retire(&node, &log).await {
                    tracing::warn!(query = %log.id, %error, "could not retire the query yet");
                }
            }
            drop(guard);
        });
    }
}
