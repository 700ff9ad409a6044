//! Finds the subplans whose partial results are worth keeping between queries.
//!
//! ```text
//! Aggregate, final                     Aggregate, final
//!   Aggregate, partial                   Reuse: kept rows for the old files of events, and for the others:
//!     Join                        =>       Aggregate, partial
//!       Scan lanes                           Join
//!       Scan events                            Scan lanes
//!                                              Scan events
//! ```
//!
//! That is right only if each operator between the scan and the top treats each of the scan's rows by itself. It would be
//! wrong for `lanes LEFT JOIN events`: whether a lane has no event depends on all files at once.
//!
//! The top is a partial aggregate. Or else it gives the few rows that pass a scan's filters, to a top-N or to the side of a
//! join that is held in memory.

mod key;
mod viewers;

use std::sync::LazyLock;

use datafusion::execution::TaskContext;
use datafusion::physical_expr::utils::{Guarantee, LiteralGuarantee};
use holdfast_partials::Shards;
use holdfast_plan::files::Files;
use holdfast_plan::graph::{Graph, Kind, NodeIndex, Scan, Shrink};
use holdfast_plan::reuse::{LEAST_WORK, Reusable, work_of_extents};
use holdfast_plan::scan::ColumnEstimate;
use holdfast_plan::template::Expr;

use key::Keys;
pub use viewers::best_graph;

/// A subplan is left alone if it is known to make more than one row of so many that it scans.
const LEAST_REDUCTION: u64 = 32;
/// A grouping is left alone if it is known to have more groups than this, which no entry could hold.
const MOST_GROUPS: u64 = 256 << 10;
const MANY_VALUES: f64 = 30_000.;

static DECODING: LazyLock<TaskContext> = LazyLock::new(|| holdfast_functions::session().into());

/// `scope` says among which queries entries are shared.
pub fn find(graph: &Graph, scope: &[u8]) -> Vec<Reusable> {
    // A recursion runs its inputs again and again.
    if !graph.may_reuse || graph.nodes.iter().any(|it| matches!(it.kind, Kind::Recursive { .. })) {
        return Vec::new();
    }
    let mut readers = vec![Vec::new(); graph.nodes.len()];
    for (index, node) in graph.nodes.iter().enumerate().rev() {
        if index == graph.root || !readers[index].is_empty() {
            node.children().for_each(|child| readers[child].push(index));
        }
    }
    let mut scanned_rows: Vec<u64> = Vec::with_capacity(graph.nodes.len());
    for node in &graph.nodes {
        let own = if let Kind::Scan(scan) = &node.kind { scan.files.rows() } else { 0 };
        scanned_rows.push(node.children().map(|child| scanned_rows[child]).fold(own, u64::saturating_add));
    }
    let (search, mut keys) = (Search { graph, readers, scanned_rows }, Keys::new(graph, scope));
    let reusable = |index: NodeIndex| {
        let Kind::Scan(scan) = &graph.nodes[index].kind else { return None };
        let (path, top) = is_enough_work(scan).then(|| search.path_from(index, scan))??;
        let filters = scan.spec.decode_filters(&DECODING).ok()?;
        let passing_rows = passing_rows(scan, &filters);
        let groups = search.known_groups(top).min(passing_rows);
        let is_small = match graph.nodes[top].kind {
            Kind::Partial(..) => groups <= MOST_GROUPS.min(scan.files.rows() / LEAST_REDUCTION),
            _ => passing_rows <= scan.files.rows() / LEAST_REDUCTION,
        };
        if !is_small {
            return None;
        }
        let (key, comparisons) = keys.of_path(&path, scan, filters)?;
        Some(Reusable {
            top,
            scan: index,
            key,
            shards: Shards::for_rows(scan.files.rows()),
            schema: graph.nodes[top].schema.clone(),
            comparisons,
            groups,
            passing_rows,
            has_viewers_filter: false,
        })
    };
    (0..graph.nodes.len()).filter_map(reusable).collect()
}

