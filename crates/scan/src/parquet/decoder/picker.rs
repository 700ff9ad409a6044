//! Decodes a few rows of a flat column. Pages without such a row are not decompressed, and no other row becomes a value.
//!
//! The stored bytes of the rows are copied into a new page, which Arrow's decoder reads. So that decoder alone says what
//! the bytes of any type mean, and it checks only these rows for UTF-8.

use arrow::array::{ArrayRef, BooleanBufferBuilder, UInt32Array, new_null_array};
use arrow::compute::take;
use bytes::Buf;
use parquet::errors::Result;

use super::cursor::{Cursor, Stored};
use super::source::Source;

/// Rows may repeat one huge entry of a dictionary, which a whole block holds only once.
const MOST_PICKED_BYTES: usize = 32 << 20;

/// Some rows, as they are stored.
pub struct Picked {
    /// The values that are not NULL, in the `PLAIN` encoding.
    bytes: Vec<u8>,
    valid: BooleanBufferBuilder,
}

/// `rows` ascend. `None` if the cursor cannot read a page.
pub fn pick(cursor: &mut Cursor, rows: impl ExactSizeIterator<Item = usize>) -> Option<Picked> {
    let (mut picked, layout) =
        (Picked { bytes: Vec::new(), valid: BooleanBufferBuilder::new(rows.len()) }, cursor.layout);
    for row in rows {
        let is_valid = cursor.has_value(row)?;
        picked.valid.append(is_valid);
        match cursor.values_and_dictionary()? {
            _ if !is_valid => {}
            (Stored::Plain(bytes), _) => {
                let length = layout.length(bytes, 1)?;
                picked.bytes.extend_from_slice(&bytes[..length]);
                bytes.advance(length);
            }
            _ if picked.bytes.len() > MOST_PICKED_BYTES => return None,
            (Stored::Indices(indices), dictionary) => {
                picked.bytes.extend_from_slice(dictionary?.entry(indices.next_value()? as usize)?);
            }
        }
    }
    Some(picked)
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
