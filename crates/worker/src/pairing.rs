//! Proves that this worker's store is the one that a coordinator uses.
//!
//! With any other, its queries would complete with pages that nobody can read.

use std::sync::Arc;
use std::time::Duration;

use holdfast_net::Greeting;
use holdfast_protocol::keys::PAIRING;
use holdfast_store::SequenceNumbers;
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
    #[error(
        "this store is behind the coordinator's; if that lasts it is an old copy, or that of a copy of the cluster, so check --store"
    )]
    OldStore,
    #[error("cannot check that --store is the coordinator's: {0}")]
    Store(object_store::Error),
}

#[derive(Clone)]
pub struct Pairing {
    store: Arc<dyn ObjectStore>,
    /// It never changes.
    marker: Arc<OnceCell<String>>,
    /// The cluster id and the sequence number of the last proof, unless the store has fallen behind since.
    proved: Arc<Mutex<Option<(String, u64)>>>,
}

impl Pairing {
    pub fn new(store: Arc<dyn ObjectStore>) -> Self {
        Self { store, marker: Arc::default(), proved: Arc::default() }
    }

    /// The coordinator gives its store's marker, which a copy has too, and a sequence number that it has just put there
    /// under its cluster's id. An idle copy lacks the number, and a copy that is in use writes under another id.
    pub async fn prove(&self, greeting: &Greeting) -> Result<(), PairingError> {
        let Greeting { pairing, cluster_id, sequence, .. } = greeting;
        if self.marker.get_or_try_init(|| self.read(PAIRING)).await? != pairing {
            return Err(PairingError::OtherStore);
        }
        let proved = self.proved.lock().as_ref().filter(|(id, _)| id == cluster_id).map(|(_, number)| *number);
        let listing = SequenceNumbers::list(&self.store);
        let numbers = match proved {
            Some(number) if number >= *sequence => return Ok(()),
            Some(_) => match timeout(PATIENCE, listing).await {
                Ok(Ok(numbers)) => numbers,
                _ => return Ok(()),
            },
            None => listing.await.map_err(PairingError::Store)?,
        };
        let found = numbers.highest_of(cluster_id);
        if found < *sequence {
            self.proved.lock().take_if(|(id, _)| id == cluster_id);
            return Err(PairingError::OldStore);
        }
        *self.proved.lock() = Some((cluster_id.clone(), found));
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
