//! A row group of one file, read as columns of its table.

use std::collections::HashMap;
use std::sync::{Arc, Weak};

use arrow::array::{Array, ArrayRef, RecordBatch, RecordBatchOptions};
use arrow::buffer::BooleanBuffer;
use arrow::datatypes::SchemaRef;
use arrow::error::ArrowError;
use futures::TryFutureExt;
use futures::future::try_join_all;
use holdfast_columns::{coded, encoded_batch, narrow_type, plain};
use holdfast_protocol::Optimization;
use holdfast_tables::error::{Result, corrupt, decoding, unreadable};
use holdfast_tables::file::DataFile;
use holdfast_tables::footer::{ColumnOrigin, Footer, RowGroup, WholeFile};
use holdfast_tables::page_index::PageIndex;
use holdfast_tables::prune::Bounds;
use holdfast_tables::schema::TableColumn;

use crate::cache::memory::{Column, ColumnCache, Contents};
use crate::cache::stash::Use;
use crate::fetch::flights::Subscription;
use crate::parquet::block::{Block, Meaning, Rows, block_rows};
use crate::parquet::conform::conform;
use crate::parquet::decoder::PagesAhead;
use crate::parquet::pages::{PageChoice, SomePages};

/// A dictionary leaves the scan if at least so many rows are expected for each of its values.
const ROWS_PER_SHARED_VALUE: usize = 2;

pub struct OpenFile {
    pub footer: Arc<Footer>,
    pub data: Arc<DataFile>,
    pub columns: Arc<[TableColumn]>,
    /// For each of the columns.
    origins: Vec<ColumnOrigin>,
    _whole: WholeFile,
}

impl OpenFile {
    pub fn new(columns: Arc<[TableColumn]>, data: Arc<DataFile>, footer: Arc<Footer>) -> Result<Arc<Self>> {
        Self::keeping(columns, data, (footer, WholeFile::default()))
    }

    /// Takes what `Footers::open` returns.
    pub fn keeping(
        columns: Arc<[TableColumn]>,
        data: Arc<DataFile>,
        (footer, _whole): (Arc<Footer>, WholeFile),
    ) -> Result<Arc<Self>> {
        footer.check_identities(&columns)?;
        let origins = columns.iter().map(|column| footer.origin(&data, column)).collect::<Result<_>>()?;
        Ok(Arc::new(Self { footer, data, columns, origins, _whole }))
    }

    pub fn bounds(&self, column: usize) -> Bounds {
        self.footer.bounds(&self.data, &self.columns[column])
    }

    /// The field that stores a column, if any does.
    pub fn field(&self, column: usize) -> Option<usize> {
        if let ColumnOrigin::Stored(field) = self.origins[column] { Some(field) } else { None }
    }
}

/// A row group that is about to be read, holding on to what the cache had of it and what has been fetched.
pub struct Wanted {
    pub file: Arc<OpenFile>,
    pub row_group: RowGroup,
    cache: ColumnCache,
    /// For each column.
    held: Vec<Option<Held>>,
    subscriptions: Vec<Subscription>,
    pub fetched_bytes: u64,
}

#[derive(Clone)]
enum Held {
    Whole(Contents),
    Pages(Arc<SomePages>),
}

impl Wanted {
    pub fn new(file: Arc<OpenFile>, row_group: RowGroup, cache: &ColumnCache) -> Self {
        let look_up = |column| cache.get(&file.footer, &row_group, file.field(column)?).map(Held::Whole);
        let held = (0..file.columns.len()).map(look_up).collect();
        Self { held, file, row_group, cache: cache.clone(), subscriptions: Vec::new(), fetched_bytes: 0 }
    }

    /// The stored size of its columns, and of those among them that have to be fetched.
    pub fn bytes(&self) -> (u64, u64) {
        let columns = 0..self.held.len();
        (columns.clone().map(|it| self.stored_bytes(it)).sum(), columns.map(|it| self.missing_bytes(it)).sum())
    }

    pub fn missing_bytes(&self, column: usize) -> u64 {
        if self.held[column].is_none() { self.stored_bytes(column) } else { 0 }
    }

    pub fn missing_columns(&self) -> Vec<usize> {
        self.missing_among(&self.all_columns()).map(|(column, _)| column).collect()
    }

