//! How a write ends.
//!
//! Its last stage writes files, and its pages describe them. Nobody reads those pages. Once every task has a winner, the
//! owner *prepares* the write: it puts the winners in the log. That record and a cancel race for one position, so
//! exactly one of them counts. After it, every owner offers the catalog the same files, under the same token, until the
//! catalog's answer is certain, and that answer alone ends the query.

use std::time::Duration;

use bytes::Bytes;
use holdfast_protocol::{Entry, ErrorCode, Outcome, QueryError, Segment};

use super::{Phase, Query};
use crate::owner::{Action, CommitOutcome, Shared};
use crate::{Event, Sabotage, Time};

const FIRST_PAUSE: Duration = Duration::from_millis(100);
const LONGEST_PAUSE: Duration = Duration::from_secs(5);

#[derive(Debug)]
pub(super) struct Commit {
    /// The position of the record that prepared it, or of its latest note. A try must find those in the log.
    recorded_at: u32,
    since: Time,
    /// `None` while a try is under way.
    next_try: Option<Time>,
    /// The pauses after tries that found the catalog or the store down. A slow ledger or a paused owner adds nothing.
    put_off_for: Duration,
    /// An earlier try, of this owner or another, may have reached the catalog, or may yet.
    in_doubt: bool,
}

impl Commit {
    /// For a write that the log shows to be prepared.
    pub fn found(now: Time, in_doubt: bool) -> Self {
        Self { recorded_at: 0, since: now, next_try: Some(now), put_off_for: Duration::ZERO, in_doubt }
    }
}

impl Query {
    pub(super) fn writes(&self) -> bool {
        self.acceptance.change.is_some()
    }

    pub(super) fn prepare(&mut self, shared: &mut Shared, segments: Vec<Segment>) {
        shared.counters.count(Event::WritePrepared);
        let recorded_at = self.writer.push(Entry::Prepared(segments));
        self.commit = Some(Commit { recorded_at, ..Commit::found(shared.now, false) });
        self.phase = Phase::Committing;
    }

    pub(super) fn try_to_commit(&mut self, shared: &mut Shared) {
        if Sabotage::Limit.is_on(shared.settings.sabotage)
            && let Some(error) = self.passed_limit(shared)
        {
            return self.conclude(shared, Outcome::Failed(error));
        }
        let Some(commit) = &mut self.commit else { return };
        if self.writer.is_written(commit.recorded_at) && commit.next_try.take_if(|at| *at <= shared.now).is_some() {
            let (query, epoch) = (self.orders.query().clone(), self.orders.epoch());
            let is_overdue = shared.now - commit.since >= shared.settings.stall_timeout;
            shared.act(Action::Commit { query, epoch, in_doubt: commit.in_doubt, is_overdue });
        }
    }

    pub fn handle_noted(&mut self, note: Bytes) {
        if let Some(commit) = self.commit.as_mut().filter(|_| self.phase == Phase::Committing) {
            commit.recorded_at = self.writer.push(Entry::Noted(note));
        }
    }

    pub fn handle_committed(&mut self, shared: &mut Shared, outcome: CommitOutcome) {
        let Some(commit) = self.commit.as_mut().filter(|it| it.next_try.is_none() && self.phase == Phase::Committing)
        else {
            return;
        };
        let pause = ((shared.now - commit.since) / 2).clamp(FIRST_PAUSE, LONGEST_PAUSE);
        let (result, withdrawn) = match outcome {
            CommitOutcome::Settled { result, withdrawn } => (result, withdrawn),
            CommitOutcome::NotSent(error)
                if !commit.in_doubt && commit.put_off_for >= shared.settings.stall_timeout =>
            {
                (Err(error), true)
            }
            CommitOutcome::Unknown if Sabotage::Doubt.is_on(shared.settings.sabotage) => {
                (Err(QueryError::new(ErrorCode::CommitConflict, "the catalog did not answer")), true)
            }
            CommitOutcome::NotSent(_) | CommitOutcome::Unknown => {
                shared.counters.count(Event::CommitRepeated);
                commit.in_doubt |= outcome == CommitOutcome::Unknown;
                if matches!(outcome, CommitOutcome::NotSent(error) if error.code != ErrorCode::LedgerUnavailable) {
                    commit.put_off_for += pause;
                }
                commit.next_try = Some(shared.now + pause);
                return;
            }
        };
        if withdrawn {
            self.writer.push(Entry::Withdrawn);
        }
        let outcome = match result {
            Ok(count) => {
                self.writer.push(Entry::Published(vec![count]));
                Outcome::Complete
            }
            Err(error) => Outcome::Failed(error),
        };
        self.conclude(shared, outcome);
    }
}
