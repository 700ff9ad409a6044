//! Assigns a fragment's splits and reads to tasks.

use std::ops::Range;

use holdfast_plan::body::{Assignment, Port};
use holdfast_plan::graph::{Kind, NodeIndex, Scan};
use holdfast_plan::split::{Split, Splits};
use holdfast_protocol::{Division, Read, Task, codec};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::Walk;
use super::cells::{self, Cell};
use super::fragment::{Partitioning, PortKind};
use super::key_ranges::RangeTask;
use super::manifests::Resolved;
use super::progress::Materialized;
use super::weights::{even_runs, in_turn};

/// What one task gets.
#[derive(Default)]
struct Share {
    assignment: Assignment,
    reads: Vec<(Port, Read)>,
    affinity: Option<u64>,
    scan_key: Option<u64>,
    /// A guess at the stored bytes that it reads of splits which are not in its assignment.
    unlisted_bytes: u64,
    units: Units,
}

/// What a share is made of. Each unit could have been a task of its own, so the share can be cut between any two.
#[derive(Default)]
struct Units {
    count: usize,
    /// The reads of which each unit has a part.
    reads: Vec<Port>,
    are_producers: bool,
}

impl Units {
    fn producers(port: Port, run: &Range<usize>) -> Self {
        Self { count: run.len(), reads: vec![port], are_producers: true }
    }
}

impl Share {
    fn reading(reads: impl IntoIterator<Item = (Port, Read)>) -> Self {
        Self { reads: reads.into_iter().collect(), ..Self::default() }
    }

    fn add_splits(&mut self, port: Port, splits: Vec<Split>) {
        self.affinity = self.affinity.or(splits.first().map(Split::affinity));
        self.assignment.splits.push((port, Splits(splits)));
    }
}

impl<'a> Walk<'a> {
    /// With a guess at the stored bytes that they read.
    pub(super) fn tasks(&self, partitioning: &Partitioning, whole: &[Port], inputs: &[Port]) -> (Vec<Task>, u64) {
        let shares = self.shares(partitioning, whole);
        let width = shares.len().min(self.sizing.slots() as usize) as u32;
        let task = |share: Share| {
            let read = |port: &Port| match share.reads.iter().find(|(own, _)| own == port) {
                Some((_, read)) => read.clone(),
                None => Read { producers: 0..0, partitions: 0..0 },
            };
            let reads = inputs.iter().map(read).collect();
            let scan_key = share.scan_key.or_else(|| self.scan_key(&share.assignment));
            let units = &share.units;
            let divided = (0..inputs.len()).filter(|input| units.reads.contains(&inputs[*input]));
            let division = Division::new(units.count as u32, divided, units.are_producers, width);
            Task { splits: codec::encode(&share.assignment), reads, affinity: share.affinity, scan_key, division }
        };
        // Workers share what every task reads whole.
        let own = shares.iter().enumerate().flat_map(|(index, share)| {
            share.assignment.splits.iter().filter(move |(port, _)| index == 0 || !whole.contains(port))
        });
        let unlisted = shares.iter().map(|share| share.unlisted_bytes);
        let scan_bytes = own.map(|(port, splits)| self.bytes_read(*port, splits)).chain(unlisted).sum();
        (shares.into_iter().map(task).collect(), scan_bytes)
    }

    fn bytes_read(&self, port: Port, splits: &[Split]) -> u64 {
        let PortKind::Scan(index) = self.ports[port] else { unreachable!("port {port} is not a scan") };
        (splits.iter().map(Split::bytes).sum::<u64>() as f64 * f64::from(self.scan(index).share_of_columns)) as u64
    }

    /// By the largest of the task's scans.
    fn scan_key(&self, assignment: &Assignment) -> Option<u64> {
        let scans = assignment.splits.iter().filter(|_| self.sizing.shares_scans());
        let (port, splits) = scans.max_by_key(|(port, splits)| self.bytes_read(*port, splits))?;
        let PortKind::Scan(index) = self.ports[*port] else { unreachable!("port {port} is not a scan") };
        (!splits.is_empty()).then(|| cells::scan_key(self.scan(index), splits))
    }