    /// `readers` says for each column how many scans read it. `None` for a constant.
    pub fn use_of(&self, column: usize, readers: &[u8]) -> Option<Use> {
        let key = (self.file.footer.fingerprint, self.row_group.index, self.file.field(column)?);
        Some(Use { key, readers: readers[column], bytes: self.stored_bytes(column) })
    }

    /// Tells the query's stash that a scan has come to the row group.
    pub fn note_read(&self, readers: &[u8]) {
        if self.cache.stash().is_usable() && !self.file.footer.is_on_disk() {
            let uses = (0..self.held.len()).filter_map(|column| self.use_of(column, readers));
            self.cache.stash().note_read(uses, self.cache.ticket());
        }
    }

    fn stored_bytes(&self, column: usize) -> u64 {
        let chunks = self.file.field(column).map_or(&[][..], |field| self.file.footer.chunks(&self.row_group, field));
        chunks.iter().map(|chunk| chunk.byte_range().1).sum()
    }

    fn all_columns(&self) -> Vec<usize> {
        (0..self.held.len()).collect()
    }

    /// Each with its field.
    fn missing_among(&self, columns: &[usize]) -> impl Iterator<Item = (usize, usize)> {
        let missing = (0..self.held.len()).filter(|column| self.held[*column].is_none() && columns.contains(column));
        missing.filter_map(|column| Some((column, self.file.field(column)?)))
    }

    /// Every column, whole.
    pub async fn fetch(mut self) -> Result<RowGroupReader> {
        let columns = self.all_columns();
        self.load(&columns).await?;
        Ok(self.into_reader(&columns))
    }

    pub async fn load(&mut self, columns: &[usize]) -> Result<()> {
        let (missing, fields): (Vec<_>, Vec<_>) = self.missing_among(columns).unzip();
        if missing.is_empty() {
            return Ok(());
        }
        let subscriptions = self.cache.subscribe(&self.file.footer, self.row_group, &fields);
        let fetched = try_join_all(subscriptions.iter().map(Subscription::chunks)).await?;
        for (((column, field), chunks), subscription) in
            missing.into_iter().zip(fields).zip(fetched).zip(&subscriptions)
        {
            self.cache.stash().offer((self.file.footer.fingerprint, self.row_group.index, field), &chunks);
            self.cache.convoy().inspect(|convoy| convoy.keep(subscription, self.stored_bytes(column)));
            self.fetched_bytes += self.stored_bytes(column);
            self.held[column] = Some(Held::Whole(Contents::Encoded(chunks)));
        }
        self.subscriptions.extend(subscriptions);
        Ok(())
    }

    /// Enough of the columns to read `rows`: only their pages, where that is at most half.
    pub async fn load_rows(
        &mut self,
        columns: &[usize],
        rows: &BooleanBuffer,
        indexes: &HashMap<usize, Arc<PageIndex>>,
        gap_bytes: u64,
    ) -> Result<()> {
        let (footer, row_group, requester) = (self.file.footer.clone(), self.row_group, self.cache.requester());
        let (mut whole, mut partial) = (Vec::new(), Vec::new());
        for (column, field) in self.missing_among(columns) {
            let bytes = self.stored_bytes(column);
            let choose = |index| PageChoice::new(&footer, &row_group, field, Arc::clone(index), rows, gap_bytes);
            match indexes.get(&column).map(choose).filter(|choice| choice.bytes() <= bytes / 2) {
                Some(choice) if !self.cache.prefers_whole(&footer, &row_group, field, bytes) => {
                    partial.push((column, field, choice));
                }
                _ => whole.push(column),
            }
        }
        self.fetched_bytes += partial.iter().map(|(.., choice)| choice.bytes()).sum::<u64>();
        let fetch = |(column, field, choice): (usize, usize, PageChoice)| {
            choice.fetch(&requester, footer.clone(), row_group, field).map_ok(move |pages| (column, pages))
        };
        let (fetched, ()) = tokio::try_join!(try_join_all(partial.into_iter().map(fetch)), self.load(&whole))?;
        for (column, pages) in fetched {
            self.held[column] = Some(Held::Pages(Arc::new(pages)));
        }
        Ok(())
    }

