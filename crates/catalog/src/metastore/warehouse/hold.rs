//! Keeps a warehouse on a disk from changing places, unnoticed, with the folder beneath its mount.
//!
//! That folder takes writes too, and makes any folders that they need. But it lacks the log's first record. While that is
//! open the disk cannot be unmounted, other than lazily or by force, and then its path no longer leads to the open file.

use holdfast_protocol::{ErrorCode, QueryError};
use holdfast_store::{Address, Held, Volume, disk};
use holdfast_tables::error::Result;

use super::SCHEME;

pub struct Hold {
    root: Address,
    first: Address,
    /// `None` in a bucket.
    open: Option<Held>,
}

impl Hold {
    /// Opens `first`, the first record of the warehouse in `root`.
    pub async fn take(root: &Address, first: Address) -> Result<Self> {
        if first.volume != Volume::Disk {
            return Ok(Self { root: root.clone(), first, open: None });
        }
        let path = format!("/{}", first.path);
        let failed = |error: &dyn std::fmt::Display| {
            QueryError::new(ErrorCode::CatalogUnavailable, format!("cannot open {first}: {error}"))
        };
        let open =
            disk::blocking(move || Ok(Held::open(path))).await.map_err(|it| failed(&it))?.map_err(|it| failed(&it))?;
        Ok(Self { root: root.clone(), first, open: Some(open.ok_or_else(|| no_warehouse(root))?) })
    }

    /// Fails unless all that was read and written since it was taken is on one disk.
    pub async fn check(&self) -> Result<()> {
        if Self::take(&self.root, self.first.clone()).await?.open == self.open {
            return Ok(());
        }
        let message = format!("{} has just been replaced, or its disk mounted again", self.first);
        Err(QueryError::new(ErrorCode::CatalogUnavailable, message))
    }
}

/// The error for a place that lacks the log's first record. It may pass, since a disk may yet be mounted there.
pub fn no_warehouse(root: &Address) -> QueryError {
    let message = format!(
        "there is no warehouse in {root}, or it lacks the first record in _catalog; mount the warehouse's disk, restore \
        it, or correct its URL. To begin a new one, run `holdfast init {SCHEME}{root}`"
    );
    QueryError::new(ErrorCode::CatalogUnavailable, message)
}
