//! Shrinking the log of an ended query to what serving it needs, and the history that this leaves.

use std::collections::BTreeMap;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use holdfast_protocol::{
    Acceptance, Change, Class, Clearance, ErrorCode, NodeId, Outcome, Profile, QueryId, QueryLog, QueryState,
    QueryStats, Segment,
};
use serde::Serialize;
use tokio::time::timeout;

use crate::audit::Unaudited;
use crate::expiry::expired_by_us;
use crate::kv::{Create, Created, Read, Write};
use crate::log::mark_in;
use crate::stored::{Lifetime, Stored, Unpacked, pack_inline};
use crate::{Ledger, LedgerError, format, keys, verdicts};

const DIGEST_SQL_BYTES: usize = 240;
/// A listing does without the archive after this long.
const LISTING_PATIENCE: Duration = Duration::from_secs(5);
/// Only the owner has the profile, so the others leave it so long to retire a query.
const OWNERS_TURN: Duration = Duration::from_secs(5);

/// How much of the ledger a retired query may take until it is archived. What is larger is an object of its own.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Footprint {
    /// Has room for any result that a worker hands back without the store.
    Ample,
    /// For when the query may stay long.
    Small,
}

impl Footprint {
    pub const fn bytes(self) -> u64 {
        match self {
            Self::Ample => 24 << 10,
            Self::Small => 4 << 10,
        }
    }

    fn log_bytes(self) -> usize {
        self.bytes() as usize * 3 / 4
    }

    /// The rest, less some room for the keys that list the query.
    fn profile_bytes(self) -> usize {
        self.bytes() as usize / 4 - 512
    }
}

/// The value of `ended/<query>`.
#[derive(Debug, PartialEq)]
pub(crate) enum Remains {
    Retired { log: Stored, profile: Option<Stored> },
    Tombstone { user: String },
}

pub struct History {
    pub digests: Vec<Digest>,
    /// False if the archive could not be read, so that only the queries which are still in the ledger are here.
    pub is_whole: bool,
}

/// One line of a list of queries.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct Digest {
    pub id: QueryId,
    pub user: String,
    pub class: Class,
    /// The start of it.
    pub sql: String,
    pub state: QueryState,
    pub error: Option<ErrorCode>,
    pub owner: NodeId,
    pub accepted_at_us: i64,
    pub elapsed_ms: Option<u64>,
    pub rows: u64,
    pub stats: QueryStats,
    /// What its client calls itself.
    pub source: Option<String>,
    #[serde(skip)]
    pub clearance: Clearance,
    #[serde(skip)]
    pub credential: Option<u64>,
    #[serde(skip)]
    pub groups: Vec<u64>,
    #[serde(skip)]
    pub has_barrier: bool,
}

impl Digest {
    pub fn of(log: &QueryLog) -> Self {
        let Acceptance { sql, context, access, origin, .. } = &*log.acceptance;
        Self {
            id: log.id.clone(),
            user: context.user.clone(),
            class: context.class,
            sql: sql[..sql.floor_char_boundary(DIGEST_SQL_BYTES)].to_owned(),
            state: log.state(),
            error: log.error().map(|error| error.code),
            owner: log.owner,
            accepted_at_us: context.accepted_at_us,
            elapsed_ms: log.ending.as_ref().map(|ending| ending.duration_ms()),
            rows: log.segments.iter().map(|(_, segment)| segment.rows).sum(),
            stats: log.stats,
            source: origin.as_ref().map(|origin| origin.source.clone()),
            clearance: access.clearance,
            credential: access.credential,
            groups: access.groups.clone(),
            has_barrier: access.has_barrier,
        }
    }
}

/// Also removes the locks of a write whose token begins with `token`.
fn removal_of_log(query: &QueryId, token: Option<&str>) -> Vec<Write> {
    let mut deletions = Vec::from_iter(token.map(|token| Write::DeletePrefix(keys::lock(query, token))));
    // The live key goes last: for as long as it is there, someone will come back to finish the job.
    deletions.extend([
        Write::DeletePrefix(keys::announced(query)),
        Write::DeletePrefix(keys::log(query)),
        Write::DeletePrefix(keys::overflow(query)),
        Write::Delete(keys::owner(query)),
        Write::Delete(keys::record(query, 0)),
    ]);
    deletions
}

impl Ledger {
    /// Replaces the records of an ended query by one small value, and takes it out of the live index. Anyone may do
    /// this, any number of times. A query that has not ended is left alone.
    pub async fn retire(
        &self,
        log: &QueryLog,
        profile: Option<&Profile>,
        footprint: Footprint,
    ) -> Result<(), LedgerError> {
        if log.ending.is_none() {
            return Ok(());
        }
        let mut remains = pin!(self.pack_remains(log, profile, footprint));
        let prompt = timeout(OWNERS_TURN, &mut remains).await.ok();
        // The store may fail this node alone. A query that has no hint of an owner is every coordinator's to retire.
        if !matches!(prompt, Some(Ok(_))) {
            self.kv.write(vec![Write::Delete(keys::owner(&log.id))]).await?;
        }
        let remains = match prompt {
            Some(remains) => remains?,
            None => remains.await?,
        };
        self.replace_log(log, &remains).await
    }