    /// For columns that have been loaded.
    pub fn reader(&self, columns: &[usize]) -> RowGroupReader {
        let open = |(column, held): (usize, &Option<Held>)| match held.clone().filter(|_| columns.contains(&column))? {
            Held::Pages(pages) => Some(Stored::Pages(pages)),
            Held::Whole(contents) => {
                let (footer, field) = (self.file.footer.clone(), self.file.field(column)?);
                Some(Stored::Whole(Box::new(Column::new(footer, self.row_group, field, self.cache.clone(), contents))))
            }
        };
        RowGroupReader {
            columns: self.held.iter().enumerate().map(open).collect(),
            blocks: vec![None; self.held.len()],
            partial: Vec::new(),
            dictionaries: vec![None; self.held.len()],
            file: self.file.clone(),
            first_row: self.row_group.first_row,
            rows: self.row_group.rows as usize,
            block_rows: block_rows(&self.row_group),
            number: 0,
            _subscriptions: Vec::new(),
        }
    }

    pub fn into_reader(self, columns: &[usize]) -> RowGroupReader {
        let reader = self.reader(columns);
        RowGroupReader { _subscriptions: self.subscriptions, ..reader }
    }
}

enum Stored {
    Whole(Box<Column>),
    Pages(Arc<SomePages>),
}

/// Stands at one block of rows at a time, beginning with the first.
pub struct RowGroupReader {
    file: Arc<OpenFile>,
    /// The position of the row group's first row in its file.
    first_row: u64,
    rows: usize,
    block_rows: usize,
    /// `None` for a constant, and for a column that will not be asked for.
    columns: Vec<Option<Stored>>,
    number: usize,
    /// Those of the current rows that have been asked for.
    blocks: Vec<Option<Arc<Block>>>,
    /// The columns whose blocks have only the rows that were needed.
    partial: Vec<usize>,
    /// The last dictionary of each column as it is stored, and in the table's type unless some value does not fit that.
    dictionaries: Vec<Option<(ArrayRef, Option<ArrayRef>)>>,
    /// While these last, other scans find the columns without fetching them.
    _subscriptions: Vec<Subscription>,
}

impl RowGroupReader {
    /// The rows of the row group that are in the current block. Empty at the end.
    pub fn current(&self) -> std::ops::Range<usize> {
        (self.number * self.block_rows).min(self.rows)..((self.number + 1) * self.block_rows).min(self.rows)
    }

    /// How many of the row group's rows are to be expected, by so many `rows` of the current block.
    pub fn in_row_group(&self, rows: usize) -> usize {
        rows * self.rows / self.current().len()
    }

    /// Whether the column's current block was decoded for all rows, and not only for those that were needed.
    pub fn is_whole(&self, column: usize) -> bool {
        !self.partial.contains(&column) && !matches!(self.columns[column], Some(Stored::Pages(_)))
    }

    /// Gives the columns that another core may decompress, for as long as this reader needs them.
    pub fn share_pages(&mut self) -> Vec<Weak<PagesAhead>> {
        let share = |stored: &mut Stored| match stored {
            Stored::Whole(column) => column.share_pages().map(Arc::downgrade),
            Stored::Pages(_) => None,
        };
        self.columns.iter_mut().flatten().filter_map(share).collect()
    }

    pub fn advance(&mut self) {
        self.number += 1;
        self.blocks.fill(None);
        self.partial.clear();
        if self.current().is_empty() {
            for stored in self.columns.drain(..) {
                if let Some(Stored::Whole(column)) = stored {
                    column.finish();
                }
            }
        }
    }

    /// Decodes the current block of some columns, unless no row is `needed`. See [`Self::block`].
    pub fn decode(&mut self, columns: &[usize], needed: &Rows) -> Result<()> {
        columns.iter().filter(|_| needed.len() > 0).try_for_each(|column| self.block(*column, needed).map(drop))
    }

    /// Allows any rows of the current block to be needed again.
    pub fn forget_partial_blocks(&mut self) {
        self.partial.drain(..).for_each(|column| self.blocks[column] = None);
    }

