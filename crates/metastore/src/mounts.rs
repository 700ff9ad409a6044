//! Tells a table that has been removed from a folder of tables from one whose disk is not mounted.
//!
//! Both are missing from the folder, but the second may come back, and need files that it has imported from other tables.
//! So the store has a note of the mount on which each table was last seen. A table that is missing is *away* if another
//! mount is in its place now.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::sync::{Arc, OnceLock};

use chrono::Utc;
use holdfast_protocol::{ErrorCode, QueryError};
use holdfast_tables::error::{Result, corrupt, from_store, internal};
use object_store::{ObjectStore, ObjectStoreExt};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_128;

use super::folder::folder_name;

/// A table that has been away for so long counts as removed.
const LONGEST_ABSENCE_S: i64 = 30 * 86_400;

/// By the name of each table.
type Note = BTreeMap<String, Sighting>;

/// Mounts are spelled as by [`MountTable::of`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Sighting {
    of_root: String,
    of_table: String,
    /// In seconds since 1970.
    away_since: Option<i64>,
}

/// What a folder of tables has now.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
struct Scan {
    of_root: String,
    tables: Note,
    /// The tables whose folders are empty, as a bare mount point is.
    empty: Vec<String>,
}

#[derive(Debug)]
pub struct Mounts {
    root: PathBuf,
    store: OnceLock<Arc<dyn ObjectStore>>,
    state: Mutex<State>,
}

#[derive(Debug, Default)]
struct State {
    /// What this coordinator has seen, and the store may lack.
    unsaved: Note,
    /// The latest that was compared with the store's note.
    saved: Option<Scan>,
    has_seen_tables: bool,
}

impl Mounts {
    /// It blocks, to see the tables that are there at the start.
    pub fn new(root: PathBuf) -> Self {
        let unsaved = Scan::of(&root).tables;
        let state = State { has_seen_tables: !unsaved.is_empty(), unsaved, saved: None };
        Self { root, store: OnceLock::new(), state: Mutex::new(state) }
    }

    pub fn remember_in(&self, store: Arc<dyn ObjectStore>) {
        self.store.get_or_init(|| store);
    }

    /// For a query, which must not wait for the store. One table is enough to miss the root's disk.
    pub async fn see_first_table(&self) {
        if !self.state.lock().has_seen_tables
            && let Ok(scan) = self.scan().await
        {
            let mut state = self.state.lock();
            state.has_seen_tables |= !scan.tables.is_empty();
            state.unsaved.extend(scan.tables);
        }
    }

    /// Brings the note up to date, if the folder has changed.
    pub async fn note(&self) -> Result<()> {
        let scan = self.scan().await?;
        if self.state.lock().saved.as_ref() != Some(&scan) {
            self.update(scan).await?;
        }
        Ok(())
    }

    /// Fails if a table is away.
    pub async fn check(&self) -> Result<()> {
        let note = self.update(self.scan().await?).await?;
        let Some((name, seen)) = note.iter().find(|(_, it)| it.away_since.is_some()) else { return Ok(()) };
        let why = format!(
            "it was on another disk ({}); mount that, or put any file in this folder if the table is gone for good",
            seen.of_table
        );
        Err(corrupt(self.root.join(name).display(), &why))
    }

    async fn scan(&self) -> Result<Scan> {
        let root = self.root.clone();
        tokio::task::spawn_blocking(move || Scan::of(&root)).await.map_err(internal)
    }

    async fn update(&self, scan: Scan) -> Result<Note> {
        let unavailable = |error| QueryError { code: ErrorCode::StoreUnavailable, ..from_store("the store", error) };
        let Some(store) = self.store.get() else { return Ok(Note::new()) };
        let key = format!("cluster/mounts-{:032x}", xxh3_128(self.root.as_os_str().as_encoded_bytes())).into();
        let stored: Note = match async { store.get(&key).await?.bytes().await }.await {
            Err(object_store::Error::NotFound { .. }) => Note::new(),
            read => serde_json::from_slice(&read.map_err(unavailable)?).map_err(internal)?,
        };
        let unsaved = self.state.lock().unsaved.clone();
        // The others may be stray folders on a bare mount point.
        let is_on_known_mount =
            |seen: &Sighting| stored.is_empty() || stored.values().any(|it| it.of_root == seen.of_root);
        let earlier = unsaved.clone().into_iter().filter(|(_, it)| is_on_known_mount(it)).chain(stored.clone());
        let note = scan.after(earlier.collect(), Utc::now().timestamp());
        // A store that takes no write must not keep an expiry from making room.
        if note != stored
            && let Err(error) = store.put(&key, serde_json::to_vec(&note).map_err(internal)?.into()).await
        {
            tracing::warn!(%error, root = %self.root.display(), "cannot note the disks of a folder's tables");
            self.state.lock().unsaved.extend(note.clone());
            return Ok(note);
        }
        let mut state = self.state.lock();
        state.unsaved.retain(|name, _| !unsaved.contains_key(name));
        (state.has_seen_tables, state.saved) = (!note.is_empty(), Some(scan));
        Ok(note)
    }
}

