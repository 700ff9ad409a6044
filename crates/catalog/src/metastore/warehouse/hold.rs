//! Keeps a warehouse on a disk from changing places, unnoticed, with the folder beneath its mount.
//!
//! That folder takes writes too, and makes any folders that they need. But it lacks the log's first record. While that is
//! open the disk cannot be unmounted, other than lazily or by force, and then its path no longer leads to the open file.

use std::fs::File;
use std::io::{self, ErrorKind};
use std::os::fd::AsRawFd;
use std::os::unix::fs::MetadataExt;

use holdfast_protocol::{ErrorCode, QueryError};
use holdfast_store::{Address, Volume, disk};
use holdfast_tables::error::Result;

pub struct Hold {
    first: Address,
    /// `None` in a bucket, and if there is no such record.
    open: Option<(File, Identity)>,
}

#[derive(PartialEq, Eq)]
struct Identity {
    device: u64,
    inode: u64,
    /// Linux's line for it. A disk that is mounted again while the file is open gets another.
    mount: Option<String>,
}

fn open(path: &str) -> io::Result<Option<(File, Identity)>> {
    let file = match File::open(path) {
        Err(error) if error.kind() == ErrorKind::NotFound => return Ok(None),
        file => file?,
    };
    let lines = std::fs::read_to_string(format!("/proc/self/fdinfo/{}", file.as_raw_fd())).unwrap_or_default();
    let (found, mount) = (file.metadata()?, lines.lines().find(|line| line.starts_with("mnt_id:")).map(str::to_owned));
    Ok(Some((file, Identity { device: found.dev(), inode: found.ino(), mount })))
}

impl Hold {
    pub async fn take(first: Address) -> Result<Self> {
        if first.volume != Volume::Disk {
            return Ok(Self { first, open: None });
        }
        let path = format!("/{}", first.path);
        let failed = |error: &dyn std::fmt::Display| {
            QueryError::new(ErrorCode::CatalogUnavailable, format!("cannot open {first}: {error}"))
        };
        let open =
            disk::blocking(move || Ok(open(&path))).await.map_err(|it| failed(&it))?.map_err(|it| failed(&it))?;
        Ok(Self { first, open })
    }

    pub fn lacks_record(&self) -> bool {
        self.first.volume == Volume::Disk && self.open.is_none()
    }

    /// Fails unless all that was read and written since it was taken is on one disk. Without a record it cannot tell.
    pub async fn check(&self) -> Result<()> {
        let Some((_, held)) = &self.open else { return Ok(()) };
        match Self::take(self.first.clone()).await?.open {
            Some((_, found)) if found == *held => Ok(()),
            _ => Err(self.lost()),
        }
    }

    pub fn lost(&self) -> QueryError {
        let remedy = "mount the warehouse's disk, restore it, or restart every coordinator to go on without its writes";
        let message = format!("{} has been removed or replaced; {remedy}", self.first);
        QueryError::new(ErrorCode::CatalogUnavailable, message)
    }
}
