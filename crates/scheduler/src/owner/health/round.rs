//! One round of examinations: which workers take part, and what each is asked to probe.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use holdfast_protocol::{Examination, Findings, LinkRates, NodeId, ToWorker};

use super::record::{Sample, SpeedCheck};
use super::slowness::needs_comparison;
use crate::Time;
use crate::owner::fleet::Fleet;

const PANEL: usize = 7;
/// The limits of one round. The other workers, peers and samples wait for a later one.
const MOST_DOUBTED: usize = 32;
const MOST_PEERS_OF_EACH: usize = 2;
const MOST_SAMPLES: usize = 4;
/// A link is probed against so many panelists at once, so that a slow one among them does not matter.
const LINK_PARTNERS: usize = 2;
/// A worker whose readers get this share of the usual rate has no slow link to them.
const SERVES_WELL: f64 = 0.5;
/// Probes give up sooner.
const LONGEST_ROUND: Duration = Duration::from_secs(3);

#[derive(Debug)]
pub struct Round {
    pub began: Time,
    /// The workers that have given cause.
    pub doubted: BTreeSet<NodeId>,
    /// Workers that take tasks, chosen without regard to their health.
    pub panel: BTreeSet<NodeId>,
    awaited: BTreeSet<NodeId>,
    pub findings: BTreeMap<NodeId, Findings>,
    /// The rates that the probes got, without the traffic beside them.
    pub probes: BTreeMap<NodeId, LinkRates>,
    /// The workers whose cores are not probed since their work has shown them to be well, with the CPU percent that it got.
    shown_by_work: BTreeMap<NodeId, u8>,
    tries_peers: bool,
    pub compares_speed: bool,
    /// All workers are known to be short of CPU time, so no panel need show that again.
    pub is_crowded: bool,
    pub samples: Vec<Sample>,
}

impl Round {
    /// Sends out the examinations, if any worker needs one. The panel follows `last_on_panel`.
    /// `was_crowded` says that a recent panel got little CPU time.
    pub fn begin(
        now: Time,
        number: u64,
        fleet: &mut Fleet,
        last_on_panel: &mut Option<NodeId>,
        was_crowded: bool,
    ) -> Option<Self> {
        let due = fleet.healths().filter_map(|(worker, health)| Some((health.urgency(now)?, worker)));
        let due: BTreeSet<_> = due.filter(|&(_, worker)| fleet.can_examine(worker)).collect();
        due.first()?;
        let doubted: BTreeSet<_> = due.iter().take(MOST_DOUBTED).map(|&(_, worker)| worker).collect();
        let panel = fleet.active_after(*last_on_panel, PANEL);
        *last_on_panel = panel.last().copied();
        let peers_of = |&worker: &NodeId| {
            let peers = fleet.health(worker).doubted_peers.iter().copied();
            peers.filter(|&peer| fleet.can_examine(peer)).take(MOST_PEERS_OF_EACH)
        };
        let mut awaited: BTreeSet<_> = doubted.iter().flat_map(peers_of).collect();
        let tries_peers = !awaited.is_empty();
        awaited.extend(doubted.iter().chain(&panel));
        let compares_speed = doubted.iter().any(|&it| fleet.health(it).speed_check == SpeedCheck::Compared);
        let with_url = |&id: &NodeId| Some((id, fleet.info(id)?.url.clone()));
        let peers: Vec<_> = awaited.iter().filter(|_| tries_peers).filter_map(with_url).collect();
        let partners: Vec<_> = panel.iter().filter_map(with_url).collect();
        let samples = choose_samples(fleet, &awaited);
        let (mut shown_by_work, seems_crowded) = (BTreeMap::new(), needs_comparison(fleet.usual_cpu_percent()));
        for (turn, &worker) in awaited.iter().enumerate() {
            let lacks_cpu = fleet.lacks_cpu(worker);
            let health = fleet.health_mut(worker).expect("it can be examined");
            let check = health.begin_examination(now);
            let check = if compares_speed { SpeedCheck::Compared } else { check };
            let shown = health.cores_shown_well(lacks_cpu, seems_crowded).filter(|_| check == SpeedCheck::Alone);
            shown_by_work.extend(shown.map(|percent| (worker, percent)));
            let failed_sample = health.samples.front_mut().and_then(|own| {
                let at = samples.iter().position(|it| it.splits == own.splits)?;
                own.tried = now;
                Some(at as u32)
            });
            let (before, after) = partners.split_at(turn % partners.len().max(1));
            let partners = after.iter().chain(before).filter(|(id, _)| *id != worker && check != SpeedCheck::None);
            let mut link_partners: Vec<_> = partners.take(LINK_PARTNERS).cloned().collect();
            // With one partner, either end may be the slow one.
            if link_partners.len() < LINK_PARTNERS {
                link_partners.clear();
            }
            let examination = Examination {
                round: number,
                peers: peers.iter().filter(|(peer, _)| *peer != worker).cloned().collect(),
                speed: check != SpeedCheck::None && shown.is_none(),
                link_partners,
                samples: samples.iter().map(|sample| sample.splits.clone()).collect(),
                suspected: health.strikes > 0,
                failed_sample,
            };
            fleet.send(worker, ToWorker::Examine(examination));
        }
        let (panel, findings) = (panel.into_iter().collect(), BTreeMap::new());
        Some(Self {
            began: now,
            doubted,
            panel,
            awaited,
            findings,
            probes: BTreeMap::new(),
            shown_by_work,
            tries_peers,
            compares_speed,
            is_crowded: was_crowded && seems_crowded,
            samples,
        })
    }

