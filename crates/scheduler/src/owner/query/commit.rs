//! How a write ends.
//!
//! Its last stage writes files, and its pages describe them. Nobody reads those pages. Once every task has a winner, the
//! owner *prepares* the write: it puts the winners in the log. That record and a cancel race for one position, so
//! exactly one of them counts. After it, every owner offers the catalog the same files, under the same token, until the
//! catalog's answer is certain, and that answer alone ends the query. If none comes for `stall_timeout`, the write fails:
//! with `COMMIT_UNKNOWN` if any try may have reached the catalog.

use std::time::Duration;

use bytes::Bytes;
use holdfast_protocol::{Entry, ErrorCode, Outcome, QueryError, Segment, Waited};
use holdfast_retry::Backoff;
use serde::{Deserialize, Serialize};

use super::handover::claim_time;
use super::stall::LONGEST_TICK;
use super::{Phase, Query};
use crate::owner::{Action, CommitOutcome, CommitProgress, Shared};
use crate::{Event, Sabotage, Time};

const FIRST_PAUSE: Duration = Duration::from_millis(100);
const LONGEST_PAUSE: Duration = Duration::from_secs(5);
/// How long an owner pauses for a peer to take its offer. It doubles whenever nobody has come.
const OFFER: Backoff = Backoff::from_millis(5_000, 20_000);
/// Requests have their timeouts, so a try is taken to hang only after this many times its owner's patience.
const HUNG_FACTOR: u32 = 20;

/// What a commit has been through, under this owner and earlier ones.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Tries {
    lasted: Duration,
    /// The pauses after tries that the catalog or the store left without a verdict. A slow ledger or a paused owner adds nothing.
    put_off_for: Duration,
    /// An earlier try, of this owner or another, may have reached the catalog, or may yet.
    in_doubt: bool,
}

#[derive(Clone, Copy, Debug)]
enum Turn {
    Trying {
        since: Time,
    },
    /// While it `is_offered`, peers may claim it in the belief that no further try has been made.
    Pausing {
        until: Time,
        is_offered: bool,
    },
}

#[derive(Debug)]
pub(super) struct Commit {
    /// The position of the record that prepared it, or of its latest note. A try must find those in the log.
    recorded_at: u32,
    since: Time,
    /// When this owner last looked at it, and for how long the owner has itself stood still in between its looks.
    looked_at: Time,
    owner_paused_for: Duration,
    turn: Turn,
    /// How often this owner has offered it to its peers.
    offers: u32,
    has_failed: bool,
    /// A try has failed since its waits were last considered for the log.
    has_unrecorded_try: bool,
    /// It has `lasted` so long before `since`.
    tries: Tries,
}

impl Commit {
    /// For a write that the log shows to be prepared.
    pub fn found(now: Time, in_doubt: bool, waited: Waited) -> Self {
        let [lasted, put_off_for] = [waited.committing_ms, waited.put_off_ms].map(Duration::from_millis);
        let turn = Turn::Pausing { until: now, is_offered: false };
        Self {
            recorded_at: 0,
            since: now,
            looked_at: now,
            owner_paused_for: Duration::ZERO,
            turn,
            offers: 0,
            has_failed: false,
            has_unrecorded_try: false,
            tries: Tries { lasted, put_off_for, in_doubt },
        }
    }

    pub fn tries(&self, now: Time) -> Tries {
        // Only an owner that has promised to wait can vouch for the tries to come.
        let in_doubt = self.tries.in_doubt || !matches!(self.turn, Turn::Pausing { is_offered: true, .. });
        Tries { lasted: self.tries.lasted + (now - self.since), in_doubt, ..self.tries }
    }

    pub fn waited(&self, now: Time) -> Waited {
        let Tries { lasted, put_off_for, .. } = self.tries(now);
        let committing_ms = lasted.saturating_sub(self.owner_paused_for).as_millis() as u64;
        Waited { committing_ms, put_off_ms: put_off_for.as_millis() as u64, ..Waited::default() }
    }

    /// `are_all` says that the last owner can have made no try since.
    /// Until every coordinator has tried, the failures may have been the owners' own, and are not held against the catalog.
    pub fn inherit(&mut self, tries: Tries, are_all: bool, have_all_tried: bool) {
        let put_off_for = if have_all_tried { tries.put_off_for } else { Duration::ZERO };
        self.tries = Tries { in_doubt: tries.in_doubt || !are_all, put_off_for, ..tries };
    }

    pub fn stuck_since(&self, now: Time, patience: Duration) -> Option<Time> {
        let is_stuck = match self.turn {
            // Such an offer promises nothing, so it stands during further tries. A slow claim still learns who has tried.
            _ if self.offers > 0 && self.tries.in_doubt => true,
            Turn::Trying { since } => now - since >= patience * HUNG_FACTOR,
            Turn::Pausing { is_offered, .. } => is_offered,
        };
        is_stuck.then_some(self.since)
    }
}

impl Query {
    pub(super) fn writes(&self) -> bool {
        self.acceptance.change.is_some()
    }

    pub(super) fn prepare(&mut self, shared: &mut Shared, segments: Vec<Segment>) {
        shared.counters.count(Event::WritePrepared);
        let recorded_at = self.writer.push(Entry::Prepared(segments));
        self.commit = Some(Commit { recorded_at, ..Commit::found(shared.now, false, Waited::default()) });
        self.phase = Phase::Committing;
    }

