//! The sequence number, which shows that the ledger is older than the store, or the store older than the ledger.
//!
//! It is written first to the ledger's `cluster/sequence`, and then to the store's [`SequenceNumbers`]. So if the store's
//! copy is read first and is the higher, the ledger has gone back in time. Last it goes to the ledger's `cluster/witnessed`.
//! So if that is read first and is the higher, the store is an old copy.
//!
//! A number under another cluster's id says nothing of this ledger. It shows that a copy of the ledger was adopted with
//! this store, and that one of the two clusters must stop. That is the copy, unless its original has been away.

use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::sync::{MutexGuard, PoisonError};
use std::time::{Duration, Instant};

use holdfast_protocol::{ErrorCode, QueryError};
use holdfast_store::SequenceNumbers;
use tokio::sync::Mutex;

use super::generation::{BETWEEN_LOOKS, LOOKS_AT_STORE};
use crate::kv::{Read, Write};
use crate::log::mark;
use crate::{Ledger, LedgerError, keys};

/// A start raises the number by up to this much, so that two copies of a ledger which start together do not stay level.
const LONGEST_STEP: u64 = 1024;
/// A node that has not compared the numbers for this long has been away, and a copy may have taken its cluster's place.
const AWAY_AFTER: Duration = Duration::from_secs(300);
/// A cluster that runs on this store answers being overtaken within this time.
const CONTESTED_FOR: Duration = Duration::from_secs(30);

/// What one node knows of its own writes of the number.
#[derive(Default)]
pub(crate) struct SequenceWriter {
    /// When the last raise began, and how it ended. The lock is held during every write.
    last_raise: Mutex<Option<(Instant, Result<(), QueryError>)>>,
    /// The number that this node has last found in the store, or put there.
    in_store: AtomicU64,
    /// When the first write began, of those since the last that succeeded.
    trying_since: std::sync::Mutex<Option<Instant>>,
    /// When the last write succeeded.
    succeeded_at: parking_lot::Mutex<Option<Instant>>,
    /// When this node last raised the number past another cluster's.
    overtook_at: parking_lot::Mutex<Option<Instant>>,
    /// Whether this node has begun a generation of its store. Until then a store that is ahead may just be the wrong store.
    is_store_proven: AtomicBool,
}

impl SequenceWriter {
    fn trying_since(&self) -> MutexGuard<'_, Option<Instant>> {
        self.trying_since.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

impl Ledger {
    /// For how long this node has been trying in vain to write the number to the store.
    pub fn unwitnessed_for(&self) -> Duration {
        self.sequence.trying_since().map_or(Duration::ZERO, |since| since.elapsed())
    }

    /// The sequence number that the store was last known to have.
    pub fn sequence_in_store(&self) -> u64 {
        self.sequence.in_store.load(Relaxed)
    }

    /// Like [`Self::sequence_in_store`], but 0 while this node's store may be the wrong one.
    pub(crate) fn sequence_in_proven_store(&self) -> u64 {
        if self.sequence.is_store_proven.load(Relaxed) { self.sequence_in_store() } else { 0 }
    }

    /// Whether this node has lately overtaken another cluster's number.
    pub(crate) fn is_store_contested(&self) -> bool {
        self.sequence.overtook_at.lock().is_some_and(|at| at.elapsed() < CONTESTED_FOR)
    }

    /// Has the number rise as after a change by this node. For a peer that has fallen silent, since only its own memory
    /// knows whether its last changes have a number.
    pub fn witness_soon(&self) {
        self.gate.unwitnessed.store(true, Relaxed);
    }

    /// Raises the number and copies it to the store. Once this succeeds, a ledger that lacks anything which was written
    /// before the call is refused. After `patience` it fails, and the write goes on in the background.
    pub async fn witness_now(&self, patience: Duration) -> Result<(), QueryError> {
        let (ledger, asked) = (self.clone(), Instant::now());
        let raising = tokio::spawn(async move {
            let mut last = ledger.sequence.last_raise.lock().await;
            match &*last {
                // One raise serves all who were waiting when it began.
                Some((began, outcome)) if *began > asked => outcome.clone(),
                _ => {
                    let began = Instant::now();
                    let outcome = ledger.gate.screen(ledger.raise(1).await).map(drop).map_err(QueryError::from);
                    last.insert((began, outcome)).1.clone()
                }
            }
        });
        match tokio::time::timeout(patience, raising).await {
            Ok(Ok(outcome)) => outcome,
            _ => Err(QueryError::new(ErrorCode::StoreUnavailable, "the store has not taken the sequence number")),
        }
    }

