//! What stays the same when names change: a table's identity, and the earlier names of its columns.
//!
//! Iceberg's field ids prove a rename. A table that is rewritten has no such proof, so a column is also taken to descend
//! from any other of its type whose place it has taken:
//!
//! ```text
//! before          after                 descent
//! (id, ssn)       (id, tax)             tax from ssn, which has gone
//! (id, ssn, day)  (id, old, day, ssn)   old from ssn, since it stands where that stood
//! (home, work)    (work, home)          each from the other
//! (id, ssn)       (id, ssn, note)       none
//! ```
//!
//! Values are never looked at, so a column that is filled with a copy of another is a new one.
//!
//! `files` finds the renames among the files of one folder, and `thinning` bounds what is kept.

mod files;
mod history;
mod thinning;

use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet};

use arrow::datatypes::{DataType, FieldRef};
use datafusion::catalog::TableProvider;
use holdfast_functions::Type;
use holdfast_tables::schema::children;
use itertools::Itertools;
use serde::{Deserialize, Serialize};

use self::files::{Group, follow_renames, has_new_columns};
pub use self::history::{NumberedField, NumberedSchema, OldestRows, SchemaHistory};
use self::thinning::{Room, Thinned, quota};
use crate::table::{oldest_file_of, partition_columns_of, snapshot_of};

/// Of the dropped columns that the rules treat alike.
const MOST_DROPPED: usize = 256;

/// Which parts of the rules concern a column of this name. Names with equal answers are treated alike.
pub type Concerns<'a> = &'a (dyn Fn(&str) -> Vec<usize> + Sync);

/// A table's columns, each with what is known of its past. It is stored, so its form must stay readable.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Lineage {
    /// Present for an Iceberg table.
    schema_id: Option<i32>,
    /// Present for a folder. While it stays the same, the folder has not been rewritten.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    oldest_file: Option<u64>,
    columns: Vec<ColumnLineage>,
    #[serde(default, skip_serializing_if = "Thinned::is_empty")]
    thinned: Thinned,
}

/// Of a column or a nested field. All names are in lower case.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct ColumnLineage {
    pub name: String,
    /// The family of its type, such as `number`.
    family: String,
    #[serde(skip_serializing_if = "Option::is_none")]
    id: Option<i32>,
    /// The other names that its values have had, or may have had.
    #[serde(skip_serializing_if = "BTreeSet::is_empty")]
    pub former_names: BTreeSet<String>,
    /// It may also have had any of the thinned names of these families.
    #[serde(skip_serializing_if = "BTreeSet::is_empty")]
    thinned_families: BTreeSet<String>,
    /// Whether it has taken the position of another.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    has_moved: bool,
    /// A dropped field of an Iceberg table is remembered, since another may take its name. One without an id is
    /// remembered only for its former names and its place, in case it comes back.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    is_dropped: bool,
    /// Of a dropped one, whether a replacement of the table has given its namesake its values.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    is_carried_over: bool,
    /// Of a dropped one, the next column that stayed. If it comes back, it does not push that from its place.
    #[serde(skip_serializing_if = "Option::is_none")]
    stood_before: Option<String>,
    /// Hive's partition columns come last, so a column that is appended does not take their place.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    stays_last: bool,
    #[serde(skip_serializing_if = "Vec::is_empty")]
    fields: Vec<ColumnLineage>,
    /// Of its fields.
    #[serde(skip_serializing_if = "Thinned::is_empty")]
    thinned: Thinned,
}

