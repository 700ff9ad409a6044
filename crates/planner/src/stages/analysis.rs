//! What can be said of each node before any stage runs.

use holdfast_plan::graph::{Graph, Kind, NodeIndex, Shrink};

use super::Sizing;
use super::exchange::Size;
use super::reuse::{self, Covered};

/// One task computes a shared subplan once for each mention, unless that has more operators than this when written out.
const MOST_REPEATED_OPERATORS: u64 = 500;
/// A shared aggregate without keys is worth a stage once its mentions would scan this many rows in all.
const LEAST_ROWS_OF_SHARED_TOTAL: u64 = 100_000;

pub struct Analysis {
    mentions: Vec<u32>,
    local: Vec<bool>,
    scanned: Vec<Size>,
    fact_rows: Vec<u64>,
    shares_of_keys: Vec<f64>,
    volatile: Vec<bool>,
    computed_once: Vec<bool>,
}

impl Analysis {
    pub fn of(graph: &Graph, sizing: Sizing, covered: &Covered) -> Self {
        let mut mentions = vec![0; graph.nodes.len()];
        mentions[graph.root] = 1;
        for (index, node) in graph.nodes.iter().enumerate().rev() {
            if mentions[index] > 0 {
                node.children().for_each(|child| mentions[child] += 1);
            }
        }

        let mut volatile: Vec<bool> = Vec::with_capacity(graph.nodes.len());
        // Whether it reads the latest rows of a recursion around it.
        let mut in_each_round: Vec<bool> = Vec::with_capacity(graph.nodes.len());
        for node in &graph.nodes {
            volatile.push(node.volatile || node.children().any(|child| volatile[child]));
            let is_recursive = match node.kind {
                Kind::WorkTable { .. } => true,
                Kind::Recursive { .. } => false,
                _ => node.children().any(|child| in_each_round[child]),
            };
            // Each round of a recursion reads these again.
            for child in node.children().filter(|child| is_recursive && !in_each_round[*child] && volatile[*child]) {
                mentions[child] *= 2;
            }
            in_each_round.push(is_recursive);
        }

        let scanned = scanned_sizes(graph, sizing, covered);
        let mut fact_rows: Vec<u64> = Vec::with_capacity(graph.nodes.len());
        for (node, scanned) in graph.nodes.iter().zip(&scanned) {
            let inputs = node.inputs.iter().map(|input| fact_rows[*input]);
            fact_rows.push(match node.kind {
                Kind::Scan(_) => scanned.rows,
                Kind::Union => inputs.fold(0, u64::saturating_add),
                _ => inputs.max().unwrap_or(0),
            });
        }
        let mut shares: Vec<bool> = Vec::with_capacity(graph.nodes.len());
        for node in &graph.nodes {
            shares.push(node.children().any(|child| mentions[child] > 1 || shares[child]));
        }
        let mut shares_of_keys: Vec<f64> = Vec::with_capacity(graph.nodes.len());
        for (node, scanned) in graph.nodes.iter().zip(&scanned) {
            let inputs = node.inputs.iter().map(|input| shares_of_keys[*input]);
            shares_of_keys.push(match &node.kind {
                Kind::Scan(scan) => scan.rows as f64 / scanned.rows.max(1) as f64,
                Kind::Partial(_, Shrink::Totals | Shrink::Any(_) | Shrink::First(_)) => 0.0,
                Kind::Union => inputs.fold(0.0, f64::max),
                _ => inputs.reduce(|a, b| a * b).unwrap_or(0.0),
            });
        }
        // One task computes a shared subplan once for each mention. Two float sums of it might then differ.
        let mut repeats_volatile: Vec<bool> = Vec::with_capacity(graph.nodes.len());
        for node in &graph.nodes {
            let repeats = |child: NodeIndex| repeats_volatile[child] || (mentions[child] > 1 && volatile[child]);
            repeats_volatile.push(node.children().any(repeats));
        }
        let is_local = |index: NodeIndex| {
            let self_contained = !shares[index] || (index == graph.root && !repeats_volatile[index]);
            self_contained && sizing.scans_little(scanned[index].bytes)
        };
        let local = (0..graph.nodes.len()).map(is_local).collect();
        let (mut operators, mut computed_once): (Vec<u64>, Vec<bool>) = (Vec::new(), Vec::new());
        for (index, node) in graph.nodes.iter().enumerate() {
            let written_out = node.children().map(|child| operators[child]).fold(1, u64::saturating_add);
            let is_partial_total =
                |input: &NodeIndex| matches!(graph.nodes[*input].kind, Kind::Partial(_, Shrink::Totals));
            let is_large_total = node.inputs.iter().any(is_partial_total)
                && scanned[index].rows.saturating_mul(mentions[index].into()) >= LEAST_ROWS_OF_SHARED_TOTAL;
            let is_dear = volatile[index] || is_large_total || written_out > MOST_REPEATED_OPERATORS;
            computed_once.push(mentions[index] > 1 && is_dear && !in_each_round[index]);
            operators.push(written_out);
        }
        Self { local, scanned, fact_rows, shares_of_keys, mentions, volatile, computed_once }
    }

    /// Whether several operators read the node. It then gets a stage, so that all see one execution of it.
    pub fn is_shared(&self, index: NodeIndex) -> bool {
        self.mentions[index] > 1
    }

    /// Whether even a task that computes all else by itself must read the node from a stage.
    pub fn is_computed_once(&self, index: NodeIndex) -> bool {
        self.computed_once[index]
    }

    /// Whether the node or any beneath it is.
    pub fn is_volatile(&self, index: NodeIndex) -> bool {
        self.volatile[index]
    }

    /// What the node and all beneath it read of their tables, before any filter.
    pub(super) fn scanned(&self, index: NodeIndex) -> Size {
        self.scanned[index]
    }

    /// A guess at the node's most rows: those of the largest table beneath it, as joins on a key add none.
    pub(super) fn fact_rows(&self, index: NodeIndex) -> u64 {
        self.fact_rows[index]
    }

    /// A guess at the share of another table's rows that would match one of the node's.
    pub(super) fn share_of_keys(&self, index: NodeIndex) -> f64 {
        self.shares_of_keys[index]
    }

    /// Whether the node and all beneath it should run in one task.
    pub fn is_local(&self, index: NodeIndex) -> bool {
        self.local[index]
    }
}

/// For each node, what it and all beneath it have to read of their tables.
fn scanned_sizes(graph: &Graph, sizing: Sizing, covered: &Covered) -> Vec<Size> {
    let mut scanned: Vec<Size> = Vec::with_capacity(graph.nodes.len());
    for (index, node) in graph.nodes.iter().enumerate() {
        let own = if let Kind::Scan(scan) = &node.kind {
            Size {
                rows: scan.files.rows(),
                bytes: scan.read_bytes().max(sizing.cached_open_cost(scan.files.opened_files())),
            }
        } else {
            Size { rows: 0, bytes: 0 }
        };
        scanned.push(
            node.children()
                .map(|child| scanned[child])
                .fold(own, |a, b| Size { rows: a.rows.saturating_add(b.rows), bytes: a.bytes.saturating_add(b.bytes) }),
        );
        if let Some((scan, share)) = reuse::share_saved(graph, index, covered, sizing) {
            scanned[index].bytes -= ((scanned[scan].bytes as f64 * share) as u64).min(scanned[index].bytes);
        }
    }
    scanned
}
