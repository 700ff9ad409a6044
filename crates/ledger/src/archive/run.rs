//! A sorted run of entries, and reading one.
//!
//! A run is a folder of tables with disjoint key ranges, and an index of those. A table is blocks of entries and then a
//! footer, with each block's first key and a Bloom filter of the table's ids.
//!
//! Footers are cached one by one, so memory holds only the filters of key ranges that new ids fall into. For ids that
//! begin with their time, as ours do, that is one table of each run, however many queries the run has.

use std::sync::Arc;

use bytes::Bytes;
use futures::{Stream, StreamExt, TryStreamExt, stream};
use moka::future::Cache;
use moka::policy::EvictionPolicy;
use object_store::ObjectStore;
use prost::Message;
use tokio::sync::OnceCell;

use super::bloom;
use super::manifest::RunInfo;
use super::objects::{self, Place};
use crate::{LedgerError, keys};

/// Of each run, the filters of so many tables are fetched before any query needs them.
const PREFETCHED_TABLES: usize = 4;

/// Stands for a key that the ledger had: `ended/<query>`, or one of the two that list a query.
#[derive(Clone, PartialEq, Message)]
pub struct Entry {
    #[prost(string, tag = "1")]
    pub key: String,
    #[prost(int64, tag = "2")]
    pub ended_at_us: i64,
    /// The value of a listing key. The fields below are those of an id.
    #[prost(bytes = "bytes", tag = "3")]
    pub digest: Bytes,
    #[prost(string, tag = "4")]
    pub user: String,
    /// Listing keys have it too, so that they lead to the query's summary.
    #[prost(string, tag = "5")]
    pub batch: String,
    /// Where the batch's results have the query, unless it had expired already.
    #[prost(message, optional, tag = "6")]
    pub remains: Option<Place>,
    #[prost(uint64, optional, tag = "7")]
    pub acknowledged: Option<u64>,
}

impl Entry {
    /// Of several entries with one key, the highest counts.
    pub fn precedence(&self) -> (i64, Option<u64>) {
        (self.ended_at_us, self.acknowledged)
    }
}

#[derive(Clone, PartialEq, Message)]
pub struct Block {
    #[prost(message, repeated, tag = "1")]
    pub entries: Vec<Entry>,
}

/// The key range of a block and its place, or of a table and the place of its footer.
#[derive(Clone, PartialEq, Message)]
pub struct Span {
    #[prost(string, tag = "1")]
    pub first: String,
    #[prost(string, tag = "2")]
    pub last: String,
    #[prost(message, required, tag = "3")]
    pub place: Place,
}

/// A table's footer, or without the filter, a run's index.
#[derive(Clone, PartialEq, Message)]
pub struct Index {
    #[prost(message, repeated, tag = "1")]
    pub spans: Vec<Span>,
    #[prost(bytes = "bytes", tag = "2")]
    pub filter: Bytes,
}

impl Index {
    /// The numbered spans that overlap the keys from `first` to `last`.
    fn between(&self, first: &str, last: &str) -> Vec<(usize, Place)> {
        let start = self.spans.partition_point(|span| span.last.as_str() < first);
        let spans = (start..).zip(&self.spans[start..]).take_while(|(_, span)| span.first.as_str() <= last);
        spans.map(|(number, span)| (number, span.place)).collect()
    }
}

pub struct Run {
    pub info: RunInfo,
    index: OnceCell<Index>,
}

impl Run {
    pub fn new(info: RunInfo) -> Self {
        Self { info, index: OnceCell::new() }
    }
}

/// Its caches are keyed by place, which includes a checksum of the contents.
pub struct RunReader {
    store: Arc<dyn ObjectStore>,
    footers: Cache<Place, Arc<Index>>,
    blocks: Cache<Place, Arc<Block>>,
}

fn cache<M: Message + 'static>(bytes: u64) -> Cache<Place, Arc<M>> {
    let cache = Cache::builder().max_capacity(bytes).eviction_policy(EvictionPolicy::lru());
    cache.weigher(|_, piece: &Arc<M>| piece.encoded_len() as u32).build()
}

fn end_of(prefix: &str) -> String {
    format!("{prefix}\x7f")
}

impl RunReader {
    pub fn new(store: Arc<dyn ObjectStore>) -> Self {
        Self {
            store,
            footers: cache(holdfast_memory::ARCHIVE_FOOTERS.bytes()),
            blocks: cache(holdfast_memory::ARCHIVE_BLOCKS.bytes()),
        }
    }

