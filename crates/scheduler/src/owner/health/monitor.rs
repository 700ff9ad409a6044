//! Examines the workers that give cause, sets the sick ones aside, and takes them back.
//!
//! A failure alone proves nothing: the query, the worker or a service that all workers use may be at fault. So a concern
//! only leads to an experiment. The worker and a panel of others run the same probes at the same moment, and it is set
//! aside if, round after round, it fails one that another passes. No error's text is ever read.
//!
//! A store under strain fails some probes and passes others, by chance. That shows in workers that fail one round and pass
//! the next, and while there are such, nobody is blamed for the store.
//!
//! A slow worker holds up every stage that it has a task or an output of, which costs more than it contributes. So it is set
//! aside too, while the fleet can spare what it delivers. Otherwise it is the last choice for a task, and keeps the
//! share of its slots that matches the speed of its cores.
//!
//! A worker that is set aside gets no tasks, and those that it has get speculative attempts. It still serves its outputs,
//! and is asked before a file is blamed.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use holdfast_protocol::{ErrorCode, Findings, NodeId, Reading, Sickness, Symptom};

use super::record::{Health, SpeedCheck};
use super::round::Round;
use super::slowness::{Record, Usual, needs_comparison};
use super::speeds::Speed;
use super::verdict::{Evidence, Verdict};
use crate::owner::fleet::Fleet;
use crate::{Counters, Event, Time};

const BETWEEN_ROUNDS: Duration = Duration::from_millis(200);
/// A shared fault is shown for this long after it was last found.
const SHOWN_FOR: Duration = Duration::from_secs(10);
/// A panel that gets little CPU time is believed for this long, if the workers' tasks say the same. Its probes take CPU time too.
const CROWD_MEMORY: Duration = Duration::from_secs(30);
/// The store is erratic if it has failed so many workers and then answered them,
const ERRATIC_WITNESSES: usize = 2;
/// within this time.
const ERRATIC_MEMORY: Duration = Duration::from_secs(15);
const DISAGREEMENT_MEMORY: Duration = Duration::from_secs(600);
/// Fewer in a row fall on one worker by chance, when tasks fail now and then everywhere.
const LONE_FAILURES: u32 = 5;
/// A hang is rarer, and costs its query far more.
const FAILURES_PER_HANG: u32 = 3;
/// The slow workers are set aside if together they could deliver at most this share of what the others do.
const MOST_SPARED: f64 = 0.25;
/// Work that shows a link under this share of the usual rate counts like a probe.
const PLAINLY_THIN: f64 = 0.25;
/// A launch and its report are late if they spend this many times the usual on their way, and more than `LEAST_LATE`.
const LATE_FACTOR: u32 = 8;
const LEAST_LATE: Duration = Duration::from_millis(25);

#[derive(Debug, Default)]
pub struct Monitor {
    round: Option<Round>,
    rounds: u64,
    next_round: Time,
    /// Panels take the workers in turn.
    last_on_panel: Option<NodeId>,
    usual: Usual,
    /// Until when the last panel shows that all workers are short of CPU time.
    crowded_until: Time,
    /// How long launches and reports are on their way. It moves by a fixed part towards each, and so follows their median.
    usual_delay: Duration,
    shared: BTreeMap<Symptom, (Sickness, Time)>,
    /// When the store last failed the probes of a whole panel.
    last_outage: Time,
    /// When the last round began in which some worker had its disk and the store.
    last_cleared: Option<Time>,
    /// The workers that have been set aside, and that the queries have yet to be told of.
    news: BTreeSet<NodeId>,
}

impl Monitor {
    /// An attempt has been reported that spent `delay` neither queued nor running. Returns whether its worker lags. One
    /// pause delays all the attempts that are out, so it takes another that was launched afterwards.
    pub fn note_report(
        &mut self,
        now: Time,
        fleet: &mut Fleet,
        worker: NodeId,
        launched: Time,
        delay: Duration,
    ) -> bool {
        let is_late = delay > LEAST_LATE.max(self.usual_delay * LATE_FACTOR);
        let step = (self.usual_delay / 16).max(Duration::from_micros(100));
        self.usual_delay = delay.clamp(self.usual_delay.saturating_sub(step), self.usual_delay + step);
        let Some(health) = fleet.health_mut(worker) else { return false };
        health.late_since = health.late_since.or(Some(now)).filter(|_| is_late);
        health.late_since.is_some_and(|since| launched >= since)
    }

    /// A task that failed on the worker `at` that time has since succeeded on another.
    pub fn note_lone_failure(&mut self, now: Time, fleet: &mut Fleet, worker: NodeId, at: Time, code: ErrorCode) {
        if is_singled_out(now, fleet, worker, at, 1) {
            let message = format!("tasks keep failing on it with {}, and then succeed elsewhere", code.name());
            self.set_aside(now, fleet, worker, Sickness { symptom: Symptom::Tasks, message });
        }
    }

