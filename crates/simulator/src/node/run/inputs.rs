//! An attempt's reads of shuffles: how long their bytes take, and what the worker is told of those that are missing.

use std::ops::RangeInclusive;
use std::time::Duration;

use holdfast_protocol::{Failure, ShuffleLocations};
use holdfast_scheduler::Time;

use super::steps::Step;
use super::{Doing, Run, RunId};
use crate::model::store::Gets;
use crate::node::TICK;
use crate::node::peers::LASTING_PEERS;
use crate::node::reader::{Haul, Reader, Turn};
use crate::world::{QueryIndex, World};

/// More would follow a loss in mid-read more closely, and take longer to simulate.
const STEPS_PER_READ: u32 = 8;
const REPORT_EVERY: Duration = Duration::from_secs(1);
/// As in the real reader, except that it asks more holders at once while their replies are small.
const HOLDER_REQUESTS: u64 = 3;
/// The more, the smaller the replies are.
const STORE_REQUESTS: RangeInclusive<u64> = 4..=64;
const REQUEST_BYTES: u64 = 2 << 20;

impl World {
    /// Takes one step of the read at this position.
    pub(super) fn read_input(&mut self, worker: usize, query: QueryIndex, run: &mut Run, at: usize) -> Step {
        let reader = &mut run.readers[at];
        let key = (query, reader.stage, reader.history);
        let view = self.workers[worker].views.remove(&key).unwrap_or_default();
        let most = reader.pieces.div_ceil(STEPS_PER_READ);
        let haul = self.read_some(Turn { worker, query, locations: &view, reader, most, haul: Haul::default() });
        let store_window = view.store_window() as u64;
        self.workers[worker].views.insert(key, view);
        let Ok(haul) = haul else { return Step::Fail(Failure::Returned) };
        if !haul.silences.is_empty() {
            let id = self.queries[query].id.clone();
            self.feed(worker, |machine, now| machine.handle_missing(now, &id, haul.silences.clone()));
        }
        let input_arrives = self.carry_haul(worker, query, store_window, &haul);
        run.metrics.fetched_bytes += haul.peer_bytes + haul.relayed_bytes + haul.store_bytes;
        run.metrics.cross_zone_bytes += haul.cross_zone_bytes;
        match haul.pieces {
            0 if haul.has_half || haul.has_later_pieces => Step::Compute { cpu: Duration::ZERO, input_arrives },
            0 => {
                let until = reader.next_retry().map(|at| at.min(self.now + REPORT_EVERY));
                Step::Wait { until, blocked: reader.is_blocked() }
            }
            pieces => Step::Compute { cpu: run.cpu_for(pieces), input_arrives },
        }
    }

    pub(in crate::node) fn show_patch_to_runs(&mut self, worker: usize, query: QueryIndex, patch: &ShuffleLocations) {
        let node = &mut self.workers[worker];
        let (view, mut woken) = (&node.views[&(query, patch.stage, patch.history)], Vec::new());
        for (&id, run) in node.runs.iter_mut().filter(|(id, _)| id.0 == query) {
            let readers = run.readers.iter_mut().filter(|it| (it.stage, it.history) == (patch.stage, patch.history));
            let moved = readers.fold(false, |moved, reader| reader.follow(patch, view) | moved);
            woken.extend((moved && run.doing == Doing::WaitingForInput).then_some(id));
        }
        woken.into_iter().for_each(|id| self.set_alarm(worker, id, self.now));
    }

    /// Returns when all of it has arrived.
    fn carry_haul(&mut self, worker: usize, query: QueryIndex, store_window: u64, haul: &Haul) -> Time {
        let requests = haul.peer_requests.max(haul.peer_bytes.div_ceil(REQUEST_BYTES));
        // A request to any but a few peers opens a connection first, which takes a round trip of its own.
        let handshakes = requests - requests * LASTING_PEERS / self.measures.workers().max(LASTING_PEERS);
        let rounds = (requests + handshakes).div_ceil(HOLDER_REQUESTS);
        let asked = self.now + self.settings.network_delay * 2 * rounds as u32;
        let received = self.workers[worker].host.receiving.pass(self.now, haul.peer_bytes + haul.store_bytes);
        let from_peers = asked.max(received).max(haul.sent);
        if haul.peer_bytes > 0 {
            self.workers[worker].meter.note_fetched(self.now, haul.peer_bytes, from_peers);
        }
        if haul.store_requests == 0 {
            return from_peers;
        }
        let fit = (REQUEST_BYTES * haul.store_requests / 2).checked_div(haul.store_bytes).unwrap_or(0);
        let at_once = fit.clamp(*STORE_REQUESTS.start(), *STORE_REQUESTS.end()).min(store_window);
        let gets = Gets { requests: haul.store_requests, bytes: haul.store_bytes, at_once };
        self.store.get(self.now, &mut self.random, query, gets).max(from_peers)
    }

    pub(super) fn report_reading(&mut self, worker: usize, (query, attempt): RunId, run: &mut Run, blocked: bool) {
        let id = self.queries[query].id.clone();
        if blocked != run.blocked_since.is_some() {
            if let Some(since) = std::mem::replace(&mut run.blocked_since, blocked.then_some(self.now)) {
                run.metrics.blocked_us += (self.now - since).as_micros() as u64;
            }
            self.feed(worker, |machine, now| machine.handle_blocked(now, &id, attempt, blocked));
            self.tick_within(worker, TICK);
        }
        if run.next_report <= self.now {
            let misses: Vec<_> = run.readers.iter().flat_map(Reader::misses).collect();
            if !misses.is_empty() {
                run.next_report = self.now + REPORT_EVERY;
                self.feed(worker, |machine, now| machine.handle_missing(now, &id, misses));
            }
        }
    }
}
