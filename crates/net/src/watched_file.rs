//! A file of settings that takes effect without a restart.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use tokio::sync::watch;
use writers::Writers;

use crate::SetupError;

const REREAD_EVERY: Duration = Duration::from_secs(1);
const WARN_EVERY_READS: u64 = 10;

/// By the flag of each file that this process watches: since when it has differed from what is in force.
static UNAPPLIED_SINCE: Mutex<BTreeMap<&str, Option<Instant>>> = Mutex::new(BTreeMap::new());

/// The flag of each watched file, and for how long that has been wrong, missing, or changed and still open for writing.
/// It stays near zero if only what the change grants is not in force.
pub fn unapplied_changes() -> Vec<(&'static str, Option<Duration>)> {
    UNAPPLIED_SINCE.lock().iter().map(|(flag, since)| (*flag, since.map(|since| since.elapsed()))).collect()
}

/// Whether the file has been changed by somebody who has not closed it since.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[cfg_attr(not(target_os = "linux"), expect(dead_code))]
enum Writing {
    Done,
    UnderWay,
    /// An edit was finished, and the file was changed again before that could be applied. Linux reports `touch -m` as a
    /// write, so this may be the next writer or only a new time, after which no closing will come.
    InDoubt,
}

/// What the file says, from now on. One that has become wrong or has gone leaves things as they were, and shows in
/// [`unapplied_changes`].
///
/// Half of a rule may allow more than all of it. So a change counts once its writer has closed the file, and it has
/// been read twice.
pub fn watch_file<T: Send + Sync + 'static>(
    flag: &'static str,
    path: &Path,
    parse: fn(&str) -> Result<T, String>,
) -> Result<watch::Receiver<T>, SetupError> {
    watch_rights(flag, path, parse, |_, _| None)
}

/// Like [`watch_file`]. While it cannot be told whether a new text is whole, the `intersection` of the old and the new is
/// in force, which allows only what both do. So an edit revokes at once, and half a text grants nothing.
pub fn watch_rights<T: Send + Sync + 'static>(
    flag: &'static str,
    path: &Path,
    parse: fn(&str) -> Result<T, String>,
    intersection: fn(T, T) -> Option<T>,
) -> Result<watch::Receiver<T>, SetupError> {
    let mut writers = Writers::of(flag, path);
    let text = read(path).map_err(|reason| SetupError::file(flag, path, reason))?;
    let (current, watched) = watch::channel(parse(&text).map_err(|reason| SetupError::file(flag, path, reason))?);
    let path = PathBuf::from(path);
    UNAPPLIED_SINCE.lock().insert(flag, None);
    tokio::spawn(async move {
        let (mut is_wrong, mut since) = (false, None::<Instant>);
        let (mut settled, mut latest, mut waited) = (Ok(text.clone()), Ok(text.clone()), 0);
        // The last whole text that was right, and the one that it is intersected with.
        let (mut applied, mut doubtful) = (text, None);
        while !current.is_closed() {
            tokio::time::sleep(REREAD_EVERY).await;
            let path = path.clone();
            let Ok(now) = tokio::task::spawn_blocking(move || read(&path)).await else { return };
            if now == settled && doubtful.is_none() {
                writers.forget_edits();
            }
            let writing = writers.look();
            let (is_open, is_new) = (writing != Writing::Done, now == latest && (now != settled || doubtful.is_some()));
            waited = if is_open && is_new { waited + 1 } else { 0 };
            if waited % WARN_EVERY_READS == WARN_EVERY_READS - 1 {
                tracing::warn!(
                    "{flag} has changed, but seems to be open for writing; close it, or replace it by renaming"
                );
            }
            if !is_open && is_new {
                let parsed = now.clone().and_then(|text| parse(&text));
                is_wrong = parsed.is_err();
                match parsed {
                    Ok(value) => {
                        current.send_replace(value);
                        applied = now.clone().unwrap_or_default();
                        tracing::info!("{flag} was read again");
                    }
                    Err(error) => tracing::warn!(%error, "{flag} is ignored until it is mended"),
                }
                (settled, doubtful) = (now.clone(), None);
            }
            let both = |text: &String| intersection(parse(&applied).ok()?, parse(text).ok()?);
            if writing == Writing::InDoubt
                && is_new
                && doubtful.as_ref() != Some(&now)
                && let Some(value) = now.as_ref().ok().and_then(both)
            {
                current.send_replace(value);
                tracing::warn!(
                    "{flag} may be half written, so only what both its old and its new text allow is allowed"
                );
                doubtful = Some(now.clone());
            }
            since = match doubtful.as_ref() == Some(&now) {
                true => Some(Instant::now()),
                false => (is_wrong || is_open && now != settled).then(|| since.unwrap_or_else(Instant::now)),
            };
            UNAPPLIED_SINCE.lock().insert(flag, since);
            latest = now;
        }
    });
    Ok(watched)
}

fn read(path: &Path) -> Result<String, String> {
    std::fs::read_to_string(path).map_err(|error| error.to_string())
}

#[cfg(target_os = "linux")]
mod writers {
    use std::path::{Path, PathBuf};

    use nix::sys::inotify::{AddWatchFlags as Event, InitFlags, Inotify, WatchDescriptor};

    use super::Writing;

