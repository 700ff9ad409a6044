//! The least read that shows whether a pinned file can be read.

use crate::error::Result;
use crate::file::{PinnedFile, Version};
use crate::storage::Storage;

impl PinnedFile {
    /// It passes every cache, and fails if the file has another version.
    pub async fn read_first_byte(&self, storage: &Storage) -> Result<()> {
        let e_tag = if let Version::ETag(e_tag, _) = &self.version { Some(e_tag.as_str()) } else { None };
        storage.read_range(&self.address()?, e_tag, 0..1).await.map(drop)
    }
}
