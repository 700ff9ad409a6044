//! One column of one row group: found in the cache or fetched, and decoded a block at a time, only if it is wanted.

use std::ops::Range;
use std::sync::Arc;

use futures::FutureExt;
use futures::future::join_all;
use holdfast_protocol::Optimization;
use holdfast_sharing::Ticket;
use holdfast_tables::error::Result;
use holdfast_tables::footer::{Footer, RowGroup};
use holdfast_tables::small_files;
use moka::sync::Cache;

use crate::cache::disk::DiskCache;
use crate::cache::peer::{CachePeers, ColumnRequest, read_from_peers};
use crate::cache::stash::Stash;
use crate::fetch::convoys::Member;
use crate::fetch::flights::{Flights, Subscription};
use crate::fetch::{Fetcher, Requester};
use crate::parquet::block::{Block, Rows, block_rows};
use crate::parquet::chunks::{Chunks, Key};
use crate::parquet::decoder::{Decoder, PagesAhead};

/// A column that would take more than this part of the cache is only streamed through.
const LARGEST_SHARE: u64 = 8;

/// A column is fetched whole, and so cached, once parts of it have been fetched this often.
const PARTIAL_READS_BEFORE_WHOLE: u32 = 2;
const REMEMBERED_PARTIAL_READS: u64 = 10_000;

#[derive(Clone)]
pub enum Contents {
    Encoded(Chunks),
    Decoded(Arc<[Arc<Block>]>),
}

impl Contents {
    fn memory_bytes(&self) -> usize {
        const OVERHEAD_BYTES: usize = 512;
        OVERHEAD_BYTES
            + match self {
                Self::Encoded(chunks) => chunks.bytes(),
                Self::Decoded(blocks) => blocks.iter().map(|block| block.memory_bytes()).sum(),
            }
    }
}

#[derive(Clone)]
struct Entry {
    contents: Contents,
    file_bytes: u64,
    modified_ms: i64,
}

/// Holds a file's values and nothing that a query made of them. A column gets in only if it is asked for more often
/// than the one that it would push out, so one huge scan does not empty the cache.
#[derive(Clone)]
pub struct ColumnCache {
    entries: Cache<Key, Entry>,
    largest_bytes: usize,
    disk: Option<Arc<DiskCache>>,
    fetcher: Arc<Fetcher>,
    flights: Arc<Flights>,
    /// How often some pages of a column have been fetched without the rest.
    partial_reads: Cache<Key, u32>,
    /// The query's own.
    stash: Arc<Stash>,
    /// These three are the attempt's own.
    convoy: Option<Arc<Member>>,
    cache_peers: CachePeers,
    ticket: Ticket,
}

impl std::fmt::Debug for ColumnCache {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(f, "ColumnCache({} bytes)", self.entries.weighted_size())
    }
}

impl ColumnCache {
    pub fn new(capacity_bytes: u64, disk: Option<DiskCache>, fetcher: Arc<Fetcher>) -> Self {
        let weigh = |_: &Key, entry: &Entry| entry.contents.memory_bytes().try_into().unwrap_or(u32::MAX);
        let expiry = small_files::Expiry(|_, entry: &Entry| {
            small_files::if_small(entry.file_bytes, || small_files::idle_time(entry.modified_ms))
        });
        let entries = Cache::builder().max_capacity(capacity_bytes).weigher(weigh).expire_after(expiry).build();
        let largest_bytes = (capacity_bytes / LARGEST_SHARE) as usize;
        let (flights, stash, cache_peers, ticket) = Default::default();
        Self {
            entries,
            largest_bytes,
            disk: disk.map(Arc::new),
            fetcher,
            flights,
            partial_reads: Cache::new(REMEMBERED_PARTIAL_READS),
            stash,
            convoy: None,
            cache_peers,
            ticket,
        }
    }

    pub fn with_cache_peers(&self, cache_peers: CachePeers) -> Self {
        Self { cache_peers, ..self.clone() }
    }

    pub fn with_ticket(&self, ticket: Ticket) -> Self {
        Self { ticket, ..self.clone() }
    }

    pub fn with_stash(&self, stash: Arc<Stash>) -> Self {
        Self { stash, ..self.clone() }
    }

    pub fn stash(&self) -> &Stash {
        &self.stash
    }

    pub fn in_convoy(&self, member: Member) -> Self {
        Self { convoy: Some(Arc::new(member)), ..self.clone() }
    }

    pub fn convoy(&self) -> Option<&Member> {
        self.convoy.as_deref()
    }

    pub fn ticket(&self) -> &Ticket {
        &self.ticket
    }

