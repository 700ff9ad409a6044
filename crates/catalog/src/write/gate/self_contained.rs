//! The manifest lists and manifests that are known to lead only to their own table's folders.
//!
//! Reading those is nearly all the work of a first check, and they never change. So a check that takes long leaves a
//! checkpoint in the store, and a coordinator that takes its statement over goes on from there. The checkpoint is only a
//! cache: what is lost of it, as when two coordinators write it at once, is read again.

use std::collections::HashSet;
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use moka::sync::Cache;
use object_store::{ObjectStore, ObjectStoreExt};
use tokio::sync::Mutex;

const MOST_REMEMBERED: u64 = 250_000;
/// It holds nothing but keys. A change to their meaning needs another name.
const CHECKPOINT: &str = "self-contained-manifests";
/// A check that is quicker than this asks nothing of the store.
const CHECKPOINT_EVERY: Duration = Duration::from_secs(1);
/// The pause after a large checkpoint is this many times as long as its writing.
const REST_PER_CHECKPOINT: u32 = 4;

#[derive(Clone, Debug)]
pub(super) struct SelfContained {
    keys: Cache<u128, ()>,
    store: Arc<OnceLock<Arc<dyn ObjectStore>>>,
    /// Held by the one check that writes the checkpoints for all that are running.
    writer: Arc<Mutex<()>>,
}

impl SelfContained {
    pub fn new() -> Self {
        Self { keys: Cache::new(MOST_REMEMBERED), store: Arc::default(), writer: Arc::default() }
    }

    pub fn checkpoint_in(&self, store: &Arc<dyn ObjectStore>) {
        self.store.get_or_init(|| store.clone());
    }

    pub fn contains(&self, key: u128) -> bool {
        self.keys.get(&key).is_some()
    }

    pub fn insert(&self, key: u128) {
        self.keys.insert(key, ());
    }

    pub async fn with_checkpoints<T>(&self, check: impl Future<Output = T>) -> T {
        let Some(store) = self.store.get() else { return check.await };
        let checkpoints = async {
            tokio::time::sleep(CHECKPOINT_EVERY).await;
            let _writer = self.writer.lock().await;
            loop {
                let began = Instant::now();
                if let Err(error) = self.merge_with_checkpoint(store.as_ref()).await {
                    tracing::debug!(%error, "a check of other tables has left no checkpoint");
                }
                tokio::time::sleep(CHECKPOINT_EVERY.max(began.elapsed() * REST_PER_CHECKPOINT)).await;
            }
        };
        tokio::select! {
            outcome = check => outcome,
            never = checkpoints => never,
        }
    }

    /// Afterwards both have all that either had.
    async fn merge_with_checkpoint(&self, store: &dyn ObjectStore) -> object_store::Result<()> {
        let bytes = match store.get(&CHECKPOINT.into()).await {
            Err(object_store::Error::NotFound { .. }) => Default::default(),
            found => found?.bytes().await?,
        };
        let stored: HashSet<_> = bytes.as_chunks().0.iter().copied().map(u128::from_le_bytes).collect();
        let new = Vec::from_iter(self.keys.iter().map(|(key, ())| *key).filter(|key| !stored.contains(key)));
        for &key in &stored {
            self.insert(key);
            tokio::task::consume_budget().await;
        }
        if !new.is_empty() {
            // Once it is full, the keys of files that have long been deleted make room by chance.
            let keys = new.iter().chain(&stored).take(MOST_REMEMBERED as usize);
            store.put(&CHECKPOINT.into(), Vec::from_iter(keys.flat_map(|key| key.to_le_bytes())).into()).await?;
        }
        Ok(())
    }
}
