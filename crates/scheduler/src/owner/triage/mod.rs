//! Sets a sick worker aside, and takes it back.
//!
//! A failure alone proves nothing: the query, the worker or a service that all workers use may be at fault. So a concern
//! only leads to an experiment. The worker and a panel of others run the same probes at the same moment, and it is set
//! aside if, round after round, it fails one that another passes. No error's text is ever read.
//!
//! A store under strain fails some probes and passes others, by chance. That shows in workers that fail one round and pass
//! the next, and while there are such, nobody is blamed for the store.
//!
//! A worker that is set aside gets no tasks, and those that it has get speculative attempts. It still serves its outputs,
//! and is asked before a file is blamed.

mod chart;
mod verdict;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use bytes::Bytes;
use holdfast_protocol::{Examination, Findings, NodeId, Reading, Sickness, Symptom, ToWorker};

pub(super) use self::chart::Concern;
use self::chart::{Chart, Sample};
use self::verdict::{Evidence, Verdict};
use super::fleet::Fleet;
use super::query::Mishap;
use crate::{Counters, Event, Time};

const PANEL: usize = 7;
const MOST_PATIENTS: usize = 32;
/// Of one patient. The others wait for a later round.
const MOST_DOUBTED_PEERS: usize = 2;
/// In one round. The others wait for a later one.
const MOST_SAMPLES: usize = 4;
/// Probes give up after a second.
const LONGEST_ROUND: Duration = Duration::from_secs(3);
const BETWEEN_ROUNDS: Duration = Duration::from_millis(200);
/// A shared fault is shown for this long after it was last found.
const SHOWN_FOR: Duration = Duration::from_secs(10);
/// The store is erratic if it has failed so many workers and then answered them,
const ERRATIC_WITNESSES: usize = 2;
/// within this time.
const ERRATIC_MEMORY: Duration = Duration::from_secs(15);
const DISAGREEMENT_MEMORY: Duration = Duration::from_secs(600);
/// A slow worker is taken back at this fraction of the others' speed. That is well above the one for which it was set aside,
/// since a measurement is short, and the next may be luckier.
const CURED_DIVISOR: u32 = 2;
/// Fewer in a row fall on one worker by chance, when tasks fail now and then everywhere.
const LONE_FAILURES: u32 = 5;
/// A hang is rarer, and costs its query far more.
const FAILURES_PER_HANG: u32 = 3;

#[derive(Debug)]
struct Round {
    began: Time,
    panel: BTreeSet<NodeId>,
    awaited: BTreeSet<NodeId>,
    findings: BTreeMap<NodeId, Findings>,
    tries_peers: bool,
    compares_speed: bool,
    samples: Vec<Sample>,
}

impl Round {
    fn shows_link(&self, one: NodeId, other: NodeId) -> bool {
        let reaches = |from, to| self.findings.get(&from).is_some_and(|it| !it.unreachable.contains(&to));
        self.tries_peers && reaches(one, other) && reaches(other, one)
    }
}

#[derive(Debug)]
pub(super) struct Triage {
    /// Only of workers that have given cause, or have been on a panel.
    charts: BTreeMap<NodeId, Chart>,
    round: Option<Round>,
    rounds: u64,
    next_round: Time,
    /// Panels take the workers in turn.
    last_on_panel: Option<NodeId>,
    usual_speed_percent: u8,
    shared: BTreeMap<Symptom, (Sickness, Time)>,
    /// When the store last failed the probes of a whole panel.
    last_outage: Time,
    /// Those that the queries have yet to be told of.
    newly_set_aside: Vec<NodeId>,
}

impl Triage {
    pub fn new() -> Self {
        let (charts, round, rounds, next_round, last_on_panel, shared, last_outage, newly_set_aside) =
            Default::default();
        Self {
            charts,
            round,
            rounds,
            next_round,
            last_on_panel,
            usual_speed_percent: 100,
            shared,
            last_outage,
            newly_set_aside,
        }
    }

    pub fn note_concern(&mut self, worker: NodeId, concern: Concern) {
        self.charts.entry(worker).or_default().note_concern(concern);
    }

    /// A task with these splits has failed on the worker for a file, or hangs there.
    pub fn note_doubted_files(&mut self, now: Time, worker: NodeId, splits: &Bytes) {
        self.charts.entry(worker).or_default().note_doubted_files(now, splits);
    }

