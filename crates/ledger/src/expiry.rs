//! The rest of a retired query's life: it expires into a tombstone, and much later the tombstone is forgotten.

use std::collections::BTreeSet;

use bytes::Bytes;
use holdfast_protocol::QueryId;

use crate::kv::{MAX_WRITES, Read, Write};
use crate::retire::Remains;
use crate::{Digest, Ledger, LedgerError, format, keys};

/// About what an expired query takes of the ledger until it is forgotten.
pub const TOMBSTONE_BYTES: u64 = 600;
/// Each takes five writes, and the batch one more.
const EXPIRED_AT_ONCE: usize = (MAX_WRITES - 1) / 5;

impl Ledger {
    /// Leaves only a tombstone of each retired query that ended by `cutoff_us`, and returns how many there were.
    /// Their objects in the store are garbage from then on.
    pub async fn expire(&self, cutoff_us: i64) -> Result<usize, LedgerError> {
        let mut expired = 0;
        loop {
            let from = keys::history_at(keys::HISTORY, cutoff_us);
            let due = Read::Range { prefix: keys::HISTORY.into(), from, limit: EXPIRED_AT_ONCE };
            let [due] = self.kv.read_each([due]).await?;
            let digests: Vec<Digest> = due.iter().map(|pair| format::decode(&pair.value)).collect::<Result<_, _>>()?;
            let ids: Vec<QueryId> = digests.iter().map(|digest| digest.id.clone()).collect();
            let Some(first) = ids.first() else { return Ok(expired) };

            let mut writes = vec![Write::Put(format!("{}{first}", keys::graves_at(cutoff_us)), format::encode(&ids))];
            for (pair, Digest { id, user, .. }) in due.into_iter().zip(digests) {
                writes.push(Write::Delete(pair.key.replacen(keys::HISTORY, &keys::user_history(&user), 1)));
                writes.push(Write::Hint(format!("{}{id}", keys::user_graves(&user)), Bytes::new()));
                writes.push(Write::Put(keys::ended(&id), format::encode(&Remains::Tombstone { user })));
                writes.push(Write::Delete(keys::ack(&id)));
                writes.push(Write::Delete(pair.key));
            }
            self.kv.write(writes).await?;
            expired += ids.len();
        }
    }

    /// How many of the user's queries have expired and are not yet forgotten.
    pub async fn count_tombstones(&self, user: &str) -> Result<u64, LedgerError> {
        self.kv.count(keys::user_graves(user)).await
    }

    /// Removes the tombstones of the queries that were expired with a cutoff before this one. Their ids are free again.
    pub async fn forget(&self, cutoff_us: i64) -> Result<(), LedgerError> {
        loop {
            let oldest = Read::Range { prefix: keys::GRAVES.into(), from: keys::GRAVES.into(), limit: 1 };
            let [mut oldest] = self.kv.read_each([oldest]).await?;
            let Some(grave) = oldest.pop().filter(|pair| pair.key < keys::graves_at(cutoff_us)) else { return Ok(()) };
            let ids: Vec<QueryId> = format::decode(&grave.value)?;
            let ended = self.kv.read(ids.iter().map(|id| Read::Get(keys::ended(id))).collect()).await?;
            // A query that expired twice is in two graves, and its id may have been used again since the first.
            let tombstones =
                ids.iter().zip(ended).filter_map(|(id, found)| match format::decode(&found.first()?.value) {
                    Ok(Remains::Tombstone { user }) => Some((id, keys::user_graves(&user))),
                    _ => None,
                });
            let doomed = tombstones.flat_map(|(id, graves)| [keys::ack(id), format!("{graves}{id}"), keys::ended(id)]);
            self.kv.write(doomed.chain([grave.key]).map(Write::Delete).collect()).await?;
        }
    }

    /// Removes what crashes and zombies left of retired queries, and gives the space back.
    pub async fn tidy(&self) -> Result<(), LedgerError> {
        let tables = [keys::LIVE, keys::LOG, keys::OWNER, keys::LOCK];
        let answers = self.kv.read_each(tables.map(|table| Read::Keys(table.into()))).await?;
        let ids = |table: usize| answers[table].iter().filter_map(move |pair| keys::id_in(&pair.key, tables[table]));
        let live: BTreeSet<QueryId> = ids(0).collect();
        let strays: BTreeSet<QueryId> = (1..tables.len()).flat_map(ids).filter(|id| !live.contains(id)).collect();
        for query in strays {
            let [ended] = self.kv.read_each([Read::Get(keys::ended(&query))]).await?;
            if !ended.is_empty() {
                let [log, locks] = [keys::log(&query), keys::lock(&query, "")].map(Write::DeletePrefix);
                self.kv.write(vec![log, locks, Write::Delete(keys::owner(&query))]).await?;
            }
        }
        self.tidy_overflow().await?;
        self.kv.compact().await
    }

    /// Takes an expired query out of the live index, where a zombie that crashed in mid-append can have put it back.
    pub async fn unlist_expired(&self, query: &QueryId) -> Result<(), LedgerError> {
        self.kv.write(vec![Write::Delete(keys::record(query, 0))]).await
    }
}
