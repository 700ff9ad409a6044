//! Proves that this worker's store is the one that a coordinator uses.
//!
//! With any other, its queries would complete with pages that nobody can read.

use std::sync::{Arc, OnceLock};
use std::time::Duration;

use holdfast_net::Greeting;
use holdfast_protocol::keys::PAIRING;
use holdfast_store::SequenceNumbers;
use object_store::{ObjectStore, ObjectStoreExt};
use parking_lot::Mutex;
use tokio::sync::OnceCell;
use tokio::time::timeout;
use tokio_util::sync::CancellationToken;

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
    #[error("the coordinator is of a restored cluster")]
    Adopted,
    #[error("cannot check that --store is the coordinator's: {0}")]
    Store(object_store::Error),
}

#[derive(Clone)]
pub struct Pairing {
    store: Arc<dyn ObjectStore>,
    /// It never changes.
    marker: Arc<OnceCell<String>>,
    /// A worker serves one cluster, since all that it knows of a query goes by the query's id.
    cluster_id: Arc<OnceLock<String>>,
    /// Cancelled once a cluster with another id has proved to use this store.
    pub adopted: CancellationToken,
    /// The coordinator's store and the sequence number of the last proof, unless this store has fallen behind since.
    proved: Arc<Mutex<Option<(String, u64)>>>,
}

impl Pairing {
    pub fn new(store: Arc<dyn ObjectStore>) -> Self {
        let (marker, cluster_id, adopted, proved) = Default::default();
        Self { store, marker, cluster_id, adopted, proved }
    }

    /// The coordinator gives its store's marker, which a copy has too, and a sequence number that it has just put there
    /// under its cluster's id. An idle copy lacks the number, and a copy that is in use writes under another id.
    pub async fn prove(&self, greeting: &Greeting) -> Result<(), PairingError> {
        let Greeting { pairing, cluster_id, store, sequence, .. } = greeting;
        if self.marker.get_or_try_init(|| self.read(PAIRING)).await? != pairing {
            return Err(PairingError::OtherStore);
        }
        holdfast_functions::escaped_text::set_secret(pairing);
        let is_own = self.cluster_id.get() == Some(cluster_id);
        let proved = self.proved.lock().as_ref().filter(|(it, _)| is_own && it == store).map(|(_, number)| *number);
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
            self.proved.lock().take_if(|_| is_own);
            return Err(PairingError::OldStore);
        }
        if self.cluster_id.get_or_init(|| cluster_id.clone()) != cluster_id {
            if found > 0 {
                self.adopted.cancel();
            }
            return Err(PairingError::Adopted);
        }
        *self.proved.lock() = Some((store.clone(), found));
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
