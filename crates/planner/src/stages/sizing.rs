//! How many tasks and partitions a given amount of data deserves.

use holdfast_plan::graph::{Graph, Kind, Node};
use holdfast_plan::split::{OPEN_COST_BYTES, Split};
use holdfast_protocol::Optimization;

use super::exchange::Size;
use crate::{Fleet, PlannerSettings};

/// Each producer has a block for each partition, so blocks shrink as a shuffle widens: to a 4,096th of a partition's
/// size at this width. A larger shuffle widens only as the square root of its data. Its tasks grow instead, and divide
/// their rows further on their own disks if they must, which is cheaper than a second hop over the network.
pub(super) const WIDE: u64 = 4096;

/// A plan that is made while no worker is up should still suit the workers that come.
const ASSUMED_SLOTS: u32 = 8;

/// In a larger fleet most slots are busy with other queries, and do not wait for this one's broadcast.
pub(super) const SLOTS_THAT_COUNT: u64 = 64;

/// Up to this many tasks, a stage's requests to other workers cost too little to count. Beyond, a shuffle is merged.
const FREE_WIDTH: u64 = 32;

/// A scan with enough data gives each slot this many tasks, so that a fast worker can take more than a slow one.
const SCAN_ROUNDS: u64 = 4;

/// On a small fleet it gets further rounds, up to this many tasks, so that workers that join meanwhile find some left.
const SCAN_TASKS_FOR_GROWTH: u64 = 64;

/// A coordinator's memory grows with tasks. So a scan whose files are not listed has at most this many, or on a large
/// fleet `MOST_SCAN_ROUNDS` for each slot. Its tasks grow instead.
const MOST_SCAN_TASKS: u64 = 4096;
const MOST_SCAN_ROUNDS: u64 = 16;

/// A scan has at most this many cells for each slot.
const CELLS_PER_SLOT: u64 = 16;

/// A join without keys is guessed to give all pairs of rows, but not more than this. Most keep very few, and rows that
/// turn out to be more are shuffled again.
const MOST_GUESSED_PAIRS: f64 = 1e9;

/// Guesses multiply, and partitions and the tasks of an EXPLAIN take memory whether or not any rows come.
const MOST_GUESSED_BYTES: u64 = 1 << 46;

pub(super) fn guessed_pairs(left_rows: f64, right_rows: f64) -> f64 {
    (left_rows * right_rows).min(MOST_GUESSED_PAIRS.max(left_rows).max(right_rows))
}

pub(super) fn guessed_bytes(node: &Node, rows: f64) -> u64 {
    ((rows * f64::from(node.row_bytes)) as u64).min(MOST_GUESSED_BYTES)
}

/// `fit` is how many of the smallest tasks the data would fill.
fn square_root_width(fit: u64) -> u64 {
    fit.min(fit.saturating_mul(FREE_WIDTH).isqrt())
}

#[derive(Clone, Copy, Debug)]
pub struct Sizing {
    split_bytes: u64,
    partition_bytes: u64,
    pub(super) broadcast_bytes: u64,
    pub(super) filter_bytes: u64,
    single_task_bytes: u64,
    slots: u64,
    pub(super) workers: u64,
    scan_rounds: u64,
    shares_scans: bool,
}

impl Sizing {
    pub fn new(settings: &PlannerSettings, fleet: Fleet) -> Self {
        // A hash table takes about twice its rows, and a task may hold several.
        let fits = if fleet.slot_memory_bytes == 0 { u64::MAX } else { fleet.slot_memory_bytes / 8 };
        let slots = u64::from(if fleet.slots == 0 { ASSUMED_SLOTS } else { fleet.slots });
        Self {
            split_bytes: settings.split_bytes.max(1),
            partition_bytes: settings.partition_bytes.min(fits).max(1),
            broadcast_bytes: settings.broadcast_bytes.min(fits),
            filter_bytes: settings.filter_bytes.min(fits),
            single_task_bytes: settings.single_task_bytes,
            slots,
            workers: fleet.workers.max(1).into(),
            scan_rounds: SCAN_ROUNDS.max(SCAN_TASKS_FOR_GROWTH / slots),
            shares_scans: fleet.store_is_contended,
        }
    }

    /// Extra rounds even out links of unequal speed. The price is that the last tasks run away from their caches, which
    /// is all that is left where no table comes over a link.
    pub fn for_tables_of(self, graph: &Graph) -> Self {
        let is_remote = |node: &Node| matches!(&node.kind, Kind::Scan(scan) if scan.is_remote());
        if graph.nodes.iter().any(is_remote) { self } else { Self { scan_rounds: 0, shares_scans: false, ..self } }
    }

    pub fn slots(self) -> f64 {
        self.slots as f64
    }

