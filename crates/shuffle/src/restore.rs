//! Brings a saved output back from the store, so that its many readers can have it from a peer again.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use bytes::{Bytes, BytesMut};
use futures::stream::{self, BoxStream};
use futures::{FutureExt, StreamExt, TryStreamExt};
use holdfast_protocol::{Output, QueryId, Save};
use object_store::path::Path;
use object_store::{GetOptions, ObjectStoreExt};
use tokio::sync::OnceCell;
use tokio::time::timeout;

use crate::format::Name;
use crate::format::block::{self, Block, HEADER_BYTES};
use crate::format::index::{self, ENTRY_BYTES};
use crate::held::Blocks;
use crate::{Corrupt, Fetcher, HeldOutput, ShuffleError, Throttle, saved};

const LONGEST_SILENCE: Duration = Duration::from_secs(20);
/// Blocks are put away in batches of this size, since that may mean the disk.
const STEP_BYTES: usize = 4 << 20;

/// The bytes of a bundle in which several small outputs lie. The first of their restores to need them fetches them for all.
pub struct SharedSpan {
    /// `None` for a single output, which may be large and is not held in memory.
    range: Option<Range<u64>>,
    bytes: OnceCell<Result<Bytes, Arc<ShuffleError>>>,
}

impl SharedSpan {
    /// Several saves must be of one bundle.
    pub fn of(saves: &[Save]) -> Self {
        let places = saves.iter().filter_map(|save| save.bundled).map(|it| it.start..it.end);
        let range = places.reduce(|all, it| all.start.min(it.start)..all.end.max(it.end));
        Self { range: range.filter(|_| saves.len() > 1), bytes: OnceCell::new() }
    }
}

impl Fetcher {
    /// Like [`Self::restore`], for one of the saves that the span was made of.
    pub async fn restore_from(
        &self,
        span: &SharedSpan,
        query: &QueryId,
        save: Save,
        partitions: u32,
    ) -> Result<HeldOutput, ShuffleError> {
        let (path, within) = saved::place(query, save);
        let Some((range, own)) = span.range.clone().zip(within) else {
            return self.restore(query, save, partitions).await;
        };
        let fetch = async || {
            let (body, length) = (self.request(&path, Some(range.clone())).await?, (range.end - range.start) as usize);
            Download { body, buffer: BytesMut::new(), receiving: Some(&self.receiving) }.take(length).await
        };
        match span.bytes.get_or_init(async || fetch().await.map_err(Arc::new)).await {
            Ok(bytes) => {
                let own = bytes.slice((own.start - range.start) as usize..(own.end - range.start) as usize);
                let body = stream::iter([Ok(own)]).boxed();
                self.unpack(Download { body, buffer: BytesMut::new(), receiving: None }, query, save, partitions).await
            }
            // A bundle that is cut short may still have this output.
            Err(error) if error.is_loss() => self.restore(query, save, partitions).await,
            Err(error) => Err(object_store::Error::Generic { store: "store", source: Box::new(error.clone()) }.into()),
        }
    }

    /// One request, checked as it comes. [`ShuffleError::is_loss`] tells whether the store has no good copy.
    pub async fn restore(&self, query: &QueryId, save: Save, partitions: u32) -> Result<HeldOutput, ShuffleError> {
        let (path, within) = saved::place(query, save);
        let body = self.request(&path, within).await?;
        let download = Download { body, buffer: BytesMut::new(), receiving: Some(&self.receiving) };
        self.unpack(download, query, save, partitions).await
    }

    async fn request(&self, path: &Path, within: Option<Range<u64>>) -> Result<Body, ShuffleError> {
        match patiently(self.store.get_opts(path, GetOptions::new().with_range(within.clone())).map(Ok)).await? {
            Ok(reply) => Ok(reply.into_stream()),
            Err(error) => Err(self.explain(path, within, error).await),
        }
    }

