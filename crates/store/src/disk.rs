//! Lists and opens the files of tables on a disk, which others write.
//!
//! The library's store is made for its own files. It hides names such as `batch#2`, empty folders and broken links, and
//! its ETag stays the same when a file is rewritten and given its old time, as by `cp -p`.

use std::fs::{self, File, Metadata};
use std::io::{self, ErrorKind};
use std::os::unix::fs::MetadataExt;
use std::path::PathBuf;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use holdfast_interrupt::Charge;
use object_store::path::Path;
use object_store::{Error, GetOptions, GetResult, GetResultPayload, ListResult, ObjectMeta, Result};

use crate::counted::{count_get, count_list};

/// What is directly in the folder. One that is missing is empty, as a prefix is. A link to nothing has no ETag.
pub async fn children(folder: Path) -> Result<ListResult> {
    count_list(blocking(move || of_one_version(&folder, list))).await
}

/// The folders directly in the folder. Unlike `children`, it passes over what no path can name, and links that loop.
pub async fn folders(folder: Path) -> Result<Vec<Path>> {
    count_list(blocking(move || of_one_version(&folder, list_folders))).await
}

/// Every file below the folder. An empty folder is there as a bucket has it: as an empty object.
pub async fn contents(folder: Path) -> Result<Vec<ObjectMeta>> {
    count_list(blocking(move || Ok(walk(&folder, 0, &mut list)?.unwrap_or_default()))).await
}

/// `None` if the folder is empty.
fn walk(
    folder: &Path,
    depth: usize,
    list: &mut dyn FnMut(&Path) -> Result<ListResult>,
) -> Result<Option<Vec<ObjectMeta>>> {
    const DEEPEST: usize = 100;
    if depth > DEEPEST {
        return Err(failure(folder, io::Error::other("its folders are nested too deeply")));
    }
    of_one_version(folder, |folder| {
        let ListResult { mut objects, common_prefixes: folders, .. } = list(folder)?;
        for location in folders {
            let (last_modified, e_tag, version) = Default::default();
            let within = walk(&location, depth + 1, list)?;
            objects.extend(
                within.unwrap_or_else(|| vec![ObjectMeta { location, size: 0, last_modified, e_tag, version }]),
            );
        }
        Ok(Some(objects).filter(|objects| !objects.is_empty()))
    })
}

/// Which folder a name leads to: as a link, and when that is followed.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct FolderVersion {
    inodes: [Option<(u64, u64)>; 2],
    /// So that one which is moved away and back differs. A `chmod` or a new entry may change these too.
    renamed_at: [Option<(i64, i64)>; 2],
}

impl FolderVersion {
    pub async fn of_each(folders: Vec<Path>) -> Result<Vec<Self>> {
        blocking(move || Ok(folders.iter().map(Self::of).collect())).await
    }

    fn of(folder: &Path) -> Self {
        // A rename changes only the first of these times, and a new entry both.
        let renamed_at = |it: &Metadata| {
            let times = [(it.ctime(), it.ctime_nsec()), (it.mtime(), it.mtime_nsec())];
            (it.is_symlink() || times[0] != times[1]).then_some(times[0])
        };
        let path = on_disk(folder);
        let found = [path.symlink_metadata().ok(), path.metadata().ok()];
        Self {
            inodes: found.each_ref().map(|it| it.as_ref().map(|it| (it.dev(), it.ino()))),
            renamed_at: found.each_ref().map(|it| it.as_ref().and_then(renamed_at)),
        }
    }

    pub fn exists(&self) -> bool {
        self.inodes[1].is_some()
    }

    pub fn is_same_folder(&self, other: &Self) -> bool {
        self.inodes[1] == other.inodes[1]
    }
}

/// Looks again if another folder has taken this one's name meanwhile, as when a table is published by a rename.
fn of_one_version<T>(folder: &Path, mut look: impl FnMut(&Path) -> Result<T>) -> Result<T> {
    const LOOKS: usize = 8;
    for _ in 0..LOOKS {
        let (before, found) = (FolderVersion::of(folder), look(folder));
        if FolderVersion::of(folder) == before {
            return found;
        }
    }
    Err(failure(folder, io::Error::other("it is replaced faster than it can be listed")))
}

