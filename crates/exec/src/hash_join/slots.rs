//! A hash table from a code to its first row.
//!
//! A bucket is one cache line, which is prefetched. All its slots are compared without a branch, since which of them has
//! the code cannot be predicted.

use std::hint::select_unpredictable;

use holdfast_interrupt::processor::{PREFETCH_ROWS, prefetch};

use super::table::{END, Link};

/// Keeps only the low half of each code, which halves the table. If codes are larger than that, it may take two for
/// the same, about once in a billion lookups.
pub type NarrowSlots = Slots<1, 8>;
pub type WideSlots = Slots<2, 5>;

/// Slots fill from the front. A code whose bucket is full goes to the next.
#[derive(Clone, Copy, Debug)]
#[repr(align(64))]
struct Bucket<const HALVES: usize, const SLOTS: usize> {
    /// The low halves of the codes, and then perhaps the high ones. Any processor compares several of those at once.
    halves: [[u32; SLOTS]; HALVES],
    /// `END` if the slot is free.
    links: [Link; SLOTS],
}

impl<const HALVES: usize, const SLOTS: usize> Bucket<HALVES, SLOTS> {
    #[inline(always)]
    fn link_of(&self, code: u64) -> Link {
        const { assert!(END == 0, "a free slot adds no bits") };
        let difference = |slot: usize| {
            (0..HALVES).fold(0, |bits, half| bits | self.halves[half][slot] ^ (code >> (32 * half)) as u32)
        };
        (0..SLOTS).fold(END, |link, slot| link | select_unpredictable(difference(slot) == 0, self.links[slot], END))
    }
}

#[derive(Debug)]
pub struct Slots<const HALVES: usize, const SLOTS: usize>(Vec<Bucket<HALVES, SLOTS>>);

impl<const HALVES: usize, const SLOTS: usize> Slots<HALVES, SLOTS> {
    fn buckets(rows: usize) -> usize {
        rows / (SLOTS / 2) + 1
    }

    pub fn bytes(rows: usize) -> usize {
        Self::buckets(rows) * size_of::<Bucket<HALVES, SLOTS>>()
    }

    pub fn new(rows: usize) -> Self {
        Self(vec![Bucket { halves: [[0; SLOTS]; HALVES], links: [END; SLOTS] }; Self::buckets(rows)])
    }

    /// Gives the row that was first before.
    #[inline]
    pub fn insert(&mut self, code: u64, link: Link) -> Link {
        let (at, before) = self.search(code);
        let bucket = &mut self.0[at];
        let slot = match before {
            END => bucket.links.iter().filter(|link| **link != END).count(),
            _ => (0..SLOTS).map(|slot| slot * usize::from(bucket.links[slot] == before)).sum(),
        };
        (0..HALVES).for_each(|half| bucket.halves[half][slot] = (code >> (32 * half)) as u32);
        bucket.links[slot] = link;
        before
    }

    pub fn find(&self, codes: &[u64]) -> Vec<Link> {
        let mut links = vec![END; codes.len()];
        for (row, (link, code)) in links.iter_mut().zip(codes).enumerate() {
            if let Some(ahead) = codes.get(row + PREFETCH_ROWS) {
                self.prefetch(*ahead);
            }
            *link = self.search(*code).1;
        }
        links
    }

    #[inline(always)]
    pub fn prefetch(&self, code: u64) {
        prefetch(&self.0, self.home(code));
    }

    #[inline(always)]
    fn home(&self, code: u64) -> usize {
        let mixed = code.wrapping_mul(0xd6e8_feb8_6659_fd93);
        let hash = (mixed ^ mixed >> 32).wrapping_mul(0xbf58_476d_1ce4_e5b9);
        ((u128::from(hash) * self.0.len() as u128) >> u64::BITS) as usize
    }

    /// The bucket that has the code or would take it, and the code's first row.
    #[inline(always)]
    fn search(&self, code: u64) -> (usize, Link) {
        let mut at = self.home(code);
        loop {
            let link = self.0[at].link_of(code);
            // One test, so that there is no branch on whether the code was found.
            if link | Link::from(self.0[at].links[SLOTS - 1] == END) != 0 {
                return (at, link);
            }
            std::hint::cold_path();
            at = if at + 1 == self.0.len() { 0 } else { at + 1 };
        }
    }
}
