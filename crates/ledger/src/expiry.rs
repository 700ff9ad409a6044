//! Expiry, which is one mark for all queries; and the removal of keys that belong to no query any more.

use std::collections::BTreeSet;

use holdfast_protocol::QueryId;

use crate::clock::ORIGIN;
use crate::kv::{MAX_WRITES, Pair, Read, Write};
use crate::log::mark_in;
use crate::{Digest, Ledger, LedgerError, format, keys};

/// The mark counts seconds from the clock's origin, since a folder keeps it as the length of a file.
pub(crate) fn expired_by_us(mark: Vec<Pair>) -> Result<i64, LedgerError> {
    Ok(mark_in(mark)?.map_or(i64::MIN, |seconds| ((ORIGIN.as_secs() + seconds) * 1_000_000) as i64))
}

impl Ledger {
    /// Lets every retired query expire that ended by the last whole second up to `cutoff_us`. Their objects in the
    /// store are garbage from then on.
    pub async fn expire(&self, cutoff_us: i64) -> Result<(), LedgerError> {
        let Ok(seconds) = u64::try_from(cutoff_us / 1_000_000 - ORIGIN.as_secs() as i64) else { return Ok(()) };
        // Past the gate, which would have the store witness it, so that an idle cluster writes no objects.
        self.gate.check()?;
        self.gate.screen(self.gate.back_end.write(vec![Write::Raise(keys::EXPIRED.into(), seconds)]).await)
    }

    pub(crate) async fn expired_by_us(&self) -> Result<i64, LedgerError> {
        let [mark] = self.kv.read_each([Read::Mark(keys::EXPIRED.into())]).await?;
        expired_by_us(mark)
    }

    /// Removes what crashes and zombies left of retired queries, and gives the space back.
    pub async fn tidy(&self) -> Result<(), LedgerError> {
        // First, because the others may wait for the store.
        self.kv.compact().await?;
        self.tidy_overflow().await?;
        self.tidy_listings().await?;
        let tables = [keys::LIVE, keys::LOG, keys::OWNER, keys::LOCK];
        let answers = self.kv.read_each(tables.map(|table| Read::Keys(table.into()))).await?;
        let ids = |table: usize| answers[table].iter().filter_map(move |pair| keys::id_in(&pair.key, tables[table]));
        let live: BTreeSet<QueryId> = ids(0).collect();
        let strays: BTreeSet<QueryId> = (1..tables.len()).flat_map(ids).filter(|id| !live.contains(id)).collect();
        for query in strays {
            if self.remains(&query).await?.is_some() {
                let [log, locks] = [keys::log(&query), keys::lock(&query, "")].map(Write::DeletePrefix);
                self.kv.write(vec![log, locks, Write::Delete(keys::owner(&query))]).await?;
            }
        }
        Ok(())
    }

    /// A zombie can list a query again after it was purged, and a tombstone does not say where it was listed.
    async fn tidy_listings(&self) -> Result<(), LedgerError> {
        let from = keys::history_at(keys::HISTORY, self.archive.view().last_ended_at_us());
        let [old] =
            self.kv.read_each([Read::Range { prefix: keys::HISTORY.into(), from, limit: MAX_WRITES / 2 }]).await?;
        let old =
            Vec::from_iter(old.into_iter().filter_map(|it| Some((it.key, format::decode::<Digest>(&it.value).ok()?))));
        let ended = self.kv.read(old.iter().map(|(_, digest)| Read::Has(keys::ended(&digest.id))).collect()).await?;
        let strays = old.into_iter().zip(ended).filter(|(_, ended)| ended.is_empty());
        let both =
            strays.flat_map(|((key, it), _)| [key.replacen(keys::HISTORY, &keys::user_history(&it.user), 1), key]);
        self.kv.write(both.map(Write::Delete).collect()).await
    }

    /// Takes an expired query out of the live index, where a zombie that crashed in mid-append can have put it back.
    pub async fn unlist_expired(&self, query: &QueryId) -> Result<(), LedgerError> {
        self.kv.write(vec![Write::Delete(keys::record(query, 0))]).await
    }
}
