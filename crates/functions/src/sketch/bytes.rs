//! A sketch as a value: bytes, laid out as Trino's are, so that sketches which either engine stored can be merged.

use datafusion::common::Result;

use crate::error::invalid_value;

pub trait Stored: Sized {
    fn write(&self, bytes: &mut Vec<u8>);

    /// The bytes come from a table, so they may be anything.
    fn parse(bytes: &mut &[u8]) -> Option<Self>;

    fn to_bytes(&self) -> Vec<u8> {
        let mut bytes = Vec::new();
        self.write(&mut bytes);
        bytes
    }

    fn from_bytes(mut bytes: &[u8]) -> Result<Self> {
        let sketch = Self::parse(&mut bytes).filter(|_| bytes.is_empty());
        sketch.ok_or_else(|| invalid_value("the bytes are not those of a sketch of this type"))
    }
}

/// The next number, by its type's `from_le_bytes`.
pub fn next<const N: usize, T>(bytes: &mut &[u8], read: fn([u8; N]) -> T) -> Option<T> {
    let (first, rest) = bytes.split_first_chunk()?;
    *bytes = rest;
    Some(read(*first))
}

pub fn next_many<const N: usize, T>(bytes: &mut &[u8], count: usize, read: fn([u8; N]) -> T) -> Option<Vec<T>> {
    Some(bytes.split_off(..count.checked_mul(N)?)?.as_chunks().0.iter().copied().map(read).collect())
}