    pub(super) fn try_to_commit(&mut self, shared: &mut Shared) {
        if Sabotage::Limit.is_on(shared.settings.sabotage)
            && let Some(error) = self.passed_limit(shared)
        {
            return self.conclude(shared, Outcome::Failed(error));
        }
        // The record goes just before a try. After an offer, which carries the same, it could take the position of a slow claim.
        let is_due = |it: &Commit| {
            it.has_unrecorded_try
                && matches!(it.turn, Turn::Pausing { until, is_offered: false } if until <= shared.now)
        };
        let waits_recorded_at = self.commit.as_ref().is_some_and(is_due).then(|| self.record_waits(shared.now));
        let stats = self.stats();
        let Some(commit) = &mut self.commit else { return };
        if let Some(position) = waits_recorded_at {
            (commit.has_unrecorded_try, commit.recorded_at) = (false, position.unwrap_or(commit.recorded_at));
        }
        let unseen_for = shared.now - std::mem::replace(&mut commit.looked_at, shared.now);
        commit.owner_paused_for += unseen_for.saturating_sub(LONGEST_TICK);
        let Turn::Pausing { until, is_offered } = &mut commit.turn else { return };
        if *until > shared.now {
            return;
        }
        // Nobody has come. The offer said that nothing was sent, so its position is taken before that ceases to be true.
        if std::mem::take(is_offered) && !commit.tries.in_doubt {
            commit.recorded_at = self.writer.push(Entry::Progress(stats));
        }
        if self.writer.is_written(commit.recorded_at) {
            commit.turn = Turn::Trying { since: shared.now };
            let (query, epoch) = (self.orders.query().clone(), self.orders.epoch());
            let (in_doubt, lasted) = (commit.tries.in_doubt, commit.tries(shared.now).lasted);
            // Time also passes in the ledger's outages and with owners that are cut off, which is not held against the catalog.
            let is_overdue = lasted.saturating_sub(commit.owner_paused_for) >= shared.settings.stall_timeout
                && commit.tries.put_off_for >= shared.settings.stall_timeout / 2;
            let is_round_over = self.round.is_over(shared, shared.now - commit.since);
            let is_last_to_try = commit.has_failed && is_round_over;
            let may_pass_on = commit.offers == 0 && !is_round_over && !is_overdue;
            let progress = CommitProgress { in_doubt, lasted, is_overdue, is_last_to_try, may_pass_on };
            shared.act(Action::Commit { query, epoch, progress });
        }
    }

    pub fn handle_noted(&mut self, note: Bytes) {
        if let Some(commit) = self.commit.as_mut().filter(|_| self.phase == Phase::Committing) {
            commit.recorded_at = self.writer.push(Entry::Noted(note));
        }
    }

    pub fn handle_committed(&mut self, shared: &mut Shared, outcome: CommitOutcome) {
        let (patience, claim_time) = (self.round.patience(shared, &self.writer), claim_time(&self.writer));
        let is_awaited = |it: &&mut Commit| matches!(it.turn, Turn::Trying { .. }) && self.phase == Phase::Committing;
        let Some(commit) = self.commit.as_mut().filter(is_awaited) else { return };
        let pause = ((shared.now - commit.since) / 2).clamp(FIRST_PAUSE, LONGEST_PAUSE);
        let has_waited_enough = commit.tries.put_off_for >= shared.settings.stall_timeout;
        commit.tries.in_doubt |= matches!(outcome, CommitOutcome::Unknown(_));
        let (result, withdrawn) = match outcome {
            CommitOutcome::Settled { result, withdrawn } => (result, withdrawn),
            CommitOutcome::NotSent(error) if has_waited_enough && !commit.tries.in_doubt => (Err(error), true),
            CommitOutcome::NeverSent(error) if has_waited_enough => (Err(error), true),
            CommitOutcome::Unknown(_) if Sabotage::Doubt.is_on(shared.settings.sabotage) => {
                (Err(QueryError::new(ErrorCode::CommitConflict, "the catalog did not answer")), true)
            }
            CommitOutcome::NotSent(error) | CommitOutcome::Unknown(error)
                if has_waited_enough && error.code != ErrorCode::LedgerUnavailable =>
            {
                let message = format!("it cannot be told whether the write took effect: {}", error.message);
                (Err(QueryError::new(ErrorCode::CommitUnknown, message)), false)
            }
            CommitOutcome::NotSent(error) | CommitOutcome::NeverSent(error) | CommitOutcome::Unknown(error) => {
                shared.counters.count(Event::CommitRepeated);
                let is_ledgers_fault = error.code == ErrorCode::LedgerUnavailable;
                let is_offered = !is_ledgers_fault && patience.is_some_and(|it| shared.now - commit.since >= it);
                if !is_ledgers_fault {
                    commit.tries.put_off_for += pause;
                }
                // An offer that says that nothing was sent ends with the pause, which must therefore outlast a claim.
                let offer =
                    OFFER.ceiling(commit.offers) + if commit.tries.in_doubt { Duration::ZERO } else { claim_time };
                (commit.has_failed, commit.has_unrecorded_try) = (true, true);
                commit.offers += u32::from(is_offered);
                let until = shared.now + if is_offered { offer } else { pause };
                commit.turn = Turn::Pausing { until, is_offered };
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