    pub fn scans_little(self, read_bytes: u64) -> bool {
        read_bytes <= self.single_task_bytes
    }

    /// The least bytes that a scan of so many files counts for when `scans_little` judges it. Small scans mostly find their
    /// files in a cache, so this is less than `open_cost`.
    pub fn cached_open_cost(self, files: u64) -> u64 {
        const MOST_FILES_FOR_ONE_TASK: u64 = 1024;
        files.saturating_mul(self.single_task_bytes / MOST_FILES_FOR_ONE_TASK)
    }

    /// The work of opening a listed file, in stored bytes. It shrinks in proportion where tasks are set to be small.
    pub fn open_cost(self) -> u64 {
        OPEN_COST_BYTES.min(self.split_bytes / 1024)
    }

    /// The work of scanning each extent of these splits, in stored bytes. However small a file is, it has to be opened.
    pub fn weights(self, splits: &[Split]) -> Vec<u64> {
        let mut weights = Vec::new();
        for split in splits {
            let least = split.opened_files() * self.open_cost() / split.extents.len().max(1) as u64;
            weights.extend(split.extents.iter().map(|extent| least.max(extent.bytes.end - extent.bytes.start)));
        }
        weights
    }

    /// Whether the workers could hold a fair part of what a scan reads of so much.
    pub fn scans_briefly(self, stored_bytes: u64) -> bool {
        const ROUNDS: u64 = 32;
        stored_bytes / self.slots / ROUNDS <= self.split_bytes
    }

    /// Whether one task gets through these rows in about the time that one more stage would cost.
    pub fn is_small(self, bytes: u64) -> bool {
        bytes <= self.small_bytes()
    }

    pub(super) fn small_bytes(self) -> u64 {
        (self.single_task_bytes / 4).min(self.partition_bytes)
    }

    /// Sorting by ranges takes three more stages.
    pub fn sorts_in_one_task(self, bytes: u64) -> bool {
        bytes <= self.single_task_bytes.saturating_mul(6).min(self.partition_bytes)
    }

    /// Whether the tasks take up much of the fleet, but only once, so that the longest sets the pace.
    pub fn is_one_round(self, tasks: u64) -> bool {
        (self.slots / 2..=self.slots).contains(&tasks)
    }

    /// The extra rounds stop at two extents a task, as key ranges do, so that a table is cut alike for a plain scan and
    /// for a co-located join, and both meet the same caches.
    pub fn scan_tasks(self, stored_bytes: u64, extents: u64) -> u64 {
        let rounds = (stored_bytes / self.slots / (self.split_bytes / 8).max(1)).min(self.scan_rounds);
        self.tasks(stored_bytes, self.single_task_bytes / 2, self.split_bytes)
            .max((rounds * self.slots).min(extents / 2))
    }

    /// How many tasks read manifests with so many entries.
    pub fn manifest_tasks(self, entries: u64) -> u64 {
        self.tasks(entries, 1 << 13, 1 << 18)
    }

    /// A task scans several runs of splits, so that tasks are about even.
    pub fn run_bytes(self) -> u64 {
        self.split_bytes / 16
    }

    /// How many tasks scan these runs of splits. It is a power of two, so that the tasks of any two scans nest.
    pub fn tasks_for_runs(self, stored_bytes: u64, runs: u64) -> u32 {
        let most = MOST_SCAN_TASKS.max(MOST_SCAN_ROUNDS * self.slots).min(runs).min(1 << 20);
        self.scan_tasks(stored_bytes, runs).min(most).next_power_of_two() as u32
    }

    pub fn shares_scans(self) -> bool {
        self.shares_scans
    }

    /// The stored sizes that a cell may have, best first. Queries that read the same columns get the same list.
    pub fn cell_sizes(self, share_of_columns: f32) -> impl Iterator<Item = u64> {
        let least = ((self.single_task_bytes / 2) as f64 / f64::from(share_of_columns)) as u64;
        let least = least.min(self.split_bytes / 2).max(1).next_power_of_two();
        std::iter::successors(Some(least), |bytes| bytes.checked_mul(2))
            .take_while(move |bytes| *bytes <= self.split_bytes)
    }

    /// Small files would leave the cells nearly empty.
    pub fn cells_will_do(self, cells: u64, cell_bytes: u64, stored_bytes: u64) -> bool {
        (1..=CELLS_PER_SLOT * self.slots).contains(&cells) && stored_bytes / cells >= cell_bytes / 8
    }

    /// Guesses at what a task holds leave out what shrinks it, so it may seem to hold more than a partition.
    pub fn tasks_to_hold(self, bytes: u64) -> u64 {
        bytes.div_ceil(self.partition_bytes.saturating_mul(2))
    }

