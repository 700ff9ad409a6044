//! A *pack* is one object in the engine's store with the footers of all of a table's files. It spares a new
//! coordinator a request for each file.
//!
//! It is only a cache. Each footer in it names the version of its file, and counts only if a fresh listing shows that
//! version. So a pack may be old, lost, damaged or overwritten by anybody's, and no answer changes.

use std::collections::HashSet;
use std::io;
use std::sync::Arc;

use bytes::Bytes;
use futures::future::try_join_all;
use holdfast_protocol::{ENGINE_VERSION, codec, keys};
use holdfast_store::Address;
use holdfast_tables::file::PinnedFile;
use holdfast_tables::footer::Footer;
use holdfast_tables::footer_reader::EncodedFooter;
use itertools::Itertools;
use object_store::path::Path;
use object_store::{ObjectStore, ObjectStoreExt};
use xxhash_rust::xxh3::xxh3_128;

use crate::off_thread::off_thread;

/// Frames are compressed apart, so that they can be decoded on several cores.
const FOOTERS_PER_FRAME: usize = 256;

#[derive(Debug, thiserror::Error)]
pub enum PackError {
    #[error(transparent)]
    Store(#[from] object_store::Error),
    #[error("it is damaged: {0}")]
    Compression(#[from] io::Error),
    #[error("it is damaged: {0}")]
    Encoding(#[from] codec::DecodeError),
    #[error(transparent)]
    Thread(#[from] holdfast_protocol::QueryError),
}

#[derive(Clone, Debug)]
pub struct Pack {
    store: Arc<dyn ObjectStore>,
    key: Path,
}

impl Pack {
    pub fn of(table: &Address, store: Arc<dyn ObjectStore>) -> Self {
        let hash = xxh3_128(&codec::encode(&(ENGINE_VERSION, table.to_string())));
        Self { store, key: keys::footers(hash).into() }
    }

    /// Those of the files' footers that it has.
    pub async fn footers(&self, files: HashSet<PinnedFile>) -> Result<Vec<Footer>, PackError> {
        self.read(files, |encoded| Footer::decode(&encoded).ok()).await
    }

    /// Adds footers, and drops those of any file that is not among `files`.
    pub async fn update(&self, mut files: HashSet<PinnedFile>, mut added: Vec<EncodedFooter>) -> Result<(), PackError> {
        added.retain(|footer| files.remove(&footer.file));
        let mut footers = match self.read(files, Some).await {
            Err(PackError::Compression(_) | PackError::Encoding(_)) => Vec::new(),
            other => other?,
        };
        footers.append(&mut added);
        let encode = move || footers.chunks(FOOTERS_PER_FRAME).map(compress).try_collect::<_, Vec<_>, _>();
        let frames = off_thread(move || Ok(encode())).await??;
        self.store.put(&self.key, codec::encode(&frames).into()).await?;
        Ok(())
    }

    async fn read<T: Send + 'static>(
        &self,
        files: HashSet<PinnedFile>,
        convert: fn(EncodedFooter) -> Option<T>,
    ) -> Result<Vec<T>, PackError> {
        let frames: Vec<Bytes> = match self.store.get(&self.key).await {
            Err(object_store::Error::NotFound { .. }) => Vec::new(),
            found => codec::decode(&found?.bytes().await?)?,
        };
        let files = Arc::new(files);
        let decode = async |frame: Bytes| {
            let files = Arc::clone(&files);
            let decode = move || {
                let footers: Vec<EncodedFooter> = codec::decode(&zstd::decode_all(&*frame)?)?;
                let wanted = footers.into_iter().filter(|footer| files.contains(&footer.file));
                Ok::<_, PackError>(wanted.filter_map(convert).collect_vec())
            };
            off_thread(move || Ok(decode())).await?
        };
        Ok(try_join_all(frames.into_iter().map(decode)).await?.into_iter().flatten().collect())
    }
}

fn compress(footers: &[EncodedFooter]) -> io::Result<Bytes> {
    let mut compressor = zstd::bulk::Compressor::new(1)?;
    compressor.include_checksum(true)?;
    compressor.compress(&codec::encode(&footers)).map(Bytes::from)
}
