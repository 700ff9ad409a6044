//! Finds the renames in a folder whose old files stay while new ones arrive.
//!
//! Its table has the columns of all files, so it only ever seems to gain one. But the files tell:
//!
//! ```text
//! files, oldest first                descent
//! (id, ssn)  (id, ssn, tax)          none: an added column shares a file with the old one
//! (id, ssn)  (id, tax)               tax from ssn
//! (id, ssn)  (id)  (id, tax)         none: ssn had been dropped before
//! (id, ssn)  (id, url)  (id, ssn, x) url from ssn, and x from url alone
//! ```

use std::collections::{BTreeSet, HashMap};

use itertools::Itertools;

use super::thinning::{Room, Thinned};
use super::{ColumnLineage, Concerns, present};

/// The files that have the same columns.
#[derive(Clone, Copy)]
pub(super) struct Group<'a> {
    pub columns: &'a [ColumnLineage],
    /// When the first and the last of them were written.
    pub first_ms: i64,
    pub last_ms: i64,
}

/// Which files have a column.
struct Presence {
    groups: BTreeSet<usize>,
    first_ms: i64,
    /// Since when the files lack it, if all had it until then. A column that only some files had may be in the next.
    dropped_ms: Option<i64>,
}

impl Presence {
    fn of(own: BTreeSet<usize>, all: &[Group]) -> Option<Self> {
        let first_ms = own.iter().map(|it| all[*it].first_ms).min()?;
        let last_ms = own.iter().map(|it| all[*it].last_ms).max()?;
        let lacking = all.iter().zip(0..).filter(|(group, at)| !own.contains(at) && group.last_ms >= first_ms);
        let dropped_ms = lacking.map(|(group, _)| group.first_ms).min().filter(|since_ms| *since_ms > last_ms);
        Some(Self { groups: own, first_ms, dropped_ms })
    }

    /// A column that was seen earlier is the older one, even if its files have since been written again.
    fn may_replace(&self, old: &Self, is_known: bool) -> bool {
        (is_known || old.first_ms <= self.first_ms)
            && old.dropped_ms.is_none_or(|dropped_ms| dropped_ms >= self.first_ms)
            && self.groups.is_disjoint(&old.groups)
    }
}

fn by_name(columns: &[ColumnLineage]) -> HashMap<&str, &ColumnLineage> {
    present(columns).map(|column| (column.name.as_str(), column)).collect()
}

pub(super) fn has_new_columns(known: &[ColumnLineage], columns: &[ColumnLineage]) -> bool {
    let known = by_name(known);
    present(columns).any(|it| known.get(&*it.name).is_none_or(|known| has_new_columns(&known.fields, &it.fields)))
}

/// Lets each column that is not `known` descend from those of its family which it may have replaced. A known one has been
/// judged already, perhaps by files that are gone by now.
pub(super) fn follow_renames(
    known: &[ColumnLineage],
    (columns, thinned): (&mut [ColumnLineage], &mut Thinned),
    groups: &[Group],
    concerns: Concerns,
) {
    let (known, room) = (by_name(known), Room::of(columns, concerns));
    let stored =
        groups.iter().zip(0..).flat_map(|(group, at)| group.columns.iter().map(move |it| (&it.name, (at, it))));
    let (stored, mut presences) = (stored.into_group_map(), Vec::new());
    for (position, column) in columns.iter_mut().enumerate().filter(|(_, column)| !column.is_dropped) {
        let Some(own) = stored.get(&column.name) else { continue };
        let within = own.iter().map(|(at, stored)| Group { columns: &stored.fields, ..groups[*at] }).collect_vec();
        let known = known.get(&*column.name).map_or(&[][..], |it| &it.fields);
        follow_renames(known, (&mut column.fields, &mut column.thinned), &within, concerns);
        presences.extend(Presence::of(own.iter().map(|(at, _)| *at).collect(), groups).map(|it| (position, it)));
    }
    // The oldest first, so that a column which was renamed twice gets both names.
    presences.sort_by_key(|(_, presence)| presence.first_ms);
    for (position, presence) in &presences {
        if known.contains_key(&*columns[*position].name) {
            continue;
        }
        let mut column = std::mem::take(&mut columns[*position]);
        let by_position = column.former_names.clone();
        for (old, of_old) in presences.iter().map(|(old, of_old)| (&columns[*old], of_old)) {
            if column.may_be_of(&old.family) && presence.may_replace(of_old, known.contains_key(&*old.name)) {
                column.descend_from(old);
            }
        }
        // Otherwise one false alarm among sparse files would pass to nearly every later column.
        for (beside, _) in presences.iter().filter(|(_, other)| !presence.groups.is_disjoint(&other.groups)) {
            if !by_position.contains(&columns[*beside].name) {
                column.former_names.remove(&columns[*beside].name);
            }
        }
        room.thin(&mut column, thinned);
        columns[*position] = column;
    }
    thinned.shrink_to_bound();
}

#[test]
fn a_column_descends_from_those_that_went_as_it_came() {
    use holdfast_functions::Type;

    // A name that begins with `n` is a number's, and `r.x` is the field of a row.
    fn column(name: &str, fields: Vec<ColumnLineage>) -> ColumnLineage {
        ColumnLineage::new(name, name.starts_with('n').then_some(Type::Double), fields)
    }
    fn columns(names: &str) -> Vec<ColumnLineage> {
        let (nested, plain): (Vec<_>, Vec<_>) = names.split([' ', ',']).unique().partition(|it| it.starts_with("r."));
        let row = column("r", nested.iter().map(|it| column(&it[2..], Vec::new())).collect());
        plain.iter().map(|it| column(it, Vec::new())).chain([row]).collect()
    }
    for (files, expected) in [
        ("a b,a b c", ""),
        ("a b,a b c,a c", ""),
        ("a b,a n", ""),
        ("a b,a,a c", ""),
        ("a,a b,a,a c", "c<b"),
        ("a b,a c", "c<b"),
        ("a b,a c,a b", "c<b"),
        ("a b,a,a b,a,a c", "c<b"),
        ("a b,a c,a d", "c<b d<b d<c"),
        ("a b,a c,a b d", "c<b d<c"),
        ("r.a r.b,r.a r.c", "c<b"),
    ] {
        let times = files.split(',').zip(0..).into_group_map();
        let stored = times.iter().map(|(names, times)| (columns(names), times)).collect_vec();
        let groups = stored.iter().map(|(columns, at)| Group { columns, first_ms: at[0], last_ms: at[at.len() - 1] });
        let mut all = columns(files);
        follow_renames(&[], (&mut all, &mut Thinned::default()), &groups.collect_vec(), &|_| Vec::new());
        let all = all.iter().chain(all.iter().flat_map(|it| &it.fields));
        let pairs = all.flat_map(|it| it.former_names.iter().map(|old| format!("{}<{old}", it.name)));
        assert_eq!(pairs.collect_vec().join(" "), expected, "{files}");
    }
}
