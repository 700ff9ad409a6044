//! Turns the pages of a column that has a dictionary straight into a block's codes. No value is ever made for a row.

use std::ops::Range;

use super::codebook::{Code, Codebook};
use super::cursor::{Cursor, Stored};
use super::hybrid::Values;
use crate::parquet::block::{Block, Codes};
use crate::vector::spread;

/// `None` if a page does not use the dictionary, or the cursor cannot read it.
pub fn block(cursor: &mut Cursor, rows: Range<usize>, codebook: &Codebook) -> Option<Block> {
    match codebook.null_code() {
        0..=0xff => coded(cursor, rows, codebook, Codes::One),
        0x100..=0xffff => coded(cursor, rows, codebook, Codes::Two),
        _ => coded(cursor, rows, codebook, Codes::Four),
    }
}

fn coded<C: Code>(
    cursor: &mut Cursor,
    rows: Range<usize>,
    codebook: &Codebook,
    wrap: fn(Box<[C]>) -> Codes,
) -> Option<Block> {
    let (mut codes, mut is_sound) = (Vec::with_capacity(rows.len()), true);
    let nulls = cursor.read(rows, |cursor, count| {
        let Stored::Indices(indices) = cursor.values()? else { return None };
        indices.read(count, |indices| match indices {
            Values::Each(indices) => is_sound &= codebook.translate(indices, &mut codes),
            Values::Repeated(index, count) => {
                is_sound &= codebook.translate(&[index], &mut codes);
                codes.resize(codes.len() + count - 1, codes[codes.len() - 1]);
            }
        })
    })?;
    if let Some(nulls) = &nulls {
        codes = spread(&codes, nulls.inner(), C::narrow(codebook.null_code()));
    }
    is_sound.then(|| Block::Coded(wrap(codes.into()), codebook.meaning(nulls.is_some())))
}
