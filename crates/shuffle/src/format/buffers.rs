//! A run of buffers, each led by its length.

use arrow::buffer::Buffer;
use bytes::{Buf, BufMut, Bytes};

use super::ALIGNMENT;
use crate::Corrupt;

pub(super) fn put(out: &mut Vec<u8>, buffer: &[u8]) {
    out.put_u128_le(buffer.len() as u128);
    out.extend_from_slice(buffer);
    pad(out);
}

/// Returns the new buffer, to be filled in.
pub(super) fn put_zeros(out: &mut Vec<u8>, length: usize) -> &mut [u8] {
    out.put_u128_le(length as u128);
    let start = out.len();
    out.resize((start + length).next_multiple_of(ALIGNMENT), 0);
    &mut out[start..start + length]
}

pub(super) fn pad(out: &mut Vec<u8>) {
    out.resize(out.len().next_multiple_of(ALIGNMENT), 0);
}

/// Each buffer claims only its own length as its capacity, which keeps DataFusion's memory accounting honest.
pub(super) fn take(from: &mut Bytes) -> Result<Buffer, Corrupt> {
    let short = Corrupt("a block ends within a column");
    let length = from.try_get_u128_le().ok().and_then(|length| usize::try_from(length).ok()).ok_or(short)?;
    let padded = length.checked_next_multiple_of(ALIGNMENT).filter(|padded| *padded <= from.len()).ok_or(short)?;
    let mut buffer = from.split_to(padded);
    buffer.truncate(length);
    Ok(if length == 0 { Buffer::default() } else { buffer.into() })
}
