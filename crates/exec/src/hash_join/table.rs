//! The side of a join that is held in memory. Once built it never changes, so any number of tasks can probe it.

use std::sync::Arc;

use datafusion::arrow::array::{ArrayRef, RecordBatch};
use datafusion::common::{Result, resources_err};
use datafusion::execution::memory_pool::MemoryReservation;
use holdfast_interrupt::processor::{PREFETCH_ROWS, prefetch};

use super::codes::{Coder, NO_MATCH};
use super::keys::key_columns;
use super::ranks::Ranks;
use super::slots::{NarrowSlots, WideSlots};
use crate::batches::BATCH_ROWS;
use crate::broadcast::Charged;

/// A row's number plus one, or `END`.
pub type Link = u32;
pub const END: Link = 0;
/// The rows with one code form a chain. One of up to this many rows is cheap to walk for every row that probes it.
pub const SHORT_CHAIN: u8 = 16;

/// An array with a slot for every possible code is used if it has at most this many for each row, or is small.
const SLOTS_PER_ROW: u64 = 4;
const CACHED_SLOTS: u64 = 1 << 17;
/// Up to this many possible codes for each row, their ranks take no more room than a hash table.
const CODES_PER_RANKED_ROW: u64 = 128;

#[derive(Debug)]
pub struct Table {
    pub rows: Arc<Charged<RecordBatch>>,
    pub keys: Vec<ArrayRef>,
    coder: Coder,
    /// If so, the index goes by the codes' ranks.
    ranks: Option<Ranks>,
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
    Narrow(NarrowSlots),
    Wide(WideSlots),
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
        let keys = key_columns(keys.iter().map(|key| rows.value.column(*key)))?;
        let coder = Coder::for_table(&keys, nulls_match);
        let within = |codes: u64| coder.range().filter(|range| *range <= (count as u64 * codes).max(CACHED_SLOTS));
        // Hashes need not be kept whole, since the keys of the rows that they find are compared anyway.
        let (direct, is_narrow) = (within(SLOTS_PER_ROW), coder.range().is_none_or(|range| range <= u32::MAX.into()));
        let ranked = within(CODES_PER_RANKED_ROW).filter(|_| direct.is_none());
        let index_bytes = match (direct, ranked) {
            (Some(range), _) => range as usize * size_of::<Link>(),
            (_, Some(range)) => Ranks::bytes(range) + count * size_of::<Link>(),
            _ if is_narrow => NarrowSlots::bytes(count),
            _ => WideSlots::bytes(count),
        };
        reservation.try_grow(index_bytes + count * (size_of::<Link>() + size_of::<u64>()))?;
        let (mut codes, mut next) = (coder.codes(&keys, count)?, Vec::new());
        let ranks = ranked.map(|range| Ranks::new(&codes, range)).inspect(|ranks| ranks.replace(&mut codes));
        let mut index = match direct.or(ranks.as_ref().map(Ranks::count)) {
            Some(range) => Index::Direct(vec![END; range as usize + 1]),
            None if is_narrow => Index::Narrow(NarrowSlots::new(count)),
            None => Index::Wide(WideSlots::new(count)),
        };
        // Backwards, so that chains run forwards through memory.
        for (row, code) in codes.iter().enumerate().rev() {
            if row % BATCH_ROWS == 0 {
                holdfast_interrupt::check();
            }
            index.prefetch(codes[row.saturating_sub(PREFETCH_ROWS)]);
            let later = if *code == NO_MATCH { END } else { index.insert(*code, row as Link + 1) };
            if later != END {
                next.resize(count, END);
                next[row] = later;
            }
        }
        reservation.resize(index_bytes + size_of_val(&next[..]));
        Ok(Self { rows, keys, coder, ranks, index, next, _reservation: reservation })
    }

    /// Whether rows that it finds are sure to have equal keys.
    pub fn is_exact(&self) -> bool {
        matches!(self.coder, Coder::Digits(_))
    }

    pub fn is_unique(&self) -> bool {
        self.next.is_empty()
    }

    /// Whether any chain has more than [`SHORT_CHAIN`] rows.
    pub fn has_long_chain(&self) -> bool {
        // By link, how many rows its chain has from there on. Chains run forwards.
        let mut lengths = vec![0; self.next.len() + 1];
        self.next.iter().enumerate().rev().any(|(row, next)| {
            lengths[row + 1] = lengths[*next as usize] + 1;
            lengths[row + 1] > SHORT_CHAIN
        })
    }

    /// For each of the rows with these keys, the first that may match it.
    pub fn find(&self, keys: &[ArrayRef], rows: usize) -> Result<Vec<Link>> {
        let mut codes = self.coder.codes(keys, rows)?;
        self.ranks.iter().for_each(|ranks| ranks.replace(&mut codes));
        Ok(match &self.index {
            Index::Direct(slots) => codes.iter().map(|code| slots[(*code as usize).min(slots.len() - 1)]).collect(),
            Index::Narrow(slots) => slots.find(&codes),
            Index::Wide(slots) => slots.find(&codes),
        })
    }

    /// Prefetches what `after` will read. The link may be `END`.
    pub fn prefetch_after(&self, link: Link) {
        prefetch(&self.next, (link as usize).saturating_sub(1));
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
            Self::Narrow(slots) => slots.insert(code, link),
            Self::Wide(slots) => slots.insert(code, link),
        }
    }

    fn prefetch(&self, code: u64) {
        match self {
            Self::Direct(slots) => prefetch(slots, code as usize),
            Self::Narrow(slots) => slots.prefetch(code),
            Self::Wide(slots) => slots.prefetch(code),
        }
    }
}

