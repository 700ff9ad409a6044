//! Obeying coordinators: for each query, only the one with the highest epoch that this worker has seen.

use holdfast_protocol::{Epoch, Hold, Holding, NodeId, QueryId, StageId, ToCoordinator, ToWorker, codec};

use super::local_query::{ENDED, LocalQuery};
use super::{Action, Worker};
use crate::{Event, Sabotage};

impl Worker {
    pub(super) fn obey(&mut self, from: NodeId, message: ToWorker) {
        match message {
            ToWorker::Welcome { expelled: false } => {}
            ToWorker::Welcome { expelled: true } => self.drop_queries_of(from),
            ToWorker::Heartbeat { upload_bytes_per_s, risk, workers } => {
                self.saver.set_rate(upload_bytes_per_s);
                self.note_fleet(from, risk, workers);
            }
            ToWorker::Examine(examination) => self.examine(from, examination),
            ToWorker::AskInventory { round, queries } => self.send_inventory(from, round, queries),
            ToWorker::End { query } => {
                self.forget(&query);
                self.queries.remove(&query);
                self.ended.insert(query, self.now);
            }
            ToWorker::Disown { query } => {
                if let Some(local) = self.queries.get_mut(&query).filter(|local| local.owner == from) {
                    local.orphaned_since.get_or_insert(self.now);
                }
            }
            ToWorker::Launch { query, epoch, launch } => {
                self.if_owner(from, query, epoch, |worker, query| worker.enqueue(query, launch));
            }
            ToWorker::ReadAhead { query, epoch, context, scans } => self.if_owner(from, query, epoch, |it, query| {
                it.actions.extend(it.drain.is_none().then_some(Action::ReadAhead { query, context, scans }));
            }),
            ToWorker::Moved { query, epoch, affinity } => {
                self.if_owner(from, query, epoch, |it, query| it.actions.push(Action::Moved { query, affinity }));
            }
            ToWorker::Demote { query, epoch } => self.if_owner(from, query, epoch, Self::demote),
            ToWorker::Allow { query, epoch, attempt, result_bytes } => {
                self.if_owner(from, query, epoch, |it, query| {
                    it.actions.push(Action::Allow { query, attempt, result_bytes })
                });
            }
            ToWorker::Locations { query, epoch, locations } => {
                self.if_owner(from, query, epoch, |it, query| it.actions.push(Action::Locations { query, locations }));
            }
            ToWorker::FetchLocations { query, epoch, list } => {
                self.if_owner(from, query, epoch, |it, query| it.actions.push(Action::FetchLocations { query, list }));
            }
            ToWorker::Discard { query, epoch, attempts } => self.if_owner(from, query, epoch, |worker, query| {
                attempts.into_iter().for_each(|attempt| worker.discard(&query, attempt));
            }),
            ToWorker::Save { query, epoch, outputs } => {
                self.if_owner(from, query, epoch, |worker, query| worker.request_saves(&query, outputs));
            }
            ToWorker::SaveAgain { query, epoch, output } => {
                self.if_owner(from, query, epoch, |worker, query| worker.save_again(&query, output));
            }
            ToWorker::Restore { query, epoch, outputs, partitions } => {
                self.if_owner(from, query, epoch, |worker, query| worker.restore(query, outputs, partitions));
            }
            ToWorker::Hold { query, epoch, stage, hold } => {
                self.if_owner(from, query, epoch, |worker, query| worker.hold(query, stage, hold));
            }
        }
    }

    fn if_owner(&mut self, from: NodeId, query: QueryId, epoch: Epoch, act: impl FnOnce(&mut Self, QueryId)) {
        if let Some(local) = self.recognize(from, &query, epoch) {
            local.orphaned_since = None;
            act(self, query);
        }
    }

    /// The fence. Returns the query if `from` may speak for it, and otherwise tells `from` that it may not.
    fn recognize(&mut self, from: NodeId, query: &QueryId, epoch: Epoch) -> Option<&mut LocalQuery> {
        let known = match self.ended.contains_key(query) {
            true => ENDED,
            false => self.queries.get(query).map_or(epoch, |local| local.epoch),
        };
        if epoch < known && !Sabotage::Fencing.is_on(self.settings.sabotage) {
            self.counters.count(Event::StaleEpochRefused);
            self.send(from, ToCoordinator::Fenced { query: query.clone(), epoch: known });
            return None;
        }
        // An owner that is cut off from the ledger would otherwise keep its slots reserved for as long as that lasts.
        if let Some(deposed) = self.queries.get(query).map(|local| local.owner).filter(|&owner| owner != from) {
            self.send(deposed, ToCoordinator::Fenced { query: query.clone(), epoch });
        }
        let local = self.queries.entry(query.clone()).or_insert_with(|| LocalQuery::new(from, epoch, self.now));
        (local.owner, local.epoch) = (from, epoch);
        Some(local)
    }

