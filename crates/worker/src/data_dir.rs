//! The worker's own folder within `--data-dir`.
//!
//! What a dead worker left there is garbage, since nobody will ask for it by that worker's name. A live worker holds a
//! lock on its folder, so workers may share a data folder, and nothing else in it is ever touched.

use std::fs::{self, File};
use std::io;
use std::path::{Path, PathBuf};

use holdfast_protocol::NodeId;

pub struct DataDir {
    path: PathBuf,
    _lock: File,
}

impl DataDir {
    pub fn lock(root: &Path, id: NodeId) -> io::Result<Self> {
        Self::create(root, id).map_err(|error| io::Error::new(error.kind(), format!("{}: {error}", root.display())))
    }

    pub fn outputs(&self) -> PathBuf {
        self.path.join("outputs")
    }

    /// For operators that run out of memory.
    pub fn spill(&self) -> PathBuf {
        self.path.join("spill")
    }

    /// For table data from the store.
    pub fn cache(&self) -> PathBuf {
        self.path.join("cache")
    }

    /// A file that is written and removed again, to see whether the disk works.
    pub fn probe(&self) -> PathBuf {
        self.path.join("probe")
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
        fs::create_dir(locked.outputs())?;
        fs::create_dir(locked.spill())?;
        fs::create_dir(locked.cache())?;
        std::thread::spawn(move || remove(&abandoned));
        Ok(locked)
    }
}

impl Drop for DataDir {
    fn drop(&mut self) {
        remove(std::slice::from_ref(&self.path));
    }
}

fn abandoned(root: &Path) -> io::Result<Vec<PathBuf>> {
    let is_abandoned = |path: &PathBuf| {
        let named_for_a_node = path.file_name().and_then(|name| name.to_str()?.parse::<NodeId>().ok()).is_some();
        named_for_a_node && File::open(path).is_ok_and(|folder| folder.try_lock().is_ok())
    };
    Ok(fs::read_dir(root)?.filter_map(|entry| Some(entry.ok()?.path())).filter(is_abandoned).collect())
}

fn remove(folders: &[PathBuf]) {
    for folder in folders {
        if let Err(error) = fs::remove_dir_all(folder) {
            tracing::debug!(folder = %folder.display(), %error, "cannot remove a worker's folder");
        }
    }
}

#[cfg(test)]
mod tests {
    use holdfast_protocol::Role;

    use super::*;

    #[test]
    fn only_the_folders_of_dead_workers_are_garbage() {
        let root = tempfile::tempdir().unwrap();
        let live = DataDir::lock(root.path(), NodeId::new(Role::Worker, 1)).unwrap();
        let [dead, foreign] = ["w-0002", "photos"].map(|name| root.path().join(name));
        [&dead, &foreign].into_iter().for_each(|folder| fs::create_dir(folder).unwrap());
        assert_eq!(abandoned(root.path()).unwrap(), [dead]);
        drop(live);
        assert!(!root.path().join("w-0001").exists());
    }
}
