//! How much data the join of some relations gives, in whatever order they are joined.

use itertools::Itertools;

use super::graph::{Graph, Key};
use super::{Set, is_within, members};
use crate::optimize::cardinality::odds_against_all;

/// What a row costs to hash, look up and keep track of, in bytes of payload that would cost the same.
const ROW_OVERHEAD_BYTES: f64 = 24.;
const KEY_BYTES: f64 = 8.;

#[derive(Clone, Copy, Debug)]
pub struct Size {
    pub rows: f64,
    pub bytes: f64,
}

impl Size {
    pub fn new(rows: f64, row_bytes: f64) -> Self {
        Self { rows, bytes: rows * (ROW_OVERHEAD_BYTES + row_bytes) }
    }
}

impl Graph {
    pub fn size(&self, set: Set) -> Size {
        let crosses = |class: &&Vec<Key>| !class.iter().map(|key| is_within(key.relations, set)).all_equal();
        let key_bytes = KEY_BYTES * self.classes.iter().filter(crosses).count() as f64;
        let output_bytes: f64 = members(set).map(|index| self.relations[index].output_bytes).sum();
        Size::new(self.rows(set), key_bytes + output_bytes)
    }

    /// Adds the relations from the largest down, so that each dimension meets the facts that it describes.
    fn rows(&self, set: Set) -> f64 {
        let estimate = |index: usize| &self.relations[index].input.estimate;
        if set.is_power_of_two() {
            return estimate(set.trailing_zeros() as usize).rows;
        }
        let by_size =
            members(set).sorted_by(|a, b| estimate(*b).unfiltered_rows.total_cmp(&estimate(*a).unfiltered_rows));
        let (mut rows, mut joined) = (1., 0);
        for index in by_size {
            let attachment = self.relations[index].attachment.as_ref();
            rows *= attachment.map_or(estimate(index).rows, |attachment| attachment.growth) / self.odds(joined, index);
            joined |= 1 << index;
        }
        let applied = self.predicates.iter().filter(|predicate| is_within(predicate.relations, set));
        (rows * applied.map(|predicate| predicate.share).product::<f64>()).clamp(1., 1e100)
    }

    /// The odds against a row of relation `next` matching a row of `joined`.
    fn odds(&self, joined: Set, next: usize) -> f64 {
        let link = |class: &Vec<Key>| {
            let is_new = |key: &&Key| key.relations & 1 << next != 0 && is_within(key.relations, joined | 1 << next);
            let ours = class.iter().find(is_new)?;
            let theirs = class.iter().filter(|key| is_within(key.relations, joined));
            let odds = theirs.clone().map(|key| key.values.odds_against_match(ours.values)).reduce(f64::min)?;
            Some((theirs.fold(0, |partners: Set, key| partners | key.relations), odds))
        };
        let links = self.classes.iter().filter_map(link).collect_vec();
        let keys_shared_with =
            |partner: &usize| links.iter().filter(|(partners, _)| partners & 1 << partner != 0).count();
        let Some(partner) = members(joined).max_by_key(keys_shared_with) else { return 1. };
        let (composite, separate): (Vec<_>, Vec<_>) =
            links.iter().partition(|(partners, _)| partners & 1 << partner != 0);
        let [left, right] = [partner, next].map(|index| &self.relations[index].input.estimate);
        let odds = |(_, odds): &(Set, f64)| *odds;
        odds_against_all(composite.into_iter().map(odds), left, right) * separate.into_iter().map(odds).product::<f64>()
    }
}
