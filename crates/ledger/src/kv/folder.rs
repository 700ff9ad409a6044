//! A folder that several processes on one machine share.
//!
//! Nobody waits for a lock, so a process that freezes at any point blocks nobody. A table is a folder and a key is a file.
//! A value is written and synced under a scratch name and then given its real name by `link(2)`, which fails if the
//! name is taken.
//!
//! Marks alone are changed in place. One that a backup has linked is copied first. Only then, and while it deletes
//! a mark, can a frozen process make another's write fail.

use std::fs::{self, File, TryLockError};
use std::io::{self, ErrorKind, Read as _, Write as _};
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use async_trait::async_trait;
use bytes::Bytes;
use holdfast_store::Held;
use parking_lot::Mutex;

use super::folder_fence::WriterFence;
use super::{Create, Created, Kv, Pair, REPLACED, Read, Write, numbered};
use crate::LedgerError;
use crate::keys::{PAIRING, PURGED, SEQUENCE, TIME, WITNESSED};

const SCRATCH: &str = "scratch";
/// Tells a scratch file from whatever else is in that folder.
const SCRATCH_PREFIX: &str = ".holdfast-";
/// A scratch file this old, whose writer holds no lock on it, was left by a crash. If not, that one write fails.
const SCRATCH_LIFETIME: Duration = Duration::from_secs(10);
const LONGEST_WAIT_FOR_COPY: Duration = Duration::from_secs(2);

#[derive(Clone)]
pub struct Folder {
    root: Arc<Path>,
    /// Whether the pairing has been seen there. It is never removed.
    is_paired: Arc<AtomicBool>,
    guard: Arc<OnceLock<Pair>>,
    writer_fence: Arc<Mutex<Option<Arc<WriterFence>>>>,
}

#[async_trait]
impl Kv for Folder {
    async fn read(&self, reads: Vec<Read>) -> Result<Vec<Vec<Pair>>, LedgerError> {
        self.blocking(move |folder| reads.into_iter().map(|read| folder.read_one(read)).collect()).await
    }

    async fn count(&self, prefix: String) -> Result<u64, LedgerError> {
        self.blocking(move |folder| Ok(folder.keys(&prefix)?.len() as u64)).await
    }

    async fn create(&self, create: Create) -> Result<Created, LedgerError> {
        self.guarded(move |folder| folder.create_fenced(create)).await
    }

    async fn write(&self, writes: Vec<Write>) -> Result<(), LedgerError> {
        self.guarded(move |folder| writes.into_iter().try_for_each(|write| folder.write_one(write))).await
    }

    fn guard_writes(&self, by: Pair) {
        let _ = self.guard.set(by);
    }

    async fn fence_writers(&self) -> Result<(), LedgerError> {
        self.blocking(Self::revoke_fences).await
    }

    async fn compact(&self) -> Result<(), LedgerError> {
        self.blocking(Self::remove_old_scratch).await
    }

    async fn location(&self) -> Result<String, LedgerError> {
        self.blocking(|folder| Ok(format!("file://{}", folder.root.canonicalize()?.display()))).await
    }
}

impl Folder {
    pub fn open(root: PathBuf) -> io::Result<Self> {
        fs::create_dir_all(root.join(SCRATCH))?;
        // Any of these may be new. One that cannot be opened is not.
        for folder in root.ancestors().filter_map(|path| File::open(path).ok()).take(4) {
            folder.sync_all()?;
        }
        Ok(Self { root: root.into(), is_paired: Arc::default(), guard: Arc::default(), writer_fence: Arc::default() })
    }

