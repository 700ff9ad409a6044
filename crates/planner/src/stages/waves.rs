//! A LIMIT without an order scans its table in growing waves, and stops once it has enough.

use holdfast_plan::body::{Action, Routing};
use holdfast_plan::graph::{Kind, NodeIndex, Shrink};
use holdfast_protocol::{Repeatability, StageId};

use super::fragment::{Fragment, Partitioning, PortKind};
use super::progress::Layout;
use super::{Decided, Walk};

/// Each wave ends this many times as far into the table as the last.
const GROWTH: usize = 4;

impl Walk<'_> {
    /// How many of the node's rows are enough, if any will do.
    ///
    /// This is the one place where a size decides what is read. It may, because a rebuilt wave has as many rows as
    /// the first, if other ones, provided that nothing beneath it is volatile.
    pub(super) fn enough_rows(&self, index: NodeIndex) -> Option<u64> {
        match self.graph.nodes[index].kind {
            Kind::Partial(_, Shrink::Any(rows)) if !self.analysis.is_volatile(index) => Some(rows),
            _ => None,
        }
    }

    /// In one task, at least `enough` of the fragment's rows, or all of them.
    pub(super) fn gather_in_waves(
        &mut self,
        index: NodeIndex,
        mut fragment: Fragment,
        enough: u64,
    ) -> Decided<Fragment> {
        let Partitioning::Splits(port, _) = fragment.partitioning else { unreachable!("only a scan is read in waves") };
        let PortKind::Scan(scan) = self.ports[port] else { unreachable!("port {port} is not a scan") };
        let splits = self.scan(scan).splits.len();
        let waves = self.progress.materialized.iter().filter_map(|materialized| match materialized.layout {
            Layout::Wave { scan: own, end } if materialized.node == index && own == scan => {
                Some((materialized.stage, end))
            }
            _ => None,
        });
        let mut waves: Vec<(StageId, usize)> = waves.collect();
        let start = waves.last().map_or(0, |(_, end)| *end);
        if waves.is_empty() || (start < splits && self.rows_of(&waves)? < enough) {
            let end = (start * GROWTH).max(1).min(splits);
            fragment.partitioning = Partitioning::Splits(port, start..end);
            let layout = (Routing::Single, Layout::Wave { scan, end }, 1);
            waves.push((self.materialize(index, fragment, layout, Repeatability::Equivalent), end));
            if end < splits {
                self.rows_of(&waves)?;
            }
        }
        let reads = waves.into_iter().map(|(stage, _)| self.read_whole(stage)).collect();
        let union = Action::Union { port: self.port(PortKind::Union), schema: self.graph.nodes[index].schema.clone() };
        Ok(Fragment::combine(index, union, reads))
    }

    fn rows_of(&mut self, waves: &[(StageId, usize)]) -> Decided<u64> {
        waves.iter().map(|(stage, _)| Ok(self.sizes(*stage)?.rows)).sum()
    }
}
