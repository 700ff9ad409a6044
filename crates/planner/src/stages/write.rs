//! Spreads the rows of a write over tasks, each of which makes a file for every partition that it meets.
//!
//! Rows are written where they are made if every task is known to have plenty. Otherwise they are shuffled first, and
//! their real size says how many tasks there should be.

use holdfast_plan::body::Port;
use holdfast_plan::graph::{Kind, NodeIndex};
use holdfast_plan::write::WriteSpec;
use holdfast_protocol::Read;

use super::fragment::{Fragment, Partitioning};
use super::weights::even_runs;
use super::{Decided, Walk};

impl Walk<'_> {
    pub(super) fn spread_for_writing(&mut self, spec: &WriteSpec) -> Decided<Fragment> {
        let root = self.graph.root;
        let columns = self.graph.nodes[root].origins.len();
        let keys = Vec::from_iter(columns - spec.partition_fields..columns);
        let stage = match self.progress.materialized_for(root, &keys) {
            Some(materialized) => materialized.stage,
            None => {
                let fragment = self.compute(root)?;
                let bytes = self.guess_bytes(root, &fragment);
                let tasks = || self.tasks(&fragment.partitioning, &fragment.whole, &[]).0.len() as u64;
                let is_plenty = self.has_known_rows(root) && self.sizing.fills_a_file(bytes / tasks());
                if fragment.is_single() || (keys.is_empty() && is_plenty) {
                    return Ok(fragment);
                }
                let partitions = if keys.is_empty() { 1 } else { self.sizing.partitions(bytes) };
                self.cut(root, fragment, &keys, partitions)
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

    /// Neighbouring partitions share a task. One that is too large for a task is divided by its producers.
    pub(super) fn reads_for_files(&self, port: Port) -> Vec<Read> {
        let stage = self.stage_at(port);
        let weights = Vec::from_iter((0..stage.partitions).map(|partition| stage.bytes_in(partition..partition + 1)));
        let total: u64 = weights.iter().sum();
        let tasks = self.sizing.write_tasks(total);
        let mut reads = Vec::new();
        for run in even_runs(&weights, tasks) {
            let bytes = u128::from(weights[run.clone()].iter().sum::<u64>());
            let pieces = (bytes * u128::from(tasks) / u128::from(total.max(1))).max(1) as u64;
            reads.extend(even_runs(&vec![1; stage.tasks as usize], pieces).into_iter().map(|producers| Read {
                producers: producers.start as u32..producers.end as u32,
                partitions: run.start as u32..run.end as u32,
            }));
        }
        reads
    }
}
