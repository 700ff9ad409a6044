//! Proves that this worker's store is the one that a coordinator uses.
//!
//! With any other, its queries would complete with pages that nobody can read.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use holdfast_protocol::keys::{PAIRING, SEQUENCE};
use object_store::{ObjectStore, ObjectStoreExt};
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
    /// Whether the last proof that could be made succeeded.
    is_proved: Arc<AtomicBool>,
}

impl Pairing {
    pub fn new(store: Arc<dyn ObjectStore>) -> Self {
        Self { store, marker: Arc::default(), sequence: Arc::default(), is_proved: Arc::default() }
    }

    /// The coordinator gives its store's marker, which a copy has too, and a sequence number that it has just put there.
    pub async fn prove(&self, coordinators: &str) -> Result<(), PairingError> {
        let (expected, sequence) = coordinators.split_once(' ').unwrap_or((coordinators, ""));
        if self.marker.get_or_try_init(|| self.read(PAIRING)).await? != expected {
            return Err(PairingError::OtherStore);
        }
        let reached = self.reach(sequence.parse().unwrap_or(0));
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

    async fn read(&self, key: &str) -> Result<String, PairingError> {
        match async { self.store.get(&key.into()).await?.bytes().await }.await {
            Ok(bytes) => Ok(String::from_utf8_lossy(&bytes).trim().to_owned()),
            Err(object_store::Error::NotFound { .. }) => Err(PairingError::OtherStore),
            Err(error) => Err(PairingError::Store(error)),
        }
    }
}
