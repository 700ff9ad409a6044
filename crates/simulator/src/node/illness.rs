//! A worker that is half alive, and what its probes find.

use std::time::Duration;

use holdfast_protocol::{Examination, Findings, Reading, codec};
use holdfast_scheduler::Time;

use super::worker::Event;
use crate::model::network::Endpoint;
use crate::model::planner::Files;
use crate::world::World;

pub const SLOWDOWN: u32 = 20;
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
    /// Its probes show a third of the speed, which is not slow enough to be set aside for.
    Sluggish,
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

    /// A refusal is an answer, so the worker leaves that for the owner of the task to notice.
    pub(super) fn check_own_health(&mut self, worker: usize) {
        let is_noticed = |bout: &Bout| matches!(bout.illness, Illness::HungDisk | Illness::Slow);
        let felt = self.bout(worker).filter(|bout| bout.felt_since.is_some() && is_noticed(bout));
        if let Some(bout) = felt {
            self.feed(worker, |machine, now| machine.handle_unwell(now, bout.illness == Illness::Slow));
        }
    }

    pub(super) fn examine(&mut self, worker: usize, coordinator: usize, examination: &Examination) {
        let (chance, erratic_until) = self.store.erratic;
        let is_unlucky = self.now < erratic_until && self.random.chance(chance);
        let answers = |peer: usize| {
            self.workers[peer].host.is_responsive(self.now)
                && self.network.connects(self.now, Endpoint::Worker(worker), Endpoint::Worker(peer))
        };
        let peers = examination.peers.iter().map(|(peer, _)| *peer);
        let speed_percent = match self.bout(worker).map(|bout| bout.illness) {
            Some(Illness::Slow) => 100 / SLOWDOWN as u8,
            Some(Illness::Sluggish) => 33,
            _ => 100,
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
            speed_percent: examination.speed.then_some(speed_percent),
            unreachable: peers.filter(|peer| !answers(peer.number() as usize)).collect(),
        };
        let has_waited = findings.disk.is_some() || findings.store.is_some() || !findings.unreachable.is_empty();
        let takes = if has_waited || (hangs && !findings.tables.is_empty()) { PATIENCE } else { SPIN };
        self.tell_worker(worker, self.now + takes, Event::Examined(coordinator, findings));
    }
}
