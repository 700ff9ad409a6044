//! Appending to the query's log, one record at a time.
//!
//! Whatever is queued while a record is on its way goes into the next, so the ledger's load follows its latency and
//! not the query's size.

use std::sync::Arc;
use std::time::Duration;

use holdfast_protocol::{Entry, QueryId, QueryLog, Record};

use crate::owner::{Action, AppendOutcome, Shared};
use crate::{Event, Sabotage, Time};

const RETRY_AFTER: Duration = Duration::from_millis(100);
/// A writer that has been fenced is in no hurry: whoever fenced it has taken its duties.
const READ_AGAIN_AFTER: Duration = Duration::from_millis(500);

/// What an append's outcome means for the scheduler.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Standing {
    Unchanged,
    Claimed,
    Ended,
}

#[derive(Debug)]
pub(super) struct Writer {
    query: QueryId,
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
    /// Since when the record on its way has been one that the store must take, and does not.
    unstored_since: Option<Time>,
    flushed: Time,
    latency: Duration,
}

impl Writer {
    pub fn new(query: QueryId, next_position: u32) -> Self {
        Self {
            query,
            next_position,
            in_flight: None,
            retry_at: None,
            queued: Vec::new(),
            due: false,
            confirm_at: None,
            fenced: false,
            unstored_since: None,
            flushed: Time::default(),
            latency: Duration::ZERO,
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

    pub fn next_position(&self) -> u32 {
        self.next_position
    }

    pub fn unstored_since(&self) -> Option<Time> {
        self.unstored_since
    }

    /// Returns how long the last record took to write.
    pub fn latency(&self) -> Duration {
        self.latency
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

    /// Nothing is launched until this entry has been written, which proves that the query is still ours.
    pub fn confirm_by(&mut self, entry: Entry) {
        self.confirm_at = Some(self.push(entry));
    }

    pub fn is_overtaken_in(&self, log: &QueryLog) -> bool {
        self.fenced && log.next_position > self.next_position
    }

    pub fn retry(&mut self, shared: &mut Shared) {
        if self.retry_at.take_if(|at| *at <= shared.now).is_some() {
            self.send_append(shared);
        }
    }

    /// Sends all that is queued as one record, if any of it is due.
    pub fn flush(&mut self, shared: &mut Shared) {
        assert!(self.is_idle(), "{} has two appends under way", self.query);
        if std::mem::take(&mut self.due) {
            self.in_flight = Some(Arc::new(Record { writer: shared.me, entries: std::mem::take(&mut self.queued) }));
            self.flushed = shared.now;
            self.send_append(shared);
        }
    }

    fn send_append(&mut self, shared: &mut Shared) {
        let query = self.query.clone();
        if self.fenced {
            self.retry_at = Some(shared.now + READ_AGAIN_AFTER);
            shared.act(Action::ReadLog { query });
        } else if let Some(record) = self.in_flight.clone() {
            shared.act(Action::Append { query, position: self.next_position, record });
        }
    }

    pub fn handle_appended(&mut self, shared: &mut Shared, position: u32, outcome: AppendOutcome) -> Standing {
        if position != self.next_position || self.in_flight.is_none() || self.fenced {
            return Standing::Unchanged;
        }
        match outcome {
            AppendOutcome::Written => return self.written(shared.now),
            AppendOutcome::Unknown | AppendOutcome::Unstored => {
                self.unstored_since = (outcome == AppendOutcome::Unstored).then_some(self.flushed);
                // Such a record never gets as far as the ledger, and so meets no conflict there.
                if self.unstored_since.is_some() {
                    shared.act(Action::ReadLog { query: self.query.clone() });
                }
                shared.counters.count(Event::AppendUnknown);
                self.retry_at = Some(shared.now + RETRY_AFTER);
            }
            AppendOutcome::Conflict => {
                shared.counters.count(Event::AppendConflict);
                let is_claim = self.in_flight.as_deref().is_some_and(claims);
                if Sabotage::Fencing.is_on(shared.settings.sabotage) && !is_claim {
                    self.next_position += 1;
                } else {
                    self.fenced = true;
                }
                self.send_append(shared);
            }
        }
        Standing::Unchanged
    }

    fn written(&mut self, now: Time) -> Standing {
        self.latency = now - self.flushed;
        self.next_position += 1;
        (self.retry_at, self.unstored_since) = (None, None);
        let record = self.in_flight.take().expect("checked by the caller");
        if record.entries.iter().any(|entry| matches!(entry, Entry::Ended(_))) {
            Standing::Ended
        } else if claims(&record) {
            Standing::Claimed
        } else {
            Standing::Unchanged
        }
    }
}

fn claims(record: &Record) -> bool {
    record.entries.iter().any(|entry| matches!(entry, Entry::Claimed { .. }))
}
