//! Appending to the query's log, one record at a time.
//!
//! Whatever is queued while a record is on its way goes into the next, so the ledger's load follows its latency and
//! not the query's size.

use std::sync::Arc;
use std::time::Duration;

use holdfast_protocol::{Entry, Epoch, QueryLog, Record};

use super::{Phase, Query};
use crate::owner::{Action, AppendOutcome, Shared};
use crate::{Event, Sabotage, Time};

const RETRY_AFTER: Duration = Duration::from_millis(100);

/// What an append's outcome means for the scheduler.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Standing {
    Unchanged,
    Claimed,
    Ended,
}

#[derive(Debug)]
pub(super) struct Writer {
    /// Everything below this position is known to be written.
    next_position: u32,
    in_flight: Option<Arc<Record>>,
    retry_at: Option<Time>,
    queued: Vec<Entry>,
    /// Somebody waits for one of the queued entries.
    due: bool,
    /// Nothing may be launched until this position is written.
    confirm_at: Option<u32>,
    /// Another record took our position. Only the log can say whether that was a takeover or a cancellation.
    fenced: bool,
}

impl Writer {
    pub fn new(next_position: u32) -> Self {
        Self {
            next_position,
            in_flight: None,
            retry_at: None,
            queued: Vec::new(),
            due: false,
            confirm_at: None,
            fenced: false,
        }
    }

    /// Returns the position at which the entry will be written.
    pub fn push(&mut self, entry: Entry) -> u32 {
        self.due = true;
        self.push_lazily(entry)
    }

    /// For an entry that nothing waits for: it goes along with the next one that is due.
    pub fn push_lazily(&mut self, entry: Entry) -> u32 {
        self.queued.push(entry);
        self.next_position + u32::from(self.in_flight.is_some())
    }

    pub fn is_written(&self, position: u32) -> bool {
        position < self.next_position
    }

    pub fn is_idle(&self) -> bool {
        self.in_flight.is_none()
    }

    pub fn is_due(&self) -> bool {
        self.due
    }

    pub fn is_sure_of_ownership(&self) -> bool {
        !self.fenced && self.confirm_at.is_none_or(|position| self.is_written(position))
    }
}

impl Query {
    pub(super) fn write(&mut self, shared: &mut Shared) {
        if self.writer.retry_at.take_if(|at| *at <= shared.now).is_some() {
            self.send_append(shared);
        }
        if !self.writer.is_idle() {
            return;
        }
        self.checkpoint(shared);
        // The planner's answer is a moment away and will need a write too, so the two share one.
        let worth_waiting = self.planning.is_under_way() && self.phase == Phase::Running;
        if self.writer.due && !worth_waiting {
            self.writer.due = false;
            let entries = std::mem::take(&mut self.writer.queued);
            self.writer.in_flight = Some(Arc::new(Record { writer: shared.me, entries }));
            self.send_append(shared);
        }
    }

    fn send_append(&mut self, shared: &mut Shared) {
        let query = self.id.clone();
        if self.writer.fenced {
            self.writer.retry_at = Some(shared.now + RETRY_AFTER * 5);
            shared.act(Action::ReadLog { query });
        } else if let Some(record) = self.writer.in_flight.clone() {
            shared.act(Action::Append { query, position: self.writer.next_position, record });
        }
    }

    pub fn handle_appended(&mut self, shared: &mut Shared, position: u32, outcome: AppendOutcome) -> Standing {
        if position != self.writer.next_position || self.writer.in_flight.is_none() || self.writer.fenced {
            return Standing::Unchanged;
        }
        match outcome {
            AppendOutcome::Written => return self.written(),
            AppendOutcome::Unknown => {
                shared.counters.count(Event::AppendUnknown);
                self.writer.retry_at = Some(shared.now + RETRY_AFTER);
            }
            AppendOutcome::Conflict => {
                shared.counters.count(Event::AppendConflict);
                if Sabotage::Fencing.is_on(shared.settings.sabotage) && self.phase != Phase::Claiming {
                    self.writer.next_position += 1;
                } else {
                    self.writer.fenced = true;
                }
                self.send_append(shared);
            }
        }
        Standing::Unchanged
    }

    fn written(&mut self) -> Standing {
        self.writer.next_position += 1;
        self.writer.retry_at = None;
        let record = self.writer.in_flight.take().expect("checked by the caller");
        if record.entries.iter().any(|entry| matches!(entry, Entry::Ended(_))) {
            Standing::Ended
        } else if record.entries.iter().any(|entry| matches!(entry, Entry::Claimed { .. })) {
            Standing::Claimed
        } else {
            Standing::Unchanged
        }
    }

    /// Only a write proves ownership, so this makes one.
    pub fn confirm_ownership(&mut self) {
        if self.phase == Phase::Running && self.writer.is_sure_of_ownership() {
            self.writer.confirm_at = Some(self.writer.push(Entry::Progress(self.stats())));
        }
    }

    /// Whether this read of the log shows a record that is not ours where ours should go.
    pub fn is_superseded_by(&self, log: &QueryLog) -> bool {
        let overtaken = self.writer.fenced && log.next_position > self.writer.next_position;
        overtaken || log.epoch > self.epoch
    }

    pub(super) fn was_taken_over(&self) -> bool {
        self.epoch > Epoch::FIRST
    }
}