fn is_enough_work(scan: &Scan) -> bool {
    match &scan.files {
        Files::Listed(splits) => splits.iter().flat_map(work_of_extents).fold(0, u64::saturating_add) >= LEAST_WORK,
        Files::Manifests(_) => true,
    }
}

/// A guess at the rows that pass a scan's filters. Unlike the scan's own guess, it sees that `customer = 7` leaves few.
fn passing_rows(scan: &Scan, filters: &[Expr]) -> u64 {
    let required = filters.iter().flat_map(LiteralGuarantee::analyze).filter(|it| it.guarantee == Guarantee::In);
    let shares = required.filter_map(|LiteralGuarantee { column, literals, .. }| {
        let column = scan.spec.columns.iter().position(|it| *it.field.name() == column.name)?;
        Some(literals.len() as f64 / scan.spec.estimates[column].distinct)
    });
    scan.rows.min((scan.files.rows() as f64 * shares.fold(1., f64::min)) as u64)
}

struct Search<'a> {
    graph: &'a Graph,
    /// For each node, those that read it, once for each mention.
    readers: Vec<Vec<NodeIndex>>,
    /// For each node, the rows in the files of all scans beneath it.
    scanned_rows: Vec<u64>,
}

impl Search<'_> {
    /// The nodes from a scan up to the top of its reusable subplan, and that top.
    fn path_from(&self, start: NodeIndex, scan: &Scan) -> Option<(Vec<NodeIndex>, NodeIndex)> {
        let (mut path, mut below) = (vec![start], start);
        loop {
            let &[index] = &self.readers[below][..] else { return None };
            let node = &self.graph.nodes[index];
            // Any change to another table makes all entries useless, and the largest table is the one that changes most.
            let is_largest = self.scanned_rows[index] / 2 < self.scanned_rows[start];
            match &node.kind {
                Kind::Join(_) if node.inputs[0] == below => {
                    return is_largest.then_some((path, below));
                }
                _ if !is_largest || node.inputs.last() != Some(&below) => return None,
                Kind::RowWise(_) | Kind::Barrier => {}
                // A top-N skips the files that cannot beat its rows so far, which saves more where a column is in order.
                Kind::Partial(_, Shrink::First(_)) => {
                    return scan.columns.iter().all(|column| !column.seems_clustered).then_some((path, below));
                }
                Kind::Join(join) if join.sides[0].replicable => {}
                // A bare `min` or `max` skips whatever cannot beat its best value so far, which saves more.
                Kind::Partial(template, Shrink::Totals) if template.has_dynamic_filter() => return None,
                Kind::Partial(_, Shrink::Groups | Shrink::Totals) => {
                    path.push(index);
                    return Some((path, index));
                }
                _ => return None,
            }
            path.push(index);
            below = index;
        }
    }

    /// The most values that any one key of a grouping is known to have. Keys of which nothing is known count as
    /// few, and a task that finds them many stops keeping its rows.
    fn known_groups(&self, index: NodeIndex) -> u64 {
        let node = &self.graph.nodes[index];
        let columns = (0..node.origins.len()).filter(|_| matches!(node.kind, Kind::Partial(..)));
        columns.filter_map(|column| self.known_values(index, column)).max().unwrap_or(0)
    }

    fn known_values(&self, index: NodeIndex, column: usize) -> Option<u64> {
        let node = &self.graph.nodes[index];
        match (&node.kind, node.origins[column].first()) {
            (Kind::Scan(scan), _) => {
                // Without a range of numbers or times, a guess rests on one sample, and is believed only if it is large.
                let ColumnEstimate { distinct, ends } = scan.spec.estimates[scan.spec.output[column]];
                (ends.is_some() || distinct > MANY_VALUES).then_some(scan.columns[column].distinct)
            }
            (_, origin) => self.known_values(node.inputs[origin?.input], origin?.column),
        }
    }
}
