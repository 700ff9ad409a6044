//! Divides items of different weights evenly.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::ops::Range;

/// Cuts `0..weights.len()` into at most `count` runs of about equal weight. They cover it all, the weightless too,
/// and there is always one.
pub(super) fn even_runs(weights: &[u64], count: u64) -> Vec<Range<usize>> {
    let total = weights.iter().map(|weight| u128::from(*weight)).sum::<u128>().max(1);
    let mut runs: Vec<Range<usize>> = Vec::new();
    let (mut before, mut current) = (0, 0);
    for (index, weight) in weights.iter().map(|weight| u128::from(*weight)).enumerate() {
        // An item goes to the run in which its middle lies.
        let run = ((2 * before + weight) * u128::from(count) / (2 * total)).min(u128::from(count) - 1);
        match runs.last_mut() {
            Some(last) if run == current => last.end = index + 1,
            _ => runs.push(index..index + 1),
        }
        (before, current) = (before + weight, run);
    }
    if runs.is_empty() {
        runs.push(0..0);
    }
    runs
}

/// Gives each item, in order, to the one of `count` bins that has the least so far.
pub(super) fn in_turn(weights: &[u64], count: u64) -> Vec<Vec<usize>> {
    let mut bins = vec![Vec::new(); count as usize];
    let mut lightest: BinaryHeap<_> = (0..bins.len()).map(|bin| Reverse((0, bin))).collect();
    for (index, weight) in weights.iter().enumerate() {
        if let Some(Reverse((load, bin))) = lightest.peek_mut().as_deref_mut() {
            bins[*bin].push(index);
            *load += weight;
        }
    }
    bins
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn runs_are_even_and_cover_items_that_seem_empty() {
        assert_eq!(even_runs(&[1; 8], 4), [0..2, 2..4, 4..6, 6..8]);
        assert_eq!(even_runs(&[0, 5, 0, 5, 0], 2), [0..2, 2..5]);
        assert_eq!(even_runs(&[0, 0], 2).into_iter().flatten().collect::<Vec<_>>(), [0, 1]);
    }
}
