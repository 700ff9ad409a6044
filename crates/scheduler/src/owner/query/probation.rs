//! A query that may be what kills its owners, without a word from them.
//!
//! Such a death looks like a reclaim, for which no query may be failed. So the owners make an experiment. Each one that
//! vanishes within moments of beginning to run the query is a *strike*. From the third, the next owner *holds* the query first:
//! it owns it and runs nothing of it, for four times as long with each strike. If that owner vanishes too, owners go without the
//! query's help, and a strike is taken back. One that runs it for some seconds, or sees a task finish, clears them all.
//!
//! A hold that lasts for as long as a query may stall ends it, like any other stall.

use std::time::Duration;

use holdfast_protocol::{Entry, ErrorCode, Probation, QueryError, QueryLog};

use super::{Phase, Query, Standing};
use crate::Time;
use crate::owner::Shared;

const STRIKES_TO_HOLD: u32 = 3;
const FIRST_HOLD: Duration = Duration::from_secs(2);
const HOLD_GROWTH: u32 = 4;
/// An owner that has run the query for this long was not killed by it at once.
const CLEARED_AFTER: Duration = Duration::from_secs(3);

#[derive(Clone, Copy, Debug, Default)]
pub(super) enum State {
    #[default]
    Clear,
    /// `since` is `None` until the claim is written.
    Held { strikes: u32, since: Option<Time> },
    /// The query runs once this position is written, so that the next loss counts.
    Released { strikes: u32, position: u32 },
    /// `since` is `None` until the workers have said what they have.
    Watched { strikes: u32, since: Option<Time> },
}

impl Query {
    /// Adds to the claim what the loss of the last owner says about the query.
    pub(super) fn begin_probation(&mut self, shared: &Shared, log: &QueryLog) {
        let before = log.probation;
        let strikes = match log.owner != shared.me && !shared.pressure.accounted_for.contains(&log.owner) {
            true if before.is_held => before.strikes.saturating_sub(1),
            true => before.strikes + 1,
            false => 0,
        };
        // No stall ends a write that is committing. It is settled like one that has crashed its owners.
        if strikes > before.strikes && hold_for(before.strikes) >= Some(shared.settings.stall_timeout) {
            self.writer.push(Entry::CrashedOwner);
        }
        let probation = Probation { strikes, is_held: strikes >= STRIKES_TO_HOLD };
        if probation != before {
            self.writer.push(Entry::Probation(probation));
        }
        self.probation = match strikes {
            0 => State::Clear,
            _ if probation.is_held => State::Held { strikes, since: None },
            _ => State::Watched { strikes, since: None },
        };
    }

    /// Passes on what an append means, but that a claim takes effect only after its hold.
    pub(super) fn after_hold(&mut self, now: Time, standing: Standing) -> Standing {
        match (self.probation, standing) {
            (State::Held { strikes, .. }, Standing::Claimed) => {
                self.probation = State::Held { strikes, since: Some(now) };
                Standing::Unchanged
            }
            (State::Released { strikes, position }, Standing::Unchanged) if self.writer.is_written(position) => {
                self.probation = State::Watched { strikes, since: None };
                Standing::Claimed
            }
            _ => standing,
        }
    }

    /// Call with each tick.
    pub(super) fn review_probation(&mut self, shared: &Shared) {
        match (self.probation, self.phase) {
            (State::Held { strikes, since: Some(since) }, Phase::Claiming) => {
                self.review_hold(shared, strikes, shared.now - since);
            }
            (State::Watched { strikes, since }, Phase::Running | Phase::Committing) => match since {
                None => self.probation = State::Watched { strikes, since: Some(shared.now) },
                Some(since) if shared.now - since >= CLEARED_AFTER => self.end_probation(),
                Some(_) => {}
            },
            _ => {}
        }
    }

    fn review_hold(&mut self, shared: &Shared, strikes: u32, held_for: Duration) {
        let is_due = hold_for(strikes) <= Some(held_for)
            // A run in which nothing can happen would prove nothing.
            && (self.commit.is_some() || (shared.is_discovered() && shared.fleet.placement.workers() > 0));
        let is_overdue = held_for >= shared.settings.stall_timeout;
        if is_due || (is_overdue && self.commit.is_some()) {
            let position = self.writer.push(Entry::Probation(Probation { strikes, is_held: false }));
            self.probation = State::Released { strikes, position };
        } else if is_overdue {
            let (seconds, why) = (held_for.as_secs(), "coordinators in a row vanished as they began to run the query");
            let message = format!("no task finished for {seconds} s: {strikes} {why}");
            self.fail(shared, QueryError::new(ErrorCode::NoProgress, message));
        } else if let Some(error) = self.passed_limit(shared) {
            self.fail(shared, error);
        }
    }

    pub(super) fn end_probation(&mut self) {
        let State::Watched { strikes, .. } = self.probation else { return };
        let cleared = Entry::Probation(Probation::default());
        // Every query of a lost coordinator has one strike, and thousands may be idle.
        match strikes {
            1 => self.writer.push_lazily(cleared),
            _ => self.writer.push(cleared),
        };
        self.probation = State::Clear;
    }
}

fn hold_for(strikes: u32) -> Option<Duration> {
    Some(FIRST_HOLD.saturating_mul(HOLD_GROWTH.saturating_pow(strikes.checked_sub(STRIKES_TO_HOLD)?)))
}
