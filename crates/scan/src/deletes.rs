//! Applies Iceberg's delete files: which rows of a row group are still live.

use std::collections::{HashMap, HashSet};
use std::sync::Arc;

use arrow::array::{AsArray, BooleanBufferBuilder, RecordBatch};
use arrow::buffer::BooleanBuffer;
use arrow::datatypes::{DataType, Field, Int64Type};
use arrow::row::{RowConverter, Rows, SortField};
use futures::future::try_join_all;
use holdfast_tables::error::{Result, corrupt, internal};
use holdfast_tables::file::{DataFile, Delete, PinnedFile};
use holdfast_tables::footer::{Footers, RowGroup};
use holdfast_tables::schema::{TableColumn, schema_of};
use moka::future::Cache;
use roaring::RoaringTreemap;

use crate::cache::memory::ColumnCache;
use crate::parquet::block::Rows as BlockRows;
use crate::parquet::row_group::{OpenFile, Wanted};

/// Row numbers by the path of their data file.
type Positions = HashMap<String, RoaringTreemap>;
/// Values in Arrow's row format, in which NULL equals NULL, as Iceberg requires here.
type Keys = HashSet<Box<[u8]>>;

#[derive(Clone, Debug)]
pub struct DeleteFiles {
    footers: Footers,
    columns: ColumnCache,
    positions: Cache<Arc<PinnedFile>, Arc<Positions>>,
    /// The same file has other keys once a column's type has been promoted.
    keys: Cache<(Arc<PinnedFile>, Vec<DataType>), Arc<Keys>>,
}

impl DeleteFiles {
    pub fn new(footers: Footers, columns: ColumnCache, capacity_bytes: u64) -> Self {
        let weight = |bytes: usize| bytes.try_into().unwrap_or(u32::MAX);
        let positions = Cache::builder().max_capacity(capacity_bytes / 2).weigher(move |_, files: &Arc<Positions>| {
            weight(files.iter().map(|(path, rows)| path.len() + rows.serialized_size() + 128).sum())
        });
        let keys = Cache::builder().max_capacity(capacity_bytes / 2);
        let keys = keys.weigher(move |_, keys: &Arc<Keys>| weight(keys.iter().map(|key| key.len() + 32).sum()));
        Self { footers, columns, positions: positions.build(), keys: keys.build() }
    }

    /// `None` if no delete file applies.
    pub async fn live_rows(&self, file: &OpenFile, row_group: RowGroup) -> Result<Option<BooleanBuffer>> {
        let mut deleted_positions = Vec::new();
        let mut by_columns: Vec<(&Arc<[TableColumn]>, Vec<_>)> = Vec::new();
        for delete in &file.data.deletes {
            match delete {
                Delete::Positions { file, path } => {
                    deleted_positions.push(self.spared_by_position(file, path, row_group))
                }
                Delete::Equality { file, columns } => {
                    match by_columns.iter_mut().find(|(known, _)| *known == columns) {
                        Some((_, files)) => files.push(file),
                        None => by_columns.push((columns, vec![file])),
                    }
                }
            }
        }
        let by_equality =
            by_columns.iter().map(|(columns, files)| self.spared_by_equality(files, columns, file, row_group));
        let (first, second) = tokio::try_join!(try_join_all(deleted_positions), try_join_all(by_equality))?;
        Ok(first.into_iter().chain(second).reduce(|a, b| &a & &b))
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
        let mut live = BooleanBufferBuilder::new(row_group.rows as usize);
        live.append_n(row_group.rows as usize, true);
        if let Some(rows) = positions.get(path) {
            let mut rows = rows.iter();
            rows.advance_to(row_group.first_row);
            let rows = rows.map(|row| row - row_group.first_row).take_while(|row| *row < row_group.rows);
            rows.for_each(|row| live.set_bit(row as usize, false));
        }
        Ok(live.finish())
    }

    async fn spared_by_equality(
        &self,
        deletes: &[&Arc<PinnedFile>],
        columns: &Arc<[TableColumn]>,
        file: &OpenFile,
        row_group: RowGroup,
    ) -> Result<BooleanBuffer> {
        let keys = try_join_all(deletes.iter().map(|delete| self.keys(delete, columns))).await?;
        let file = OpenFile::new(columns.clone(), file.data.clone(), file.footer.clone())?;
        let live = self.fold(&file, row_group, Vec::new(), move |live: &mut Vec<bool>, batch| {
            live.extend(encode(batch)?.iter().map(|row| !keys.iter().any(|keys| keys.contains(row.data()))));
            Ok(())
        });
        Ok(live.await?.into())
    }

    async fn keys(&self, file: &Arc<PinnedFile>, columns: &Arc<[TableColumn]>) -> Result<Arc<Keys>> {
        let types = columns.iter().map(|column| column.field.data_type().clone()).collect();
        let load = self.read_whole(file, columns.clone(), |keys: &mut Keys, batch| {
            keys.extend(encode(batch)?.iter().map(|row| row.data().into()));
            Ok(())
        });
        self.keys.try_get_with((file.clone(), types), load).await.map_err(Arc::unwrap_or_clone)
    }

    async fn read_whole<T: Default + Send + 'static>(
        &self,
        pinned: &PinnedFile,
        columns: Arc<[TableColumn]>,
        add: fn(&mut T, &RecordBatch) -> Result<()>,
    ) -> Result<Arc<T>> {
        let data = Arc::new(DataFile { pinned: pinned.clone(), constants: Vec::new(), deletes: Vec::new() });
        let file = OpenFile::new(columns.clone(), data, self.footers.get(pinned).await?)?;
        if file.fields().any(|field| field.is_none()) {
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

fn encode(batch: &RecordBatch) -> Result<Rows> {
    let fields = batch.columns().iter().map(|column| SortField::new(column.data_type().clone())).collect();
    RowConverter::new(fields).and_then(|converter| converter.convert_columns(batch.columns())).map_err(internal)
}
