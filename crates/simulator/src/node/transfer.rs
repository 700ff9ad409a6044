//! Whole outputs on their way to and from the store.

use holdfast_protocol::AttemptId;

use super::illness::Illness;
use super::run::RunId;
use super::worker::Event;
use crate::model::data::Execution;
use crate::model::network::Endpoint;
use crate::model::store::Gets;
use crate::moments::Moment;
use crate::world::{QueryIndex, World};

impl World {
    pub(super) fn upload(&mut self, index: usize, query: QueryIndex, output: AttemptId) {
        self.reach(Moment::UploadStarted, Endpoint::Worker(index));
        let state = &mut self.queries[query];
        // Of a result task that has been reported, only the report is left to save.
        let has_rows = |it: &&Execution| it.report.as_ref().is_none_or(|report| report.pages.is_none());
        let bytes = state.executions.get(output).filter(has_rows).map_or(0, |execution| execution.bytes);
        let sent = self.workers[index].host.sending.pass(self.now, bytes);
        let part_bytes = holdfast_scheduler::upload_part_bytes(self.settings.memory_bytes());
        let stored = self.store.put(self.now, &mut self.random, &mut state.prefix, bytes, part_bytes).max(sent);
        let succeeded = self.reaches_store(index);
        let at = if succeeded { stored } else { self.now + self.random.seconds(0.01..20.0) };
        self.tell_worker(index, at, Event::Uploaded { query, output, succeeded });
    }

    pub(super) fn uploaded(&mut self, index: usize, query: QueryIndex, output: AttemptId, succeeded: bool) {
        self.reach(Moment::Uploaded, Endpoint::Worker(index));
        // A real worker breaks off the upload of what it discards. The machine is still told, as it can be in a race.
        let (node, state) = (&self.workers[index], &mut self.queries[query]);
        let went_on = node.runs.contains_key(&(query, output)) || node.outputs.contains(&(query, output));
        if let Some(execution) = state.executions.get_mut(output).filter(|_| succeeded && went_on) {
            execution.stored = Some(self.now);
            execution.report_stored = execution.report.is_some();
        }
        let id = state.id.clone();
        match (self.workers[index].runs.contains_key(&(query, output)), succeeded) {
            (true, _) => self.conclude_run(index, (query, output), succeeded),
            (false, true) => self.feed(index, |machine, now| machine.handle_saved(now, &id, output)),
            (false, false) => self.feed(index, |machine, now| machine.handle_save_failed(now, &id, output)),
        }
    }

    pub(super) fn download(&mut self, index: usize, query: QueryIndex, output: AttemptId) {
        let (reachable, state) = (self.reaches_store(index), &mut self.queries[query]);
        let stored = state.executions.get(output).filter(|execution| reachable && execution.stored.is_some());
        let (succeeded, bytes) = (stored.is_some(), stored.map_or(0, |execution| execution.bytes));
        let received = self.workers[index].host.receiving.pass(self.now, bytes);
        let got =
            self.store.get(self.now, &mut self.random, &mut state.prefix, Gets { requests: 2, bytes, at_once: 1 });
        let at = if reachable { got.max(received) } else { self.now + self.random.seconds(0.01..40.0) };
        self.workers[index].downloads.insert((query, output));
        self.tell_worker(index, at, Event::Downloaded { query, output, succeeded });
    }

    pub(super) fn copy(&mut self, index: usize, query: QueryIndex, output: AttemptId, from: usize) {
        let execution = self.queries[query].executions.get_mut(output).expect("it has run");
        let bytes = execution.bytes;
        let received = self.workers[index].host.receiving.pass(self.now, bytes);
        let at = self.workers[from].host.sending.pass(self.now, bytes).max(received);
        self.workers[index].downloads.insert((query, output));
        self.tell_worker(index, at, Event::Downloaded { query, output, succeeded: true });
    }

    pub(super) fn downloaded(&mut self, index: usize, id @ (query, output): RunId, succeeded: bool) {
        if !self.workers[index].downloads.remove(&id) {
            return;
        }
        let name = self.queries[query].id.clone();
        if succeeded && self.queries[query].executions.get(output).is_some_and(|it| it.exists() || !it.copies.is_empty()) {
            self.queries[query].executions.get_mut(output).expect("it was stored").copies.push(index);
            self.workers[index].outputs.insert(id);
            self.feed(index, |machine, now| machine.handle_restored(now, &name, output));
        } else {
            self.feed(index, |machine, now| machine.handle_restore_failed(now, &name, output));
        }
    }

    pub(super) fn reaches_store(&self, index: usize) -> bool {
        self.store.down_until <= self.now
            && !self.has(index, Illness::RefusedByStore)
            && self.network.connects(self.now, Endpoint::Worker(index), Endpoint::Store)
    }
}
