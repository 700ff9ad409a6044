//! Tells whether a disk has been unmounted in the middle of some work, even if it is back.

use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::os::fd::AsRawFd;
use std::os::unix::fs::MetadataExt;
use std::path::Path;

/// An open file or folder. It keeps its disk from being unmounted, other than lazily or by force.
pub struct Held {
    _file: File,
    device: u64,
    inode: u64,
    /// Linux's line for it. A disk that is mounted again while the file is open gets another.
    mount: Option<String>,
}

impl Held {
    /// `None` if there is no such thing.
    pub fn open(path: impl AsRef<Path>) -> io::Result<Option<Self>> {
        let file = match File::open(path) {
            Err(error) if error.kind() == ErrorKind::NotFound => return Ok(None),
            file => file?,
        };
        let lines = fs::read_to_string(format!("/proc/self/fdinfo/{}", file.as_raw_fd())).unwrap_or_default();
        let (found, mount) = (file.metadata()?, lines.lines().find(|it| it.starts_with("mnt_id:")).map(str::to_owned));
        Ok(Some(Self { _file: file, device: found.dev(), inode: found.ino(), mount }))
    }
}

/// Two that were opened by one path are equal if that has led to the same mount in between.
impl PartialEq for Held {
    fn eq(&self, other: &Self) -> bool {
        (self.device, self.inode, &self.mount) == (other.device, other.inode, &other.mount)
    }
}
