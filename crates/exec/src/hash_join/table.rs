//! The side of a join that is held in memory. Once built it never changes, so any number of tasks can probe it.

use std::hint::black_box;
use std::sync::Arc;

use datafusion::arrow::array::{ArrayRef, RecordBatch};
use datafusion::common::{Result, resources_err};
use datafusion::execution::memory_pool::MemoryReservation;

use super::codes::{Coder, NO_MATCH};
use crate::broadcast::Charged;

/// A row's number plus one, or `END`.
pub type Link = u32;
pub const END: Link = 0;

/// An array with a slot for every possible code is used if it has at most this many for each row, or is small.
const SLOTS_PER_ROW: u64 = 10;
const CACHED_SLOTS: u64 = 1 << 17;

/// Slots are looked at this many at a time, so that their cache misses overlap.
const BLOCK: usize = 256;

#[derive(Debug)]
pub struct Table {
    pub rows: Arc<Charged<RecordBatch>>,
    pub keys: Vec<ArrayRef>,
    coder: Coder,
    index: Index,
    /// For each row, the next with the same code. Empty if no two rows have one.
    next: Vec<Link>,
    _reservation: MemoryReservation,
}

/// From a code to its first row.
#[derive(Debug)]
enum Index {
    /// The last slot is for all codes that are out of range.
    Direct(Vec<Link>),
    Hashed(Vec<(u64, Link)>),
}

impl Table {
    /// About the most that a table takes besides its rows, given their bytes and their number.
    pub fn needs(_: usize, rows: usize) -> usize {
        rows * 48
    }

    pub fn build(
        rows: Arc<Charged<RecordBatch>>,
        keys: &[usize],
        nulls_match: bool,
        reservation: MemoryReservation,
    ) -> Result<Self> {
        let count = rows.value.num_rows();
        if count >= Link::MAX as usize {
            return resources_err!("one side of a join has over four billion rows in one task");
        }
        let keys: Vec<_> = keys.iter().map(|key| Arc::clone(rows.value.column(*key))).collect();
        let coder = Coder::for_table(&keys, nulls_match);
        let direct = coder.range().filter(|range| *range <= (count as u64 * SLOTS_PER_ROW).max(CACHED_SLOTS));
        let slots = (count * 5 / 3 + 2).next_power_of_two();
        let index_bytes = direct.map_or(slots * size_of::<(u64, Link)>(), |range| range as usize * size_of::<Link>());
        reservation.try_grow(index_bytes + count * (size_of::<Link>() + size_of::<u64>()))?;
        let mut index = match direct {
            Some(range) => Index::Direct(vec![END; range as usize + 1]),
            None => Index::Hashed(vec![(0, END); slots]),
        };
        let (codes, mut next) = (coder.codes(&keys, count)?, Vec::new());
        // Backwards, so that chains run forwards through memory.
        for (block, codes) in codes.chunks(BLOCK).enumerate().rev() {
            holdfast_interrupt::check();
            index.touch(codes);
            for (offset, code) in codes.iter().enumerate().rev().filter(|(_, code)| **code != NO_MATCH) {
                let row = block * BLOCK + offset;
                let later = index.insert(*code, row as Link + 1);
                if later != END {
                    next.resize(count, END);
                    next[row] = later;
                }
            }
        }
        reservation.resize(index_bytes + size_of_val(&next[..]));
        Ok(Self { rows, keys, coder, index, next, _reservation: reservation })
    }

    /// Whether rows that it finds are sure to have equal keys.
    pub fn is_exact(&self) -> bool {
        matches!(self.coder, Coder::Digits(_))
    }

    pub fn is_unique(&self) -> bool {
        self.next.is_empty()
    }

    /// For each of the rows with these keys, the first that may match it.
    pub fn find(&self, keys: &[ArrayRef], rows: usize) -> Result<Vec<Link>> {
        let codes = self.coder.codes(keys, rows)?;
        Ok(match &self.index {
            Index::Direct(slots) => codes.iter().map(|code| slots[(*code as usize).min(slots.len() - 1)]).collect(),
            Index::Hashed(slots) => {
                let mut links = Vec::with_capacity(rows);
                for codes in codes.chunks(BLOCK) {
                    self.index.touch(codes);
                    links.extend(codes.iter().map(|code| slots[slot_of(slots, *code)].1));
                }
                links
            }
        })
    }

    pub fn after(&self, link: Link) -> Link {
        self.next.get(link as usize - 1).copied().unwrap_or(END)
    }
}

impl Index {
    /// Gives the row that was first before.
    fn insert(&mut self, code: u64, link: Link) -> Link {
        match self {
            Self::Direct(slots) => std::mem::replace(&mut slots[code as usize], link),
            Self::Hashed(slots) => {
                let slot = slot_of(slots, code);
                std::mem::replace(&mut slots[slot], (code, link)).1
            }
        }
    }

    /// Reads the slots of up to a block of codes, in a loop that does nothing else.
    fn touch(&self, codes: &[u64]) {
        const CACHED_BYTES: usize = 512 << 10;
        match self {
            Self::Direct(slots) if size_of_val(&slots[..]) > CACHED_BYTES => {
                black_box(codes.iter().fold(0, |any, code| any | slots[(*code as usize).min(slots.len() - 1)]));
            }
            Self::Hashed(slots) if size_of_val(&slots[..]) > CACHED_BYTES => {
                let mut homes = [0; BLOCK];
                homes.iter_mut().zip(codes).for_each(|(place, code)| *place = home(slots, *code));
                black_box(homes[..codes.len()].iter().fold(0, |any, place| any | slots[*place].1));
            }
            _ => {}
        }
    }
}

fn home(slots: &[(u64, Link)], code: u64) -> usize {
    let mixed = code.wrapping_mul(0xd6e8_feb8_6659_fd93);
    ((mixed ^ mixed >> 32).wrapping_mul(0xbf58_476d_1ce4_e5b9) >> (u64::BITS - slots.len().trailing_zeros())) as usize
}

/// The slot that has the code, or the free one where it would go.
fn slot_of(slots: &[(u64, Link)], code: u64) -> usize {
    let mut slot = home(slots, code);
    while (slots[slot].0 != code) & (slots[slot].1 != END) {
        slot = (slot + 1) & (slots.len() - 1);
    }
    slot
}