pub async fn get(location: Path, options: GetOptions) -> Result<GetResult> {
    let open = move || {
        let (path, failed) = (on_disk(&location), |error| failure(&location, error));
        // Opening a pipe would wait for a writer.
        if !fs::metadata(&path).map_err(failed)?.is_file() {
            return Err(failed(ErrorKind::NotFound.into()));
        }
        let file = File::open(&path).map_err(failed)?;
        let found = file.metadata().map_err(failed)?;
        if options.range.is_some() {
            outwait_tick(&found);
        }
        let mut meta = describe(location.clone(), &found)?;
        // The ETag is given in the form in which it was asked for.
        meta.e_tag = options.if_match.clone().filter(|asked| has_e_tag(&found, asked)).or(meta.e_tag);
        options.check_preconditions(&meta)?;
        let range = options.range.map_or(Ok(0..meta.size), |range| range.as_range(meta.size));
        let range = range.map_err(|error| failed(io::Error::other(error)))?;
        let (attributes, extensions) = Default::default();
        Ok(GetResult { payload: GetResultPayload::File(file, path), meta, range, attributes, extensions })
    };
    count_get(true, blocking(open)).await
}

/// It has the time of the inode's last change, which no program can set.
fn e_tag(file: &Metadata) -> String {
    let (inode, size) = (file.ino(), file.size());
    format!(
        "\"{inode:x}-{size:x}-{:x}.{:x}-{:x}.{:x}\"",
        file.mtime(),
        file.mtime_nsec(),
        file.ctime(),
        file.ctime_nsec()
    )
}

/// When the inode of the file with this ETag was last changed.
pub fn changed_at(e_tag: &str) -> Option<SystemTime> {
    let (seconds, nanoseconds) = e_tag.trim_matches('"').rsplit_once('-')?.1.split_once('.')?;
    Some(UNIX_EPOCH + Duration::new(u64::from_str_radix(seconds, 16).ok()?, u32::from_str_radix(nanoseconds, 16).ok()?))
}

/// Whether the file is known to have another ETag by now.
pub async fn has_changed(location: Path, e_tag: String) -> bool {
    let look = move || Ok(fs::metadata(on_disk(&location)).is_ok_and(|file| !has_e_tag(&file, &e_tag)));
    blocking(look).await.unwrap_or(false)
}

/// The form of an ETag that outlasts a `chmod` or a new hard link, for a file that nobody may rewrite.
pub fn lasting(e_tag: &str) -> String {
    e_tag.rsplit_once('-').map_or_else(|| e_tag.to_owned(), |(start, _)| format!("{start}\""))
}

/// In either form.
pub fn has_e_tag(file: &Metadata, wanted: &str) -> bool {
    let own = e_tag(file);
    own == wanted || lasting(&own) == wanted
}

/// Two writes within one tick of the kernel's clock leave the same times. Bytes that are cached under an ETag must be
/// read after the last write that could have it.
fn outwait_tick(file: &Metadata) {
    const LONGEST_TICK: Duration = Duration::from_millis(10);
    let changed = UNIX_EPOCH + Duration::new(file.ctime().max(0) as u64, file.ctime_nsec() as u32);
    if let Some(left) = changed.elapsed().ok().and_then(|age| (2 * LONGEST_TICK).checked_sub(age)) {
        std::thread::sleep(left);
    }
}

/// Whether it has such a name as the library gives to a file that it is still writing.
pub fn may_be_unfinished(file: &Path) -> bool {
    let number = file.filename().and_then(|name| name.split_once('#')).map_or("", |(_, number)| number);
    !number.is_empty() && number.bytes().all(|byte| byte.is_ascii_digit())
}

fn list(folder: &Path) -> Result<ListResult> {
    let mut listing = ListResult { objects: Vec::new(), common_prefixes: Vec::new(), extensions: Default::default() };
    let entries = match fs::read_dir(on_disk(folder)) {
        Err(error) if is_missing(&error) => return Ok(listing),
        entries => entries.map_err(|error| failure(folder, error))?,
    };
    for entry in entries {
        let path = entry.map_err(|error| failure(folder, error))?.path();
        let not_text = || failure(folder, io::Error::other(format!("{} is not named in UTF-8", path.display())));
        let location = Path::parse(path.to_str().ok_or_else(not_text)?)?;
        match fs::metadata(&path).or_else(|error| if is_missing(&error) { path.symlink_metadata() } else { Err(error) })
        {
            Ok(found) if found.is_dir() => listing.common_prefixes.push(location),
            Ok(found) if found.is_file() => listing.objects.push(describe(location, &found)?),
            Ok(link) if link.is_symlink() => {
                listing.objects.push(ObjectMeta { e_tag: None, ..describe(location, &link)? })
            }
            Err(error) if !is_missing(&error) => return Err(failure(&location, error)),
            _ => {}
        }
    }
    listing.common_prefixes.sort();
    Ok(listing)
}

