//! Which workers hold the entries of a shard, and which of them copies those when workers come and go.
//!
//! Homes are chosen by rendezvous hashing, so nodes with nearly the same list of workers agree on nearly all shards. Where
//! they disagree, a lookup misses.

use std::collections::HashSet;

use holdfast_protocol::{Home, HomesChange, NodeId};
use itertools::Itertools;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::Shard;

/// With two copies, an entry outlives a worker that vanishes without a notice.
const COPIES: usize = 2;
/// Every worker is told of every change of the list, so one with the whole fleet would cost the square of its size.
const MOST_HOMES: usize = 1024;

/// The workers that may hold entries, in the order of their ids.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Homes(Vec<Home>);

impl Homes {
    /// Takes those with the lowest ids, which are drawn at random.
    pub fn among(workers: impl IntoIterator<Item = Home>) -> Self {
        Self(workers.into_iter().k_smallest_by_key(MOST_HOMES, |home| home.id).collect())
    }

    pub fn len(&self) -> usize {
        self.0.len()
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn change_from(&self, before: &Self) -> HomesChange {
        let joined = self.0.iter().filter(|home| !before.has(home.id)).cloned().collect();
        HomesChange { joined, left: before.0.iter().map(|home| home.id).filter(|&id| !self.has(id)).collect() }
    }

    #[must_use]
    pub fn after(&self, HomesChange { joined, left }: HomesChange) -> Self {
        let left = HashSet::<NodeId>::from_iter(left);
        Self::among(self.0.iter().filter(|home| !left.contains(&home.id)).cloned().chain(joined))
    }

    fn has(&self, id: NodeId) -> bool {
        self.0.binary_search_by_key(&id, |home| home.id).is_ok()
    }

    /// The homes of a shard, in the order in which to ask them.
    pub fn of(&self, Shard { mut key, number }: Shard) -> Vec<&Home> {
        key.0[0] ^= number;
        let ranked = self.0.iter().map(|home| (xxh3_64_with_seed(&key.0, home.id.number()), home));
        ranked.k_largest_by_key(COPIES, |(rank, _)| *rank).map(|(_, home)| home).collect()
    }

    /// The workers to which `me` must copy a shard's entries, now that the list has changed from `before` to this one.
    ///
    /// Every earlier home that stays sends a copy, since any one of them may vanish before it has. One that leaves needs its
    /// link to save outputs, so it copies only if no other stays.
    pub fn owed(&self, before: &Self, shard: Shard, me: NodeId) -> Vec<&Home> {
        let (earlier, mut now) = (before.of(shard), self.of(shard));
        now.retain(|home| home.id != me && !earlier.contains(home));
        let staying = Vec::from_iter(earlier.iter().map(|home| home.id).filter(|&id| self.has(id)));
        if staying.is_empty() || staying.contains(&me) { now } else { Vec::new() }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use holdfast_protocol::{ReuseKey, Role};

    use super::*;

    #[test]
    fn a_change_of_a_large_fleet_is_news_only_if_it_concerns_a_home() {
        let home = |number| Home { id: NodeId::new(Role::Worker, number), url: "".into() };
        let fleet_without = |lost| Homes::among((0..10_000).filter(|&number| number != lost).map(home));
        let before = fleet_without(9000);
        assert_eq!((before.len(), fleet_without(5000).change_from(&before)), (MOST_HOMES, HomesChange::default()));
        let change = fleet_without(7).change_from(&before);
        assert_eq!((change.joined.len(), &change.left), (1, &vec![home(7).id]));
        assert_eq!(before.after(change), fleet_without(7));
    }

    #[test]
    fn a_new_home_gets_its_copy_though_an_earlier_one_vanishes_just_after_it_joined() {
        let fleet = |numbers: &[u64]| {
            Homes::among(numbers.iter().map(|&number| Home { id: NodeId::new(Role::Worker, number), url: "".into() }))
        };
        for key in (0..=255).map(|byte| Shard { key: ReuseKey([byte; 32]), number: 0 }) {
            let (first, joined, last) = (fleet(&[0, 1]), fleet(&[0, 1, 2]), fleet(&[1, 2]));
            let (survivor, newcomer) = (last.0[0].id, &last.0[1]);
            let copies = [joined.owed(&first, key, survivor), last.owed(&joined, key, survivor)].concat();
            assert!(copies.contains(&newcomer));
        }
    }

    #[test]
    fn every_key_stays_at_both_its_homes_while_the_whole_fleet_is_replaced() {
        let member = |number| Home { id: NodeId::new(Role::Worker, number), url: "".into() };
        // One worker at a time vanishes. Three at a time get a notice, and so can still copy.
        for (step, have_notices) in [(1, false), (3, true)] {
            for key in (0..=255).map(|byte| Shard { key: ReuseKey([byte; 32]), number: 0 }) {
                let fleets = Vec::from_iter((0..20).map(|n| Homes((n * step..n * step + 6).map(member).collect())));
                let mut holders = BTreeSet::from_iter(fleets[0].of(key).iter().map(|home| home.id));
                for (before, now) in fleets.iter().tuple_windows() {
                    let is_listed = |id: &NodeId| now.0.iter().any(|member| member.id == *id);
                    let copiers = holders.clone().into_iter().filter(|id| have_notices || is_listed(id));
                    holders.extend(copiers.flat_map(|id| now.owed(before, key, id)).map(|home| home.id));
                    holders.retain(is_listed);
                    assert!(now.of(key).iter().all(|home| holders.contains(&home.id)));
                }
            }
        }
    }
}
