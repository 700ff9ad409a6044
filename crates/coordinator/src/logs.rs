//! A bounded cache of folded logs, and a way to wait for one to grow.
//!
//! A cached log is a true prefix of the real one. What it says has happened has happened, but it cannot show that
//! something has not: only [`Logs::read`] can.

use std::collections::HashMap;
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use holdfast_ledger::{Found, Ledger, LedgerError};
use holdfast_protocol::{QueryId, QueryLog, Record};
use moka::policy::EvictionPolicy;
use moka::sync::Cache;
use parking_lot::Mutex;
use tokio::sync::watch;

/// Far shorter than a tombstone lasts, so that a log is never mistaken for that of a later query with the same id.
const CACHED_FOR: Duration = Duration::from_secs(3600);
/// Most logs are never asked for again once their client has had its result.
const FORGET_AFTER: Duration = Duration::from_mins(10);
const MOST_UNREADABLE: u64 = 100_000;
/// How long polls of a live query may go on trusting its owner, without a look at the ledger.
const UNCHECKED_FOR: Duration = Duration::from_secs(10);
const MOST_POLLED: u64 = 100_000;
const LARGE_BYTES: usize = 1 << 20;

pub struct Logs {
    ledger: Ledger,
    cache: Cache<QueryId, Arc<QueryLog>>,
    /// The large logs that requests are holding, whether or not the cache has room for them.
    in_use: Mutex<HashMap<QueryId, Weak<QueryLog>>>,
    /// Since when every read has found a record unreadable.
    unreadable: Cache<QueryId, Instant>,
    /// The live queries that have been read from the ledger within [`UNCHECKED_FOR`].
    read_lately: Cache<QueryId, ()>,
    watched: Mutex<HashMap<QueryId, watch::Sender<u32>>>,
}

impl Logs {
    pub fn new(ledger: Ledger, capacity_bytes: u64) -> Self {
        let cache = Cache::builder()
            .max_capacity(capacity_bytes)
            .weigher(|_, log: &Arc<QueryLog>| log.memory_bytes().try_into().unwrap_or(u32::MAX))
            .eviction_policy(EvictionPolicy::lru())
            .time_to_live(CACHED_FOR)
            .time_to_idle(FORGET_AFTER)
            .build();
        let unreadable = Cache::builder().max_capacity(MOST_UNREADABLE).time_to_idle(CACHED_FOR).build();
        let read_lately = Cache::builder().max_capacity(MOST_POLLED).time_to_live(UNCHECKED_FOR).build();
        Self { ledger, cache, in_use: Mutex::default(), unreadable, read_lately, watched: Mutex::default() }
    }

    pub fn cached(&self, query: &QueryId) -> Option<Arc<QueryLog>> {
        self.cache.get(query)
    }

    pub fn was_read_lately(&self, query: &QueryId) -> bool {
        self.read_lately.contains_key(query)
    }

    /// Asks the ledger for what the cache lacks.
    pub async fn read(&self, query: &QueryId) -> Result<Found, LedgerError> {
        let known = self.cached(query).or_else(|| self.in_use.lock().get(query)?.upgrade());
        let found = self.ledger.read(query, known).await;
        match found {
            Err(LedgerError::Unreadable(_)) => drop(self.unreadable.get_with_by_ref(query, Instant::now)),
            Ok(_) if self.unreadable.contains_key(query) => self.unreadable.invalidate(query),
            _ => {}
        }
        let mut found = found?;
        match &mut found {
            Found::Query(reading) => {
                self.share(&mut reading.log);
                self.remember(reading.log.clone());
                if reading.log.ending.is_none() {
                    self.read_lately.insert(query.clone(), ());
                }
            }
            Found::Expired { .. } => self.cache.invalidate(query),
            Found::Nothing => {}
        }
        Ok(found)
    }

    /// However many requests have read a large log at once, and however long they wait with it, they keep one copy.
    fn share(&self, log: &mut Arc<QueryLog>) {
        if log.has_gap || log.memory_bytes() < LARGE_BYTES {
            return;
        }
        let mut in_use = self.in_use.lock();
        in_use.retain(|_, log| log.strong_count() > 0);
        match in_use.get(&log.id).and_then(Weak::upgrade).filter(|other| other.next_position == log.next_position) {
            Some(same) => *log = same,
            None => drop(in_use.insert(log.id.clone(), Arc::downgrade(log))),
        }
    }

    /// Enough to show the query or to end it, though the store will not give one of its records.
    pub async fn read_at_least_outline(&self, query: &QueryId) -> Result<Found, LedgerError> {
        match self.read(query).await {
            Err(LedgerError::Unreadable(_)) => self.ledger.read_outline(query).await,
            found => found,
        }
    }

    pub fn unreadable_for(&self, query: &QueryId) -> Duration {
        self.unreadable.get(query).map_or(Duration::ZERO, |since| since.elapsed())
    }

    /// Takes note of a record that is in the ledger.
    pub fn appended(&self, query: &QueryId, position: u32, record: &Record) {
        match self.cached(query) {
            Some(mut log) if log.next_position == position => {
                Arc::make_mut(&mut log).apply(record);
                self.remember(log);
            }
            _ => self.wake(query, position + 1),
        }
    }

    pub fn remember(&self, log: Arc<QueryLog>) {
        let (query, length) = (log.id.clone(), log.next_position);
        if log.has_gap {
            // Its owner still has the whole of it, and may yet retire it whole.
            return self.wake(&query, length);
        }
        let compact = || if log.ending.is_some() { Arc::new(holdfast_ledger::shrink(&log)) } else { log.clone() };
        self.cache.entry_by_ref(&query).or_insert_with_if(compact, |cached| cached.next_position < length);
        // By itself the cache makes room only after dozens of insertions, however large they are.
        if log.memory_bytes() >= LARGE_BYTES {
            self.cache.run_pending_tasks();
        }
        self.wake(&query, length);
    }

    fn wake(&self, query: &QueryId, length: u32) {
        if let Some(watchers) = self.watched.lock().get(query) {
            watchers.send_modify(|known| *known = length.max(*known));
        }
    }

    /// Returns once this node knows that the log holds more than `length` records.
    pub async fn grown(&self, query: &QueryId, length: u32) {
        let receiver = self.watched.lock().entry(query.clone()).or_default().subscribe();
        let mut watcher = Watcher { logs: self, query, receiver: Some(receiver) };
        if self.cached(query).is_none_or(|log| log.next_position <= length)
            && let Some(receiver) = &mut watcher.receiver
        {
            let _ = receiver.wait_for(|known| *known > length).await;
        }
    }
}

/// The last watcher of a query to leave takes its channel away.
struct Watcher<'a> {
    logs: &'a Logs,
    query: &'a QueryId,
    receiver: Option<watch::Receiver<u32>>,
}

impl Drop for Watcher<'_> {
    fn drop(&mut self) {
        let mut watched = self.logs.watched.lock();
        self.receiver = None;
        if watched.get(self.query).is_some_and(watch::Sender::is_closed) {
            watched.remove(self.query);
        }
    }
}