fn list_folders(folder: &Path) -> Result<Vec<Path>> {
    /// `ELOOP`, for which `ErrorKind` has no stable name.
    const LINKS_LOOP: i32 = if cfg!(target_os = "linux") { 40 } else { 62 };
    let mut folders = Vec::new();
    let entries = match fs::read_dir(on_disk(folder)) {
        Err(error) if is_missing(&error) => return Ok(folders),
        entries => entries.map_err(|error| failure(folder, error))?,
    };
    for entry in entries {
        let path = entry.map_err(|error| failure(folder, error))?.path();
        let Some(location) = path.to_str().and_then(|it| Path::parse(it).ok()) else { continue };
        match fs::metadata(&path) {
            Ok(found) => folders.extend(found.is_dir().then_some(location)),
            Err(error) if is_missing(&error) || error.raw_os_error() == Some(LINKS_LOOP) => {}
            Err(error) => return Err(failure(&location, error)),
        }
    }
    folders.sort();
    Ok(folders)
}

fn describe(location: Path, file: &Metadata) -> Result<ObjectMeta> {
    let last_modified = file.modified().map_err(|error| failure(&location, error))?.into();
    Ok(ObjectMeta { location, last_modified, size: file.size(), e_tag: Some(e_tag(file)), version: None })
}

fn on_disk(path: &Path) -> PathBuf {
    format!("/{path}").into()
}

fn is_missing(error: &io::Error) -> bool {
    matches!(error.kind(), ErrorKind::NotFound | ErrorKind::NotADirectory)
}

fn failure(path: &Path, error: io::Error) -> Error {
    match is_missing(&error) {
        true => Error::NotFound { path: format!("/{path}"), source: error.into() },
        false => Error::Generic { store: "disk", source: format!("/{path}: {error}").into() },
    }
}

/// While a query is planned, the work counts against its memory, and stops with it.
pub async fn blocking<T: Send + 'static>(work: impl FnOnce() -> Result<T> + Send + 'static) -> Result<T> {
    let charge = Charge::here();
    tokio::task::spawn_blocking(move || charge.run(work)).await?.unwrap_or_else(|_| {
        // Others who wait for the same work must not get an error that is one plan's.
        holdfast_interrupt::check();
        Err(Error::Generic { store: "disk", source: "planning was stopped".into() })
    })
}

#[test]
fn a_folder_that_is_swapped_while_it_is_listed_is_listed_again() {
    let root = tempfile::tempdir().unwrap();
    let at = |name: &str| root.path().join(name);
    for name in ["a/old", "b/new", "c/newest"] {
        fs::create_dir_all(at(name)).unwrap();
    }
    std::os::unix::fs::symlink(at("a"), at("table")).unwrap();
    std::os::unix::fs::symlink(at("b"), at("link")).unwrap();
    let mut swaps = [&[("link", "table")][..], &[("table", "gone"), ("c", "table")]].into_iter();

    let listed = of_one_version(&Path::parse(at("table").to_str().unwrap()).unwrap(), |folder| {
        let listed = list(folder);
        swaps.next().unwrap_or_default().iter().for_each(|(from, to)| fs::rename(at(from), at(to)).unwrap());
        listed
    });
    assert_eq!(listed.unwrap().common_prefixes[0].filename(), Some("newest"));
}

#[test]
fn a_partition_that_is_swapped_while_it_is_walked_is_walked_again() {
    let root = tempfile::tempdir().unwrap();
    let at = |name: &str| root.path().join(name);
    for name in ["table/day/1/old", "table/day/2/old", "next/1/new", "next/2/new"] {
        fs::create_dir_all(at(name)).unwrap();
    }
    let mut swapping = |folder: &Path| {
        let listed = list(folder);
        if folder.filename() == Some("1") && at("next").exists() {
            fs::rename(at("table/day"), at("gone")).and_then(|()| fs::rename(at("next"), at("table/day"))).unwrap();
        }
        listed
    };

    let found = walk(&Path::parse(at("table").to_str().unwrap()).unwrap(), 0, &mut swapping).unwrap().unwrap();
    assert_eq!(Vec::from_iter(found.iter().filter_map(|it| it.location.filename())), ["new", "new"]);
}
