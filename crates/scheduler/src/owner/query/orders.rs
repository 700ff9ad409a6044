//! What an owner says to workers about one query, and which workers it must tell when the query ends.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use holdfast_protocol::{
    AttemptId, Epoch, Forecast, Hold, Launch, NodeId, Output, QueryContext, QueryId, StageId, ToWorker,
};

use super::exchange::{Delivery, Winner};
use super::flow::Grant;
use crate::Event;
use crate::owner::Shared;
use crate::owner::fleet::Fleet;

#[derive(Debug)]
pub(super) struct Orders {
    query: QueryId,
    epoch: Epoch,
    /// Every worker that may have something of the query.
    workers: BTreeSet<NodeId>,
}

impl Orders {
    pub fn new(query: QueryId, epoch: Epoch) -> Self {
        Self { query, epoch, workers: BTreeSet::new() }
    }

    pub fn query(&self) -> &QueryId {
        &self.query
    }

    pub fn epoch(&self) -> Epoch {
        self.epoch
    }

    pub fn workers(&self) -> &BTreeSet<NodeId> {
        &self.workers
    }

    /// The worker has something that this owner did not give it.
    pub fn add_worker(&mut self, worker: NodeId) {
        self.workers.insert(worker);
    }

    pub fn forget_worker(&mut self, worker: NodeId) {
        self.workers.remove(&worker);
    }

    pub fn launch(&mut self, fleet: &mut Fleet, worker: NodeId, launch: Launch) {
        self.workers.insert(worker);
        fleet.send(worker, ToWorker::Launch { query: self.query.clone(), epoch: self.epoch, launch });
    }

    pub fn read_ahead(
        &mut self,
        fleet: &mut Fleet,
        worker: NodeId,
        context: Arc<QueryContext>,
        mut scans: Vec<Forecast>,
    ) {
        for task in scans.iter_mut().flat_map(|scan| &mut scan.tasks) {
            task.cache_peers = fleet.cache_peers(task.affinity, worker);
        }
        self.workers.insert(worker);
        fleet.send(worker, ToWorker::ReadAhead { query: self.query.clone(), epoch: self.epoch, context, scans });
    }

    pub fn moved(&self, fleet: &mut Fleet, worker: NodeId, affinity: u64) {
        if self.workers.contains(&worker) {
            fleet.send(worker, ToWorker::Moved { query: self.query.clone(), epoch: self.epoch, affinity });
        }
    }

    pub fn restore(&mut self, fleet: &mut Fleet, worker: NodeId, outputs: Vec<Output>, partitions: u32) {
        self.workers.insert(worker);
        fleet.send(worker, ToWorker::Restore { query: self.query.clone(), epoch: self.epoch, outputs, partitions });
    }

    pub fn locate(&self, shared: &mut Shared, deliveries: Vec<(NodeId, Delivery)>) {
        for (worker, delivery) in deliveries {
            let (query, epoch) = (self.query.clone(), self.epoch);
            let order = match delivery {
                Delivery::Direct(locations) => ToWorker::Locations { query, epoch, locations },
                Delivery::Relayed(list) => {
                    shared.counters.count(Event::ListRelayed);
                    ToWorker::FetchLocations { query, epoch, list }
                }
            };
            shared.fleet.send(worker, order);
        }
    }

    pub fn hold(&self, fleet: &mut Fleet, worker: NodeId, stage: StageId, hold: Hold) {
        fleet.send(worker, ToWorker::Hold { query: self.query.clone(), epoch: self.epoch, stage, hold });
    }

    pub fn save<'a>(&self, fleet: &mut Fleet, winners: impl IntoIterator<Item = &'a Winner>) {
        for (holder, outputs) in by_holder(winners.into_iter().filter(|winner| !winner.is_saved())) {
            fleet.send(holder, ToWorker::Save { query: self.query.clone(), epoch: self.epoch, outputs });
        }
    }

    pub fn save_again(&self, fleet: &mut Fleet, holder: NodeId, output: AttemptId) {
        fleet.send(holder, ToWorker::SaveAgain { query: self.query.clone(), epoch: self.epoch, output });
    }

    pub fn demote(&self, fleet: &mut Fleet, worker: NodeId) {
        fleet.send(worker, ToWorker::Demote { query: self.query.clone(), epoch: self.epoch });
    }

    pub fn allow(&self, fleet: &mut Fleet, grants: Vec<Grant>) {
        for (attempt, worker, result_bytes) in grants {
            fleet.send(worker, ToWorker::Allow { query: self.query.clone(), epoch: self.epoch, attempt, result_bytes });
        }
    }

    pub fn discard(&self, fleet: &mut Fleet, worker: NodeId, attempts: Vec<AttemptId>) {
        fleet.discard(worker, &self.query, self.epoch, attempts);
    }

    pub fn discard_copies(&self, fleet: &mut Fleet, winner: &Winner) {
        winner.copies().for_each(|worker| self.discard(fleet, worker, vec![winner.id()]));
    }

    pub fn discard_all(&self, fleet: &mut Fleet, winners: &[Winner]) {
        by_holder(winners.iter()).into_iter().for_each(|(holder, outputs)| self.discard(fleet, holder, outputs));
    }

    pub fn end(&self, fleet: &mut Fleet) {
        self.workers.iter().for_each(|&worker| fleet.send(worker, ToWorker::End { query: self.query.clone() }));
    }

    pub fn disown(&self, fleet: &mut Fleet) {
        self.workers.iter().for_each(|&worker| fleet.send(worker, ToWorker::Disown { query: self.query.clone() }));
    }
}

fn by_holder<'a>(winners: impl Iterator<Item = &'a Winner>) -> BTreeMap<NodeId, Vec<AttemptId>> {
    let mut outputs = BTreeMap::<_, Vec<_>>::new();
    for winner in winners {
        for holder in winner.copies() {
            outputs.entry(holder).or_default().push(winner.id());
        }
    }
    outputs
}
