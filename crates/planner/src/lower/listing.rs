//! Decides whether a query is worth listing more files than usual before it is accepted.
//!
//! A co-located join or grouping is planned from the bounds of every file, which a scan of manifests does not have. Where
//! it would save a large shuffle, that is worth some seconds of planning.

use holdfast_plan::files::Files;
use holdfast_plan::graph::{Graph, Kind, NodeIndex};

/// For such a query, a coordinator lists this many times the files that it would otherwise.
pub const MORE_FILES: u64 = 20;

/// Whether a large join or grouping has a key by which an unlisted scan of at most `most_files` seems to be clustered.
/// It is large if it would hold more than `small_bytes`.
pub fn would_save_a_shuffle(graph: &Graph, most_files: u64, small_bytes: u64) -> bool {
    // By node and column: a guess at the number of values, if the column comes from such a scan and seems clustered.
    let mut clustered: Vec<Vec<Option<u64>>> = Vec::new();
    // By node: a guess at the size of its largest scan in memory.
    let mut scanned_bytes: Vec<u64> = Vec::new();
    for node in &graph.nodes {
        let is_large = |input: &NodeIndex| scanned_bytes[*input] > small_bytes;
        let of_input = |input: usize, column: usize| clustered[node.inputs[input]][column];
        let saves = match &node.kind {
            Kind::Join(join) => {
                node.inputs.iter().all(is_large)
                    && join.keys.iter().any(|[left, right]| of_input(0, *left).or(of_input(1, *right)).is_some())
            }
            Kind::Grouped { keys, .. } => {
                let mut values = keys.iter().filter_map(|key| of_input(0, *key));
                values.any(|values| values.saturating_mul(node.row_bytes.into()) > small_bytes)
            }
            _ => false,
        };
        if saves {
            return true;
        }
        let of_column = |column: usize| match &node.kind {
            Kind::Scan(scan) => {
                let fits = matches!(scan.files, Files::Manifests(_)) && scan.files.opened_files() <= most_files;
                (fits && scan.columns[column].seems_clustered).then_some(scan.columns[column].distinct)
            }
            Kind::Barrier => None,
            _ => node.origins[column].iter().find_map(|origin| of_input(origin.input, origin.column)),
        };
        let columns = (0..node.origins.len()).map(of_column).collect();
        clustered.push(columns);
        scanned_bytes.push(match &node.kind {
            Kind::Scan(scan) => scan.rows.saturating_mul(node.row_bytes.into()),
            _ => node.inputs.iter().map(|input| scanned_bytes[*input]).max().unwrap_or(0),
        });
    }
    false
}
