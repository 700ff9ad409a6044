//! Bounds the former names of a table's columns, without losing any.
//!
//! A rebuild that renames 1,000 columns gives each of them 1,000 former names. So of names that the rules treat alike a
//! column keeps only a few: any one of them has the same effect as all. A later rule may tell them apart, so the others
//! are kept too, but only once for the whole table.

use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet};
use std::ops::RangeInclusive;

use serde::{Deserialize, Serialize};

use super::{ColumnLineage, Concerns, present};

/// Of the former names that the rules treat alike, the columns share room for this many, and each has room for a few.
pub(super) const MOST_FORMER_NAMES: usize = 8192;
const FORMER_NAMES_OF_EACH: RangeInclusive<usize> = 4..=128;
/// For the thinned names of one family. Beyond it, the longest are cut short.
const MOST_THINNED_BYTES: usize = 64 << 10;

/// The names that some columns have no room for, by the family of their types.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Thinned(BTreeMap<String, Names>);

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
struct Names {
    whole: BTreeSet<String>,
    /// Each stands for all names that begin with it.
    prefixes: BTreeSet<String>,
}

impl Thinned {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn add(&mut self, family: &str, name: &str) {
        let names = self.0.entry(family.to_owned()).or_default();
        if !names.may_have(name) {
            names.whole.insert(name.to_owned());
        }
    }

    pub fn add_all(&mut self, other: &Self) {
        for (family, names) in &other.0 {
            self.0.entry(family.clone()).or_default().prefixes.extend(names.prefixes.iter().cloned());
            names.whole.iter().for_each(|name| self.add(family, name));
        }
    }

    pub fn may_have(&self, name: &str) -> bool {
        self.0.values().any(|names| names.may_have(name))
    }

    pub fn shrink_to_bound(&mut self) {
        self.0.values_mut().for_each(Names::shrink_to_bound);
    }

    /// Gives each column that has lost names of a family one of them for each pattern that fits any.
    pub fn restore(&self, columns: &mut [ColumnLineage], patterns: &[&str], fits: impl Fn(&str, &str) -> bool) {
        for (family, names) in &self.0 {
            let example = |pattern: &&str| {
                let kept = names.whole.iter().chain(&names.prefixes).find(|name| fits(pattern, name)).cloned();
                let before_star = pattern.split('*').next().unwrap_or_default();
                kept.or_else(|| names.has_prefix_of(before_star).then(|| pattern.replace('*', "")))
            };
            let examples = Vec::from_iter(patterns.iter().filter_map(example));
            for column in columns.iter_mut().filter(|column| column.thinned_families.contains(family)) {
                column.former_names.extend(examples.iter().filter(|name| **name != column.name).cloned());
            }
        }
    }
}

impl Names {
    fn may_have(&self, name: &str) -> bool {
        self.whole.contains(name) || self.has_prefix_of(name)
    }

    fn has_prefix_of(&self, name: &str) -> bool {
        name.char_indices().any(|(at, letter)| self.prefixes.contains(&name[..at + letter.len_utf8()]))
    }

    /// Generated names, such as `sales_2026_001`, have long prefixes in common, so few other names begin like them.
    fn shrink_to_bound(&mut self) {
        let lengths = |names: &Self| Vec::from_iter(names.whole.iter().chain(&names.prefixes).map(String::len));
        while lengths(self).iter().sum::<usize>() > MOST_THINNED_BYTES {
            let longest = lengths(self).into_iter().max().unwrap_or(0);
            let is_long = |name: &String| name.len() == longest;
            let long = Vec::from_iter(self.whole.extract_if(.., is_long).chain(self.prefixes.extract_if(.., is_long)));
            self.prefixes.extend(long.iter().map(|name| name[..name.floor_char_boundary(longest - 1)].to_owned()));
        }
    }
}

/// The room that each of some sibling columns has for former names.
pub(super) struct Room<'a> {
    /// A name that a column has now is always kept, to show that it is reused.
    pub in_use: HashSet<String>,
    most: usize,
    concerns: Concerns<'a>,
}

impl<'a> Room<'a> {
    pub fn of(columns: &[ColumnLineage], concerns: Concerns<'a>) -> Self {
        let share = MOST_FORMER_NAMES / present(columns).count().max(1);
        let most = share.clamp(*FORMER_NAMES_OF_EACH.start(), *FORMER_NAMES_OF_EACH.end());
        Self { in_use: present(columns).map(|it| it.name.clone()).collect(), most, concerns }
    }

    pub fn thin(&self, column: &mut ColumnLineage, thinned: &mut Thinned) {
        if column.former_names.len() > self.most {
            let mut has_room = quota(self.most, self.concerns);
            for name in column.former_names.extract_if(.., |name| !self.in_use.contains(name) && !has_room(name)) {
                thinned.add(&column.family, &name);
                column.thinned_families.insert(column.family.clone());
            }
        }
    }
}

/// Lets `most` names pass of each kind that the rules tell apart.
pub(super) fn quota(most: usize, concerns: Concerns<'_>) -> impl FnMut(&str) -> bool {
    let mut counts = HashMap::new();
    move |name| *counts.entry(concerns(name)).and_modify(|count| *count += 1).or_insert(1) <= most
}

#[test]
fn years_of_generated_names_stay_within_the_bound_and_stand_for_no_others() {
    let (mut thinned, name) = (Thinned::default(), |build, day| format!("sales_{build}_{day:03}"));
    for build in 0..100 {
        (0..1000).for_each(|day| thinned.add("number", &name(build, day)));
        thinned.shrink_to_bound();
    }
    assert!(serde_json::to_vec(&thinned).unwrap().len() < 2 * MOST_THINNED_BYTES);
    assert!((0..100).all(|build| (0..1000).all(|day| thinned.may_have(&name(build, day)))));

    let mut columns = [ColumnLineage { thinned_families: ["number".into()].into(), ..ColumnLineage::default() }];
    thinned.restore(&mut columns, &["salary", "sales_region", "*_ssn", "sales_7_123"], str::eq);
    assert_eq!(columns[0].former_names, ["sales_7_123".into()].into());
}