    /// A task that failed on one worker has since succeeded on another.
    pub fn note_lone_failure(&mut self, now: Time, fleet: &mut Fleet, mishap: Mishap) {
        let Mishap { worker, at, code, is_refusal, .. } = mishap;
        if is_refusal {
            self.charts.entry(worker).or_default().contradicted = Some(now);
        }
        if self.is_singled_out(now, fleet, worker, at, 1) {
            let message = format!("tasks keep failing on it with {}, and then succeed elsewhere", code.name());
            self.set_aside(now, fleet, worker, Sickness { symptom: Symptom::Tasks, message });
        }
    }

    /// A task has succeeded on another worker, while its attempt on this one has long had nothing from the store.
    pub fn note_lone_hang(&mut self, now: Time, fleet: &mut Fleet, worker: NodeId, since: Time) {
        if self.is_singled_out(now, fleet, worker, since, FAILURES_PER_HANG) {
            let message = "tasks keep hanging on it, and then succeed elsewhere".to_owned();
            self.set_aside(now, fleet, worker, Sickness { symptom: Symptom::Tasks, message });
        }
    }

    /// An attempt was ended while it hung. Returns whether another had been before it `started`, with no scan since.
    pub fn note_short_hang(&mut self, now: Time, worker: NodeId, started: Time) -> bool {
        *self.charts.entry(worker).or_default().first_short_hang.get_or_insert(now) <= started
    }

    /// The worker has finished a task that read a table from the store.
    pub fn note_scan(&mut self, worker: NodeId) {
        self.charts.entry(worker).and_modify(|chart| chart.first_short_hang = None);
    }

    fn is_singled_out(&mut self, now: Time, fleet: &Fleet, worker: NodeId, failed: Time, weight: u32) -> bool {
        if !fleet.is_active(worker) {
            return false;
        }
        let chart = self.charts.entry(worker).or_default();
        chart.note_lone_failure(now, failed, weight);
        let own = chart.lone_failures(now);
        // Several may have the same illness. But if most have, tasks just fail now and then everywhere.
        let others =
            self.charts.iter().filter(|(other, _)| **other != worker).map(|(_, chart)| chart.lone_failures(now));
        let (alike, rest): (Vec<_>, Vec<_>) = others.partition(|&failures| failures >= LONE_FAILURES);
        let are_few = 2 * (alike.len() + 1) <= fleet.placement.workers();
        let usual = rest.iter().chain(alike.iter().filter(|_| !are_few)).sum::<u32>();
        own >= LONE_FAILURES && own > 3 * usual
    }

    /// Whether an examination since `time` has found the worker's disk and its way to the store in order.
    pub fn has_cleared(&self, worker: NodeId, time: Time) -> bool {
        self.charts.get(&worker).is_some_and(|chart| chart.cleared >= Some(time))
    }

    pub fn has_cleared_any(&self, time: Time) -> bool {
        self.charts.values().any(|chart| chart.cleared >= Some(time))
    }

    /// Returns when a probe last failed on this worker, or the store failed everybody's.
    pub fn last_outage_for(&self, worker: NodeId) -> Time {
        self.charts.get(&worker).and_then(|chart| chart.failed_probe).unwrap_or_default().max(self.last_outage)
    }

    /// Whether one has found either of them out of order.
    pub fn has_faulted(&self, worker: NodeId, time: Time) -> bool {
        self.charts.get(&worker).is_some_and(|chart| chart.failed_probe >= Some(time))
    }

    pub fn has_examined(&self, worker: NodeId, time: Time) -> bool {
        self.has_cleared(worker, time) || self.has_faulted(worker, time)
    }

    /// Whether it may be sent a task that others were refused: it takes tasks, or has lately had its disk, the store and its peers.
    pub fn is_worth_asking(&self, fleet: &Fleet, worker: NodeId) -> bool {
        let Some((sickness, chart)) = fleet.sickness(worker).zip(self.charts.get(&worker)) else {
            return fleet.is_active(worker);
        };
        let is_cut_off = sickness.symptom == Symptom::Peers && chart.strikes > 0;
        fleet.can_examine(worker) && chart.cleared >= chart.failed_probe && !is_cut_off
    }

