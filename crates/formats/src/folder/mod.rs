//! Tables that are a folder of Parquet, CSV or JSON files. A snapshot is one listing, with each file pinned by its ETag.

mod databricks;
mod hive;
mod large;
mod listing;
mod names;
mod pack;
mod snapshot;
mod spark;
mod spelling;
mod staging;
mod streaming_sink;
#[cfg(test)]
mod tests;
mod text;

use std::collections::{HashMap, HashSet};
use std::sync::Arc;
use std::time::Duration;

use futures::{StreamExt, TryFutureExt, TryStreamExt, future, stream};
use holdfast_connector::snapshot::Snapshot;
use holdfast_protocol::{ErrorCode, QueryError};
use holdfast_store::{Address, Volume};
use holdfast_tables::description::FileDescription;
use holdfast_tables::error::{Result, unsupported};
use holdfast_tables::file::PinnedFile;
use holdfast_tables::footer::Footer;
use holdfast_tables::footer_reader::{EncodedFooter, FooterReader};
use holdfast_tables::storage::Storage;
use moka::policy::EvictionPolicy;
use moka::sync::Cache;
use object_store::{ListResult, ObjectStore};
use tokio::sync::{Mutex, Semaphore};

use self::large::{LargeFolder, Layout};
pub use self::listing::Listing;
pub use self::listing::is_hidden;
pub use self::names::Strays;
use self::pack::Pack;
pub use self::snapshot::FolderSnapshot;
pub use self::staging::check as check_staged;
use self::streaming_sink::LOG_FOLDER;
pub use self::streaming_sink::SinkLog;
use self::text::Sampler;
use crate::off_thread::off_thread;

/// Over all tables. Each takes a connection.
const CONCURRENT_FOOTERS: usize = 256;
/// Over all tables. A decoder may take some more MiB after its plan has run out of memory, and this bounds their sum.
const CONCURRENT_DECODERS: usize = 16;
/// Fewer footers than this cost one round trip, which a pack would not save.
const FOOTERS_WORTH_PACKING: usize = 64;
/// A pack is waited for about as long as it would take to do without.
const PACK_PATIENCE: Duration = Duration::from_secs(1);
const PACK_PATIENCE_PER_FILE: Duration = Duration::from_micros(500);
/// Of a folder with more files than this, only a sample of the footers is kept.
const MOST_FOOTERS: usize = 100_000;
const REMEMBERED_TABLES: u64 = 1_000;

type KnownFooters = HashMap<PinnedFile, Arc<dyn FileDescription>>;

#[derive(Clone, Debug)]
pub struct Folders {
    storage: Storage,
    reader: FooterReader,
    sampler: Sampler,
    reads: Arc<Semaphore>,
    decoders: Arc<Semaphore>,
    packs: Option<Arc<dyn ObjectStore>>,
    /// Each table's latest snapshot. It is used again only if a fresh listing shows the very same files.
    latest: Cache<Address, Arc<FolderSnapshot>>,
    /// The lock makes a burst of queries build one snapshot. Beside it is what the last of them left behind, in bytes.
    loading: Cache<Address, (Arc<Mutex<Loading>>, usize)>,
}

#[derive(Debug, Default)]
struct Loading {
    /// For the next snapshot. They outlast a failure, so that one half-written file does not cost all the others again.
    known: KnownFooters,
    /// Those that the table's pack lacks.
    unpacked: Vec<EncodedFooter>,
    /// Of a large folder, by the fingerprints of its files.
    layouts: HashMap<u128, Layout>,
}

impl Loading {
    fn memory_bytes(&self) -> usize {
        let known = self.known.values().map(|footer| footer.memory_bytes());
        let layouts = self.layouts.capacity() * size_of::<(u128, Layout)>();
        known.chain(self.unpacked.iter().map(EncodedFooter::memory_bytes)).sum::<usize>() + layouts
    }
}

