//! Walks over the pages of a flat column by row. A page that has no wanted row is not decompressed.
//!
//! Every function gives `None` once a page is met that is neither `PLAIN` nor indices into a dictionary, or is odd at all.
//! The cursor is then of no more use. Arrow's decoder will read that page, or say what is wrong with it.

use std::iter::once;
use std::ops::Range;

use arrow::array::BooleanBufferBuilder;
use arrow::buffer::NullBuffer;
use bytes::{Buf, Bytes};
use parquet::basic::{Encoding, Type};
use parquet::column::page::Page;

use super::hybrid::Hybrid;
use super::page::{dictionary_of, indices_of, split_levels};
use super::source::{Pages, Source};

pub struct Cursor {
    source: Source,
    /// Opened when the first row is read.
    pages: Option<Pages>,
    pub layout: Layout,
    /// The definition level of a row that is not NULL.
    max_level: u8,
    /// Read when it is first needed.
    dictionary: Option<Dictionary>,
    page: Option<OpenPage>,
    /// The first row of the next of `pages`.
    next_page_row: usize,
}

/// How a value is stored in the `PLAIN` encoding.
#[derive(Clone, Copy)]
pub enum Layout {
    Fixed(usize),
    AfterLength,
}

/// A dictionary as it is stored.
pub struct Dictionary {
    /// In the `PLAIN` encoding.
    pub bytes: Bytes,
    pub entries: usize,
    layout: Layout,
    /// Where each entry starts and the last one ends. Empty if the layout is fixed.
    offsets: Vec<usize>,
}

struct OpenPage {
    /// The row of the next level.
    row: usize,
    /// Absent if no row can be NULL.
    levels: Option<Hybrid>,
    values: Stored,
}

/// The values of a page from some row on. NULLs have none.
pub enum Stored {
    Plain(Bytes),
    Indices(Hybrid),
}

impl Cursor {
    /// `None` for a nested type, and for one whose values are not whole bytes.
    pub fn new(source: &Source) -> Option<Self> {
        let column = source.reader.parquet_schema().column(source.field.leaves.start);
        let layout = match column.physical_type() {
            _ if source.field.data_type().is_nested() => return None,
            Type::BOOLEAN => return None,
            Type::INT32 | Type::FLOAT => Layout::Fixed(4),
            Type::INT64 | Type::DOUBLE => Layout::Fixed(8),
            Type::INT96 => Layout::Fixed(12),
            Type::FIXED_LEN_BYTE_ARRAY => Layout::Fixed(column.type_length().try_into().ok()?),
            Type::BYTE_ARRAY => Layout::AfterLength,
        };
        let (source, max_level) = (source.clone(), column.max_def_level().try_into().ok()?);
        Some(Self { source, pages: None, layout, max_level, dictionary: None, page: None, next_page_row: 0 })
    }

    /// Reads a run of rows, and gives which are NULL. For each page, `take` is told how many of the next [`Self::values`]
    /// belong to the run. It must consume exactly those.
    pub fn read(
        &mut self,
        mut rows: Range<usize>,
        mut take: impl FnMut(&mut Self, usize) -> Option<()>,
    ) -> Option<Option<NullBuffer>> {
        let (mut valid, max_level) = (BooleanBufferBuilder::new(rows.len()), self.max_level.into());
        while !rows.is_empty() {
            self.seek(rows.start)?;
            let (page, count) = (self.page.as_mut()?, rows.end.min(self.next_page_row) - rows.start);
            let values = match &mut page.levels {
                Some(levels) => levels.read_is_max(count, max_level, &mut valid)?,
                None => {
                    valid.append_n(count, true);
                    count
                }
            };
            rows.start += count;
            page.row = rows.start;
            take(self, values)?;
        }
        Some(Some(NullBuffer::new(valid.finish())).filter(|nulls| nulls.null_count() > 0))
    }

    /// Reads one row's level. True if the row has a value, which the caller must then consume.
    pub fn has_value(&mut self, row: usize) -> Option<bool> {
        self.seek(row)?;
        Some(self.page.as_mut()?.count_values(1, self.max_level)? == 1)
    }

    /// The values of the current page that have not been consumed.
    pub fn values(&mut self) -> Option<&mut Stored> {
        Some(&mut self.page.as_mut()?.values)
    }