    /// It has done what the workers that take tasks cannot, so it is taken back if it is set aside.
    pub fn note_needed(&mut self, fleet: &mut Fleet, counters: &mut Counters, worker: NodeId) {
        if let Some(chart) = self.charts.get_mut(&worker).filter(|_| fleet.sickness(worker).is_some()) {
            counters.count(Event::WorkerTakenBack);
            chart.strikes = 0;
            fleet.set_sickness(worker, None);
        }
    }

    /// Whether workers have lately differed in which files they may use.
    pub fn workers_disagree(&self, now: Time) -> bool {
        self.charts.keys().any(|&worker| self.was_contradicted(now, worker))
    }

    pub fn was_contradicted(&self, now: Time, worker: NodeId) -> bool {
        self.charts.get(&worker).and_then(|chart| chart.contradicted).is_some_and(|at| now - at < DISAGREEMENT_MEMORY)
    }

    pub fn shared_faults(&self) -> Vec<Sickness> {
        self.shared.values().map(|(sickness, _)| sickness.clone()).collect()
    }

    pub fn handle_findings(&mut self, worker: NodeId, findings: Findings) {
        if let Some(round) = self.round.as_mut().filter(|_| findings.round == self.rounds)
            && round.awaited.remove(&worker)
        {
            round.findings.insert(worker, findings);
        }
    }

    /// Returns the workers that have been set aside since the last call.
    pub fn handle_tick(&mut self, now: Time, fleet: &mut Fleet, counters: &mut Counters) -> Vec<NodeId> {
        let is_over = |round: &mut Round| {
            now - round.began >= LONGEST_ROUND || round.awaited.iter().all(|&worker| !fleet.can_examine(worker))
        };
        if let Some(round) = self.round.take_if(is_over) {
            self.conclude(now, fleet, counters, &round);
            self.next_round = now + BETWEEN_ROUNDS;
        }
        if self.round.is_none() && now >= self.next_round {
            self.charts.retain(|&worker, _| !fleet.is_gone(worker));
            self.shared.retain(|_, (_, found)| now - *found < SHOWN_FOR);
            self.next_round = now + BETWEEN_ROUNDS;
            self.begin_round(now, fleet);
        }
        // A sick worker is better than none, and with nobody to compare it to, its fault is everybody's.
        if fleet.placement.workers() == 0 {
            self.charts.keys().for_each(|&worker| fleet.set_sickness(worker, None));
        }
        self.newly_set_aside.iter().for_each(|_| counters.count(Event::WorkerSetAside));
        std::mem::take(&mut self.newly_set_aside)
    }

    fn begin_round(&mut self, now: Time, fleet: &mut Fleet) {
        let is_set_aside = |worker| fleet.sickness(worker).is_some();
        let charts = self.charts.iter().filter(|(worker, _)| fleet.can_examine(**worker));
        let mut patients: Vec<_> =
            charts.filter_map(|(&worker, chart)| Some((chart.urgency(now, is_set_aside(worker))?, worker))).collect();
        if patients.is_empty() {
            return;
        }
        patients.sort_unstable();
        let patients: Vec<_> = patients.iter().take(MOST_PATIENTS).map(|(_, id)| (*id, &self.charts[id])).collect();
        let panel = fleet.active_after(self.last_on_panel, PANEL);
        self.last_on_panel = panel.last().copied();
        let peers_of = |chart: &Chart| {
            let present = chart.doubted_peers.iter().copied().filter(|&peer| fleet.can_examine(peer));
            present.take(MOST_DOUBTED_PEERS).collect::<Vec<_>>()
        };
        let mut awaited: BTreeSet<_> = patients.iter().flat_map(|(_, chart)| peers_of(chart)).collect();
        let doubts_peers = !awaited.is_empty();
        awaited.extend(patients.iter().map(|(worker, _)| worker).chain(&panel));
        // One that is set aside already is compared with the speed that the others had then, until it seems well.
        let compares_speed =
            patients.iter().any(|(id, it)| it.awaits_comparison || (it.doubts_speed && !is_set_aside(*id)));
        let urls = awaited.iter().filter(|_| doubts_peers).filter_map(|&id| Some((id, fleet.info(id)?.url.clone())));
        let urls: Vec<_> = urls.collect();
        let samples = self.choose_samples(fleet, &awaited);
        // Workers that lack one table may be the only ones that have another.
        if awaited.iter().any(|&id| !is_set_aside(id) && self.charts.get(&id).is_some_and(|it| it.sample.is_some())) {
            let lacks_tables = |&id: &NodeId| {
                fleet.can_examine(id) && fleet.sickness(id).is_some_and(|it| it.symptom == Symptom::Tables)
            };
            awaited.extend(self.charts.keys().copied().filter(lacks_tables).take(MOST_PATIENTS));
        }
        self.rounds += 1;
        for &worker in &awaited {
            let chart = self.charts.entry(worker).or_default();
            chart.begin_examination(now);
            let own = chart.sample.as_mut().and_then(|own| {
                let at = samples.iter().position(|it| it.splits == own.splits)?;
                own.tried = now;
                Some(at as u32)
            });
            let examination = Examination {
                round: self.rounds,
                peers: urls.iter().filter(|(peer, _)| *peer != worker).cloned().collect(),
                speed: compares_speed || chart.doubts_speed || chart.was_slow,
                samples: samples.iter().map(|sample| sample.splits.clone()).collect(),
                suspected: chart.strikes > 0,
                failed_sample: own,
            };
            fleet.send(worker, ToWorker::Examine(examination));
        }
        self.round = Some(Round {
            began: now,
            panel: panel.into_iter().collect(),
            awaited,
            findings: BTreeMap::new(),
            tries_peers: doubts_peers,
            compares_speed,
            samples,
        });
    }