    /// False if the run's index is in memory, and the key is outside all its tables.
    pub fn may_have(&self, run: &Run, key: &str) -> bool {
        run.index.get().is_none_or(|index| !index.between(key, key).is_empty())
    }

    /// Finds the entry of an id.
    pub async fn get(&self, run: &Run, key: &str) -> Result<Option<Entry>, LedgerError> {
        let Some((table, place)) = self.index(run).await?.between(key, key).pop() else { return Ok(None) };
        let footer = self.piece(&self.footers, run, table, place).await?;
        if !bloom::may_contain(&footer.filter, key) {
            return Ok(None);
        }
        let Some((_, place)) = footer.between(key, key).pop() else { return Ok(None) };
        let entries = &self.piece(&self.blocks, run, table, place).await?.entries;
        Ok(entries.binary_search_by(|entry| entry.key.as_str().cmp(key)).ok().map(|at| entries[at].clone()))
    }

    /// The first entries with this prefix: all of them, or at least `limit`.
    pub async fn scan(&self, run: &Run, prefix: &str, limit: usize) -> Result<Vec<Entry>, LedgerError> {
        let (end, mut found) = (end_of(prefix), Vec::new());
        for (table, place) in self.index(run).await?.between(prefix, &end) {
            for (_, place) in self.piece(&self.footers, run, table, place).await?.between(prefix, &end) {
                let block = self.piece(&self.blocks, run, table, place).await?;
                found.extend(block.entries.iter().filter(|entry| entry.key.starts_with(prefix)).cloned());
                if found.len() >= limit {
                    return Ok(found);
                }
            }
        }
        Ok(found)
    }

    /// Every entry in order, with one table in memory at a time.
    pub async fn entries<'a>(
        &'a self,
        run: &'a Run,
    ) -> Result<impl Stream<Item = Result<Entry, LedgerError>> + use<'a>, LedgerError> {
        let read = move |(table, footer): (usize, Place)| async move {
            let path = objects::table(&run.info.name, table);
            let bytes = objects::read_whole(&self.store, &path).await?;
            let footer: Index = objects::unpack(&path, footer.within(&bytes))?;
            let unpack = move |span: Span| objects::unpack::<Block>(&path, span.place.within(&bytes));
            Ok::<_, LedgerError>(stream::iter(footer.spans).map(unpack))
        };
        let blocks = stream::iter(self.index(run).await?.between("", &end_of(""))).then(read).try_flatten();
        Ok(blocks.map_ok(|block| stream::iter(block.entries).map(Ok)).try_flatten())
    }

    /// Fetches what new ids are likely to need, so that they wait for no read, and outlast an outage of the store.
    pub async fn prefetch(&self, run: &Run) -> Result<(), LedgerError> {
        let tables = self.index(run).await?.between(keys::ENDED, &end_of(keys::ENDED));
        let wanted = if tables.len() <= PREFETCHED_TABLES { PREFETCHED_TABLES } else { 1 };
        for (table, place) in tables.into_iter().rev().take(wanted) {
            self.piece(&self.footers, run, table, place).await?;
        }
        Ok(())
    }

    /// Frees the filters of a run that has left the manifest.
    pub async fn evict(&self, run: &Run) {
        for span in run.index.get().map_or(&[][..], |index| &index.spans) {
            self.footers.invalidate(&span.place).await;
        }
    }

    async fn index<'a>(&self, run: &'a Run) -> Result<&'a Index, LedgerError> {
        let read = || async {
            let path = objects::index(&run.info.name);
            objects::unpack(&path, &objects::read_whole(&self.store, &path).await?)
        };
        run.index.get_or_try_init(read).await
    }

    /// All who want a piece at the same time share one request.
    async fn piece<M: Message + Default + 'static>(
        &self,
        cache: &Cache<Place, Arc<M>>,
        run: &Run,
        table: usize,
        place: Place,
    ) -> Result<Arc<M>, LedgerError> {
        let read = async {
            let path = objects::table(&run.info.name, table);
            objects::unpack(&path, &objects::read_checked(&self.store, &path, place).await?).map(Arc::new)
        };
        cache.try_get_with(place, read).await.map_err(|error| match &*error {
            LedgerError::ArchiveLost(path) => LedgerError::ArchiveLost(path.clone()),
            _ => object_store::Error::Generic { store: objects::ARCHIVE, source: error.into() }.into(),
        })
    }
}
