//! Deals a fragment's splits and reads out to tasks.

use std::ops::Range;

use holdfast_plan::body::{Assignment, Port};
use holdfast_plan::graph::{Kind, NodeIndex, Scan};
use holdfast_plan::split::Split;
use holdfast_protocol::{Read, Task, codec};

use super::Walk;
use super::fragment::{Source, Spread};
use super::progress::Kept;
use super::stretches::Hand;
use super::weights::{even_runs, in_turn};

/// What one task gets.
#[derive(Default)]
struct Share {
    assignment: Assignment,
    reads: Vec<(Port, Read)>,
    affinity: Option<u64>,
}

impl Share {
    fn reading(reads: impl IntoIterator<Item = (Port, Read)>) -> Self {
        Self { reads: reads.into_iter().collect(), ..Self::default() }
    }

    fn add_splits(&mut self, port: Port, splits: Vec<Split>) {
        self.affinity = self.affinity.or(splits.first().map(Split::affinity));
        self.assignment.splits.push((port, splits));
    }
}

impl<'a> Walk<'a> {
    pub(super) fn tasks(&self, spread: &Spread, whole: &[Port], inputs: &[Port]) -> Vec<Task> {
        let task = |share: Share| {
            let read = |port: &Port| match share.reads.iter().find(|(own, _)| own == port) {
                Some((_, read)) => read.clone(),
                None => Read { producers: 0..0, partitions: 0..0 },
            };
            let reads = inputs.iter().map(read).collect();
            Task { splits: codec::encode(&share.assignment), reads, affinity: share.affinity }
        };
        self.shares(spread, whole).into_iter().map(task).collect()
    }

    fn shares(&self, spread: &Spread, whole: &[Port]) -> Vec<Share> {
        let mut shares = match spread {
            Spread::Single => vec![Share { affinity: self.neighbourhood(whole), ..Share::default() }],
            Spread::Splits(port, splits) => self.deal_splits(*port, splits.clone()),
            Spread::Stretches { scans, sent, hands } => {
                hands.iter().map(|hand| self.deal_stretch(scans, sent, hand)).collect()
            }
            Spread::Skewed { divided, repeated } => self.deal_skewed(*divided, *repeated),
            Spread::Producers(port) => self.deal_producers(*port),
            Spread::Hashed { reads, .. } => self.deal_hashes(reads),
            Spread::Ranges(port) => {
                let kept = self.stage_at(*port);
                let range = |partition| (*port, Read { partitions: partition..partition + 1, ..kept.everything() });
                (0..kept.partitions).map(|partition| Share::reading([range(partition)])).collect()
            }
            Spread::Branches(port, branches) => {
                let each = branches.iter().enumerate().flat_map(|(branch, (spread, whole))| {
                    let mut shares = self.shares(spread, whole);
                    shares.iter_mut().for_each(|share| share.assignment.branches.push((*port, branch)));
                    shares
                });
                each.collect()
            }
        };
        for share in &mut shares {
            for port in whole {
                match self.ports[*port] {
                    Source::Scan(index) => share.add_splits(*port, self.scan(index).splits.clone()),
                    _ => share.reads.push((*port, self.stage_at(*port).everything())),
                }
            }
        }
        shares
    }

    /// Dashboards read weeks that overlap but start on different days. They should still meet the same cache.
    fn neighbourhood(&self, whole: &[Port]) -> Option<u64> {
        let scans = whole.iter().filter_map(|port| match self.ports[*port] {
            Source::Scan(index) => Some(self.scan(index)),
            _ => None,
        });
        scans.max_by_key(|scan| scan.stored_bytes())?.splits.first().map(Split::neighbourhood)
    }

