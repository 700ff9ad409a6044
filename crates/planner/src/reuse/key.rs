//! The key of a reusable subplan.
//!
//! It is a hash of the scope and of every operator as it is sent to workers, so a new field is in the key by default. By
//! then views, access rules, `now()` and the time zone are part of the operators. The other tables beneath the subplan are in
//! it with all their files. A kind of operator that is not listed here has no key, and nor has anything volatile.
//!
//! Two things are left to each entry: the extents of the main scan, and the constants of that scan's comparisons.

use std::collections::HashMap;
use std::sync::Arc;

use datafusion::logical_expr::Operator::{And, Gt, GtEq, Lt, LtEq, Or};
use datafusion::physical_expr::expressions::{BinaryExpr, Column, Literal};
use holdfast_plan::graph::{Graph, Kind, NodeIndex, Scan, Shrink};
use holdfast_plan::reuse::{Comparison, extent_ids, threshold_at};
use holdfast_plan::scan::ScanSpec;
use holdfast_plan::template::Expr;
use holdfast_protocol::sabotage::is_left_out;
use holdfast_protocol::{KeyBuilder, ReuseKey, codec};
use holdfast_tables::schema::MetadataColumn;

pub struct Keys<'a> {
    graph: &'a Graph,
    scope: &'a [u8],
    /// The keys of whole subplans, by their tops. Many paths may lead to one.
    known: HashMap<NodeIndex, Option<ReuseKey>>,
}

impl<'a> Keys<'a> {
    pub fn new(graph: &'a Graph, scope: &'a [u8]) -> Self {
        Self { graph, scope, known: HashMap::new() }
    }

    /// The key of the subplan that leads from `scan` up this path, and the comparisons that are left out of it.
    pub fn of_path(
        &mut self,
        path: &[NodeIndex],
        scan: &Scan,
        mut filters: Vec<Expr>,
    ) -> Option<(ReuseKey, Vec<Comparison>)> {
        let mut comparisons = Vec::new();
        filters.iter_mut().for_each(|filter| *filter = without_thresholds(filter, &scan.spec, &mut comparisons));
        filters.retain(|_| !is_left_out("filters"));
        let spec = of_spec(&scan.spec.clone().with_filters(&filters).ok()?)?;
        let mut key =
            spec.part("scope", self.scope).part("disabled-optimizations", self.graph.disabled_optimizations).build();
        for pair in path.windows(2) {
            key = self.of_operator(pair[1], Some((pair[0], key)))?;
        }
        Some((key, comparisons))
    }

    /// A key for all rows of a node.
    fn of_whole(&mut self, index: NodeIndex) -> Option<ReuseKey> {
        if let Some(known) = self.known.get(&index) {
            return *known;
        }
        let key = match &self.graph.nodes[index].kind {
            Kind::Scan(scan) => of_spec(&scan.spec)
                .zip(scan.files.listed())
                .map(|(spec, splits)| spec.part("other-tables", extent_ids(splits)).build()),
            _ => self.of_operator(index, None),
        };
        self.known.insert(index, key);
        key
    }

    /// `on_path` is the input that leads to the main scan, with its key.
    fn of_operator(&mut self, index: NodeIndex, on_path: Option<(NodeIndex, ReuseKey)>) -> Option<ReuseKey> {
        let node = &self.graph.nodes[index];
        let is_listed = matches!(
            node.kind,
            Kind::RowWise(_)
                | Kind::Barrier
                | Kind::Join(_)
                | Kind::Union
                | Kind::Grouped { .. }
                | Kind::Partial(_, Shrink::Groups | Shrink::Totals)
        );
        if !is_listed || node.volatile {
            return None;
        }
        let of_child = |child| match on_path {
            Some((input, key)) if input == child => Some(key),
            _ => self.of_whole(child),
        };
        let children: Vec<ReuseKey> = node.children().map(of_child).collect::<Option<_>>()?;
        let (inputs, subqueries) = children.split_at(node.inputs.len());
        let subqueries = Vec::from_iter(node.scalars.iter().map(|(number, _)| number).zip(subqueries));
        let operator = KeyBuilder::default().part("operators", codec::encode(&(&node.kind, &node.schema)));
        Some(operator.part("inputs", inputs).part("subqueries", subqueries).build())
    }
}

fn of_spec(spec: &ScanSpec) -> Option<KeyBuilder> {
    let is_of_file = |metadata| matches!(metadata, None | Some(MetadataColumn::Path | MetadataColumn::Position));
    let mut spec = spec.columns.iter().all(|column| is_of_file(column.metadata)).then(|| spec.without_advice())?;
    if is_left_out("columns") {
        spec.columns = Arc::default();
    }
    Some(KeyBuilder::default().part("scan", codec::encode(&spec)))
}

/// Takes the constant out of each comparison with a column that is reached through `AND` and `OR`.
fn without_thresholds(filter: &Expr, spec: &ScanSpec, found: &mut Vec<Comparison>) -> Expr {
    /// Every entry has a range of thresholds for each comparison.
    const MOST_COMPARISONS: usize = 8;
    let Some(binary) = filter.downcast_ref::<BinaryExpr>() else { return filter.clone() };
    let [left, right] = if matches!(binary.op(), And | Or) {
        [binary.left(), binary.right()].map(|operand| without_thresholds(operand, spec, found))
    } else if let Some(comparison) = comparison(binary, spec).filter(|_| found.len() < MOST_COMPARISONS) {
        found.push(comparison);
        // No real column has this position, so the filter cannot be mistaken for another.
        [binary.left().clone(), Arc::new(Column::new("threshold", spec.columns.len()))]
    } else {
        return filter.clone();
    };
    Arc::new(BinaryExpr::new(left, *binary.op(), right))
}

fn comparison(binary: &BinaryExpr, spec: &ScanSpec) -> Option<Comparison> {
    const LONGEST_THRESHOLD_BYTES: usize = 64;
    let column = binary.left().downcast_ref::<Column>()?.index();
    let constant = binary.right().downcast_ref::<Literal>()?.value();
    let at = threshold_at(constant).filter(|at| at.0.len() <= LONGEST_THRESHOLD_BYTES)?;
    let threshold = match binary.op() {
        GtEq | Lt => at,
        Gt | LtEq => at.next(),
        _ => return None,
    };
    (constant.data_type() == *spec.columns[column].field.data_type()).then_some(Comparison { column, threshold })
}
