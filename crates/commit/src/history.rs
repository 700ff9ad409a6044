//! The proof that a write is not in a table, and never was.
//!
//! Other engines can erase every receipt: they can remove the tag and the token, rewrite the files, and expire the
//! snapshot. So a write that may have been made is sent again only if all commits since some version that lacked it can
//! still be seen, in the table or in its earlier metadata files.

use std::collections::{BTreeMap, BTreeSet};
use std::iter::successors;

use serde::{Deserialize, Serialize};

/// A point in a table's history. The default is the table before its first snapshot.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Version {
    /// The snapshot that `main` is at.
    pub main: Option<i64>,
    /// The sequence number of the next snapshot. Format version 1 has none.
    pub next_sequence_number: Option<i64>,
    /// The first of [`History::writes`].
    pub latest_write: Option<String>,
}

/// What a table still shows of its past.
#[derive(Clone, Debug, Default)]
pub struct History {
    pub main: Option<i64>,
    pub next_sequence_number: Option<i64>,
    /// The snapshots that have not been expired, by id.
    pub snapshots: BTreeMap<i64, Ancestor>,
    /// The tokens of Holdfast's latest writes, newest first. Each commit puts its own in front.
    pub writes: Vec<String>,
}

/// A snapshot's position in a [`History`].
#[derive(Clone, Copy, Debug)]
pub struct Ancestor {
    /// The snapshot that `main` was at before this one.
    pub previous: Option<i64>,
    pub sequence_number: Option<i64>,
}

impl History {
    pub fn version(&self) -> Version {
        let Self { main, next_sequence_number, .. } = *self;
        Version { main, next_sequence_number, latest_write: self.writes.first().cloned() }
    }

    /// Whether any write that was made after `earlier` would still show its snapshot or its token.
    pub fn shows_all_writes_since(&self, earlier: &Version) -> bool {
        earlier.latest_write.as_ref().is_some_and(|token| self.writes.contains(token))
            || self.has_all_snapshots_since(earlier)
    }

    /// Whether no snapshot that came after `earlier` has been expired.
    fn has_all_snapshots_since(&self, earlier: &Version) -> bool {
        // Sequence numbers also reveal a snapshot that was rolled back before it was expired.
        if let Some((from, to)) = earlier.next_sequence_number.zip(self.next_sequence_number) {
            let numbers = BTreeSet::from_iter(self.snapshots.values().filter_map(|it| it.sequence_number));
            return from <= to && (from..to).all(|number| numbers.contains(&number));
        }
        let ancestors = successors(Some(self.main), |id| Some(self.snapshots.get(&(*id)?)?.previous));
        // Damaged metadata may have a cycle.
        ancestors.take(self.snapshots.len() + 1).any(|id| id == earlier.main)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A table that has had the snapshots 1 to `last`, each on top of the one before.
    fn table(last: i64, kept: &[i64], has_numbers: bool) -> History {
        let ancestor =
            |id| Ancestor { previous: (id > 1).then_some(id - 1), sequence_number: has_numbers.then_some(id) };
        History {
            main: kept.last().copied(),
            next_sequence_number: has_numbers.then_some(last + 1),
            snapshots: kept.iter().map(|&id| (id, ancestor(id))).collect(),
            writes: Vec::new(),
        }
    }

    #[test]
    fn only_the_expiry_of_a_later_snapshot_leaves_a_gap() {
        for has_numbers in [false, true] {
            let planned_on = table(2, &[1, 2], has_numbers).version();
            assert!(table(2, &[2], has_numbers).shows_all_writes_since(&planned_on));
            assert!(table(4, &[3, 4], has_numbers).shows_all_writes_since(&planned_on));
            assert!(!table(4, &[1, 2, 4], has_numbers).shows_all_writes_since(&planned_on));
        }
    }

    #[test]
    fn sequence_numbers_reveal_a_snapshot_that_was_rolled_back_and_expired() {
        assert!(!table(3, &[1, 2], true).shows_all_writes_since(&table(2, &[1, 2], true).version()));
    }

    #[test]
    fn an_intent_that_names_no_version_needs_the_whole_history() {
        assert!(table(2, &[1, 2], true).shows_all_writes_since(&Version::default()));
        assert!(!table(2, &[2], true).shows_all_writes_since(&Version::default()));
    }

    #[test]
    fn the_list_of_tokens_bridges_a_gap_while_it_reaches_back_far_enough() {
        let with = |writes: &[&str], table| History { writes: writes.iter().map(|&it| it.into()).collect(), ..table };
        let planned_on = with(&["a"], table(1, &[1], true)).version();
        assert!(with(&["b", "a"], table(4, &[4], true)).shows_all_writes_since(&planned_on));
        assert!(!with(&["b"], table(4, &[4], true)).shows_all_writes_since(&planned_on));
    }
}