impl Folders {
    pub fn new(storage: Storage) -> Self {
        let weigh =
            |_: &Address, snapshot: &Arc<FolderSnapshot>| snapshot.memory_bytes().try_into().unwrap_or(u32::MAX);
        let weigh_loading = |_: &Address, (_, bytes): &(_, usize)| {
            (holdfast_memory::LOADING_FOLDERS.bytes() / REMEMBERED_TABLES)
                .max(*bytes as u64)
                .try_into()
                .unwrap_or(u32::MAX)
        };
        Self {
            reader: FooterReader::new(storage.clone()),
            sampler: Sampler::new(storage.clone()),
            storage,
            reads: Arc::new(Semaphore::new(CONCURRENT_FOOTERS)),
            decoders: Arc::new(Semaphore::new(CONCURRENT_DECODERS)),
            packs: None,
            latest: Cache::builder().max_capacity(holdfast_memory::FOLDER_SNAPSHOTS.bytes()).weigher(weigh).build(),
            loading: Cache::builder()
                .max_capacity(holdfast_memory::LOADING_FOLDERS.bytes())
                .eviction_policy(EvictionPolicy::lru())
                .weigher(weigh_loading)
                .build(),
        }
    }

    pub fn packing_footers_in(self, store: Arc<dyn ObjectStore>) -> Self {
        Self { packs: Some(store), ..self }
    }

    /// `children` is a fresh listing of what is directly in the folder.
    pub async fn pin(&self, location: &Address, children: ListResult) -> Result<Arc<dyn Snapshot>> {
        let Listing { files, staged, is_text, .. } =
            data_files(&self.storage, location, children, true, Strays::PassedOver).await?;
        let may_have_lost_files = |folder: &str| {
            let is_lost = |earlier: &PinnedFile| {
                earlier.url.starts_with(folder) && files.binary_search_by(|file| file.url.cmp(&earlier.url)).is_err()
            };
            folder == format!("{location}/")
                || self.latest.get(location).is_some_and(|latest| latest.descriptions().any(|it| is_lost(it.file())))
        };
        staging::check(&staged, &files, may_have_lost_files)?;
        Ok(match files.len() {
            _ if is_text => self.pin_text(location, files).await?,
            ..=MOST_FOOTERS => self.pin_with_footers(location, files).await?,
            _ => Arc::new(self.pin_with_sample(location, files).await?),
        })
    }

    /// The table's latest snapshot, if it has these very files.
    fn unchanged(&self, location: &Address, files: &[PinnedFile]) -> Option<Arc<FolderSnapshot>> {
        self.latest.get(location).filter(|snapshot| snapshot.descriptions().map(|it| it.file()).eq(files))
    }

    async fn keep_snapshot(
        &self,
        location: &Address,
        files: Vec<Arc<dyn FileDescription>>,
    ) -> Result<Arc<FolderSnapshot>> {
        let prefix = format!("{location}/");
        let snapshot = Arc::new(off_thread(move || FolderSnapshot::new(&prefix, files)).await?);
        self.latest.insert(location.clone(), snapshot.clone());
        Ok(snapshot)
    }

    async fn pin_text(&self, location: &Address, files: Vec<PinnedFile>) -> Result<Arc<FolderSnapshot>> {
        match self.unchanged(location, &files) {
            Some(latest) => Ok(latest),
            None => self.keep_snapshot(location, self.sampler.describe(files).await?).await,
        }
    }

    async fn pin_with_sample(&self, location: &Address, files: Vec<PinnedFile>) -> Result<LargeFolder> {
        let (fingerprints, files) =
            off_thread(move || Ok((Vec::from_iter(files.iter().map(large::fingerprint)), files))).await?;
        let layouts = self.load_layouts(location, &files, &fingerprints).await?;
        let (sampled, prefix) = (LargeFolder::sample(&layouts), format!("{location}/"));
        let reads = Vec::from_iter(sampled.iter().map(|position| self.read_footer(files[*position].clone())));
        let footers =
            stream::iter(reads).buffered(CONCURRENT_FOOTERS).map_ok(|it| Arc::new(it.0) as _).try_collect().await?;
        off_thread(move || LargeFolder::new(&prefix, files, &layouts, &sampled, footers)).await
    }

