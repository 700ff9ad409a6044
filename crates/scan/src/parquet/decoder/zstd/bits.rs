//! zstd's streams of bits, which are read from their last byte to their first.

/// A [`Backward::peek`] gives at least this many bits of the stream.
pub const PEEKED_BITS: usize = 57;

#[derive(Clone, Copy)]
pub struct Backward<'a> {
    bytes: &'a [u8],
    /// The bits that have not been read. It is negative once more have been read than there are.
    pub left: isize,
}

impl<'a> Backward<'a> {
    /// The highest bit that is set in the last byte marks the start.
    pub fn new(bytes: &'a [u8]) -> Option<Self> {
        let in_last = bytes.last()?.checked_ilog2()? as usize;
        Some(Self { bytes, left: (8 * (bytes.len() - 1) + in_last) as isize })
    }

    /// The next bits, from the word's highest down. Beyond the stream's end they are zero.
    #[inline(always)]
    pub fn peek(self) -> u64 {
        let start = ((self.left - PEEKED_BITS as isize) >> 3) as usize;
        match self.bytes.get(start..start.wrapping_add(8)).and_then(<[u8]>::first_chunk) {
            Some(word) => u64::from_le_bytes(*word) << (self.left.wrapping_neg() & 7),
            None => peek_near_end(self.bytes, self.left),
        }
    }

    /// Reads at most 32 bits.
    #[inline(always)]
    pub fn read(&mut self, bits: u8) -> usize {
        let value = take(&mut self.peek(), bits);
        self.left -= isize::from(bits);
        value
    }
}

#[cold]
fn peek_near_end(bytes: &[u8], left: isize) -> u64 {
    if left <= 0 { 0 } else { little_endian(&bytes[..bytes.len().min(8)]) << (64 - left) }
}

/// Shifts so many of the highest bits out of `word`, and gives them.
#[inline(always)]
pub fn take(word: &mut u64, bits: u8) -> usize {
    *word = word.rotate_left(bits.into());
    (*word & !(u64::MAX << (bits % 64))) as usize
}

pub fn little_endian(bytes: &[u8]) -> u64 {
    bytes.iter().rfold(0, |all, byte| all << 8 | u64::from(*byte))
}
