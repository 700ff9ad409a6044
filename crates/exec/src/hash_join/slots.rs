//! A hash table from a code to its first row, with linear probing.

use std::hint::black_box;

use super::table::{BLOCK, CACHED_BYTES, END, Link};

const _: () = assert!(BLOCK <= 256, "a byte numbers the rows of a block");

/// `u32` if the codes fit, which halves the table. No code that is present has all its bits set.
pub trait Code: Copy + Default + Eq {
    fn of(code: u64) -> Self;
}

impl Code for u64 {
    fn of(code: u64) -> Self {
        code
    }
}

impl Code for u32 {
    fn of(code: u64) -> Self {
        code as Self
    }
}

#[derive(Debug)]
pub struct Slots<C>(Vec<(C, Link)>);

impl<C: Code> Slots<C> {
    fn count(rows: usize) -> usize {
        2 * rows + 2
    }

    pub fn bytes(rows: usize) -> usize {
        Self::count(rows) * size_of::<(C, Link)>()
    }

    pub fn new(rows: usize) -> Self {
        Self(vec![(C::default(), END); Self::count(rows)])
    }

    /// Gives the row that was first before.
    pub fn insert(&mut self, code: u64, link: Link) -> Link {
        let slot = self.slot_of(C::of(code), self.home(code));
        std::mem::replace(&mut self.0[slot], (C::of(code), link)).1
    }

    /// Each round takes one step for all the rows that are still searching, since whether one is cannot be predicted.
    pub fn find(&self, codes: &[u64]) -> Vec<Link> {
        let mut links = vec![END; codes.len()];
        for (codes, links) in codes.chunks(BLOCK).zip(links.chunks_mut(BLOCK)) {
            let (mut places, mut count) = (self.touch(codes), codes.len());
            let mut searching: [u8; BLOCK] = std::array::from_fn(|row| row as u8);
            while count > 0 {
                for at in 0..std::mem::take(&mut count) {
                    let row = usize::from(searching[at]);
                    let (code, link) = self.0[places[row]];
                    (links[row], places[row], searching[count]) = (link, self.after(places[row]), row as u8);
                    count += usize::from((code != C::of(codes[row])) & (link != END));
                }
            }
        }
        links
    }

    /// Reads the first slot of each of up to a block of codes, in a loop that does nothing else, and gives those.
    pub fn touch(&self, codes: &[u64]) -> [usize; BLOCK] {
        let mut homes = [0; BLOCK];
        homes.iter_mut().zip(codes).for_each(|(home, code)| *home = self.home(*code));
        if size_of_val(&self.0[..]) > CACHED_BYTES {
            black_box(homes[..codes.len()].iter().fold(0, |any, home| any | self.0[*home].1));
        }
        homes
    }

    fn home(&self, code: u64) -> usize {
        let mixed = code.wrapping_mul(0xd6e8_feb8_6659_fd93);
        let hash = (mixed ^ mixed >> 32).wrapping_mul(0xbf58_476d_1ce4_e5b9);
        ((u128::from(hash) * self.0.len() as u128) >> u64::BITS) as usize
    }

    /// The slot that has the code, or the free one where it would go.
    fn slot_of(&self, code: C, mut slot: usize) -> usize {
        while (self.0[slot].0 != code) & (self.0[slot].1 != END) {
            slot = self.after(slot);
        }
        slot
    }

    fn after(&self, slot: usize) -> usize {
        if slot + 1 == self.0.len() { 0 } else { slot + 1 }
    }
}
