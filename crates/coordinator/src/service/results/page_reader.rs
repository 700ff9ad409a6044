//! Fetches published pages from the store, a few ahead of each reader.

use std::collections::HashMap;
use std::collections::hash_map::Entry;
use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use futures::future::Shared;
use holdfast_memory::{OPEN_PAGE_OBJECTS, PAGES_AHEAD};
use holdfast_net::{Allowance, Charge, User};
use holdfast_protocol::{AttemptId, ErrorCode, PageLookup, QueryError, QueryId, QueryLog};
use holdfast_shuffle::{Page, PageObject};
use moka::future::Cache;
use moka::policy::EvictionPolicy;
use object_store::ObjectStore;
use parking_lot::Mutex;
use tokio::sync::{OwnedSemaphorePermit, Semaphore, oneshot};
use tokio_util::task::AbortOnDropHandle;

/// A client asks for one page at a time, so this much is fetched meanwhile to hide the store's latency.
const AHEAD_OF_READER_BYTES: usize = 32 << 20;
const MOST_PAGES_AHEAD: u64 = 32;
/// What the smallest page counts as, which bounds the number of fetches.
const LEAST_PAGE_BYTES: usize = 512 << 10;
/// What the smallest open object counts as.
const LEAST_OBJECT_BYTES: usize = 256 << 10;
const KEPT_FOR: Duration = Duration::from_secs(20);

pub struct PageReader {
    store: Arc<dyn ObjectStore>,
    /// Each holds the index of its pages.
    objects: Cache<(QueryId, AttemptId), PageObject>,
    /// Not a cache like `objects`, which frees what is removed from it only many removals later.
    ahead: Mutex<HashMap<(QueryId, u64), Ahead>>,
    ahead_bytes: Arc<Semaphore>,
    unread: Allowance,
    pub(super) held_logs: Allowance,
}

struct Ahead {
    page: Shared<oneshot::Receiver<Result<Page, QueryError>>>,
    /// Fetches the page, and later forgets it if nobody has asked.
    _task: AbortOnDropHandle<()>,
    _room: OwnedSemaphorePermit,
}

impl PageReader {
    pub fn new(store: Arc<dyn ObjectStore>) -> Self {
        let objects = Cache::builder()
            .max_capacity(OPEN_PAGE_OBJECTS.bytes())
            .weigher(|_, object: &PageObject| object.own_bytes().max(LEAST_OBJECT_BYTES).try_into().unwrap_or(u32::MAX))
            .eviction_policy(EvictionPolicy::lru());
        let (ahead_bytes, unread) =
            (Arc::new(Semaphore::new(PAGES_AHEAD.bytes() as usize)), Allowance::of(holdfast_memory::UNREAD_PAGES));
        Self {
            store,
            objects: objects.time_to_idle(KEPT_FOR).build(),
            ahead: Mutex::default(),
            ahead_bytes,
            unread,
            held_logs: Allowance::of(holdfast_memory::HELD_LOGS),
        }
    }

    /// Makes room for a page that is about to be read.
    pub async fn charge(&self, user: &User, log: &QueryLog, number: u64) -> Result<Charge, QueryError> {
        let bytes = match log.page(number) {
            PageLookup::Ready(address) if address.segment.inline.is_none() => {
                self.open(log, number).await.map(|(object, index)| object.page_bytes(index))?
            }
            _ => 0,
        };
        self.unread.charge(&user.name, bytes).await
    }

    /// The log must have published the page.
    pub async fn read(self: &Arc<Self>, log: &Arc<QueryLog>, number: u64) -> Result<Page, QueryError> {
        let page = match self.take_ahead(&log.id, number).await {
            Some(page) => page,
            None => self.fetch(log, number).await?,
        };
        let bytes = page.ipc.len().clamp(LEAST_PAGE_BYTES, PAGES_AHEAD.bytes() as usize);
        // The window opens with the page number, so that a glance at the first page costs few requests.
        let window = ((AHEAD_OF_READER_BYTES / bytes) as u64).min(MOST_PAGES_AHEAD).min(4 * (number + 1));
        for next in number + 1..log.published_pages().min(number + 1 + window) {
            self.read_ahead(log, next, bytes as u32);
        }
        Ok(page)
    }

    /// A failure may be old, so it counts for nothing.
    async fn take_ahead(&self, query: &QueryId, number: u64) -> Option<Page> {
        let mut ahead = self.ahead.lock().remove(&(query.clone(), number))?;
        (&mut ahead.page).await.ok()?.ok()
    }

    /// A page that is being fetched ahead. It stays there for its reader.
    pub fn peek(&self, query: &QueryId, number: u64) -> Option<impl Future<Output = Option<Page>> + use<>> {
        let page = self.ahead.lock().get(&(query.clone(), number))?.page.clone();
        Some(async { page.await.ok()?.ok() })
    }

    fn read_ahead(self: &Arc<Self>, log: &Arc<QueryLog>, number: u64, guessed_bytes: u32) {
        if let Entry::Vacant(vacant) = self.ahead.lock().entry((log.id.clone(), number))
            && let Ok(_room) = self.ahead_bytes.clone().try_acquire_many_owned(guessed_bytes)
        {
            let (reader, log, (fetched, page)) = (self.clone(), log.clone(), oneshot::channel());
            let task = tokio::spawn(async move {
                let _ = fetched.send(reader.fetch(&log, number).await);
                let key = (log.id.clone(), number);
                drop(log);
                tokio::time::sleep(KEPT_FOR).await;
                reader.ahead.lock().remove(&key);
            });
            vacant.insert(Ahead { page: page.shared(), _task: AbortOnDropHandle::new(task), _room });
        }
    }

    async fn fetch(&self, log: &QueryLog, number: u64) -> Result<Page, QueryError> {
        let (object, index) = self.open(log, number).await?;
        let page = object.page(index).await;
        // An open object holds its last bytes, which may have been damaged on their way here.
        if let (Err(_), PageLookup::Ready(address)) = (&page, log.page(number)) {
            self.objects.invalidate(&(log.id.clone(), address.segment.output)).await;
        }
        page
    }

    /// The object that has the page, and its place there.
    async fn open(&self, log: &QueryLog, number: u64) -> Result<(PageObject, u32), QueryError> {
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
        Ok((object, address.index))
    }
}

#[tokio::test]
async fn the_open_objects_are_bounded_by_their_bytes() {
    use holdfast_protocol::{Attempt, Epoch, Segment, StageId, TaskId};

    let reader = PageReader::new(Arc::new(object_store::memory::InMemory::new()));
    let (task, attempt) = (TaskId { stage: StageId(0), index: 0 }, Attempt { epoch: Epoch::FIRST, number: 0 });
    let (output, inline) = (AttemptId { task, attempt }, Some(vec![0; OPEN_PAGE_OBJECTS.bytes() as usize / 4].into()));
    let segment = Segment { output, pages: 0, rows: 0, inline };
    for number in 0..10 {
        let query: QueryId = format!("q{number}").parse().unwrap();
        let object = PageObject::open(reader.store.clone(), &query, &segment).await.unwrap();
        reader.objects.insert((query, output), object).await;
    }
    reader.objects.run_pending_tasks().await;
    assert_eq!(reader.objects.entry_count(), 4);
}
