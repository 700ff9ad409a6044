//! Cuts the values of a key into stretches, and gives each task the extents that may hold its stretch.

use std::ops::RangeInclusive;

use holdfast_plan::graph::Scan;
use holdfast_plan::split::Split;
use holdfast_tables::clustering::Clustering;
use itertools::Itertools;

use super::Sizing;
use super::weights::even_runs;

pub type Stretch = RangeInclusive<i64>;

/// An extent on a border is read by two tasks. Beyond this factor in all, a shuffle is the better way.
const MAX_REREADING: u64 = 2;

/// The most that the largest task may be over the mean.
pub const MAX_UNEVENNESS: u64 = 3;

/// A scan, of whose rows only those with their key in `wanted` matter.
pub struct Member<'a> {
    pub scan: &'a Scan,
    pub clustering: &'a Clustering,
    pub wanted: Stretch,
}

/// One task's part.
#[derive(Debug)]
pub struct Hand {
    pub stretch: Stretch,
    /// For each member.
    pub parts: Vec<(Stretch, Vec<Split>)>,
    pub affinity: u64,
}

pub fn common(a: &Stretch, b: &Stretch) -> Stretch {
    *a.start().max(b.start())..=*a.end().min(b.end())
}

pub fn hull<'a>(stretches: impl IntoIterator<Item = &'a Stretch>) -> Stretch {
    let nothing = RangeInclusive::new(i64::MAX, i64::MIN);
    stretches.into_iter().fold(nothing, |all, one| *all.start().min(one.start())..=*all.end().max(one.end()))
}

/// `None` if the tasks would be too large or too uneven. They hold about `held_bytes` in memory between them.
pub fn deal(members: &[Member], held_bytes: u64, sizing: Sizing) -> Option<Vec<Hand>> {
    let extents: Vec<_> = members.iter().map(Member::extents).collect();
    let bytes = |extents: &[(Stretch, Split)]| extents.iter().map(|(_, extent)| extent.bytes()).sum::<u64>();
    let total: u64 = extents.iter().map(|extents| bytes(extents)).sum();
    let mut largest: Vec<_> = extents.iter().max_by_key(|extents| bytes(extents))?.iter().collect();
    largest.sort_by_key(|(span, _)| *span.start());

    // A table that is joined to itself counts once. It is then cut as for other queries, and meets the same caches.
    let distinct = extents.iter().flatten().map(|(_, extent)| extent).unique_by(|extent| extent.affinity());
    let tasks = sizing.stretch_tasks(distinct.map(Split::bytes).sum(), held_bytes, largest.len() as u64 / 2)?;
    let weights: Vec<u64> = largest.iter().map(|(_, extent)| extent.bytes()).collect();
    let mut firsts: Vec<_> = even_runs(&weights, tasks).into_iter().map(|run| largest[run.start]).collect();
    firsts.dedup_by_key(|(span, _)| *span.start());
    let borders: Vec<i64> = firsts[1..].iter().map(|(span, _)| *span.start()).collect();

    let task_of = |key: &i64| borders.partition_point(|border| border <= key);
    let readers = |span: &Stretch| task_of(span.start())..task_of(span.end()) + 1;
    let read_bytes = extents.iter().flatten().map(|(span, extent)| extent.bytes() * readers(span).len() as u64);
    if read_bytes.fold(0, u64::saturating_add) > MAX_REREADING * total {
        return None;
    }

    let hand = |(task, (_, first)): (usize, &&(Stretch, Split))| {
        let start = task.checked_sub(1).map_or(i64::MIN, |before| borders[before]);
        let end = borders.get(task).map_or(i64::MAX, |next| next - 1);
        Hand { stretch: start..=end, parts: Vec::new(), affinity: first.affinity() }
    };
    let mut hands: Vec<Hand> = firsts.iter().enumerate().map(hand).collect();
    for (member, extents) in members.iter().zip(&extents) {
        let mut dealt = vec![Vec::new(); hands.len()];
        for (span, extent) in extents {
            dealt[readers(span)].iter_mut().for_each(|task| task.push(extent));
        }
        for (hand, dealt) in hands.iter_mut().zip(dealt) {
            hand.parts.push((common(&hand.stretch, &member.wanted), Split::joined(dealt)));
        }
    }
    let load = |hand: &Hand| hand.parts.iter().flat_map(|(_, splits)| splits).map(Split::bytes).sum::<u64>();
    hands.iter().all(|hand| load(hand) <= MAX_UNEVENNESS * total.div_ceil(tasks)).then_some(hands)
}

impl Member<'_> {
    /// Those that may have wanted rows, each with the keys that it may have.
    fn extents(&self) -> Vec<(Stretch, Split)> {
        let spans = self.clustering.spans.iter().map(|span| common(span, &self.wanted));
        spans.zip(self.scan.splits.iter().flat_map(Split::extents)).filter(|(span, _)| !span.is_empty()).collect()
    }
}
