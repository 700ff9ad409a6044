//! Fetches the bytes of a scan's runs in order, a little ahead of their decoding and across the ends of files.

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use datafusion::physical_plan::metrics::{Count, MetricBuilder};
use futures::future::BoxFuture;
use holdfast_tables::error::{Result, internal};
use holdfast_tables::file::DataFile;
use holdfast_text::LOOKAHEAD_BYTES;

use crate::{ScanExec, ScanReader};

const CHUNK_BYTES: u64 = 4 << 20;
/// What one scan has under way or unused.
const MOST_BYTES_AHEAD: u64 = 4 * CHUNK_BYTES;
const MOST_CHUNKS_AHEAD: usize = 32;

struct Chunk {
    run: usize,
    file: Arc<DataFile>,
    bytes: Range<u64>,
}

pub struct Chunks {
    reader: ScanReader,
    planned: VecDeque<Chunk>,
    started: VecDeque<(Chunk, BoxFuture<'static, Result<Bytes>>)>,
    /// The number of the run that is being decoded.
    run: usize,
    fetched_bytes: Count,
}

impl Chunks {
    /// `runs` are the bytes that each run is expected to need.
    pub fn new(exec: &ScanExec, runs: impl Iterator<Item = (Arc<DataFile>, Range<u64>)>) -> Self {
        let mut planned = VecDeque::new();
        for (run, (file, Range { mut start, end })) in runs.enumerate() {
            while start < end {
                // What a run reads beyond its extents is not worth a request of its own.
                let is_last = end - start <= CHUNK_BYTES + 2 * LOOKAHEAD_BYTES as u64;
                let bytes = start..if is_last { end } else { start + CHUNK_BYTES };
                start = bytes.end;
                planned.push_back(Chunk { run, file: file.clone(), bytes });
            }
        }
        let fetched_bytes = MetricBuilder::new(&exec.metrics).counter("fetched_bytes", 0);
        Self { reader: exec.reader.clone(), planned, started: VecDeque::new(), run: 0, fetched_bytes }
    }

    /// Some bytes of the current run's file, from this offset on.
    pub async fn get(&mut self, file: &Arc<DataFile>, offset: u64) -> Result<Bytes> {
        if offset >= file.pinned.size {
            return Err(internal(format!("{} was to be read beyond its end", file.pinned)));
        }
        self.start_more();
        let fetch = match self.started.pop_front_if(|(chunk, _)| chunk.run == self.run && chunk.bytes.start == offset) {
            Some((_, fetch)) => fetch,
            None => self.start(file, offset..file.pinned.size.min(offset + CHUNK_BYTES)),
        };
        let _waiting = self.reader.columns.ticket().awaits_store();
        fetch.await
    }

    pub fn end_run(&mut self) {
        while self.started.pop_front_if(|(chunk, _)| chunk.run == self.run).is_some() {}
        while self.planned.pop_front_if(|chunk| chunk.run == self.run).is_some() {}
        self.run += 1;
    }

    fn start_more(&mut self) {
        while self.started.len() < MOST_CHUNKS_AHEAD
            && self.started.iter().map(|(it, _)| it.bytes.end - it.bytes.start).sum::<u64>() < MOST_BYTES_AHEAD
            && let Some(chunk) = self.planned.pop_front()
        {
            let fetch = self.start(&chunk.file, chunk.bytes.clone());
            self.started.push_back((chunk, fetch));
        }
    }

    fn start(&self, file: &Arc<DataFile>, bytes: Range<u64>) -> BoxFuture<'static, Result<Bytes>> {
        self.fetched_bytes.add((bytes.end - bytes.start) as usize);
        let (requester, file) = (self.reader.columns.requester(), file.clone());
        self.reader.start(false, async move { requester.read_listed(&file.pinned, bytes).await })
    }
}