/// A way in which SQL that was written for a table's earlier columns may now read other values.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Shift<'a> {
    /// This name of a column or nested field was another's.
    Reused(&'a str),
    /// This column has the position that another had.
    Moved(&'a str),
    /// A field within the column or field of this name has the position that another had.
    MovedWithin(&'a str),
}

/// How one list of columns is compared with the next.
#[derive(Clone, Copy)]
struct Evidence<'a> {
    /// Both have the field ids of one table.
    ids: bool,
    /// Whether to infer descent from positions.
    positions: bool,
    /// Whether two columns that have changed places may have changed names. In a folder that has only gained or lost
    /// files they have not: its columns are in the order of whichever file sorts first.
    swaps: bool,
    concerns: Concerns<'a>,
}

impl Lineage {
    /// Of a table that is seen for the first time. Only what its earlier schemas prove counts.
    pub fn of(pinned: &dyn TableProvider, concerns: Concerns) -> Self {
        Self::default().through_schemas(pinned, false, concerns)
    }

    /// Of the same table, as it has now been pinned.
    pub fn altered(&self, pinned: &dyn TableProvider, concerns: Concerns) -> Self {
        self.through_schemas(pinned, true, concerns)
    }

    /// Adds what follows if this table is a rebuild of `predecessor`.
    pub fn succeed(&mut self, predecessor: &Self, concerns: Concerns) {
        self.inherit(predecessor, Evidence { ids: false, positions: true, swaps: true, concerns });
    }

    fn inherit(&mut self, old: &Self, evidence: Evidence) {
        inherit((&old.columns, &old.thinned), (&mut self.columns, &mut self.thinned), evidence);
    }

    /// Adds to the columns' former names what rules with these patterns must know of the thinned ones.
    pub fn restore_names(&mut self, patterns: &[&str], fits: impl Fn(&str, &str) -> bool) {
        self.thinned.restore(&mut self.columns, patterns, fits);
    }

    /// Adds what another lineage of the same columns knows.
    pub fn merged(mut self, other: &Self, concerns: Concerns) -> Self {
        self.inherit(other, Evidence { ids: self.schema_id.is_some(), positions: false, swaps: false, concerns });
        self
    }

    /// Adds the former names of the columns that the table has under a second name, where they may stand in another order.
    pub fn share_former_names(&mut self, other: &Self, pinned: &dyn TableProvider, concerns: Concerns) {
        fn share(own: &mut [ColumnLineage], others: &[ColumnLineage]) {
            let others: HashMap<_, _> = present(others).map(|it| (&it.name, it)).collect();
            for column in own {
                let Some(other) = others.get(&column.name) else { continue };
                column.descend_from(other);
                column.thinned.add_all(&other.thinned);
                share(&mut column.fields, &other.fields);
            }
        }
        // Field ids tell what has changed since the table was last seen there.
        let altered = other.schema_id.map(|_| other.altered(pinned, concerns));
        let other = altered.as_ref().unwrap_or(other);
        share(&mut self.columns, &other.columns);
        self.thinned.add_all(&other.thinned);
    }

    pub fn columns(&self) -> impl Iterator<Item = &ColumnLineage> {
        present(&self.columns)
    }

    /// Leaves out those that come from a name which is `accepted` to mean what it means now.
    pub fn shifts(&self, accepted: &[String]) -> Vec<Shift<'_>> {
        let moved = self.columns().filter(|it| it.has_moved && !accepted.contains(&it.name));
        let mut shifts = moved.map(|column| Shift::Moved(&column.name)).collect();
        add_shifts(&self.columns, &self.thinned, accepted, &mut shifts);
        shifts
    }

    fn through_schemas(&self, pinned: &dyn TableProvider, positions: bool, concerns: Concerns) -> Self {
        let step = |old: &Self, mut new: Self| {
            let ids = old.schema_id.and(new.schema_id).is_some();
            let swaps = !ids && (new.oldest_file.is_none() || new.oldest_file != old.oldest_file);
            new.inherit(old, Evidence { ids, positions, swaps, concerns });
            new
        };
        let Some(history) = snapshot_of(pinned).and_then(|it| it.schema_history()) else {
            return step(self, Self::without_ids(pinned)).with_renames_among_files(self, pinned, concerns);
        };
        let schemas = history.schemas_after(self.schema_id);
        let mut lineage = schemas.fold(self.clone(), |old, schema| step(&old, Self::with_ids(schema)));
        if let Some(oldest) = history.oldest_rows() {
            note_carried_over(&mut lineage.columns, &oldest);
        }
        lineage
    }

    fn with_renames_among_files(mut self, known: &Self, pinned: &dyn TableProvider, concerns: Concerns) -> Self {
        if has_new_columns(&known.columns, &self.columns) {
            let schemas = snapshot_of(pinned).map_or_else(Vec::new, |it| it.file_schemas());
            let stored =
                schemas.iter().map(|it| it.fields.iter().map(ColumnLineage::of_field).collect_vec()).collect_vec();
            let groups = schemas.iter().zip(&stored);
            let groups = groups.map(|(it, columns)| Group { columns, first_ms: it.first_ms, last_ms: it.last_ms });
            follow_renames(&known.columns, (&mut self.columns, &mut self.thinned), &groups.collect_vec(), concerns);
        }
        self
    }

    fn with_ids(schema: NumberedSchema) -> Self {
        fn column(field: NumberedField) -> ColumnLineage {
            let plain = ColumnLineage::new(field.name, field.ty, field.fields.into_iter().map(column).collect());
            ColumnLineage { id: Some(field.id), ..plain }
        }
        Self { schema_id: Some(schema.id), columns: schema.fields.into_iter().map(column).collect(), ..Self::default() }
    }

    fn without_ids(pinned: &dyn TableProvider) -> Self {
        let mut columns = pinned.schema().fields().iter().map(ColumnLineage::of_field).collect_vec();
        partition_columns_of(pinned).into_iter().for_each(|position| columns[position].stays_last = true);
        Self { oldest_file: oldest_file_of(pinned), columns, ..Self::default() }
    }
}

