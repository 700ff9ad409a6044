//! What a worker measures of its own work, for its coordinators. A transfer counts when it begins, as its end is known then.

use std::time::Duration;

use holdfast_protocol::{Measurements, Transfer};
use holdfast_scheduler::Time;

use super::worker;

#[derive(Debug, Default)]
pub struct Meter {
    measured: Measurements,
    /// Fetches overlap, and the time up to here has been counted: for all, and for each peer that is named.
    counted_until: Time,
    peers_counted_until: Vec<Time>,
}

impl Meter {
    pub fn note_step(&mut self, held: Duration, cpu: Duration) {
        self.measured.held_us += held.as_micros() as u64;
        self.measured.cpu_us += cpu.as_micros() as u64;
    }

    pub fn note_sent(&mut self, bytes: u64) {
        self.measured.sent_bytes += bytes;
    }

    /// So many bytes from peers will have arrived by `end`.
    pub fn note_fetched(&mut self, now: Time, bytes: u64, end: Time) {
        self.measured.fetched.add(transfer(now, bytes, end, &mut self.counted_until));
    }

    /// So many bytes will have left the peer by `end`.
    pub fn note_fetched_from(&mut self, now: Time, peer: usize, bytes: u64, end: Time) {
        let (named, id) = (&mut self.measured.fetched_from, worker::id(peer));
        let at = named.iter().position(|(it, _)| *it == id).unwrap_or(named.len());
        if at == named.len() && at < Measurements::MOST_PEERS {
            named.push((id, Transfer::default()));
            self.peers_counted_until.push(now);
        }
        if let Some((_, total)) = named.get_mut(at) {
            total.add(transfer(now, bytes, end, &mut self.peers_counted_until[at]));
        }
    }

    pub fn take(&mut self) -> Measurements {
        self.peers_counted_until.clear();
        std::mem::take(&mut self.measured)
    }
}

fn transfer(now: Time, bytes: u64, end: Time, counted_until: &mut Time) -> Transfer {
    let us = (end - now.max(*counted_until)).as_micros() as u64;
    *counted_until = end.max(*counted_until);
    Transfer { bytes: bytes + Transfer::BYTES_PER_REQUEST, us }
}
