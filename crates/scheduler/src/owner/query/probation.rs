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

use super::writer::Writer;
use super::{Phase, Standing};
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

impl State {
    /// Adds to a claim what the loss of the last owner says about the query.
    pub fn begin(shared: &Shared, log: &QueryLog, writer: &mut Writer) -> Self {
        let before = log.probation;
        let strikes = match log.owner != shared.me && !shared.pressure.accounted_for.contains(&log.owner) {
            true if before.is_held => before.strikes.saturating_sub(1),
            true => before.strikes + 1,
            false => 0,
        };
        // No stall ends a write that is committing. It is settled like one that has crashed its owners.
        if strikes > before.strikes && hold_for(before.strikes) >= Some(shared.settings.stall_timeout) {
            writer.push(Entry::CrashedOwner);
        }
        let probation = Probation { strikes, is_held: strikes >= STRIKES_TO_HOLD };
        if probation != before {
            writer.push(Entry::Probation(probation));
        }
        match strikes {
            0 => Self::Clear,
            _ if probation.is_held => Self::Held { strikes, since: None },
            _ => Self::Watched { strikes, since: None },
        }
    }

    /// Passes on what an append means, but that a claim takes effect only after its hold.
    pub fn after_hold(&mut self, now: Time, standing: Standing, writer: &Writer) -> Standing {
        match (*self, standing) {
            (Self::Held { strikes, .. }, Standing::Claimed) => {
                *self = Self::Held { strikes, since: Some(now) };
                Standing::Unchanged
            }
            (Self::Released { strikes, position }, Standing::Unchanged) if writer.is_written(position) => {
                *self = Self::Watched { strikes, since: None };
                Standing::Claimed
            }
            _ => standing,
        }
    }

    pub fn is_held(self) -> bool {
        matches!(self, Self::Held { since: Some(_), .. })
    }

    /// Returns the error to fail with, if the hold has lasted for as long as a query may stall.
    pub fn handle_tick(
        &mut self,
        shared: &Shared,
        phase: Phase,
        commits: bool,
        writer: &mut Writer,
    ) -> Option<QueryError> {
        match (*self, phase) {
            (Self::Held { strikes, since: Some(since) }, Phase::Claiming) => {
                let held_for = shared.now - since;
                let is_due = hold_for(strikes) <= Some(held_for)
                    // A run in which nothing can happen would prove nothing.
                    && (commits || (shared.is_discovered() && shared.fleet.placement.workers() > 0));
                let is_overdue = held_for >= shared.settings.stall_timeout;
                if is_due || (is_overdue && commits) {
                    let position = writer.push(Entry::Probation(Probation { strikes, is_held: false }));
                    *self = Self::Released { strikes, position };
                } else if is_overdue {
                    let why = "coordinators in a row vanished as they began to run the query";
                    let message = format!("no task finished for {} s: {strikes} {why}", held_for.as_secs());
                    return Some(QueryError::new(ErrorCode::NoProgress, message));
                }
            }
            (Self::Watched { strikes, since }, Phase::Running | Phase::Committing) => match since {
                None => *self = Self::Watched { strikes, since: Some(shared.now) },
                Some(since) if shared.now - since >= CLEARED_AFTER => self.end(writer),
                Some(_) => {}
            },
            _ => {}
        }
        None
    }

    pub fn end(&mut self, writer: &mut Writer) {
        let Self::Watched { strikes, .. } = *self else { return };
        let cleared = Entry::Probation(Probation::default());
        // Every query of a lost coordinator has one strike, and thousands may be idle.
        match strikes {
            1 => writer.push_lazily(cleared),
            _ => writer.push(cleared),
        };
        *self = Self::Clear;
    }
}

fn hold_for(strikes: u32) -> Option<Duration> {
    Some(FIRST_HOLD.saturating_mul(HOLD_GROWTH.saturating_pow(strikes.checked_sub(STRIKES_TO_HOLD)?)))
}