    /// First those that have given a worker a strike, then those that have waited longest.
    fn choose_samples(&self, fleet: &Fleet, workers: &BTreeSet<NodeId>) -> Vec<Sample> {
        let ranked = |id: &NodeId| {
            let chart = self.charts.get(id)?;
            Some((chart.strikes == 0 || fleet.sickness(*id).is_some(), chart.sample.as_ref()?))
        };
        let mut all: Vec<_> = workers.iter().filter_map(ranked).collect();
        all.sort_by_key(|&(can_wait, sample)| (can_wait, sample.tried));
        let mut seen = BTreeSet::new();
        all.into_iter()
            .map(|(_, sample)| sample)
            .filter(|it| seen.insert(&it.splits))
            .take(MOST_SAMPLES)
            .cloned()
            .collect()
    }

    fn conclude(&mut self, now: Time, fleet: &mut Fleet, counters: &mut Counters, round: &Round) {
        let panelists: Vec<_> = round.panel.iter().filter_map(|worker| round.findings.get(worker)).collect();
        if panelists.is_empty() {
            return;
        }
        if let Some(mut speeds) = panelists.iter().map(|findings| findings.speed_percent).collect::<Option<Vec<_>>>() {
            speeds.sort_unstable();
            self.usual_speed_percent = speeds[speeds.len() / 2];
        }
        let set_aside: &BTreeSet<_> =
            &round.findings.keys().copied().filter(|&worker| fleet.sickness(worker).is_some()).collect();
        let (findings, panel, usual_speed_percent) = (&round.findings, &round.panel, self.usual_speed_percent);
        let mut verdict = Evidence { findings, panel, set_aside, usual_speed_percent }.verdict();
        self.judge_store(now, round, set_aside, &mut verdict);
        let Verdict { own, shared, cuts, failed_samples, needed } = verdict;
        failed_samples.keys().for_each(|&worker| self.charts.entry(worker).or_default().contradicted = Some(now));
        self.shared.retain(|symptom, _| !matches!(symptom, Symptom::Disk | Symptom::Store));
        for sickness in shared {
            counters.count(Event::SharedFaultFound);
            self.shared.insert(sickness.symptom, (sickness, now));
        }
        // A service that is failing now and then would sooner or later fail any one worker twice.
        let is_common = 2 * own.keys().filter(|worker| panel.contains(worker)).count() > panelists.len();
        for (&worker, Findings { disk, store, speed_percent, .. }) in findings {
            let (chart, sickness) = (self.charts.entry(worker).or_default(), own.get(&worker));
            let cut_from = cuts.iter().filter(|(one, _)| *one == worker).map(|(_, other)| *other);
            // Another symptom, or a peer's silence, can hide a cut for a round. That is no cure.
            let is_unproven = |&peer: &NodeId| {
                set_aside.contains(&worker) && fleet.is_active(peer) && !round.shows_link(worker, peer)
            };
            let unproven: Vec<_> = chart.doubted_peers.iter().copied().filter(is_unproven).collect();
            let may_be_cut_off = !unproven.is_empty();
            chart.note_findings(sickness, cut_from.chain(unproven).collect());
            match failed_samples.get(&worker).and_then(|&at| round.samples.get(at)) {
                Some(failed) => chart.sample = Some(Sample { tried: round.began, ..failed.clone() }),
                None => chart.note_no_failed_sample(round.began),
            }
            let lacks_tables = fleet.sickness(worker).is_some_and(|it| it.symptom == Symptom::Tables);
            match disk.is_none() && store.is_none() {
                true => chart.cleared = Some(round.began),
                false => chart.failed_probe = Some(now),
            }
            chart.was_slow = set_aside.contains(&worker)
                && (chart.was_slow || fleet.sickness(worker).is_some_and(|it| it.symptom == Symptom::Slow));
            let is_fast = speed_percent.is_some_and(|own| u32::from(own) * CURED_DIVISOR >= usual_speed_percent.into());
            match (sickness, set_aside.contains(&worker)) {
                (_, true) if lacks_tables && needed.contains(&worker) => self.note_needed(fleet, counters, worker),
                (Some(sickness), true) => fleet.set_sickness(worker, Some(sickness.clone())),
                (Some(sickness), false) if chart.strikes >= strikes_needed(sickness.symptom, is_common) => {
                    self.set_aside(now, fleet, worker, sickness.clone());
                }
                (None, true) if chart.was_slow && !(round.compares_speed && is_fast) => {
                    chart.awaits_comparison = !round.compares_speed && chart.has_rested(now);
                }
                (None, true) if chart.has_rested(now) && !may_be_cut_off && chart.sample.is_none() => {
                    counters.count(Event::WorkerTakenBack);
                    chart.was_slow = false;
                    fleet.set_sickness(worker, None);
                }
                _ => {}
            }
        }
    }

