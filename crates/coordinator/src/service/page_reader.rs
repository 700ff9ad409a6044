//! Fetches published pages from the store, a few ahead of each reader.

use std::sync::Arc;
use std::time::Duration;

use holdfast_protocol::{AttemptId, ErrorCode, PageLookup, QueryError, QueryId, QueryLog};
use holdfast_shuffle::{Page, PageObject};
use moka::future::Cache;
use moka::policy::EvictionPolicy;
use object_store::ObjectStore;
use tokio::sync::Semaphore;

/// A client asks for one page at a time, so this much is fetched meanwhile to hide the store's latency.
const AHEAD_OF_READER_BYTES: usize = 32 << 20;
const MOST_PAGES_AHEAD: u64 = 32;
/// These two are for all readers together.
const FETCHES_AHEAD: usize = 64;
const AHEAD_BYTES: u64 = 96 << 20;
const OPEN_OBJECTS: u64 = 1024;
const KEPT_FOR: Duration = Duration::from_secs(20);

pub struct PageReader {
    store: Arc<dyn ObjectStore>,
    /// Each holds the index of its pages.
    objects: Cache<(QueryId, AttemptId), PageObject>,
    /// A page leaves once it has been served, so memory does not grow with the result.
    ahead: Cache<(QueryId, u64), Page>,
    fetches_ahead: Arc<Semaphore>,
}

impl PageReader {
    pub fn new(store: Arc<dyn ObjectStore>) -> Self {
        let objects = Cache::builder().max_capacity(OPEN_OBJECTS).eviction_policy(EvictionPolicy::lru());
        let ahead = Cache::builder()
            .max_capacity(AHEAD_BYTES)
            .weigher(|_, page: &Page| page.ipc.len().try_into().unwrap_or(u32::MAX))
            .eviction_policy(EvictionPolicy::lru());
        Self {
            store,
            objects: objects.time_to_idle(KEPT_FOR).build(),
            ahead: ahead.time_to_live(KEPT_FOR).build(),
            fetches_ahead: Arc::new(Semaphore::new(FETCHES_AHEAD)),
        }
    }

    /// The log must have published the page.
    pub async fn read(self: &Arc<Self>, log: &Arc<QueryLog>, number: u64) -> Result<Page, QueryError> {
        let key = (log.id.clone(), number);
        let page = self.ahead.try_get_with_by_ref(&key, self.fetch(log, number)).await;
        self.ahead.invalidate(&key).await;
        let page = page.map_err(Arc::unwrap_or_clone)?;
        // The window opens with the page number, so that a glance at the first page costs few requests.
        let window =
            ((AHEAD_OF_READER_BYTES / page.ipc.len().max(1)) as u64).min(MOST_PAGES_AHEAD).min(4 * (number + 1));
        (number + 1..log.published_pages().min(number + 1 + window)).for_each(|next| self.read_ahead(log, next));
        Ok(page)
    }

    fn read_ahead(self: &Arc<Self>, log: &Arc<QueryLog>, number: u64) {
        let key = (log.id.clone(), number);
        if !self.ahead.contains_key(&key)
            && let Ok(permit) = self.fetches_ahead.clone().try_acquire_owned()
        {
            let (reader, log) = (self.clone(), log.clone());
            tokio::spawn(async move {
                // A failure is met again, and reported, by the request that needs the page.
                let _ = reader.ahead.try_get_with(key, reader.fetch(&log, number)).await;
                drop(permit);
            });
        }
    }

    async fn fetch(&self, log: &QueryLog, number: u64) -> Result<Page, QueryError> {
        let PageLookup::Ready(address) = log.page(number) else {
            return Err(QueryError::new(ErrorCode::Internal, format!("page {number} is not published")));
        };
        let open = PageObject::open(self.store.clone(), &log.id, address.segment);
        let object = match address.segment.inline {
            Some(_) => open.await?,
            None => {
                let key = (log.id.clone(), address.segment.output);
                self.objects.try_get_with(key, open).await.map_err(Arc::unwrap_or_clone)?
            }
        };
        object.page(address.index).await
    }
}