    fn shares(&self, partitioning: &Partitioning, whole: &[Port]) -> Vec<Share> {
        let mut shares = match partitioning {
            Partitioning::Single => vec![Share { affinity: self.neighbourhood(whole), ..Share::default() }],
            Partitioning::Splits(port, splits) => self.assign_splits(*port, splits.clone()),
            Partitioning::Manifests(scan, manifests) => self.assign_manifests(*scan, manifests.clone()),
            Partitioning::Resolved(resolved) => self.assign_runs(resolved),
            Partitioning::Unresolved(_) => unreachable!("a fragment is resolved before it becomes a stage"),
            Partitioning::KeyRanges { scans, range_inputs, range_tasks } => {
                range_tasks.iter().map(|range_task| self.assign_key_range(scans, range_inputs, range_task)).collect()
            }
            Partitioning::Skewed { divided, repeated } => self.assign_skewed(*divided, *repeated),
            Partitioning::Producers(port) => self.assign_producers(*port),
            Partitioning::Files(port) => {
                self.reads_for_files(*port).into_iter().map(|read| Share::reading([(*port, read)])).collect()
            }
            // These shares have no units, since pieces of one would make small files again.
            Partitioning::Compacted(port) => {
                let share = |splits| {
                    let mut share = Share::default();
                    share.add_splits(*port, splits);
                    share
                };
                self.splits_for_compaction(*port).into_iter().map(share).collect()
            }
            Partitioning::Hashed { reads, .. } => self.assign_hashes(reads),
            Partitioning::Ranges(port) => {
                let materialized = self.stage_at(*port);
                let range =
                    |partition| (*port, Read { partitions: partition..partition + 1, ..materialized.everything() });
                (0..materialized.partitions).map(|partition| Share::reading([range(partition)])).collect()
            }
            Partitioning::Branches(port, branches) => {
                let each = branches.iter().enumerate().flat_map(|(branch, (partitioning, whole))| {
                    let mut shares = self.shares(partitioning, whole);
                    shares.iter_mut().for_each(|share| share.assignment.branches.push((*port, branch)));
                    shares
                });
                each.collect()
            }
        };
        for share in &mut shares {
            for port in whole {
                match self.ports[*port] {
                    PortKind::Scan(index) => share.add_splits(*port, self.scan(index).splits().to_vec()),
                    _ => share.reads.push((*port, self.stage_at(*port).everything())),
                }
            }
        }
        shares
    }

    /// Dashboards read weeks that overlap but start on different days. They should still meet the same cache.
    fn neighbourhood(&self, whole: &[Port]) -> Option<u64> {
        let scans = whole.iter().filter_map(|port| match self.ports[*port] {
            PortKind::Scan(index) => Some(self.scan(index)),
            _ => None,
        });
        scans.max_by_key(|scan| scan.stored_bytes())?.splits().first().map(Split::neighbourhood)
    }