    /// The layout of each file. Only the footers of new files are read.
    async fn load_layouts(
        &self,
        location: &Address,
        files: &[PinnedFile],
        fingerprints: &[u128],
    ) -> Result<Vec<Layout>> {
        let (lock, _) = self.loading.get_with_by_ref(location, Default::default);
        let mut loading = lock.lock().await;
        loading.layouts = fingerprints.iter().filter_map(|it| Some((*it, *loading.layouts.get(it)?))).collect();
        let unknown = Vec::from_iter((0..files.len()).filter(|it| !loading.layouts.contains_key(&fingerprints[*it])));
        let read = |position: usize| {
            let fingerprint = fingerprints[position];
            self.read_footer(files[position].clone()).map_ok(move |(footer, _)| (fingerprint, Layout::of(&footer)))
        };
        let remember = |(fingerprint, layout)| {
            loading.layouts.insert(fingerprint, layout);
            future::ok(())
        };
        let outcome = stream::iter(unknown).map(read).buffer_unordered(CONCURRENT_FOOTERS).try_for_each(remember).await;
        self.loading.insert(location.clone(), (lock.clone(), loading.memory_bytes()));
        outcome.map(|()| fingerprints.iter().map(|it| loading.layouts[it]).collect())
    }

    async fn pin_with_footers(&self, location: &Address, files: Vec<PinnedFile>) -> Result<Arc<FolderSnapshot>> {
        if let Some(latest) = self.unchanged(location, &files) {
            return Ok(latest);
        }
        let (lock, _) = self.loading.get_with_by_ref(location, Default::default);
        let mut left = lock.lock().await;
        if let Some(latest) = self.unchanged(location, &files) {
            return Ok(latest);
        }
        let latest = self.latest.get(location);
        // A plan that is stopped, perhaps for the size of these very footers, leaves none behind.
        let mut loading = std::mem::take(&mut *left);
        loading
            .known
            .extend(latest.iter().flat_map(|it| it.descriptions()).map(|it| (it.file().clone(), Arc::clone(it))));
        let known =
            self.load_footers(location, &files, &mut loading).await.map(|()| std::mem::take(&mut loading.known));
        self.loading.insert(location.clone(), (lock.clone(), loading.memory_bytes()));
        self.loading.run_pending_tasks();
        *left = loading;
        let known = known?;
        self.keep_snapshot(location, files.iter().map(|file| Arc::clone(&known[file])).collect()).await
    }

    /// Makes every file's footer known: from the table's pack if many are not, and otherwise from the files.
    async fn load_footers(&self, location: &Address, files: &[PinnedFile], loading: &mut Loading) -> Result<()> {
        let Loading { known, unpacked, .. } = loading;
        let unknown = |known: &KnownFooters| -> HashSet<PinnedFile> {
            files.iter().filter(|file| !known.contains_key(file)).cloned().collect()
        };
        let is_worth_packing = location.volume != Volume::Disk && files.len() >= FOOTERS_WORTH_PACKING;
        let pack = self.packs.clone().filter(|_| is_worth_packing).map(|store| Pack::of(location, store));
        if let (Some(pack), wanted) = (&pack, unknown(known))
            && wanted.len() >= FOOTERS_WORTH_PACKING
        {
            let patience = PACK_PATIENCE + PACK_PATIENCE_PER_FILE * wanted.len() as u32;
            match tokio::time::timeout(patience, pack.footers(wanted)).await {
                Ok(Ok(footers)) => known.extend(footers.into_iter().map(|it| (it.file.clone(), Arc::new(it) as _))),
                Ok(Err(error)) => tracing::warn!(%location, %error, "could not read the table's packed footers"),
                Err(_) => tracing::warn!(%location, "gave up waiting for the table's packed footers"),
            }
        }
        let mut reads =
            stream::iter(unknown(known)).map(|file| self.read_footer(file)).buffer_unordered(CONCURRENT_FOOTERS);
        while let Some((footer, encoded)) = reads.try_next().await? {
            known.insert(footer.file.clone(), Arc::new(footer));
            unpacked.extend(pack.is_some().then_some(encoded));
        }
        if let Some(pack) = pack.filter(|_| unpacked.len() >= FOOTERS_WORTH_PACKING) {
            let (location, files, added) =
                (location.clone(), files.iter().cloned().collect(), std::mem::take(unpacked));
            tokio::spawn(async move {
                if let Err(error) = pack.update(files, added).await {
                    tracing::warn!(%location, %error, "could not pack the table's footers");
                }
            });
        }
        Ok(())
    }

