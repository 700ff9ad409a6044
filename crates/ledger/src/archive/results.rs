//! Reads one query's piece of a batch's results.
//!
//! Every status and acknowledgement needs the piece, so it is cached: otherwise a client that acknowledges each page
//! would wait for the store each time. A piece never changes, and the ledger alone says when it has expired.

use std::sync::Arc;

use bytes::Bytes;
use moka::future::Cache;
use moka::policy::EvictionPolicy;
use object_store::ObjectStore;
use object_store::path::Path;

use super::objects::{self, Place};
use crate::LedgerError;

/// What the smallest piece counts as, for its key and the cache's own records.
const LEAST_PIECE_BYTES: usize = 1 << 10;

pub struct ResultsReader {
    store: Arc<dyn ObjectStore>,
    pieces: Cache<(Path, Place), Bytes>,
}

impl ResultsReader {
    pub fn new(store: Arc<dyn ObjectStore>) -> Self {
        let pieces = Cache::builder()
            .max_capacity(holdfast_memory::ARCHIVE_RESULTS.bytes())
            .weigher(|_, piece: &Bytes| piece.len().max(LEAST_PIECE_BYTES) as u32)
            .eviction_policy(EvictionPolicy::lru());
        Self { store, pieces: pieces.build() }
    }

    pub async fn read(&self, batch: &str, place: Place) -> Result<Bytes, LedgerError> {
        let key = (objects::results(batch), place);
        if let Some(piece) = self.pieces.get(&key).await {
            return Ok(piece);
        }
        // A copy, so that it does not hold on to a connection's larger buffer.
        let piece = Bytes::copy_from_slice(&objects::read_checked(&self.store, &key.0, place).await?);
        self.pieces.insert(key, piece.clone()).await;
        Ok(piece)
    }
}
