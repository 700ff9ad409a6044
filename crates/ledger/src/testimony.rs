//! What the store is told of the ledger's progress, and the ledger of the store's, so that an old copy of either is refused.
//!
//! The store holds the ledger's sequence number, and a ledger with a lower one is behind. The ledger holds the number of
//! the latest *stamp*, a small object that each coordinator puts in the store when it starts, and a store without that
//! one is behind. So a copy is found out as soon as the original has been used. Each stamp has only one successor, so of
//! two coordinators that start at once on two copies, one finds that it is behind.
//!
//! A store that has been used with a copy of the ledger can be ahead too. So only a node that has stamped its store takes
//! that store's word against the ledger. Any other refuses only itself.
//!
//! The ledger remembers its latest stamps. By one of those a client tells its cluster from a copy that was made before it.

use std::collections::BTreeMap;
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
const STAMPS_REMEMBERED: usize = 100;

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
    /// Held while this node looks for the stamps in its store. It says when the last look began.
    looking: Mutex<Option<Instant>>,
    /// The number and the nonce of the latest that it has found there, or put there.
    found: std::sync::Mutex<Option<(u64, u64)>>,
    history: std::sync::Mutex<History>,
}

#[derive(Default)]
struct History {
    /// The number and the nonce of the last stamp that this node has made.
    own: Option<(u64, u64)>,
    /// The nonces that the ledger had, by number, when `latest` was its latest stamp.
    nonces: BTreeMap<u64, u64>,
    latest: u64,
}

impl Testimony {
    fn trying_since(&self) -> MutexGuard<'_, Option<Instant>> {
        self.trying_since.lock().unwrap_or_else(PoisonError::into_inner)
    }

    fn found(&self) -> MutexGuard<'_, Option<(u64, u64)>> {
        self.found.lock().unwrap_or_else(PoisonError::into_inner)
    }

    fn history(&self) -> MutexGuard<'_, History> {
        self.history.lock().unwrap_or_else(PoisonError::into_inner)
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

    /// The number and the nonce of the latest stamp in this node's store. If that does not say within `patience`, of the
    /// last that it is known to have had.
    pub async fn stamp_in_store(&self, patience: Duration) -> Option<(u64, u64)> {
        let (ledger, asked) = (self.clone(), Instant::now());
        let looking = tokio::spawn(async move {
            let mut began = ledger.testimony.looking.lock().await;
            if began.is_none_or(|began| began < asked) {
                *began = Some(Instant::now());
                let _ = ledger.look_for_stamp().await;
            }
        });
        let _ = tokio::time::timeout(patience, looking).await;
        *self.testimony.found()
    }

    async fn look_for_stamp(&self) -> Result<(), LedgerError> {
        let objects = self.store.list_with_delimiter(Some(&CLUSTER.into())).await?.objects;
        match objects.iter().filter_map(|object| stamp_in(object.location.as_ref())).max() {
            None => *self.testimony.found() = None,
            Some(number) => {
                if let Some(nonce) = self.read_text(&stamp(number)).await? {
                    *self.testimony.found() = Some((number, nonce.parse().unwrap_or(0)));
                }
            }
        }
        Ok(())
    }

    /// The number and the nonce of the last stamp that this node has made.
    pub fn own_stamp(&self) -> Option<(u64, u64)> {
        self.testimony.history().own
    }

    /// Whether another copy of the ledger has made that stamp. One that is older than all that are remembered passes, and
    /// a peer's new one does from the witness's next round on.
    pub fn lacks_stamp(&self, (number, nonce): (u64, u64)) -> bool {
        let history = self.testimony.history();
        let last_up_to_it = history.nonces.range(..=number).next_back();
        history.own != Some((number, nonce)) && last_up_to_it.is_some_and(|it| it != (&number, &nonce))
    }

    /// `latest` is the ledger's latest stamp.
    pub(crate) async fn learn_stamps(&self, latest: u64) -> Result<(), LedgerError> {
        if self.testimony.history().latest != latest {
            let [pairs] = self.gate.back_end.read_each([Read::all(keys::STAMPS_DRAWN)]).await?;
            let nonces = pairs.into_iter().filter_map(|pair| Some((keys::stamp_in(&pair.key)?, mark(pair).ok()?)));
            let mut history = self.testimony.history();
            (history.nonces, history.latest) = (nonces.collect(), latest);
        }
        Ok(())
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
            let nonce = rand::random();
            if self.create_mark(keys::stamp_drawn(number), nonce).await? == Created::No {
                continue;
            }
            self.store.put(&stamp(number).into(), nonce.to_string().into()).await?;
            self.create_mark(keys::stamp_after(before), number).await?;
            if self.latest_stamp().await? == number {
                self.testimony.has_stamped.store(true, Relaxed);
                *self.testimony.found() = Some((number, nonce));
                self.testimony.history().own = Some((number, nonce));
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
        let numbered = pairs.into_iter().filter_map(|pair| Some((keys::stamp_in(&pair.key)?, pair.key)));
        let (mut drawn, successors): (Vec<_>, Vec<_>) =
            numbered.filter(|(number, _)| *number < latest).partition(|(_, key)| key.starts_with(keys::STAMPS_DRAWN));
        // The oldest go first, so that those which are left have no gap.
        drawn.sort();
        drawn.truncate(drawn.len().saturating_sub(STAMPS_REMEMBERED));
        let old = drawn.into_iter().chain(successors).map(|(_, key)| Write::Delete(key));
        for some in Vec::from_iter(old).chunks(MAX_WRITES) {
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
            if number == 0 || self.store_has_stamp(number).await? {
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

    /// A copy of the ledger may have drawn the same number, but not the same nonce. An operator writes an empty stamp.
    async fn store_has_stamp(&self, number: u64) -> Result<bool, LedgerError> {
        let Some(text) = self.read_text(&stamp(number)).await? else { return Ok(false) };
        let [mut nonce] = self.gate.back_end.read_each([Read::Get(keys::stamp_drawn(number))]).await?;
        Ok(text.is_empty() || nonce.pop().map(mark).transpose()?.is_some_and(|nonce| text == nonce.to_string()))
    }

    /// Returns the store's sequence number and the ledger's, if that is not the lower.
    pub(crate) async fn check_sequence(&self) -> Result<(u64, u64), LedgerError> {
        // The store is written last, so it is read first.
        let stored = self.read_text(SEQUENCE).await?.and_then(|text| text.parse().ok()).unwrap_or(0);
        match self.read_mark(keys::SEQUENCE).await? {
            found if found >= stored => Ok((stored, found)),
            _ if self.testimony.has_stamped.load(Relaxed) => Err(LedgerError::Rewound),
            _ => Err(LedgerError::BehindStore),
        }
    }

    /// Checks the sequence number against the store's, raises it by `step`, and returns it once the store has it.
    async fn testify(&self, step: u64) -> Result<u64, LedgerError> {
        self.testimony.trying_since().get_or_insert_with(Instant::now);
        let (stored, found) = self.check_sequence().await?;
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
