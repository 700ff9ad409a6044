//! Holds a query to its limits. Each task counts once: by its first winner, or else by the attempt under way that has
//! got furthest. So what churn has wasted is never held against it.

use std::time::Duration;

use holdfast_protocol::{ErrorCode, QueryError};

use super::Query;
use crate::owner::Shared;

impl Query {
    pub(super) fn time_limit(&self, shared: &Shared) -> Duration {
        self.context().limits.run_ms.map_or(Duration::MAX, Duration::from_millis).min(shared.settings.time_limit)
    }

    pub(super) fn passed_limit(&self, shared: &Shared) -> Option<QueryError> {
        let (limits, stats) = (&self.context().limits, self.stats());
        let age_ms = self.recorder.age_ms(shared.now);
        let executed_ms = stats.admitted_ms.map_or(0, |admitted_ms| age_ms.saturating_sub(admitted_ms));
        let result_bytes = self.recorder.base().published_bytes + self.result_bytes();
        let run_ms = Some(self.time_limit(shared).as_millis() as u64);
        let seconds: fn(u64) -> String = |ms| format!("{} s", ms as f64 / 1000.0);
        let bytes: fn(u64) -> String = |bytes| format!("{bytes} bytes");
        use ErrorCode::{ExceededCpuLimit, ExceededResultLimit, ExceededScanLimit, ExceededTimeLimit};
        let all = [
            (ExceededTimeLimit, "time", "query_max_run_time", age_ms, run_ms, seconds),
            (ExceededTimeLimit, "time", "query_max_execution_time", executed_ms, limits.execution_ms, seconds),
            (ExceededCpuLimit, "CPU", "query_max_cpu_time", stats.cpu_ms, limits.cpu_ms, seconds),
            (ExceededScanLimit, "scan", "query_max_scan_physical_bytes", stats.scanned_bytes, limits.scan_bytes, bytes),
            (ExceededResultLimit, "result", "query_max_result_size", result_bytes, limits.result_bytes, bytes),
        ];
        all.into_iter().find_map(|(code, kind, name, used, limit, show)| {
            let limit = show(limit.filter(|&limit| used > limit)?);
            Some(QueryError::new(code, format!("the query passed its {kind} limit of {limit} ({name})")))
        })
    }
}