    pub fn fetcher(&self) -> &Fetcher {
        &self.fetcher
    }

    pub fn disk(&self) -> Option<&Arc<DiskCache>> {
        self.disk.as_ref()
    }

    pub fn get(&self, footer: &Footer, row_group: &RowGroup, field: usize) -> Option<Contents> {
        let key = (footer.fingerprint, row_group.index, field);
        self.disk.iter().for_each(|disk| disk.note_use(&key));
        self.entries.get(&key).map(|entry| entry.contents).or_else(|| self.stash.get(&key).map(Contents::Encoded))
    }

    pub fn requester(&self) -> Requester {
        Requester::new(self.fetcher.clone(), self.ticket.clone())
    }

    /// Asked before each fetch of only some of a column's pages, which no cache keeps.
    pub fn prefers_whole(&self, footer: &Footer, row_group: &RowGroup, field: usize, bytes: u64) -> bool {
        let key = (footer.fingerprint, row_group.index, field);
        if self.disk.as_ref().is_some_and(|disk| disk.has(&key)) {
            return true;
        }
        let reads = self.partial_reads.remove(&key).unwrap_or(0);
        let is_hot = reads >= PARTIAL_READS_BEFORE_WHOLE && bytes <= self.largest_bytes as u64;
        if !is_hot {
            self.partial_reads.insert(key, reads.saturating_add(1));
        }
        is_hot
    }

    /// For columns that are not in memory. Nothing is fetched until a subscription is awaited.
    pub fn subscribe(&self, footer: &Arc<Footer>, row_group: RowGroup, fields: &[usize]) -> Vec<Subscription> {
        let keys: Vec<Key> = fields.iter().map(|&field| (footer.fingerprint, row_group.index, field)).collect();
        let bytes_of = |key: &Key| footer.chunks(&row_group, key.2).iter().map(|chunk| chunk.byte_range().1).sum();
        self.flights.subscribe(self.requester(), &keys, bytes_of, |keys, requester| {
            let (cache, footer, fields) = (self.clone(), footer.clone(), Vec::from_iter(keys.iter().map(|key| key.2)));
            async move { cache.fetch(&requester, &footer, &row_group, &fields).await }.boxed()
        })
    }

    /// From the worker's disk, or else from another's, or else from the table.
    async fn fetch(
        &self,
        requester: &Requester,
        footer: &Footer,
        row_group: &RowGroup,
        fields: &[usize],
    ) -> Result<Vec<Chunks>> {
        let Some(disk) = self.disk().filter(|_| !footer.is_on_disk()) else {
            return Chunks::fetch(requester, footer, row_group, fields).await;
        };
        let key = |field| (footer.fingerprint, row_group.index, field);
        let kept = join_all(fields.iter().map(|&field| disk.read(key(field)))).await;
        let missing = still_missing(fields, &kept);
        let request = |&field| ColumnRequest { key: key(field), layout: Chunks::layout(footer, row_group, field) };
        let from_peers = read_from_peers(&self.cache_peers, &missing.iter().map(request).collect::<Vec<_>>()).await;
        let fetched = Chunks::fetch(requester, footer, row_group, &still_missing(&missing, &from_peers)).await?;
        let arrived = fill_gaps(from_peers, fetched);
        for (&field, chunks) in missing.iter().zip(&arrived) {
            disk.offer(key(field), &footer.file, chunks);
        }
        Ok(fill_gaps(kept, arrived))
    }

    pub fn clear(&self) {
        self.entries.invalidate_all();
        self.entries.run_pending_tasks();
    }

    fn insert(&self, key: Key, contents: Contents, footer: &Footer) {
        if contents.memory_bytes() <= self.largest_bytes {
            self.entries.insert(key, Entry { contents, file_bytes: footer.size, modified_ms: footer.modified_ms });
            // Left to itself the cache evicts in batches, and would overshoot by dozens of columns.
            self.entries.run_pending_tasks();
        }
    }
}

fn still_missing(fields: &[usize], found: &[Option<Chunks>]) -> Vec<usize> {
    fields.iter().zip(found).filter(|(_, it)| it.is_none()).map(|(field, _)| *field).collect()
}

fn fill_gaps(found: Vec<Option<Chunks>>, rest: Vec<Chunks>) -> Vec<Chunks> {
    let mut rest = rest.into_iter();
    found.into_iter().map(|it| it.or_else(|| rest.next()).expect("what was not found was fetched")).collect()
}

