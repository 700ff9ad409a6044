//! A LIMIT without an order scans its table in growing waves, and stops once it has enough rows, or enough distinct ones.

use holdfast_plan::body::{Action, Routing};
use holdfast_plan::graph::{Kind, NodeIndex, Shrink};
use holdfast_protocol::{Optimization, Repeatability, StageId};

use super::fragment::{Fragment, Partitioning, PortKind};
use super::progress::Layout;
use super::{Decided, Waiting, Walk};

/// Each wave ends this many times as far into the table as the last.
pub(super) const GROWTH: usize = 4;
/// One task merges a wave's groups, and each split may repeat all that are known.
const MOST_MERGED_ROWS: u64 = 1_000_000;

impl Walk<'_> {
    /// How many of the node's rows are enough, if any will do.
    ///
    /// Only in this module does a size decide what is read. It may, because a rebuilt wave has as many rows as
    /// the first, if other ones, provided that nothing beneath it is volatile.
    pub(super) fn enough_rows(&self, index: NodeIndex) -> Option<u64> {
        match self.graph.nodes[index].kind {
            Kind::Partial(_, Shrink::Any(rows)) if !self.analysis.is_volatile(index) => {
                Optimization::LimitInWaves.is_enabled().then_some(rows)
            }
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
        let (scan, splits) = self.scan_of(&fragment).expect("only a scan is read in waves");
        let mut waves = self.waves(index, scan);
        let start = waves.last().map_or(0, |(_, end)| *end);
        if waves.is_empty() || (start < splits && self.rows_of(&waves)? < enough) {
            let (end, _) = self.narrow_to_wave(&mut fragment, start)?;
            waves.push((self.cut_wave(index, fragment, scan, end), end));
            if end < splits {
                self.rows_of(&waves)?;
            }
        }
        Ok(self.read_waves(index, scan))
    }

    /// How many groups of a final grouping are enough, if any will do and a part of the table is likely to have them.
    ///
    /// A size may decide here too. If the splits of some waves have enough groups, every attempt finds enough, and
    /// otherwise every attempt finds them all.
    pub(super) fn enough_groups(&self, index: NodeIndex, keys: &[usize]) -> Option<u64> {
        let partial = *self.graph.nodes[index].inputs.first()?;
        let Kind::Partial(_, Shrink::AnyGroups(enough)) = self.graph.nodes[partial].kind else { return None };
        (!self.analysis.is_volatile(partial)
            && self.most_groups(partial, keys) >= enough as f64
            && Optimization::LimitInWaves.is_enabled())
        .then_some(enough)
    }

    /// At least `enough` groups of a final grouping, or all of them.
    ///
    /// Tasks may find the same groups, so after each wave one task merges it with the earlier ones, and its rows are
    /// counted. Once more waves are unlikely to help, the rest of the table is scanned and shuffled as usual.
    pub(super) fn group_in_waves(&mut self, index: NodeIndex, keys: &[usize], enough: u64) -> Decided<Fragment> {
        let node = &self.graph.nodes[index];
        let partial = node.inputs[0];
        let mut fragment = self.distribute_unresolved(partial, keys)?;
        if let Some((scan, splits)) = self.scan_of(&fragment) {
            let merges = self.waves(index, scan);
            let counts = merges.iter().map(|(stage, _)| Ok(self.sizes(*stage)?.rows)).collect::<Decided<Vec<_>>>()?;
            let (merged, start) = merges.last().map_or((None, 0), |(stage, end)| (Some(*stage), *end));
            if let Some(merged) = merged.filter(|_| counts.last() >= Some(&enough)) {
                return Ok(self.read_whole(merged));
            }
            let all_rows = fragment.rows;
            let (end, all) = self.narrow_to_wave(&mut fragment, start)?;
            let width =
                if let Partitioning::Resolved(wave) = &fragment.partitioning { wave.tasks.len() } else { end - start };
            if end < splits && is_worth_a_wave(&counts, width) {
                self.cut_wave(partial, fragment, scan, end);
                let merge = self.read_waves(partial, scan).apply(index, node);
                let merge = self.cut_wave(index, merge, scan, end);
                self.awaited.insert(merge);
                return Err(Waiting);
            }
            (fragment.partitioning, fragment.rows) = (all, all_rows);
            // The rest of a list is scanned beside the waves. A scan of manifests starts again without them.
            if let (Partitioning::Splits(port, _), 1..) = (&fragment.partitioning, start) {
                fragment.partitioning = Partitioning::Splits(*port, start..splits);
                let branches = vec![fragment, self.read_waves(partial, scan)];
                fragment = self.union_of(partial, branches);
            }
        }
        let fragment = self.resolve(fragment)?;
        Ok(self.bring_together(partial, fragment, keys, keys)?.apply(index, node))
    }

    /// The scan by which the fragment is divided among tasks, and the position at which its last wave would end.
    fn scan_of(&self, fragment: &Fragment) -> Option<(NodeIndex, usize)> {
        match &fragment.partitioning {
            Partitioning::Splits(port, all) if let PortKind::Scan(scan) = self.ports[*port] => Some((scan, all.end)),
            Partitioning::Unresolved(unresolved) => Some((unresolved.scan, self.end_of_waves(unresolved.scan))),
            _ => None,
        }
    }

    /// Narrows the fragment to the wave that begins at `start`. Returns where that ends, and the former partitioning.
    fn narrow_to_wave(&mut self, fragment: &mut Fragment, start: usize) -> Decided<(usize, Partitioning)> {
        let all = std::mem::replace(&mut fragment.partitioning, Partitioning::Single);
        let end = match &all {
            Partitioning::Splits(port, splits) => {
                let end = (start * GROWTH).max(1).min(splits.end);
                fragment.partitioning = Partitioning::Splits(*port, start..end);
                end
            }
            Partitioning::Unresolved(unresolved) => self.resolve_wave(fragment, unresolved, start)?,
            _ => unreachable!("only a scan is read in waves"),
        };
        Ok((end, all))
    }

    /// The node's waves over the scan so far, and where each ends.
    fn waves(&self, index: NodeIndex, scan: NodeIndex) -> Vec<(StageId, usize)> {
        let waves = self.progress.materialized.iter().filter_map(|it| match it.layout {
            Layout::Wave { scan: own, end } if it.node == index && own == scan => Some((it.stage, end)),
            _ => None,
        });
        waves.collect()
    }

    fn cut_wave(&mut self, index: NodeIndex, fragment: Fragment, scan: NodeIndex, end: usize) -> StageId {
        Optimization::LimitInWaves.record(1);
        self.materialize(index, fragment, (Routing::Single, Layout::Wave { scan, end }, 1), Repeatability::Equivalent)
    }

    /// All rows of the node's waves so far, in one task.
    fn read_waves(&mut self, index: NodeIndex, scan: NodeIndex) -> Fragment {
        let reads = self.waves(index, scan).into_iter().map(|(stage, _)| self.read_whole(stage)).collect();
        let union = Action::Union { port: self.port(PortKind::Union), schema: self.graph.nodes[index].schema.clone() };
        Fragment::combine(index, union, reads)
    }

    fn rows_of(&mut self, waves: &[(StageId, usize)]) -> Decided<u64> {
        waves.iter().map(|(stage, _)| Ok(self.sizes(*stage)?.rows)).sum()
    }
}

/// Whether to scan so many more splits as a wave, given how many groups there were after each wave so far.
fn is_worth_a_wave(counts: &[u64], splits: usize) -> bool {
    match *counts {
        [] => true,
        // The last wave found only known groups, so the table probably has no others.
        [.., before, found] if found > 0 && found == before => false,
        [.., found] => found.saturating_mul(splits as u64) <= MOST_MERGED_ROWS,
    }
}
