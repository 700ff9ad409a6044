//! A few ranges that hold all of a join's keys. The Novembers of five years then rule out the row groups of the other
//! months, which the least and the greatest key would not.

use std::ops::RangeInclusive;

use itertools::Itertools;

use crate::integers::Integers;

const MOST_RUNS: usize = 16;
/// More keys than this are not sorted, and make one run.
const MOST_KEYS: usize = 1 << 16;
/// A gap must be at least one part in this many of the keys' span, unless each key can have a run of its own.
const LEAST_GAP: u64 = 64;

/// The keys in order, or only the least and the greatest if there are too many.
#[derive(Debug, Default)]
pub struct SortedKeys {
    keys: Vec<i64>,
    is_complete: bool,
}

/// What the keys are to a column that has only some range of values.
pub struct Overlap {
    /// In order. They hold every key, within the range or not, since the range is a guess.
    pub runs: Vec<RangeInclusive<i64>>,
    /// The share of the range that they cover.
    pub coverage: f64,
    /// How many keys are in the range, if that is known.
    pub keys: Option<u64>,
}

impl SortedKeys {
    /// `count` is that of the keys, and `bounds` are the least and the greatest.
    pub fn new(keys: &[Integers], count: usize, bounds: (i64, i64)) -> Self {
        if count > MOST_KEYS {
            return Self::between(bounds);
        }
        let mut sorted = Vec::with_capacity(count);
        keys.iter().for_each(|keys| keys.for_each(|key| sorted.push(key)));
        sorted.sort_unstable();
        sorted.dedup();
        Self { keys: sorted, is_complete: true }
    }

    /// For keys of which only the least and the greatest are known.
    pub fn between((min, max): (i64, i64)) -> Self {
        Self { keys: vec![min, max], is_complete: false }
    }

    /// False for every value that [`Self::overlap`] can leave out of its runs, whatever the range.
    pub fn may_have(&self, value: i64) -> bool {
        self.keys.binary_search(&value).map_or_else(|gap| !self.is_complete && gap == 1, |_| true)
    }

    /// A calendar has the Novembers of two centuries, and only those that the table has are worth a run. `None` if there is no key.
    pub fn overlap(&self, range: Option<(i64, i64)>) -> Option<Overlap> {
        let (min, max) = (*self.keys.first()?, *self.keys.last()?);
        let (least, greatest) = range.filter(|(least, greatest)| least <= greatest).unwrap_or((i64::MIN, i64::MAX));
        let within = self.keys.partition_point(|key| *key < least)..self.keys.partition_point(|key| *key <= greatest);
        // With a neighbour on each side, so that the gaps at the range's ends count too.
        let near = &self.keys[within.start.saturating_sub(1)..self.keys.len().min(within.end + 1)];
        let inside = |first: i64, last: i64| last.clamp(least, greatest).abs_diff(first.clamp(least, greatest));
        let least_gap = if within.len() <= MOST_RUNS { 1 } else { (inside(min, max) / LEAST_GAP).max(2) };
        let gaps = near.iter().tuple_windows().map(|(before, after)| (inside(*before, *after), *before, *after));
        let gaps = gaps.filter(|(width, ..)| self.is_complete && *width >= least_gap).k_largest(MOST_RUNS - 1);
        let ends = gaps.sorted_by_key(|(_, before, _)| *before).flat_map(|(_, before, after)| [before, after]);
        let runs = [min].into_iter().chain(ends).chain([max]).tuples().map(|(first, last)| first..=last).collect_vec();
        let covered: f64 = runs.iter().map(|run| inside(*run.start(), *run.end()) as f64 + 1.).sum();
        let coverage = if range.is_some() { (covered / (inside(least, greatest) as f64 + 1.)).min(1.) } else { 1. };
        Some(Overlap { runs, coverage, keys: self.is_complete.then_some(within.len() as u64) })
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use datafusion::arrow::array::{ArrayRef, Int64Array};

    use super::*;

    fn runs_of(keys: Vec<i64>) -> Vec<RangeInclusive<i64>> {
        overlap_of(keys, None).runs
    }

    fn overlap_of(keys: Vec<i64>, range: Option<(i64, i64)>) -> Overlap {
        let integers = Integers::of(&(Arc::new(Int64Array::from(keys.clone())) as ArrayRef)).unwrap();
        let bounds = integers.bounds().unwrap();
        let overlap = SortedKeys::new(&[integers], keys.len(), bounds).overlap(range).unwrap();
        let runs = &overlap.runs;
        assert!(runs.len() <= MOST_RUNS && keys.iter().all(|key| runs.iter().any(|run| run.contains(key))));
        overlap
    }

    #[test]
    fn the_runs_are_spent_on_the_range_that_the_column_has() {
        let novembers = || (0..73_000).filter(|day| day % 365 < 30).collect();
        let Overlap { runs, coverage, keys } = overlap_of(novembers(), Some((3700, 4500)));
        assert_eq!((runs, keys), (vec![0..=3679, 4015..=4044, 4380..=4409, 4745..=72_664], Some(60)));
        assert!(coverage < 0.1);
        for range in [(-9, -1), (80_000, 90_000), (40, 50), (5, 5), (7, 3)] {
            overlap_of(novembers(), Some(range));
        }
    }

    #[test]
    fn wide_gaps_are_left_out_and_no_key_is() {
        assert_eq!(runs_of(vec![i64::MAX, 3, i64::MIN, 3]), [i64::MIN..=i64::MIN, 3..=3, i64::MAX..=i64::MAX]);
        assert_eq!(runs_of((0..800).filter(|day| day % 365 < 30).collect()), [0..=29, 365..=394, 730..=759]);
        assert_eq!(runs_of((0..1000).map(|key| key * 7).collect()), [0..=6993]);
        assert_eq!(runs_of((0..40).map(|key| key * key).collect()).len(), MOST_RUNS);
    }
}