    pub(super) fn scan(&self, index: NodeIndex) -> &'a Scan {
        match &self.graph.nodes[index].kind {
            Kind::Scan(scan) => scan,
            _ => unreachable!("node {index} is not a scan"),
        }
    }

    fn deal_splits(&self, port: Port, splits: Range<usize>) -> Vec<Share> {
        let Source::Scan(index) = self.ports[port] else { unreachable!("port {port} is not a scan") };
        let pieces: Vec<Split> = self.scan(index).splits[splits].iter().flat_map(Split::extents).collect();
        let weights: Vec<u64> = pieces.iter().map(Split::bytes).collect();
        let tasks = self.sizing.scan_tasks(weights.iter().sum());
        let may_be_uneven = self.thinned.contains(&index) && self.sizing.is_one_round(tasks);
        let hands: Vec<Vec<usize>> = if may_be_uneven && pieces.len() as u64 > tasks {
            // The filter may leave only one stretch of the table. Every task should have a part of that stretch.
            in_turn(&weights, tasks)
        } else {
            even_runs(&weights, tasks).into_iter().map(Vec::from_iter).collect()
        };
        let share = |hand: Vec<usize>| {
            let mut share = Share::default();
            share.add_splits(port, Split::joined(hand.into_iter().map(|piece| &pieces[piece])));
            share
        };
        hands.into_iter().map(share).collect()
    }

    fn deal_stretch(&self, scans: &[Port], sent: &[Port], hand: &Hand) -> Share {
        let read = |kept: &Kept| Read { partitions: kept.partitions_touching(&hand.stretch), ..kept.everything() };
        let mut share = Share::reading(sent.iter().map(|port| (*port, read(self.stage_at(*port)))));
        share.affinity = Some(hand.affinity);
        for (port, (stretch, splits)) in scans.iter().zip(&hand.parts) {
            share.assignment.stretches.push((*port, stretch.clone()));
            share.add_splits(*port, splits.clone());
        }
        share
    }

    fn deal_producers(&self, port: Port) -> Vec<Share> {
        let kept = self.stage_at(port);
        let runs = even_runs(&vec![1; kept.tasks as usize], self.sizing.read_tasks(kept.bytes()));
        let read = |run: Range<usize>| Read { producers: run.start as u32..run.end as u32, ..kept.everything() };
        runs.into_iter().map(|run| Share::reading([(port, read(run))])).collect()
    }

    fn deal_hashes(&self, ports: &[Port]) -> Vec<Share> {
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

    fn deal_skewed(&self, divided: Port, repeated: Port) -> Vec<Share> {
        let hashes = Hashes::of(self, &[divided, repeated]);
        let producers = vec![1; self.stage_at(divided).tasks as usize];
        let (mut hot, mut rest) = (Vec::new(), Vec::new());
        for range in 0..hashes.weights.len() {
            let pieces = even_runs(&producers, hashes.pieces(range));
            let shares = if pieces.len() > 1 { &mut hot } else { &mut rest };
            shares.extend(pieces.into_iter().map(|run| {
                let mut share = hashes.share(range..range + 1);
                share.reads[0].1.producers = run.start as u32..run.end as u32;
                share
            }));
        }
        hot.into_iter().chain(rest).collect()
    }
}

/// Stages that are hashed alike. They may have different numbers of partitions, so they are divided into the ranges
/// of the coarsest.
struct Hashes<'a> {
    inputs: Vec<(Port, &'a Kept)>,
    /// The bytes in each range.
    weights: Vec<u64>,
    tasks: u64,
}

impl<'a> Hashes<'a> {
    fn of(walk: &'a Walk, ports: &[Port]) -> Self {
        let inputs: Vec<_> = ports.iter().map(|port| (*port, walk.stage_at(*port))).collect();
        let ranges = inputs.iter().map(|(_, kept)| kept.partitions).min().unwrap_or(1) as usize;
        let mut hashes = Self { inputs, weights: vec![0; ranges], tasks: 1 };
        hashes.weights =
            (0..ranges).map(|range| (0..ports.len()).map(|input| hashes.bytes(input, range)).sum()).collect();
        hashes.tasks = walk.sizing.read_tasks(hashes.weights.iter().sum());
        hashes
    }

    fn partitions(&self, kept: &Kept, run: &Range<usize>) -> Range<u32> {
        let each = kept.partitions / self.weights.len() as u32;
        run.start as u32 * each..run.end as u32 * each
    }

    fn bytes(&self, input: usize, range: usize) -> u64 {
        let (_, kept) = self.inputs[input];
        kept.bytes_in(self.partitions(kept, &(range..range + 1)))
    }

    fn share(&self, run: Range<usize>) -> Share {
        let read = |kept| Read { partitions: self.partitions(kept, &run), ..Kept::everything(kept) };
        Share::reading(self.inputs.iter().map(|(port, kept)| (*port, read(kept))))
    }

    /// Into how many tasks the first input's part of a range should be divided: several if it would make one task
    /// twice as long as the others.
    fn pieces(&self, range: usize) -> u64 {
        let ranges = self.weights.len() as u64;
        let total: u64 = self.inputs.iter().map(|(_, kept)| kept.bytes()).sum();
        let (bytes, usual) = (self.bytes(0, range), (total / self.tasks.min(ranges)).max(1));
        // Each piece has to take in the other input's part again.
        if bytes > 2 * usual { bytes.div_ceil(usual / 2 + self.bytes(1, range) + 1) } else { 1 }
    }
}

impl Kept {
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
