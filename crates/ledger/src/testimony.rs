//! What the store is told of the ledger's progress, and the ledger of the store's, so that an old copy of either is refused.
//!
//! The store holds the ledger's sequence number, and a ledger with a lower one is behind. The ledger holds the number of
//! the latest *stamp*, an empty object that each coordinator puts in the store when it starts, and a store without that
//! one is behind. So a copy is found out as soon as the original has been used. Each stamp has only one successor, so of
//! two coordinators that start at once on two copies, one finds that it is behind.

use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::sync::{MutexGuard, PoisonError};
use std::time::{Duration, Instant};

use bytes::Bytes;
use holdfast_protocol::keys::{CLUSTER, SEQUENCE, stamp, stamp_in};
use object_store::ObjectStoreExt;
use tokio::sync::Mutex;

use crate::kv::{Create, Created, MAX_WRITES, Read, Write};
use crate::log::mark;
use crate::{Ledger, LedgerError, keys};

/// A stamp raises the number by up to this much, so that two copies which start together do not stay level.
const LONGEST_STEP: u64 = 1024;
/// A replica of the store may lag, and a peer may be replacing the stamp.
const LOOKS_FOR_STAMP: u32 = 4;
const BETWEEN_LOOKS: Duration = Duration::from_millis(500);

#[derive(Default)]
pub(crate) struct Testimony {
    /// Held while this node tells the store. It says when the last raise began.
    turn: Mutex<Option<Instant>>,
    /// The number that this node has last found in the store, or put there. A peer's late write can set it back.
    told: AtomicU64,
    /// When the first try to tell it began, of those since the last that succeeded.
    trying_since: std::sync::Mutex<Option<Instant>>,
    /// From then on this node's store is the real one, even if it should lose a stamp.
    has_stamped: AtomicBool,
}

impl Testimony {
    fn trying_since(&self) -> MutexGuard<'_, Option<Instant>> {
        self.trying_since.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

impl Ledger {
    /// For how long this node has been trying in vain to tell the store.
    pub fn unwitnessed_for(&self) -> Duration {
        self.testimony.trying_since().map_or(Duration::ZERO, |since| since.elapsed())
    }

    /// Has the store witness all that is in the ledger now, and waits for that for so long. Returns the sequence
    /// number that the store was last known to have.
    pub async fn witness_now(&self, patience: Duration) -> u64 {
        let (ledger, asked) = (self.clone(), Instant::now());
        let telling = tokio::spawn(async move {
            let mut began = ledger.testimony.turn.lock().await;
            // One raise serves all who were waiting when it began.
            if ledger.gate.check().is_ok() && began.is_none_or(|began| began < asked) {
                *began = Some(Instant::now());
                let _ = ledger.gate.screen(ledger.testify(1).await);
            }
        });
        let _ = tokio::time::timeout(patience, telling).await;
        self.testimony.told.load(Relaxed)
    }

    /// Puts any copy of the ledger or the store behind, for a coordinator that is about to start on one.
    pub async fn leave_copies_behind(&self) -> Result<(), LedgerError> {
        self.gate.check()?;
        self.gate.screen(self.stamp_store().await)
    }

    pub(crate) async fn tell_store(&self) -> Result<(), LedgerError> {
        if !self.testimony.has_stamped.load(Relaxed) {
            return self.stamp_store().await;
        }
        let _turn = self.testimony.turn.lock().await;
        self.testify(0).await.map(drop)
    }

    async fn stamp_store(&self) -> Result<(), LedgerError> {
        let _turn = self.testimony.turn.lock().await;
        loop {
            let before = match self.testimony.has_stamped.load(Relaxed) {
                true => self.latest_stamp().await?,
                false => self.check_stamp().await?,
            };
            let number = self.testify(rand::random_range(1..=LONGEST_STEP)).await?;
            // Two copies must never get the same stamp.
            if self.create_mark(keys::stamp_drawn(number), rand::random()).await? == Created::No {
                continue;
            }
            self.store.put(&stamp(number).into(), "".into()).await?;
            self.create_mark(keys::stamp_after(before), number).await?;
            if self.latest_stamp().await? == number {
                self.testimony.has_stamped.store(true, Relaxed);
                let _ = self.remove_stamps_before(number).await;
                return Ok(());
            }
        }
    }

