//! Keeps a warehouse on a disk from changing places, unnoticed, with the folder beneath its mount.
//!
//! That folder takes writes too, and makes any folders that they need. But it lacks the log's first record. While that is
//! open the disk cannot be unmounted, other than lazily or by force, and then its path no longer leads to the open file.

use holdfast_protocol::{ErrorCode, QueryError};
use holdfast_store::{Address, Held, Volume, disk};
use holdfast_tables::error::Result;

pub struct Hold {
    first: Address,
    /// `None` in a bucket, and if there is no such record.
    open: Option<Held>,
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
            disk::blocking(move || Ok(Held::open(path))).await.map_err(|it| failed(&it))?.map_err(|it| failed(&it))?;
        Ok(Self { first, open })
    }

    pub fn lacks_record(&self) -> bool {
        self.first.volume == Volume::Disk && self.open.is_none()
    }

    /// Fails unless all that was read and written since it was taken is on one disk. Without a record it cannot tell.
    pub async fn check(&self) -> Result<()> {
        let Some(held) = &self.open else { return Ok(()) };
        match Self::take(self.first.clone()).await?.open {
            Some(found) if found == *held => Ok(()),
            _ => Err(self.lost()),
        }
    }

    pub fn lost(&self) -> QueryError {
        let remedy = "mount the warehouse's disk, restore it, or restart every coordinator to go on without its writes";
        let message = format!("{} has been removed or replaced; {remedy}", self.first);
        QueryError::new(ErrorCode::CatalogUnavailable, message)
    }
}