impl ColumnLineage {
    fn new(name: &str, ty: Option<Type>, fields: Vec<Self>) -> Self {
        // A rewrite may widen a type, or lose its length or precision.
        let family = match ty {
            Some(ty) if ty.is_numeric() => "number".to_owned(),
            Some(ty) => ty.to_string().chars().take_while(char::is_ascii_alphabetic).collect(),
            None => String::new(),
        };
        Self { name: name.to_lowercase(), family, fields, ..Self::default() }
    }

    /// Named and nested as in Iceberg, since a view may become a table.
    fn of_field(field: &FieldRef) -> Self {
        let renamed = |field, name: &str| Self { name: name.to_owned(), ..Self::of_field(field) };
        let fields = match field.data_type() {
            DataType::List(element) => vec![renamed(element, "element")],
            DataType::Map(entry, _) => {
                children(entry.data_type()).iter().zip(["key", "value"]).map(|(it, name)| renamed(it, name)).collect()
            }
            other => children(other).iter().map(Self::of_field).collect(),
        };
        Self::new(field.name(), Type::from_arrow(field.data_type()), fields)
    }

    /// A file in which a column has only nulls may give it no type.
    fn may_be_of(&self, family: &str) -> bool {
        self.family == family || self.family == "unknown" || family == "unknown"
    }

    fn descend_from(&mut self, old: &Self) {
        let names = old.former_names.iter().chain([&old.name]).filter(|name| **name != self.name);
        self.former_names.extend(names.cloned());
        self.thinned_families.extend(old.thinned_families.iter().cloned());
    }
}

fn present(columns: &[ColumnLineage]) -> impl Iterator<Item = &ColumnLineage> {
    columns.iter().filter(|column| !column.is_dropped)
}

/// A column that is dropped and added again is empty in older rows, so its name has changed its meaning. One that a
/// replacement has written has its values, until a rollback.
fn note_carried_over(columns: &mut [ColumnLineage], oldest: &OldestRows) {
    // A dropped column's fields are not kept, so they cannot be compared.
    let is_itself = |column: &&ColumnLineage| column.former_names.is_empty() && column.fields.is_empty();
    let is_written = |column: &&ColumnLineage| {
        column.id.and_then(&oldest.name_of).is_some_and(|name| name.to_lowercase() == column.name)
    };
    let names: HashSet<_> = present(columns).filter(is_itself).filter(is_written).map(|it| it.name.clone()).collect();
    for column in columns {
        column.is_carried_over =
            column.is_dropped && names.contains(&column.name) && (column.is_carried_over || oldest.is_replacement);
        note_carried_over(&mut column.fields, oldest);
    }
}