    /// The current block of a column. Rows that the first call has not `needed` may have arbitrary values.
    pub fn block(&mut self, column: usize, needed: &Rows) -> Result<Arc<Block>> {
        if let Some(block) = &self.blocks[column] {
            return Ok(block.clone());
        }
        let rows = self.current();
        let block = match (&mut self.columns[column], &self.file.origins[column]) {
            (Some(Stored::Whole(stored)), _) => match stored.partial_block(self.number, needed)? {
                Some(block) => {
                    self.partial.push(column);
                    Arc::new(block)
                }
                None => stored.block(self.number)?,
            },
            (Some(Stored::Pages(pages)), _) => pages.block(rows)?,
            (None, ColumnOrigin::Constant(value)) => {
                let value = value.to_array().map_err(|error| corrupt(&self.file.footer.file, error))?;
                Arc::new(Block::constant(value, rows.len()))
            }
            (None, ColumnOrigin::Position) => {
                Arc::new(Block::ascending(self.first_row + rows.start as u64, rows.len()))
            }
            (None, ColumnOrigin::Stored(_)) => unreachable!("a stored column is fetched"),
        };
        Ok(self.blocks[column].insert(block).clone())
    }

    /// Makes values from the current block of the column into values of the table's type.
    pub fn conform(&self, column: usize, take: impl FnOnce() -> Result<ArrayRef, ArrowError>) -> Result<ArrayRef> {
        let (footer, file) = (&self.file.footer, &self.file.footer.file);
        let mut values = decoding(file, take)?;
        if let (Some(Block::Unconverted(_)), Some(field)) = (self.blocks[column].as_deref(), self.file.field(column)) {
            values = footer.as_meant(field, &values)?;
        }
        let column = &self.file.columns[column];
        let convert = || conform(&values, column.field.data_type(), &column.identity, column.conversion);
        let conformed = decoding(file, || Ok::<_, ArrowError>(convert()))?;
        conformed.map_err(|error| match error {
            ArrowError::SchemaError(_) => corrupt(file, error),
            misfit => unreadable(column.field.name(), file, misfit),
        })
    }

    /// Some rows of the current block. `schema` has the fields of `columns`. If more rows will be wanted, `decode` comes first.
    pub fn batch(&mut self, columns: &[usize], schema: &SchemaRef, rows: &Rows) -> Result<RecordBatch> {
        let array = |column: &usize| {
            let block = self.block(*column, rows)?;
            self.conform(*column, || block.take_owned(rows))
        };
        let arrays = columns.iter().map(array).collect::<Result<_>>()?;
        let options = RecordBatchOptions::new().with_row_count(Some(rows.len()));
        decoding(&self.file.footer.file, || RecordBatch::try_new_with_options(schema.clone(), arrays, &options))
    }

    /// Like [`Self::batch`], but with [encoded columns](holdfast_columns). So many rows of the block are `selected` in all.
    pub fn encoded_batch(&mut self, columns: &[usize], rows: &Rows, selected: usize) -> Result<RecordBatch> {
        let most_values = self.in_row_group(selected) / ROWS_PER_SHARED_VALUE;
        let array = |&column: &usize| {
            let block = self.block(column, rows)?;
            if let Block::Coded(codes, Meaning::Entry(stored)) = &*block
                && stored.len() <= most_values
                && self.is_whole(column)
                && let Some(values) = self.dictionary(column, stored)
            {
                Optimization::EncodedColumns.record(1);
                return Ok(coded(codes.of(rows), values));
            }
            let data_type = self.file.columns[column].field.data_type();
            match narrow_type(data_type).and_then(|it| block.take_narrow(rows, &it)) {
                Some(decimals) => decoding(&self.file.footer.file, || decimals),
                // A slice of a list has all the elements of its block, which would make functions on it slow.
                // Scattered texts would each miss the cache, and a copy overlaps those misses where a function does not.
                None if data_type.is_nested() || matches!(rows, Rows::Picked(_)) => {
                    self.conform(column, || block.take_owned(rows))
                }
                None => self.conform(column, || block.take(rows)),
            }
        };
        let arrays = columns.iter().map(array).collect::<Result<_>>()?;
        decoding(&self.file.footer.file, || encoded_batch(arrays, rows.len()))
    }

    /// `None` if a value does not fit the table's type, which must fail only a query that reads a row with it.
    fn dictionary(&mut self, column: usize, stored: &ArrayRef) -> Option<ArrayRef> {
        if narrow_type(self.file.columns[column].field.data_type()).as_ref() == Some(stored.data_type()) {
            return Some(stored.clone());
        }
        if self.dictionaries[column].as_ref().is_none_or(|(known, _)| !Arc::ptr_eq(known, stored)) {
            self.dictionaries[column] = Some((stored.clone(), self.conform(column, || plain(stored)).ok()));
        }
        self.dictionaries[column].as_ref()?.1.clone()
    }
}
