//! Turns the pages of a column that has a dictionary straight into a block's codes. No value is ever made for a row.

use std::ops::Range;

use arrow::array::{ArrayRef, BooleanBufferBuilder};
use arrow::buffer::BooleanBuffer;
use bytes::{Buf, Bytes};
use parquet::basic::Encoding;
use parquet::column::page::Page;
use parquet::errors::Result;

use super::codebook::{Code, Codebook};
use super::hybrid::{Hybrid, Values};
use super::source::{Once, Pages, Source};
use crate::parquet::block::{Block, Codes, to_bits};

pub struct DictionaryPages {
    pages: Pages,
    /// The definition level of a row that is not NULL.
    max_level: u8,
    page: Option<OpenPage>,
    /// The first row that has not been read.
    row: usize,
}

struct OpenPage {
    rows_left: usize,
    /// The definition level of each row. Absent if none can be NULL.
    levels: Option<Hybrid>,
    max_level: u32,
    indices: Hybrid,
}

impl DictionaryPages {
    /// Also gives the dictionary. `None` unless there is one with some values.
    pub fn open(source: &Source, leaf: usize) -> Result<Option<(Self, ArrayRef)>> {
        let column = source.reader.parquet_schema().column(leaf);
        let (mut pages, max_level) = (source.pages(leaf)?, u8::try_from(column.max_def_level())?);
        let Some(Page::DictionaryPage {
            buf,
            num_values: count @ 1..,
            encoding: Encoding::PLAIN | Encoding::PLAIN_DICTIONARY | Encoding::RLE_DICTIONARY,
            ..
        }) = pages.get_next_page()?
        else {
            return Ok(None);
        };
        if count as usize > buf.len() {
            return Ok(None);
        }
        // Arrow's decoder reads it as a page of rows, and so it alone says what the bytes of any type mean.
        let page = as_rows(&buf, count, max_level);
        let mut decoder = source.decoder(&|_| Ok(Box::new(Once(Some(page.clone())))), count as usize, None)?;
        Ok(Some((Self { pages, max_level, page: None, row: 0 }, source.next_array(&mut decoder, count as usize)?)))
    }

    /// Each block must lie after the one before. `None` once a page is met that is encoded in some other way, or is odd
    /// at all: Arrow's decoder will read it, or say what is wrong with it.
    pub fn block(&mut self, rows: Range<usize>, codebook: &Codebook) -> Option<Block> {
        self.skip_to(rows.start)?;
        match codebook.null_code() {
            0..=0xff => self.coded(rows.len(), codebook, Codes::One),
            0x100..=0xffff => self.coded(rows.len(), codebook, Codes::Two),
            _ => self.coded(rows.len(), codebook, Codes::Four),
        }
    }

    fn skip_to(&mut self, row: usize) -> Option<()> {
        while self.row < row {
            if self.page.is_none()
                && let Some(rows) = self.pages.peek_next_page().ok()?.and_then(|page| page.num_rows.or(page.num_levels))
                && self.row + rows <= row
            {
                self.pages.skip_next_page().ok()?;
                self.row += rows;
            } else {
                self.read_some(row - self.row, &mut BooleanBufferBuilder::new(0), |_| ())?;
            }
        }
        Some(())
    }

    fn coded<C: Code>(&mut self, rows: usize, codebook: &Codebook, wrap: fn(Box<[C]>) -> Codes) -> Option<Block> {
        let (mut codes, mut valid, mut is_sound) = (Vec::with_capacity(rows), BooleanBufferBuilder::new(rows), true);
        while valid.len() < rows {
            self.read_some(rows - valid.len(), &mut valid, |indices| match indices {
                Values::Each(indices) => is_sound &= codebook.translate(indices, &mut codes),
                Values::Repeated(index, count) => {
                    is_sound &= codebook.translate(&[index], &mut codes);
                    codes.resize(codes.len() + count - 1, codes[codes.len() - 1]);
                }
            })?;
        }
        let has_nulls = codes.len() < rows;
        let codes = if has_nulls { spread(&codes, &valid.finish(), C::narrow(codebook.null_code())) } else { codes };
        is_sound.then(|| Block::Coded(wrap(codes.into()), codebook.meaning(has_nulls)))
    }

