//! Holds a query to its limits. Each task counts once: by its first winner, or else by the attempt under way that has
//! got furthest. So what churn has wasted is never held against it.

use std::time::Duration;

use holdfast_protocol::{ErrorCode, QueryError};

use super::Query;
use crate::owner::Shared;

/// What the descriptions of a write's files may take of its coordinator's memory.
const MOST_COMMIT_BYTES: u64 = 128 << 20;
const BYTES_BESIDE_A_DESCRIPTION: u64 = 256;

impl Query {
    pub(super) fn time_left(&self, shared: &Shared) -> Duration {
        self.time_limit(shared).saturating_sub(self.recorder.run_time(shared.now, shared.skew))
    }

    fn time_limit(&self, shared: &Shared) -> Duration {
        self.context().limits.run_ms.map_or(Duration::MAX, Duration::from_millis).min(shared.settings.time_limit)
    }

    pub(super) fn passed_limit(&self, shared: &Shared) -> Option<QueryError> {
        let (limits, stats) = (&self.context().limits, self.stats());
        let age_ms = self.recorder.run_time(shared.now, shared.skew).as_millis() as u64;
        let executed_ms = self.recorder.execution_time(shared.now, shared.skew).as_millis() as u64;
        let result_bytes = self.recorder.base().published_bytes + self.result_bytes();
        // Kept partial results count as the scans that made them. The two figures of `stats` may be of different owners.
        let used = self.used();
        let table_bytes = stats.scanned_bytes.max(used.scanned_bytes + used.reused_bytes);
        let run_ms = Some(self.time_limit(shared).as_millis() as u64);
        let seconds: fn(u64) -> String = |ms| format!("{} s", ms as f64 / 1000.0);
        let bytes: fn(u64) -> String = |bytes| format!("{bytes} bytes");
        use ErrorCode::{
            ExceededCpuLimit, ExceededResultLimit, ExceededScanLimit, ExceededTimeLimit, MemoryLimitExceeded,
        };
        let (held, held_on_one) = (self.usages.peak_memory_bytes, self.usages.peak_worker_memory_bytes);
        let all = [
            (ExceededTimeLimit, "time", "query_max_run_time", age_ms, run_ms, seconds),
            (ExceededTimeLimit, "time", "query_max_execution_time", executed_ms, limits.execution_ms, seconds),
            (ExceededCpuLimit, "CPU", "query_max_cpu_time", stats.cpu_ms, limits.cpu_ms, seconds),
            (ExceededScanLimit, "scan", "query_max_scan_physical_bytes", table_bytes, limits.scan_bytes, bytes),
            (ExceededResultLimit, "result", "query_max_result_size", result_bytes, limits.result_bytes, bytes),
            (MemoryLimitExceeded, "memory", "query_max_memory", held, limits.memory_bytes, bytes),
            (
                MemoryLimitExceeded,
                "memory",
                "query_max_memory_per_node",
                held_on_one,
                limits.worker_memory_bytes,
                bytes,
            ),
        ];
        let passed = all.into_iter().find_map(|(code, kind, name, used, limit, show)| {
            let limit = show(limit.filter(|&limit| used > limit)?);
            Some(QueryError::new(code, format!("the query passed its {kind} limit of {limit} ({name})")))
        });
        passed.or_else(|| self.outgrown_commit())
    }

    /// A commit cannot be stopped, and one that ended its coordinator would end each successor too.
    fn outgrown_commit(&self) -> Option<QueryError> {
        let files = self.graph.result().filter(|_| self.writes())?.tally().profile();
        (files.bytes + files.rows * BYTES_BESIDE_A_DESCRIPTION > MOST_COMMIT_BYTES).then(|| {
            let message = format!(
                "the write has {} files or more, whose descriptions pass the {} MiB that one commit may have; \
                use fewer partitions, or write them in several statements",
                files.rows,
                MOST_COMMIT_BYTES >> 20
            );
            QueryError::new(ErrorCode::ExceededResultLimit, message)
        })
    }
}
