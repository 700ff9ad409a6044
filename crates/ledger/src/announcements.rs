//! The writes that some coordinator may be about to accept.
//!
//! An acceptance that is on its way cannot be seen, and may land at any time. So a write is announced first, by the
//! outline of an acceptance. Whoever must rule it out, to refuse or to cancel it, appends that outline with an ending:
//! only one record can take position 0.

use holdfast_protocol::{QueryId, Record};

use crate::kv::{MAX_WRITES, Read, Write};
use crate::outline::Outline;
use crate::{Ledger, LedgerError, format, keys};

/// Stands until it is retracted, or its query is retired.
pub struct Announcement(String);

pub(crate) fn made_at_us(key: &str) -> Option<i64> {
    let [_, time, random] = key.split('.').collect::<Vec<_>>()[..] else { return None };
    i64::from_str_radix(time, 16).ok().filter(|_| [time.len(), random.len()] == [16; 2])
}

impl Ledger {
    /// After an error, the record's query must not be accepted.
    pub async fn announce(&self, query: &QueryId, record: &Record) -> Result<Announcement, LedgerError> {
        let key = format!("{}{:016x}.{:016x}", keys::announced(query), self.clock.now_us(), rand::random::<u64>());
        // A power cut that undoes it also ends the process that made it.
        self.kv.write(vec![Write::Hint(key.clone(), format::encode(&record.outline()))]).await?;
        Ok(Announcement(key))
    }

    /// For a submission that has been accepted, or never will be.
    pub async fn retract(&self, Announcement(key): Announcement) -> Result<(), LedgerError> {
        self.kv.write(vec![Write::Delete(key)]).await
    }

    pub async fn announced(&self, query: &QueryId) -> Result<Vec<Record>, LedgerError> {
        let [pairs] = self.kv.read_each([Read::all(&keys::announced(query))]).await?;
        Ok(pairs.iter().filter_map(|pair| format::decode(&pair.value).ok()).collect())
    }

    /// Removes those that were made by `cutoff_us`, and whose coordinators never learned what became of them. Their vetoes go too.
    pub async fn forget_announcements(&self, cutoff_us: i64) -> Result<(), LedgerError> {
        let [pairs] = self.kv.read_each([Read::Keys(keys::ANNOUNCED.into())]).await?;
        let old = pairs.into_iter().filter(|pair| made_at_us(&pair.key).is_some_and(|time| time <= cutoff_us));
        for some in Vec::from_iter(old.map(|pair| Write::Delete(pair.key))).chunks(MAX_WRITES) {
            self.kv.write(some.to_vec()).await?;
        }
        self.forget_vetoes(cutoff_us).await
    }
}