    /// Accepts and retires, in one write, an ended read whose id nobody else knows. Returns false, having written
    /// nothing, if that would need the store, or if the id has been shut out.
    pub async fn accept_retired(
        &self,
        log: &QueryLog,
        profile: &Profile,
        footprint: Footprint,
    ) -> Result<bool, LedgerError> {
        let Some(create) = self.retired_at_once(log, profile, footprint).await? else { return Ok(false) };
        Ok(self.create_first_key(&log.id, create).await? == Created::Yes)
    }

    /// Sees to it that the id has been accepted, or never will be. If it was free, it reads as expired from now on.
    pub async fn shut_out(&self, query: &QueryId) -> Result<(), LedgerError> {
        let value = format::encode(&Remains::Tombstone { user: String::new() });
        let create =
            Create { key: keys::ended(query), value, fence: Some(keys::record(query, 0)), ..Create::default() };
        self.create_first_key(query, create).await.map(drop)
    }

    /// Like [`Self::accept_retired`], for an id that other coordinators may be accepting too, or have accepted. It also
    /// returns false if the id is taken, or if the ledger cannot check that and write in one step.
    pub async fn accept_retired_if_free(
        &self,
        log: &QueryLog,
        profile: &Profile,
        footprint: Footprint,
    ) -> Result<bool, LedgerError> {
        if !self.kv.is_atomic() {
            return Ok(false);
        }
        let Some(create) = self.retired_at_once(log, profile, footprint).await? else { return Ok(false) };
        let create = Create { fence: Some(keys::record(&log.id, 0)), ..create };
        Ok(self.create_first_key(&log.id, create).await? == Created::Yes)
    }

    async fn retired_at_once(
        &self,
        log: &QueryLog,
        profile: &Profile,
        footprint: Footprint,
    ) -> Result<Option<Create>, LedgerError> {
        let (packed, profile) = (pack_inline(&shrink(log)).await?, pack_inline(profile).await?);
        if packed.len() > footprint.log_bytes() || profile.len() > footprint.profile_bytes() {
            return Ok(None);
        }
        let remains = Remains::Retired { log: Stored::Inline(packed), profile: Some(Stored::Inline(profile)) };
        let (key, value) = (keys::ended(&log.id), format::encode(&remains));
        Ok(Some(Create { key, value, then: listings(log).into(), ..Create::default() }))
    }

    async fn pack_remains(
        &self,
        log: &QueryLog,
        profile: Option<&Profile>,
        footprint: Footprint,
    ) -> Result<Remains, LedgerError> {
        let query = &log.id;
        let profile = match profile {
            Some(profile) => Some(self.pack(query, profile, footprint.profile_bytes(), Lifetime::UntilExpired).await?),
            None => None,
        };
        let log = self.pack(query, &shrink(log), footprint.log_bytes(), Lifetime::UntilExpired).await?;
        Ok(Remains::Retired { log, profile })
    }

    /// Like `retire`, for a query that is due to expire. It leaves only the tombstone, and so needs no room in the store.
    pub async fn retire_expired(&self, log: &QueryLog) -> Result<(), LedgerError> {
        self.replace_log(log, &Remains::Tombstone { user: log.acceptance.context.user.clone() }).await
    }

    async fn replace_log(&self, log: &QueryLog, remains: &Remains) -> Result<(), LedgerError> {
        let (query, Some(_)) = (&log.id, &log.ending) else { return Ok(()) };
        let mut then = Vec::from_iter(verdicts::put(log).await?);
        then.extend(listings(log));
        then.extend(crate::locks::unknown_commits::put(log));
        // Otherwise the query gets its audit line from its log, when it is archived.
        if matches!(remains, Remains::Tombstone { .. }) {
            then.push(Unaudited::of(log).put());
        }
        let deletions = removal_of_log(query, log.acceptance.change.as_ref().map(|it| it.token.as_str()));
        then.extend(deletions.clone());
        let create =
            Create { key: keys::ended(query), value: format::encode(remains), then: then.clone(), ..Create::default() };
        match self.create_unless_archived(query, create).await? {
            Created::Yes => Ok(()),
            Created::No => self.kv.write(then).await,
            Created::Unmet => self.kv.write(deletions).await,
        }
    }

