//! Turns the pages of a column that has a dictionary straight into a block's codes. No value is ever made for a row.

use std::ops::Range;

use arrow::array::{ArrayRef, BooleanBufferBuilder};
use arrow::buffer::BooleanBuffer;
use parquet::column::page::Page;
use parquet::errors::Result;

use super::codebook::{Code, Codebook};
use super::hybrid::{Hybrid, Values};
use super::page::{dictionary_of, indices_of, split_levels};
use super::source::{Pages, Source};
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
        let Some((entries, count)) = pages.get_next_page()?.and_then(dictionary_of) else { return Ok(None) };
        Ok(Some((Self { pages, max_level, page: None, row: 0 }, source.decode_plain(&entries, count)?)))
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
        let (rows_left, encoding) = (page.num_values() as usize, page.encoding());
        let (levels, values) = split_levels(page, max_level)?;
        Some(Self { rows_left, levels, max_level: max_level.into(), indices: indices_of(encoding, values)? })
    }

    /// Gives how many of the rows are not NULL.
    fn read_levels(&mut self, rows: usize, valid: &mut BooleanBufferBuilder) -> Option<usize> {
        let Some(levels) = &mut self.levels else {
            valid.append_n(rows, true);
            return Some(rows);
        };
        let (mut present, mut flags, max_level) = (0, Vec::new(), self.max_level);
        let mut greatest = 0;
        levels.read(rows, |levels| match levels {
            Values::Repeated(level, count) => {
                greatest = greatest.max(level);
                valid.append_n(count, level == max_level);
                present += if level == max_level { count } else { 0 };
            }
            Values::Each(levels) => {
                greatest = levels.iter().copied().fold(greatest, u32::max);
                flags.clear();
                flags.extend(levels.iter().map(|level| u8::from(*level == max_level)));
                for (word, start) in to_bits(&flags).zip((0..flags.len()).step_by(64)) {
                    valid.append_word(word, (flags.len() - start).min(64));
                    present += word.count_ones() as usize;
                }
            }
        })?;
        (greatest <= max_level).then_some(present)
    }
}

fn spread<C: Copy>(codes: &[C], valid: &BooleanBuffer, null: C) -> Vec<C> {
    let mut all = vec![null; valid.len()];
    valid.set_indices().zip(codes).for_each(|(row, code)| all[row] = *code);
    all
}