    /// `None` if `most` are too few.
    pub fn key_range_tasks(self, stored_bytes: u64, held_bytes: u64, most: u64, in_extra_rounds: bool) -> Option<u64> {
        let needed = stored_bytes.div_ceil(self.split_bytes).max(self.tasks_to_hold(held_bytes)).max(1);
        let in_rounds = if needed > self.slots { needed.next_multiple_of(self.slots) } else { needed };
        let extents = if in_extra_rounds { 2 * most } else { 0 };
        (needed <= most).then(|| self.scan_tasks(stored_bytes, extents).max(in_rounds).min(most))
    }

    /// Whether hashing so many values gives tasks of about equal size, in a shuffle of at most `bytes`.
    pub fn spreads_well(self, values: u64, bytes: u64) -> bool {
        values >= 32 * self.slots.min(self.slots_to_read(bytes).max(FREE_WIDTH))
    }

    pub fn read_tasks(self, bytes: u64) -> u64 {
        let tasks = self.tasks_for_slots(self.slots_to_read(bytes), bytes, self.partition_bytes);
        tasks.min(tasks.saturating_mul(WIDE).isqrt())
    }

    /// Whether so many bytes of rows in memory make a file that is worth having.
    pub fn fills_a_file(self, bytes: u64) -> bool {
        bytes >= self.partition_bytes
    }

    /// A writer holds only one row group, and Parquet takes about a fifth of the rows' size in memory.
    pub fn write_tasks(self, bytes: u64) -> u64 {
        self.tasks(bytes, self.partition_bytes.saturating_mul(2), self.partition_bytes.saturating_mul(16))
    }

    /// One task for each of the `wanted` slots that the fleet has, and more if one would be over `most` bytes: in whole
    /// rounds, if they are more than the fleet runs at once.
    fn tasks_for_slots(self, wanted: u64, bytes: u64, most: u64) -> u64 {
        match bytes.div_ceil(most) {
            needed if needed > self.slots => needed.next_multiple_of(self.slots),
            needed => wanted.min(self.slots).max(needed).max(1),
        }
    }

    /// As many as give each `least` to `most` bytes. Beyond `FREE_WIDTH` they grow as the square root of the data.
    fn tasks(self, bytes: u64, least: u64, most: u64) -> u64 {
        self.tasks_for_slots(square_root_width(bytes / least.max(1)), bytes, most)
    }

    /// How many slots the work of reading a shuffle is worth, since each further one adds requests.
    ///
    /// Merged, n readers and h holders make about 2·n·√h requests. The stage gets as many slots as make two for each of the
    /// smallest tasks that its bytes would fill, which adds about a tenth to its CPU time (journal/merged-shuffles.md).
    fn slots_to_read(self, bytes: u64) -> u64 {
        let fit = bytes / (self.small_bytes() / 2).max(1);
        if self.workers <= FREE_WIDTH {
            return square_root_width(fit);
        }
        // The holders are about as many as the readers, or else the whole fleet.
        let slots = ((fit as f64).cbrt().powi(2).round() as u64).max(fit / self.workers.isqrt());
        slots.max(fit.min(FREE_WIDTH))
    }

    /// A power of two, so that the partitions of any two shuffles nest. More than the tasks that will read them, so
    /// that those can be evened out, and because `bytes` is a guess. A wide shuffle has about as many as readers.
    pub fn partitions(self, bytes: u64) -> u32 {
        let (ample, enough) = (self.read_tasks(bytes.saturating_mul(2)) * 3 / 2, self.read_tasks(bytes) * 3 / 4);
        ample.min(enough.max(WIDE)).min(1 << 31).next_power_of_two() as u32
    }

    /// Whether a side that may be broadcast should be made in one partition, at the risk of a second shuffle. Each
    /// worker takes in a block for every producer and partition, which on a wide fleet costs more than a small table's
    /// rows.
    pub fn is_better_whole(self, bytes: u64) -> bool {
        bytes <= self.broadcast_bytes && self.slots > FREE_WIDTH / 2
    }

    /// Whether it is better to make do with so many partitions than to shuffle the rows again.
    pub fn enough_partitions(self, partitions: u32, bytes: u64) -> bool {
        u64::from(partitions) * 4 > self.read_tasks(bytes)
    }

    /// Whether the `other` scans keep the fleet waiting, and shuffling all of this one adds little to them.
    pub(super) fn is_slight_beside(self, scan: Size, other: Size) -> bool {
        other.bytes / self.slots >= self.split_bytes / 8
            && scan.rows <= other.rows / 16
            && scan.bytes <= other.bytes / 4
    }

