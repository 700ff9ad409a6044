//! The rows of a table that a statement changes, beside rivals that change, append, compact and roll back.
//!
//! The production [`validation::checks`] decide whether the statement may commit. The model knows what is right without
//! them: the commit must leave the rows that running the statement at that very moment would.

use std::collections::{BTreeMap, BTreeSet};
use std::iter::successors;

use holdfast_commit::validation::{self, Check, Commit, Conflict, Read};
use holdfast_commit::{History, Sabotage};

use crate::random::{Random, Stream, mix};

const PARTITIONS: u32 = 2;
const KEYS: u32 = 3;

#[derive(Clone, Debug)]
pub struct Rows {
    /// With a snapshot's id, it decides what the rival has done who made that snapshot.
    seed: u64,
    statement: Statement,
    /// The snapshot that the statement has read.
    read: i64,
    current: i64,
    /// Also those that have been expired.
    snapshots: BTreeMap<i64, Snapshot>,
    /// Whether a rival has rolled the table back, or written to a partition that the statement reads.
    pub was_contended: bool,
    /// False once the statement's commit has left other rows than it should.
    pub is_serializable: bool,
}

#[derive(Clone, Debug)]
struct Snapshot {
    parent: Option<i64>,
    is_compaction: bool,
    files: Files,
}

/// By the snapshot that added each, and a number within that.
type Files = BTreeMap<(i64, u32), File>;

#[derive(Clone, Debug, PartialEq)]
struct File {
    partition: u32,
    /// Each is a key and a value.
    rows: Vec<(u32, u32)>,
    /// Its deletion vector.
    deleted: BTreeSet<usize>,
}

/// It is about the rows that have one key, in one partition.
#[derive(Clone, Copy, Debug)]
struct Statement {
    kind: Kind,
    partition: u32,
    key: u32,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Kind {
    Delete,
    Increment,
    IncrementOrInsert,
    InsertIfAbsent,
    /// It has a subquery on the next partition, and deletes only if that has the key too.
    DeleteDuplicate,
}

/// What a statement's tasks write.
#[derive(Default)]
struct Written {
    vectors: BTreeMap<(i64, u32), BTreeSet<usize>>,
    rows: Vec<(u32, u32)>,
}

impl Rows {
    /// Draws a table that has one snapshot, and a statement that has read it.
    pub fn any(snapshot: i64, random: &mut Random) -> Self {
        let files = (0..random.within(3..8)).map(|number| ((snapshot, number), File::any(random))).collect();
        Self {
            seed: random.number(),
            statement: Statement::any(random),
            read: snapshot,
            current: snapshot,
            snapshots: [(snapshot, Snapshot { parent: None, is_compaction: false, files })].into(),
            was_contended: false,
            is_serializable: true,
        }
    }

    fn files(&self, snapshot: i64) -> &Files {
        &self.snapshots[&snapshot].files
    }

    fn push(&mut self, id: i64, files: Files, is_compaction: bool) {
        let parent = Some(std::mem::replace(&mut self.current, id));
        self.snapshots.insert(id, Snapshot { parent, is_compaction, files });
    }

    pub fn commit_as_rival(&mut self, id: i64) {
        let random = &mut Random::new(mix(self.seed, id as u64), Stream::Statements);
        if random.chance(0.1) {
            (self.current, self.was_contended) = (self.snapshots[&self.current].parent.unwrap_or(self.current), true);
        }
        let (before, choice) = (self.files(self.current), random.within(0..10));
        let after = match choice {
            0 => compacted(before, random.within(0..PARTITIONS), id),
            1 => before.clone().into_iter().chain([((id, 0), File::any(random))]).collect(),
            2..7 => Statement { kind: Kind::Delete, partition: random.within(0..PARTITIONS), ..self.statement }
                .commit(before, before, id),
            _ => Statement::any(random).commit(before, before, id),
        };
        let differs = |(partition, _)| in_partition(before, partition).ne(in_partition(&after, partition));
        self.was_contended |= self.statement.scans().into_iter().any(differs);
        self.push(id, after, choice == 0);
    }

    /// Lets the statement read the table as it is now.
    pub fn read_again(&mut self) {
        (self.read, self.was_contended) = (self.current, false);
    }

    pub fn commit(&mut self, id: i64) {
        let (read, current) = (self.files(self.read), self.files(self.current));
        let files = self.statement.commit(read, current, id);
        self.is_serializable &= contents(&files) == contents(&self.statement.commit(current, current, id));
        self.push(id, files, false);
    }

    /// Whether the snapshot that the statement read is gone.
    pub fn is_expired(&self, history: &History) -> bool {
        !history.snapshots.contains_key(&self.read)
    }

