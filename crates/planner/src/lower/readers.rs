//! Tells each scan which of its columns other scans of the query read too, so that workers fetch those only once.

use std::collections::HashMap;

use holdfast_plan::graph::{Kind, Node, NodeIndex};
use holdfast_plan::scan::ScanSpec;

pub fn count(nodes: &mut [Node], root: NodeIndex) {
    // The second mention of a shared subplan leaves scans behind that nothing reads.
    let mut reached = vec![false; nodes.len()];
    reached[root] = true;
    for (index, node) in nodes.iter().enumerate().rev() {
        if reached[index] {
            node.children().for_each(|child| reached[child] = true);
        }
    }
    let mut specs: Vec<&mut ScanSpec> = Vec::new();
    for (node, is_reached) in nodes.iter_mut().zip(reached) {
        if let (Kind::Scan(scan), true) = (&mut node.kind, is_reached) {
            specs.push(&mut scan.spec);
        }
    }
    let mut counts = HashMap::<_, u8>::new();
    for name in specs.iter().flat_map(|spec| names(spec)) {
        counts.entry(name).and_modify(|count| *count = count.saturating_add(1)).or_insert(1);
    }
    for spec in specs {
        spec.readers = names(spec).map(|name| counts[&name]).collect();
    }
}

fn names(spec: &ScanSpec) -> impl Iterator<Item = (String, String)> {
    spec.columns.iter().map(|column| (spec.table().to_owned(), column.field.name().clone()))
}