    async fn unpack(
        &self,
        mut download: Download<'_>,
        query: &QueryId,
        save: Save,
        partitions: u32,
    ) -> Result<HeldOutput, ShuffleError> {
        let name = Name::new(query, save.id);
        let index = index::decode(name, 0, &download.take(partitions as usize * ENTRY_BYTES).await?)?;
        let mut blocks = self.outputs.new_blocks(query, save.id);
        let (mut step, mut step_bytes) = (Vec::new(), 0);
        for (partition, entry) in (0..).zip(&index) {
            let (mut offset, mut rows) = (0, 0);
            while offset < entry.bytes {
                let bytes = download.take_block(entry.bytes - offset).await?;
                let block_rows = Block::take(&mut bytes.clone(), name, partition, offset)?.header.rows;
                rows += u64::from(block_rows);
                offset += bytes.len() as u64;
                step_bytes += bytes.len();
                step.push((partition, block_rows, bytes));
                if step_bytes >= STEP_BYTES {
                    blocks = put_away(blocks, std::mem::take(&mut step)).await?;
                    step_bytes = 0;
                }
            }
            if rows != entry.rows {
                return Err(Corrupt("a partition does not add up to its index entry").into());
            }
        }
        saved::decode_footer::<Output>(name, &download.take_rest().await?)?;
        Ok(HeldOutput::new(name, partitions, put_away(blocks, step).await?))
    }

    /// Stores report a range beyond an object's end like any other failure, though that is a loss.
    async fn explain(&self, path: &Path, within: Option<Range<u64>>, error: object_store::Error) -> ShuffleError {
        let Some(within) = within else { return error.into() };
        match patiently(self.store.head(path)).await {
            Ok(object) if object.size < within.end => Corrupt("a bundle is cut short").into(),
            _ => error.into(),
        }
    }
}

type Body = BoxStream<'static, object_store::Result<Bytes>>;

struct Download<'a> {
    body: Body,
    buffer: BytesMut,
    /// `None` if the bytes have come over the link already.
    receiving: Option<&'a Throttle>,
}

impl Download<'_> {
    async fn take_block(&mut self, most_bytes: u64) -> Result<Bytes, ShuffleError> {
        self.fill(HEADER_BYTES).await?;
        let length = block::declared_bytes(&self.buffer).filter(|length| *length <= most_bytes);
        self.take(length.ok_or(Corrupt("a block is longer than its partition"))? as usize).await
    }

    async fn take(&mut self, length: usize) -> Result<Bytes, ShuffleError> {
        self.fill(length).await?;
        Ok(self.buffer.split_to(length).freeze())
    }

    async fn take_rest(&mut self) -> Result<BytesMut, ShuffleError> {
        while let Some(chunk) = patiently(self.body.try_next()).await? {
            self.buffer.extend_from_slice(&chunk);
            if self.buffer.len() > saved::LONGEST_FOOTER_BYTES {
                return Err(Corrupt("an output is longer than its index says").into());
            }
        }
        Ok(self.buffer.split())
    }

    async fn fill(&mut self, length: usize) -> Result<(), ShuffleError> {
        while self.buffer.len() < length {
            let chunk = patiently(self.body.try_next()).await?.ok_or(Corrupt("an output is cut short"))?;
            if let Some(link) = self.receiving {
                link.pass(chunk.len()).await;
            }
            self.buffer.extend_from_slice(&chunk);
        }
        Ok(())
    }
}

async fn patiently<T>(request: impl Future<Output = object_store::Result<T>>) -> object_store::Result<T> {
    let silent = |elapsed| object_store::Error::Generic { store: "store", source: Box::new(elapsed) };
    timeout(LONGEST_SILENCE, request).await.map_err(silent)?
}

/// Each of `step` is a partition, a number of rows and their block.
async fn put_away(mut blocks: Blocks, step: Vec<(u32, u32, Bytes)>) -> std::io::Result<Blocks> {
    let push = move || {
        for (partition, rows, block) in step {
            blocks.push(partition, rows, |out| out.extend_from_slice(&block))?;
        }
        blocks.flush()?;
        Ok(blocks)
    };
    tokio::task::spawn_blocking(push).await?
}