    /// Whether validation refuses the statement. It sees only the snapshots that `history` still has.
    pub fn has_conflict(&self, history: &History, sabotage: Option<Sabotage>) -> bool {
        if self.is_expired(history) {
            return true;
        }
        let ids = successors(Some(self.current), |id| self.snapshots[id].parent).take(self.snapshots.len());
        let commit = |snapshot| Commit { snapshot, is_compaction: self.snapshots[&snapshot].is_compaction };
        let ancestors = Vec::from_iter(ids.take_while(|id| history.snapshots.contains_key(id)).map(commit));
        let (scans, targets) = (self.statement.scans(), self.statement.run(self.files(self.read)).vectors);
        let reads = Vec::from_iter(scans.iter().map(|scan| Read { snapshot: Some(self.read), needs_all_rows: scan.1 }));
        let has_happened = |Check { from, to, conflict }| {
            let [before, after] = [from, to].map(|id| self.files(id.expect("the table has a snapshot")));
            let has_other_deletes = |id| after.get(id).is_some_and(|file| *file != before[id]);
            match conflict {
                Conflict::TargetRemoved => targets.keys().any(|id| !after.contains_key(id)),
                Conflict::TargetDeletesChanged => targets.keys().any(has_other_deletes),
                Conflict::Added(scan) => in_partition(after, scans[scan].0).any(|it| !before.contains_key(it.0)),
                Conflict::Removed(scan) => in_partition(before, scans[scan].0).any(|it| !after.contains_key(it.0)),
                Conflict::DeletesChanged(scan) => in_partition(before, scans[scan].0).any(|it| has_other_deletes(it.0)),
            }
        };
        let found_in = (!targets.is_empty()).then_some(self.read);
        validation::checks(found_in, &reads, &ancestors, sabotage).into_iter().any(has_happened)
    }
}

impl Statement {
    fn any(random: &mut Random) -> Self {
        use Kind::*;
        let kind = random.one_of([Delete, Increment, IncrementOrInsert, InsertIfAbsent, DeleteDuplicate]);
        Self { kind, partition: random.within(0..PARTITIONS), key: random.within(0..KEYS) }
    }

    /// The partition that each reads, and whether it needs all the rows there.
    fn scans(self) -> Vec<(u32, bool)> {
        let target = (self.partition, self.inserts());
        let subquery = (self.kind == Kind::DeleteDuplicate).then_some(((self.partition + 1) % PARTITIONS, true));
        [target].into_iter().chain(subquery).collect()
    }

    fn inserts(self) -> bool {
        matches!(self.kind, Kind::IncrementOrInsert | Kind::InsertIfAbsent)
    }

    fn run(self, files: &Files) -> Written {
        let has_key = |partition| contents(files).iter().any(|row| (row.0, row.1) == (partition, self.key));
        let mut written = Written::default();
        written.rows.extend((self.inserts() && !has_key(self.partition)).then_some((self.key, 0)));
        if self.kind == Kind::InsertIfAbsent || !self.scans().iter().all(|scan| has_key(scan.0)) {
            return written;
        }
        for (id, file) in in_partition(files, self.partition) {
            for (position, (key, value)) in file.live().filter(|(_, row)| row.0 == self.key) {
                written.vectors.entry(*id).or_insert_with(|| file.deleted.clone()).insert(position);
                let increments = matches!(self.kind, Kind::Increment | Kind::IncrementOrInsert);
                written.rows.extend(increments.then_some((key, value + 1)));
            }
        }
        written
    }

    /// The files of a table that had `current`, once it has got what the statement made of `read`.
    fn commit(self, read: &Files, current: &Files, id: i64) -> Files {
        let (Written { vectors, rows }, mut files) = (self.run(read), current.clone());
        for (target, vector) in vectors {
            files.entry(target).and_modify(|file| file.deleted = vector);
        }
        files.insert((id, 0), File { partition: self.partition, rows, deleted: BTreeSet::new() });
        files.retain(|_, file| file.live().next().is_some());
        files
    }
}

impl File {
    fn any(random: &mut Random) -> Self {
        let rows = (0..random.within(1..4)).map(|_| (random.within(0..KEYS), 10 * random.within(1..100))).collect();
        Self { partition: random.within(0..PARTITIONS), rows, deleted: BTreeSet::new() }
    }

    fn live(&self) -> impl Iterator<Item = (usize, (u32, u32))> {
        self.rows.iter().copied().enumerate().filter(|(position, _)| !self.deleted.contains(position))
    }
}

fn in_partition(files: &Files, partition: u32) -> impl Iterator<Item = (&(i64, u32), &File)> {
    files.iter().filter(move |(_, file)| file.partition == partition)
}

fn compacted(files: &Files, partition: u32, id: i64) -> Files {
    let rows = in_partition(files, partition).flat_map(|(_, file)| file.live()).map(|(_, row)| row).collect();
    let others = files.clone().into_iter().filter(|(_, file)| file.partition != partition);
    others.chain([((id, 0), File { partition, rows, deleted: BTreeSet::new() })]).collect()
}

/// Each row's partition, key and value, in order.
fn contents(files: &Files) -> Vec<(u32, u32, u32)> {
    let rows = files.values().flat_map(|file| file.live().map(|(_, (key, value))| (file.partition, key, value)));
    let mut rows = Vec::from_iter(rows);
    rows.sort_unstable();
    rows
}