    /// A successor is chosen first and made the latest afterwards, by whoever finds it.
    async fn latest_stamp(&self) -> Result<u64, LedgerError> {
        let mut number = self.read_mark(keys::STAMP).await?;
        loop {
            // In this order, because a stamp that is no longer the latest can be given a successor again.
            let reads = [Read::Get(keys::stamp_after(number)), Read::Mark(keys::STAMP.into())];
            let [successor, latest] = self.gate.back_end.read_each(reads).await?.map(|mut found| found.pop());
            number = match (successor.map(mark).transpose()?, latest.map_or(Ok(0), mark)?) {
                (_, latest) if latest != number => latest,
                (Some(successor), _) if successor > number => {
                    self.gate.back_end.write(vec![Write::Raise(keys::STAMP.into(), successor)]).await?;
                    successor
                }
                _ => return Ok(number),
            };
        }
    }

    async fn remove_stamps_before(&self, latest: u64) -> Result<(), LedgerError> {
        let [pairs] = self.gate.back_end.read_each([Read::Keys(keys::STAMPS.into())]).await?;
        let old = pairs.into_iter().filter(|pair| keys::stamp_in(&pair.key).is_some_and(|number| number < latest));
        for some in Vec::from_iter(old.map(|pair| Write::Delete(pair.key))).chunks(MAX_WRITES) {
            self.gate.back_end.write(some.to_vec()).await?;
        }
        for object in self.store.list_with_delimiter(Some(&CLUSTER.into())).await?.objects {
            if stamp_in(object.location.as_ref()).is_some_and(|number| number < latest) {
                self.store.delete(&object.location).await?;
            }
        }
        Ok(())
    }

    /// Returns the latest stamp, if the store has it.
    pub(crate) async fn check_stamp(&self) -> Result<u64, LedgerError> {
        let mut number = 0;
        for _ in 0..LOOKS_FOR_STAMP {
            number = self.latest_stamp().await?;
            if number == 0 || self.read_text(&stamp(number)).await?.is_some() {
                return Ok(number);
            }
            if self.latest_stamp().await? == number {
                tokio::time::sleep(BETWEEN_LOOKS).await;
            }
        }
        match self.latest_stamp().await? == number {
            true => Err(LedgerError::OldStore(stamp(number))),
            false => Err(LedgerError::Unavailable("other coordinators keep starting".into())),
        }
    }

    pub(crate) async fn sequence_in_store(&self) -> Result<u64, LedgerError> {
        Ok(self.read_text(SEQUENCE).await?.and_then(|text| text.parse().ok()).unwrap_or(0))
    }

    /// Checks the sequence number against the store's, raises it by `step`, and returns it once the store has it.
    async fn testify(&self, step: u64) -> Result<u64, LedgerError> {
        self.testimony.trying_since().get_or_insert_with(Instant::now);
        // The store is written last, so it is read first.
        let (stored, found) = (self.sequence_in_store().await?, self.read_mark(keys::SEQUENCE).await?);
        if found < stored {
            return Err(LedgerError::Rewound);
        }
        self.testimony.told.store(stored, Relaxed);
        let number = found + step;
        if number > found {
            self.gate.back_end.write(vec![Write::Raise(keys::SEQUENCE.into(), number)]).await?;
        }
        if number > stored {
            self.store.put(&SEQUENCE.into(), number.to_string().into()).await?;
        }
        self.testimony.told.store(number, Relaxed);
        *self.testimony.trying_since() = None;
        Ok(number)
    }

    async fn create_mark(&self, key: String, number: u64) -> Result<Created, LedgerError> {
        let value = Bytes::copy_from_slice(&number.to_be_bytes());
        self.gate.back_end.create(Create { key, value, fence: None, then: Vec::new() }).await
    }

    async fn read_mark(&self, key: &str) -> Result<u64, LedgerError> {
        let [mut found] = self.gate.back_end.read_each([Read::Mark(key.into())]).await?;
        found.pop().map_or(Ok(0), mark)
    }
}
