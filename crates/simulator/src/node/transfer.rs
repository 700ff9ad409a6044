//! Whole outputs on their way to and from the store.

use std::time::Duration;

use holdfast_protocol::{AttemptId, Bundled, Save};
use holdfast_scheduler::worker::RestoreFailure;

use super::illness::Illness;
use super::run::RunId;
use super::worker::Event;
use crate::model::data::Execution;
use crate::model::network::Endpoint;
use crate::model::store::{Gets, Put};
use crate::moments::Moment;
use crate::random::mix;
use crate::world::{QueryIndex, World};

/// As long as a real worker waits for a silent store.
const RESTORE_PATIENCE: Duration = Duration::from_secs(20);

pub type Download = Result<(), RestoreFailure>;

#[derive(Debug)]
pub struct Transfer {
    query: QueryIndex,
    cargo: Cargo,
    bytes: u64,
    left: u64,
}

#[derive(Debug)]
enum Cargo {
    /// These outputs become one object.
    Up(Vec<AttemptId>),
    /// These come with one request.
    Down(Vec<Save>),
}

impl World {
    pub(super) fn carry(&mut self, index: usize, transfer: Transfer) {
        let (step, host) = (self.settings.transfer_step_bytes, &mut self.workers[index].host);
        let Transfer { query, bytes, left, .. } = transfer;
        let passed = match transfer.cargo {
            Cargo::Up(outputs) if left <= step => return self.end_upload(index, query, outputs, bytes, left),
            Cargo::Down(saves) if left <= step => return self.end_download(index, query, &saves, left),
            Cargo::Up(_) => host.upload(self.now, step),
            Cargo::Down(_) => {
                self.store.usage.got_bytes += step;
                host.download(self.now, step)
            }
        };
        let at = passed.max(self.store.carry(self.now, step));
        self.tell_worker(index, at, Event::Carry(Transfer { left: left - step, ..transfer }));
    }

    pub(super) fn upload(&mut self, index: usize, query: QueryIndex, outputs: Vec<AttemptId>) {
        self.reach(Moment::UploadStarted, Endpoint::Worker(index));
        // Of a result task that has been reported, only the report is left to save.
        let has_rows = |it: &&Execution| it.report.as_ref().is_none_or(|report| report.pages.is_none());
        let executions = outputs.iter().filter_map(|&output| self.queries[query].executions.get(output));
        let bytes = executions.filter(has_rows).map(|execution| execution.bytes).sum();
        self.carry(index, Transfer { query, cargo: Cargo::Up(outputs), bytes, left: bytes });
    }

    fn end_upload(&mut self, index: usize, query: QueryIndex, outputs: Vec<AttemptId>, bytes: u64, left: u64) {
        let sent = self.workers[index].host.upload(self.now, left);
        let part_bytes = holdfast_scheduler::upload_part_bytes(self.settings.memory_bytes());
        let stored = self.store.put(self.now, &mut self.random, query, Put { bytes, left, part_bytes }).max(sent);
        let succeeded = self.reaches_store(index);
        let at = if succeeded { stored } else { self.now + self.random.seconds(0.01..20.0) };
        self.tell_worker(index, at, Event::Uploaded { query, outputs, succeeded });
    }

    pub(super) fn uploaded(&mut self, index: usize, query: QueryIndex, outputs: &[AttemptId], succeeded: bool) {
        self.reach(Moment::Uploaded, Endpoint::Worker(index));
        let bundle =
            (outputs.len() > 1).then(|| mix(outputs[0].attempt.epoch.0.into(), outputs[0].attempt.number.into()));
        let mut end = 0;
        let place = |&id: &AttemptId| {
            let start = end;
            end += self.queries[query].executions.get(id).map_or(0, |it| it.bytes).max(1);
            Save { id, bundled: bundle.map(|bundle| Bundled { bundle, start, end }) }
        };
        let saves: Vec<_> = outputs.iter().map(place).collect();
        // A real worker breaks off an upload once it has discarded all of it. The machine is still told, as it can be in a race.
        let (node, state) = (&self.workers[index], &mut self.queries[query]);
        let went_on =
            outputs.iter().any(|&it| node.runs.contains_key(&(query, it)) || node.outputs.contains(&(query, it)));
        for save in saves.iter().filter(|_| succeeded && went_on) {
            if let Some(execution) = state.executions.get_mut(save.id) {
                (execution.stored, execution.bundled) = (Some(self.now), save.bundled);
                execution.report_stored = execution.report.is_some();
            }
        }
        let (id, first) = (state.id.clone(), (query, outputs[0]));
        match (self.workers[index].runs.contains_key(&first), succeeded) {
            (true, _) => self.conclude_run(index, first, succeeded),
            (false, true) => self.feed(index, |machine, now| machine.handle_saved(now, &id, saves)),
            (false, false) => self.feed(index, |machine, now| machine.handle_save_failed(now, &id, outputs)),
        }
    }

