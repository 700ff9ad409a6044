//! Cuts the values of a key into ranges, and gives each task the extents that may hold its key range.

use std::ops::RangeInclusive;

use holdfast_plan::graph::Scan;
use holdfast_plan::split::Split;
use holdfast_tables::clustering::Clustering;
use itertools::Itertools;

use super::Sizing;
use super::weights::even_runs;

pub type KeyRange = RangeInclusive<i64>;

/// An extent on a boundary is read by two tasks. Beyond this factor in all, a shuffle is the better way.
const MAX_REREADING: u64 = 2;

/// The most that the largest task may be over the mean.
pub const MAX_UNEVENNESS: u64 = 3;

/// A scan, of whose rows only those with their key in `wanted` matter.
pub struct Member<'a> {
    pub scan: &'a Scan,
    pub clustering: &'a Clustering,
    pub wanted: KeyRange,
}

/// One task's part.
#[derive(Debug)]
pub struct RangeTask {
    pub key_range: KeyRange,
    /// For each member.
    pub parts: Vec<(KeyRange, Vec<Split>)>,
    pub affinity: u64,
}

pub fn common(a: &KeyRange, b: &KeyRange) -> KeyRange {
    *a.start().max(b.start())..=*a.end().min(b.end())
}

pub fn hull<'a>(key_ranges: impl IntoIterator<Item = &'a KeyRange>) -> KeyRange {
    let nothing = RangeInclusive::new(i64::MAX, i64::MIN);
    key_ranges.into_iter().fold(nothing, |all, one| *all.start().min(one.start())..=*all.end().max(one.end()))
}

/// `None` if the tasks would be too large or too uneven. They hold about `held_bytes` in memory between them.
pub fn assign(members: &[Member], held_bytes: u64, sizing: Sizing) -> Option<Vec<RangeTask>> {
    // Short tasks even out the workers, but are not worth a shuffle where the order is too rough for them.
    [true, false].into_iter().find_map(|in_extra_rounds| divide(members, held_bytes, sizing, in_extra_rounds))
}

fn divide(members: &[Member], held_bytes: u64, sizing: Sizing, in_extra_rounds: bool) -> Option<Vec<RangeTask>> {
    let extents: Vec<_> = members.iter().map(Member::extents).collect();
    let bytes = |extents: &[(KeyRange, Split)]| extents.iter().map(|(_, extent)| extent.bytes()).sum::<u64>();
    let total: u64 = extents.iter().map(|extents| bytes(extents)).sum();
    let mut largest: Vec<_> = extents.iter().max_by_key(|extents| bytes(extents))?.iter().collect();
    largest.sort_by_key(|(span, _)| *span.start());

    // A table that is joined to itself counts once. It is then cut as for other queries, and meets the same caches.
    let distinct = extents.iter().flatten().map(|(_, extent)| extent).unique_by(|extent| extent.affinity());
    let tasks = sizing.key_range_tasks(
        distinct.map(Split::bytes).sum(),
        held_bytes,
        largest.len() as u64 / 2,
        in_extra_rounds,
    )?;
    let weights: Vec<u64> = largest.iter().map(|(_, extent)| extent.bytes()).collect();
    let mut firsts: Vec<_> = even_runs(&weights, tasks).into_iter().map(|run| largest[run.start]).collect();
    firsts.dedup_by_key(|(span, _)| *span.start());
    let boundaries: Vec<i64> = firsts[1..].iter().map(|(span, _)| *span.start()).collect();

    let task_of = |key: &i64| boundaries.partition_point(|boundary| boundary <= key);
    let readers = |span: &KeyRange| task_of(span.start())..task_of(span.end()) + 1;
    let read_bytes = extents.iter().flatten().map(|(span, extent)| extent.bytes() * readers(span).len() as u64);
    if read_bytes.fold(0, u64::saturating_add) > MAX_REREADING * total {
        return None;
    }

    let range_task = |(task, (_, first)): (usize, &&(KeyRange, Split))| {
        let start = task.checked_sub(1).map_or(i64::MIN, |before| boundaries[before]);
        let end = boundaries.get(task).map_or(i64::MAX, |next| next - 1);
        RangeTask { key_range: start..=end, parts: Vec::new(), affinity: first.affinity() }
    };
    let mut range_tasks: Vec<RangeTask> = firsts.iter().enumerate().map(range_task).collect();
    for (member, extents) in members.iter().zip(&extents) {
        let mut assigned = vec![Vec::new(); range_tasks.len()];
        for (span, extent) in extents {
            assigned[readers(span)].iter_mut().for_each(|task| task.push(extent));
        }
        for (range_task, assigned) in range_tasks.iter_mut().zip(assigned) {
            range_task.parts.push((common(&range_task.key_range, &member.wanted), Split::joined(assigned)));
        }
    }
    let load =
        |range_task: &RangeTask| range_task.parts.iter().flat_map(|(_, splits)| splits).map(Split::bytes).sum::<u64>();
    range_tasks
        .iter()
        .all(|range_task| load(range_task) <= MAX_UNEVENNESS * total.div_ceil(tasks))
        .then_some(range_tasks)
}

impl Member<'_> {
    /// Those that may have wanted rows, each with the keys that it may have.
    fn extents(&self) -> Vec<(KeyRange, Split)> {
        let spans = self.clustering.spans.iter().map(|span| common(span, &self.wanted));
        spans.zip(self.scan.splits().iter().flat_map(Split::extents)).filter(|(span, _)| !span.is_empty()).collect()
    }
}