    /// A task has succeeded on another worker, while its attempt on this one has long had nothing from the store.
    pub fn note_lone_hang(&mut self, now: Time, fleet: &mut Fleet, worker: NodeId, since: Time) {
        if is_singled_out(now, fleet, worker, since, FAILURES_PER_HANG) {
            let message = "tasks keep hanging on it, and then succeed elsewhere".to_owned();
            self.set_aside(now, fleet, worker, Sickness { symptom: Symptom::Tasks, message });
        }
    }

    /// Whether a round since `time` has found some worker's disk and its way to the store in order.
    pub fn has_cleared_any(&self, time: Time) -> bool {
        self.last_cleared >= Some(time)
    }

    /// Returns when a probe last failed on this worker, or the store failed everybody's.
    pub fn last_outage_for(&self, fleet: &Fleet, worker: NodeId) -> Time {
        fleet.health(worker).failed_probe.unwrap_or_default().max(self.last_outage)
    }

    /// Whether workers have lately differed in which files they may use.
    pub fn workers_disagree(now: Time, fleet: &Fleet) -> bool {
        fleet.healths().any(|(_, it)| it.contradicted.is_some_and(|at| now - at < DISAGREEMENT_MEMORY))
    }

    pub fn shared_faults(&self) -> Vec<Sickness> {
        self.shared.values().map(|(sickness, _)| sickness.clone()).collect()
    }

    pub fn handle_findings(&mut self, fleet: &Fleet, worker: NodeId, findings: Findings) {
        if let Some(round) = self.round.as_mut().filter(|_| findings.round == self.rounds) {
            round.note_findings(fleet, worker, findings);
        }
    }

    /// Returns the workers that have been set aside since the last call.
    pub fn handle_tick(&mut self, now: Time, fleet: &mut Fleet, counters: &mut Counters) -> BTreeSet<NodeId> {
        if let Some(round) = self.round.take_if(|round| round.is_over(now, fleet)) {
            self.conclude(now, fleet, counters, &round);
            self.next_round = now + BETWEEN_ROUNDS;
        }
        if self.round.is_none() && now >= self.next_round {
            self.shared.retain(|_, (_, found)| now - *found < SHOWN_FOR);
            (self.next_round, self.rounds) = (now + BETWEEN_ROUNDS, self.rounds + 1);
            self.round = Round::begin(now, self.rounds, fleet, &mut self.last_on_panel, now < self.crowded_until);
        }
        // A sick worker is better than none, and with nobody to compare it to, its fault is everybody's.
        if fleet.placement.workers() == 0 {
            fleet.inactive().clone().into_iter().for_each(|it| fleet.update_health(it, |it| it.sickness = None));
        }
        self.news.iter().for_each(|_| counters.count(Event::WorkerSetAside));
        std::mem::take(&mut self.news)
    }

