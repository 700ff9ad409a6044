//! The statements without rows that have lately ended with `COMMIT_UNKNOWN`, whose requests may yet reach their catalog.
//!
//! Each gets a key in the step that retires it and frees its locks, so whoever takes those locks next finds it. The value is
//! the time of its end on the ledger's clock, and then its commit's last note. Readers delete the keys that are too old.

use std::time::Duration;

use bytes::{Buf, Bytes};
use holdfast_protocol::{ErrorCode, QueryLog};

use crate::kv::{Read, Write};
use crate::{Ledger, LedgerError};

const UNKNOWN: &str = "unknown/";

/// The write that lists a query which is being retired, if it is such a statement.
pub(crate) fn put(log: &QueryLog) -> Option<Write> {
    let change = log.acceptance.change.as_ref().filter(|it| !it.has_rows && !log.note.is_empty())?;
    log.error().filter(|error| error.code == ErrorCode::CommitUnknown)?;
    let value = [&log.ended_at_us()?.to_be_bytes()[..], &log.note].concat();
    Some(Write::Put(key(&change.token), value.into()))
}

fn key(token: &str) -> String {
    format!("{}{token}", UNKNOWN)
}

impl Ledger {
    /// The last note of each that has ended within this time, and how much of the time is left.
    pub async fn unknown_commits(&self, within: Duration) -> Result<Vec<(Bytes, Duration)>, LedgerError> {
        let [pairs] = self.kv.read_each([Read::all(UNKNOWN)]).await?;
        let (since_us, mut recent) = (self.clock().us_before(within), Vec::new());
        for mut pair in pairs {
            let ended_at_us = pair.value.try_get_i64().ok();
            match ended_at_us.and_then(|at| u64::try_from(at.saturating_sub(since_us)).ok()) {
                Some(left_us) => recent.push((pair.value, Duration::from_micros(left_us).min(within))),
                None => self.kv.write(vec![Write::Delete(pair.key)]).await?,
            }
        }
        Ok(recent)
    }

    pub async fn forget_unknown_commit(&self, token: &str) -> Result<(), LedgerError> {
        self.kv.write(vec![Write::Delete(key(token))]).await
    }
}
