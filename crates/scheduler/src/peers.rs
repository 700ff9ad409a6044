//! Which coordinator takes over a query whose owner has gone.
//!
//! Each coordinator rewrites its heartbeat in the ledger twice a second and reads everyone's. A heartbeat that stands still
//! marks its writer as gone. Heartbeats go through the ledger because a coordinator that cannot write there can do nothing
//! for its queries either. A wrong guess is safe: the log fences whoever loses.

use std::collections::BTreeMap;
use std::time::Duration;

use holdfast_protocol::{Heartbeat, NodeId, QueryId};

use crate::owner::Round;
use crate::{Time, hash};

/// On a slow ledger, a peer is given up once this node has been heard this often since the peer last was.
const SLOW_ROUNDS: u32 = 4;

/// After a peer's last query has been claimed, its new owner's heartbeat tells of it within so many rounds.
const HANDOVER_ROUNDS: u32 = 4;
/// Orphans that are left after this long wait for room, which a count of what their owner ran may keep from becoming free.
/// By then the workers have given up their owner's link and stopped their tasks, so they run no more.
const LONGEST_HANDOVER: Duration = Duration::from_secs(40);

/// The time between the turns of two successors.
const TURN: Duration = Duration::from_secs(1);
/// For an offered query it is at least this many reads of the heartbeats. On a slow ledger a peer that has only just failed
/// at the query would otherwise often get ahead of the one that has waited longest.
const READS_PER_TURN: u32 = 3;

/// The queries that their owners, though alive, ask others to take: by query and owner, who has tried already.
pub type Offered = BTreeMap<(QueryId, NodeId), Round>;

/// The latest heartbeats of the coordinators that have queries to answer for.
#[derive(Debug)]
pub struct Company {
    pub alive: Vec<Heartbeat>,
    /// They have gone, and their queries may not be in any other heartbeat yet.
    pub leaving_orphans: Vec<Heartbeat>,
    /// They have gone without a notice, while they were short of memory.
    pub out_of_memory: Vec<NodeId>,
}

#[derive(Debug)]
struct Peer {
    heartbeat: Heartbeat,
    changed: Time,
    /// Its port refused a connection since its last heartbeat, so there is no need to wait for the silence.
    refused: bool,
    /// Since when its heartbeats have said that it reaches no worker while another's have said otherwise.
    stranded_since: Option<Time>,
    rounds_without_queries: u32,
}

#[derive(Debug)]
pub struct Peers {
    me: NodeId,
    silence: Duration,
    peers: BTreeMap<NodeId, Peer>,
    last_read: Option<Time>,
    /// The time between the last two reads.
    read_gap: Duration,
    orphaned_since: BTreeMap<QueryId, (NodeId, Time)>,
}

impl Peers {
    /// A coordinator whose heartbeat stands still for `silence` loses its queries.
    pub fn new(me: NodeId, silence: Duration) -> Self {
        Self {
            me,
            silence,
            peers: BTreeMap::new(),
            last_read: None,
            read_gap: Duration::ZERO,
            orphaned_since: BTreeMap::new(),
        }
    }

    /// Takes every heartbeat in the ledger, this node's included.
    pub fn handle_heartbeats(&mut self, now: Time, heartbeats: Vec<Heartbeat>) {
        // While this node could not read the ledger, or could not write to it, the others may have fared no better. So
        // silence is counted in rounds in which it did both.
        let own_count = heartbeats.iter().find(|heartbeat| heartbeat.id == self.me).map(|heartbeat| heartbeat.count);
        let unheard = self.peers.get(&self.me).is_some_and(|me| Some(me.heartbeat.count) == own_count);
        let gap = self.last_read.map_or(Duration::ZERO, |last| now - last);
        let counted = if unheard { Duration::ZERO } else { self.credit(gap) };
        let blind = gap - counted;
        (self.last_read, self.read_gap) = (Some(now), gap);
        let mut known = std::mem::take(&mut self.peers);
        for heartbeat in heartbeats {
            let peer = match known.remove(&heartbeat.id) {
                Some(peer) if peer.heartbeat.count >= heartbeat.count => Peer { changed: peer.changed + blind, ..peer },
                before => Peer {
                    heartbeat,
                    changed: now,
                    refused: false,
                    rounds_without_queries: 0,
                    stranded_since: before.and_then(|it| it.stranded_since),
                },
            };
            self.peers.insert(peer.heartbeat.id, peer);
        }
        let stranded: Vec<bool> = self.peers.values().map(|peer| self.is_stranded(&peer.heartbeat)).collect();
        for (peer, stranded) in self.peers.values_mut().zip(stranded) {
            peer.stranded_since = stranded.then(|| peer.stranded_since.unwrap_or(now));
        }
    }

    /// A long round may have been an outage that the peers shared, so it counts for little. But it does count, or a
    /// ledger that is always slow would never show anybody to be gone.
    fn credit(&self, round: Duration) -> Duration {
        if round <= self.silence / 2 { round } else { self.silence / SLOW_ROUNDS }
    }

