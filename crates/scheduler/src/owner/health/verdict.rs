//! What one round of examinations shows: who has a symptom that others do not, and which symptoms all have.

use std::collections::{BTreeMap, BTreeSet};

use holdfast_protocol::{Findings, NodeId, Reading, Sickness, Symptom};

#[derive(Debug, Default, PartialEq, Eq)]
pub struct Verdict {
    pub own: BTreeMap<NodeId, Sickness>,
    pub shared: Vec<Sickness>,
    /// Each pair is there in both orders.
    pub cuts: BTreeSet<(NodeId, NodeId)>,
    /// For each worker that cannot read a sample which one of the panel can, the first such.
    pub failed_samples: BTreeMap<NodeId, usize>,
}

/// The answers of one round. Whoever did not answer is left to the heartbeats, and counts for nothing here.
pub struct Evidence<'a> {
    pub findings: &'a BTreeMap<NodeId, Findings>,
    /// Workers that take tasks, chosen without regard to their health.
    pub panel: &'a BTreeSet<NodeId>,
    pub set_aside: &'a BTreeSet<NodeId>,
    /// The workers whose cores or links are slow.
    pub slow: BTreeMap<NodeId, Sickness>,
}

impl Evidence<'_> {
    /// A worker with several symptoms is given the one that could cause the others.
    pub fn verdict(&self) -> Verdict {
        let mut verdict = Verdict::default();
        let with = |symptom| self.slow.clone().into_iter().filter(move |(_, it)| it.symptom == symptom);
        verdict.own.extend(with(Symptom::Slow));
        self.judge_probe(&mut verdict, Symptom::Disk, |findings| findings.disk.as_ref());
        self.judge_probe(&mut verdict, Symptom::Store, |findings| findings.store.as_ref());
        self.judge_tables(&mut verdict);
        self.judge_peers(&mut verdict);
        verdict.own = with(Symptom::Link).chain(verdict.own).collect();
        verdict
    }

    fn panelists(&self) -> impl Iterator<Item = &Findings> {
        self.panel.iter().filter_map(|worker| self.findings.get(worker))
    }

    fn judge_probe(&self, verdict: &mut Verdict, symptom: Symptom, fault: fn(&Findings) -> Option<&String>) {
        let sickness = |message: &String| Sickness { symptom, message: message.clone() };
        let is_shared = self.panelists().all(|findings| fault(findings).is_some());
        if is_shared {
            verdict.shared.extend(self.panelists().find_map(fault).map(sickness));
        }
        for (&worker, findings) in self.findings {
            if let Some(message) = fault(findings).filter(|_| !is_shared || self.set_aside.contains(&worker)) {
                verdict.own.entry(worker).or_insert_with(|| sickness(message));
            }
        }
    }

    /// Files that nobody can read are their query's trouble, and no fault of the fleet.
    fn judge_tables(&self, verdict: &mut Verdict) {
        for (&worker, findings) in self.findings {
            for (sample, reading) in findings.tables.iter().enumerate() {
                if let Reading::Failed(message) = reading
                    && self.panelists().any(|it| it.tables.get(sample) == Some(&Reading::Done))
                {
                    verdict.failed_samples.entry(worker).or_insert(sample);
                    let sickness = Sickness { symptom: Symptom::Tables, message: message.clone() };
                    verdict.own.entry(worker).or_insert(sickness);
                }
            }
        }
    }

    /// Blames the fewest workers that it can find without which all the others reach each other.
    fn judge_peers(&self, verdict: &mut Verdict) {
        for (&worker, findings) in self.findings {
            let is_sound = |peer: &NodeId| self.findings.contains_key(peer) && !verdict.own.contains_key(peer);
            for &peer in findings.unreachable.iter().filter(|peer| is_sound(peer) && is_sound(&worker)) {
                verdict.cuts.extend([(worker, peer), (peer, worker)]);
            }
        }
        let (mut cuts, mut blamed) = (verdict.cuts.clone(), BTreeMap::new());
        cuts.retain(|(a, b)| !(self.set_aside.contains(a) && self.set_aside.contains(b)));
        let count = |cuts: &BTreeSet<(NodeId, NodeId)>, worker| cuts.iter().filter(|(a, _)| *a == worker).count();
        while let Some(worker) = (cuts.iter().map(|(worker, _)| *worker))
            .max_by_key(|&worker| (self.set_aside.contains(&worker), count(&cuts, worker)))
        {
            blamed.insert(worker, count(&cuts, worker));
            cuts.retain(|&(a, b)| a != worker && b != worker);
        }
        let on_panel = blamed.keys().filter(|worker| self.panel.contains(worker)).count();
        if on_panel > 0 && 2 * on_panel >= self.panelists().count() {
            let message = "many of the workers cannot reach each other".to_owned();
            verdict.shared.push(Sickness { symptom: Symptom::Peers, message });
            blamed.retain(|worker, _| self.set_aside.contains(worker));
        }
        for (worker, peers) in blamed {
            let message = format!("it is cut off from {peers} of the {} workers tried", self.findings.len() - 1);
            verdict.own.insert(worker, Sickness { symptom: Symptom::Peers, message });
        }
    }
}

#[cfg(test)]
mod tests {
    use holdfast_protocol::Role;

    use super::*;

    /// Of four workers: the numbers of those that are blamed, and the symptoms that all share.
    fn judge(findings: impl Fn(u64) -> Findings) -> (Vec<u64>, Vec<Symptom>) {
        let findings: BTreeMap<_, _> = (0..4).map(|number| (id(number), findings(number))).collect();
        let (panel, set_aside) = (&findings.keys().copied().collect(), &BTreeSet::new());
        let verdict = Evidence { findings: &findings, panel, set_aside, slow: BTreeMap::new() }.verdict();
        (verdict.own.keys().map(|id| id.number()).collect(), verdict.shared.iter().map(|it| it.symptom).collect())
    }

    fn id(number: u64) -> NodeId {
        NodeId::new(Role::Worker, number)
    }

    #[test]
    fn a_probe_blames_a_worker_only_if_another_passes_it() {
        let refused = |below| move |n| Findings { store: (n < below).then(String::new), ..Findings::default() };
        assert_eq!(judge(refused(3)), (vec![0, 1, 2], vec![]));
        assert_eq!(judge(refused(4)), (vec![], vec![Symptom::Store]));
    }

    #[test]
    fn cuts_blame_the_worker_that_they_have_in_common() {
        let cut = |is_cut: fn(u64, u64) -> bool| {
            move |n| Findings {
                unreachable: (0..5).filter(|&to| is_cut(n, to)).map(id).collect(),
                ..Findings::default()
            }
        };
        assert_eq!(judge(cut(|from, to| to == 1 && from > 1)), (vec![1], vec![]));
        assert_eq!(judge(cut(|_, to| to == 4)), (vec![], vec![]), "it has not answered");
        assert_eq!(judge(cut(|from, to| from / 2 != to / 2)), (vec![], vec![Symptom::Peers]));
    }
}
