//! HyperLogLog, with Ertl's estimator, which needs no table of corrections.

use datafusion::common::Result;
use holdfast_interrupt::processor::prefetch;
use itertools::Itertools;
use serde::{Deserialize, Serialize};

use super::bytes::{Stored, next, next_many};
use super::entries::{Entries, PREFIX_BITS, ZEROS_BITS};
use crate::error::invalid_value;

const SPARSE: u8 = 2;
const DENSE: u8 = 3;
/// A stored register is four bits above the least of all, and what exceeds those is listed.
const MAX_DELTA: u8 = 15;

/// It depends only on the set of values, not on their order or on how they were split.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct HyperLogLog {
    /// Of a register's number. Zero until it is known.
    pub bits: u8,
    /// While they are stored in less room than the registers would be, the count is all but exact.
    entries: Entries,
    /// For each, the most leading zeros in the rest of any of its hashes, plus one.
    #[serde(with = "serde_bytes")]
    registers: Vec<u8>,
}

impl HyperLogLog {
    pub fn new(bits: u8) -> Self {
        Self { bits, ..Self::default() }
    }

    pub fn insert(&mut self, hash: u64) {
        let zeros = (hash << PREFIX_BITS | 1 << (PREFIX_BITS - 1)).leading_zeros();
        self.insert_entry(((hash >> (u64::BITS - PREFIX_BITS)) as u32) << ZEROS_BITS | zeros);
    }

    /// Prefetches what an insert of this hash will touch.
    #[inline]
    pub fn prefetch(&self, hash: u64) {
        prefetch(&self.registers, (((hash >> 32) * self.registers.len() as u64) >> 32) as usize);
        self.entries.prefetch((hash >> (u64::BITS - PREFIX_BITS)) as u32);
    }

    fn insert_entry(&mut self, entry: u32) {
        let (prefix, bits) = (entry >> ZEROS_BITS, u32::from(self.bits));
        if !self.registers.is_empty() {
            let zeros = match prefix << (ZEROS_BITS + bits) {
                0 => PREFIX_BITS - bits + entry % (1 << ZEROS_BITS),
                rest => rest.leading_zeros(),
            };
            let register = &mut self.registers[(prefix >> (PREFIX_BITS - bits)) as usize];
            *register = (zeros as u8 + 1).max(*register);
            return;
        }
        self.entries.insert(entry);
        if self.entries.len() * size_of::<u32>() > 1 << bits {
            self.make_registers();
        }
    }

    pub fn make_registers(&mut self) {
        self.registers.resize(1 << self.bits, 0);
        std::mem::take(&mut self.entries).iter().for_each(|entry| self.insert_entry(entry));
    }

    pub fn absorb(&mut self, other: &Self) -> Result<()> {
        if self.bits != 0 && other.bits != 0 && self.bits != other.bits {
            return Err(invalid_value("sketches of different standard errors cannot be merged"));
        }
        self.bits = self.bits.max(other.bits);
        if !other.registers.is_empty() {
            self.make_registers();
            self.registers.iter_mut().zip(&other.registers).for_each(|(own, other)| *own = *other.max(own));
        }
        other.entries.iter().for_each(|entry| self.insert_entry(entry));
        Ok(())
    }

    pub fn estimate(&self) -> i64 {
        let count = self.registers.len() as f64;
        let empty = self.registers.iter().filter(|rank| **rank == 0).count() as f64;
        if empty == count {
            return self.entries.len() as i64;
        }
        let used: f64 = self.registers.iter().filter(|rank| **rank > 0).map(|rank| (-f64::from(*rank)).exp2()).sum();
        // What the empty registers stand for. The series ends long before 64 terms.
        let share = empty / count;
        let series = (1..64).map(|k| share.powf(f64::from(k).exp2()) * f64::from(k - 1).exp2()).sum::<f64>();
        (count * count / (2. * std::f64::consts::LN_2) / (count * (share + series) + used)).round() as i64
    }

    pub fn heap_bytes(&self) -> usize {
        self.entries.heap_bytes() + self.registers.capacity()
    }
}

impl Stored for HyperLogLog {
    fn write(&self, bytes: &mut Vec<u8>) {
        let Some(&least) = self.registers.iter().min() else {
            bytes.extend([SPARSE, self.bits].into_iter().chain((self.entries.len() as u16).to_le_bytes()));
            return bytes.extend(self.entries.sorted().into_iter().flat_map(u32::to_le_bytes));
        };
        let deltas = || self.registers.iter().map(|rank| rank - least);
        bytes.extend([DENSE, self.bits, least]);
        bytes.extend(deltas().map(|delta| delta.min(MAX_DELTA)).tuples().map(|(even, odd)| even << 4 | odd));
        let excesses = deltas().enumerate().filter(|(_, delta)| *delta > MAX_DELTA).collect_vec();
        bytes.extend((excesses.len() as u16).to_le_bytes());
        bytes.extend(excesses.iter().flat_map(|(register, _)| (*register as u16).to_le_bytes()));
        bytes.extend(excesses.iter().map(|(_, delta)| delta - MAX_DELTA));
    }

    fn parse(bytes: &mut &[u8]) -> Option<Self> {
        let [format, bits @ 1..=16] = next(bytes, |header: [u8; 2]| header)? else { return None };
        let mut sketch = Self::new(bits);
        if format == SPARSE {
            let count = next(bytes, u16::from_le_bytes)?.into();
            next_many(bytes, count, u32::from_le_bytes)?.into_iter().for_each(|entry| sketch.insert_entry(entry));
            return Some(sketch);
        }
        let least = next(bytes, u8::from_le_bytes).filter(|_| format == DENSE)?;
        let deltas = bytes.split_off(..1 << (bits - 1))?.iter().flat_map(|pair| [pair >> 4, pair & MAX_DELTA]);
        sketch.registers = deltas.map(|delta| least.checked_add(delta)).collect::<Option<_>>()?;
        let count = next(bytes, u16::from_le_bytes)?.into();
        for (register, excess) in
            next_many(bytes, count, u16::from_le_bytes)?.into_iter().zip(bytes.split_off(..count)?)
        {
            let rank = sketch.registers.get_mut(usize::from(register))?;
            *rank = rank.checked_add(*excess)?;
        }
        Some(sketch)
    }
}
