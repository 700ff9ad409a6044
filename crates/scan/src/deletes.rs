//! Applies Iceberg's delete files: which rows of a row group are still live.

use std::collections::HashMap;
use std::ops::Range;
use std::sync::Arc;

use arrow::array::{AsArray, BooleanBufferBuilder, RecordBatch};
use arrow::buffer::BooleanBuffer;
use arrow::datatypes::{DataType, Field, Int64Type};
use futures::future::try_join_all;
use futures::{StreamExt, TryStreamExt, stream};
use holdfast_tables::error::{Result, corrupt, decoding, internal};
use holdfast_tables::file::{DataFile, DeleteKind, Deletes, Format, PinnedFile};
use holdfast_tables::footer::{Footers, RowGroup};
use holdfast_tables::invalid_text::bytes_column;
use holdfast_tables::memory::{ReadMemory, Reading};
use holdfast_tables::overwrites::{Accepted, Written};
use holdfast_tables::schema::{TableColumn, schema_of};
use holdfast_tables::small_files::{Expiry, SHORTEST_IDLE, if_small};
use moka::future::Cache;
use roaring::RoaringTreemap;
use tokio::sync::{OwnedRwLockReadGuard, RwLock, Semaphore};

use crate::cache::memory::ColumnCache;
use crate::deleted_keys::DeletedKeys;
use crate::deletion_vector;
use crate::equality_keys::{encode, is_stored};
use crate::parquet::block::Rows as BlockRows;
use crate::parquet::row_group::{OpenFile, RowGroupReader, Wanted};

/// How many delete files, or row groups of them, one read has on their way.
const CONCURRENT_READS: usize = 16;
/// And how much, unless one row group is larger.
const FETCHED_BYTES: u32 = 8 << 20;
/// All of a worker's tasks may be waiting for one list of equality deletes, so its files are opened this many at a time.
const CONCURRENT_OPENS: usize = 128;
/// Enough for every other row of a file with 500 million.
const LARGEST_VECTOR_BYTES: u64 = 64 << 20;

/// What was read from a position delete file.
#[derive(Debug)]
struct Positions {
    /// Row numbers by the path of their data file.
    by_path: HashMap<String, Arc<RoaringTreemap>>,
    written: Vec<Arc<Written>>,
}

/// A table, and its size when it last grew.
type Keys = (Arc<RwLock<DeletedKeys>>, usize);

#[derive(Clone, Debug)]
pub struct DeleteFiles {
    footers: Footers,
    columns: ColumnCache,
    memory: ReadMemory,
    positions: Cache<Arc<PinnedFile>, Arc<Positions>>,
    /// By their file, and where they start in it.
    vectors: Cache<(Arc<PinnedFile>, u64), Arc<RoaringTreemap>>,
    /// By their newest file, which has other keys once a column's type has been promoted.
    keys: Cache<(Arc<PinnedFile>, Vec<DataType>), Keys>,
    /// The caches are shared by all queries, so each checks what it takes from them.
    accepted: Accepted,
}

impl DeleteFiles {
    pub fn new(footers: Footers, columns: ColumnCache, memory: ReadMemory, capacity_bytes: u64) -> Self {
        let weight = |bytes: usize| bytes.try_into().unwrap_or(u32::MAX);
        let positions = Cache::builder().max_capacity(capacity_bytes / 4).weigher(move |_, files: &Arc<Positions>| {
            weight(files.by_path.iter().map(|(path, rows)| path.len() + rows.serialized_size() + 128).sum())
        });
        let vectors = Cache::builder().max_capacity(capacity_bytes / 4);
        let vectors = vectors.weigher(move |_, rows: &Arc<RoaringTreemap>| weight(rows.serialized_size() + 256));
        let keys = Cache::builder().max_capacity(capacity_bytes / 2);
        let keys = keys.weigher(move |_, (_, bytes): &Keys| weight(*bytes));
        Self {
            footers,
            columns,
            memory,
            positions: positions
                .expire_after(Expiry(|file: &Arc<PinnedFile>, _| if_small(file.size, || SHORTEST_IDLE)))
                .build(),
            vectors: vectors
                .expire_after(Expiry(|(file, _): &(Arc<PinnedFile>, _), _| if_small(file.size, || SHORTEST_IDLE)))
                .build(),
            keys: keys.build(),
            accepted: Accepted::default(),
        }
    }

    pub fn accepted(self, accepted: Accepted) -> Self {
        Self { accepted, ..self }
    }