#[cfg(test)]
mod tests {
    use datafusion::arrow::array::Int64Array;
    use datafusion::execution::TaskContext;
    use itertools::{Itertools, iproduct};
    use rand::{Rng, SeedableRng};
    use rand_chacha::ChaCha8Rng;

    use super::*;

    #[test]
    fn keys_of_any_density_find_their_rows_and_no_others() {
        let (mut random, context, mut kinds) = (ChaCha8Rng::seed_from_u64(1), TaskContext::default(), Vec::new());
        for (least, range) in iproduct!([-70_000, i64::MIN + 40], [50, 1 << 17, 1 << 18, 600_000, 1 << 32, 1 << 40]) {
            let mut draw = |margin: i64| {
                let key = |_| random.random_ratio(9, 10).then(|| least + random.random_range(-margin..range + margin));
                (0..5000).map(key).collect_vec()
            };
            let own = draw(0);
            let probes = [&draw(40), &own[..], &[Some(i64::MIN), Some(i64::MAX)]].concat();
            let column = |keys: &[Option<i64>]| Arc::new(Int64Array::from(keys.to_vec())) as ArrayRef;
            let reservation = || crate::spill::reservation("", &context);
            let value = RecordBatch::try_from_iter([("key", column(&own))]).unwrap();
            let rows = Arc::new(Charged { value, reservation: reservation() });
            let table = Table::build(rows, &[0], false, reservation()).unwrap();
            let expected = own.iter().zip(1..).filter(|(key, _)| key.is_some()).into_group_map();
            for (key, first) in probes.iter().zip(table.find(&[column(&probes)], probes.len()).unwrap()) {
                let links = std::iter::successors(Some(first), |link| (*link != END).then(|| table.after(*link)));
                let links = links.take_while(|link| *link != END).collect_vec();
                assert_eq!(links, expected.get(key).cloned().unwrap_or_default(), "{key:?} in {range}");
            }
            kinds.push((table.ranks.is_some(), std::mem::discriminant(&table.index)));
        }
        assert_eq!(kinds.iter().unique().count(), 4);
    }
}