    /// A probe of a link gets only what the worker's other traffic leaves, so that is added to it.
    pub fn note_findings(&mut self, fleet: &Fleet, worker: NodeId, mut findings: Findings) {
        findings.speed_percent = findings.speed_percent.or(self.shown_by_work.get(&worker).copied());
        if let Some(link) = &mut findings.link {
            let (traffic, store) = (fleet.health(worker).gauges.traffic(), fleet.store_bytes_per_s(worker));
            self.probes.insert(worker, *link);
            link.sending += traffic.sending + store;
            link.receiving += traffic.receiving + store;
            // Uploads and busy partners also hold a probe back. A worker sends slowly only if its readers have found so too.
            if !self.panel.contains(&worker) && fleet.speed(worker).sending >= SERVES_WELL {
                link.sending = u64::MAX;
            }
        }
        self.findings.extend(self.awaited.remove(&worker).then_some((worker, findings)));
    }

    pub fn is_over(&self, now: Time, fleet: &Fleet) -> bool {
        now - self.began >= LONGEST_ROUND || self.awaited.iter().all(|&worker| !fleet.can_examine(worker))
    }

    /// Whether the panel has enough other workers to tell this one's link from theirs.
    pub fn can_judge_link(&self, worker: NodeId) -> bool {
        self.panel.iter().filter(|&&it| it != worker).count() >= LINK_PARTNERS
    }

    /// Whether the two have reached each other.
    pub fn shows_link(&self, one: NodeId, other: NodeId) -> bool {
        let reaches = |from, to| self.findings.get(&from).is_some_and(|it| !it.unreachable.contains(&to));
        self.tries_peers && reaches(one, other) && reaches(other, one)
    }
}

/// First those that have given a worker a strike, then those that have waited longest.
fn choose_samples(fleet: &Fleet, workers: &BTreeSet<NodeId>) -> Vec<Sample> {
    let healths = workers.iter().map(|&id| fleet.health(id));
    let mut all: Vec<_> =
        healths.filter_map(|it| Some((it.strikes == 0 || it.sickness.is_some(), it.samples.front()?))).collect();
    all.sort_by_key(|&(can_wait, sample)| (can_wait, sample.tried));
    let mut seen = BTreeSet::new();
    all.into_iter().map(|(_, sample)| sample).filter(|it| seen.insert(&it.splits)).take(MOST_SAMPLES).cloned().collect()
}
