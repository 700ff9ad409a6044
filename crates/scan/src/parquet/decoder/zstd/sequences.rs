//! A block's sequences. Each says to take some literals, and then to copy some earlier output (RFC 8878, section 3.1.1.3.2).

use std::hint::{cold_path, select_unpredictable as select};
use std::mem::MaybeUninit;

use super::SLACK;
use super::bits::{Backward, PEEKED_BITS, little_endian, take};
use super::fse::{Code, Table, codes};

/// So many sequences are decoded before any is carried out. Either loop then has registers enough.
const BATCH: usize = 256;
const LITERAL_STRIDE: usize = 32;

/// How one of a sequence's three numbers is coded.
struct Alphabet {
    codes: &'static [Code],
    most_log: u8,
    default_log: u8,
    default_counts: &'static [i16],
}

/// For the number of literals, the offset and the length of the copy.
#[rustfmt::skip]
const ALPHABETS: [Alphabet; 3] = [
    Alphabet {
        codes: &codes(0, [
            0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 1, 1, 1, 1, 2, 2, 3, 3, 4, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15, 16,
        ]),
        most_log: 9,
        default_log: 6,
        default_counts: &[
            4, 3, 2, 2, 2, 2, 2, 2, 2, 2, 2, 2, 2, 1, 1, 1, 2, 2, 2, 2, 2, 2, 2, 2, 2, 3, 2, 1, 1, 1, 1, 1, -1, -1, -1, -1,
        ],
    },
    Alphabet {
        codes: &codes(1, [
            0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15, 16, 17, 18, 19, 20, 21, 22, 23, 24, 25, 26, 27, 28, 29, 30, 31,
        ]),
        most_log: 8,
        default_log: 5,
        default_counts: &[1, 1, 1, 1, 1, 1, 2, 2, 2, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, -1, -1, -1, -1, -1],
    },
    Alphabet {
        codes: &codes(3, [
            0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0,
            1, 1, 1, 1, 2, 2, 3, 3, 4, 4, 5, 7, 8, 9, 10, 11, 12, 13, 14, 15, 16,
        ]),
        most_log: 9,
        default_log: 6,
        default_counts: &[
            1, 4, 3, 2, 2, 2, 2, 2, 2, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1,
            1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, -1, -1, -1, -1, -1, -1, -1,
        ],
    },
];

#[derive(Clone, Copy, Default)]
struct Sequence {
    literals: u32,
    /// 1 to 3 choose among the recent offsets. Any other is the offset plus three.
    offset_code: u32,
    length: u32,
}

/// What the blocks of a frame hand on to each other.
pub struct Sequences {
    /// In the order of `ALPHABETS`.
    tables: [Table; 3],
    recent_offsets: [usize; 3],
}

/// Takes the number of sequences off the start of their section.
pub fn read_count(section: &mut &[u8]) -> Option<usize> {
    Some(match usize::from(*section.split_off_first()?) {
        count @ ..128 => count,
        255 => little_endian(section.split_off(..2)?) as usize + 0x7f00,
        high => (high - 128) << 8 | usize::from(*section.split_off_first()?),
    })
}

impl Sequences {
    pub fn new() -> Self {
        Self { tables: std::array::from_fn(|_| Table::new()), recent_offsets: [1, 4, 8] }
    }

    /// Writes a block to `output` from `written` on, and gives where it ends. It initializes all bytes in between.
    ///
    /// The last `SLACK` bytes of `literals` and of `output` do not count.
    #[inline(always)]
    pub fn run(
        &mut self,
        mut section: &[u8],
        mut literals: &[u8],
        output: &mut [MaybeUninit<u8>],
        mut written: usize,
    ) -> Option<usize> {
        let count = read_count(&mut section).filter(|count| *count > 0 || section.is_empty())?;
        if count > 0 {
            self.read_tables(&mut section)?;
            let (mut bits, mut batch) = (Backward::new(section)?, [Sequence::default(); BATCH]);
            let [a, b, c] = &self.tables;
            let mut states = [bits.read(a.log?), bits.read(b.log?), bits.read(c.log?)];
            for start in (0..count).step_by(BATCH) {
                let batch = &mut batch[..BATCH.min(count - start)];
                let (others, last) = batch.split_at_mut(BATCH.min(count - start - 1));
                super::widest(
                    #[inline(always)]
                    || decode(&self.tables, &mut bits, &mut states, others),
                );
                // No states follow the last sequence.
                last.iter_mut().for_each(|last| *last = read_numbers(&self.tables, &mut bits, states));
                written = super::widest(
                    #[inline(always)]
                    || execute(batch, &mut self.recent_offsets, &mut literals, output, written),
                )?;
            }
            (bits.left == 0).then_some(())?;
        }
        let (rest, room) = (&literals[..literals.len() - SLACK], output.len() - SLACK);
        output[..room].get_mut(written..written + rest.len())?.write_copy_of_slice(rest);
        Some(written + rest.len())
    }

    #[inline(always)]
    fn read_tables(&mut self, section: &mut &[u8]) -> Option<()> {
        let modes = section.split_off_first().filter(|modes| *modes % 4 == 0)?;
        for ((table, alphabet), shift) in self.tables.iter_mut().zip(&ALPHABETS).zip([6, 4, 2]) {
            match modes >> shift & 3 {
                0 => table.fill(alphabet.default_log, alphabet.default_counts, alphabet.codes),
                1 => table.fill(0, &[1], &[*alphabet.codes.get(usize::from(*section.split_off_first()?))?]),
                2 => table.read(section, alphabet.most_log, alphabet.codes)?,
                _ => {}
            }
        }
        Some(())
    }
}

