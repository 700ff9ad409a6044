//! Bounds the memory of the tables' schemas that are decoded from writes' intents at one time.

use std::sync::Arc;

use tokio::sync::{Semaphore, SemaphorePermit};

const MEBIBYTES_AT_ONCE: usize = 512;
/// What the copies of a schema may take for each byte of its intent.
const GROWTH: usize = 128;

/// It counts in whole MiB, so a table of up to a hundred columns or so never waits.
#[derive(Clone)]
pub struct SchemaRoom(Arc<Semaphore>);

impl Default for SchemaRoom {
    fn default() -> Self {
        Self(Arc::new(Semaphore::new(MEBIBYTES_AT_ONCE)))
    }
}

impl SchemaRoom {
    pub async fn take(&self, intent_bytes: usize) -> SemaphorePermit<'_> {
        let mebibytes = (intent_bytes.saturating_mul(GROWTH) >> 20).min(MEBIBYTES_AT_ONCE / 2);
        self.0.acquire_many(mebibytes as u32).await.expect("it is never closed")
    }
}
