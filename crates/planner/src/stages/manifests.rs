//! Plans a scan whose files are too many to list: one stage reads its manifests, and the next scans the splits.
//!
//! ```text
//! Stage 1: Scan events           each task reads a range of the partitions of stage 0
//!            Read: stage 0
//! Stage 0: ReadManifests         each task is assigned some manifests
//! ```
//!
//! The first stage is defined as late as possible. Until then the fragment is *unresolved*: it gathers the runtime
//! filters that reach its scan, and a LIMIT above may still decide to read only the first few manifests.

use std::ops::Range;

use holdfast_plan::body::{Action, KeyFilter, Operator, Port, ReadManifests, Routing, SplitSource};
use holdfast_plan::files::{Files, ManifestRef, ManifestScan, total};
use holdfast_plan::graph::NodeIndex;
use holdfast_plan::split::OPEN_COST_BYTES;
use holdfast_protocol::{Repeatability, StageId};

use super::fragment::{Fragment, Partitioning, PortKind};
use super::progress::Layout;
use super::waves::GROWTH;
use super::weights::even_runs;
use super::{Decided, Walk};

/// Fetching and opening a manifest takes about as long as decoding this many entries.
const MANIFEST_COST_ENTRIES: u64 = 250;
/// Beneath a LIMIT, each stage of manifests ends this many times as far into the list as the last.
const MANIFEST_GROWTH: usize = 16;
/// Such a stage has this many partitions, and each wave scans some of them. A wave's position in the scan counts the
/// partitions of all these stages, one stage after the other.
const WAVE_PARTITIONS: usize = 4096;

/// A scan whose manifests have no stage yet.
#[derive(Clone, Debug)]
pub struct Unresolved {
    pub scan: NodeIndex,
    /// The port by which the scan will read its splits.
    port: Port,
    /// Each with the stage that has its keys.
    pub filters: Vec<(KeyFilter, StageId)>,
    /// The operator right above the scan, if it has scalar subqueries. As a filter, it may rule out files by their values.
    pub reader: Option<NodeIndex>,
}

/// The splits in some partitions of a stage that has read manifests.
#[derive(Debug)]
pub struct Resolved {
    pub port: Port,
    /// The partitions of each task.
    pub tasks: Vec<Range<u32>>,
    /// A guess at the size of the files.
    pub stored_bytes: u64,
}

impl<'a> Walk<'a> {
    pub(super) fn unresolved_scan(&mut self, index: NodeIndex) -> Fragment {
        let (scan, port) = (self.scan(index), self.port(PortKind::Scan(index)));
        let read = Operator::new(index, Action::Read { port, schema: Layout::schema_of_splits() }, Vec::new());
        let root =
            Operator::new(index, Action::Scan { splits: SplitSource::Input, spec: scan.spec.clone() }, vec![read]);
        let partitioning =
            Partitioning::Unresolved(Unresolved { scan: index, port, filters: Vec::new(), reader: None });
        Fragment { partitioning, ..Fragment::single(root, Vec::new(), scan.rows as f64) }
    }

    /// Has all manifests read if the fragment is unresolved, and divides their splits among its tasks.
    pub(super) fn resolve(&mut self, mut fragment: Fragment) -> Decided<Fragment> {
        let Partitioning::Unresolved(unresolved) = &fragment.partitioning else { return Ok(fragment) };
        let (unresolved, scan) = (unresolved.clone(), self.manifest_scan(unresolved.scan));
        let partitions = self.sizing.tasks_for_runs(weight(scan, &scan.manifests), u64::MAX);
        let stage = self.read_manifests(&unresolved, 0..scan.manifests.len(), partitions);
        let partitions = 0..self.progress.get(stage).partitions;
        self.scan_partitions(&mut fragment, &unresolved, stage, partitions)?;
        Ok(fragment)
    }

    /// The whole scan in one task.
    pub(super) fn scan_manifests_locally(&mut self, index: NodeIndex) -> Decided<Fragment> {
        let unresolved = self.unresolved_scan(index);
        let fragment = self.resolve(unresolved)?;
        let Partitioning::Resolved(Resolved { port, .. }) = fragment.partitioning else {
            unreachable!("the scan was just resolved");
        };
        Ok(Fragment::single(fragment.root, vec![port], fragment.rows))
    }

    /// The position at which the scan's last wave ends.
    pub(super) fn end_of_waves(&self, scan: NodeIndex) -> usize {
        self.manifests_of_waves(scan).len() * WAVE_PARTITIONS
    }

    /// Resolves the fragment to the wave that begins at `start`, and returns where that ends.
    pub(super) fn resolve_wave(&mut self, fragment: &mut Fragment, scan: &Unresolved, start: usize) -> Decided<usize> {
        let ranges = self.manifests_of_waves(scan.scan);
        let (number, first) = (start / WAVE_PARTITIONS, start % WAVE_PARTITIONS);
        let stage = self.read_manifests(scan, ranges[number].clone(), WAVE_PARTITIONS as u32);
        let runs = self.sizes(stage)?.rows as usize;
        // This size may decide what is read: the stage is exact, and there are no waves above anything volatile.
        if runs == 0 && number + 1 < ranges.len() {
            return self.resolve_wave(fragment, scan, (number + 1) * WAVE_PARTITIONS);
        }
        // A later stage begins with a larger wave, since all the earlier ones have not been enough.
        let least_runs = GROWTH.saturating_pow(number as u32 + 1);
        let least = WAVE_PARTITIONS.saturating_mul(least_runs).div_ceil(runs.max(1));
        let end = (first * GROWTH).max(least).min(WAVE_PARTITIONS);
        self.scan_partitions(fragment, scan, stage, first as u32..end as u32)?;
        Ok(number * WAVE_PARTITIONS + end)
    }