    /// Raises the number and begins a generation, so that every earlier copy of the ledger or the store is seen to be old.
    pub async fn leave_copies_behind(&self) -> Result<(), LedgerError> {
        let _writing = self.sequence.last_raise.lock().await;
        self.gate.screen(self.raise(rand::random_range(1..=LONGEST_STEP)).await)?;
        self.gate.screen(self.begin_generation(self.sequence.is_store_proven.load(Relaxed)).await)?;
        self.sequence.is_store_proven.store(true, Relaxed);
        Ok(())
    }

    /// Brings the store's copy up to date. A node's first success also begins a generation.
    pub(crate) async fn tell_store(&self) -> Result<(), LedgerError> {
        if !self.sequence.is_store_proven.load(Relaxed) {
            return self.leave_copies_behind().await;
        }
        let _writing = self.sequence.last_raise.lock().await;
        self.raise(0).await.map(drop)
    }

    /// Refuses a ledger that was restored without its store.
    pub(crate) async fn check_ledger_is_current(&self) -> Result<(), LedgerError> {
        self.check_ledger_has_number(SequenceNumbers::list(&self.store).await?.highest()).await
    }

    /// Refuses a ledger that has not reached a number which was read from the store.
    pub(super) async fn check_ledger_has_number(&self, in_store: u64) -> Result<(), LedgerError> {
        if self.read_mark(keys::SEQUENCE).await? < in_store { Err(LedgerError::BehindStore) } else { Ok(()) }
    }

    /// Makes even an old ledger pass for current.
    pub(crate) async fn accept_ledger(&self) -> Result<(), LedgerError> {
        let in_store = SequenceNumbers::list(&self.store).await?.highest();
        self.gate.back_end.write(vec![Write::Raise(keys::SEQUENCE.into(), in_store)]).await
    }

    /// Refuses a copy of the store that was made before the store took this number. One that has lost all its numbers
    /// shows no age.
    pub(crate) async fn check_store_has_number(&self, witnessed: u64) -> Result<(), LedgerError> {
        for _ in 0..LOOKS_AT_STORE {
            if !(1..witnessed).contains(&SequenceNumbers::list(&self.store).await?.highest()) {
                return Ok(());
            }
            tokio::time::sleep(BETWEEN_LOOKS).await;
        }
        Err(LedgerError::OldStore)
    }

    /// The number to go on from, given the ledger's and the store's `copies`, which were read first.
    fn least_number(&self, in_ledger: u64, copies: &SequenceNumbers) -> Result<u64, LedgerError> {
        if copies.highest() <= in_ledger {
            return Ok(in_ledger);
        }
        if !self.sequence.is_store_proven.load(Relaxed) {
            return Err(LedgerError::BehindStore);
        }
        let identity = &self.gate.check()?.identity;
        let is_ahead = |cluster: &String| copies.highest_of(cluster) > in_ledger;
        if is_ahead(&identity.cluster_id) {
            return Err(LedgerError::Rewound);
        }
        let has_been_away = self.sequence.succeeded_at.lock().is_none_or(|at| at.elapsed() > AWAY_AFTER);
        // One number may be the last write of a coordinator that slept through a restore. An original that runs answers.
        let original_runs = identity.earlier_ids.iter().any(is_ahead) && self.is_store_contested();
        if has_been_away || original_runs {
            return Err(LedgerError::BehindStore);
        }
        Ok(copies.highest() + LONGEST_STEP)
    }

    /// Checks the number against the store's copy, raises it by `step`, and returns it once the store has it.
    async fn raise(&self, step: u64) -> Result<u64, LedgerError> {
        let (cluster, store) = (self.cluster_id()?, self.store.clone());
        self.sequence.trying_since().get_or_insert_with(Instant::now);
        let copies = SequenceNumbers::list(&store).await?;
        let in_store = copies.highest_of(cluster);
        self.sequence.in_store.store(in_store, Relaxed);
        let found = self.read_mark(keys::SEQUENCE).await?;
        let number = self.least_number(found, &copies)? + step;
        let overtakes = copies.highest() > found;
        if number > found {
            self.gate.back_end.write(vec![Write::Raise(keys::SEQUENCE.into(), number)]).await?;
        }
        if number > in_store {
            SequenceNumbers::put(&store, cluster, number).await?;
            tokio::spawn(async move { copies.prune(&store).await });
        }
        self.sequence.in_store.store(number, Relaxed);
        *self.sequence.trying_since() = None;
        *self.sequence.succeeded_at.lock() = Some(Instant::now());
        if overtakes {
            *self.sequence.overtook_at.lock() = Some(Instant::now());
        }
        Ok(number)
    }

    pub(crate) async fn read_mark(&self, key: &str) -> Result<u64, LedgerError> {
        let [mut found] = self.gate.back_end.read_each([Read::Mark(key.into())]).await?;
        found.pop().map_or(Ok(0), mark)
    }
}
