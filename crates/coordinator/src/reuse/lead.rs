//! Watching a leader's run, to keep its result and to give it to its followers.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use holdfast_protocol::{Outcome, QueryId, QueryLog, QueryState, Wait};
use holdfast_shuffle::PageObject;
use tokio::time::{Instant, timeout_at};

use super::ResultReuse;
use super::copy::is_worth_copying;
use super::results::{KeptPages, KeptResult, Lead};

const CHECK_EVERY: Duration = Duration::from_millis(500);
/// Thousands may be queued, and each check is an event for the scheduler.
const CHECK_QUEUED_EVERY: Duration = Duration::from_secs(5);

impl ResultReuse {
    /// `query` has been accepted here.
    pub fn lead(self: &Arc<Self>, lead: Lead, query: QueryId) {
        let reuse = self.clone();
        tokio::spawn(async move {
            reuse.await_end(&lead, &query).await;
            if let Some(log) = reuse.node.logs.cached(&query)
                && let Some(result) = reuse.result_of(&log).await
            {
                lead.complete(Arc::new(result));
            }
        });
    }

    /// Returns early if the run is not worth waiting for: it has moved, waits for its reader, or makes too many pages.
    async fn await_end(&self, lead: &Lead, query: &QueryId) {
        let progress = || {
            let log = self.node.logs.cached(query).filter(|log| log.ending.is_none())?;
            Some((log.next_position, log.published_pages()))
        };
        let mut next_check = Instant::now() + CHECK_EVERY;
        while let Some((length, pages)) = progress() {
            if timeout_at(next_check, self.node.logs.grown(query, length)).await.is_ok() {
                match progress() {
                    Some((longer, _)) if longer > length => continue,
                    // It has ended, or the cache has missed a record.
                    _ => return,
                }
            }
            let Some(view) = self.queries.view_here(query).await else { return };
            let age_ms = lead.run.started.elapsed().as_millis() as u64;
            if view.pace.waiting_for == Some(Wait::Reader)
                || !is_worth_copying(view.stats.published_bytes, pages, age_ms)
            {
                return;
            }
            let is_queued = view.state == QueryState::Queued;
            lead.note_queued(is_queued);
            next_check = Instant::now() + if is_queued { CHECK_QUEUED_EVERY } else { CHECK_EVERY };
        }
    }

    async fn result_of(&self, log: &QueryLog) -> Option<KeptResult> {
        let ending = log.ending.as_ref().filter(|ending| ending.outcome == Outcome::Complete)?;
        let execution_ms = ending.elapsed_ms.saturating_sub(ending.stats.admitted_ms.unwrap_or(0));
        let segments = log.segments.iter().map(|(_, segment)| segment).filter(|segment| segment.pages > 0);
        let segments = Vec::from_iter(segments);
        let pages = if segments.iter().all(|segment| segment.inline.is_some()) {
            let mut pages = Vec::new();
            for segment in segments {
                let object = PageObject::open(self.node.store.clone(), &log.id, segment).await.ok()?;
                for number in 0..segment.pages {
                    let page = object.page(number).await.ok()?;
                    pages.push((Bytes::copy_from_slice(&page.ipc), page.rows));
                }
            }
            KeptPages::Inline(pages)
        } else if is_worth_copying(ending.stats.published_bytes, log.published_pages(), execution_ms) {
            KeptPages::Stored { query: log.id.clone(), ledger_time_us: log.acceptance.context.ledger_time_us }
        } else {
            return None;
        };
        let limits = &log.acceptance.context.limits;
        let most_memory_bytes = [limits.memory_bytes, limits.worker_memory_bytes].map(|it| it.unwrap_or(u64::MAX));
        Some(KeptResult { pages, stats: ending.stats, execution_ms, most_memory_bytes })
    }
}
