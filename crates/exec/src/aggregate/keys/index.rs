//! A hash table that numbers distinct keys. It holds only their hashes, and leaves the keys themselves to a [`Store`].
//!
//! A lookup mostly waits for a cache miss or recovers from a mispredicted branch. So a bucket is one cache line, which
//! is prefetched, and its eight hashes are compared at once. A block of rows is first numbered without a branch, as if
//! equal hashes meant equal keys, and the store then confirms that. If it cannot, the block is done again row by row.

use std::hint::select_unpredictable;
use std::num::NonZeroU32;

use holdfast_interrupt::processor::{PREFETCH_ROWS, prefetch};

/// Rows are numbered this many at a time, and the table has room for that many more keys at the start of each.
pub const BLOCK: usize = 128;

const SLOTS: usize = 8;
/// At this mean, one bucket in twenty is full.
const MOST_KEYS_PER_BUCKET: usize = 4;
/// Up to this many buckets the table grows fourfold, and then twofold.
const SMALL_BUCKETS: usize = 1 << 14;

/// Its high bits choose the bucket. Zero marks a free slot.
pub type Hash = NonZeroU32;

/// Keeps the high bits of a hash. Tests keep fewer, so that keys collide.
#[inline(always)]
pub fn shortened(hash: u64) -> Hash {
    NonZeroU32::MIN | (hash >> 32) as u32 & if cfg!(test) { !0xfff } else { !0 }
}

/// It takes only steps that vector instructions have.
#[inline(always)]
pub fn hash_words<const WORDS: usize>(words: [u64; WORDS]) -> Hash {
    let mut state: u64 = 0x2545_f491_4f6c_dd1d;
    for word in words {
        state = (state ^ word).wrapping_mul(0x9e37_79b9_7f4a_7c15);
        state ^= state >> 29;
    }
    shortened(state.wrapping_mul(0xd6e8_feb8_6659_fd93))
}

/// The keys that have numbers, together with the keys of the rows that are being numbered.
pub trait Store {
    /// Prefetches the key with this number, which may not exist.
    fn prefetch(&self, number: u32);
    fn is_equal(&self, row: usize, number: u32) -> bool;
    /// Keeps the row's key under the next number.
    fn push(&mut self, row: usize);
    /// Pushes the rows in `firsts`, if each row from `start` on then has the key of its number. Otherwise it changes
    /// nothing, and gives false.
    fn confirm(&mut self, start: usize, numbers: &[u32], firsts: &[u32]) -> bool;
}

/// Slots fill from the front. A key whose bucket is full goes to the next.
#[derive(Clone, Copy, Default)]
#[repr(align(64))]
struct Bucket {
    hashes: [u32; SLOTS],
    numbers: [u32; SLOTS],
}

#[derive(Default)]
pub struct Index {
    /// None, or a power of two.
    buckets: Vec<Bucket>,
    keys: usize,
    /// Whether the last block had so many new keys that a branch on that would often be mispredicted.
    expects_new_keys: bool,
}

/// The keys that a block has added: the first row of each, and its slot among all buckets' slots.
struct Added {
    rows: [u32; BLOCK],
    slots: [usize; BLOCK],
}

impl Index {
    pub fn bytes(&self) -> usize {
        size_of_val(&self.buckets[..])
    }

    /// The number of each row's key. New keys take the next numbers, in the order of their first rows.
    pub fn numbers(&mut self, hashes: &[Hash], store: &mut impl Store) -> Vec<u32> {
        let (mut all, mut added) = (vec![0; hashes.len()], Added { rows: [0; BLOCK], slots: [0; BLOCK] });
        for (start, numbers) in (0..).step_by(BLOCK).zip(all.chunks_mut(BLOCK)) {
            self.reserve(self.keys + BLOCK);
            let count = match self.expects_new_keys {
                true => self.number_by_hashes::<true>(hashes, start, store, numbers, &mut added),
                false => self.number_by_hashes::<false>(hashes, start, store, numbers, &mut added),
            };
            self.expects_new_keys = count > BLOCK / 16;
            if store.confirm(start, numbers, &added.rows[..count]) {
                self.keys += count;
                continue;
            }
            added.slots[..count].iter().for_each(|slot| self.buckets[slot / SLOTS].hashes[slot % SLOTS] = 0);
            for (row, number) in (start..).zip(numbers) {
                *number = self.number_by_key(hashes[row].get(), row, store);
            }
        }
        all
    }

    /// Makes room for so many keys in all.
    #[inline]
    fn reserve(&mut self, keys: usize) {
        if keys > self.buckets.len() * MOST_KEYS_PER_BUCKET {
            let factor = if self.buckets.len() < SMALL_BUCKETS { 4 } else { 2 };
            self.grow(keys.div_ceil(MOST_KEYS_PER_BUCKET).next_power_of_two().max(self.buckets.len() * factor));
        }
    }