    /// An old ledger beside a newer store has the logs of queries that have since ended and been archived. Reads do not wait
    /// long for the archive if there is a log, so those would come to life again.
    pub(crate) async fn drop_logs_of_archived(&self) -> Result<(), LedgerError> {
        let version = self.latest_view().await?.version;
        for query in self.live_queries().await? {
            if self.find_archived(&query.id, version).await?.is_some() {
                self.kv.write(removal_of_log(&query.id, Some(""))).await?;
            }
        }
        Ok(())
    }

    /// What is left of a query, if it is retired.
    pub(crate) async fn remains(&self, query: &QueryId) -> Result<Option<Remains>, LedgerError> {
        let [purged, expired] = [keys::PURGED, keys::EXPIRED].map(|key| Read::Mark(key.into()));
        let [mut ended, purged, expired] = self.kv.read_each([Read::Get(keys::ended(query)), purged, expired]).await?;
        if let Some(pair) = ended.pop() {
            return format::decode(&pair.value).map(Some);
        }
        match self.find_purged(query, mark_in(purged)?).await? {
            Some(entry) => self.archived_remains(entry, expired_by_us(expired)?).await.map(Some),
            None => Ok(None),
        }
    }

    /// The profile that the query was retired with.
    pub async fn profile(&self, query: &QueryId) -> Result<Option<Profile>, LedgerError> {
        match self.remains(query).await? {
            Some(Remains::Retired { profile: Some(profile), .. }) => {
                let (Unpacked::Whole(profile) | Unpacked::Outline(profile)) = self.unpack(query, profile).await?;
                Ok(Some(profile))
            }
            _ => Ok(None),
        }
    }

    /// How many of the user's queries are retired and still in the ledger.
    pub async fn count_retired(&self, user: &str) -> Result<u64, LedgerError> {
        self.kv.count(keys::user_history(user)).await
    }

    /// Up to `limit` of the retired queries that have not expired, of one user or of all, the last to end first.
    pub async fn history(&self, user: Option<&str>, limit: usize) -> Result<History, LedgerError> {
        let (prefix, limit) = (user.map_or_else(|| keys::HISTORY.into(), keys::user_history), limit.max(1));
        let range = Read::Range { from: prefix.clone(), prefix: prefix.clone(), limit };
        // In this order, a query that is archived in between is seen twice rather than never.
        let [mut pairs, expired] = self.kv.read_each([range, Read::Mark(keys::EXPIRED.into())]).await?;
        let expired_by_us = expired_by_us(expired)?;
        let archived = timeout(LISTING_PATIENCE, self.archived_listing(&prefix, expired_by_us, limit)).await;
        let archived = archived.ok().and_then(Result::ok);
        let is_whole = archived.is_some();
        pairs.extend(archived.into_iter().flatten());
        pairs.sort_by(|a, b| a.key.cmp(&b.key));
        pairs.dedup_by(|a, b| a.key == b.key);
        let end = keys::history_at(&prefix, expired_by_us);
        let digests =
            pairs.iter().take_while(|pair| pair.key < end).filter_map(|pair| format::decode(&pair.value).ok());
        Ok(History { digests: digests.take(limit).collect(), is_whole })
    }
}

/// Puts an ended query in its user's history and in that of all.
fn listings(log: &QueryLog) -> [Write; 2] {
    let digest = format::encode(&Digest::of(log));
    let [of_user, of_all] = keys::digests(&log.id, &log.acceptance.context.user, log.ended_at_us().unwrap_or(0));
    [Write::Hint(of_user, digest.clone()), Write::Put(of_all, digest)]
}

/// The log of an ended query, without the plan and all else that only a scheduler needs.
pub fn shrink(log: &QueryLog) -> QueryLog {
    let mut segments = log.segments.clone();
    if log.ending.as_ref().is_some_and(|ending| ending.outcome != Outcome::Complete) {
        segments.iter_mut().for_each(|(_, segment)| segment.inline = None);
    }
    let change = log.acceptance.change.clone().map(|change| Change { intent: Bytes::new(), ..change });
    let names = |prepared: &Vec<Segment>| prepared.iter().map(|segment| Segment { inline: None, ..*segment }).collect();
    QueryLog {
        id: log.id.clone(),
        prepared: log.prepared.as_ref().map(names),
        note: log.note.clone(),
        acceptance: Arc::new(Acceptance { plan: Bytes::new(), change, ..Acceptance::clone(&log.acceptance) }),
        steps: Vec::new(),
        choices: BTreeMap::new(),
        saved: Vec::new(),
        released: BTreeMap::new(),
        crashes: Vec::new(),
        used: BTreeMap::new(),
        panics: Vec::new(),
        crashed_owners: 0,
        probation: Default::default(),
        reprieve: None,
        waited: Default::default(),
        segments,
        ending: log.ending.clone(),
        ..*log
    }
}
