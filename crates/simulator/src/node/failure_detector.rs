//! How a coordinator beats, watches its peers, takes over their queries, and leaves after a notice.

use std::time::Duration;

use holdfast_protocol::{ENGINE_VERSION, Heartbeat, NodeId};
use holdfast_scheduler::Time;
use holdfast_scheduler::peers::Peers;

use super::coordinator::Event;
use crate::model::network::{Endpoint, Life};
use crate::world::{QueryIndex, World};

const INTERVAL: Duration = Duration::from_millis(500);
/// How long the beat of a coordinator that has gone stays in the ledger.
const REMEMBERED_FOR: Duration = Duration::from_secs(60);

pub(super) struct FailureDetector {
    peers: Peers,
    beats: u64,
}

impl FailureDetector {
    pub fn new(me: NodeId, silence: Duration) -> Self {
        Self { peers: Peers::new(me, silence), beats: 0 }
    }
}

#[derive(Debug)]
pub struct Findings {
    beats: Vec<Heartbeat>,
    /// The live queries, each with its owner.
    live: Vec<(QueryIndex, NodeId)>,
}

impl World {
    pub(super) fn beat(&mut self, index: usize) {
        self.tell_coordinator(index, INTERVAL, Event::Beat);
        self.write_beat(index);
        self.tell_of_readers(index);
    }

    /// Each client is waiting for its next page at some coordinator, and says so about as often as that beats.
    fn tell_of_readers(&mut self, index: usize) {
        let connects = |from, to| self.network.connects(self.now, Endpoint::Coordinator(from), to);
        let serves = |&it: &usize| self.coordinators[it].host.is_responsive(self.now) && connects(it, Endpoint::Ledger);
        let doors: Vec<_> = self.live_coordinators().filter(serves).collect();
        let is_here = |query: QueryIndex| !doors.is_empty() && doors[query.0 % doors.len()] == index;
        let waiting = self.ledger.live().filter(|&(query, _)| self.queries[query].is_read && is_here(query));
        let listener = |owner: usize| {
            let answers = self.coordinators[owner].host.is_responsive(self.now);
            if answers && connects(index, Endpoint::Coordinator(owner)) { owner } else { index }
        };
        for (query, to) in Vec::from_iter(waiting.map(|(query, owner)| (query, listener(owner.number() as usize)))) {
            self.ask_for_page(to, query, self.queries[query].pages.len() as u64);
        }
    }

    pub(crate) fn ask_for_page(&mut self, coordinator: usize, query: QueryIndex, page: u64) {
        let node = &mut self.coordinators[coordinator];
        let now = self.now + node.host.skew;
        node.scheduler.iter_mut().for_each(|scheduler| scheduler.handle_reader(now, &self.queries[query].id, page));
    }

    pub(super) fn write_beat(&mut self, index: usize) {
        let Some(delay) = self.ledger_round_trip(index) else { return };
        let node = &mut self.coordinators[index];
        node.detector.beats += 1;
        let beat = Heartbeat {
            ledger_time_us: 0,
            id: node.id,
            demand: node.scheduler.as_ref().map(|scheduler| scheduler.demand()).unwrap_or_default(),
            url: String::new(),
            count: node.detector.beats,
            engine_version: ENGINE_VERSION,
            stable: node.stable,
            draining: node.draining,
            short_of_memory: false,
            workers: node.scheduler.as_ref().map_or(0, |scheduler| scheduler.active_workers()),
        };
        self.ledger.beats.insert(index, beat);
        if node.draining && self.random.chance(self.settings.hint_chance) {
            for peer in self.live_coordinators().filter(|&peer| peer != index).collect::<Vec<_>>() {
                self.tell_coordinator(peer, delay, Event::ReadPeers { regular: false });
            }
        }
    }

    pub(super) fn start_reading_peers(&mut self, index: usize, regular: bool) {
        let delay = self.ledger_round_trip(index);
        if let Some(delay) = delay {
            let findings =
                Findings { beats: self.ledger.beats.values().cloned().collect(), live: self.ledger.live().collect() };
            self.tell_coordinator(index, delay, Event::PeersRead(findings));
        }
        if regular {
            self.tell_coordinator(index, INTERVAL.max(delay.unwrap_or_default()), Event::ReadPeers { regular });
        }
    }

    pub(super) fn finish_reading_peers(&mut self, index: usize, now: Time, Findings { beats, live }: Findings) {
        self.coordinators[index].detector.peers.handle_heartbeats(now, beats);
        self.probe_late_peers(index);
        let node = &mut self.coordinators[index];
        let Some(scheduler) = node.scheduler.as_ref() else { return };
        let with_ids = live.iter().map(|&(query, owner)| (self.queries[query].id.clone(), owner));
        let orphans =
            node.detector.peers.orphans(now, with_ids.filter(|(id, _)| !scheduler.owns(id)), &scheduler.offered());
        let owned: Vec<_> = scheduler.owned().map(QueryIndex::of).collect();
        if node.draining && owned.is_empty() {
            return self.stop(Endpoint::Coordinator(index), Life::Killed);
        }
        let me = node.id;
        node.scheduler.iter_mut().for_each(|scheduler| scheduler.handle_peers(now, &node.detector.peers.company()));
        for query in owned.into_iter().filter(|&query| live.binary_search(&(query, me)).is_err()) {
            if self.random.chance(self.settings.hint_chance) {
                self.read_log(index, query, Event::Log);
            }
        }
        for query in orphans.iter().map(QueryIndex::of) {
            // If another has taken it since the peers were read, it is no orphan any more.
            if self.ledger.log(query).is_some_and(|log| live.binary_search(&(query, log.owner)).is_ok()) {
                self.read_log(index, query, Event::Orphan);
            }
        }
    }

    fn probe_late_peers(&mut self, index: usize) {
        let peers = self.coordinators[index].detector.peers.all();
        let late: Vec<_> = peers.filter(|(_, still)| !still.is_zero()).map(|(beat, still)| (beat.id, still)).collect();
        for (id, still) in late {
            let peer = id.number() as usize;
            let connects = self.network.connects(self.now, Endpoint::Coordinator(index), Endpoint::Coordinator(peer));
            if connects && self.coordinators[peer].host.life == Life::Killed {
                self.coordinators[index].detector.peers.handle_refused(id);
            }
            if still > REMEMBERED_FOR {
                self.ledger.beats.remove(&peer);
            }
        }
    }
}