    /// Gives the number of keys that it has added.
    #[inline(never)]
    fn number_by_hashes<const EXPECTS_NEW_KEYS: bool>(
        &mut self,
        hashes: &[Hash],
        start: usize,
        store: &impl Store,
        numbers: &mut [u32],
        added: &mut Added,
    ) -> usize {
        let (buckets, known, mut count) = (&mut self.buckets[..], self.keys, 0);
        // A known key is written here, since a write to its bucket would stall the next row that reads that.
        let mut unused = Bucket::default();
        for ((row, number), hash) in (start..).zip(numbers).zip(&hashes[start..]) {
            if let Some(ahead) = hashes.get(row + PREFETCH_ROWS) {
                prefetch(buckets, home(buckets, ahead.get()));
            }
            let mut at = home(buckets, hash.get());
            let slot = loop {
                match equal_or_free(&buckets[at].hashes, hash.get()) {
                    0 => at = (at + 1) & (buckets.len() - 1),
                    slots => break slots.trailing_zeros() as usize,
                }
                std::hint::cold_path();
            };
            let bucket = &mut buckets[at];
            let is_new = bucket.hashes[slot] == 0;
            *number = bucket.numbers[slot];
            if EXPECTS_NEW_KEYS || is_new {
                *number = select_unpredictable(is_new, (known + count) as u32, *number);
                let bucket = select_unpredictable(is_new, bucket, &mut unused);
                (bucket.hashes[slot], bucket.numbers[slot]) = (hash.get(), *number);
                (added.rows[count % BLOCK], added.slots[count % BLOCK]) = (row as u32, at * SLOTS + slot);
                count += usize::from(is_new);
            }
            store.prefetch(*number);
        }
        count
    }

    fn number_by_key(&mut self, hash: u32, row: usize, store: &mut impl Store) -> u32 {
        let mut at = home(&self.buckets, hash);
        loop {
            let bucket = &mut self.buckets[at];
            let mut slots = equal_or_free(&bucket.hashes, hash);
            while slots != 0 {
                let slot = slots.trailing_zeros() as usize;
                if bucket.hashes[slot] == 0 {
                    (bucket.hashes[slot], bucket.numbers[slot]) = (hash, self.keys as u32);
                    self.keys += 1;
                    store.push(row);
                    return bucket.numbers[slot];
                }
                if store.is_equal(row, bucket.numbers[slot]) {
                    return bucket.numbers[slot];
                }
                slots &= slots - 1;
            }
            at = (at + 1) & (self.buckets.len() - 1);
        }
    }

    /// Both tables are in the order of their hashes, so this reads one and writes the other from front to back.
    fn grow(&mut self, size: usize) {
        const STEP_BUCKETS: usize = 32;
        let (mut buckets, mut filled) = (vec![Bucket::default(); size], vec![0_u8; size]);
        let (mut hashes, mut numbers) = ([0; STEP_BUCKETS * SLOTS], [0; STEP_BUCKETS * SLOTS]);
        for old in self.buckets.chunks(STEP_BUCKETS) {
            holdfast_interrupt::check();
            // The keys are gathered first, since how many a bucket has cannot be predicted.
            let mut count = 0;
            for bucket in old {
                hashes[count..count + SLOTS].copy_from_slice(&bucket.hashes);
                numbers[count..count + SLOTS].copy_from_slice(&bucket.numbers);
                count += equal_or_free(&bucket.hashes, 0).trailing_zeros() as usize;
            }
            for (hash, number) in hashes[..count].iter().zip(&numbers) {
                let mut at = home(&buckets, *hash);
                while usize::from(filled[at]) >= SLOTS {
                    at = (at + 1) & (size - 1);
                }
                let slot = usize::from(filled[at]);
                (buckets[at].hashes[slot], buckets[at].numbers[slot]) = (*hash, *number);
                filled[at] += 1;
            }
        }
        self.buckets = buckets;
    }
}

#[inline(always)]
fn home(buckets: &[Bucket], hash: u32) -> usize {
    ((u64::from(hash) * buckets.len() as u64) >> u32::BITS) as usize
}

/// A bit for each slot that has this hash or is free.
#[cfg(target_arch = "x86_64")]
#[inline(always)]
#[allow(unsafe_code, reason = "the compiler does not find these instructions by itself")]
fn equal_or_free(hashes: &[u32; SLOTS], hash: u32) -> u8 {
    use std::arch::x86_64::*;
    // SAFETY: Every x86-64 processor has SSE2, and any 32 bytes are two valid vectors.
    unsafe {
        let [low, high] = std::mem::transmute::<[u32; SLOTS], [__m128i; 2]>(*hashes);
        let (wanted, free) = (_mm_set1_epi32(hash.cast_signed()), _mm_setzero_si128());
        let low = _mm_or_si128(_mm_cmpeq_epi32(low, wanted), _mm_cmpeq_epi32(low, free));
        let high = _mm_or_si128(_mm_cmpeq_epi32(high, wanted), _mm_cmpeq_epi32(high, free));
        _mm_movemask_epi8(_mm_packs_epi16(_mm_packs_epi32(low, high), free)) as u8
    }
}

#[cfg(not(target_arch = "x86_64"))]
use equal_or_free_portably as equal_or_free;

#[cfg(any(test, not(target_arch = "x86_64")))]
#[inline(always)]
fn equal_or_free_portably(hashes: &[u32; SLOTS], hash: u32) -> u8 {
    (0..SLOTS).fold(0, |bits, slot| bits | u8::from((hashes[slot] == hash) | (hashes[slot] == 0)) << slot)
}

#[cfg(test)]
mod tests {
    use rand::SeedableRng;
    use rand::seq::IndexedRandom;
    use rand_chacha::ChaCha8Rng;

    use super::*;

    #[test]
    fn a_bucket_is_searched_alike_on_every_processor() {
        let mut random = ChaCha8Rng::seed_from_u64(1);
        let mut draw = || *[0, 1, 0x101, 1 << 31 | 1, u32::MAX].choose(&mut random).unwrap();
        for _ in 0..5000 {
            let (hashes, hash) = (std::array::from_fn(|_| draw()), draw());
            assert_eq!(equal_or_free(&hashes, hash), equal_or_free_portably(&hashes, hash));
        }
    }
}
