//! What it takes to move outputs between workers: their links, and the CPU time of each request and connection.

use holdfast_protocol::AttemptId;
use holdfast_scheduler::Time;

use crate::model::network::Endpoint;
use crate::random::mix;
use crate::world::{QueryIndex, World};

/// At each end, as measured over loopback without TLS (journal/merged-shuffles.md).
const REQUEST_US: u64 = 70;
const CONNECTION_US: u64 = 75;
/// How many peers a small worker stays connected to. A request to any other opens a connection.
pub(super) const LASTING_PEERS: u64 = 140;

/// The peers that have been asked. One request takes all that a peer has for a reader, but a simulated read goes in steps.
#[derive(Debug, Default)]
pub(super) struct Asked(Vec<u64>);

impl Asked {
    /// Returns whether the peer is new.
    pub fn insert(&mut self, peer: usize) -> bool {
        let (word, bit) = (peer / 64, 1 << (peer % 64));
        self.0.resize(self.0.len().max(word + 1), 0);
        let is_new = self.0[word] & bit == 0;
        self.0[word] |= bit;
        is_new
    }
}

impl World {
    pub(super) fn answers(&self, asker: usize, peer: usize) -> bool {
        let connects = || self.network.connects(self.now, Endpoint::Worker(asker), Endpoint::Worker(peer));
        asker == peer || (connects() && self.workers[peer].host.is_responsive(self.now))
    }

    pub(super) fn holds(&self, query: QueryIndex, worker: usize, output: AttemptId) -> bool {
        let execution = self.queries[query].executions.get(output).expect("locations name what has run");
        (execution.held && execution.worker == worker) || execution.copies.contains(&worker)
    }

    /// Returns when the network threads of both workers have dealt with one more request.
    pub(super) fn request(&mut self, asker: usize, peer: usize) -> Time {
        if asker == peer {
            return self.now;
        }
        let is_connected = mix(asker as u64, peer as u64) % self.measures.workers().max(1) < LASTING_PEERS;
        let cpu_us = REQUEST_US + if is_connected { 0 } else { CONNECTION_US };
        self.measures.peer_requests += 1;
        self.measures.request_cpu_us += 2 * cpu_us;
        let [asked, answered] = [asker, peer].map(|end| self.workers[end].host.network_cpu.pass(self.now, cpu_us));
        asked.max(answered)
    }

    /// Returns when the bytes have left the sender's link.
    pub(super) fn send_off(&mut self, from: usize, to: usize, bytes: u64) -> Time {
        self.measures.shuffled_bytes += bytes;
        self.measures.cross_zone_bytes += if self.share_a_zone(from, to) { 0 } else { bytes };
        self.workers[from].was_read = true;
        let sent = self.workers[from].host.sending.pass(self.now, bytes);
        self.measure_send(from, to, bytes, sent)
    }

    /// Returns when the bytes have passed both links.
    pub(super) fn send(&mut self, from: usize, to: usize, bytes: u64) -> Time {
        if from == to {
            return self.now;
        }
        self.send_off(from, to, bytes).max(self.workers[to].host.receiving.pass(self.now, bytes))
    }

    pub(super) fn share_a_zone(&self, a: usize, b: usize) -> bool {
        self.workers[a].pool % self.settings.zones == self.workers[b].pool % self.settings.zones
    }
}