/// Passes the past of `old` on to `new`. In both, dropped columns come last.
fn inherit(
    (old, thinned_before): (&[ColumnLineage], &Thinned),
    (new, thinned): (&mut Vec<ColumnLineage>, &mut Thinned),
    evidence: Evidence,
) {
    let key = |it: &ColumnLineage| if evidence.ids { (it.id, String::new()) } else { (None, it.name.clone()) };
    let (old_count, new_count) = (present(old).count(), present(new).count());
    let candidates = if evidence.ids { old } else { &old[..old_count] };
    let positions: HashMap<_, _> = candidates.iter().map(key).zip(0..).collect();
    let origins = new[..new_count].iter().map(|column| positions.get(&key(column)).copied()).collect_vec();
    let kept: BTreeSet<usize> = origins.iter().flatten().copied().collect();
    let gone = old.iter().zip(0..).filter(|(_, position)| !kept.contains(position));
    let gone: HashMap<_, _> = gone.map(|(it, position)| (&it.name, position)).into_group_map();
    // A column whose type is changed gets a new id, and takes nobody's place but its own.
    let namesake = |column: &ColumnLineage| gone.get(&column.name).map(|all| all[0]).filter(|it| *it < old_count);
    let places = new.iter().zip(&origins).map(|(column, origin)| origin.or_else(|| namesake(column))).collect_vec();
    let taken: BTreeSet<usize> = places.iter().flatten().copied().collect();

    let room = Room::of(new, evidence.concerns);
    thinned.add_all(thinned_before);
    // A new column may be any of its family that has left its place.
    let mut left: BTreeMap<&str, ColumnLineage> = BTreeMap::new();
    for column in (0..old_count).filter(|it| evidence.positions && !taken.contains(it)).map(|it| &old[it]) {
        let any = || ColumnLineage { family: column.family.clone(), ..ColumnLineage::default() };
        left.entry(&column.family).or_insert_with(any).descend_from(column);
    }
    left.retain(|family, _| new.iter().zip(&places).any(|(column, place)| place.is_none() && column.may_be_of(family)));
    left.values_mut().for_each(|any| room.thin(any, thinned));

    for (position, (column, origin)) in new.iter_mut().zip(&origins).enumerate() {
        column.has_moved |= position < old_count && *origin != Some(position);
        if let Some(same) = origin.map(|origin| &old[origin]) {
            column.descend_from(same);
            column.has_moved |= same.has_moved;
            inherit((&same.fields, &same.thinned), (&mut column.fields, &mut column.thinned), evidence);
        }
        gone.get(&column.name).into_iter().flatten().for_each(|namesake| column.descend_from(&old[*namesake]));
        if evidence.positions {
            let earlier_selves = gone.get(&column.name).into_iter().flatten().map(|it| &old[*it]);
            let stood_before = earlier_selves.filter_map(|it| it.stood_before.as_ref()).collect_vec();
            let other = displaced(position, &places, &taken, &old[..old_count], &stood_before, evidence);
            if let Some(other) = other.filter(|other| other.family == column.family) {
                column.descend_from(other);
            }
            for (family, any) in left.iter().filter(|_| places[position].is_none()) {
                if column.may_be_of(family) {
                    column.former_names.extend(any.former_names.iter().cloned());
                    column.thinned_families.extend(any.thinned_families.iter().cloned());
                }
            }
        }
        room.thin(column, thinned);
    }
    let mut has_room = quota(MOST_DROPPED, evidence.concerns);
    let mut known: HashSet<_> = new.iter().map(|it| (it.id, it.name.clone())).collect();
    known.extend(present(new).map(|it| (None, it.name.clone())));
    for (position, column) in gone.values().flatten().sorted().map(|position| (*position, &old[*position])) {
        let id = column.id.filter(|_| evidence.ids);
        let next_kept = kept.range(position..).next().filter(|it| **it < old_count).map(|it| old[*it].name.clone());
        let stood_before = next_kept.or_else(|| column.stood_before.clone());
        let matters = id.is_some() || !column.former_names.is_empty() || stood_before.is_some();
        if !matters || !known.insert((id, column.name.clone())) {
            continue;
        }
        if room.in_use.contains(&column.name) || has_room(&column.name) {
            let (fields, thinned) = Default::default();
            new.push(ColumnLineage { id, is_dropped: true, stood_before, fields, thinned, ..column.clone() });
        } else if id.is_some() && !column.is_carried_over {
            thinned.add(&column.family, &column.name);
        }
    }
    thinned.shrink_to_bound();
}

/// The old column that stays, and whose place the new one at `position` has taken. `origins` has the old position of
/// each new column, and `kept` all of those.
fn displaced<'a>(
    position: usize,
    origins: &[Option<usize>],
    kept: &BTreeSet<usize>,
    old: &'a [ColumnLineage],
    stood_before: &[&String],
    evidence: Evidence,
) -> Option<&'a ColumnLineage> {
    if let Some(origin) = origins[position] {
        let is_swapped = evidence.swaps && origin != position && origins.get(origin) == Some(&Some(position));
        return is_swapped.then(|| &old[position]);
    }
    let gap = origins[..position].iter().flatten().next_back().map_or(0, |before| before + 1);
    // Only if more columns stand in the gap than did before has the next one been pushed from its place.
    let is_new = |origin: &&Option<usize>| origin.is_none();
    let added = origins[..position]
        .iter()
        .rev()
        .take_while(is_new)
        .chain(origins[position..].iter().take_while(is_new))
        .count();
    let pushed = kept.range(gap..gap + added).next().and_then(|next| old.get(*next));
    pushed.filter(|next| !next.stays_last && !stood_before.contains(&&next.name))
}

