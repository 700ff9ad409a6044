//! Whole outputs on their way to and from the store.

use holdfast_protocol::AttemptId;

use super::illness::Illness;
use super::run::RunId;
use super::worker::Event;
use crate::model::data::Execution;
use crate::model::network::Endpoint;
use crate::model::store::{Gets, Put};
use crate::moments::Moment;
use crate::world::{QueryIndex, World};

#[derive(Clone, Copy, Debug)]
pub struct Transfer {
    id: RunId,
    is_upload: bool,
    bytes: u64,
    left: u64,
}

impl World {
    pub(super) fn carry(&mut self, index: usize, transfer: Transfer) {
        let (step, host) = (self.settings.transfer_step_bytes, &mut self.workers[index].host);
        if transfer.left <= step {
            return if transfer.is_upload {
                self.end_upload(index, transfer)
            } else {
                self.end_download(index, transfer)
            };
        }
        let link = if transfer.is_upload { &mut host.sending } else { &mut host.receiving };
        let at = link.pass(self.now, step).max(self.store.carry(self.now, step));
        self.store.usage.got_bytes += if transfer.is_upload { 0 } else { step };
        self.tell_worker(index, at, Event::Carry(Transfer { left: transfer.left - step, ..transfer }));
    }

    pub(super) fn upload(&mut self, index: usize, query: QueryIndex, output: AttemptId) {
        self.reach(Moment::UploadStarted, Endpoint::Worker(index));
        let state = &mut self.queries[query];
        // Of a result task that has been reported, only the report is left to save.
        let has_rows = |it: &&Execution| it.report.as_ref().is_none_or(|report| report.pages.is_none());
        let bytes = state.executions.get(output).filter(has_rows).map_or(0, |execution| execution.bytes);
        self.carry(index, Transfer { id: (query, output), is_upload: true, bytes, left: bytes });
    }

    fn end_upload(&mut self, index: usize, Transfer { id: (query, output), bytes, left, .. }: Transfer) {
        let (sent, state) = (self.workers[index].host.sending.pass(self.now, left), &mut self.queries[query]);
        let part_bytes = holdfast_scheduler::upload_part_bytes(self.settings.memory_bytes());
        let stored =
            self.store.put(self.now, &mut self.random, &mut state.prefix, Put { bytes, left, part_bytes }).max(sent);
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
        let bytes = self.saved_bytes(index, (query, output)).unwrap_or(0);
        self.workers[index].downloads.insert((query, output));
        self.carry(index, Transfer { id: (query, output), is_upload: false, bytes, left: bytes });
    }

    /// `None` if this worker cannot get the output from the store.
    fn saved_bytes(&self, index: usize, (query, output): RunId) -> Option<u64> {
        let execution = self.queries[query].executions.get(output)?;
        (self.reaches_store(index) && execution.stored.is_some()).then_some(execution.bytes)
    }

    fn end_download(&mut self, index: usize, Transfer { id: id @ (query, output), left: bytes, .. }: Transfer) {
        let (reachable, succeeded) = (self.reaches_store(index), self.saved_bytes(index, id).is_some());
        let state = &mut self.queries[query];
        let received = self.workers[index].host.receiving.pass(self.now, bytes);
        let got =
            self.store.get(self.now, &mut self.random, &mut state.prefix, Gets { requests: 2, bytes, at_once: 1 });
        let at = if reachable { got.max(received) } else { self.now + self.random.seconds(0.01..40.0) };
        self.tell_worker(index, at, Event::Downloaded { query, output, succeeded });
    }

    pub(super) fn downloaded(&mut self, index: usize, id @ (query, output): RunId, succeeded: bool) {
        if !self.workers[index].downloads.remove(&id) {
            return;
        }
        let name = self.queries[query].id.clone();
        if succeeded {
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
