//! Machines, and what happens to messages between them.

use std::time::Duration;

use holdfast_scheduler::Time;

use super::pipe::Pipe;
use crate::random::Random;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Endpoint {
    Worker(usize),
    Coordinator(usize),
    Ledger,
    Store,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Life {
    Up,
    /// The process is gone, and the machine refuses connections.
    Killed,
    /// The machine is gone without a word.
    Vanished,
}

#[derive(Clone, Copy, Debug)]
pub struct Host {
    pub life: Life,
    pub frozen_until: Time,
    /// How far its clock is ahead.
    pub skew: Duration,
    pub sending: Pipe,
    pub receiving: Pipe,
    /// The thread that deals with requests between workers, in microseconds.
    pub network_cpu: Pipe,
    store_reads: Pipe,
    store_writes: Pipe,
}

/// How fast one node is, in bytes a second.
#[derive(Clone, Copy, Debug)]
pub struct Links {
    /// Each way, for all its traffic.
    pub network: u64,
    /// The store may give one node less than that.
    pub store_reads: u64,
    pub store_writes: u64,
}

impl Host {
    pub fn new(links: Links, skew: Duration) -> Self {
        let [sending, receiving, store_reads, store_writes] =
            [links.network, links.network, links.store_reads, links.store_writes].map(|rate| Pipe::new(rate as f64));
        let (life, frozen_until) = (Life::Up, Time::default());
        Self { life, frozen_until, skew, sending, receiving, network_cpu: Pipe::new(1e6), store_reads, store_writes }
    }

    /// Returns when so many bytes have come from the store, as far as this node is the limit.
    pub fn download(&mut self, now: Time, bytes: u64) -> Time {
        self.receiving.pass(now, bytes).max(self.store_reads.pass(now, bytes))
    }

    pub fn time_to_download(&self, now: Time, bytes: u64) -> Duration {
        self.receiving.time_for(now, bytes).max(self.store_reads.time_for(now, bytes))
    }

    pub fn upload(&mut self, now: Time, bytes: u64) -> Time {
        self.sending.pass(now, bytes).max(self.store_writes.pass(now, bytes))
    }

    pub fn is_up(&self) -> bool {
        self.life == Life::Up
    }

    pub fn is_responsive(&self, now: Time) -> bool {
        self.is_up() && self.frozen_until <= now
    }
}

/// Nothing gets from any of `from` to any of `to`.
#[derive(Clone, Debug)]
pub struct Cut {
    pub from: Vec<Endpoint>,
    pub to: Vec<Endpoint>,
    pub until: Time,
    /// What is sent meanwhile is lost. Otherwise it arrives once the cut heals, as it would over TCP.
    pub loses: bool,
}

/// The chance of each mishap, for each message. TCP allows none of them, but proxies and bugs do.
#[derive(Clone, Copy, Debug, Default)]
pub struct Noise {
    pub until: Time,
    pub lost: f64,
    pub repeated: f64,
    pub overtaken: f64,
    pub late: f64,
}

#[derive(Debug)]
pub struct Network {
    delay: Duration,
    cuts: Vec<Cut>,
    pub noise: Noise,
}

impl Network {
    pub fn new(delay: Duration) -> Self {
        Self { delay, cuts: Vec::new(), noise: Noise::default() }
    }

    pub fn add_cut(&mut self, now: Time, cut: Cut) {
        self.cuts.retain(|cut| cut.until > now);
        self.cuts.push(cut);
    }

    pub fn cut(&self, now: Time, from: Endpoint, to: Endpoint) -> Option<&Cut> {
        let applies = |cut: &&Cut| cut.until > now && cut.from.contains(&from) && cut.to.contains(&to);
        self.cuts.iter().filter(applies).max_by_key(|cut| cut.until)
    }

    /// Whether a request and its answer both get through.
    pub fn connects(&self, now: Time, a: Endpoint, b: Endpoint) -> bool {
        self.cuts.is_empty() || (self.cut(now, a, b).is_none() && self.cut(now, b, a).is_none())
    }

    /// When a message arrives, if it does, and when it arrives again. `in_order` is when the one before it on the
    /// same link did.
    pub fn carry(
        &self,
        random: &mut Random,
        sent: Time,
        (from, to): (Endpoint, Endpoint),
        in_order: &mut Time,
    ) -> (Option<Time>, Option<Time>) {
        let leaves = match self.cut(sent, from, to) {
            Some(cut) if cut.loses => return (None, None),
            Some(cut) => cut.until,
            None => sent,
        };
        let mut arrival = (leaves + self.delay).max(*in_order);
        let noise = if sent < self.noise.until { self.noise } else { Noise::default() };
        if random.chance(noise.lost) {
            return (None, None);
        }
        if random.chance(noise.late) {
            arrival = arrival + random.seconds(0.01..3.0);
        }
        *in_order = arrival;
        if random.chance(noise.overtaken) {
            arrival = arrival + random.seconds(0.001..15.0);
        }
        (Some(arrival), random.chance(noise.repeated).then(|| arrival + random.seconds(0.001..15.0)))
    }
}
