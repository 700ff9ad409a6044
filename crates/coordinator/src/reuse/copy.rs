//! Making a kept result another query's own.

use std::sync::Arc;
use std::time::Duration;

use arrow::datatypes::Schema;
use holdfast_ledger::Found;
use holdfast_protocol::{
    Attempt, AttemptId, Ending, Entry, Epoch, Outcome, QueryId, QueryLog, QueryStats, Segment, StageId, TaskId,
};
use holdfast_shuffle::{Page, PageLimits, PageWriter, StoreAccess, Throttle};
use tokio::runtime::Handle;
use tokio::time::timeout;

use super::ResultReuse;
use super::results::{KeptPages, KeptResult};

/// A copy through the store counts as its size, within these two bounds.
const LEAST_COPY_BYTES: u64 = 512 << 10;
const MOST_COPY_BYTES: u64 = 48 << 20;
/// About what a copy through the store takes.
const COPIED_BYTES_PER_MS: u64 = 50 << 10;
const MS_PER_PAGE: u64 = 2;
/// A copy that takes no longer than this saves workers' time, however quick the run was.
const ALWAYS_WORTH_MS: u64 = 100;
/// Beyond the time that a run would take.
const PATIENCE: Duration = Duration::from_secs(10);

/// For all copies through the store together. The largest always fits.
pub(super) fn copying_bytes() -> usize {
    holdfast_memory::COPIED_RESULTS.bytes().max(MOST_COPY_BYTES) as usize
}

/// Whether one coordinator could copy these pages in less time than the fleet took to make them.
pub(super) fn is_worth_copying(bytes: u64, pages: u64, execution_ms: u64) -> bool {
    bytes / COPIED_BYTES_PER_MS + pages * MS_PER_PAGE <= execution_ms.max(ALWAYS_WORTH_MS)
}

impl ResultReuse {
    /// The pages are durable once this returns, or are inline. `None` stands for any failure.
    pub(super) async fn copy_pages(&self, result: &KeptResult, to: &QueryId) -> Option<Segment> {
        timeout(PATIENCE + Duration::from_millis(result.execution_ms), self.write_copy(result, to)).await.ok()?
    }

    async fn write_copy(&self, result: &KeptResult, to: &QueryId) -> Option<Segment> {
        // Only a query's first owner copies to the store, and only once, so nobody else writes under this name.
        let attempt = Attempt { epoch: Epoch::FIRST.on(self.node.ledger.timeline().ok()?), number: 0 };
        let output = AttemptId { task: TaskId { stage: StageId::OF_COPY, index: 0 }, attempt };
        let (store, io) = (self.node.store.clone(), Handle::current());
        let access = StoreAccess { store, io, sending: Throttle::new(None), turn: None, part_bytes: 0 };
        let inline_bytes = if result.is_inline() { usize::MAX } else { 0 };
        let limits = PageLimits { page_rows: usize::MAX, page_bytes: usize::MAX, inline_bytes };
        let mut writer = PageWriter::new(access, to, output, Arc::new(Schema::empty()), limits);
        let _room;
        match &result.pages {
            KeptPages::Inline(pages) => {
                for (ipc, rows) in pages.iter().cloned() {
                    writer.copy_page(&Page { ipc, rows }).await.ok()?;
                }
            }
            KeptPages::Stored { query, ledger_time_us } => {
                let bytes = result.stats.published_bytes.clamp(LEAST_COPY_BYTES, MOST_COPY_BYTES);
                _room = self.results.copying.acquire_many(bytes as u32).await;
                let Found::Query(source) = self.node.logs.read(query).await.ok()? else { return None };
                if source.log.has_gap || source.log.acceptance.context.ledger_time_us != *ledger_time_us {
                    return None;
                }
                for number in 0..source.log.published_pages() {
                    writer.copy_page(&self.pages.read(&source.log, number).await.ok()?).await.ok()?;
                }
            }
        }
        let written = writer.finish().await.ok()?;
        Some(Segment { output, pages: written.pages.count, rows: written.rows, inline: written.pages.inline })
    }

    /// The entries that complete a query with its copy of `result`.
    pub(super) fn completion_by_copy(&self, log: &QueryLog, result: &KeptResult, copy: Segment) -> [Entry; 2] {
        let (reused_bytes, published_bytes) = (result.table_bytes(), result.stats.published_bytes);
        let stats = QueryStats { reused_result: true, reused_bytes, published_bytes, ..QueryStats::default() };
        let segments = Vec::from_iter(Some(copy).filter(|copy| copy.pages > 0));
        [Entry::Published(segments), Entry::Ended(Ending { stats, ..self.node.ending(log, Outcome::Complete) })]
    }
}
