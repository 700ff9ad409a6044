//! Decodes a few rows of a flat column. Pages without such a row are not decompressed, and no other row becomes a value.
//!
//! The stored bytes of the rows are copied into a new page, which Arrow's decoder reads. So that decoder alone says what
//! the bytes of any type mean, and it checks only these rows for UTF-8.

use std::iter::once;

use arrow::array::{ArrayRef, BooleanBufferBuilder, UInt32Array, new_null_array};
use arrow::compute::take;
use bytes::{Buf, Bytes};
use parquet::basic::{Encoding, Type};
use parquet::column::page::Page;
use parquet::errors::Result;

use super::hybrid::Hybrid;
use super::page::{dictionary_of, indices_of, split_levels};
use super::source::{Pages, Source};

/// Rows may repeat one huge entry of a dictionary, which a whole block holds only once.
const MOST_PICKED_BYTES: usize = 32 << 20;

pub struct Picker {
    /// Opened when the first row is picked.
    pages: Option<Pages>,
    layout: Layout,
    max_level: u8,
    /// Read when a page first needs it.
    dictionary: Option<Dictionary>,
    page: Option<OpenPage>,
    /// The first row of the next of `pages`.
    next_page_row: usize,
}

/// How a value is stored in the `PLAIN` encoding.
#[derive(Clone, Copy)]
enum Layout {
    Fixed(usize),
    AfterLength,
}

struct Dictionary {
    bytes: Bytes,
    entries: usize,
    /// Where each entry starts and the last one ends. Empty if the layout is fixed.
    offsets: Vec<usize>,
}

struct OpenPage {
    /// The row of the next level.
    row: usize,
    levels: Option<Hybrid>,
    values: Unread,
}

enum Unread {
    Plain(Bytes),
    Indices(Hybrid),
}

/// Some rows, as they are stored.
pub struct Picked {
    /// The values that are not NULL, in the `PLAIN` encoding.
    bytes: Vec<u8>,
    valid: BooleanBufferBuilder,
}

impl Picker {
    /// `None` for a type whose values are not whole bytes.
    pub fn new(source: &Source) -> Option<Self> {
        let column = source.reader.parquet_schema().column(source.field.leaves.start);
        let layout = match column.physical_type() {
            Type::BOOLEAN => return None,
            Type::INT32 | Type::FLOAT => Layout::Fixed(4),
            Type::INT64 | Type::DOUBLE => Layout::Fixed(8),
            Type::INT96 => Layout::Fixed(12),
            Type::FIXED_LEN_BYTE_ARRAY => Layout::Fixed(column.type_length().try_into().ok()?),
            Type::BYTE_ARRAY => Layout::AfterLength,
        };
        let max_level = column.max_def_level().try_into().ok()?;
        Some(Self { pages: None, layout, max_level, dictionary: None, page: None, next_page_row: 0 })
    }

    /// `rows` ascend, also from one call to the next. `None` once a page is met that is encoded in some other way, or is
    /// odd at all: Arrow's decoder will read it, or say what is wrong with it.
    pub fn pick(&mut self, source: &Source, rows: impl ExactSizeIterator<Item = usize>) -> Option<Picked> {
        let mut picked = Picked { bytes: Vec::new(), valid: BooleanBufferBuilder::new(rows.len()) };
        for row in rows {
            while row >= self.next_page_row {
                self.turn_page(source, row)?;
            }
            let page = self.page.as_mut()?;
            let is_valid = page.skip_to(row, self.max_level.into(), self.layout)?;
            picked.valid.append(is_valid);
            match &mut page.values {
                _ if !is_valid => {}
                Unread::Plain(bytes) => {
                    let length = self.layout.length(bytes, 1)?;
                    picked.bytes.extend_from_slice(&bytes[..length]);
                    bytes.advance(length);
                }
                Unread::Indices(_) if picked.bytes.len() > MOST_PICKED_BYTES => return None,
                Unread::Indices(indices) => {
                    let index = indices.next_value()? as usize;
                    picked.bytes.extend_from_slice(self.dictionary.as_ref()?.entry(index, self.layout)?);
                }
            }
        }
        Some(picked)
    }

    /// Opens the next page if it has `row`, and steps over it if not.
    fn turn_page(&mut self, source: &Source, row: usize) -> Option<()> {
        holdfast_interrupt::check();
        let pages = match &mut self.pages {
            Some(pages) => pages,
            none => none.insert(source.pages(source.field.leaves.start).ok()?),
        };
        let (header, first_row) = (pages.peek_next_page().ok()??, self.next_page_row);
        self.next_page_row = first_row.checked_add(if header.is_dict { 0 } else { header.num_levels? })?;
        self.page = None;
        if row >= self.next_page_row {
            return pages.skip_next_page().ok();
        }
        let page = self.page.insert(OpenPage::of(pages.get_next_page().ok()??, first_row, self.max_level)?);
        if matches!(page.values, Unread::Indices(_)) && self.dictionary.is_none() {
            self.dictionary = Some(Dictionary::read(source, self.layout)?);
        }
        Some(())
    }
}

impl Layout {
    /// How many of `bytes` their first `values` take. `None` if there are not so many.
    fn length(self, bytes: &[u8], values: usize) -> Option<usize> {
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
        let offsets = match layout {
            Layout::Fixed(_) => Vec::new(),
            Layout::AfterLength => once(Some(0)).chain((0..entries).map(next_end)).collect::<Option<_>>()?,
        };
        Some(Self { bytes, entries, offsets })
    }

    fn entry(&self, index: usize, layout: Layout) -> Option<&[u8]> {
        match layout {
            _ if index >= self.entries => None,
            Layout::Fixed(width) => self.bytes.get(index * width..(index + 1) * width),
            Layout::AfterLength => self.bytes.get(self.offsets[index]..self.offsets[index + 1]),
        }
    }
}

impl OpenPage {
    fn of(page: Page, first_row: usize, max_level: u8) -> Option<Self> {
        let encoding = page.encoding();
        let (levels, bytes) = split_levels(page, max_level)?;
        let values = match encoding {
            Encoding::PLAIN => Unread::Plain(bytes),
            other => Unread::Indices(indices_of(other, bytes)?),
        };
        Some(Self { row: first_row, levels, values })
    }

    /// Steps over the rows before `row`, and reads its level. True if the row has a value, which is then the next.
    fn skip_to(&mut self, row: usize, max_level: u32, layout: Layout) -> Option<bool> {
        let rows = row.checked_sub(self.row)?;
        let (values, is_valid) = match &mut self.levels {
            Some(levels) => (levels.count_max(rows, max_level)?, levels.count_max(1, max_level)? == 1),
            None => (rows, true),
        };
        match &mut self.values {
            Unread::Plain(bytes) => bytes.advance(layout.length(bytes, values)?),
            Unread::Indices(indices) => indices.skip(values)?,
        }
        self.row = row + 1;
        Some(is_valid)
    }
}

impl Picked {
    pub fn decode(&self, source: &Source) -> Result<ArrayRef> {
        let valid = self.valid.finish_cloned();
        let values = match valid.count_set_bits() {
            0 => return Ok(new_null_array(source.field.data_type(), valid.len())),
            count => source.decode_plain(&self.bytes, count)?,
        };
        if values.len() == valid.len() {
            return Ok(values);
        }
        let mut positions = 0..;
        let positions: UInt32Array =
            valid.iter().map(|is_valid| is_valid.then(|| positions.next()).flatten()).collect();
        Ok(take(&values, &positions, None)?)
    }
}