    pub fn handle_refused(&mut self, id: NodeId) {
        if let Some(peer) = self.peers.get_mut(&id) {
            peer.refused = id != self.me;
        }
    }

    /// Every heartbeat, with how long it had stood still when the ledger was last read.
    pub fn all(&self) -> impl Iterator<Item = (&Heartbeat, Duration)> {
        self.peers.values().map(|peer| (&peer.heartbeat, self.stillness(peer)))
    }

    pub fn alive(&self) -> impl Iterator<Item = &Heartbeat> {
        self.peers.values().filter(|peer| self.is_alive(peer)).map(|peer| &peer.heartbeat)
    }

    pub fn company(&self) -> Company {
        // A node that has just started has not seen for how long a heartbeat has stood still.
        let ledger_time_us = self.alive().map(|it| it.ledger_time_us).max().unwrap_or_default();
        let gone = self.peers.values().filter(|it| {
            !self.is_alive(it)
                && it.rounds_without_queries < HANDOVER_ROUNDS
                && self.stillness(it) < self.silence + LONGEST_HANDOVER
                && ledger_time_us - it.heartbeat.ledger_time_us < LONGEST_HANDOVER.as_micros() as i64
        });
        let ran_out = |it: &&Peer| !self.is_alive(it) && it.heartbeat.short_of_memory && !it.heartbeat.draining;
        Company {
            out_of_memory: self.peers.values().filter(ran_out).map(|it| it.heartbeat.id).collect(),
            alive: self.alive().cloned().collect(),
            leaving_orphans: gone.map(|it| it.heartbeat.clone()).collect(),
        }
    }

    /// The coordinators that should own this query, best first: those of this engine version that have no notice,
    /// and reach workers if any does. Stable ones come last, being the front door for everybody.
    pub fn successors(&self, query: &QueryId) -> Vec<&Heartbeat> {
        let version = self.peers.get(&self.me).map(|me| me.heartbeat.engine_version);
        let mut fit: Vec<_> = self
            .alive()
            .filter(|heartbeat| Some(heartbeat.engine_version) == version && self.is_fit(heartbeat))
            .collect();
        let key = hash::text(query.as_str());
        fit.sort_by_key(|heartbeat| (heartbeat.stable, hash::mix(key, heartbeat.id.number())));
        fit
    }

    /// Takes every live query that this node is not running, with its owner, and returns those to take over now.
    ///
    /// The best successor goes first, and each of the others a second after the one before, in case it fails too.
    pub fn orphans(
        &mut self,
        now: Time,
        live: impl IntoIterator<Item = (QueryId, NodeId)>,
        offered: &Offered,
    ) -> Vec<QueryId> {
        let known = std::mem::take(&mut self.orphaned_since);
        let mut mine = Vec::new();
        self.peers.values_mut().for_each(|peer| peer.rounds_without_queries += 1);
        for (query, owner) in live {
            self.peers.entry(owner).and_modify(|peer| peer.rounds_without_queries = 0);
            let round = match owner != self.me && self.keeps_its_queries(owner) {
                true if let Some(round) = offered.get(&(query.clone(), owner)) => round,
                true => continue,
                false => &Round::default(),
            };
            let since = known.get(&query).filter(|(was, _)| *was == owner).map_or(now, |(_, since)| *since);
            let step = if *round == Round::default() { TURN } else { TURN.max(self.read_gap * READS_PER_TURN) };
            if self.turn(&query, owner, round).is_some_and(|turn| now - since >= step * turn) {
                mine.push(query.clone());
            }
            self.orphaned_since.insert(query, (owner, since));
        }
        mine
    }

    fn turn(&self, query: &QueryId, owner: NodeId, round: &Round) -> Option<u32> {
        if owner == self.me {
            // Our own acceptance may have reached the ledger a moment before the news of it reaches us.
            return Some(1);
        }
        let mut untried = self.successors(query);
        untried.retain(|heartbeat| !round.tried_by.contains(&heartbeat.id));
        untried.sort_by_key(|heartbeat| round.tried_earlier.iter().position(|&it| it == heartbeat.id));
        untried.iter().position(|heartbeat| heartbeat.id == self.me).map(|rank| rank as u32)
    }

    fn keeps_its_queries(&self, owner: NodeId) -> bool {
        // Heartbeats lag, so when the first workers arrive every coordinator but one seems stranded for a moment.
        let long_stranded = |peer: &Peer| {
            peer.stranded_since.zip(self.last_read).is_some_and(|(since, read)| read - since >= self.silence)
        };
        self.peers
            .get(&owner)
            .is_some_and(|peer| self.is_alive(peer) && !peer.heartbeat.draining && !long_stranded(peer))
    }

    fn is_fit(&self, heartbeat: &Heartbeat) -> bool {
        !heartbeat.draining && !self.is_stranded(heartbeat)
    }