    fn manifests_of_waves(&self, scan: NodeIndex) -> Vec<Range<usize>> {
        let all = self.manifest_scan(scan).manifests.len();
        let next = |last: &Range<usize>| (last.end < all).then(|| last.end..all.min(last.end * MANIFEST_GROWTH));
        std::iter::successors(Some(0..1), next).collect()
    }

    /// A stage that makes the splits of these manifests. If it has to be defined, it gets so many partitions.
    fn read_manifests(&mut self, unresolved: &Unresolved, manifests: Range<usize>, partitions: u32) -> StageId {
        let (index, scan) = (unresolved.scan, self.manifest_scan(unresolved.scan));
        // A filter must drop all rows with a doomed key or none, so a stage that had other filters will not do.
        let layout = Layout::Splits { manifests: manifests.clone(), filters: unresolved.filters.clone() };
        if let Some(known) = self.progress.find(index, &layout) {
            return known;
        }
        let action = Action::Scan { splits: SplitSource::Empty, spec: self.scan(index).spec.clone() };
        let (mut root, mut whole) = (Operator::new(index, action, Vec::new()), Vec::new());
        for (filter, keys) in &unresolved.filters {
            let keys = self.read_whole(*keys);
            whole.extend(keys.whole);
            root = Operator::new(index, Action::Filter(filter.clone()), vec![root, keys.root]);
        }
        if let Some(reader) = unresolved.reader {
            let node = &self.graph.nodes[reader];
            root = Operator::new(reader, Action::of(&node.kind), vec![root]);
            for (number, subquery) in &node.scalars {
                let stage = self.progress.materialized_for(*subquery, &[]).expect("the operator reads it").stage;
                let value = self.read_whole(stage);
                whole.extend(value.whole);
                root.scalars.push((*number, value.root));
            }
        }
        let run_bytes = *self.progress.run_bytes.get_or_insert(self.sizing.run_bytes());
        let action = Action::ReadManifests(ReadManifests { source: scan.source.clone(), run_bytes, partitions });
        let files = total(&scan.manifests[manifests.clone()], |it| it.files);
        let fragment = Fragment {
            partitioning: Partitioning::Manifests(index, manifests),
            ..Fragment::single(Operator::new(index, action, vec![root]), whole, files as f64)
        };
        self.materialize(index, fragment, (Routing::Splits, layout, partitions), Repeatability::Exact)
    }

    fn scan_partitions(
        &mut self,
        fragment: &mut Fragment,
        unresolved: &Unresolved,
        stage: StageId,
        partitions: Range<u32>,
    ) -> Decided<()> {
        let (runs, scan) = (self.sizes(stage)?.rows as f64, self.manifest_scan(unresolved.scan));
        let materialized = self.progress.get(stage);
        let Layout::Splits { manifests, .. } = &materialized.layout else { unreachable!("it has read no manifests") };
        let manifests = &scan.manifests[manifests.clone()];
        // The runs are all that tells how much the filters have left. One is at most a file, or a run of small ones.
        let all_weight = weight(scan, manifests).max(1) as f64;
        let file_weight = all_weight / total(manifests, |it| it.files).max(1) as f64;
        let run_weight = file_weight.max(self.progress.run_bytes.unwrap_or(0) as f64);
        let of_partitions = partitions.len() as f64 / f64::from(materialized.partitions);
        let share = (runs * run_weight / all_weight).min(1.) * of_partitions;

        let tasks = self.sizing.tasks_for_runs((all_weight * share) as u64, (runs * of_partitions) as u64);
        let of_task = |run: Range<usize>| partitions.start + run.start as u32..partitions.start + run.end as u32;
        let tasks = even_runs(&vec![1; partitions.len()], tasks.into()).into_iter().map(of_task).collect();
        let stored_bytes = (scan.stored_bytes(manifests) as f64 * share) as u64;
        let rows = total(manifests, |it| it.rows) as f64 * share;
        // A join may make more rows than it scans, but then it makes them in proportion.
        fragment.rows =
            fragment.rows.min(rows * (fragment.rows / self.scan(unresolved.scan).rows.max(1) as f64).max(1.));
        fragment.partitioning = Partitioning::Resolved(Resolved { port: unresolved.port, tasks, stored_bytes });
        self.ports[unresolved.port] = PortKind::Read(stage);
        Ok(())
    }

    /// The manifests of each task that reads some of these.
    pub(super) fn cut_manifests(&self, scan: NodeIndex, manifests: Range<usize>) -> Vec<&'a [ManifestRef]> {
        let manifests = &self.manifest_scan(scan).manifests[manifests];
        let weights = Vec::from_iter(manifests.iter().map(|manifest| manifest.files + MANIFEST_COST_ENTRIES));
        let tasks = self.sizing.manifest_tasks(weights.iter().sum());
        even_runs(&weights, tasks).into_iter().map(|run| &manifests[run]).collect()
    }

    pub(super) fn manifest_scan(&self, index: NodeIndex) -> &'a ManifestScan {
        match &self.scan(index).files {
            Files::Manifests(scan) => scan,
            Files::Listed(_) => unreachable!("the files of node {index} are listed"),
        }
    }
}

/// The work of scanning all files of these manifests, in stored bytes.
fn weight(scan: &ManifestScan, manifests: &[ManifestRef]) -> u64 {
    scan.stored_bytes(manifests) + total(manifests, |it| it.files * OPEN_COST_BYTES)
}