    pub(super) fn scan(&self, index: NodeIndex) -> &'a Scan {
        match &self.graph.nodes[index].kind {
            Kind::Scan(scan) => scan,
            _ => unreachable!("node {index} is not a scan"),
        }
    }

    fn assign_splits(&self, port: Port, splits: Range<usize>) -> Vec<Share> {
        let PortKind::Scan(index) = self.ports[port] else { unreachable!("port {port} is not a scan") };
        let share = |splits: Vec<Split>, scan_key| {
            let mut share = Share { scan_key, ..Share::default() };
            share.assignment.head_starts.extend((!self.thinned.contains(&index)).then_some(port));
            share.assignment.divided_scan = Some(port);
            share.units.count = splits.iter().map(|split| split.extents.len()).sum();
            share.add_splits(port, splits);
            share
        };
        let is_all = splits.len() == self.scan(index).splits().len();
        if let Some(tasks) = is_all.then(|| self.cut_round_entries(port, index)).flatten() {
            return tasks.into_iter().map(|splits| share(splits, None)).collect();
        }
        let is_forecast = self.progress.forecast_tasks.contains_key(&index);
        match (!is_forecast).then(|| cells::cut(self.scan(index), splits.clone(), self.sizing)).flatten() {
            Some(cells) => cells.into_iter().map(|Cell { splits, scan_key }| share(splits, Some(scan_key))).collect(),
            None => self.cut_splits(index, splits).into_iter().map(|splits| share(splits, None)).collect(),
        }
    }

    /// The splits of each task. There is always one.
    pub(super) fn cut_splits(&self, index: NodeIndex, splits: Range<usize>) -> Vec<Vec<Split>> {
        let splits = &self.scan(index).splits()[splits];
        let (pieces, weights) = (Vec::from_iter(splits.iter().flat_map(Split::extents)), self.sizing.weights(splits));
        let tasks = self.sizing.scan_tasks(weights.iter().sum(), weights.len() as u64);
        // Workers have been fetching for the tasks that were forecast, and a few that came or went since are no reason to waste that.
        let forecast = self.progress.forecast_tasks.get(&index).copied();
        let forecast = forecast.filter(|forecast| (tasks / 2..=tasks * 2).contains(forecast));
        let tasks = forecast.unwrap_or(tasks);
        let may_be_uneven = self.thinned.contains(&index) && forecast.is_none() && self.sizing.is_one_round(tasks);
        let runs: Vec<Vec<usize>> = if may_be_uneven && pieces.len() as u64 > tasks {
            // The filter may leave only one region of the table. Every task should have a part of that region.
            in_turn(&weights, tasks)
        } else {
            even_runs(&weights, tasks).into_iter().map(Vec::from_iter).collect()
        };
        runs.into_iter().map(|run| Split::joined(run.into_iter().map(|piece| &pieces[piece]))).collect()
    }

    fn assign_manifests(&self, scan: NodeIndex, manifests: Range<usize>) -> Vec<Share> {
        let assignment = |own: &[_]| Assignment { manifests: own.to_vec(), ..Assignment::default() };
        let share = |own| Share { assignment: assignment(own), ..Share::default() };
        self.cut_manifests(scan, manifests).into_iter().map(share).collect()
    }

    fn assign_runs(&self, &Resolved { port, ref tasks, stored_bytes }: &Resolved) -> Vec<Share> {
        let (splits, scan) = (self.stage_at(port), self.stage_at(port).node);
        let bytes = stored_bytes as f64 * f64::from(self.scan(scan).share_of_columns);
        let probed_file = self.manifest_scan(scan).manifests.first().map(|manifest| &manifest.file);
        let share = |partitions: &Range<u32>| {
            // A run is at the same share of the way through the partitions, however many those are.
            let place = (u64::from(partitions.start) << 32) / u64::from(splits.partitions);
            Share {
                assignment: Assignment {
                    probed_file: probed_file.cloned(),
                    divided_scan: Some(port),
                    ..Assignment::default()
                },
                // Only the task will know how many extents it has. If they are few, some pieces are empty.
                units: Units { count: tasks.len(), ..Units::default() },
                affinity: Some(xxh3_64_with_seed(self.scan(scan).spec.table().as_bytes(), place)),
                unlisted_bytes: bytes as u64 / tasks.len() as u64,
                ..Share::reading([(port, Read { partitions: partitions.clone(), ..splits.everything() })])
            }
        };
        tasks.iter().map(share).collect()
    }

    fn assign_key_range(&self, scans: &[Port], range_inputs: &[Port], range_task: &RangeTask) -> Share {
        let read = |materialized: &Materialized| Read {
            partitions: materialized.partitions_touching(&range_task.key_range),
            ..materialized.everything()
        };
        let mut share = Share::reading(range_inputs.iter().map(|port| (*port, read(self.stage_at(*port)))));
        share.affinity = Some(range_task.affinity);
        for (port, (key_range, splits)) in scans.iter().zip(&range_task.parts) {
            share.assignment.key_ranges.push((*port, key_range.clone()));
            share.add_splits(*port, splits.clone());
        }
        share
    }

    fn assign_producers(&self, port: Port) -> Vec<Share> {
        let materialized = self.stage_at(port);
        let runs = even_runs(&vec![1; materialized.tasks as usize], self.sizing.read_tasks(materialized.bytes()));
        let read =
            |run: Range<usize>| Read { producers: run.start as u32..run.end as u32, ..materialized.everything() };
        let share = |run| Share { units: Units::producers(port, &run), ..Share::reading([(port, read(run))]) };
        runs.into_iter().map(share).collect()
    }

    fn assign_hashes(&self, ports: &[Port]) -> Vec<Share> {
        let hashes = Hashes::of(self, ports);
        even_runs(&hashes.weights, hashes.tasks).into_iter().map(|run| hashes.share(run)).collect()
    }

    pub(super) fn has_hot_range(&self, divided: Port, repeated: Port) -> bool {
        let hashes = Hashes::of(self, &[divided, repeated]);
        (0..hashes.weights.len()).any(|range| hashes.pieces(range) > 1)
    }

    /// Whether one task would get over three times its share.
    pub(super) fn is_lopsided(&self, port: Port) -> bool {
        let hashes = Hashes::of(self, &[port]);
        let usual = hashes.weights.iter().sum::<u64>() / hashes.tasks.min(hashes.weights.len() as u64);
        hashes.weights.iter().any(|bytes| *bytes > 3 * usual && !self.sizing.is_small(bytes / 8))
    }

    /// The share of a stage's bytes that its largest partition has.
    pub(super) fn largest_share(&self, port: Port) -> f64 {
        let weights = Hashes::of(self, &[port]).weights;
        weights.iter().copied().max().unwrap_or(0) as f64 / weights.iter().sum::<u64>().max(1) as f64
    }

    fn assign_skewed(&self, divided: Port, repeated: Port) -> Vec<Share> {
        let hashes = Hashes::of(self, &[divided, repeated]);
        let producers = vec![1; self.stage_at(divided).tasks as usize];
        let (mut hot, mut rest) = (Vec::new(), Vec::new());
        for range in 0..hashes.weights.len() {
            let pieces = even_runs(&producers, hashes.pieces(range));
            let shares = if pieces.len() > 1 { &mut hot } else { &mut rest };
            shares.extend(pieces.into_iter().map(|run| {
                let mut share = hashes.share(range..range + 1);
                share.reads[0].1.producers = run.start as u32..run.end as u32;
                Share { units: Units::producers(divided, &run), ..share }
            }));
        }
        hot.into_iter().chain(rest).collect()
    }
}

