//! Proves that this worker's store is the one that a coordinator uses.
//!
//! With any other, its queries would complete with pages that nobody can read.

use std::sync::Arc;

use holdfast_protocol::keys::PAIRING;
use object_store::{ObjectStore, ObjectStoreExt};
use tokio::sync::OnceCell;

#[derive(Debug, thiserror::Error)]
pub enum PairingError {
    #[error("the coordinator uses another store; --store and the AWS_* variables must name the same on every node")]
    OtherStore,
    #[error("cannot check that --store is the coordinator's: {0}")]
    Store(object_store::Error),
}

#[derive(Clone)]
pub struct Pairing {
    store: Arc<dyn ObjectStore>,
    /// It never changes, so once it has been read a worker can link while the store is down.
    marker: Arc<OnceCell<String>>,
}

impl Pairing {
    pub fn new(store: Arc<dyn ObjectStore>) -> Self {
        Self { store, marker: Arc::default() }
    }

    pub async fn prove(&self, coordinators_marker: &str) -> Result<(), PairingError> {
        let read = async || {
            let bytes = self.store.get(&PAIRING.into()).await?.bytes().await?;
            Ok(String::from_utf8_lossy(&bytes).trim().to_owned())
        };
        match self.marker.get_or_try_init(read).await {
            Ok(marker) if marker == coordinators_marker => Ok(()),
            Ok(_) | Err(object_store::Error::NotFound { .. }) => Err(PairingError::OtherStore),
            Err(error) => Err(PairingError::Store(error)),
        }
    }
}
