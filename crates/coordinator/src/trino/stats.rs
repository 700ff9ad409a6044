//! A statement's progress, as Trino's `StatementStats`.

use holdfast_protocol::{QueryState, QueryStats};
use serde::Serialize;

#[derive(Default, Serialize)]
#[serde(rename_all = "camelCase")]
pub struct Stats {
    pub state: &'static str,
    queued: bool,
    scheduled: bool,
    progress_percentage: f64,
    running_percentage: f64,
    nodes: usize,
    total_splits: u64,
    running_splits: u64,
    completed_splits: u64,
    cpu_time_millis: u64,
    wall_time_millis: u64,
    elapsed_time_millis: u64,
    processed_bytes: u64,
    physical_input_bytes: u64,
    internal_network_input_bytes: u64,
    // Clients expect the rest, which are always 0.
    queued_splits: u64,
    queued_time_millis: u64,
    processed_rows: u64,
    peak_memory_bytes: u64,
    spilled_bytes: u64,
    planning_time_millis: u64,
    analysis_time_millis: u64,
    finishing_time_millis: u64,
    physical_input_time_millis: u64,
    physical_written_bytes: u64,
}

impl Stats {
    pub fn new(state: QueryState, stats: &QueryStats, workers: usize, elapsed_ms: u64) -> Self {
        let unfinished = stats.tasks.saturating_sub(stats.tasks_finished);
        let percentage = |tasks: u64| 100.0 * tasks as f64 / stats.tasks.max(1) as f64;
        Self {
            state: match state {
                QueryState::Queued => "QUEUED",
                QueryState::Running => "RUNNING",
                QueryState::Complete => "FINISHED",
                QueryState::Failed | QueryState::Cancelled => "FAILED",
            },
            queued: state == QueryState::Queued,
            scheduled: state != QueryState::Queued,
            progress_percentage: percentage(stats.tasks_finished),
            running_percentage: percentage(unfinished),
            nodes: workers,
            total_splits: stats.tasks,
            running_splits: unfinished,
            completed_splits: stats.tasks_finished,
            cpu_time_millis: stats.cpu_ms,
            wall_time_millis: elapsed_ms,
            elapsed_time_millis: elapsed_ms,
            processed_bytes: stats.scanned_bytes,
            physical_input_bytes: stats.scanned_bytes,
            internal_network_input_bytes: stats.shuffled_bytes,
            ..Self::default()
        }
    }
}
