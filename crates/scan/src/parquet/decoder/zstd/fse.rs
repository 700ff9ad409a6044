//! The tables of finite state entropy coding (RFC 8878, section 4.1).

use super::bits::little_endian;

pub const MOST_STATES: usize = 512;
const MOST_SYMBOLS: usize = 64;

/// What a symbol stands for: `base`, plus the next so many bits of the stream.
#[derive(Clone, Copy)]
pub struct Code {
    pub base: u32,
    pub extra_bits: u8,
}

#[derive(Clone, Copy, Default)]
#[repr(align(8))]
pub struct State {
    pub base: u32,
    pub extra_bits: u8,
    /// The next state is `next`, plus so many bits of the stream.
    pub next_bits: u8,
    pub next: u16,
}

pub struct Table {
    states: [State; MOST_STATES],
    /// The bits of a state's number. `None` until the table has been filled.
    pub log: Option<u8>,
}

impl Table {
    pub fn new() -> Self {
        Self { states: [State::default(); _], log: None }
    }

    #[inline(always)]
    pub fn state(&self, number: usize) -> &State {
        &self.states[number % MOST_STATES]
    }

    /// Fills the table from the description at the start of `input`, which it consumes.
    #[inline(always)]
    pub fn read(&mut self, input: &mut &[u8], most_log: u8, codes: &[Code]) -> Option<()> {
        let bytes = *input;
        let peek = |bit: usize| {
            let rest = bytes.get(bit / 8..).unwrap_or_default();
            (rest.first_chunk().map_or_else(|| little_endian(rest), |word| u64::from_le_bytes(*word)) >> (bit % 8)) as u32
        };
        let log = Some(peek(0) as u8 % 16 + 5).filter(|log| *log <= most_log)?;
        let (mut counts, mut symbols, mut bit, mut left) = ([0; MOST_SYMBOLS], 0, 4, 1_u32 << log);
        while left > 0 {
            // The count plus one has just enough bits for the states that are left, and small ones have one bit less.
            let low_bits = (left + 1).ilog2();
            let (half, word) = (1 << low_bits, peek(bit));
            let (small, low) = (2 * half - 2 - left, word % half);
            let value = if low < small || word & half == 0 { low } else { low + half - small };
            bit += low_bits as usize + usize::from(low >= small);
            *counts[..codes.len()].get_mut(symbols)? = value as i16 - 1;
            (symbols, left) = (symbols + 1, left - value.abs_diff(1));
            let mut has_more_zeros = value == 1;
            while has_more_zeros {
                let zeros = peek(bit) as usize % 4;
                (symbols, bit, has_more_zeros) = (symbols + zeros, bit + 2, zeros == 3);
            }
        }
        input.split_off(..bit.div_ceil(8))?;
        self.fill(log, &counts[..symbols], codes);
        Some(())
    }

    /// `counts` says how many of the `1 << log` states each symbol has. -1 stands for one state at the table's end.
    #[inline(always)]
    pub fn fill(&mut self, log: u8, counts: &[i16], codes: &[Code]) {
        let size = 1_usize << log;
        let (mut in_order, mut symbols, mut ranks) = ([0; MOST_STATES + 32], [0; MOST_STATES], [0; MOST_SYMBOLS]);
        let (mut spread, mut end) = (0, size);
        for (symbol, &count) in counts.iter().enumerate() {
            ranks[symbol] = count.unsigned_abs().into();
            if count < 0 {
                end -= 1;
                symbols[end] = symbol as u8;
                continue;
            }
            for start in (0..count.max(1) as usize).step_by(32) {
                in_order[spread + start..][..32].fill(symbol as u8);
            }
            spread += count as usize;
        }
        let (step, mut taken) = (size / 2 + size / 8 + 3, 0);
        for turn in 0..size {
            let place = (turn * step & (size - 1)) % MOST_STATES;
            symbols[place] = std::hint::select_unpredictable(place < end, in_order[taken % MOST_STATES], symbols[place]);
            taken += usize::from(place < end);
        }
        for (state, &symbol) in self.states[..size].iter_mut().zip(&symbols) {
            let rank: &mut u32 = &mut ranks[usize::from(symbol) % MOST_SYMBOLS];
            let (Code { base, extra_bits }, next_bits) = (codes[usize::from(symbol)], log - (*rank | 1).ilog2() as u8);
            *state = State { base, extra_bits, next_bits, next: ((*rank << next_bits) - size as u32) as u16 };
            *rank += 1;
        }
        self.log = Some(log);
    }
}

/// Codes for consecutive ranges of numbers, from `base` on.
pub const fn codes<const N: usize>(mut base: u32, extra_bits: [u8; N]) -> [Code; N] {
    let (mut codes, mut n) = ([Code { base, extra_bits: 0 }; N], 0);
    while n < N {
        codes[n] = Code { base, extra_bits: extra_bits[n] };
        base = base.wrapping_add(1 << extra_bits[n]);
        n += 1;
    }
    codes
}