    /// `None` if no delete file applies.
    pub async fn live_rows(&self, file: &OpenFile, row_group: RowGroup) -> Result<Option<BooleanBuffer>> {
        let spared = try_join_all(file.data.deletes.iter().map(|deletes| self.spared_by(deletes, file, row_group)));
        Ok(spared.await?.into_iter().reduce(|mut live, spared| {
            // In place, since no scope would count another bitmap here.
            live &= &spared;
            live
        }))
    }

    async fn spared_by(&self, deletes: &Deletes, file: &OpenFile, row_group: RowGroup) -> Result<BooleanBuffer> {
        let (files, rows) = (deletes.files(), row_group.rows as usize);
        if let DeleteKind::Equality(columns) = &deletes.list.kind {
            return self.spared_by_equality(files, columns, file, row_group).await;
        }
        let all_rows = move || {
            let mut live = BooleanBufferBuilder::new(rows);
            live.append_n(rows, true);
            Ok(live)
        };
        let mut live = self.memory.reading(&file.data.pinned).run(all_rows).await?;
        let mut loads = stream::iter(0..files.len())
            .map(|number| self.row_numbers(&files[number], deletes))
            .buffer_unordered(CONCURRENT_READS);
        while let Some(deleted) = loads.try_next().await? {
            deleted.iter().for_each(|deleted| clear(&mut live, deleted, row_group));
        }
        Ok(live.finish())
    }

    /// All that some position delete files or deletion vectors delete from their data file.
    pub async fn positions(&self, deletes: &[Deletes]) -> Result<RoaringTreemap> {
        let mut all = RoaringTreemap::new();
        for deletes in deletes {
            let files = deletes.files();
            let loads = stream::iter(0..files.len()).map(|number| self.row_numbers(&files[number], deletes));
            let mut loads = loads.buffer_unordered(CONCURRENT_READS);
            while let Some(deleted) = loads.try_next().await? {
                deleted.iter().for_each(|deleted| all |= &**deleted);
            }
        }
        Ok(all)
    }

    /// Those that one of the delete files has for their data file.
    async fn row_numbers(&self, file: &Arc<PinnedFile>, deletes: &Deletes) -> Result<Option<Arc<RoaringTreemap>>> {
        let found = match &deletes.list.kind {
            DeleteKind::Vector { bytes, rows } => self
                .vectors
                .try_get_with((file.clone(), bytes.start), self.read_vector(file, bytes, *rows))
                .await
                .map(Some),
            _ => {
                let positions = self.positions.try_get_with_by_ref(file, self.read_positions(file)).await;
                positions.and_then(|positions| {
                    positions.written.iter().try_for_each(|written| written.check(self.accepted))?;
                    Ok(positions.by_path.get(&*deletes.path).cloned())
                })
            }
        };
        found.map_err(Arc::unwrap_or_clone)
    }

    async fn read_vector(&self, file: &Arc<PinnedFile>, bytes: &Range<u64>, rows: u64) -> Result<Arc<RoaringTreemap>> {
        if bytes.end.saturating_sub(bytes.start) > LARGEST_VECTOR_BYTES {
            return Err(corrupt(file, format!("its deletion vector has more than {LARGEST_VECTOR_BYTES} bytes")));
        }
        let (blob, name) =
            (self.footers.storage().read_range(&file.address()?, None, bytes.clone()).await?, file.clone());
        self.memory
            .reading(file)
            .run(move || decoding(name, || deletion_vector::decode(&blob, rows)).map(Arc::new))
            .await
    }

    async fn read_positions(&self, file: &Arc<PinnedFile>) -> Result<Arc<Positions>> {
        let column = |key, name, data_type| TableColumn::by_name(key, Field::new(name, data_type, false));
        let columns = [column(0, "file_path", DataType::BinaryView), column(1, "pos", DataType::Int64)].into();
        let name = file.clone();
        let add = move |positions: &mut HashMap<String, RoaringTreemap>, _, batch: &RecordBatch| {
            let rows = batch.column(1).as_primitive::<Int64Type>().values();
            let pairs = Vec::from_iter(batch.column(0).as_binary_view().iter().flatten().zip(rows));
            for run in pairs.chunk_by(|a, b| a.0 == b.0) {
                // A path that is not UTF-8 is damage. With its bytes replaced it would match no file, and its rows would return.
                let path = str::from_utf8(run[0].0).map_err(|it| corrupt(&name, it))?;
                positions.entry(path.to_owned()).or_default().extend(run.iter().map(|(_, row)| **row as u64));
            }
            Ok(())
        };
        let (positions, written) = self.fold_files(std::slice::from_ref(file), &columns, HashMap::new(), add).await?;
        let by_path = positions.into_iter().map(|(path, rows)| (path, Arc::new(rows))).collect();
        Ok(Arc::new(Positions { by_path, written }))
    }

