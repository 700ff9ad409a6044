//! What other engines do to a catalog while a write is committing to it, and afterwards.

use holdfast_commit::{Change, Kind, Place};

use super::{Catalog, Entry, MEANT, OWN_SNAPSHOT, SCHEMA, place};
use crate::random::Random;

const NAMES: [&str; 4] = ["t", "t", "u", "v"];

impl Catalog {
    /// Adds a snapshot to the statement's table, as Holdfast or another engine would.
    pub fn append_as_rival(&mut self, random: &mut Random) {
        let id = self.next_serial();
        if let Some(table) = self.relations.get_mut(&self.statement.home) {
            table.add_snapshot(id, random.chance(0.5).then(|| id.to_string()));
        }
    }

    /// Returns whether there was anything to rename.
    pub fn rename_as_rival(&mut self, from: &Place, to: Place) -> bool {
        let Some(entry) = self.relations.remove(from) else { return false };
        let is_asked_for = matches!(&self.statement.change, Change::Rename { to: asked, .. } if *asked == to);
        self.truth.was_matched |= is_asked_for && entry.uuid == MEANT;
        self.truth.was_moved |= entry.uuid == MEANT;
        self.relations.insert(to, entry);
        true
    }

    /// Takes one step that can hide a receipt or get in the statement's way.
    pub fn disturb(&mut self, random: &mut Random) {
        let before = self.truth.is_forgotten.then(|| (self.namespaces.clone(), self.relations.clone()));
        self.take_rival_step(random);
        // This leaves out the open bug journal/bugs/writes-undone-before-a-restore.md.
        if let Some(before) = before.filter(|_| self.is_undone()) {
            (self.namespaces, self.relations) = before;
        }
    }

    /// Whether a statement that has taken effect has been undone, so that the catalog looks as if it had never run.
    fn is_undone(&self) -> bool {
        match self.statement.change {
            Change::Create(_) => !self.shows_created(),
            Change::Rename { .. } => self.meant().is_some_and(|(at, _)| *at == self.statement.home),
            Change::CreateSchema => self.namespaces.get(SCHEMA) != Some(&true),
            Change::DropSchema => self.namespaces.contains_key(SCHEMA),
            Change::Snapshot { .. }
            | Change::Drop { .. }
            | Change::ReplaceView { .. }
            | Change::CommentOnView { .. } => false,
        }
    }

    fn take_rival_step(&mut self, random: &mut Random) {
        let (from, to) = (place(random.one_of(NAMES)), place(random.one_of(NAMES)));
        match random.within(0..10) {
            0 => {
                if let Some(meant) = self.relations.remove(&from).filter(|entry| entry.uuid == MEANT) {
                    self.truth.was_moved = true;
                    self.remains = random.chance(0.5).then_some(meant.version);
                }
            }
            1 | 2 if self.check_free(&to).is_ok() => {
                if !self.rename_as_rival(&from, to) {
                    return;
                }
            }
            3 | 4 if self.check_free(&to).is_ok() => {
                let uuid = self.next_serial().to_string();
                self.relations.insert(to, Entry::new(random.one_of([Kind::Table, Kind::View]), &uuid));
            }
            5 if !self.namespaces.contains_key(SCHEMA) => _ = self.namespaces.insert(SCHEMA.to_owned(), false),
            5 if self.relations.is_empty() => {
                self.namespaces.remove(SCHEMA);
                self.truth.was_matched |= matches!(self.statement.change, Change::DropSchema);
            }
            _ => return self.maintain(random),
        }
        self.truth.was_disturbed = true;
    }

    /// Expires all snapshots that nothing holds, after perhaps removing the tag and the tokens and rewriting the files.
    /// It may also delete the earlier metadata files.
    fn maintain(&mut self, random: &mut Random) {
        let id = self.next_serial();
        let (Change::Snapshot { .. }, Some(table)) = (&self.statement.change, self.relations.get_mut(&place("t")))
        else {
            return;
        };
        table.has_mark &= random.chance(0.2);
        table.has_files &= random.chance(0.2);
        if random.chance(0.8) {
            table.history.writes.clear();
        }
        table.add_snapshot(id, None);
        table.history.snapshots.retain(|&it, _| it == id || (it == OWN_SNAPSHOT && table.has_mark));
        if random.chance(0.5) {
            table.metadata_log.clear();
            self.truth.was_erased = true;
        }
    }
}
