//! Assigns the files of a compaction to tasks, each of which reads its share and writes it again.
//!
//! The rows are already apart by partition, and their stored size is known. So unlike other writes it needs no shuffle.
//! A large partition is cut into shares of one new file each, and small partitions share a task.

use std::ops::Range;

use holdfast_plan::body::Port;
use holdfast_plan::split::Split;

use super::Walk;
use super::fragment::PortKind;
use super::weights::even_runs;

impl Walk<'_> {
    /// The splits of each task.
    pub(super) fn splits_for_compaction(&self, port: Port) -> Vec<Vec<Split>> {
        let (PortKind::Scan(index), Some(spec)) = (self.ports[port], &self.graph.write) else {
            unreachable!("port {port} is not a compaction's scan")
        };
        let (mut splits, mut extents, mut partitions) = (self.scan(index).splits().iter(), Vec::new(), Vec::new());
        for count in &spec.splits_in_partitions {
            let first = extents.len();
            extents.extend(splits.by_ref().take(*count).flat_map(Split::extents));
            partitions.push(first..extents.len());
        }
        let bytes = Vec::from_iter(extents.iter().map(Split::bytes));
        let tasks = cut(&bytes, &partitions, spec.file_bytes, self.sizing.slots() as u64);
        tasks.into_iter().map(|task| Split::joined(&extents[task])).collect()
    }
}

/// Cuts extents of these sizes into consecutive tasks. `partitions` covers them, in order.
fn cut(bytes: &[u64], partitions: &[Range<usize>], file_bytes: u64, slots: u64) -> Vec<Range<usize>> {
    // A share that comes out a little too large would leave a tiny second file.
    let (least, most) = ((file_bytes / 4).max(1), (file_bytes / 8 * 7).max(1));
    let of_slot = bytes.iter().sum::<u64>().div_ceil(slots).max(1);
    let (mut tasks, mut room) = (Vec::<Range<usize>>::new(), 0);
    for partition in partitions {
        let size: u64 = bytes[partition.clone()].iter().sum();
        match tasks.last_mut() {
            Some(last) if size <= room => (last.end, room) = (partition.end, room - size),
            _ => {
                let runs = even_runs(
                    &bytes[partition.clone()],
                    size.div_ceil(of_slot).min(size / least).max(size.div_ceil(most)).max(1),
                );
                tasks.extend(runs.into_iter().map(|run| partition.start + run.start..partition.start + run.end));
                room = of_slot.min(most).saturating_sub(size);
            }
        }
    }
    tasks
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_partition_is_cut_for_idle_slots_only_into_files_of_a_good_size() {
        let tasks =
            |extents: usize, slots| cut(&vec![10; extents], std::slice::from_ref(&(0..extents)), 512, slots).len();
        assert_eq!([tasks(20, 8), tasks(40, 8), tasks(160, 8), tasks(160, 1), tasks(160, 100)], [1, 3, 8, 4, 12]);
    }

    #[test]
    fn small_partitions_stay_whole_and_share_tasks() {
        assert_eq!(cut(&[1; 8], &[0..2, 2..4, 4..7, 7..8], 512, 2), [0..4, 4..8]);
        assert_eq!(cut(&[1, 400, 400, 1], &[0..1, 1..3, 3..4], 512, 2), [0..1, 1..2, 2..3, 3..4]);
    }
}