    fn send_inventory(&mut self, from: NodeId, round: u64, queries: Vec<(QueryId, Epoch)>) {
        let (now, mut holdings, mut panics) = (self.now, Vec::new(), Vec::new());
        for (query, epoch) in queries {
            let Some(local) = self.recognize(from, &query, epoch) else { continue };
            local.spare.clear();
            let report = |(attempt, failure)| ToCoordinator::Failed { query: query.clone(), attempt, failure };
            panics.extend(local.panics.iter().cloned().map(report));
            // An owner tells only the workers that have something when the query ends.
            local.orphaned_since = local.is_empty().then_some(now);
            if !local.is_empty() {
                holdings.push(local.holding(&query));
            }
        }
        self.saver.review();
        let mut parts = cut_into_parts(holdings, self.settings.inventory_part_bytes);
        let holdings = parts.pop().unwrap_or_default();
        parts.into_iter().for_each(|part| self.send(from, ToCoordinator::InventoryPart(part)));
        panics.into_iter().for_each(|report| self.send(from, report));
        self.send(from, ToCoordinator::Inventory { round, holdings });
    }

    fn hold(&mut self, query: QueryId, stage: StageId, hold: Hold) {
        let Some(local) = self.queries.get_mut(&query) else { return };
        self.saver.review();
        match hold {
            Hold::Needed => drop(local.spare.remove(&stage)),
            Hold::Spare => {
                local.spare.insert(stage);
                self.actions.push(Action::Cool { query, stage });
            }
            Hold::Released => {
                let outputs: Vec<_> = local.outputs.keys().filter(|id| id.task.stage == stage).copied().collect();
                outputs.into_iter().for_each(|output| self.discard(&query, output));
            }
        }
    }

    /// The coordinator has declared this worker dead, and counts on nothing that it had.
    fn drop_queries_of(&mut self, owner: NodeId) {
        let queries: Vec<_> =
            self.queries.iter().filter(|(_, it)| it.owner == owner).map(|(id, _)| id.clone()).collect();
        let is_stubborn = Sabotage::Winner.is_on(self.settings.sabotage);
        queries.iter().for_each(|query| if is_stubborn { self.report_again(query) } else { self.forget(query) });
    }

    /// What would happen without the winner rule. Reports made without a link were dropped, and nobody asks a worker
    /// that was declared dead for an inventory.
    fn report_again(&mut self, query: &QueryId) {
        for output in self.queries[query].holding(query).outputs {
            self.report(query, |query| ToCoordinator::Finished { query, output: Box::new(output) });
        }
    }

    /// Drops all but the fence.
    pub(super) fn forget(&mut self, query: &QueryId) {
        let Some(local) = self.queries.get_mut(query) else { return };
        let before = std::mem::replace(local, LocalQuery::new(local.owner, local.epoch, self.now));
        before.jobs.iter().for_each(|(&id, job)| self.queue.remove(query, id, job));
        self.saver.forget(query, None);
        self.actions.push(Action::Forget { query: query.clone() });
    }
}

/// Only the outputs count, since a worker has few attempts. A part passes `most_bytes` by one of them at most.
fn cut_into_parts(holdings: Vec<Holding>, most_bytes: usize) -> Vec<Vec<Holding>> {
    let (mut parts, mut part, mut bytes) = (Vec::new(), Vec::new(), 0);
    for Holding { query, running, outputs } in holdings {
        let mut holding = Holding { query: query.clone(), running, outputs: Vec::new() };
        for output in outputs {
            if bytes >= most_bytes {
                part.push(holding);
                parts.push(std::mem::take(&mut part));
                (holding, bytes) = (Holding { query: query.clone(), running: Vec::new(), outputs: Vec::new() }, 0);
            }
            bytes += codec::encode(&output).len();
            holding.outputs.push(output);
        }
        part.push(holding);
    }
    parts.push(part);
    parts
}
