//! The key of a query's result: its whole graph, with the very files that its scans read.
//!
//! Only estimates and times are left out. They change no result, and change with every commit, also with one whose files
//! the query does not read. Any other field, also a new one, is part of the key.

use holdfast_plan::files::Files;
use holdfast_plan::graph::{Graph, Kind};
use holdfast_plan::split::Splits;
use holdfast_protocol::{KeyBuilder, ReuseKey, codec};

#[derive(Clone, Copy, Debug)]
pub struct ResultKey {
    pub key: ReuseKey,
    /// A guess at the table data that a run would scan.
    pub scan_bytes: u64,
}

impl ResultKey {
    pub(crate) fn of(mut graph: Graph) -> Self {
        let (mut parts, scan_bytes) = (KeyBuilder::default(), graph.read_bytes());
        graph.reusable.clear();
        for node in &mut graph.nodes {
            node.row_bytes = 0;
            if let Kind::Scan(scan) = &mut node.kind {
                (scan.rows, scan.columns, scan.spec.estimates, scan.spec.store_clock) = Default::default();
                let files = std::mem::replace(&mut scan.files, Files::Listed(Splits(Vec::new())));
                parts = parts.part("files", codec::encode(&files));
            }
        }
        Self { key: parts.part("operators", codec::encode(&graph)).build(), scan_bytes }
    }
}