    fn is_stranded(&self, heartbeat: &Heartbeat) -> bool {
        let better_placed = |other: &Heartbeat| {
            other.workers > 0 && !other.draining && other.engine_version == heartbeat.engine_version
        };
        heartbeat.workers == 0 && self.alive().any(better_placed)
    }

    fn is_alive(&self, peer: &Peer) -> bool {
        peer.heartbeat.id == self.me || (!peer.refused && self.stillness(peer) < self.silence)
    }

    fn stillness(&self, peer: &Peer) -> Duration {
        self.last_read.map_or(Duration::ZERO, |read| read - peer.changed)
    }
}

#[cfg(test)]
mod tests {
    use holdfast_protocol::Role;

    use super::*;

    fn heartbeat(id: NodeId, count: u64, workers: u32) -> Heartbeat {
        Heartbeat {
            demand: Default::default(),
            id,
            url: String::new(),
            count,
            engine_version: 1,
            stable: false,
            draining: false,
            short_of_memory: false,
            workers,
            ledger_time_us: 0,
        }
    }

    #[test]
    fn an_owner_without_workers_loses_its_queries_only_if_that_lasts() {
        let [me, owner] = [1, 2].map(|number| NodeId::new(Role::Coordinator, number));
        let mut peers = Peers::new(me, Duration::from_secs(2));
        let taken = (0..4).map(|second| {
            let now = Time::from_micros(second * 1_000_000);
            peers.handle_heartbeats(now, vec![heartbeat(me, second, 1), heartbeat(owner, second, 0)]);
            peers.orphans(now, [("q".parse().unwrap(), owner)], &Offered::new()).len()
        });
        assert_eq!(taken.collect::<Vec<_>>(), [0, 0, 1, 1]);
    }

    #[test]
    fn a_slow_ledger_delays_a_takeover_by_a_few_round_trips_and_deposes_no_healthy_owner() {
        for round_ms in [700, 1500, 3900, 60_000] {
            let [me, lost, healthy] = [1, 2, 3].map(|number| NodeId::new(Role::Coordinator, number));
            let mut peers = Peers::new(me, Duration::from_millis(2500));
            let alive = (0..9).map(|round| {
                // The healthy one's calls take three times as long as this node's.
                let heartbeats = vec![heartbeat(me, round, 1), heartbeat(lost, 0, 1), heartbeat(healthy, round / 3, 1)];
                peers.handle_heartbeats(Time::from_micros(round * round_ms * 1000), heartbeats);
                peers.alive().count()
            });
            assert_eq!(alive.collect::<Vec<_>>(), [3, 3, 3, 3, 2, 2, 2, 2, 2]);
        }
    }

    #[test]
    fn what_a_lost_owner_ran_counts_only_for_a_while_if_one_of_its_queries_is_never_claimed() {
        let [me, lost] = [1, 2].map(|number| NodeId::new(Role::Coordinator, number));
        let mut peers = Peers::new(me, Duration::from_secs(2));
        let counted = (0..60).filter(|&second| {
            let now = Time::from_micros(second * 1_000_000);
            peers.handle_heartbeats(now, vec![heartbeat(me, second, 1), heartbeat(lost, 0, 1)]);
            peers.orphans(now, [("q".parse().unwrap(), lost)], &Offered::new());
            !peers.company().leaving_orphans.is_empty()
        });
        assert_eq!(Vec::from_iter(counted), Vec::from_iter(2..42));
    }

    #[test]
    fn an_offer_goes_first_to_the_peer_that_has_waited_longest() {
        let ids @ [me, owner, other] = [1, 2, 3].map(|number| NodeId::new(Role::Coordinator, number));
        let is_first_after = |tried_earlier: Vec<NodeId>| {
            let (mut peers, now) = (Peers::new(me, Duration::from_secs(2)), Time::default());
            peers.handle_heartbeats(now, ids.map(|id| Heartbeat { stable: id == me, ..heartbeat(id, 0, 1) }).into());
            let (mut round, query) = (Round::default(), "q".parse::<QueryId>().unwrap());
            (round.tried_by, round.tried_earlier) = (vec![owner], tried_earlier);
            !peers.orphans(now, [(query.clone(), owner)], &[((query, owner), round)].into()).is_empty()
        };
        assert_eq!([vec![], vec![other, me], vec![me, other]].map(is_first_after), [false, false, true]);
    }

    #[test]
    fn nobody_is_blamed_while_the_ledger_takes_no_writes() {
        let [me, owner] = [1, 2].map(|number| NodeId::new(Role::Coordinator, number));
        let mut peers = Peers::new(me, Duration::from_secs(2));
        let taken = [0, 0, 0, 0, 1, 2].into_iter().zip(0..).map(|(own_count, second)| {
            let now = Time::from_micros(second * 1_000_000);
            peers.handle_heartbeats(now, vec![heartbeat(me, own_count, 1), heartbeat(owner, 0, 1)]);
            peers.orphans(now, [("q".parse().unwrap(), owner)], &Offered::new()).len()
        });
        assert_eq!(taken.collect::<Vec<_>>(), [0, 0, 0, 0, 0, 1]);
    }
}