impl Scan {
    fn of(root: &Path) -> Self {
        let mounts = MountTable(std::fs::read_to_string("/proc/self/mountinfo").unwrap_or_default());
        let mut scan = Self { of_root: mounts.of(root), ..Self::default() };
        for entry in std::fs::read_dir(root).into_iter().flatten().flatten() {
            let (path, Ok(name)) = (entry.path(), entry.file_name().into_string()) else { continue };
            if folder_name(&name).is_some() && path.is_dir() {
                scan.empty.extend(path.read_dir().is_ok_and(|mut it| it.next().is_none()).then(|| name.clone()));
                let seen = Sighting { of_root: scan.of_root.clone(), of_table: mounts.of(&path), away_since: None };
                scan.tables.insert(name, seen);
            }
        }
        scan.empty.sort();
        scan
    }

    /// The tables that are here, and those of `earlier` that are away. While the root's disk is away, a new folder is
    /// left out: it lies on the bare mount point, and will be missing when the disk is back.
    fn after(&self, earlier: Note, now_s: i64) -> Note {
        let (mut here, mut away) = (self.tables.clone(), Note::new());
        for (name, mut seen) in earlier.clone() {
            let is_away = match self.tables.get(&name) {
                Some(now) => self.empty.contains(&name) && now.of_table != seen.of_table,
                None => self.of_root != seen.of_root,
            };
            if is_away && now_s - *seen.away_since.get_or_insert(now_s) < LONGEST_ABSENCE_S {
                away.insert(name, seen);
            }
        }
        if away.values().any(|it| it.of_root != self.of_root) {
            here.retain(|name, _| earlier.contains_key(name));
        }
        here.into_iter().chain(away).collect()
    }
}

/// The text of Linux's `mountinfo`.
struct MountTable(String);

impl MountTable {
    /// The mount that has `path`, or would have it: its mount point, the folder of its file system that is mounted there, and
    /// the type of that. Unlike a device's number, these outlast a boot.
    fn of(&self, path: &Path) -> String {
        let real = path.ancestors().find_map(|it| it.canonicalize().ok()).unwrap_or_default();
        let escaped = real.to_string_lossy().replace('\\', r"\134").replace(' ', r"\040").replace('\t', r"\011");
        let mounts = self.0.lines().filter_map(|line| {
            let (mut fields, kind) = (line.split(' ').skip(3), line.split_once(" - ")?.1.split(' ').next()?);
            let (folder, point) = (fields.next()?, fields.next()?);
            Path::new(&escaped).starts_with(point).then_some((point, folder, kind))
        });
        // Of several at one point, the last covers the others.
        let Some((point, folder, kind)) = mounts.max_by_key(|(point, ..)| point.len()) else { return String::new() };
        format!("{folder} of {kind} at {point}")
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn scan(of_root: &str, table: Option<(&str, bool)>) -> Scan {
        let seen = |of_table: &str| Sighting { of_root: of_root.into(), of_table: of_table.into(), away_since: None };
        let tables = table.map(|(of_table, _)| ("t".into(), seen(of_table))).into_iter().collect();
        let empty = table.filter(|(_, is_empty)| *is_empty).map(|_| "t".into()).into_iter().collect();
        Scan { of_root: of_root.into(), tables, empty }
    }

    #[test]
    fn a_missing_table_is_away_only_if_another_mount_is_in_its_place() {
        let is_away =
            |now: Scan| now.after(scan("a", Some(("b", false))).tables, 0).values().any(|it| it.away_since.is_some());
        assert!(is_away(scan("c", None)) && is_away(scan("a", Some(("a", true)))));
        assert!(!is_away(scan("a", None)) && !is_away(scan("a", Some(("b", true)))));
        assert!(!is_away(scan("c", Some(("c", false)))));
    }

    #[test]
    fn a_table_that_stays_away_is_forgotten() {
        let away = scan("b", None).after(scan("a", Some(("a", false))).tables, 7);
        assert_eq!(scan("b", None).after(away.clone(), 6 + LONGEST_ABSENCE_S), away);
        assert_eq!(scan("b", None).after(away, 7 + LONGEST_ABSENCE_S), Note::new());
    }

    #[test]
    fn the_innermost_and_latest_mount_has_a_path() {
        let folder = tempfile::Builder::new().prefix("a b").tempdir().unwrap();
        let point = folder.path().canonicalize().unwrap().to_string_lossy().replace(' ', r"\040");
        let lines = [("/", "/"), ("/x", &point), ("/y", &point), ("/z", &point[..point.len() - 1])];
        let table =
            MountTable(lines.map(|(it, at)| format!("1 2 8:1 {it} {at} rw shared:1 - ext4 /dev/a rw\n")).concat());
        assert_eq!(table.of(&folder.path().join("missing")), format!("/y of ext4 at {point}"));
        assert_eq!(table.of(Path::new("/")), "/ of ext4 at /");
    }
}
