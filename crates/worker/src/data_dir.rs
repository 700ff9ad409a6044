//! The worker's own folder within `--data-dir`.
//!
//! What a dead worker left there is garbage, since nobody will ask for it by that worker's name. A live worker holds a
//! lock on its folder, so workers may share a data folder, and nothing else in it is ever touched: a worker's folder is
//! known by its name and by holding exactly what a worker makes.

use std::fs::{self, File};
use std::io;
use std::path::{Path, PathBuf};

use holdfast_protocol::{NodeId, Role};

const OUTPUTS: &str = "outputs";
const SPILL: &str = "spill";
const CACHE: &str = "cache";
const PROBE: &str = "probe";
const FOLDERS: [&str; 3] = [OUTPUTS, SPILL, CACHE];

pub struct DataDir {
    path: PathBuf,
    _lock: File,
}

impl DataDir {
    pub fn lock(root: &Path, id: NodeId) -> io::Result<Self> {
        Self::create(root, id).map_err(|error| io::Error::new(error.kind(), format!("{}: {error}", root.display())))
    }

    pub fn outputs(&self) -> PathBuf {
        self.path.join(OUTPUTS)
    }

    /// For operators that run out of memory.
    pub fn spill(&self) -> PathBuf {
        self.path.join(SPILL)
    }

    /// For table data from the store.
    pub fn cache(&self) -> PathBuf {
        self.path.join(CACHE)
    }

    /// A file that is written and removed again, to see whether the disk works.
    pub fn probe(&self) -> PathBuf {
        self.path.join(PROBE)
    }

    fn create(root: &Path, id: NodeId) -> io::Result<Self> {
        fs::create_dir_all(root)?;
        // Keeps another starting worker from seeing our folder before it is locked.
        let starting = File::open(root)?;
        starting.lock()?;
        let abandoned = abandoned(root)?;
        let path = root.join(id.to_string());
        if fs::create_dir(&path).is_err() {
            // The garbage may be what fills the disk.
            remove(&abandoned);
            fs::create_dir(&path)?;
        }
        let lock = File::open(&path)?;
        lock.lock()?;
        let locked = Self { path, _lock: lock };
        FOLDERS.iter().try_for_each(|name| fs::create_dir(locked.path.join(name)))?;
        std::thread::spawn(move || remove(&abandoned));
        Ok(locked)
    }
}

impl Drop for DataDir {
    fn drop(&mut self) {
        remove(std::slice::from_ref(&self.path));
    }
}

/// Removes the folders that dead workers have left in a `--data-dir`.
pub fn remove_abandoned_data(root: &Path) {
    remove(&abandoned(root).unwrap_or_default());
}

fn abandoned(root: &Path) -> io::Result<Vec<PathBuf>> {
    let is_abandoned = |path: &PathBuf| is_a_workers(path) && File::open(path).is_ok_and(|it| it.try_lock().is_ok());
    Ok(fs::read_dir(root)?.filter_map(|entry| Some(entry.ok()?.path())).filter(is_abandoned).collect())
}

fn is_a_workers(folder: &Path) -> bool {
    let is_folder = |path: &Path| path.symlink_metadata().is_ok_and(|found| found.is_dir());
    let is_known = |entry: io::Result<fs::DirEntry>| {
        entry.is_ok_and(|entry| FOLDERS.iter().chain([&PROBE]).any(|name| entry.file_name() == *name))
    };
    let name = folder.file_name().and_then(|name| name.to_str()).unwrap_or_default();
    name.parse().is_ok_and(|id: NodeId| id.role() == Role::Worker && id.to_string() == name)
        && is_folder(folder)
        && FOLDERS.iter().all(|name| is_folder(&folder.join(name)))
        && fs::read_dir(folder).is_ok_and(|mut entries| entries.all(is_known))
}

fn remove(folders: &[PathBuf]) {
    for folder in folders {
        // The files go first, so that a folder whose removal is cut short is still known for a worker's.
        for entry in FOLDERS.iter().flat_map(|name| fs::read_dir(folder.join(name))).flatten().flatten() {
            let _ = fs::remove_file(entry.path()).or_else(|_| fs::remove_dir_all(entry.path()));
        }
        if let Err(error) = fs::remove_dir_all(folder) {
            tracing::debug!(folder = %folder.display(), %error, "cannot remove a worker's folder");
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_folders_of_dead_workers_are_garbage() {
        let root = tempfile::tempdir().unwrap();
        let live = DataDir::lock(root.path(), NodeId::new(Role::Worker, 1)).unwrap();
        let make = |folder: &str, names: &[&str]| {
            names.iter().for_each(|name| fs::create_dir_all(root.path().join(folder).join(name)).unwrap());
        };
        ["w-0002", "photos", "c-2024", "w-1", "w-2025"].into_iter().for_each(|folder| make(folder, &FOLDERS));
        make("w-2024", &[OUTPUTS]);
        make("w-2025", &["notes"]);
        assert_eq!(abandoned(root.path()).unwrap(), [root.path().join("w-0002")]);
        drop(live);
        assert!(!root.path().join("w-0001").exists());
    }
}
