//! Spreads the rows of a write over tasks, each of which makes a file for every partition that it meets.
//!
//! Rows are written where they are made if every task is known to have plenty. Otherwise they are shuffled first, and
//! their real size says how many tasks there should be.
//!
//! A data file may have only one deletion vector, so all the rows that delete from one file must meet in one task.

use std::ops::Range;

use holdfast_plan::body::{Port, Routing};
use holdfast_plan::graph::{Kind, NodeIndex};
use holdfast_plan::write::{CHANGE_COLUMNS, WriteSpec};
use holdfast_protocol::Read;

use super::fragment::{Fragment, Partitioning};
use super::progress::Layout;
use super::weights::even_runs;
use super::{Decided, Walk};

const LEAST_PARTITIONS_OF_CHANGES: u32 = 32;

impl Walk<'_> {
    pub(super) fn spread_for_writing(&mut self, spec: &WriteSpec) -> Decided<Fragment> {
        let root = self.graph.root;
        let columns = self.graph.nodes[root].origins.len();
        if spec.target.is_some() {
            return self.spread_changes(columns - CHANGE_COLUMNS - spec.partition_fields..columns - CHANGE_COLUMNS);
        }
        let keys = Vec::from_iter(columns - spec.partition_fields..columns);
        let stage = match self.progress.materialized_for(root, &keys) {
            Some(materialized) => materialized.stage,
            None => {
                let fragment = self.compute(root)?;
                if let Partitioning::Splits(port, splits) = &fragment.partitioning
                    && !splits.is_empty()
                    && splits.len() == spec.splits_in_partitions.iter().sum::<usize>()
                {
                    return Ok(Fragment { partitioning: Partitioning::Compacted(*port), ..fragment });
                }
                let bytes = self.guess_bytes(root, &fragment);
                let tasks = || self.tasks(&fragment.partitioning, &fragment.whole, &[]).0.len() as u64;
                let is_plenty = self.has_known_rows(root) && self.sizing.fills_a_file(bytes / tasks());
                let keeps_order = spec.unload.is_some() && fragment.is_ordered();
                if fragment.is_single() || keeps_order || (keys.is_empty() && is_plenty) {
                    return Ok(fragment);
                }
                let partitions = if keys.is_empty() { 1 } else { self.sizing.partitions(bytes) };
                self.cut(root, fragment, &keys, partitions)
            }
        };
        self.sizes(stage)?;
        Ok(self.read_partitioned(stage, Partitioning::Files))
    }

    /// `partition` is the columns that have the rows' new partitions.
    fn spread_changes(&mut self, partition: Range<usize>) -> Decided<Fragment> {
        let (root, file) = (self.graph.root, partition.end + 1);
        let stage = match self.progress.materialized_for(root, &[]) {
            Some(materialized) => materialized.stage,
            None => {
                let fragment = self.compute(root)?;
                if fragment.is_single() {
                    return Ok(fragment);
                }
                // The guess may be far too low, and partitions of deletes cannot be divided afterwards.
                let half = self.sizing.partitions(self.guess_bytes(root, &fragment)).max(LEAST_PARTITIONS_OF_CHANGES);
                let routing = Routing::Changes { file, keys: partition.collect(), half };
                self.cut_as(root, fragment, (routing, Layout::Plain, 2 * half))
            }
        };
        self.sizes(stage)?;
        Ok(self.read_partitioned(stage, Partitioning::Files))
    }

    /// A guess at what a filter or a join leaves can be a thousand times too high, and the files would stay for good.
    fn has_known_rows(&self, index: NodeIndex) -> bool {
        let node = &self.graph.nodes[index];
        match &node.kind {
            Kind::Scan(scan) => scan.rows >= scan.files.rows() / 10 * 9,
            _ => node.is_projection && self.has_known_rows(node.inputs[0]),
        }
    }

    /// Neighbouring partitions share a task. One that is too large for a task is divided by its producers, unless
    /// it has deletes.
    pub(super) fn reads_for_files(&self, port: Port) -> Vec<Read> {
        let stage = self.stage_at(port);
        let weights = Vec::from_iter((0..stage.partitions).map(|partition| stage.bytes_in(partition..partition + 1)));
        let total: u64 = weights.iter().sum();
        let tasks = self.sizing.write_tasks(total);
        let mut reads = Vec::new();
        let has_deletes = self.graph.write.as_ref().is_some_and(|spec| spec.target.is_some());
        let first_divisible = if has_deletes { weights.len() / 2 } else { 0 };
        let pieces = |run: &Range<usize>| {
            let bytes = u128::from(weights[run.clone()].iter().sum::<u64>());
            (bytes * u128::from(tasks) / u128::from(total.max(1))).max(1) as u64
        };
        let apart = |run: Range<usize>| {
            let middle = if pieces(&run) > 1 { first_divisible.clamp(run.start, run.end) } else { run.end };
            [run.start..middle, middle..run.end].into_iter().filter(|part| !part.is_empty())
        };
        for run in even_runs(&weights, tasks).into_iter().flat_map(apart) {
            let pieces = if run.start < first_divisible { 1 } else { pieces(&run) };
            reads.extend(even_runs(&vec![1; stage.tasks as usize], pieces).into_iter().map(|producers| Read {
                producers: producers.start as u32..producers.end as u32,
                partitions: run.start as u32..run.end as u32,
            }));
        }
        reads
    }
}
