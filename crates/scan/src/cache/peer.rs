//! The peer cache: columns from another worker's disk cache, which answers in a millisecond where the store takes tens
//! or hundreds.
//!
//! A column is asked for by the version of its file, and comes with the checksum that it got when it left the store.
//! Whatever is refused, late or damaged is read from the store.

use std::fmt::Debug;
use std::sync::Arc;

use async_trait::async_trait;
use bytes::Bytes;
use futures::future::join_all;
use holdfast_protocol::codec;
use serde::{Deserialize, Serialize};
use tokio::sync::OwnedSemaphorePermit;
use xxhash_rust::xxh3::xxh3_64;

use crate::ScanReader;
use crate::parquet::chunks::{Chunks, Key};

/// What a worker keeps in memory for peers who have yet to read it. Beyond this it serves nothing.
pub(crate) const SERVING_BYTES: usize = 32 << 20;

/// Carries a request to another worker's [`ScanReader::serve_peer`], and its reply back.
#[async_trait]
pub trait CachePeer: Debug + Send + Sync {
    /// Must give up soon: a scan is waiting.
    async fn ask(&self, request: Bytes) -> Option<Bytes>;
}

/// In the order in which to ask them.
pub type CachePeers = Arc<[Arc<dyn CachePeer>]>;

#[derive(Serialize, Deserialize)]
struct CachedColumn {
    bytes: Bytes,
    checksum: u64,
}

/// A column that is wanted, and where in the file its chunks lie.
pub(crate) struct ColumnRequest {
    pub key: Key,
    pub layout: Vec<(u64, usize)>,
}

impl ColumnRequest {
    fn accept(&self, cached_column: CachedColumn) -> Option<Chunks> {
        Chunks::cut(cached_column.bytes.clone(), &self.layout)
            .filter(|_| xxh3_64(&cached_column.bytes) == cached_column.checksum)
    }
}

/// One answer for each request.
pub(crate) async fn read_from_peers(cache_peers: &CachePeers, requests: &[ColumnRequest]) -> Vec<Option<Chunks>> {
    let mut answers = vec![None; requests.len()];
    for peer in cache_peers.iter() {
        let open: Vec<_> = requests.iter().zip(&mut answers).filter(|(_, answer)| answer.is_none()).collect();
        if open.is_empty() {
            break;
        }
        let keys: Vec<Key> = open.iter().map(|(request, _)| request.key).collect();
        let reply = peer.ask(codec::encode(&keys)).await;
        let columns: Vec<Option<CachedColumn>> = reply.and_then(|reply| codec::decode(&reply).ok()).unwrap_or_default();
        for ((request, answer), cached_column) in open.into_iter().zip(columns) {
            *answer = cached_column.and_then(|cached_column| request.accept(cached_column));
        }
    }
    answers
}

/// Counts against [`SERVING_BYTES`] until its last byte has been sent.
struct Reply {
    encoded: Bytes,
    _room: Vec<OwnedSemaphorePermit>,
}

impl AsRef<[u8]> for Reply {
    fn as_ref(&self) -> &[u8] {
        &self.encoded
    }
}

impl ScanReader {
    /// The same reader, which asks these workers before it asks the store.
    pub fn with_cache_peers(&self, cache_peers: CachePeers) -> Self {
        Self { columns: self.columns.with_cache_peers(cache_peers), ..self.clone() }
    }

    /// Answers a [`CachePeer`]'s request, with whichever of the columns are on this worker's disk.
    pub async fn serve_peer(&self, request: &[u8]) -> Bytes {
        let keys: Vec<Key> = codec::decode(request).unwrap_or_default();
        let (columns, room): (Vec<_>, Vec<_>) =
            join_all(keys.into_iter().map(|key| self.cached_column(key))).await.into_iter().map(Option::unzip).unzip();
        Bytes::from_owner(Reply { encoded: codec::encode(&columns), _room: room.into_iter().flatten().collect() })
    }

    async fn cached_column(&self, key: Key) -> Option<(CachedColumn, OwnedSemaphorePermit)> {
        let entry = self.columns.disk()?.entry(&key)?;
        let room = self.serving.clone().try_acquire_many_owned(entry.bytes().try_into().ok()?).ok()?;
        // The reader does the checking, which then covers the way there too.
        let read = move || Some(CachedColumn { bytes: entry.read_unchecked()?, checksum: entry.checksum });
        Some((tokio::task::spawn_blocking(read).await.ok()??, room))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[derive(Debug)]
    struct Scripted(Option<Bytes>);

    #[async_trait]
    impl CachePeer for Scripted {
        async fn ask(&self, _: Bytes) -> Option<Bytes> {
            self.0.clone()
        }
    }

    fn serving(columns: &[Option<(&'static str, &str)>]) -> Arc<dyn CachePeer> {
        let cached_column = |(sent, kept): (&'static str, &str)| CachedColumn {
            bytes: sent.into(),
            checksum: xxh3_64(kept.as_bytes()),
        };
        Arc::new(Scripted(Some(codec::encode(&columns.iter().map(|it| it.map(cached_column)).collect::<Vec<_>>()))))
    }

    #[tokio::test]
    async fn only_whole_and_intact_columns_are_taken_and_the_next_peer_is_asked_for_the_rest() {
        let requests: Vec<_> =
            (0..4).map(|field| ColumnRequest { key: (1, 0, field), layout: vec![(8, 1), (20, 2)] }).collect();
        let cache_peers = [
            Arc::new(Scripted(None)),
            Arc::new(Scripted(Some("not a reply".into()))),
            serving(&[Some(("abc", "abc")), Some(("dxf", "def")), Some(("gh", "gh")), None]),
            serving(&[Some(("def", "def")), Some(("ghij", "ghij"))]),
        ];
        let answers = read_from_peers(&cache_peers.into(), &requests).await;
        let pieces: Vec<_> = answers.iter().map(|it| it.as_ref().map(|chunks| chunks.pieces().to_vec())).collect();
        let column = |first: &'static str, second: &'static str| Some(vec![(8, first.into()), (20, second.into())]);
        assert_eq!(pieces, [column("a", "bc"), column("d", "ef"), None, None]);
    }
}
