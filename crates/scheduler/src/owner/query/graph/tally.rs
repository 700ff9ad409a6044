//! What the tasks of one stage have added up to: sizes for the planner, and a profile for people.

use holdfast_protocol::{Effort, OperatorProfile, Output, Stage, StageProfile, StageSizes, TaskMetrics};

/// A large stage asks only about this many tasks for their partition sizes, or the reports would grow as the product
/// of producers and partitions.
const SIZE_SAMPLE: u32 = 512;
/// That a stage's profile lists.
const MOST_OPERATORS: usize = 200;

#[derive(Debug)]
pub struct Tally {
    profile: StageProfile,
    least_store_wait_us: Option<u64>,
    sampled_tasks: u32,
    sampled_partition_bytes: Vec<u64>,
}

impl Tally {
    pub(super) fn new(definition: &Stage) -> Self {
        let profile = StageProfile {
            id: definition.id,
            label: definition.label.clone(),
            inputs: definition.inputs.clone(),
            repeatability: definition.repeatability,
            tasks: definition.tasks.len() as u32,
            tasks_finished: 0,
            tasks_rerun: 0,
            rows: 0,
            bytes: 0,
            metrics: TaskMetrics::default(),
            slowest_task_us: 0,
            started_ms: None,
            finished_ms: None,
            operators: Vec::new(),
            optimizations: definition.optimizations.clone(),
        };
        Self { profile, least_store_wait_us: None, sampled_tasks: 0, sampled_partition_bytes: Vec::new() }
    }

    pub fn profile(&self) -> &StageProfile {
        &self.profile
    }

    pub fn has_finished(&self) -> bool {
        self.profile.tasks_finished == self.profile.tasks
    }

    pub fn mean_run_us(&self) -> Option<u64> {
        let metrics = &self.profile.metrics;
        metrics
            .run_us
            .saturating_sub(metrics.blocked_us + metrics.paused_us)
            .checked_div(self.profile.tasks_finished.into())
    }

    /// The least time that a finished task has waited for the store, among those that read from it.
    pub fn least_store_wait_us(&self) -> u64 {
        self.least_store_wait_us.unwrap_or(0)
    }

    pub fn mean_bytes(&self) -> u64 {
        self.profile.bytes / u64::from(self.profile.tasks_finished.max(1))
    }

    pub fn is_sampled(&self, index: u32) -> bool {
        index.is_multiple_of(self.profile.tasks.div_ceil(SIZE_SAMPLE))
    }

    pub(super) fn count_launch(&mut self, rerun: bool, at_ms: u64) {
        self.profile.tasks_rerun += u32::from(rerun);
        self.profile.started_ms.get_or_insert(at_ms);
    }

    /// Counts a task that has finished for the first time, with its one output or those of all its pieces.
    pub(super) fn count(&mut self, outputs: &[&Output], at_ms: u64) {
        assert!(!self.has_finished(), "{} is counted twice", outputs[0].id);
        let profile = &mut self.profile;
        profile.tasks_finished += 1;
        profile.finished_ms = (profile.tasks_finished == profile.tasks).then_some(at_ms);
        self.sampled_tasks += u32::from(!outputs[0].partition_bytes.is_empty());
        for output in outputs {
            profile.rows += output.rows;
            profile.bytes += output.bytes;
            profile.slowest_task_us = profile.slowest_task_us.max(output.metrics.run_us);
            let waited = Some(output.metrics.store_wait_us).filter(|_| output.metrics.store_bytes > 0);
            self.least_store_wait_us = self.least_store_wait_us.into_iter().chain(waited).min();
            profile.metrics = profile.metrics.plus(output.metrics);
            add_operators(&mut profile.operators, &output.operators);
            for (name, times) in &output.optimizations {
                *profile.optimizations.entry(name.clone()).or_default() += times;
            }
            let sums = &mut self.sampled_partition_bytes;
            sums.resize(sums.len().max(output.partition_bytes.len()), 0);
            sums.iter_mut().zip(&output.partition_bytes).for_each(|(sum, bytes)| *sum += bytes);
        }
    }

    /// Tasks that have not finished are taken to be like those that have.
    pub(super) fn sizes(&self, partitions: u32) -> StageSizes {
        let StageProfile { tasks, tasks_finished, rows, bytes, .. } = self.profile;
        let [rows, bytes] =
            [rows, bytes].map(|sum| (u128::from(sum) * u128::from(tasks) / u128::from(tasks_finished.max(1))) as u64);
        let partition_bytes = match self.sampled_tasks {
            0 => vec![bytes / u64::from(partitions); partitions as usize],
            sampled => {
                self.sampled_partition_bytes.iter().map(|sum| sum * u64::from(tasks) / u64::from(sampled)).collect()
            }
        };
        let StageProfile { metrics, slowest_task_us, tasks_rerun, started_ms, finished_ms, .. } = self.profile;
        let elapsed_ms = finished_ms.zip(started_ms).map_or(0, |(finished, started)| finished.saturating_sub(started));
        let (operators, optimizations) = (self.profile.operators.clone(), self.profile.optimizations.clone());
        let effort =
            Effort { elapsed_ms, metrics, slowest_task_us, tasks_rerun, price_billionths: 0, operators, optimizations };
        StageSizes {
            stage: self.profile.id,
            tasks,
            rows,
            bytes,
            partition_bytes,
            is_estimate: !self.has_finished(),
            effort,
        }
    }
}

/// The tasks of a stage can differ, as when each runs one branch of a union. So each operator is matched by name with the
/// next that comes after the match before it, and one that is new goes before those that follow it.
fn add_operators(all: &mut Vec<OperatorProfile>, of_task: &[OperatorProfile]) {
    let mut next = 0;
    for operator in of_task {
        if let Some(skipped) = all[next..].iter().position(|known| known.name == operator.name) {
            let known = &mut all[next + skipped];
            known.rows += operator.rows;
            known.time_us += operator.time_us;
            known.peak_memory_bytes = known.peak_memory_bytes.max(operator.peak_memory_bytes);
            next += skipped + 1;
        } else if all.len() < MOST_OPERATORS {
            all.insert(next, operator.clone());
            next += 1;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn operators_add_up_over_tasks_that_differ() {
        let operator = |name: &str| OperatorProfile { name: name.into(), rows: 1, time_us: 1, peak_memory_bytes: 7 };
        let mut all = Vec::new();
        for task in [["Scan a", "Sort", "Sort"], ["Scan b", "Sort", "Sort"], ["Scan a", "Sort", "Sort"]] {
            add_operators(&mut all, &task.map(operator));
        }
        let sums: Vec<_> = all.iter().map(|it| (it.name.as_str(), it.rows, it.peak_memory_bytes)).collect();
        assert_eq!(sums, [("Scan b", 1, 7), ("Scan a", 2, 7), ("Sort", 3, 7), ("Sort", 3, 7)]);
    }
}
