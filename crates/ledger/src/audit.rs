//! What the audit log does not have yet.
//!
//! Most queries get their line as they are archived. One that is retired without its log joins a queue in the same step.
//! It stays there until somebody says that its line is in the store.
//!
//! A statement that is refused has no log. Its line waits here only if the store has not taken it.

use bytes::Bytes;
use holdfast_protocol::{Origin, QueryLog};

use crate::kv::{MAX_WRITES, Pair, Read, Write};
use crate::outline::{AND_MORE, abridge_names};
use crate::{Digest, Ledger, LedgerError, abridge_to, format, keys};

/// While the store takes no writes, the queue has this much for each query that ends.
const KEPT_SQL_BYTES: usize = 2 << 10;
/// The previous release put the queries of a ledger's first seconds in the second.
const QUEUES: [&str; 2] = [keys::AUDIT, keys::UNAUDITED];
const MOST_REFUSALS: u64 = 8192;

pub struct KeptRefusal {
    key: String,
    pub day: String,
    pub line: Bytes,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Unaudited {
    /// With more of the SQL than a listing has.
    pub digest: Digest,
    pub catalog: String,
    pub schema: String,
    pub origin: Option<Origin>,
    pub tables: Vec<String>,
    pub target: Option<String>,
}

impl Unaudited {
    pub(crate) fn of(log: &QueryLog) -> Self {
        Self::abridged(log, KEPT_SQL_BYTES)
    }

    pub(crate) fn whole(log: &QueryLog) -> Self {
        Self::abridged(log, usize::MAX)
    }

    fn abridged(log: &QueryLog, bytes: usize) -> Self {
        let acceptance = &log.acceptance;
        Self {
            digest: Digest { sql: abridge_to(&acceptance.sql, bytes), ..Digest::of(log) },
            catalog: acceptance.context.catalog.clone(),
            schema: acceptance.context.schema.clone(),
            origin: acceptance.origin.clone(),
            tables: abridge_names(&acceptance.access.tables, bytes),
            target: acceptance.access.target.clone(),
        }
    }

    /// If so, the query's log has the rest until it expires.
    pub fn is_abridged(&self) -> bool {
        self.digest.sql.len() > KEPT_SQL_BYTES || self.tables.last().is_some_and(|last| last == AND_MORE)
    }

    pub(crate) fn put(&self) -> Write {
        Write::Put(self.key(keys::AUDIT), format::encode(self))
    }

    fn key(&self, queue: &str) -> String {
        keys::audit(queue, &self.digest.id, self.digest.accepted_at_us)
    }
}

impl Ledger {
    /// Up to `limit` of the queue, the first to be accepted first.
    pub async fn unaudited(&self, limit: usize) -> Result<Vec<Unaudited>, LedgerError> {
        let oldest = QUEUES.map(|queue| Read::Range { prefix: queue.into(), from: queue.into(), limit });
        self.kv.read_each(oldest).await?.iter().flatten().take(limit).map(|pair| format::decode(&pair.value)).collect()
    }

    /// Returns false if there is no room.
    pub async fn keep_refusal(&self, day: &str, line: Bytes) -> Result<bool, LedgerError> {
        if self.kv.count(keys::REFUSED.into()).await? >= MOST_REFUSALS {
            return Ok(false);
        }
        let key = format!("{}{day}.{:016x}", keys::REFUSED, rand::random::<u64>());
        self.kv.write(vec![Write::Put(key, line)]).await.map(|()| true)
    }

    pub async fn kept_refusals(&self, limit: usize) -> Result<Vec<KeptRefusal>, LedgerError> {
        let oldest = Read::Range { prefix: keys::REFUSED.into(), from: keys::REFUSED.into(), limit };
        let [pairs] = self.kv.read_each([oldest]).await?;
        let read = |Pair { key, value }| Some(KeptRefusal { day: keys::id_in(&key, keys::REFUSED)?, key, line: value });
        Ok(pairs.into_iter().filter_map(read).collect())
    }

    pub async fn forget_refusals(&self, refusals: &[KeptRefusal]) -> Result<(), LedgerError> {
        for some in refusals.chunks(MAX_WRITES) {
            self.kv.write(some.iter().map(|refusal| Write::Delete(refusal.key.clone())).collect()).await?;
        }
        Ok(())
    }

    pub async fn mark_audited(&self, queries: &[Unaudited]) -> Result<(), LedgerError> {
        for some in queries.chunks(MAX_WRITES / QUEUES.len()) {
            self.kv
                .write(some.iter().flat_map(|it| QUEUES.map(|queue| Write::Delete(it.key(queue)))).collect())
                .await?;
        }
        Ok(())
    }
}