    pub struct Writers {
        path: PathBuf,
        events: Option<Inotify>,
        watch: Option<WatchDescriptor>,
        is_open: bool,
        /// Whether an edit has been finished that may not be in force.
        is_edited: bool,
    }

    impl Writers {
        pub fn of(flag: &str, path: &Path) -> Self {
            let events = Inotify::init(InitFlags::IN_NONBLOCK | InitFlags::IN_CLOEXEC).inspect_err(|error| {
                tracing::warn!(%error, "cannot tell whether {flag} is being written; replace it by renaming");
            });
            let mut writers =
                Self { path: path.into(), events: events.ok(), watch: None, is_open: false, is_edited: false };
            writers.look();
            writers.forget_edits();
            writers
        }

        /// Those that earlier looks have found.
        pub fn forget_edits(&mut self) {
            self.is_edited = false;
        }

        pub(super) fn look(&mut self) -> Writing {
            let (Some(events), Ok(file)) = (&self.events, self.path.canonicalize()) else { return Writing::Done };
            // The folder tells of a file that is made anew, and the file of writes by way of another mount.
            let kinds = Event::IN_MODIFY | Event::IN_CLOSE_WRITE | Event::IN_MOVED_TO;
            let [of_file, of_folder] = [Some(&*file), file.parent()].map(|it| events.add_watch(it?, kinds).ok());
            if std::mem::replace(&mut self.watch, of_file) != of_file {
                // Whoever had the file before this one open no longer matters.
                self.is_open = false;
            }
            for event in std::iter::from_fn(|| events.read_events().ok()).flatten() {
                let is_named = Some(event.wd) == of_folder && event.name.as_deref() == file.file_name();
                if is_named || Some(event.wd) == of_file || event.mask.contains(Event::IN_Q_OVERFLOW) {
                    self.is_open = event.mask.contains(Event::IN_MODIFY);
                    self.is_edited |= event.mask.intersects(Event::IN_CLOSE_WRITE | Event::IN_MOVED_TO);
                }
            }
            match (self.is_open, self.is_edited) {
                (false, _) => Writing::Done,
                (true, false) => Writing::UnderWay,
                (true, true) => Writing::InDoubt,
            }
        }
    }
}

#[cfg(not(target_os = "linux"))]
mod writers {
    pub struct Writers;

    impl Writers {
        pub fn of(_: &str, _: &std::path::Path) -> Self {
            Self
        }

        pub fn forget_edits(&mut self) {}

        pub(super) fn look(&mut self) -> super::Writing {
            super::Writing::Done
        }
    }
}

#[cfg(all(test, target_os = "linux"))]
#[tokio::test]
async fn a_file_counts_only_once_its_writer_has_closed_it() {
    use std::io::Write;

    let dir = tempfile::tempdir().unwrap();
    let path = dir.path().join("rules");
    std::fs::write(&path, "old").unwrap();
    let mut watched = watch_rights("--access", &path, |text| Ok(text.to_owned()), |_, new| Some(new)).unwrap();
    let mut file = std::fs::File::create(&path).unwrap();
    write!(file, "half").unwrap();
    assert!(tokio::time::timeout(4 * REREAD_EVERY, watched.changed()).await.is_err());
    write!(file, " and half").unwrap();
    drop(file);
    watched.changed().await.unwrap();
    assert_eq!(*watched.borrow(), "half and half");
}

#[cfg(all(test, target_os = "linux"))]
#[tokio::test]
async fn a_text_that_may_be_half_written_counts_only_together_with_the_old_one() {
    use std::io::Write;

    let dir = tempfile::tempdir().unwrap();
    let path = dir.path().join("rules");
    std::fs::write(&path, "old").unwrap();
    let both = |old, new| Some(format!("{old} and {new}"));
    let mut watched = watch_rights("--users", &path, |text| Ok(text.to_owned()), both).unwrap();
    std::fs::write(&path, "next").unwrap();
    let mut file = std::fs::File::create(&path).unwrap();
    write!(file, "o").unwrap();
    watched.changed().await.unwrap();
    assert_eq!(*watched.borrow(), "old and o");
    write!(file, "ld").unwrap();
    drop(file);
    watched.changed().await.unwrap();
    assert_eq!(*watched.borrow(), "old");
}

#[cfg(all(test, target_os = "linux"))]
#[test]
fn neither_the_folders_time_nor_a_file_that_was_replaced_is_taken_for_a_writer() {
    use std::fs::{self, File};
    use std::io::Write;

    let dir = tempfile::tempdir().unwrap();
    let [path, link, next] = ["rules", "link", "next"].map(|name| dir.path().join(name));
    fs::write(&path, "old").and_then(|()| std::os::unix::fs::symlink(&path, &link)).unwrap();
    let mut writers = Writers::of("--access", &link);

    // As `tar` does last.
    File::open(dir.path()).unwrap().set_modified(std::time::UNIX_EPOCH).unwrap();
    assert_eq!(writers.look(), Writing::Done);

    let mut old = File::create(&path).unwrap();
    assert_eq!(writers.look(), Writing::UnderWay);
    fs::write(&next, "new").and_then(|()| fs::remove_file(&link)).and_then(|()| fs::rename(&next, &link)).unwrap();
    write!(old, "late").unwrap();
    assert_eq!(writers.look(), Writing::Done);
}
