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

/// In order. `count` is that of the keys, and `bounds` are the least and the greatest.
pub fn runs(keys: &[Integers], count: usize, (min, max): (i64, i64)) -> Vec<RangeInclusive<i64>> {
    if count > MOST_KEYS {
        return vec![min..=max];
    }
    let mut sorted = Vec::with_capacity(count);
    keys.iter().for_each(|keys| keys.for_each(|key| sorted.push(key)));
    sorted.sort_unstable();
    sorted.dedup();
    let least_gap = if sorted.len() <= MOST_RUNS { 1 } else { (max.abs_diff(min) / LEAST_GAP).max(2) };
    let gaps = sorted.iter().tuple_windows().map(|(before, after)| (after.abs_diff(*before), *before, *after));
    let gaps = gaps.filter(|(width, ..)| *width >= least_gap).k_largest(MOST_RUNS - 1);
    let ends = gaps.sorted_by_key(|(_, before, _)| *before).flat_map(|(_, before, after)| [before, after]);
    [min].into_iter().chain(ends).chain([max]).tuples().map(|(first, last)| first..=last).collect()
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use datafusion::arrow::array::{ArrayRef, Int64Array};

    use super::*;

    fn runs_of(keys: Vec<i64>) -> Vec<RangeInclusive<i64>> {
        let integers = Integers::of(&(Arc::new(Int64Array::from(keys.clone())) as ArrayRef)).unwrap();
        let bounds = integers.bounds().unwrap();
        let runs = runs(&[integers], keys.len(), bounds);
        assert!(runs.len() <= MOST_RUNS && keys.iter().all(|key| runs.iter().any(|run| run.contains(key))));
        runs
    }

    #[test]
    fn wide_gaps_are_left_out_and_no_key_is() {
        assert_eq!(runs_of(vec![i64::MAX, 3, i64::MIN, 3]), [i64::MIN..=i64::MIN, 3..=3, i64::MAX..=i64::MAX]);
        assert_eq!(runs_of((0..800).filter(|day| day % 365 < 30).collect()), [0..=29, 365..=394, 730..=759]);
        assert_eq!(runs_of((0..1000).map(|key| key * 7).collect()), [0..=6993]);
        assert_eq!(runs_of((0..40).map(|key| key * key).collect()).len(), MOST_RUNS);
    }
}