    async fn blocking<T: Send + 'static>(
        &self,
        work: impl FnOnce(&Self) -> io::Result<T> + Send + 'static,
    ) -> Result<T, LedgerError> {
        let folder = self.clone();
        // What lies beneath the mount must not pass for a ledger that has lost everything.
        let on_its_disk = move || {
            let pairing = folder.root.join(PAIRING);
            let gone = || io::Error::other(format!("{} is gone; is its disk mounted?", pairing.display()));
            let was_paired = folder.is_paired.load(Relaxed);
            let Some(held) = Held::open(&pairing)? else {
                return if was_paired { Err(gone()) } else { work(&folder) };
            };
            folder.is_paired.store(true, Relaxed);
            let done = work(&folder);
            if Held::open(&pairing)? == Some(held) { done } else { Err(gone()) }
        };
        Ok(tokio::task::spawn_blocking(on_its_disk).await.map_err(io::Error::other)??)
    }

    async fn guarded<T: Send + 'static>(
        &self,
        write: impl FnOnce(&Self) -> io::Result<T> + Send + 'static,
    ) -> Result<T, LedgerError> {
        self.blocking(move |folder| {
            let Some(Pair { key, value }) = folder.guard.get() else { return write(folder) };
            // The fence must be older than the check, so that an adoption which the check misses revokes it.
            let fence = folder.writer_fence()?;
            if fs::read(folder.root.join(key))? != *value {
                return Err(io::Error::other(REPLACED));
            }
            let written = write(&Self { root: fence.root().into(), ..folder.clone() });
            // Behind a revoked fence every key seems to be absent, so the answer means nothing.
            if fence.is_revoked() { Err(io::Error::other(REPLACED)) } else { written }
        })
        .await
    }

    fn writer_fence(&self) -> io::Result<Arc<WriterFence>> {
        let mut current = self.writer_fence.lock();
        match current.clone().filter(|fence| !fence.is_revoked()) {
            Some(fence) => Ok(fence),
            None => Ok(current.insert(Arc::new(WriterFence::new(&self.root.join(SCRATCH))?)).clone()),
        }
    }

    fn revoke_fences(&self) -> io::Result<()> {
        for entry in fs::read_dir(self.root.join(SCRATCH))? {
            if let Some(fence) = Some(entry?).filter(WriterFence::is_one) {
                if_found(fs::remove_dir_all(fence.path()))?;
            }
        }
        // A mark is raised through an open file, which no fence stops, and a restore may have left that file in place.
        for path in [SEQUENCE, TIME, WITNESSED, PURGED].map(|key| self.root.join(key)) {
            if let Some(mark) = if_found(File::open(&path))? {
                self.replace_by_copy(&mark, &path)?;
            }
        }
        Ok(())
    }

    fn read_one(&self, read: Read) -> io::Result<Vec<Pair>> {
        let pairs = |keys: Vec<String>| keys.into_iter().filter_map(|key| self.get(key).transpose());
        let bare = |key| Pair { key, value: Bytes::new() };
        match read {
            Read::Get(key) => pairs(vec![key]).collect(),
            Read::Mark(key) => Ok(self.mark(key)?.into_iter().collect()),
            Read::Has(key) => Ok(self.get(key)?.map(|pair| bare(pair.key)).into_iter().collect()),
            Read::Keys(prefix) => Ok(self.keys(&prefix)?.into_iter().map(bare).collect()),
            Read::KeyRange { prefix, from, limit } => {
                Ok(self.keys(&prefix)?.into_iter().filter(|key| *key >= from).take(limit).map(bare).collect())
            }
            Read::Range { prefix, from, limit } => {
                let mut keys = self.keys(&prefix)?;
                keys.retain(|key| *key >= from);
                pairs(keys).take(limit).collect()
            }
            Read::Sequence { prefix, from } => {
                (from..).map_while(|number| self.get(numbered(&prefix, number)).transpose()).collect()
            }
        }
    }

    fn get(&self, key: String) -> io::Result<Option<Pair>> {
        let path = self.root.join(&key);
        let Some(mut file) = if_found(File::open(&path))? else { return Ok(None) };
        // A creator keeps its scratch name until the real one is durable. Until then a reader must see to that
        // itself, or it could show a page that a power cut takes back.
        if file.metadata()?.nlink() > 1 {
            sync_parent(&path)?;
        }
        let mut value = Vec::new();
        file.read_to_end(&mut value)?;
        Ok(Some(Pair { key, value: value.into() }))
    }

    fn keys(&self, prefix: &str) -> io::Result<Vec<String>> {
        let (table, start) = prefix.split_once('/').unwrap_or((prefix, ""));
        // Hidden files are those of file managers, editors and backups.
        let is_wanted = |name: &&str| name.starts_with(start) && !name.starts_with('.');
        let mut keys = Vec::new();
        for entry in if_found(fs::read_dir(self.root.join(table)))?.into_iter().flatten() {
            if let Some(name) = entry?.file_name().to_str().filter(is_wanted) {
                keys.push(format!("{table}/{name}"));
            }
        }
        keys.sort_unstable();
        keys.dedup();
        Ok(keys)
    }

    fn create_fenced(&self, create: Create) -> io::Result<Created> {
        let path = self.root.join(&create.key);
        if create.vetoes.iter().any(|veto| self.root.join(veto).exists()) && !path.exists() {
            return Err(io::Error::other(super::VETOED));
        }
        let holds_value =
            self.link(&path, &create.value)? || self.get(create.key)?.is_some_and(|pair| pair.value == create.value);
        // Only a check that comes after the link counts, because a process can freeze between any two calls.
        if let Some(fence) = create.fence
            && self.get(fence)?.is_some()
        {
            if holds_value {
                if_found(fs::remove_file(&path))?;
            }
            return Ok(Created::No);
        }
        if let Some(condition) = create.condition
            && !condition.holds(&self.read_one(condition.read())?)
        {
            return Ok(Created::Unmet);
        }
        if !holds_value {
            return Ok(Created::No);
        }
        create.then.into_iter().try_for_each(|write| self.write_one(write))?;
        Ok(Created::Yes)
    }

    /// Returns false if the name is taken.
    fn link(&self, path: &Path, value: &[u8]) -> io::Result<bool> {
        let (scratch, file) = self.scratch(value)?;
        file.sync_data()?;
        let linked = match self.in_table(path, || fs::hard_link(&scratch, path)) {
            Ok(()) => sync_parent(path).map(|()| true)?,
            Err(error) if error.kind() == ErrorKind::AlreadyExists => false,
            Err(error) => return Err(error),
        };
        if_found(fs::remove_file(scratch))?;
        Ok(linked)
    }

    fn write_one(&self, write: Write) -> io::Result<()> {
        let remove = |key: String| if_found(fs::remove_file(self.root.join(key))).map(drop);
        match write {
            Write::Put(key, value) => {
                let (path, (scratch, file)) = (self.root.join(key), self.scratch(&value)?);
                file.sync_data()?;
                self.in_table(&path, || fs::rename(&scratch, &path))?;
                sync_parent(&path)
            }
            Write::Hint(key, value) => {
                let (path, (scratch, _locked)) = (self.root.join(key), self.scratch(&value)?);
                self.in_table(&path, || fs::rename(&scratch, &path))
            }
            Write::RaiseIfSet(key, _) if !self.root.join(&key).exists() => Ok(()),
            Write::Raise(key, mark) | Write::RaiseIfSet(key, mark) => self.raise(&self.root.join(key), mark),
            Write::DeleteMark(key, most) => self.delete_mark(&self.root.join(key), most),
            Write::Delete(key) => remove(key),
            Write::DeletePrefix(prefix) => self.keys(&prefix)?.into_iter().try_for_each(remove),
        }
    }

    /// A mark is the offset of the last byte of a sparse file. A write can lengthen a file but never shorten it.
    fn raise(&self, path: &Path, mark: u64) -> io::Result<()> {
        let deadline = Instant::now() + LONGEST_WAIT_FOR_COPY;
        loop {
            let open = || File::options().read(true).write(true).create(true).truncate(false).open(path);
            let file = self.in_table(path, open)?;
            // A backup by hard links would otherwise rise with the ledger, and not be seen to be behind.
            if file.metadata()?.nlink() > 1 {
                if is_granted(file.try_lock()) && is_at(&file, path)? {
                    self.replace_by_copy(&file, path)?;
                    continue;
                }
            } else if is_granted(file.try_lock_shared()) && is_at(&file, path)? {
                file.write_all_at(&[0], mark)?;
                let _ = file.unlock();
                file.sync_data()?;
                return sync_parent(path);
            }
            if Instant::now() > deadline {
                return Err(io::Error::new(ErrorKind::TimedOut, "another process is copying a mark"));
            }
            drop(file);
            std::thread::sleep(Duration::from_millis(2));
        }
    }

    /// One that is being raised is left alone.
    fn delete_mark(&self, path: &Path, most: u64) -> io::Result<()> {
        let Some(file) = if_found(File::open(path))? else { return Ok(()) };
        if is_granted(file.try_lock()) && is_at(&file, path)? && file.metadata()?.len() <= most + 1 {
            fs::remove_file(path)?;
        }
        Ok(())
    }

    /// Nobody raises the mark while `file` is locked, or its copy before that is durable.
    fn replace_by_copy(&self, file: &File, path: &Path) -> io::Result<()> {
        let (scratch, copy) = self.scratch(b"")?;
        copy.set_len(file.metadata()?.len())?;
        copy.sync_data()?;
        fs::rename(scratch, path)?;
        sync_parent(path)
    }

    fn mark(&self, key: String) -> io::Result<Option<Pair>> {
        let Some(file) = if_found(File::open(self.root.join(&key)))? else { return Ok(None) };
        let mark = file.metadata()?.len().checked_sub(1);
        file.sync_data()?;
        Ok(mark.map(|mark| Pair { key, value: Bytes::copy_from_slice(&mark.to_be_bytes()) }))
    }

    /// The file is spared for as long as it is kept open.
    fn scratch(&self, value: &[u8]) -> io::Result<(PathBuf, File)> {
        let path = self.root.join(SCRATCH).join(format!("{SCRATCH_PREFIX}{:032x}", rand::random::<u128>()));
        let mut file = File::create_new(&path)?;
        // On a file system without locks, only its youth protects it.
        let _ = file.try_lock();
        file.write_all(value)?;
        Ok((path, file))
    }

    /// Runs `operation`, making the table's folder first if it turns out to be missing.
    fn in_table<T>(&self, path: &Path, operation: impl Fn() -> io::Result<T>) -> io::Result<T> {
        if let Some(done) = if_found(operation())? {
            return Ok(done);
        }
        let table = path.parent().ok_or(ErrorKind::InvalidInput)?;
        // Making its parents too would bring a revoked fence back.
        fs::create_dir(table).or_else(|error| if table.is_dir() { Ok(()) } else { Err(error) })?;
        sync_parent(table)?;
        operation()
    }

    fn remove_old_scratch(&self) -> io::Result<()> {
        // Ages go by the clock that dates the files, which need not agree with this process's.
        let (probe, file) = self.scratch(b"")?;
        let now = file.metadata()?.modified()?;
        if_found(fs::remove_file(probe))?;
        for entry in fs::read_dir(self.root.join(SCRATCH))? {
            let entry = entry?;
            let is_fence = WriterFence::is_one(&entry);
            if !is_fence && !entry.file_name().as_encoded_bytes().starts_with(SCRATCH_PREFIX.as_bytes()) {
                continue;
            }
            let Some(file) = if_found(File::open(entry.path()))? else { continue };
            let is_old = now.duration_since(file.metadata()?.modified()?).is_ok_and(|age| age > SCRATCH_LIFETIME);
            if !is_old || matches!(file.try_lock_shared(), Err(TryLockError::WouldBlock)) {
                continue;
            }
            if is_fence {
                if_found(fs::remove_dir_all(entry.path()))?;
                continue;
            }
            // It has a real name too, and once this one is gone no reader will make that durable.
            if file.metadata()?.nlink() > 1 {
                self.sync_tables()?;
            }
            if_found(fs::remove_file(entry.path()))?;
        }
        Ok(())
    }

    fn sync_tables(&self) -> io::Result<()> {
        // What cannot be opened is no table.
        let entries = fs::read_dir(&self.root)?.collect::<io::Result<Vec<_>>>()?;
        let folders = entries.iter().map(|entry| entry.path()).filter(|path| path.is_dir());
        folders.filter_map(|path| File::open(path).ok()).try_for_each(|table| table.sync_all())
    }
}

