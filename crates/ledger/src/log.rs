//! Appending to and reading the log of a query.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use holdfast_protocol::{Entry, NodeId, QueryId, QueryLog, Record};
use object_store::path::Path;
use tokio::time::timeout;

use crate::expiry::expired_by_us;
use crate::format::Format;
use crate::kv::{Create, Created, Pair, Read, Write};
use crate::retire::Remains;
use crate::stored::{Lifetime, Stored, Unpacked};
use crate::vetoes::vetoes_of;
use crate::{Ledger, LedgerError, format, keys};

/// A thousand queued queries of this size fill a sixteenth of etcd's default quota.
pub const INLINE_RECORD_BYTES: usize = 128 << 10;

/// A node that is cut off from the store goes on reading live queries, each after this wait.
const WAIT_FOR_ARCHIVE: Duration = Duration::from_millis(500);

/// What a record may take of the ledger.
pub struct Share {
    /// Whose part of the overflow it takes, if the store refuses it.
    pub user: String,
    /// A larger one is moved to the store.
    pub inline_bytes: usize,
}

impl Default for Share {
    fn default() -> Self {
        Self { user: String::new(), inline_bytes: INLINE_RECORD_BYTES }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Appended {
    /// This very record is at the position, whether this try or an earlier one put it there.
    Written,
    /// Another record is at the position, or the query has been retired.
    Conflict,
}

#[derive(Clone, Debug)]
pub enum Found {
    /// Never accepted, or forgotten long after it expired.
    Nothing,
    Query(Reading),
    Expired {
        user: String,
    },
}

#[derive(Clone, Debug)]
pub struct Reading {
    pub log: Arc<QueryLog>,
    pub acknowledged: Option<u64>,
    /// Once the query is retired: the only objects under [`crate::RECORDS`] that it will ever need again.
    pub retired: Option<Vec<Path>>,
}

/// A query that is accepted and not yet retired.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct LiveQuery {
    pub id: QueryId,
    /// A hint, which a crash can leave missing or naming an earlier owner. The log decides.
    pub owner: Option<NodeId>,
}

impl Ledger {
    /// Writes a record if its position is free. Position 0 accepts the query. After an error the outcome is unknown.
    pub async fn append(&self, query: &QueryId, position: u32, record: &Record) -> Result<Appended, LedgerError> {
        Ok(self.append_within(query, position, record, &Share::default()).await?.0)
    }

    /// Like `append`, but within one user's share. Also says how many bytes the ledger
    /// itself was given.
    pub async fn append_within(
        &self,
        query: &QueryId,
        position: u32,
        record: &Record,
        share: &Share,
    ) -> Result<(Appended, u64), LedgerError> {
        let takes_ownership =
            record.entries.iter().any(|entry| matches!(entry, Entry::Accepted(_) | Entry::Claimed { .. }));
        let stored = self.pack(query, record, share.inline_bytes, Lifetime::UntilRetired { user: &share.user }).await?;
        let create = Create {
            key: keys::record(query, position),
            value: format::encode(&stored),
            // Retiring frees every position again. Without the fence, a zombie could take one and believe it.
            fence: Some(keys::ended(query)),
            condition: None,
            vetoes: vetoes_of(record),
            then: takes_ownership.then(|| owner_hint(query, record.writer)).into_iter().collect(),
        };
        let bytes = create.value.len() as u64;
        Ok(match self.create_unless_archived(query, create).await? {
            Created::Yes => (Appended::Written, bytes),
            Created::No | Created::Unmet => (Appended::Conflict, bytes),
        })
    }

    /// Whether [`Self::accept_records`] writes all of them or none.
    pub fn accepts_several_records(&self) -> bool {
        self.kv.is_atomic()
    }

