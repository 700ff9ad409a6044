//! A worker that is half alive, and what its probes find.

use std::time::Duration;

use holdfast_protocol::{Examination, Findings, LinkRates, Measurements, Reading, codec};
use holdfast_scheduler::Time;

use super::worker::Event;
use crate::model::network::{Endpoint, Host};
use crate::model::pipe::Pipe;
use crate::model::planner::Files;
use crate::world::World;

/// The share of its cores' time that a slow worker gets, and a sluggish one.
const SLOW_PERCENT: u8 = 5;
const SLUGGISH_PERCENT: u8 = 30;
const THIN_BYTES_PER_S: f64 = 50e6 / 8.0;
/// What TCP makes of a link that loses a tenth of its packets: a low rate, and many a reply that waits for a retransmission.
const LOSSY_BYTES_PER_S: f64 = 4e6;
const RETRANSMISSION: Duration = Duration::from_millis(200);
const RETRANSMISSION_CHANCE: f64 = 0.2;
/// A probe that gets no answer gives up after this long.
const PATIENCE: Duration = Duration::from_secs(1);
const SPIN: Duration = Duration::from_millis(200);
/// An attempt that is taken elsewhere sooner may only have met a slow answer.
const TELLING_HANG: Duration = Duration::from_secs(1);
const LARGE_SCAN_BYTES: u64 = 8 << 20;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Illness {
    RefusedByStore,
    HungDisk,
    Slow,
    /// Less slow than that.
    Sluggish,
    /// Its link carries 50 Mbit/s each way,
    ThinLink,
    /// or only outwards,
    ThinSending,
    /// or only inwards.
    ThinReceiving,
    LossyLink,
    RefusedTables,
    /// Only those of which a task scans less than `LARGE_SCAN_BYTES`, whose files it does not find,
    RefusedSmallTables,
    /// or only the others.
    RefusedLargeTables,
    /// It may write no table, which no probe tries.
    RefusedWrites,
    HungTables,
    /// Its reads of a table hang beyond the first byte, which is all that a probe reads.
    HungWithinFiles,
    /// It has room for a probe, and not for a task or a restore.
    SmallDisk,
    /// Its tasks report absurd CPU times.
    WrongClock,
}

#[derive(Clone, Copy, Debug)]
pub struct Bout {
    pub illness: Illness,
    pub until: Time,
    /// When it first held up or failed an attempt.
    pub felt_since: Option<Time>,
}

impl World {
    pub(crate) fn bout(&self, worker: usize) -> Option<Bout> {
        self.workers[worker].bout.filter(|bout| self.now < bout.until)
    }

    pub(super) fn has(&self, worker: usize, illness: Illness) -> bool {
        self.bout(worker).is_some_and(|bout| bout.illness == illness)
    }

    /// An attempt meets the illness, if the worker has it. Returns when that ends.
    pub(super) fn feel(&mut self, worker: usize, illness: Illness) -> Option<Time> {
        let now = self.now;
        let bout = self.workers[worker].bout.as_mut().filter(|bout| bout.illness == illness && now < bout.until)?;
        bout.felt_since.get_or_insert(now);
        Some(bout.until)
    }

    /// Call once a second. A hang that has proved to be one counts from its start.
    pub(crate) fn feel_hangs(&mut self) {
        for worker in &mut self.workers {
            let Some(bout) = &mut worker.bout else { continue };
            if matches!(bout.illness, Illness::HungTables | Illness::HungWithinFiles) {
                let first = worker.runs.values().filter_map(|run| run.hung_since).min();
                bout.felt_since = bout.felt_since.or(first.filter(|&since| self.now - since >= TELLING_HANG));
            }
        }
    }

    /// The illness for which the worker is refused a table, if it has that.
    pub(super) fn refusal(&self, worker: usize, scan_bytes: u64) -> Option<Illness> {
        let by_size =
            if scan_bytes < LARGE_SCAN_BYTES { Illness::RefusedSmallTables } else { Illness::RefusedLargeTables };
        [Illness::RefusedByStore, Illness::RefusedTables, by_size].into_iter().find(|&it| self.has(worker, it))
    }

    fn cpu_percent(&self, worker: usize) -> u8 {
        match self.bout(worker).map(|bout| bout.illness) {
            Some(Illness::Slow) => SLOW_PERCENT,
            Some(Illness::Sluggish) => SLUGGISH_PERCENT,
            _ => 100,
        }
    }

    /// A step is about to compute. Returns how many times as long the worker's illness makes it take.
    pub(super) fn feel_slow_cores(&mut self, worker: usize) -> f64 {
        self.feel(worker, Illness::Slow);
        100.0 / f64::from(self.cpu_percent(worker))
    }

