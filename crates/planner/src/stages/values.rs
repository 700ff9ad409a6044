//! Guesses at the values of each column. They are made from the leaves up, since many paths may lead to one node.

use holdfast_plan::graph::{Graph, Kind, ScanColumn};

use super::Progress;

#[derive(Clone, Copy, Debug)]
pub(super) struct Values {
    /// The most that the column can have, from what has run.
    pub most: Option<u64>,
    /// The same, but not bounded by a guess at how many rows pass a scan's filters, which may be far too low.
    pub most_if_all_pass: Option<u64>,
    pub reach: Reach,
}

/// The scans that a column comes from.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Reach {
    pub rows: u64,
    pub distinct: u64,
    pub nulls: f32,
    /// Whether an expression makes some of the values, so that no statistics say how many are NULL.
    pub is_computed: bool,
    /// The least and the greatest value in their tables, for numbers and times.
    pub ends: Option<(f64, f64)>,
}

impl Values {
    /// By node and column.
    pub fn of_columns(graph: &Graph, progress: &Progress) -> Vec<Vec<Self>> {
        let mut all: Vec<Vec<Self>> = Vec::with_capacity(graph.nodes.len());
        for (index, node) in graph.nodes.iter().enumerate() {
            let of_column = |column: usize| {
                let origins = node.origins[column].iter().map(|origin| all[node.inputs[origin.input]][origin.column]);
                let made_here = Reach { is_computed: node.is_projection, ..Reach::default() };
                let reach = origins.clone().map(|origin| origin.reach).reduce(Reach::and).unwrap_or(made_here);
                let most = |of: fn(Self) -> Option<u64>| match &node.kind {
                    Kind::Union => origins.clone().map(of).reduce(|a, b| Some(a?.saturating_add(b?))).flatten(),
                    _ => origins.clone().filter_map(of).min(),
                };
                let (most, most_if_all_pass, reach) = match &node.kind {
                    Kind::Scan(scan) => {
                        let ScanColumn { distinct, nulls, .. } = scan.columns[column];
                        let ends = scan.spec.estimates[scan.spec.output[column]].ends;
                        let reach = Reach { rows: scan.rows, distinct, nulls, is_computed: false, ends };
                        (Some(distinct), (distinct < scan.rows).then_some(distinct), reach)
                    }
                    _ => (most(|it| it.most), most(|it| it.most_if_all_pass), reach),
                };
                let bounded = |most: Option<u64>| most.into_iter().chain(progress.rows.get(&index).copied()).min();
                Self { most: bounded(most), most_if_all_pass: bounded(most_if_all_pass), reach }
            };
            all.push((0..node.origins.len()).map(of_column).collect());
        }
        all
    }
}

impl Reach {
    fn and(self, other: Self) -> Self {
        Self {
            rows: self.rows.saturating_add(other.rows),
            distinct: self.distinct.max(other.distinct),
            nulls: self.nulls.max(other.nulls),
            is_computed: self.is_computed || other.is_computed,
            ends: self.ends.zip(other.ends).map(|(a, b)| (a.0.min(b.0), a.1.max(b.1))),
        }
    }
}