    /// Accepts a query whose id nobody else knows, with its first few records. Returns how many bytes the ledger was given.
    pub async fn accept_records(
        &self,
        query: &QueryId,
        records: &[Arc<Record>],
        share: &Share,
    ) -> Result<u64, LedgerError> {
        let (mut values, lifetime) = (Vec::new(), Lifetime::UntilRetired { user: &share.user });
        for record in records {
            values.push(format::encode(&self.pack(query, &**record, share.inline_bytes, lifetime).await?));
        }
        let later = (1..).zip(&values[1..]).map(|(position, it)| Write::Put(keys::record(query, position), it.clone()));
        let create = Create {
            key: keys::record(query, 0),
            value: values[0].clone(),
            fence: Some(keys::ended(query)),
            condition: None,
            vetoes: vetoes_of(&records[0]),
            then: later.chain([owner_hint(query, records[0].writer)]).collect(),
        };
        match self.create_unless_archived(query, create).await? {
            Created::Yes => Ok(values.iter().map(|value| value.len() as u64).sum()),
            Created::No | Created::Unmet => Err(LedgerError::Unavailable(format!("the id {query} is taken"))),
        }
    }

    /// Reads all that was written of a query before the call. Only what `known` lacks is fetched.
    pub async fn read(&self, query: &QueryId, known: Option<Arc<QueryLog>>) -> Result<Found, LedgerError> {
        let known = known.filter(|known| !known.has_gap);
        match self.read_once(query, known.clone(), false).await? {
            // The query may have been retired or expired under the reader, and its large values collected.
            Found::Query(reading) if reading.log.has_gap => self.read_once(query, known, false).await,
            found => Ok(found),
        }
    }

    /// Like `read`, but a record that is an object of its own counts as lost.
    pub async fn read_outline(&self, query: &QueryId) -> Result<Found, LedgerError> {
        self.read_once(query, None, true).await
    }

    pub(crate) async fn unpack_or_outline<T: Format>(
        &self,
        query: &QueryId,
        stored: Stored,
        settles_for_outline: bool,
    ) -> Result<Unpacked<T>, LedgerError> {
        match stored {
            Stored::Object { outline, .. } if settles_for_outline => format::decode(&outline).map(Unpacked::Outline),
            stored => self.unpack(query, stored).await,
        }
    }

    async fn read_once(
        &self,
        query: &QueryId,
        known: Option<Arc<QueryLog>>,
        settles_for_outline: bool,
    ) -> Result<Found, LedgerError> {
        let live = keys::record(query, 0);
        let reads = [
            Read::Mark(keys::ack(query)),
            if known.is_none() { Read::Get(live) } else { Read::Has(live) },
            Read::Sequence { prefix: keys::log(query), from: known.as_ref().map_or(1, |log| log.next_position) },
            // After the records, because retiring writes it first: if it is still absent, they were whole.
            Read::Get(keys::ended(query)),
            // After that, because purging raises it first.
            Read::Mark(keys::PURGED.into()),
            Read::Mark(keys::EXPIRED.into()),
        ];
        let [acknowledged, first, later, mut ended, purged, expired] = self.kv.read_each(reads).await?;
        let (mut acknowledged, expired_by_us) = (mark_in(acknowledged)?, expired_by_us(expired)?);
        let lookup = self.find_purged(query, mark_in(purged)?);
        let archived = match self.kv.is_atomic() {
            true if !ended.is_empty() => None,
            // Only a coordinator of an earlier release, woken from a long freeze, can have accepted an archived id.
            true if !first.is_empty() => timeout(WAIT_FOR_ARCHIVE, lookup).await.ok().and_then(Result::ok).flatten(),
            _ => lookup.await?,
        };
        let remains = match archived {
            Some(entry) => {
                acknowledged = acknowledged.max(entry.acknowledged);
                Some(self.archived_remains(entry, expired_by_us).await?)
            }
            None => ended.pop().map(|pair| format::decode(&pair.value)).transpose()?,
        };
        // Whoever finds a retirement half done must be given the log, to finish it.
        let may_expire = first.is_empty();
        let (log, retired) = match remains {
            None => {
                let records = first.into_iter().filter(|_| known.is_none()).chain(later).collect();
                (self.fold(query, known, records, settles_for_outline).await?, None)
            }
            Some(Remains::Tombstone { user }) => return Ok(Found::Expired { user }),
            Some(Remains::Retired { log, profile }) => {
                let objects = profile.iter().chain([&log]).filter_map(|stored| stored.object(query)).collect();
                match known.filter(|known| known.ending.is_some()) {
                    Some(known) => (Some(known), Some(objects)),
                    None => {
                        let (Unpacked::Whole(log) | Unpacked::Outline(log)) =
                            self.unpack_or_outline::<QueryLog>(query, log, settles_for_outline).await?;
                        (Some(Arc::new(log)), Some(objects))
                    }
                }
            }
        };
        Ok(match log {
            Some(log) if may_expire && log.ended_at_us().is_some_and(|at_us| at_us <= expired_by_us) => {
                Found::Expired { user: log.acceptance.context.user.clone() }
            }
            Some(log) => Found::Query(Reading { log, acknowledged, retired }),
            None => Found::Nothing,
        })
    }

