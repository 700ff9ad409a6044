//! Parquet's mixture of repeated values and bit-packed ones, in which dictionary indices and NULLs are stored.

use arrow::array::BooleanBufferBuilder;
use arrow::util::bit_chunk_iterator::UnalignedBitChunk;
use bytes::Bytes;

use holdfast_columns::to_bits;

use crate::vector::unpack;

/// Values are unpacked this many at a time, so that they are still in the nearest cache when they are used.
const STEP: usize = 1024;

pub struct Hybrid {
    bits: usize,
    bytes: Bytes,
    /// Where in those the next run starts.
    next: usize,
    run: Run,
    /// Of the current run.
    values_left: usize,
}

enum Run {
    Repeated(u32),
    /// Where its next eight values start, and how many of those have been read.
    Packed(usize, usize),
}

pub enum Values<'a> {
    /// A value, and how often.
    Repeated(u32, usize),
    Each(&'a [u32]),
}

impl Hybrid {
    pub fn new(bits: usize, bytes: Bytes) -> Option<Self> {
        (bits <= 32).then_some(Self { bits, bytes, next: 0, run: Run::Repeated(0), values_left: 0 })
    }

    /// Hands over the next `count` values. `None` if there are not so many.
    pub fn read(&mut self, mut count: usize, mut take: impl FnMut(Values)) -> Option<()> {
        let mut unpacked = [[0; 8]; STEP / 8];
        while count > 0 {
            while self.values_left == 0 {
                self.begin_run()?;
            }
            let mut step = count.min(self.values_left);
            match &mut self.run {
                Run::Repeated(value) => take(Values::Repeated(*value, step)),
                Run::Packed(start, skipped) => {
                    step = step.min(STEP - *skipped);
                    let end = *skipped + step;
                    unpack(self.bits, &self.bytes[*start..], &mut unpacked[..end.div_ceil(8)]);
                    take(Values::Each(&unpacked.as_flattened()[*skipped..end]));
                    *start += end / 8 * self.bits;
                    *skipped = end % 8;
                }
            }
            (count, self.values_left) = (count - step, self.values_left - step);
        }
        Some(())
    }

    /// Takes the next `count` values as indices, and appends what `convert` makes of their entries. `None` if one has none.
    pub fn look_up<E, T: Copy>(
        &mut self,
        count: usize,
        entries: &[E],
        convert: impl Fn(&E) -> T,
        out: &mut Vec<T>,
    ) -> Option<()> {
        let (end, has_entry) = (out.len() + count, |index: u32| (index as usize) < entries.len());
        self.read(count, |indices| match indices {
            Values::Each(indices) if indices.iter().fold(true, |all, index| all & has_entry(*index)) => {
                out.extend(indices.iter().map(|index| convert(&entries[*index as usize])));
            }
            Values::Repeated(index, count) if has_entry(index) => {
                out.resize(out.len() + count, convert(&entries[index as usize]))
            }
            _ => {}
        })?;
        (out.len() == end).then_some(())
    }

    /// Steps over the next `count` values without unpacking them. `None` if there are not so many.
    pub fn skip(&mut self, count: usize) -> Option<()> {
        self.advance(count, |_, _| ())
    }

    pub fn next_value(&mut self) -> Option<u32> {
        let mut value = 0;
        self.advance(1, |this, _| value = this.peek(0))?;
        Some(value)
    }

    /// Steps over the next `count` values, and gives how many of them are `max`. `None` if one is greater.
    pub fn count_max(&mut self, count: usize, max: u32) -> Option<usize> {
        let (mut found, mut greatest) = (0, 0);
        let mut note = |value: u32, times: usize| {
            (found, greatest) = (found + times * usize::from(value == max), greatest.max(value));
        };
        self.advance(count, |this, step| match this.run {
            Run::Repeated(value) => note(value, step),
            Run::Packed(start, skipped) if (this.bits, max) == (1, 1) => {
                note(1, UnalignedBitChunk::new(&this.bytes[start..], skipped, step).count_ones());
            }
            Run::Packed(..) => (0..step).for_each(|ahead| note(this.peek(ahead), 1)),
        })?;
        (greatest <= max).then_some(found)
    }