    fn conclude(&mut self, now: Time, fleet: &mut Fleet, counters: &mut Counters, round: &Round) {
        let Round { findings, panel, .. } = round;
        let panelists = || panel.iter().filter_map(|&worker| Some((findings.get(&worker)?, fleet.info(worker)?.slots)));
        let Some(panel_size) = Some(panelists().count()).filter(|&count| count > 0) else { return };
        if round.compares_speed {
            let probes = Vec::from_iter(panel.iter().filter_map(|worker| round.probes.get(worker).copied()));
            self.usual.update(panelists(), &probes);
            self.crowded_until = if self.usual.is_crowded() { now + CROWD_MEMORY } else { now };
        }
        let judge = |(&worker, findings)| {
            let (found, probe) = (fleet.health(worker).slow.unwrap_or_default(), round.probes.get(&worker).copied());
            let record = Record { found, lacks_cpu: fleet.lacks_cpu(worker), probe };
            Some((worker, self.usual.judge(findings, fleet.info(worker)?.slots, round.compares_speed, record)?))
        };
        let slow: BTreeMap<_, _> = findings.iter().filter_map(judge).collect();
        let set_aside = &findings.keys().copied().filter(|&worker| fleet.sickness(worker).is_some()).collect();
        let symptoms = slow.iter().map(|(&worker, (sickness, _))| (worker, sickness.clone())).collect();
        let mut verdict = Evidence { findings, panel, set_aside, slow: symptoms }.verdict();
        verdict.shared.extend(self.usual.shared_fault().filter(|_| round.compares_speed || round.is_crowded));
        self.judge_store(now, fleet, round, &mut verdict);
        self.shared.retain(|symptom, _| !matches!(symptom, Symptom::Disk | Symptom::Store));
        for sickness in verdict.shared.drain(..) {
            counters.count(Event::SharedFaultFound);
            self.shared.insert(sickness.symptom, (sickness, now));
        }
        // A service that is failing now and then would sooner or later fail any one worker twice.
        let is_common = 2 * verdict.own.keys().filter(|worker| panel.contains(worker)).count() > panel_size;
        let is_proven = |fleet: &Fleet, worker| {
            let needed = |it: &Sickness| strikes_needed(it.symptom, is_common, fleet.speed(worker));
            verdict.own.get(&worker).is_some_and(|it| fleet.health(worker).strikes >= needed(it))
        };
        let mut may_be_cut_off = BTreeSet::new();
        for &worker in findings.keys() {
            may_be_cut_off.extend(self.record_findings(now, fleet, round, &verdict, worker).then_some(worker));
            record_speed(now, fleet, round, worker, slow.get(&worker).map(|it| it.1), is_proven(fleet, worker));
        }
        let can_spare = !slow.is_empty() && can_spare_the_slow(fleet);
        for &worker in findings.keys() {
            let (sickness, is_proven) = (verdict.own.get(&worker).cloned(), is_proven(fleet, worker));
            let health = fleet.health(worker);
            let is_well = health.slow.is_none() && health.samples.is_empty() && !may_be_cut_off.contains(&worker);
            let is_slow = sickness.as_ref().is_some_and(|it| matches!(it.symptom, Symptom::Slow | Symptom::Link));
            let is_needed = is_slow && !can_spare;
            match (sickness, set_aside.contains(&worker)) {
                (_, true) if is_needed => fleet.take_back(counters, worker),
                (None, true) if is_well && health.has_rested(now) => fleet.take_back(counters, worker),
                (Some(sickness), true) => fleet.update_health(worker, |it| it.sickness = Some(sickness)),

                (Some(_), false) if is_slow && health.slow.is_none() => fleet.note_lag(now, counters, worker),
                (Some(sickness), false) if is_proven && !is_needed => self.set_aside(now, fleet, worker, sickness),
                _ => {}
            }
        }
    }

    /// Returns whether the worker is set aside, and one of its doubted links has yet to pass a probe.
    fn record_findings(
        &mut self,
        now: Time,
        fleet: &mut Fleet,
        round: &Round,
        verdict: &Verdict,
        worker: NodeId,
    ) -> bool {
        // Another symptom, or a peer's silence, can hide a cut for a round. That is no cure.
        let is_unproven = |&peer: &NodeId| {
            fleet.sickness(worker).is_some() && fleet.is_active(peer) && !round.shows_link(worker, peer)
        };
        let unproven: Vec<_> = fleet.health(worker).doubted_peers.iter().copied().filter(is_unproven).collect();
        let Some(health) = fleet.health_mut(worker) else { return false };
        let cut_from = verdict.cuts.iter().filter(|(one, _)| *one == worker).map(|(_, other)| *other);
        health.note_findings(verdict.own.contains_key(&worker), cut_from.chain(unproven.iter().copied()));
        let failed_sample = verdict.failed_samples.get(&worker).and_then(|&at| round.samples.get(at));
        health.note_failed_sample(round.began, failed_sample);
        health.probed_sending = round.findings[&worker].link.map_or(health.probed_sending, |it| it.sending);
        health.contradicted = failed_sample.map(|_| now).or(health.contradicted);
        match &round.findings[&worker] {
            Findings { disk: None, store: None, .. } => [health.cleared, self.last_cleared] = [Some(round.began); 2],
            _ => health.failed_probe = Some(now),
        }
        !unproven.is_empty()
    }

    /// Notes an outage. If the store is erratic, takes the blame for it off the workers that take tasks.
    fn judge_store(&mut self, now: Time, fleet: &mut Fleet, round: &Round, verdict: &mut Verdict) {
        if verdict.shared.iter().any(|sickness| sickness.symptom == Symptom::Store) {
            self.last_outage = now;
        }
        for (&worker, Findings { store, tables, .. }) in &round.findings {
            let Some(health) = fleet.health_mut(worker).filter(|it| it.sickness.is_none()) else { continue };
            let reads_all = !tables.is_empty() && tables.iter().all(|it| *it == Reading::Done);
            health.note_answer(now, Symptom::Store, store.is_some(), store.is_none());
            health.note_answer(now, Symptom::Tables, verdict.failed_samples.contains_key(&worker), reads_all);
        }
        let witnesses = fleet.healths().filter(|(_, it)| it.answered_again.is_some_and(|at| now - at < ERRATIC_MEMORY));
        let is_by_chance = |&worker: &NodeId, sickness: &mut Sickness| {
            matches!(sickness.symptom, Symptom::Store | Symptom::Tables) && fleet.sickness(worker).is_none()
        };
        if witnesses.count() >= ERRATIC_WITNESSES && verdict.own.extract_if(.., is_by_chance).count() > 0 {
            let message = "the store answers only some of the workers' requests in time".to_owned();
            verdict.shared.push(Sickness { symptom: Symptom::Store, message });
        }
    }

