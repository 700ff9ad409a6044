//! Proves that this worker's store is the one that a coordinator uses.
//!
//! With any other, its queries would complete with pages that nobody can read.

use std::collections::HashSet;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use holdfast_protocol::keys::{PAIRING, SEQUENCE, stamp};
use object_store::{ObjectStore, ObjectStoreExt};
use parking_lot::Mutex;
use tokio::sync::OnceCell;
use tokio::time::timeout;

/// A worker that has been let in before links again after this long, though the store is down.
const PATIENCE: Duration = Duration::from_secs(1);

#[derive(Debug, thiserror::Error)]
pub enum PairingError {
    #[error("the coordinator uses another store; --store and the AWS_* variables must name the same on every node")]
    OtherStore,
    #[error("this store is behind the coordinator's; if that lasts it is an old copy, so check --store")]
    OldStore,
    #[error(
        "this store lacks the coordinator's stamp; if that lasts it is an old copy, or that of a copy of the cluster, so check --store"
    )]
    Unstamped,
    #[error("cannot check that --store is the coordinator's: {0}")]
    Store(object_store::Error),
}

#[derive(Clone)]
pub struct Pairing {
    store: Arc<dyn ObjectStore>,
    /// It never changes.
    marker: Arc<OnceCell<String>>,
    /// The highest sequence number that has been found in the store.
    sequence: Arc<AtomicU64>,
    /// The number and the nonce of each stamp that has been found in it.
    stamps: Arc<Mutex<HashSet<(u64, u64)>>>,
    /// Whether the last proof that could be made succeeded.
    is_proved: Arc<AtomicBool>,
}

impl Pairing {
    pub fn new(store: Arc<dyn ObjectStore>) -> Self {
        let (marker, sequence, stamps, is_proved) = Default::default();
        Self { store, marker, sequence, stamps, is_proved }
    }

    /// The coordinator gives its store's marker, which a copy has too, a sequence number that it has just put there, and
    /// the number and the nonce of its latest stamp.
    pub async fn prove(&self, coordinators: &str) -> Result<(), PairingError> {
        let (expected, numbers) = coordinators.split_once(' ').unwrap_or((coordinators, ""));
        let mut numbers = numbers.split(' ').map_while(|number| number.parse().ok());
        let (sequence, stamp) = (numbers.next().unwrap_or(0), numbers.next().zip(numbers.next()));
        if self.marker.get_or_try_init(|| self.read(PAIRING)).await? != expected {
            return Err(PairingError::OtherStore);
        }
        let reached = async { tokio::try_join!(self.reach(sequence), self.find(stamp)).map(drop) };
        let outcome = match self.is_proved.load(Relaxed) {
            false => reached.await,
            true => match timeout(PATIENCE, reached).await {
                Ok(Err(PairingError::Store(_))) | Err(_) => Ok(()),
                Ok(outcome) => outcome,
            },
        };
        self.is_proved.store(outcome.is_ok(), Relaxed);
        outcome
    }

    async fn reach(&self, sequence: u64) -> Result<(), PairingError> {
        if self.sequence.load(Relaxed) < sequence {
            self.sequence.fetch_max(self.read(SEQUENCE).await?.parse().unwrap_or(0), Relaxed);
        }
        if self.sequence.load(Relaxed) < sequence { Err(PairingError::OldStore) } else { Ok(()) }
    }

    async fn find(&self, wanted: Option<(u64, u64)>) -> Result<(), PairingError> {
        let Some((number, nonce)) = wanted.filter(|wanted| !self.stamps.lock().contains(wanted)) else { return Ok(()) };
        match self.read(&stamp(number)).await {
            Ok(text) if text.parse().unwrap_or(0) == nonce => self.stamps.lock().insert((number, nonce)),
            Ok(_) | Err(PairingError::OtherStore) => return Err(PairingError::Unstamped),
            Err(error) => return Err(error),
        };
        Ok(())
    }

    async fn read(&self, key: &str) -> Result<String, PairingError> {
        match async { self.store.get(&key.into()).await?.bytes().await }.await {
            Ok(bytes) => Ok(String::from_utf8_lossy(&bytes).trim().to_owned()),
            Err(object_store::Error::NotFound { .. }) => Err(PairingError::OtherStore),
            Err(error) => Err(PairingError::Store(error)),
        }
    }
}