    async fn spared_by_equality(
        &self,
        deletes: &[Arc<PinnedFile>],
        columns: &Arc<[TableColumn]>,
        file: &OpenFile,
        row_group: RowGroup,
    ) -> Result<BooleanBuffer> {
        // Keys that differ only in bytes that are not UTF-8 would be equal as text, and delete each other's rows.
        let columns = &columns.iter().map(bytes_column).collect();
        let tables = self.tables(deletes, columns).await?;
        let file = OpenFile::new(columns.clone(), file.data.clone(), file.footer.clone())?;
        let reader = Wanted::new(file.clone(), row_group, &self.columns).fetch().await?;
        let columns = columns.clone();
        let add = move |live: &mut BooleanBufferBuilder, batch: &RecordBatch| {
            for key in &encode(&columns, batch)? {
                live.append(!tables.iter().any(|(table, files)| table.deletes(key, *files)));
            }
            Ok(())
        };
        let reading = self.memory.reading(&file.data.pinned);
        Ok(fold(&reading, &file, reader, BooleanBufferBuilder::new(0), add).await?.finish())
    }

    /// Each with how many of its files count. One serves, unless another snapshot's list has continued it in another way.
    async fn tables(
        &self,
        mut deletes: &[Arc<PinnedFile>],
        columns: &Arc<[TableColumn]>,
    ) -> Result<Vec<(OwnedRwLockReadGuard<DeletedKeys>, usize)>> {
        let mut tables = Vec::new();
        while !deletes.is_empty() {
            let table = self.keys(deletes, columns).await?.read_owned().await;
            let covered = table.covers(deletes);
            let (older, held) = deletes.split_at(deletes.len() - covered);
            for written in &table.written {
                if let Err(error) = written.check(self.accepted)
                    && held.iter().any(|file| **file == written.file)
                {
                    return Err(error);
                }
            }
            deletes = older;
            // Another read may have left it empty. Its lock must then be free, for it to be filled again.
            tables.extend((covered > 0).then_some((table, covered)));
        }
        Ok(tables)
    }

    /// A table that holds at least the last of the files.
    async fn keys(&self, files: &[Arc<PinnedFile>], columns: &Arc<[TableColumn]>) -> Result<Arc<RwLock<DeletedKeys>>> {
        let newest = files.last().ok_or_else(|| internal("a list of delete files is empty"))?;
        let name = (newest.clone(), columns.iter().map(|column| column.field.data_type().clone()).collect());
        let (table, _) = self.keys.get_with_by_ref(&name, async { Default::default() }).await;
        if table.read().await.lacks(files).is_empty() {
            return Ok(table);
        }
        let mut growing = Arc::clone(&table).write_owned().await;
        // If this fails or is abandoned halfway, the table is left empty, and so is still right.
        let keys = std::mem::take(&mut *growing);
        let older = Vec::from_iter(keys.lacks(files).iter().rev().cloned());
        let key_columns = columns.clone();
        let add = move |keys: &mut DeletedKeys, file, batch: &RecordBatch| {
            encode(&key_columns, batch).map(|it| keys.add_keys(file, &it))
        };
        let (mut keys, written) = self.fold_files(&older, columns, keys, add).await?;
        keys.written.extend(written);
        keys.add_files(older);
        let bytes = keys.bytes();
        *growing = keys;
        drop(growing);
        self.keys.insert(name, (Arc::clone(&table), bytes)).await;
        Ok(table)
    }

