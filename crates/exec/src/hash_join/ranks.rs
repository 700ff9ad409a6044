//! Numbers the codes of a table without a hash: a bit for each possible code, and how many bits are set before it.
//!
//! For keys that are too sparse for a slot each, as ids are after a filter, that takes a quarter of a byte a code. No
//! lookup branches, and none collides.

use holdfast_interrupt::processor::Vectors;

use super::codes::NO_MATCH;

const CODES_PER_WORD: u64 = 32;

#[derive(Debug)]
pub struct Ranks {
    /// In the low half a bit for each of its codes, and in the high half the bits of all earlier words. The last is for
    /// all codes that are out of range.
    words: Vec<u64>,
}

impl Ranks {
    pub fn bytes(range: u64) -> usize {
        (range.div_ceil(CODES_PER_WORD) as usize + 1) * size_of::<u64>()
    }

    pub fn new(codes: &[u64], range: u64) -> Self {
        let mut words = vec![0_u64; Self::bytes(range) / size_of::<u64>()];
        for code in codes.iter().filter(|code| **code != NO_MATCH) {
            words[(code / CODES_PER_WORD) as usize] |= 1 << (code % CODES_PER_WORD);
        }
        let mut before = 0;
        for word in &mut words {
            (*word, before) = (*word | before << 32, before + u64::from(word.count_ones()));
        }
        Self { words }
    }

    /// Of distinct codes.
    pub fn count(&self) -> u64 {
        self.words[self.words.len() - 1] >> 32
    }

    /// Replaces each code by the number of smaller ones that are present, or by `NO_MATCH` if it is not itself.
    pub fn replace(&self, codes: &mut [u64]) {
        Vectors::widest().run(
            #[inline(always)]
            || self.replace_each(codes),
        );
    }

    #[inline(always)]
    fn replace_each(&self, codes: &mut [u64]) {
        let (words, mut found) = (&self.words[..], [0; 512]);
        for codes in codes.chunks_mut(found.len()) {
            // A loop that does nothing else, so that many cache misses overlap.
            for (found, code) in found.iter_mut().zip(&*codes) {
                *found = words[((code / CODES_PER_WORD) as usize).min(words.len() - 1)];
            }
            for (code, &word) in codes.iter_mut().zip(&found) {
                let up_to_own = (word as u32) << (CODES_PER_WORD - 1 - *code % CODES_PER_WORD);
                let rank = ((word >> 32) + u64::from(up_to_own.count_ones())).wrapping_sub(1);
                *code = std::hint::select_unpredictable(up_to_own >> 31 == 1, rank, NO_MATCH);
            }
        }
    }
}
