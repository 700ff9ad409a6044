//! Which workers hold the entries of a key, and which of them copies those when workers come and go.
//!
//! Homes are chosen by rendezvous hashing, so nodes with nearly the same list of workers agree on nearly all keys. Where
//! they disagree, a lookup misses.

use std::sync::Arc;

use holdfast_protocol::{NodeId, ReuseKey};
use itertools::Itertools;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64_with_seed;

/// With two copies, an entry outlives a worker that vanishes without a notice.
const COPIES: usize = 2;

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Member {
    pub id: NodeId,
    pub url: Arc<str>,
}

/// The workers that may hold entries, which are those that take tasks.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Homes(pub Vec<Member>);

impl Homes {
    /// The homes of a key, in the order in which to ask them.
    pub fn of(&self, key: ReuseKey) -> Vec<&Member> {
        let ranked = self.0.iter().map(|member| (xxh3_64_with_seed(&key.0, member.id.number()), member));
        ranked.k_largest_by_key(COPIES, |(rank, _)| *rank).map(|(_, member)| member).collect()
    }

    /// The workers to which `me` must copy a key's entries, now that the list has changed from `before` to this one.
    ///
    /// An earlier home that stays does the copying. One that leaves needs its link to save outputs, so it copies only if
    /// no other stays.
    pub fn owed(&self, before: &Self, key: ReuseKey, me: NodeId) -> Vec<&Member> {
        let (earlier, mut now) = (before.of(key), self.of(key));
        now.retain(|home| home.id != me && !earlier.contains(home));
        let is_my_turn = || match earlier.iter().find(|home| self.0.contains(home)) {
            Some(staying) => staying.id == me,
            None => true,
        };
        if now.is_empty() || is_my_turn() { now } else { Vec::new() }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use holdfast_protocol::Role;

    use super::*;

    #[test]
    fn every_key_stays_at_both_its_homes_while_the_whole_fleet_is_replaced() {
        let member = |number| Member { id: NodeId::new(Role::Worker, number), url: "".into() };
        // One worker at a time vanishes. Three at a time get a notice, and so can still copy.
        for (step, have_notices) in [(1, false), (3, true)] {
            for key in (0..=255).map(|byte| ReuseKey([byte; 32])) {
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