    pub(super) fn download(&mut self, index: usize, query: QueryIndex, saves: Vec<Save>) {
        let bytes = saves.iter().filter_map(|&save| self.saved_bytes(index, query, save)).sum();
        self.workers[index].downloads.extend(saves.iter().map(|save| (query, save.id)));
        self.carry(index, Transfer { query, cargo: Cargo::Down(saves), bytes, left: bytes });
    }

    /// `None` if this worker cannot get the output from that place in the store.
    fn saved_bytes(&self, index: usize, query: QueryIndex, save: Save) -> Option<u64> {
        let execution = self.queries[query].executions.get(save.id).filter(|it| it.bundled == save.bundled)?;
        (self.reaches_store(index) && execution.stored.is_some()).then_some(execution.bytes)
    }

    fn end_download(&mut self, index: usize, query: QueryIndex, saves: &[Save], bytes: u64) {
        let (reachable, state) = (self.reaches_store(index), &self.queries[query]);
        let first = state.executions.get(saves[0].id).expect("only what has run is restored");
        let turn = self.store.turn_of(self.now, first, 1, RESTORE_PATIENCE);
        let received = self.workers[index].host.download(self.now, bytes);
        let got = self.store.get(self.now, &mut self.random, query, Gets { requests: 2, bytes, at_once: 1 });
        let answered = turn.map(|turn| got.max(received) + (turn - self.now));
        for &save in saves {
            let is_spoiled = self.queries[query].executions.get(save.id).is_some_and(|it| it.spoiled);
            let (at, outcome) = match answered {
                _ if !reachable => (self.now + self.random.seconds(0.01..40.0), Err(RestoreFailure::Refused)),
                None => (self.now + RESTORE_PATIENCE, Err(RestoreFailure::Refused)),
                Some(at) if self.saved_bytes(index, query, save).is_some() => (at, Ok(())),
                Some(at) if is_spoiled => (at, Err(RestoreFailure::Refused)),
                Some(at) => (at, Err(RestoreFailure::Lost)),
            };
            self.tell_worker(index, at, Event::Downloaded { query, output: save.id, outcome });
        }
    }

    pub(super) fn downloaded(&mut self, index: usize, id @ (query, output): RunId, outcome: Download) {
        if !self.workers[index].downloads.remove(&id) {
            return;
        }
        let name = self.queries[query].id.clone();
        let bytes = self.queries[query].executions.get(output).map_or(0, |it| it.bytes);
        let has_room = !self.has(index, Illness::SmallDisk) && self.has_room_on_disk(index, bytes);
        if let Some(failure) = outcome.err().or((!has_room).then_some(RestoreFailure::NoRoom)) {
            return self.feed(index, |machine, now| machine.handle_restore_failed(now, &name, output, failure));
        }
        self.queries[query].executions.get_mut(output).expect("it was stored").copies.push(index);
        self.workers[index].outputs.insert(id);
        self.feed(index, |machine, now| machine.handle_restored(now, &name, output));
    }

    pub(super) fn reaches_store(&self, index: usize) -> bool {
        self.store.down_until <= self.now
            && !self.has(index, Illness::RefusedByStore)
            && self.network.connects(self.now, Endpoint::Worker(index), Endpoint::Store)
    }
}
