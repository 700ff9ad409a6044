//! Holds a query to its limits. Each task counts once: by its first winner, or else by the attempt under way that has
//! got furthest. So what churn has wasted is never held against it.

use std::time::Duration;

use holdfast_protocol::{ErrorCode, Limits, QueryError, StageProfile};

use crate::owner::Settings;

/// What the descriptions of a write's files may take of its coordinator's memory.
const MOST_COMMIT_BYTES: u64 = 128 << 20;
const BYTES_BESIDE_A_DESCRIPTION: u64 = 256;

/// What a query has used, in the terms of its limits.
pub(super) struct Used {
    pub run_ms: u64,
    pub execution_ms: u64,
    pub cpu_ms: u64,
    pub scan_bytes: u64,
    pub result_bytes: u64,
    pub memory_bytes: u64,
    pub worker_memory_bytes: u64,
}

pub(super) fn run_time(limits: &Limits, settings: &Settings) -> Duration {
    limits.run_ms.map_or(Duration::MAX, Duration::from_millis).min(settings.time_limit)
}

/// Returns the error for the first limit that is passed.
pub(super) fn check(limits: &Limits, settings: &Settings, used: &Used) -> Option<QueryError> {
    let seconds: fn(u64) -> String = |ms| format!("{} s", ms as f64 / 1000.0);
    let bytes: fn(u64) -> String = |bytes| format!("{bytes} bytes");
    let time = (ErrorCode::ExceededTimeLimit, "time", seconds);
    let cpu = (ErrorCode::ExceededCpuLimit, "CPU", seconds);
    let scan = (ErrorCode::ExceededScanLimit, "scan", bytes);
    let result = (ErrorCode::ExceededResultLimit, "result", bytes);
    let memory = (ErrorCode::MemoryLimitExceeded, "memory", bytes);
    let all = [
        (time, "query_max_run_time", used.run_ms, Some(run_time(limits, settings).as_millis() as u64)),
        (time, "query_max_execution_time", used.execution_ms, limits.execution_ms),
        (cpu, "query_max_cpu_time", used.cpu_ms, limits.cpu_ms),
        (scan, "query_max_scan_physical_bytes", used.scan_bytes, limits.scan_bytes),
        (result, "query_max_result_size", used.result_bytes, limits.result_bytes),
        (memory, "query_max_memory", used.memory_bytes, limits.memory_bytes),
        (memory, "query_max_memory_per_node", used.worker_memory_bytes, limits.worker_memory_bytes),
    ];
    all.into_iter().find_map(|((code, kind, show), name, used, limit)| {
        let limit = show(limit.filter(|&limit| used > limit)?);
        Some(QueryError::new(code, format!("the query passed its {kind} limit of {limit} ({name})")))
    })
}

/// Checks the stage that describes a write's files. A commit cannot be stopped, and one that ended its coordinator would end
/// each successor too.
pub(super) fn check_commit(files: &StageProfile) -> Option<QueryError> {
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