    /// Like `count_max`, and also appends a bit for each value that says whether it is `max`.
    pub fn read_is_max(&mut self, count: usize, max: u32, are_max: &mut BooleanBufferBuilder) -> Option<usize> {
        let (first, mut greatest, mut are_all_max) = (are_max.len(), 0, (self.bits, max) == (1, 1));
        if (self.bits, max) == (1, 1) {
            let mut bits = BitWriter { builder: are_max, word: 0, bits: 0 };
            self.advance(count, |this, step| match this.run {
                Run::Repeated(value) => {
                    (greatest, are_all_max) = (greatest.max(value), are_all_max && value == max);
                    bits.repeat(value == max, step);
                }
                Run::Packed(start, skipped) => {
                    are_all_max = false;
                    bits.copy(&this.bytes[start..], skipped, step);
                }
            })?;
            bits.flush();
        } else {
            let mut flags = Vec::new();
            self.read(count, |values| match values {
                Values::Repeated(value, count) => {
                    greatest = greatest.max(value);
                    are_max.append_n(count, value == max);
                }
                Values::Each(values) => {
                    greatest = values.iter().copied().fold(greatest, u32::max);
                    flags.clear();
                    flags.extend(values.iter().map(|value| u8::from(*value == max)));
                    for (word, start) in to_bits(&flags).zip((0..flags.len()).step_by(64)) {
                        are_max.append_word(word, (flags.len() - start).min(64));
                    }
                }
            })?;
        }
        let found =
            if are_all_max { count } else { UnalignedBitChunk::new(are_max.as_slice(), first, count).count_ones() };
        (greatest <= max).then_some(found)
    }

    /// Before each step, `visit` is told how many values of the current run it covers.
    fn advance(&mut self, mut count: usize, mut visit: impl FnMut(&Self, usize)) -> Option<()> {
        while count > 0 {
            while self.values_left == 0 {
                self.begin_run()?;
            }
            let step = count.min(self.values_left);
            visit(self, step);
            if let Run::Packed(start, skipped) = &mut self.run {
                (*start, *skipped) = (*start + (*skipped + step) / 8 * self.bits, (*skipped + step) % 8);
            }
            (count, self.values_left) = (count - step, self.values_left - step);
        }
        Some(())
    }

    /// The value of the current run that lies so many `ahead` of the next.
    fn peek(&self, ahead: usize) -> u32 {
        match self.run {
            Run::Repeated(value) => value,
            Run::Packed(start, skipped) => {
                let bit = (skipped + ahead) * self.bits;
                let bytes = &self.bytes[start + bit / 8..];
                let word = match bytes.first_chunk() {
                    Some(word) => u64::from_le_bytes(*word),
                    None => bytes.iter().rfold(0, |word, byte| word << 8 | u64::from(*byte)),
                };
                (word >> (bit % 8) & ((1 << self.bits) - 1)) as u32
            }
        }
    }

    fn begin_run(&mut self) -> Option<()> {
        let mut after = &self.bytes[self.next..];
        let header = super::varint(&mut after)?;
        let start = self.bytes.len() - after.len();
        let length = if header % 2 == 0 {
            let value = after.get(..self.bits.div_ceil(8))?;
            let value = value.iter().rfold(0, |value, byte| value << 8 | u32::from(*byte));
            (self.run, self.values_left) = (Run::Repeated(value), header / 2);
            self.bits.div_ceil(8)
        } else {
            // Some writers leave out the padding of their last run. The bytes of later runs serve as slack.
            let stored = (after.len() * 8).checked_div(self.bits).unwrap_or(usize::MAX);
            (self.run, self.values_left) = (Run::Packed(start, 0), (header / 2 * 8).min(stored));
            (header / 2 * self.bits).min(after.len())
        };
        self.next = start + length;
        Some(())
    }
}

/// Gathers short runs of bits into whole words. Scattered NULLs make a run of every few rows, and the builder takes as long
/// to start on one as to append hundreds of bits.
struct BitWriter<'a> {
    builder: &'a mut BooleanBufferBuilder,
    /// Its lowest `bits` have yet to be appended, and the others are zero.
    word: u64,
    bits: usize,
}

impl BitWriter<'_> {
    /// One load of eight bytes holds so many bits, wherever in a byte they start.
    const STEP_BITS: usize = 56;
    const LONG_RUN: usize = 1024;

    #[inline(always)]
    fn push(&mut self, word: u64, count: usize) {
        let word = word & ((1 << count) - 1);
        (self.word, self.bits) = (self.word | word << self.bits, self.bits + count);
        if self.bits >= 64 {
            self.builder.append_word(self.word, 64);
            self.bits -= 64;
            self.word = word >> (count - self.bits);
        }
    }

    fn flush(&mut self) -> &mut BooleanBufferBuilder {
        if self.bits > 0 {
            self.builder.append_word(std::mem::take(&mut self.word), std::mem::take(&mut self.bits));
        }
        self.builder
    }

    #[inline(always)]
    fn repeat(&mut self, bit: bool, count: usize) {
        if count >= Self::LONG_RUN {
            return self.flush().append_n(count, bit);
        }
        for done in (0..count).step_by(Self::STEP_BITS) {
            self.push(u64::from(bit).wrapping_neg(), (count - done).min(Self::STEP_BITS));
        }
    }

    #[inline(always)]
    fn copy(&mut self, bytes: &[u8], first: usize, count: usize) {
        let end = first + count;
        for at in (first..end).step_by(Self::STEP_BITS) {
            let Some(word) = bytes[at / 8..].first_chunk() else {
                return self.flush().append_packed_range(at..end, bytes);
            };
            self.push(u64::from_le_bytes(*word) >> (at % 8), (end - at).min(Self::STEP_BITS));
        }
    }
}
