//! Whether this coordinator is worth sending clients to, and which peers can serve them better.
//!
//! A coordinator needs the ledger and the store. It is not ready if one of them has stopped answering it but still answers
//! a peer that could take its clients. The test is relative, so an outage that all share takes nobody out of a load
//! balancer, and clients keep a place to wait.
//!
//! Nothing that must be right depends on this: any coordinator may answer any request.

use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use holdfast_protocol::{ErrorCode, QueryError};
use parking_lot::Mutex;
use rand::seq::IndexedRandom;
use serde::{Deserialize, Serialize};
use tokio::sync::watch;
use tokio::time::{Instant, sleep, timeout};

use crate::context::NodeContext;
use crate::failure_detector::INTERVAL;
use crate::membership::{BRIEFLY, Member, calls};

/// Each service is asked twice a second, so three requests in a row have gone unanswered by then.
const LOST_AFTER: Duration = Duration::from_millis(1500);
/// A peer that has to wait longer than this for a service is no help.
const LONGEST_USEFUL_SILENCE: Duration = Duration::from_secs(4);
/// A peer reports its longest silence in this time, so that a service that is slow for all takes nobody out.
const REMEMBERED_FOR: Duration = Duration::from_secs(3);
const COMPARE_EVERY: Duration = Duration::from_millis(150);
/// Requests to the store have a price, so it is probed only for so long after somebody has wanted to know.
const WATCHED_FOR: Duration = Duration::from_secs(30);

/// For how long each service has not answered a coordinator.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Silences {
    ledger: Duration,
    store: Duration,
}

impl Silences {
    /// The name of a service that this coordinator has lost and the other has not.
    fn lost_alone(self, other: Self) -> Option<&'static str> {
        let is_lost = |own: Duration, other| own > LOST_AFTER && other < (own / 2).min(LONGEST_USEFUL_SILENCE);
        let ledger = is_lost(self.ledger, other.ledger).then_some("the ledger");
        ledger.or(is_lost(self.store, other.store).then_some("the store"))
    }

    /// Like `lost_alone`, unless the other has lost something that this one has. So no two defer to each other.
    fn is_worse_than(self, other: Self) -> Option<&'static str> {
        self.lost_alone(other).filter(|_| other.lost_alone(self).is_none())
    }
}

/// The answers of one service.
struct Answers {
    last_at: Instant,
    /// The longest recent gap between two answers, and when it ended.
    longest_gap: (Duration, Instant),
}

impl Default for Answers {
    fn default() -> Self {
        Self { last_at: Instant::now(), longest_gap: (Duration::ZERO, Instant::now()) }
    }
}

impl Answers {
    fn note(&mut self) {
        if self.last_at.elapsed() >= self.longest_past_gap() {
            self.longest_gap = (self.last_at.elapsed(), Instant::now());
        }
        self.last_at = Instant::now();
    }

    fn longest_past_gap(&self) -> Duration {
        let (gap, ended_at) = self.longest_gap;
        if ended_at.elapsed() < REMEMBERED_FOR { gap } else { Duration::ZERO }
    }

    fn longest_silence(&self) -> Duration {
        self.last_at.elapsed().max(self.longest_past_gap())
    }
}

#[derive(Default)]
pub struct Readiness {
    ledger: Mutex<Answers>,
    /// `None` while the store is not being probed.
    store: Mutex<Option<Answers>>,
    wanted_at: Mutex<Option<Instant>>,
    /// The peers that have a service which this node has lost, each with the service's name.
    better_peers: watch::Sender<Vec<(Member, &'static str)>>,
}

impl Readiness {
    pub fn note_answer_of_ledger(&self) {
        self.ledger.lock().note();
    }

    /// Whether the ledger has lately answered without a long gap.
    pub fn has_ledger(&self) -> bool {
        self.ledger.lock().longest_silence() <= LOST_AFTER
    }

    /// A peer that has a service which this node has lost. Stable ones go first, since the others own the queries.
    pub fn better_peer(&self) -> Option<Member> {
        let peers = self.better_peers.borrow();
        let peer = peers.iter().filter(|(peer, _)| peer.stable).collect::<Vec<_>>().choose(&mut rand::rng()).copied();
        peer.or(peers.choose(&mut rand::rng())).map(|(peer, _)| peer.clone())
    }

    /// Waits until there is a [`Self::better_peer`].
    pub async fn await_better_peer(&self) -> Member {
        let mut changes = self.better_peers.subscribe();
        loop {
            if let Some(peer) = self.better_peer() {
                return peer;
            }
            let _ = changes.changed().await;
        }
    }

    fn note_interest(&self) {
        *self.wanted_at.lock() = Some(Instant::now());
    }