    /// The same, with the dictionary if they are indices.
    pub fn values_and_dictionary(&mut self) -> Option<(&mut Stored, Option<&Dictionary>)> {
        if matches!(self.values()?, Stored::Indices(_)) {
            self.dictionary()?;
        }
        Some((&mut self.page.as_mut()?.values, self.dictionary.as_ref()))
    }

    /// `None` also if it is empty.
    pub fn dictionary(&mut self) -> Option<&Dictionary> {
        if self.dictionary.is_none() {
            self.dictionary = Dictionary::read(&self.source, self.layout);
        }
        self.dictionary.as_ref()
    }

    /// Steps over all before `row`. To go back, it starts again from the first page.
    fn seek(&mut self, row: usize) -> Option<()> {
        if self.page.as_ref().is_some_and(|page| row < page.row) {
            (self.pages, self.next_page_row) = (None, 0);
        }
        while row >= self.next_page_row {
            self.turn_page(row)?;
        }
        let page = self.page.as_mut()?;
        let values = page.count_values(row - page.row, self.max_level)?;
        match &mut page.values {
            Stored::Plain(bytes) => bytes.advance(self.layout.length(bytes, values)?),
            Stored::Indices(indices) => indices.skip(values)?,
        }
        Some(())
    }

    /// Opens the next page if it has `row`, and steps over it if not.
    fn turn_page(&mut self, row: usize) -> Option<()> {
        holdfast_interrupt::check();
        let pages = match &mut self.pages {
            Some(pages) => pages,
            none => none.insert(self.source.pages(self.source.field.leaves.start).ok()?),
        };
        let (header, first_row) = (pages.peek_next_page().ok()??, self.next_page_row);
        self.next_page_row = first_row.checked_add(if header.is_dict { 0 } else { header.num_levels? })?;
        self.page = None;
        if row >= self.next_page_row {
            return pages.skip_next_page().ok();
        }
        let page = self.page.insert(OpenPage::of(pages.get_next_page().ok()??, first_row, self.max_level)?);
        match &page.values {
            Stored::Plain(bytes) if !self.source.loses_nothing(bytes) => None,
            _ => Some(()),
        }
    }
}

impl Layout {
    /// How many of `bytes` their first `values` take. `None` if there are not so many.
    pub fn length(self, bytes: &[u8], values: usize) -> Option<usize> {
        let after =
            |start: usize, _| Some(start + 4 + u32::from_le_bytes(*bytes.get(start..)?.first_chunk()?) as usize);
        let length = match self {
            Self::Fixed(width) => width.checked_mul(values),
            Self::AfterLength => (0..values).try_fold(0, after),
        };
        length.filter(|length| *length <= bytes.len())
    }
}

impl Dictionary {
    fn read(source: &Source, layout: Layout) -> Option<Self> {
        let (bytes, entries) = dictionary_of(source.pages(source.field.leaves.start).ok()?.get_next_page().ok()??)?;
        let mut end = 0;
        let next_end = |_| {
            end += layout.length(&bytes[end..], 1)?;
            Some(end)
        };
        let (offsets, length) = match layout {
            Layout::Fixed(_) => (Vec::new(), layout.length(&bytes, entries)?),
            Layout::AfterLength => (once(Some(0)).chain((0..entries).map(next_end)).collect::<Option<_>>()?, end),
        };
        Some(Self { bytes: bytes.slice(..length), entries, layout, offsets })
            .filter(|it| source.loses_nothing(&it.bytes))
    }

    pub fn entry(&self, index: usize) -> Option<&[u8]> {
        match self.layout {
            Layout::Fixed(width) => self.bytes.get(index * width..(index + 1) * width),
            Layout::AfterLength => self.bytes.get(*self.offsets.get(index)?..*self.offsets.get(index + 1)?),
        }
    }
}

impl OpenPage {
    fn of(page: Page, first_row: usize, max_level: u8) -> Option<Self> {
        let encoding = page.encoding();
        let (levels, bytes) = split_levels(page, max_level)?;
        let values = match encoding {
            Encoding::PLAIN => Stored::Plain(bytes),
            other => Stored::Indices(indices_of(other, bytes)?),
        };
        Some(Self { row: first_row, levels, values })
    }

    /// Steps over the levels of so many rows, and gives how many of them have a value.
    fn count_values(&mut self, rows: usize, max_level: u8) -> Option<usize> {
        self.row += rows;
        self.levels.as_mut().map_or(Some(rows), |levels| levels.count_max(rows, max_level.into()))
    }
}