    fn set_aside(&mut self, now: Time, fleet: &mut Fleet, worker: NodeId, sickness: Sickness) {
        if fleet.is_active(worker) && fleet.placement.workers() > 1 {
            fleet.update_health(worker, |health| health.set_aside(now, sickness));
            self.news.insert(worker);
        }
    }
}

/// `found` are the worker's speeds if they seem slow. `is_proven` says that enough rounds in a row have shown a symptom.
fn record_speed(now: Time, fleet: &mut Fleet, round: &Round, worker: NodeId, found: Option<Speed>, is_proven: bool) {
    let Findings { speed_percent, link, .. } = round.findings[&worker];
    let measured = fleet.speed(worker);
    let has_comparison = round.compares_speed || (round.is_crowded && !fleet.lacks_cpu(worker));
    fleet.update_health(worker, |health| match (found, health.slow) {
        (Some(_), Some(_)) => health.slow = found,
        (Some(_), None) if round.compares_speed && is_proven => health.slow = found,
        (Some(_), None) => health.speed_check = SpeedCheck::Compared,
        (None, _) if speed_percent.is_none() && link.is_none() => {}
        (None, Some(_)) if !health.has_rested(now) => {}
        // A slow link whose probe has failed is not known to be better. One that no probe could ever clear is no longer blamed.
        (None, Some(before)) if link.is_none() && before.cpu >= 1.0 && round.can_judge_link(worker) => {}
        (None, Some(_)) if round.compares_speed => {
            health.gauges = Default::default();
            health.trust_speed(now, Speed::default());
        }
        (None, Some(_)) => health.speed_check = SpeedCheck::Compared,
        (None, None) if !has_comparison && speed_percent.is_some_and(needs_comparison) => {
            health.speed_check = SpeedCheck::Compared;
        }
        (None, None) if round.doubted.contains(&worker) => health.trust_speed(now, measured),
        (None, None) => {}
    });
}

/// Whether the fleet can do without all the workers that have been found slow. If many have slow links they are a kind of
/// machine, whose cores are of use to tasks that move few bytes. So a link counts only against a worker that is alone in that.
fn can_spare_the_slow(fleet: &Fleet) -> bool {
    let with_slots = |(id, health): (NodeId, &Health)| {
        Some((health.sickness.is_some(), health.slow?, f64::from(fleet.info(id)?.slots)))
    };
    let slow: Vec<_> = fleet.healths().filter(|&(id, _)| fleet.is_staying(id)).filter_map(with_slots).collect();
    let spared: f64 = slow.iter().map(|(_, it, slots)| slots * if slow.len() == 1 { it.least() } else { it.cpu }).sum();
    let sound: u32 =
        fleet.healths().filter(|(_, it)| it.slow.is_none()).map(|(id, _)| fleet.placement.slots_of(id)).sum();
    // Once they are set aside they stay so for a little more, or they would come and go with each measurement.
    let leeway = if slow.iter().all(|&(is_set_aside, ..)| is_set_aside) { 1.5 } else { 1.0 };
    spared <= leeway * MOST_SPARED * f64::from(sound)
}

fn is_singled_out(now: Time, fleet: &mut Fleet, worker: NodeId, failed: Time, weight: u32) -> bool {
    if !fleet.is_active(worker) {
        return false;
    }
    fleet.update_health(worker, |health| health.note_lone_failure(now, failed, weight));
    let own = fleet.health(worker).lone_failures(now);
    // Several may have the same illness. But if most have, tasks just fail now and then everywhere.
    let others = || fleet.healths().filter(|(other, _)| *other != worker).map(|(_, it)| it.lone_failures(now));
    let are_few = || 2 * (others().filter(|&it| it >= LONE_FAILURES).count() + 1) <= fleet.placement.workers();
    let usual = |are_few: bool| others().filter(|&it| it < LONE_FAILURES || !are_few).sum::<u32>();
    own >= LONE_FAILURES && own > 3 * usual(are_few())
}

fn strikes_needed(symptom: Symptom, is_common: bool, measured: Speed) -> u8 {
    match symptom {
        _ if is_common => 5,
        // A probe of such a link takes a second, in which every query that uses the worker is held up.
        Symptom::Link if measured.sending.min(measured.receiving) < PLAINLY_THIN => 2,
        // Its rounds are short, and a neighbour's burst is soon over.
        Symptom::Slow | Symptom::Link => 3,
        _ => 2,
    }
}