/// Stages that are hashed alike. They may have different numbers of partitions, so they are divided into the ranges
/// of the coarsest.
struct Hashes<'a> {
    inputs: Vec<(Port, &'a Materialized)>,
    /// The bytes in each range.
    weights: Vec<u64>,
    tasks: u64,
}

impl<'a> Hashes<'a> {
    fn of(walk: &'a Walk, ports: &[Port]) -> Self {
        let inputs: Vec<_> = ports.iter().map(|port| (*port, walk.stage_at(*port))).collect();
        let ranges = inputs.iter().map(|(_, materialized)| materialized.partitions).min().unwrap_or(1) as usize;
        let mut hashes = Self { inputs, weights: vec![0; ranges], tasks: 1 };
        hashes.weights =
            (0..ranges).map(|range| (0..ports.len()).map(|input| hashes.bytes(input, range)).sum()).collect();
        hashes.tasks = walk.sizing.read_tasks(hashes.weights.iter().sum());
        hashes
    }

    fn partitions(&self, materialized: &Materialized, run: &Range<usize>) -> Range<u32> {
        let each = materialized.partitions / self.weights.len() as u32;
        run.start as u32 * each..run.end as u32 * each
    }

    fn bytes(&self, input: usize, range: usize) -> u64 {
        let (_, materialized) = self.inputs[input];
        materialized.bytes_in(self.partitions(materialized, &(range..range + 1)))
    }

    fn share(&self, run: Range<usize>) -> Share {
        let read = |materialized| Read {
            partitions: self.partitions(materialized, &run),
            ..Materialized::everything(materialized)
        };
        let reads = self.inputs.iter().map(|(port, _)| *port).collect();
        let units = Units { count: run.len(), reads, are_producers: false };
        Share { units, ..Share::reading(self.inputs.iter().map(|(port, materialized)| (*port, read(materialized)))) }
    }

    /// Into how many tasks the first input's part of a range should be divided: several if it would make one task
    /// twice as long as the others.
    fn pieces(&self, range: usize) -> u64 {
        let ranges = self.weights.len() as u64;
        let total: u64 = self.inputs.iter().map(|(_, materialized)| materialized.bytes()).sum();
        let (bytes, usual) = (self.bytes(0, range), (total / self.tasks.min(ranges)).max(1));
        // Each piece has to take in the other input's part again.
        if bytes > 2 * usual { bytes.div_ceil(usual / 2 + self.bytes(1, range) + 1) } else { 1 }
    }
}

impl Materialized {
    fn everything(&self) -> Read {
        Read { producers: 0..self.tasks, partitions: 0..self.partitions }
    }

    fn bytes(&self) -> u64 {
        self.sizes.as_ref().map_or(0, |sizes| sizes.bytes)
    }

    pub(super) fn bytes_in(&self, partitions: Range<u32>) -> u64 {
        let range = partitions.start as usize..partitions.end as usize;
        match self.sizes.as_ref().and_then(|sizes| sizes.partition_bytes.get(range)) {
            Some(measured) => measured.iter().sum(),
            None => self.bytes() / u64::from(self.partitions) * partitions.len() as u64,
        }
    }
}
