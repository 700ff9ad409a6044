//! Applies Iceberg's delete files: which rows of a row group are still live.

use std::collections::HashMap;
use std::ops::Range;
use std::sync::Arc;

use arrow::array::{AsArray, BooleanBufferBuilder, RecordBatch};
use arrow::buffer::BooleanBuffer;
use arrow::datatypes::{DataType, Field, Int64Type};
use arrow::row::{RowConverter, Rows, SortField};
use futures::future::try_join_all;
use holdfast_tables::error::{Result, corrupt, decoding, internal};
use holdfast_tables::file::{DataFile, Delete, PinnedFile};
use holdfast_tables::footer::{Footers, RowGroup};
use holdfast_tables::schema::{TableColumn, schema_of};
use moka::future::Cache;
use roaring::RoaringTreemap;
use tokio::sync::RwLock;

use crate::cache::memory::ColumnCache;
use crate::deleted_keys::DeletedKeys;
use crate::deletion_vector;
use crate::parquet::block::Rows as BlockRows;
use crate::parquet::row_group::{OpenFile, Wanted};

/// Row numbers by the path of their data file.
type Positions = HashMap<String, RoaringTreemap>;
/// A table, and its size when it last grew.
type Keys = (Arc<RwLock<DeletedKeys>>, usize);

#[derive(Clone, Debug)]
pub struct DeleteFiles {
    footers: Footers,
    columns: ColumnCache,
    positions: Cache<Arc<PinnedFile>, Arc<Positions>>,
    /// By their file, and where they start in it.
    vectors: Cache<(Arc<PinnedFile>, u64), Arc<RoaringTreemap>>,
    /// By their newest file, which has other keys once a column's type has been promoted.
    keys: Cache<(Arc<PinnedFile>, Vec<DataType>), Keys>,
}

impl DeleteFiles {
    pub fn new(footers: Footers, columns: ColumnCache, capacity_bytes: u64) -> Self {
        let weight = |bytes: usize| bytes.try_into().unwrap_or(u32::MAX);
        let positions = Cache::builder().max_capacity(capacity_bytes / 4).weigher(move |_, files: &Arc<Positions>| {
            weight(files.iter().map(|(path, rows)| path.len() + rows.serialized_size() + 128).sum())
        });
        let vectors = Cache::builder().max_capacity(capacity_bytes / 4);
        let vectors = vectors.weigher(move |_, rows: &Arc<RoaringTreemap>| weight(rows.serialized_size() + 256));
        let keys = Cache::builder().max_capacity(capacity_bytes / 2);
        let keys = keys.weigher(move |_, (_, bytes): &Keys| weight(*bytes));
        Self { footers, columns, positions: positions.build(), vectors: vectors.build(), keys: keys.build() }
    }

    /// `None` if no delete file applies.
    pub async fn live_rows(&self, file: &OpenFile, row_group: RowGroup) -> Result<Option<BooleanBuffer>> {
        let (mut deleted_positions, mut vectors) = (Vec::new(), Vec::new());
        let mut by_columns: Vec<(&Arc<[TableColumn]>, Vec<_>)> = Vec::new();
        for delete in &file.data.deletes {
            match delete {
                Delete::Positions { file, path } => {
                    deleted_positions.push(self.spared_by_position(file, path, row_group))
                }
                Delete::Vector { file, bytes, rows } => {
                    vectors.push(self.spared_by_vector(file, bytes, *rows, row_group))
                }
                Delete::Equality { file, columns } => {
                    match by_columns.iter_mut().find(|(known, _)| *known == columns) {
                        Some((_, files)) => files.push(file.clone()),
                        None => by_columns.push((columns, vec![file.clone()])),
                    }
                }
            }
        }
        let by_equality =
            by_columns.iter().map(|(columns, files)| self.spared_by_equality(files, columns, file, row_group));
        let (first, second, third) =
            tokio::try_join!(try_join_all(deleted_positions), try_join_all(vectors), try_join_all(by_equality))?;
        Ok(first.into_iter().chain(second).chain(third).reduce(|a, b| &a & &b))
    }

    async fn spared_by_vector(
        &self,
        file: &Arc<PinnedFile>,
        bytes: &Range<u64>,
        rows: u64,
        row_group: RowGroup,
    ) -> Result<BooleanBuffer> {
        let load = async {
            let blob = self.footers.storage().read_range(&file.address()?, None, bytes.clone()).await?;
            decoding(file, || deletion_vector::decode(&blob, rows)).map(Arc::new)
        };
        let deleted = self.vectors.try_get_with((file.clone(), bytes.start), load).await;
        Ok(all_but(Some(&*deleted.map_err(Arc::unwrap_or_clone)?), row_group))
    }

