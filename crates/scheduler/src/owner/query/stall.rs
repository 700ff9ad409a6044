//! When a query that gets nowhere is given up. Churn uses up no retry budget: a query fails only when it has been in
//! trouble, and finished no task, for long.

use std::time::Duration;

use holdfast_protocol::{ErrorCode, QueryError};

use crate::Time;

#[derive(Debug)]
pub(super) struct Stall {
    since: Time,
    /// The latest thing to go wrong since then.
    trouble: Option<QueryError>,
}

impl Stall {
    pub fn new(now: Time) -> Self {
        Self { since: now, trouble: None }
    }

    pub fn note_admitted(&mut self, now: Time) {
        self.since = now;
    }

    pub fn note_progress(&mut self, now: Time) {
        *self = Self::new(now);
    }

    /// The stall is timed from the first trouble, so that a long task is not blamed for a loss near its end.
    pub fn note_trouble(&mut self, now: Time, error: QueryError) {
        if self.trouble.replace(error).is_none() {
            self.since = now;
        }
    }

    pub fn note_no_workers(&mut self, now: Time) {
        if self.trouble.is_none() {
            self.note_trouble(now, QueryError::new(ErrorCode::NoProgress, "no worker was available"));
        }
    }

    /// The error to fail with, once the stall has lasted for `limit`.
    pub fn verdict(&self, now: Time, limit: Duration) -> Option<QueryError> {
        let stalled = now - self.since;
        let trouble = self.trouble.as_ref().filter(|_| stalled >= limit)?;
        let message = format!("no task finished for {} s: {}", stalled.as_secs(), trouble.message);
        Some(QueryError::new(trouble.code, message))
    }
}