    fn silences(&self, measure: impl Fn(&Answers) -> Duration) -> Silences {
        let store = self.store.lock().as_ref().map_or(Duration::ZERO, &measure);
        Silences { ledger: measure(&self.ledger.lock()), store }
    }
}

/// The answer to `GET /v1/ready`. A load balancer has only stable coordinators or only others, so peers of the other
/// kind could not take this one's clients.
pub fn check(node: &NodeContext) -> Result<(), QueryError> {
    let (readiness, is_alike) = (&node.readiness, |peer: &Member| peer.stable == node.settings.stable);
    readiness.note_interest();
    node.ledger.pairing()?;
    let lost = readiness.better_peers.borrow().iter().find(|(peer, _)| is_alike(peer)).map(|(_, lost)| *lost);
    let reason = match lost {
        _ if !node.lifecycle.is_ready() => "the workers are still connecting".into(),
        Some(lost) => format!("{lost} answers a peer, but not this coordinator"),
        None if node.lifecycle.draining().is_cancelled() && node.membership.active_peers().iter().any(is_alike) => {
            "this coordinator has a notice".into()
        }
        None => return Ok(()),
    };
    Err(QueryError::new(ErrorCode::Overloaded, reason))
}

/// What a peer compares itself with. `None` if this node would not take its clients.
pub fn report(node: &NodeContext) -> Option<Silences> {
    node.readiness.note_interest();
    let is_serving = node.ledger.pairing().is_ok() && !node.lifecycle.draining().is_cancelled();
    is_serving.then(|| node.readiness.silences(Answers::longest_silence))
}

pub async fn run(node: Arc<NodeContext>) {
    tokio::join!(probe_store(&node), compare_with_peers(&node));
}

/// No probe waits for the one before, so that a single slow answer is no silence.
async fn probe_store(node: &Arc<NodeContext>) {
    let readiness = &node.readiness;
    loop {
        let is_wanted = node.settings.stable || readiness.wanted_at.lock().is_some_and(|at| at.elapsed() < WATCHED_FOR);
        if is_wanted && node.membership.members().len() > 1 {
            readiness.store.lock().get_or_insert_default();
            let node = node.clone();
            tokio::spawn(async move {
                if node.ledger.is_served_by_store().await {
                    node.readiness.store.lock().as_mut().map(Answers::note);
                }
            });
        } else {
            *readiness.store.lock() = None;
        }
        sleep(INTERVAL).await;
    }
}

/// Peers are asked only while this node has lost something.
async fn compare_with_peers(node: &NodeContext) {
    let readiness = &node.readiness;
    let own = || readiness.silences(|answers| answers.last_at.elapsed());
    let compare = async |peer: Member| {
        let asking = node.membership.call::<Option<Silences>>(peer.id, calls::SILENCES, &());
        let of_peer = timeout(BRIEFLY, asking).await.ok()???;
        Some((peer, own().is_worse_than(of_peer)?))
    };
    loop {
        sleep(COMPARE_EVERY).await;
        let Silences { ledger, store } = own();
        let is_watched = readiness.store.lock().is_some();
        let peers = if is_watched && ledger.max(store) > LOST_AFTER { node.membership.active_peers() } else { vec![] };
        let better = Vec::from_iter(join_all(peers.into_iter().map(compare)).await.into_iter().flatten());
        let was_sound = readiness.better_peers.borrow().is_empty();
        match better.first() {
            None if was_sound => continue,
            None => tracing::info!("no peer serves clients better than this coordinator any more"),
            Some((_, lost)) if was_sound => tracing::warn!("{lost} answers a peer, but not this coordinator"),
            Some(_) => {}
        }
        readiness.better_peers.send_replace(better);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn silences(ledger_ms: u64, store_ms: u64) -> Silences {
        Silences { ledger: Duration::from_millis(ledger_ms), store: Duration::from_millis(store_ms) }
    }

    #[test]
    fn only_a_loss_that_a_peer_does_not_share_counts() {
        let sound = silences(550, 550);
        assert_eq!(silences(1600, 0).is_worse_than(sound), Some("the ledger"));
        assert_eq!(silences(60_000, 9000).is_worse_than(silences(60_000, 550)), Some("the store"));
        assert_eq!(silences(1400, 1400).is_worse_than(sound), None);
        // The peer's last answer came half a second later, or the peer has lost it too since.
        assert_eq!(silences(1600, 0).is_worse_than(silences(1100, 0)), None);
        assert_eq!(silences(60_000, 0).is_worse_than(silences(5000, 0)), None);
    }

    #[test]
    fn no_two_coordinators_defer_to_each_other() {
        let times = [0, 500, 1000, 1600, 2500, 3900, 5000, 60_000];
        let all = Vec::from_iter(times.iter().flat_map(|ledger| times.map(|store| silences(*ledger, store))));
        for (one, other) in all.iter().flat_map(|one| all.iter().map(move |other| (*one, *other))) {
            assert!(one.is_worse_than(other).is_none() || other.is_worse_than(one).is_none());
        }
    }
}