    async fn spared_by_position(
        &self,
        file: &Arc<PinnedFile>,
        path: &str,
        row_group: RowGroup,
    ) -> Result<BooleanBuffer> {
        let column = |key, name, data_type| TableColumn::by_name(key, Field::new(name, data_type, false));
        let columns = [column(0, "file_path", DataType::Utf8View), column(1, "pos", DataType::Int64)];
        let load = self.read_whole(file, columns.into(), |positions: &mut Positions, batch| {
            let rows = batch.column(1).as_primitive::<Int64Type>().values();
            for (path, row) in batch.column(0).as_string_view().iter().flatten().zip(rows) {
                match positions.get_mut(path) {
                    Some(rows) => _ = rows.insert(*row as u64),
                    None => _ = positions.insert(path.to_owned(), [*row as u64].into()),
                }
            }
            Ok(())
        });
        let positions = self.positions.try_get_with_by_ref(file, load).await.map_err(Arc::unwrap_or_clone)?;
        Ok(all_but(positions.get(path), row_group))
    }

    async fn spared_by_equality(
        &self,
        mut deletes: &[Arc<PinnedFile>],
        columns: &Arc<[TableColumn]>,
        file: &OpenFile,
        row_group: RowGroup,
    ) -> Result<BooleanBuffer> {
        let mut tables = Vec::new();
        // One table serves for the partition's own delete files, and perhaps another for those of the whole table.
        while !deletes.is_empty() {
            let table = self.keys(deletes, columns).await?.read_owned().await;
            let covered = table.covers(deletes);
            deletes = &deletes[..deletes.len() - covered];
            tables.push((table, covered));
        }
        let file = OpenFile::new(columns.clone(), file.data.clone(), file.footer.clone())?;
        let live = self.fold(&file, row_group, Vec::new(), move |live: &mut Vec<bool>, batch| {
            let (rows, first) = (encode(batch)?, live.len());
            live.resize(first + rows.num_rows(), true);
            for (table, files) in &tables {
                live[first..].iter_mut().zip(&rows).for_each(|(live, key)| *live &= !table.deletes(key, *files));
            }
            Ok(())
        });
        Ok(live.await?.into())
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
        let read = |file: &Arc<PinnedFile>| {
            let (file, columns) = (file.clone(), columns.clone());
            async move {
                let add = |keys: &mut Vec<Rows>, batch: &RecordBatch| encode(batch).map(|rows| keys.push(rows));
                self.read_whole(&file, columns, add).await.map(|keys| (file, keys))
            }
        };
        let older = try_join_all(growing.lacks(files).iter().rev().map(read)).await?;
        let add_all = move || {
            older.into_iter().for_each(|(file, keys)| growing.add_older(file, &keys));
            growing.bytes()
        };
        let bytes = tokio::task::spawn_blocking(add_all).await.map_err(internal)?;
        self.keys.insert(name, (Arc::clone(&table), bytes)).await;
        Ok(table)
    }

    async fn read_whole<T: Default + Send + 'static>(
        &self,
        pinned: &PinnedFile,
        columns: Arc<[TableColumn]>,
        add: fn(&mut T, &RecordBatch) -> Result<()>,
    ) -> Result<Arc<T>> {
        let data = Arc::new(DataFile { pinned: pinned.clone(), constants: Vec::new(), deletes: Vec::new() });
        let file = OpenFile::new(columns.clone(), data, self.footers.get(pinned).await?)?;
        if (0..file.columns.len()).any(|column| file.field(column).is_none()) {
            return Err(corrupt(pinned, "it is a delete file that lacks a column which it deletes by"));
        }
        let mut all = T::default();
        for row_group in &file.footer.row_groups {
            all = self.fold(&file, *row_group, all, add).await?;
        }
        Ok(Arc::new(all))
    }

    async fn fold<T: Send + 'static>(
        &self,
        file: &Arc<OpenFile>,
        row_group: RowGroup,
        mut state: T,
        add: impl Fn(&mut T, &RecordBatch) -> Result<()> + Send + 'static,
    ) -> Result<T> {
        let mut reader = Wanted::new(file.clone(), row_group, &self.columns).fetch().await?;
        let (schema, all): (_, Vec<_>) = (schema_of(file.columns.iter()), (0..file.columns.len()).collect());
        let decode = move || {
            while !reader.current().is_empty() {
                add(&mut state, &reader.batch(&all, &schema, &BlockRows::Run(0..reader.current().len()))?)?;
                reader.advance();
            }
            Ok(state)
        };
        tokio::task::spawn_blocking(decode).await.map_err(internal)?
    }
}

/// `deleted` has the numbers of rows in the whole file.
fn all_but(deleted: Option<&RoaringTreemap>, row_group: RowGroup) -> BooleanBuffer {
    let mut live = BooleanBufferBuilder::new(row_group.rows as usize);
    live.append_n(row_group.rows as usize, true);
    if let Some(rows) = deleted {
        let mut rows = rows.iter();
        rows.advance_to(row_group.first_row);
        let rows = rows.map(|row| row - row_group.first_row).take_while(|row| *row < row_group.rows);
        rows.for_each(|row| live.set_bit(row as usize, false));
    }
    live.finish()
}

fn encode(batch: &RecordBatch) -> Result<Rows> {
    let fields = batch.columns().iter().map(|column| SortField::new(column.data_type().clone())).collect();
    RowConverter::new(fields).and_then(|converter| converter.convert_columns(batch.columns())).map_err(internal)
}
