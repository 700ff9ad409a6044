//! A row group of one file, read as columns of its table.

use std::sync::Arc;

use arrow::array::{ArrayRef, RecordBatch, RecordBatchOptions};
use arrow::datatypes::SchemaRef;
use futures::future::try_join_all;
use holdfast_tables::error::{Result, corrupt, decoding, unsupported};
use holdfast_tables::file::DataFile;
use holdfast_tables::footer::{ColumnOrigin, Footer, RowGroup};
use holdfast_tables::prune::Bounds;
use holdfast_tables::schema::{TableColumn, field_id};

use crate::cache::memory::{BLOCK_ROWS, Column, ColumnCache, Contents};
use crate::fetch::flights::Claim;
use crate::parquet::block::{Block, Rows};
use crate::parquet::conform::conform;

pub struct OpenFile {
    pub footer: Arc<Footer>,
    pub data: Arc<DataFile>,
    pub columns: Arc<[TableColumn]>,
    /// For each of the columns.
    origins: Vec<ColumnOrigin>,
}

impl OpenFile {
    pub fn new(columns: Arc<[TableColumn]>, data: Arc<DataFile>, footer: Arc<Footer>) -> Result<Arc<Self>> {
        let has_ids = footer.fields().iter().any(|field| field_id(field).is_some());
        if !has_ids && columns.iter().any(|column| column.identity.names.is_none()) {
            let remedy = "set the table property schema.name-mapping.default";
            return Err(unsupported(format!(
                "{} has no Iceberg field ids to find its columns by; {remedy}",
                footer.file
            )));
        }
        if let Some(reason) = columns.iter().find_map(|column| column.identity.ambiguity(footer.fields())) {
            return Err(corrupt(&footer.file, reason));
        }
        let origins = columns.iter().map(|column| footer.origin(&data, column)).collect();
        Ok(Arc::new(Self { footer, data, columns, origins }))
    }

    pub fn bounds(&self, column: usize) -> Bounds {
        self.footer.bounds(&self.data, &self.columns[column])
    }

    /// For each column, the field that stores it.
    pub fn fields(&self) -> impl Iterator<Item = Option<usize>> {
        self.origins.iter().map(|origin| if let ColumnOrigin::Stored(field) = origin { Some(*field) } else { None })
    }
}

/// A row group that is about to be read, holding on to what the cache had of it.
pub struct Wanted {
    file: Arc<OpenFile>,
    row_group: RowGroup,
    cache: ColumnCache,
    /// For each column that is stored, its field.
    stored: Vec<Option<(usize, Option<Contents>)>>,
}

impl Wanted {
    pub fn new(file: Arc<OpenFile>, row_group: RowGroup, cache: &ColumnCache) -> Self {
        let look_up = |field| (field, cache.get(&file.footer, &row_group, field));
        Self { stored: file.fields().map(|field| field.map(look_up)).collect(), file, row_group, cache: cache.clone() }
    }

    /// The stored size of its columns, and of those among them that have to be fetched.
    pub fn bytes(&self) -> (u64, u64) {
        let size = |field: usize| {
            self.file.footer.chunks(&self.row_group, field).iter().map(|chunk| chunk.byte_range().1).sum::<u64>()
        };
        (self.stored.iter().flatten().map(|(field, _)| size(*field)).sum(), self.missing().map(size).sum())
    }

    fn missing(&self) -> impl Iterator<Item = usize> {
        self.stored.iter().flatten().filter(|(_, cached)| cached.is_none()).map(|(field, _)| *field)
    }

    pub async fn fetch(self) -> Result<RowGroupReader> {
        let (footer, missing) = (&self.file.footer, self.missing().collect::<Vec<_>>());
        let claims = if missing.is_empty() { Vec::new() } else { self.cache.claim(footer, self.row_group, &missing) };
        let mut fetched = try_join_all(claims.iter().map(Claim::chunks)).await?.into_iter();
        let mut column = |(field, cached): (usize, Option<Contents>)| {
            let contents =
                cached.or_else(|| fetched.next().map(Contents::Encoded)).expect("what was not cached was fetched");
            Column::new(footer.clone(), self.row_group, field, self.cache.clone(), contents)
        };
        let columns: Vec<_> = self.stored.into_iter().map(|stored| stored.map(&mut column)).collect();
        Ok(RowGroupReader {
            blocks: vec![None; columns.len()],
            columns,
            file: self.file,
            rows: self.row_group.rows as usize,
            number: 0,
            _claims: claims,
        })
    }
}

/// Stands at one block of rows at a time, beginning with the first.
pub struct RowGroupReader {
    file: Arc<OpenFile>,
    rows: usize,
    /// `None` for a constant.
    columns: Vec<Option<Column>>,
    number: usize,
    /// Those of the current rows that have been asked for.
    blocks: Vec<Option<Arc<Block>>>,
    /// While these last, other scans find the columns without fetching them.
    _claims: Vec<Claim>,
}

impl RowGroupReader {
    /// The rows of the row group that are in the current block. Empty at the end.
    pub fn current(&self) -> std::ops::Range<usize> {
        (self.number * BLOCK_ROWS).min(self.rows)..((self.number + 1) * BLOCK_ROWS).min(self.rows)
    }

    pub fn advance(&mut self) {
        self.number += 1;
        self.blocks.fill(None);
        if self.current().is_empty() {
            self.columns.drain(..).flatten().for_each(Column::finish);
        }
    }

    pub fn block(&mut self, column: usize) -> Result<Arc<Block>> {
        if let Some(block) = &self.blocks[column] {
            return Ok(block.clone());
        }
        let block = match (&mut self.columns[column], &self.file.origins[column]) {
            (Some(stored), _) => stored.block(self.number)?,
            (None, ColumnOrigin::Constant(value)) => {
                let value = value.to_array().map_err(|error| corrupt(&self.file.footer.file, error))?;
                Arc::new(Block::constant(value, self.current().len()))
            }
            (None, ColumnOrigin::Stored(_)) => unreachable!("a stored column is fetched"),
        };
        Ok(self.blocks[column].insert(block).clone())
    }

    /// Makes values from a block of the column into values of the table's type.
    pub fn conform(
        &self,
        column: usize,
        take: impl FnOnce() -> Result<ArrayRef, arrow::error::ArrowError>,
    ) -> Result<ArrayRef> {
        let column = &self.file.columns[column];
        decoding(&self.file.footer.file, || conform(&take()?, column.field.data_type(), &column.identity))
    }

    /// Some rows of the current block. `schema` has the fields of `columns`.
    pub fn batch(&mut self, columns: &[usize], schema: &SchemaRef, rows: &Rows) -> Result<RecordBatch> {
        let array = |column: &usize| {
            let block = self.block(*column)?;
            self.conform(*column, || block.take_owned(rows))
        };
        let arrays = columns.iter().map(array).collect::<Result<_>>()?;
        let options = RecordBatchOptions::new().with_row_count(Some(rows.len()));
        decoding(&self.file.footer.file, || RecordBatch::try_new_with_options(schema.clone(), arrays, &options))
    }
}