/// Returns whether any of the columns has moved, at any depth.
fn add_shifts<'a>(
    columns: &'a [ColumnLineage],
    thinned: &Thinned,
    accepted: &[String],
    shifts: &mut Vec<Shift<'a>>,
) -> bool {
    let mut of_others = HashSet::new();
    for column in columns
        .iter()
        .filter(|it| (!it.is_dropped || it.id.is_some() && !it.is_carried_over) && !accepted.contains(&it.name))
    {
        of_others.extend(column.former_names.iter().chain(column.is_dropped.then_some(&column.name)));
    }
    let mut any_has_moved = false;
    for column in present(columns) {
        let has_moves = add_shifts(&column.fields, &column.thinned, accepted, shifts);
        if !accepted.contains(&column.name) {
            let is_reused = of_others.contains(&column.name) || thinned.may_have(&column.name);
            shifts.extend(is_reused.then_some(Shift::Reused(&column.name)));
            shifts.extend(has_moves.then_some(Shift::MovedWithin(&column.name)));
            any_has_moved |= has_moves || column.has_moved;
        }
    }
    any_has_moved
}

#[cfg(test)]
mod tests {
    use super::thinning::MOST_FORMER_NAMES;
    use super::*;

    /// A name that begins with `n` is a number's, and one that begins with `p` a partition column's.
    fn rebuilt(before: &str, after: &str) -> Lineage {
        let [before, mut after] = [before, after].map(|names| {
            let column = |name: &str| {
                let ty = name.starts_with('n').then_some(Type::Double);
                ColumnLineage { stays_last: name.starts_with('p'), ..ColumnLineage::new(name, ty, Vec::new()) }
            };
            Lineage { columns: names.split(' ').map(column).collect(), ..Lineage::default() }
        });
        after.succeed(&before, &|name| Vec::from_iter(name.starts_with("secret").then_some(0)));
        after
    }

    #[test]
    fn a_column_descends_from_those_of_its_type_whose_place_it_takes() {
        for (before, after, expected) in [
            ("a b", "a b", ""),
            ("a b", "a b c", ""),
            ("a b c", "b c", ""),
            ("a b c", "c a b", ""),
            ("a b", "a n b", ""),
            ("a p", "a b p", ""),
            ("a b c", "a c x", "x<b"),
            ("a b", "x b", "x<a"),
            ("a b", "a x b", "x<b"),
            ("a b c", "a x c b", "x<b"),
            ("n a b", "a x b", "x<b"),
            ("a n b", "b n a", "b<a a<b"),
        ] {
            let lineage = rebuilt(before, after);
            let pairs = lineage.columns().flat_map(|it| it.former_names.iter().map(|old| format!("{}<{old}", it.name)));
            assert_eq!(pairs.collect_vec().join(" "), expected, "{before} -> {after}");
        }
    }

    #[test]
    fn of_many_former_names_a_few_of_each_kind_are_kept() {
        let names = |prefix: &str| (0..1000).map(|it| format!("{prefix}{it}")).join(" ");
        let lineage = rebuilt(&format!("{} secret id", names("a")), &format!("{} id", names("b")));
        assert_eq!(lineage.columns.len(), 1001 + MOST_DROPPED + 1);
        for column in lineage.columns().take(1000) {
            assert!(
                column.former_names.contains("secret") && column.former_names.len() == MOST_FORMER_NAMES / 1001 + 1
            );
        }
    }

    #[test]
    fn a_thinned_name_is_known_to_a_later_rule_and_when_it_is_used_again() {
        let names = |prefix: &str| (0..200).map(|it| format!("{prefix}{it}")).join(" ");
        let lineage = rebuilt(&format!("id {}", names("a")), &format!("id {} n", names("b")));
        let mut restored = lineage.clone();
        restored.restore_names(&["a99", "ssn"], str::eq);
        let having = |it: &Lineage, name| it.columns().filter(|column| column.former_names.contains(name)).count();
        assert_eq!([having(&lineage, "a99"), having(&restored, "a99"), having(&restored, "ssn")], [0, 200, 0]);

        let mut next = rebuilt("id", &format!("id {} n a99", names("b")));
        next.succeed(&lineage, &|_| Vec::new());
        assert!(next.shifts(&[]).contains(&Shift::Reused("a99")));
    }

    #[test]
    fn either_name_can_be_accepted() {
        let lineage = rebuilt("a b", "a x b");
        assert_eq!(lineage.shifts(&[]), [Shift::Moved("x"), Shift::Reused("b")]);
        assert_eq!(lineage.shifts(&["b".into()]), [Shift::Moved("x")]);
        assert_eq!(lineage.shifts(&["x".into()]), []);
    }
}