    /// Reads up to `most` rows from one page.
    fn read_some(&mut self, most: usize, valid: &mut BooleanBufferBuilder, take: impl FnMut(Values)) -> Option<()> {
        let mut page = self.page.take().or_else(|| OpenPage::of(self.pages.next()?.ok()?, self.max_level))?;
        let rows = most.min(page.rows_left);
        let present = page.read_levels(rows, valid)?;
        page.indices.read(present, take)?;
        (page.rows_left, self.row) = (page.rows_left - rows, self.row + rows);
        self.page = Some(page).filter(|page| page.rows_left > 0);
        Some(())
    }
}

impl OpenPage {
    fn of(page: Page, max_level: u8) -> Option<Self> {
        let rows_left = page.num_values() as usize;
        if !matches!(page.encoding(), Encoding::RLE_DICTIONARY | Encoding::PLAIN_DICTIONARY) {
            return None;
        }
        let (mut bytes, levels) = match page {
            Page::DataPage { buf, .. } if max_level == 0 => (buf, 0),
            Page::DataPage { mut buf, def_level_encoding: Encoding::RLE, .. } => {
                let levels = buf.try_get_u32_le().ok()?;
                (buf, levels as usize)
            }
            Page::DataPageV2 { buf, def_levels_byte_len, rep_levels_byte_len: 0, .. } => {
                (buf, def_levels_byte_len as usize)
            }
            _ => return None,
        };
        let bits = *bytes.get(levels)?;
        let indices = Hybrid::new(bits.into(), bytes.split_off(levels).slice(1..))?;
        let levels = max_level.checked_ilog2().and_then(|log| Hybrid::new(log as usize + 1, bytes));
        Some(Self { rows_left, levels, max_level: max_level.into(), indices })
    }

    /// Gives how many of the rows are not NULL.
    fn read_levels(&mut self, rows: usize, valid: &mut BooleanBufferBuilder) -> Option<usize> {
        let Some(levels) = &mut self.levels else {
            valid.append_n(rows, true);
            return Some(rows);
        };
        let (mut present, mut flags, max_level) = (0, Vec::new(), self.max_level);
        levels.read(rows, |levels| match levels {
            Values::Repeated(level, count) => {
                valid.append_n(count, level >= max_level);
                present += if level >= max_level { count } else { 0 };
            }
            Values::Each(levels) => {
                flags.clear();
                flags.extend(levels.iter().map(|level| u8::from(*level >= max_level)));
                for (word, start) in to_bits(&flags).zip((0..flags.len()).step_by(64)) {
                    valid.append_word(word, (flags.len() - start).min(64));
                    present += word.count_ones() as usize;
                }
            }
        })?;
        Some(present)
    }
}

/// A dictionary page as a data page without NULLs.
fn as_rows(values: &[u8], count: u32, max_level: u8) -> Page {
    let mut levels = Vec::new();
    if max_level > 0 {
        // One run of that level. Its length is a varint, here always of five bytes.
        levels.extend((0..5).map(|n| (u64::from(count) << 1 >> (7 * n)) as u8 & 0x7f | if n < 4 { 0x80 } else { 0 }));
        levels.push(max_level);
    }
    Page::DataPageV2 {
        buf: Bytes::from([&levels, values].concat()),
        num_values: count,
        encoding: Encoding::PLAIN,
        num_nulls: 0,
        num_rows: count,
        def_levels_byte_len: levels.len() as u32,
        rep_levels_byte_len: 0,
        is_compressed: false,
        statistics: None,
    }
}

fn spread<C: Copy>(codes: &[C], valid: &BooleanBuffer, null: C) -> Vec<C> {
    let mut all = vec![null; valid.len()];
    valid.set_indices().zip(codes).for_each(|(row, code)| all[row] = *code);
    all
}