    /// A broadcast has each worker with a task fetch and build the whole table, while its slots wait. A shuffle moves
    /// and stages the other side, which costs about twice as much for a row, but all slots share that.
    pub(super) fn broadcasts(self, table: Size, other: Size) -> bool {
        let tasks = self.read_tasks(other.bytes / 4);
        let quicker = table.rows.saturating_mul(tasks.min(self.slots).min(SLOTS_THAT_COUNT)) / 2 <= other.rows;
        let lighter = self.is_lighter_to_broadcast(table.bytes, other.bytes);
        table.bytes <= self.broadcast_bytes
            && Optimization::BroadcastJoin.is_enabled()
            && ((quicker && lighter) || table.bytes <= self.worth_of_shuffle(other.bytes))
    }

    /// Whether sending so many bytes to each worker with a task loads the links less than shuffling `other_bytes`.
    pub(super) fn is_lighter_to_broadcast(self, bytes: u64, other_bytes: u64) -> bool {
        bytes.saturating_mul(self.read_tasks(other_bytes / 4).min(self.workers)) / 2 <= other_bytes
    }

    /// The bytes that a task takes in for the fixed cost of one more shuffle. That grows with the shuffle's width,
    /// since each reader asks every producer.
    fn worth_of_shuffle(self, bytes: u64) -> u64 {
        const NARROW: u64 = 8;
        self.small_bytes().saturating_mul(self.read_tasks(bytes).clamp(NARROW, SLOTS_THAT_COUNT)) / NARROW
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn on_a_large_fleet_a_small_query_stays_narrow_and_a_huge_one_has_short_tasks() {
        let fleet = Fleet { workers: 2500, slots: 10_000, slot_memory_bytes: 4 << 30, ..Fleet::default() };
        let sizing = Sizing::new(&PlannerSettings::default(), fleet);
        assert_eq!([30 << 20, 20_000_000_000_000].map(|bytes| sizing.scan_tasks(bytes, bytes >> 20)), [7, 80_000]);
        assert_eq!(
            [1 << 20, 200 << 30, 5 << 40, 80 << 40].map(|bytes| sizing.partitions(bytes)),
            [4, 4096, 16_384, 65_536]
        );
        let (table, week) = (Size { rows: 1_000_000, bytes: 40 << 20 }, Size { rows: 20_000_000, bytes: 400 << 20 });
        assert!(!sizing.broadcasts(table, week));
        assert!(sizing.broadcasts(table, Size { rows: week.rows << 10, bytes: week.bytes << 10 }));
    }

    #[test]
    fn on_one_slot_a_large_scan_has_tasks_for_workers_that_join_and_a_small_one_stays_whole() {
        let fleet = Fleet { workers: 1, slots: 1, slot_memory_bytes: 4 << 30, ..Fleet::default() };
        let sizing = Sizing::new(&PlannerSettings::default(), fleet);
        assert_eq!([30 << 20, 1 << 30, 8 << 30].map(|bytes| sizing.scan_tasks(bytes, bytes >> 20)), [1, 32, 64]);
    }

    #[test]
    fn a_broadcast_that_pays_on_a_few_workers_still_does_as_fleet_and_data_grow_together() {
        for workers in [4, 8, 16, 32] {
            let fleet = Fleet { workers, slots: 2 * workers, slot_memory_bytes: 1 << 30, ..Fleet::default() };
            let size =
                |rows: u32, width| Size { rows: (rows * workers).into(), bytes: u64::from(rows * workers) * width };
            assert!(Sizing::new(&PlannerSettings::default(), fleet).broadcasts(size(30_000, 8), size(150_000, 24)));
        }
    }

    #[test]
    fn a_large_fleet_does_not_cut_a_shuffle_into_crumbs() {
        let fleet = Fleet { workers: 2500, slots: 10_000, slot_memory_bytes: 4 << 30, ..Fleet::default() };
        let sizing = Sizing::new(&PlannerSettings::default(), fleet);
        for bytes in [100 << 20, 1 << 30] {
            assert!(bytes / sizing.read_tasks(bytes).pow(2) >= 32 << 10, "{bytes}");
        }
        for bytes in [5 << 30, 50 << 30, 500 << 30] {
            let tasks = sizing.read_tasks(bytes);
            assert!(bytes / (2 * tasks * tasks.isqrt()) >= 256 << 10, "{bytes} for each merged request");
        }
    }

    #[test]
    fn a_large_shuffle_has_the_whole_fleet_and_a_small_one_the_same_slots_on_any() {
        let tasks = |slots, bytes| {
            let fleet = Fleet { workers: slots, slots, slot_memory_bytes: 4 << 30, ..Fleet::default() };
            Sizing::new(&PlannerSettings::default(), fleet).read_tasks(bytes)
        };
        assert_eq!([2048, 2500].map(|slots| tasks(slots, 128 << 30)), [2048, 2500]);
        assert_eq!([400, 2500, 10_000].map(|slots| tasks(slots, 512 << 20)), [64; 3]);
    }
}