    /// Gives `add` all the rows of some delete files, in any order, each batch with the position of its file.
    /// Also returns the files as their store has them.
    async fn fold_files<T: Send + 'static>(
        &self,
        files: &[Arc<PinnedFile>],
        columns: &Arc<[TableColumn]>,
        mut state: T,
        add: impl Fn(&mut T, usize, &RecordBatch) -> Result<()> + Clone + Send + 'static,
    ) -> Result<(T, Vec<Arc<Written>>)> {
        let Some(first) = files.first() else { return Ok((state, Vec::new())) };
        let (reading, room) = (self.memory.reading(first), &Semaphore::new(FETCHED_BYTES as usize));
        let may_keep = files.iter().map(|file| file.size).fold(0, u64::saturating_add) <= FETCHED_BYTES.into();
        let opened = stream::iter(0..files.len()).map(|number| self.open(&files[number], columns, may_keep));
        let opened: Vec<_> = opened.buffered(CONCURRENT_OPENS).try_collect().await?;
        let row_groups = opened
            .iter()
            .enumerate()
            .flat_map(|(number, file)| file.footer.row_groups.iter().map(move |row_group| (number, *row_group)));
        let fetch = |(number, row_group): (usize, RowGroup)| {
            let wanted = Wanted::new(opened[number].clone(), row_group, &self.columns);
            async move {
                let room = room.acquire_many(wanted.bytes().1.min(FETCHED_BYTES.into()) as u32).await;
                wanted.fetch().await.map(|reader| (number, reader, room))
            }
        };
        let mut fetched = stream::iter(Vec::from_iter(row_groups)).map(fetch).buffer_unordered(CONCURRENT_READS);
        while let Some((number, reader, _room)) = fetched.try_next().await? {
            let add = add.clone();
            state =
                fold(&reading, &opened[number], reader, state, move |state, batch| add(state, number, batch)).await?;
        }
        Ok((state, opened.iter().filter_map(|file| file.footer.written.clone()).collect()))
    }

    /// `may_keep` says whether there is room for the whole file.
    async fn open(&self, pinned: &PinnedFile, columns: &Arc<[TableColumn]>, may_keep: bool) -> Result<Arc<OpenFile>> {
        let data = Arc::new(DataFile::new(pinned.clone(), Format::Parquet));
        let footer = match may_keep {
            true => self.footers.open(pinned).await?,
            false => (self.footers.get(pinned).await?, Default::default()),
        };
        let file = OpenFile::keeping(columns.clone(), data, footer)?;
        if !columns.iter().all(|column| is_stored(column, &file.footer)) {
            return Err(corrupt(pinned, "it is a delete file that lacks a column which it deletes by"));
        }
        Ok(file)
    }
}

async fn fold<T: Send + 'static>(
    reading: &Reading,
    file: &OpenFile,
    mut reader: RowGroupReader,
    mut state: T,
    add: impl Fn(&mut T, &RecordBatch) -> Result<()> + Send + 'static,
) -> Result<T> {
    let (schema, all): (_, Vec<_>) = (schema_of(file.columns.iter()), (0..file.columns.len()).collect());
    let decode = move || {
        while !reader.current().is_empty() {
            holdfast_interrupt::check();
            add(&mut state, &reader.batch(&all, &schema, &BlockRows::Run(0..reader.current().len()))?)?;
            reader.advance();
        }
        Ok(state)
    };
    reading.run(decode).await
}

/// `deleted` has the numbers of rows in the whole file.
fn clear(live: &mut BooleanBufferBuilder, deleted: &RoaringTreemap, row_group: RowGroup) {
    let mut rows = deleted.iter();
    rows.advance_to(row_group.first_row);
    let rows = rows.map(|row| row - row_group.first_row).take_while(|row| *row < row_group.rows);
    rows.for_each(|row| live.set_bit(row as usize, false));
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use holdfast_tables::file::Version;

    use super::*;
    use crate::{ScanReader, ScanSettings};

    #[tokio::test]
    async fn a_table_that_another_read_leaves_empty_is_filled_again() {
        let reader = ScanReader::new(ScanSettings::with_cache(1 << 20), None);
        let (deletes, columns): (_, Arc<[TableColumn]>) = (&reader.deletes, [].into());
        let missing = |url: &str| PinnedFile {
            url: url.into(),
            size: 100,
            version: Version::Commit(1, Default::default()),
            grant: None,
        };
        let files = ["/nowhere/older", "/nowhere/newer"].map(missing).map(Arc::new);
        let table = Arc::<RwLock<DeletedKeys>>::default();
        deletes.keys.insert((files[1].clone(), Vec::new()), (table.clone(), 0)).await;

        // Both wait while a third read loads the newer file. Then the first takes the table to add the older, and fails.
        let mut loading = table.write().await;
        let load = async move { loading.add_files(vec![Arc::new(missing("/nowhere/newer"))]) };
        let all = async {
            tokio::join!(biased; deletes.tables(&files, &columns), deletes.tables(&files[1..], &columns), load)
        };
        let (first, second, ()) = tokio::time::timeout(Duration::from_secs(30), all).await.unwrap();
        assert!(first.unwrap_err().message.contains("/nowhere/") && second.unwrap_err().message.contains("newer"));
    }
}
