//! A histogram of latencies. Unlike percentiles, histograms can be added up.

use std::collections::BTreeMap;

/// Each bucket ends this much above the one before, so a day's range of latencies takes under 400.
const GROWTH: f64 = 1.05;

#[derive(Clone, Debug, Default)]
pub struct Latencies(BTreeMap<u16, u64>);

impl Latencies {
    pub fn note(&mut self, ms: u64) {
        *self.0.entry((ms.max(1) as f64).log(GROWTH).ceil() as u16).or_default() += 1;
    }

    pub fn add(&mut self, other: &Self) {
        other.0.iter().for_each(|(&bucket, count)| *self.0.entry(bucket).or_default() += count);
    }

    pub fn count(&self) -> u64 {
        self.0.values().sum()
    }

    /// Never too low, and at most 5% too high.
    pub fn p95_ms(&self) -> Option<u64> {
        let (rank, mut seen) = ((self.count() * 95).div_ceil(100), 0);
        let (&bucket, _) = self.0.iter().find(|&(_, count)| {
            seen += count;
            seen >= rank
        })?;
        Some(GROWTH.powi(bucket.into()) as u64)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_p95_of_added_histograms_is_within_a_twentieth_above_the_true_one() {
        assert_eq!(Latencies::default().p95_ms(), None);
        for unit_ms in [1, 7, 1000, 86_400] {
            let [mut low, mut high] = <[Latencies; 2]>::default();
            (1..=90).for_each(|rank| low.note(rank * unit_ms));
            (91..=100).for_each(|rank| high.note(rank * rank * unit_ms));
            low.add(&high);
            let exact = 95 * 95 * unit_ms;
            assert!((exact..=exact + exact / 20).contains(&low.p95_ms().unwrap()), "{unit_ms}");
        }
    }
}