    /// Notes an outage. If the store is erratic, takes the blame for it off the workers that take tasks.
    fn judge_store(&mut self, now: Time, round: &Round, set_aside: &BTreeSet<NodeId>, verdict: &mut Verdict) {
        if verdict.shared.iter().any(|sickness| sickness.symptom == Symptom::Store) {
            self.last_outage = now;
        }
        for (worker, Findings { store, tables, .. }) in round.findings.iter().filter(|(it, _)| !set_aside.contains(it))
        {
            let reads_all = !tables.is_empty() && tables.iter().all(|it| *it == Reading::Done);
            let chart = self.charts.entry(*worker).or_default();
            chart.note_answer(now, Symptom::Store, store.is_some(), store.is_none());
            chart.note_answer(now, Symptom::Tables, verdict.failed_samples.contains_key(worker), reads_all);
        }
        let witnesses = self.charts.values().filter(|it| it.answered_again.is_some_and(|at| now - at < ERRATIC_MEMORY));
        let is_by_chance = |worker: &NodeId, sickness: &mut Sickness| {
            matches!(sickness.symptom, Symptom::Store | Symptom::Tables) && !set_aside.contains(worker)
        };
        if witnesses.count() >= ERRATIC_WITNESSES && verdict.own.extract_if(.., is_by_chance).count() > 0 {
            let message = "the store answers only some of the workers' requests in time".to_owned();
            verdict.shared.push(Sickness { symptom: Symptom::Store, message });
        }
    }

    fn set_aside(&mut self, now: Time, fleet: &mut Fleet, worker: NodeId, sickness: Sickness) {
        if fleet.is_active(worker) && fleet.placement.workers() > 1 {
            self.charts.entry(worker).or_default().begin_rest(now);
            fleet.set_sickness(worker, Some(sickness));
            self.newly_set_aside.push(worker);
        }
    }
}

fn strikes_needed(symptom: Symptom, is_common: bool) -> u8 {
    match symptom {
        _ if is_common => 5,
        // Its rounds are short, and a neighbour's burst is soon over.
        Symptom::Slow => 3,
        _ => 2,
    }
}