    async fn read_footer(&self, file: PinnedFile) -> Result<(Footer, EncodedFooter)> {
        let _turn = self.reads.acquire().await;
        let encoded = self.reader.read(&file).await?;
        let decoder = self.decoders.clone().acquire_owned().await;
        off_thread(move || {
            // The thread may outlive a plan that is stopped.
            let _until_the_end = decoder;
            Ok((Footer::decode(&encoded)?, encoded))
        })
        .await
    }
}

/// The files that hold the rows of a table, or of one of its partitions. `children` is a fresh listing of `location`.
pub async fn data_files(
    storage: &Storage,
    location: &Address,
    children: ListResult,
    is_recursive: bool,
    strays: Strays,
) -> Result<Listing> {
    refuse_data_of_iceberg(storage, location).await?;
    // The log comes first, so that a listing of the folders within has all that it commits.
    let log = inspect(storage, location, &children).await?;
    let is_flat = children.common_prefixes.is_empty() || (!is_recursive && log.is_none());
    let objects = if is_flat { children.objects } else { storage.all_descendants(location).await? };
    // A disk lists even an empty folder.
    if location.volume == Volume::Disk && !is_flat && objects.is_empty() {
        return Err(QueryError::new(ErrorCode::SnapshotGone, format!("{location} went away while it was listed")));
    }
    let Listing { mut files, marks, staged, is_text } = listing::sort_out(location, objects, strays)?;
    if let Some(log) = log {
        files = log.committed(location, files)?;
    }
    if !is_recursive {
        files.retain(|file| !is_in_subfolder(file, location));
    }
    listing::check_underscored_partitions(location, &files)?;
    Ok(Listing { files: databricks::committed(storage, &marks, files).await?, marks, staged, is_text })
}

/// Only the metadata beside such a folder says which of its files count.
async fn refuse_data_of_iceberg(storage: &Storage, location: &Address) -> Result<()> {
    let Some(parent) = location.path.parent().filter(|_| location.path.filename() == Some("data")) else {
        return Ok(());
    };
    let beside = match storage.children(&location.at(parent.clone().join("metadata"))).await {
        Ok(beside) => beside,
        Err(error) if error.code == ErrorCode::StoreUnavailable && location.volume != Volume::Disk => {
            return Err(error);
        }
        // It may be any folder, with anything in it.
        Err(_) => return Ok(()),
    };
    let is_numbered = |name: &str| name.trim_start_matches('v').starts_with(|it: char| it.is_ascii_digit());
    let mut names = beside.objects.iter().filter_map(|file| file.location.filename());
    if names.any(|name| name.ends_with(".metadata.json") && is_numbered(name)) {
        let table = location.at(parent);
        return Err(unsupported(format!("{location} is not a table but a part of the Iceberg table {table}")));
    }
    Ok(())
}

pub fn is_in_subfolder(file: &PinnedFile, folder: &Address) -> bool {
    file.url[folder.to_string().len() + usize::from(!folder.path.is_root())..].contains('/')
}

/// Looks at a table's own folder for what decides which of its files count. It refuses all but a stream's log.
pub async fn inspect(storage: &Storage, table: &Address, children: &ListResult) -> Result<Option<SinkLog>> {
    let mut names = children.common_prefixes.iter().filter_map(|folder| folder.filename());
    names.clone().try_for_each(|name| listing::refuse_other_formats(table, &format!("{name}/")))?;
    if let Some(metadata) = children.common_prefixes.iter().find(|folder| folder.filename() == Some("metadata")) {
        let files = storage.children(&table.at(metadata.clone())).await?.objects;
        let mut names = files.iter().filter_map(|file| file.location.filename());
        names.try_for_each(|name| listing::refuse_other_formats(table, &format!("metadata/{name}")))?;
    }
    // Hadoop's connectors mark an empty folder in a bucket by an object beside it.
    let marker = format!("{LOG_FOLDER}_$folder$");
    let is_marked = children.objects.iter().any(|file| file.location.filename() == Some(&marker));
    match is_marked || names.any(|name| name == LOG_FOLDER) {
        true => SinkLog::read(storage, table).await.map(Some),
        false => Ok(None),
    }
}
