//! Fences the writers of a ledger in a folder, which has no conditional writes.
//!
//! A process can freeze between its check of the cluster's identity and its write, and wake in a restored ledger. So each
//! process makes an empty directory before that check, and names every file by a path that leads through it:
//! `scratch/writer-<random>/../../<key>`. The kernel resolves a path in the call that uses it, so every such call fails once
//! the directory has gone. `holdfast adopt` removes them all, and no name is used twice.

use std::fs::{self, File};
use std::io;
use std::path::{Path, PathBuf};

const PREFIX: &str = "writer-";

pub struct WriterFence {
    directory: PathBuf,
    /// Its lock spares the directory when old scratch files are removed.
    _locked: File,
}

impl WriterFence {
    /// `scratch` is a child of the ledger's folder.
    pub fn new(scratch: &Path) -> io::Result<Self> {
        let directory = scratch.join(format!("{PREFIX}{:032x}", rand::random::<u128>()));
        fs::create_dir(&directory)?;
        let locked = File::open(&directory)?;
        let _ = locked.try_lock();
        Ok(Self { directory, _locked: locked })
    }

    /// A path of the ledger's folder that leads nowhere once the fence has been revoked.
    pub fn root(&self) -> PathBuf {
        self.directory.join("../..")
    }

    pub fn is_revoked(&self) -> bool {
        !self.directory.is_dir()
    }

    pub fn is_one(entry: &fs::DirEntry) -> bool {
        entry.file_name().as_encoded_bytes().starts_with(PREFIX.as_bytes())
    }
}