/// On a file system without locks, any is.
fn is_granted(lock: Result<(), TryLockError>) -> bool {
    !matches!(lock, Err(TryLockError::WouldBlock))
}

fn is_at(file: &File, path: &Path) -> io::Result<bool> {
    let inode = file.metadata()?.ino();
    Ok(if_found(fs::metadata(path))?.is_some_and(|named| named.ino() == inode))
}

fn sync_parent(path: &Path) -> io::Result<()> {
    File::open(path.parent().ok_or(ErrorKind::InvalidInput)?)?.sync_all()
}

fn if_found<T>(result: io::Result<T>) -> io::Result<Option<T>> {
    match result {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
        other => other.map(Some),
    }
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
    use std::time::SystemTime;

    use super::*;

    #[test]
    fn a_mark_never_falls_and_its_links_stay_behind_while_several_raise_it() {
        let root = tempfile::tempdir().unwrap();
        let (folder, path) = (Folder::open(root.path().into()).unwrap(), root.path().join("t/mark"));
        let (length, next) = (|path: &Path| fs::metadata(path).unwrap().len(), AtomicU64::new(1));
        folder.raise(&path, 0).unwrap();
        for round in 0..20 {
            let (backup, before) = (root.path().join(format!("backup-{round}")), length(&path));
            fs::hard_link(&path, &backup).unwrap();
            let raise = || {
                let mark = next.fetch_add(1, Relaxed);
                while folder.raise(&path, mark).is_err() {}
                assert!(length(&path) > mark);
            };
            std::thread::scope(|scope| (0..4).for_each(|_| _ = scope.spawn(raise)));
            assert_eq!((length(&backup), length(&path)), (before, next.load(Relaxed)));
        }
    }

    #[tokio::test]
    async fn a_writer_that_freezes_after_its_guard_changes_nothing_in_an_adopted_ledger() {
        let put = |key: &str, value: &'static str| Write::Put(key.into(), value.into());
        let late = [put("t/key", "late"), put("new/key", "late"), Write::Delete("t/key".into())];
        for late in late.into_iter().chain([Write::Raise("t/mark".into(), 7)]).map(Some).chain([None]) {
            let root = tempfile::tempdir().unwrap();
            let [sleeper, adopter] = [(); 2].map(|()| Folder::open(root.path().into()).unwrap());
            adopter.write(vec![put("cluster/identity", "old"), put("t/key", "kept")]).await.unwrap();
            sleeper.guard_writes(Pair { key: "cluster/identity".into(), value: "old".into() });

            let (woken, other) = (sleeper.clone(), adopter.clone());
            let outcome = sleeper.guarded(move |sleeper| {
                other.write_one(put("cluster/identity", "new")).unwrap();
                other.revoke_fences().unwrap();
                // Another of its threads wakes first.
                woken.writer_fence().unwrap();
                match late {
                    Some(write) => sleeper.write_one(write),
                    None => sleeper.create_fenced(Create { key: "t/manifest".into(), ..Create::default() }).map(drop),
                }
            });

            assert!(outcome.await.is_err());
            let found = adopter.read(vec![Read::all("t/"), Read::all("new/")]).await.unwrap();
            assert_eq!(found.concat(), [Pair { key: "t/key".into(), value: "kept".into() }]);
        }
    }

    #[test]
    fn a_fence_goes_after_its_writer_and_not_before() {
        let root = tempfile::tempdir().unwrap();
        let folder = Folder::open(root.path().into()).unwrap();
        let (fence, scratch) = (WriterFence::new(&root.path().join(SCRATCH)).unwrap(), root.path().join(SCRATCH));
        let directory = fs::read_dir(&scratch).unwrap().next().unwrap().unwrap().path();
        File::open(directory).unwrap().set_modified(SystemTime::UNIX_EPOCH).unwrap();
        folder.remove_old_scratch().unwrap();
        assert!(!fence.is_revoked());

        drop(fence);
        folder.remove_old_scratch().unwrap();
        assert_eq!(fs::read_dir(scratch).unwrap().count(), 0);
    }

    #[test]
    fn only_scratch_files_of_its_own_are_removed() {
        let root = tempfile::tempdir().unwrap();
        let folder = Folder::open(root.path().into()).unwrap();
        let (ours, theirs) = (folder.scratch(b"").unwrap().0, root.path().join(SCRATCH).join("ab".repeat(16)));
        [&ours, &theirs]
            .map(File::create)
            .into_iter()
            .try_for_each(|it| it?.set_modified(SystemTime::UNIX_EPOCH))
            .unwrap();
        folder.remove_old_scratch().unwrap();
        assert_eq!((ours.exists(), theirs.exists()), (false, true));
    }

    #[test]
    fn a_scratch_file_goes_soon_after_its_writer_and_not_before() {
        let root = tempfile::tempdir().unwrap();
        let folder = Folder::open(root.path().into()).unwrap();
        let (young, (path, writer)) = (folder.scratch(b"").unwrap().0, folder.scratch(b"value").unwrap());
        folder.in_table(&root.path().join("t/key"), || fs::hard_link(&path, root.path().join("t/key"))).unwrap();
        writer.set_modified(SystemTime::now() - Duration::from_secs(30)).unwrap();
        folder.remove_old_scratch().unwrap();
        assert!(path.exists() && young.exists());

        writer.unlock().unwrap();
        folder.remove_old_scratch().unwrap();
        assert!(!path.exists());
        assert_eq!(folder.get("t/key".into()).unwrap().unwrap().value, "value");
    }
}