    /// Gives the worker's link the rates that its illness allows.
    pub(crate) fn cap_link(&mut self, worker: usize) {
        let (sending, receiving) = match self.bout(worker).map(|bout| bout.illness) {
            Some(Illness::ThinLink) => (Some(THIN_BYTES_PER_S), Some(THIN_BYTES_PER_S)),
            Some(Illness::ThinSending) => (Some(THIN_BYTES_PER_S), None),
            Some(Illness::ThinReceiving) => (None, Some(THIN_BYTES_PER_S)),
            Some(Illness::LossyLink) => (Some(LOSSY_BYTES_PER_S), Some(LOSSY_BYTES_PER_S)),
            _ => (None, None),
        };
        self.workers[worker].host.sending.cap(sending);
        self.workers[worker].host.receiving.cap(receiving);
    }

    /// Bytes for a reader would leave a peer's link at `sent`. Has both workers measure that, and returns when they do.
    pub(super) fn measure_send(&mut self, from: usize, to: usize, bytes: u64, sent: Time) -> Time {
        let is_lossy = self.has(from, Illness::LossyLink) || self.has(to, Illness::LossyLink);
        let sent = if is_lossy && self.random.chance(RETRANSMISSION_CHANCE) { sent + RETRANSMISSION } else { sent };
        self.workers[from].meter.note_sent(bytes);
        self.workers[to].meter.note_fetched_from(self.now, from, bytes, sent + self.settings.network_delay);
        sent
    }

    /// Call once a second. A refusal is an answer, so the worker leaves that for the owner of the task to notice.
    pub(super) fn check_own_health(&mut self, worker: usize) {
        self.cap_link(worker);
        match self.bout(worker).filter(|bout| bout.felt_since.is_some()).map(|bout| bout.illness) {
            Some(Illness::HungDisk) => self.feed(worker, |machine, now| machine.handle_unwell(now)),
            // The check of blame gives it a deadline from its first step, however short that was.
            Some(Illness::Slow) => {
                self.workers[worker]
                    .meter
                    .note_step(Measurements::EVERY, Measurements::EVERY * SLOW_PERCENT.into() / 100);
            }
            _ => {}
        }
        let measurements = self.workers[worker].meter.take();
        self.feed(worker, |machine, now| machine.handle_measured(now, measurements));
    }

    pub(super) fn examine(&mut self, worker: usize, coordinator: usize, examination: &Examination) {
        self.measures.probes_of_cores += u64::from(examination.speed);
        let (chance, erratic_until) = self.store.erratic;
        let is_unlucky = self.now < erratic_until && self.random.chance(chance);
        let answers = |peer: usize| {
            self.workers[peer].host.is_responsive(self.now)
                && self.network.connects(self.now, Endpoint::Worker(worker), Endpoint::Worker(peer))
        };
        let peers = examination.peers.iter().map(|(peer, _)| *peer);
        let partners = examination.link_partners.iter().map(|(peer, _)| peer.number() as usize);
        let partners: Vec<_> = partners.filter(|&peer| answers(peer)).map(|peer| &self.workers[peer].host).collect();
        let rate = |own: &Pipe, theirs: fn(&Host) -> &Pipe| {
            own.spare_rate(self.now).min(partners.iter().map(|it| theirs(it).spare_rate(self.now)).sum()) as u64
        };
        let host = &self.workers[worker].host;
        let link = LinkRates {
            sending: rate(&host.sending, |it| &it.receiving),
            receiving: rate(&host.receiving, |it| &it.sending),
        };
        let hangs = self.has(worker, Illness::HungTables);
        let read = |files: Files| match hangs
            || files.is_forbidden
            || self.refusal(worker, files.scan_bytes).is_some()
            || !self.reaches_store(worker)
        {
            true => Reading::Failed("it cannot read a file".into()),
            false => Reading::Done,
        };
        let findings = Findings {
            tables: examination
                .samples
                .iter()
                .map(|it| read(codec::decode(it).expect("the planner made it")))
                .collect(),
            round: examination.round,
            disk: self.has(worker, Illness::HungDisk).then(|| "its disk does not answer".into()),
            store: (is_unlucky || !self.reaches_store(worker)).then(|| "the store does not answer".into()),
            speed_percent: examination.speed.then_some(self.cpu_percent(worker)),
            link: (!partners.is_empty()).then_some(link),
            unreachable: peers.filter(|peer| !answers(peer.number() as usize)).collect(),
        };
        let has_waited = findings.disk.is_some() || findings.store.is_some() || !findings.unreachable.is_empty();
        let takes = if has_waited || (hangs && !findings.tables.is_empty()) { PATIENCE } else { SPIN };
        self.tell_worker(worker, self.now + takes, Event::Examined(coordinator, findings));
    }
}