#[inline(always)]
fn read_numbers(tables: &[Table; 3], bits: &mut Backward, states: [usize; 3]) -> Sequence {
    let (literals, offset, length) = (tables[0].state(states[0]), tables[1].state(states[1]), tables[2].state(states[2]));
    Sequence {
        offset_code: offset.base + bits.read(offset.extra_bits) as u32,
        length: length.base + bits.read(length.extra_bits) as u32,
        literals: literals.base + bits.read(literals.extra_bits) as u32,
    }
}

#[inline(always)]
fn decode(tables: &[Table; 3], stream: &mut Backward, next_states: &mut [usize; 3], batch: &mut [Sequence]) {
    let (mut bits, mut states) = (*stream, *next_states);
    for sequence in batch {
        let (literals, offset, length) =
            (tables[0].state(states[0]), tables[1].state(states[1]), tables[2].state(states[2]));
        let extra_bits = literals.extra_bits + offset.extra_bits + length.extra_bits;
        let mut all_bits = extra_bits + literals.next_bits + offset.next_bits + length.next_bits;
        let mut word = bits.peek();
        if usize::from(all_bits) <= PEEKED_BITS {
            sequence.offset_code = offset.base + take(&mut word, offset.extra_bits) as u32;
            sequence.length = length.base + take(&mut word, length.extra_bits) as u32;
            sequence.literals = literals.base + take(&mut word, literals.extra_bits) as u32;
        } else {
            cold_path();
            *sequence = read_numbers(tables, &mut bits, states);
            (word, all_bits) = (bits.peek(), all_bits - extra_bits);
        }
        states[0] = usize::from(literals.next) + take(&mut word, literals.next_bits);
        states[2] = usize::from(length.next) + take(&mut word, length.next_bits);
        states[1] = usize::from(offset.next) + take(&mut word, offset.next_bits);
        bits.left -= isize::from(all_bits);
    }
    (*stream, *next_states) = (bits, states);
}

/// Nearly every sequence is two moves of a fixed size. What those write beyond it is overwritten by the next.
#[inline(always)]
#[allow(unsafe_code, reason = "a bounds check for each move would cost more than the move")]
fn execute(
    batch: &[Sequence],
    recent_offsets: &mut [usize; 3],
    literals: &mut &[u8],
    output: &mut [MaybeUninit<u8>],
    mut written: usize,
) -> Option<usize> {
    let (mut all_literals, mut all_copied) = (0, 0);
    for sequence in batch {
        all_literals += sequence.literals;
        all_copied += sequence.length;
    }
    let (all_literals, all_copied) = (all_literals as usize, all_copied as usize);
    if all_literals + SLACK > literals.len() || written + all_literals + all_copied + SLACK > output.len() {
        return None;
    }
    let (mut next_literal, output) = (literals.as_ptr().cast::<MaybeUninit<u8>>(), output.as_mut_ptr());
    let [mut first, mut second, mut third] = *recent_offsets;
    for sequence in batch {
        let (count, code, length) = (sequence.literals as usize, sequence.offset_code as usize, sequence.length as usize);
        let choice = code + usize::from(count == 0);
        let new = select(code > 3, code.wrapping_sub(3), first.wrapping_sub(1));
        let offset = select(choice > 2, select(choice > 3, new, third), select(choice > 1, second, first));
        (first, second, third) = (offset, select(choice > 1, first, second), select(choice > 2, second, third));
        // SAFETY: The batch's literals and its output both end `SLACK` bytes or more before their slices do, and no move
        // goes further than that beyond its end. A copy's source has been checked to lie in the output, before its
        // destination. Its own bytes are initialized when they are read, since its offset is at least the size of each step.
        unsafe {
            copy_in_strides::<LITERAL_STRIDE>(next_literal, output.add(written), count);
            (next_literal, written) = (next_literal.add(count), written + count);
            if offset.wrapping_sub(1) >= written {
                return None;
            }
            let (from, to) = (output.add(written - offset), output.add(written));
            if offset >= length {
                copy_in_strides::<SLACK>(from, to, length);
            } else {
                cold_path();
                // A copy that overlaps itself repeats a pattern, which doubles with each step.
                let mut done = 0;
                while done < length {
                    copy_in_strides::<SLACK>(from, to.add(done), (offset + done).min(length - done));
                    done += offset + done;
                }
            }
        }
        written += length;
    }
    (*recent_offsets, *literals) = ([first, second, third], &literals[all_literals..]);
    Some(written)
}

/// # Safety
/// `length + STRIDE` bytes must be readable at `from` and writable at `to`.
#[inline(always)]
#[allow(unsafe_code)]
unsafe fn copy_in_strides<const STRIDE: usize>(from: *const MaybeUninit<u8>, to: *mut MaybeUninit<u8>, length: usize) {
    // SAFETY: No move starts beyond `length`.
    unsafe {
        to.copy_from(from, STRIDE);
        let mut done = STRIDE;
        while done < length {
            cold_path();
            to.add(done).copy_from(from.add(done), STRIDE);
            done += STRIDE;
        }
    }
}
