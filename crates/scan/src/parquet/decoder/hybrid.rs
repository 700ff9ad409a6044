//! Parquet's mixture of repeated values and bit-packed ones, in which dictionary indices and NULLs are stored.

use std::hint::select_unpredictable;

use arrow::array::BooleanBufferBuilder;
use arrow::datatypes::ToByteSlice;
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
        /// For so many values it pays to make their bits, since that takes no branch for each run.
        const MANY: usize = 256;
        if (self.bits, max) == (1, 1) && count >= self.values_left + MANY {
            return self.read_bits(count, &mut BooleanBufferBuilder::new(count));
        }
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
        if (self.bits, max) == (1, 1) {
            return self.read_bits(count, are_max);
        }
        let (first, mut greatest, mut flags) = (are_max.len(), 0, Vec::new());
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
        (greatest <= max).then(|| UnalignedBitChunk::new(are_max.as_slice(), first, count).count_ones())
    }

    /// [`Self::read_is_max`] for values of one bit, which is how a flat column's NULLs are stored.
    fn read_bits(&mut self, count: usize, ones: &mut BooleanBufferBuilder) -> Option<usize> {
        while self.values_left == 0 && count > 0 {
            self.begin_run()?;
        }
        if matches!(self.run, Run::Repeated(1)) && self.values_left >= count {
            self.values_left -= count;
            ones.append_n(count, true);
            return Some(count);
        }
        let (mut zeros, mut greatest) = (Zeros { words: vec![0; count / 64 + 2], end: 0 }, 0);
        while zeros.end < count {
            while self.values_left == 0 {
                self.begin_run()?;
            }
            self.advance(self.values_left.min(count - zeros.end), |this, step| match this.run {
                Run::Repeated(0) => (0..step).step_by(Zeros::STEP_BITS).for_each(|done| zeros.push(0, step - done)),
                Run::Repeated(value) => (greatest, zeros.end) = (greatest.max(value), zeros.end + step),
                Run::Packed(start, skipped) => (0..step).step_by(Zeros::STEP_BITS).for_each(|done| {
                    zeros.push(word_at(&this.bytes[start..], skipped + done), step - done);
                }),
            })?;
            if self.values_left == 0 {
                self.next = zeros.push_short_runs(&self.bytes, self.next, count);
            }
        }
        let found = count - zeros.words.iter().map(|word| word.count_ones() as usize).sum::<usize>();
        zeros.words.iter_mut().for_each(|word| *word = !*word);
        ones.append_packed_range(0..count, zeros.words.to_byte_slice());
        (greatest <= 1).then_some(found)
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
                (word_at(&self.bytes[start..], (skipped + ahead) * self.bits) & ((1 << self.bits) - 1)) as u32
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

/// At least 56 bits from this one on. Those past the end are zero.
fn word_at(bytes: &[u8], bit: usize) -> u64 {
    let bytes = &bytes[bit / 8..];
    let word = match bytes.first_chunk() {
        Some(word) => u64::from_le_bytes(*word),
        None => bytes.iter().rfold(0, |word, byte| word << 8 | u64::from(*byte)),
    };
    word >> (bit % 8)
}

/// A bit for each value of one bit that is zero. So a run of ones, which is most of a column, only moves the end.
struct Zeros {
    /// With one to spare.
    words: Vec<u64>,
    end: usize,
}

impl Zeros {
    /// One load of eight bytes holds so many bits, wherever in a byte they start.
    const STEP_BITS: usize = 56;

    /// Appends the lowest `count` of these values, but at most `STEP_BITS`.
    fn push(&mut self, values: u64, count: usize) {
        let count = count.min(Self::STEP_BITS);
        Self::set(&mut self.words, self.end, !values & ((1 << count) - 1));
        self.end += count;
    }

    #[inline(always)]
    fn set(words: &mut [u64], at: usize, zeros: u64) {
        words[at / 64] |= zeros << (at % 64);
        words[at / 64 + 1] |= zeros >> 1 >> (63 - at % 64);
    }

    /// Appends runs of ones and short packed runs, from the one at `next` on, for as long as they end within `count`
    /// values. Gives where the first other run starts.
    ///
    /// Scattered NULLs make a run of every few rows, whose kind and length cannot be predicted. So no branch asks for them.
    fn push_short_runs(&mut self, bytes: &[u8], mut next: usize, count: usize) -> usize {
        let (words, mut end) = (&mut self.words[..], self.end);
        while let Some(run) = bytes[next..].first_chunk::<16>() {
            let run = u128::from_le_bytes(*run);
            let (head, has_second_byte) = (run as usize, run as usize >> 7 & 1);
            let header = head & 0x7f | head >> 1 & 0x3f80 & has_second_byte.wrapping_neg();
            let (is_packed, length) = (header & 1 == 1, header >> 1);
            let payload = select_unpredictable(has_second_byte == 1, (run >> 16) as u64, (run >> 8) as u64);
            let (values, payload_bytes) = select_unpredictable(is_packed, (8 * length, length), (length, 1));
            let is_short = select_unpredictable(is_packed, values <= Self::STEP_BITS, payload as u8 == 1);
            if !is_short | (head & 0x8080 == 0x8080) | (end + values > count) {
                break;
            }
            Self::set(words, end, select_unpredictable(is_packed, !payload & ((1 << (values % 64)) - 1), 0));
            (end, next) = (end + values, next + 1 + has_second_byte + payload_bytes);
        }
        self.end = end;
        next
    }
}

#[cfg(test)]
mod tests {
    use rand::{Rng, SeedableRng};
    use rand_chacha::ChaCha8Rng;

    use super::*;

    #[test]
    fn bits_come_back_from_runs_of_any_kind_and_length_in_reads_of_any_length() {
        let random = &mut ChaCha8Rng::seed_from_u64(1);
        for longest in [3, 9, 70, 20_000].repeat(20) {
            let (mut bytes, mut expected) = (Vec::new(), Vec::new());
            for _ in 0..random.random_range(1..60) {
                let (length, is_packed) = (random.random_range(0..longest), random.random_bool(0.5));
                let mut header: usize = length * 2 + usize::from(is_packed);
                while header >= 0x80 {
                    bytes.push(header as u8 | 0x80);
                    header >>= 7;
                }
                let payload = Vec::from_iter((0..if is_packed { length } else { 1 }).map(|_| match is_packed {
                    true => random.random(),
                    false => u8::from(random.random_bool(0.8)),
                }));
                match is_packed {
                    true => expected.extend((0..8 * length).map(|bit| payload[bit / 8] >> (bit % 8) & 1 == 1)),
                    false => expected.extend(std::iter::repeat_n(payload[0] == 1, length)),
                }
                bytes.extend([header as u8].into_iter().chain(payload));
            }
            let (mut levels, mut read) = (Hybrid::new(1, bytes.into()).unwrap(), BooleanBufferBuilder::new(0));
            while read.len() < expected.len() {
                let wanted = &expected[read.len()..][..random.random_range(0..=expected.len() - read.len())];
                let ones = wanted.iter().filter(|bit| **bit).count();
                assert_eq!(levels.read_is_max(wanted.len(), 1, &mut read), Some(ones));
            }
            assert!(read.finish().iter().eq(expected) && levels.read_is_max(1, 1, &mut read).is_none());
        }
    }

    #[test]
    fn a_repeated_level_that_is_too_great_is_refused() {
        let runs = [&[4, 1, 4, 2][..], &[4, 1].repeat(20)].concat();
        assert_eq!(Hybrid::new(1, runs.into()).unwrap().read_is_max(30, 1, &mut BooleanBufferBuilder::new(0)), None);
    }
}