    async fn fold(
        &self,
        query: &QueryId,
        mut log: Option<Arc<QueryLog>>,
        records: Vec<Pair>,
        settles_for_outline: bool,
    ) -> Result<Option<Arc<QueryLog>>, LedgerError> {
        for pair in records {
            // In a folder, a query can be accepted and appended to between the reads of its first and second keys.
            if pair.key != keys::record(query, log.as_ref().map_or(0, |log| log.next_position)) {
                break;
            }
            let (record, has_gap) =
                match self.unpack_or_outline(query, format::decode(&pair.value)?, settles_for_outline).await? {
                    Unpacked::Whole(record) => (record, false),
                    Unpacked::Outline(record) => (record, true),
                };
            match &mut log {
                Some(log) => {
                    let log = Arc::make_mut(log);
                    log.apply(&record);
                    log.has_gap |= has_gap;
                }
                None => {
                    let no_acceptance = || LedgerError::Damaged(format!("the log of {query} has no acceptance"));
                    let first = QueryLog::new(query.clone(), &record).ok_or_else(no_acceptance)?;
                    log = Some(Arc::new(QueryLog { has_gap, ..first }));
                }
            }
        }
        Ok(log)
    }

    /// Moves the acknowledged page forward, never back.
    pub async fn acknowledge(&self, query: &QueryId, page: u64) -> Result<(), LedgerError> {
        self.kv.write(vec![Write::Raise(keys::ack(query), page)]).await
    }

    /// Every query that was accepted before the call and is not yet retired.
    pub async fn live_queries(&self) -> Result<Vec<LiveQuery>, LedgerError> {
        let [live, hints] = self.kv.read_each([Read::Keys(keys::LIVE.into()), Read::all(keys::OWNER)]).await?;
        Ok(live_queries_in(&live, &hints))
    }

    /// Makes [`LiveQuery::owner`] agree with the log again.
    pub async fn correct_owner(&self, log: &QueryLog) -> Result<(), LedgerError> {
        self.kv.write(vec![owner_hint(&log.id, log.owner)]).await
    }
}

pub(crate) fn owners_in(hints: &[Pair]) -> impl Iterator<Item = (QueryId, NodeId)> {
    hints.iter().filter_map(|pair| Some((keys::id_in(&pair.key, keys::OWNER)?, format::decode(&pair.value).ok()?)))
}

pub(crate) fn live_queries_in(live: &[Pair], hints: &[Pair]) -> Vec<LiveQuery> {
    let owners: HashMap<QueryId, NodeId> = owners_in(hints).collect();
    let ids = live.iter().filter_map(|pair| keys::id_in::<QueryId>(&pair.key, keys::LIVE));
    ids.map(|id| LiveQuery { owner: owners.get(&id).copied(), id }).collect()
}

fn owner_hint(query: &QueryId, owner: NodeId) -> Write {
    Write::Hint(keys::owner(query), format::encode(&owner))
}

/// The answer to a [`Read::Mark`].
pub(crate) fn mark_in(mut found: Vec<Pair>) -> Result<Option<u64>, LedgerError> {
    found.pop().map(mark).transpose()
}

pub(crate) fn mark(pair: Pair) -> Result<u64, LedgerError> {
    let bytes = pair.value[..].try_into().map_err(|_| LedgerError::Damaged(format!("{} is no mark", pair.key)))?;
    Ok(u64::from_be_bytes(bytes))
}