pub struct Column {
    footer: Arc<Footer>,
    row_group: RowGroup,
    block_rows: usize,
    field: usize,
    cache: ColumnCache,
    contents: Contents,
    decoder: Option<Decoder>,
    ahead: Option<Arc<PagesAhead>>,
    /// The blocks so far, for the cache. `None` if one was skipped, or if they are too large.
    decoded: Option<Vec<Arc<Block>>>,
    /// Whether an earlier scan has left the column in the cache.
    is_cached: bool,
}

impl Column {
    pub fn new(footer: Arc<Footer>, row_group: RowGroup, field: usize, cache: ColumnCache, contents: Contents) -> Self {
        // Decoded values take a byte for each row, and hardly ever less than half of their compressed size.
        let least_bytes = (row_group.rows as usize).max(contents.memory_bytes() / 2);
        let decoded = (least_bytes <= cache.largest_bytes).then(Vec::new);
        let is_cached = cache.entries.contains_key(&(footer.fingerprint, row_group.index, field));
        let block_rows = block_rows(&row_group);
        Self { footer, row_group, block_rows, field, cache, contents, decoder: None, ahead: None, decoded, is_cached }
    }

    /// Lets another core decompress the column, if that may pay.
    pub fn share_pages(&mut self) -> Option<&Arc<PagesAhead>> {
        let Contents::Encoded(chunks) = &self.contents else { return None };
        self.ahead = PagesAhead::new(&self.footer, &self.row_group, self.field, chunks);
        self.ahead.as_ref()
    }

    fn rows_of(&self, number: usize) -> Range<usize> {
        number * self.block_rows..((number + 1) * self.block_rows).min(self.row_group.rows as usize)
    }

    /// Whether the column may still be cached decoded, if this block and all later ones are decoded.
    fn is_for_cache(&self, number: usize) -> bool {
        self.decoded.as_ref().is_some_and(|blocks| blocks.len() == number)
    }

    /// A decoder that fails is dropped, so that another try starts afresh.
    fn decode<T>(&mut self, chunks: Chunks, decode: impl FnOnce(&mut Decoder) -> Result<T>) -> Result<T> {
        let open = || Decoder::new(self.footer.clone(), &self.row_group, self.field, chunks, self.ahead.clone());
        let mut decoder = self.decoder.take().map_or_else(open, Ok)?;
        decode(&mut decoder).inspect(|_| self.decoder = Some(decoder))
    }

    /// A block in which only the `needed` rows have their values. `None` if the whole block serves better. That is so for
    /// a column that is read a second time and fits the cache, since later queries then decode nothing.
    pub fn partial_block(&mut self, number: usize, needed: &Rows) -> Result<Option<Block>> {
        let (rows, is_worth_caching) = (self.rows_of(number), self.is_cached && self.is_for_cache(number));
        match (&self.contents, needed) {
            (Contents::Encoded(chunks), Rows::Picked(picked))
                if !is_worth_caching && Optimization::LateDecoding.is_enabled() =>
            {
                let block = self.decode(chunks.clone(), |decoder| decoder.partial_block(rows, picked))?;
                Ok(block.inspect(|_| Optimization::LateDecoding.record(1)))
            }
            _ => Ok(None),
        }
    }

    /// Each may be asked for once, in order.
    pub fn block(&mut self, number: usize) -> Result<Arc<Block>> {
        let (rows, is_for_cache) = (self.rows_of(number), self.is_for_cache(number));
        let block = match &self.contents {
            Contents::Decoded(blocks) => return Ok(blocks[number].clone()),
            Contents::Encoded(chunks) => Arc::new(self.decode(chunks.clone(), |it| it.block(rows, is_for_cache))?),
        };
        let fits = |blocks: &Vec<Arc<Block>>| {
            blocks.iter().map(|block| block.memory_bytes()).sum::<usize>() < self.cache.largest_bytes
        };
        self.decoded = self.decoded.take().filter(|blocks| blocks.len() == number && fits(blocks));
        self.decoded.iter_mut().for_each(|blocks| blocks.push(block.clone()));
        Ok(block)
    }

    /// Leaves the column in the cache: decoded if all of it was wanted, or else as it was fetched.
    pub fn finish(self) {
        let key = (self.footer.fingerprint, self.row_group.index, self.field);
        let whole = self.decoded.filter(|blocks| blocks.len() * self.block_rows >= self.row_group.rows as usize);
        match (whole, self.contents) {
            (_, Contents::Decoded(_)) => {}
            (Some(blocks), _) => self.cache.insert(key, Contents::Decoded(blocks.into()), &self.footer),
            (None, encoded) => self.cache.insert(key, encoded, &self.footer),
        }
    }
}
