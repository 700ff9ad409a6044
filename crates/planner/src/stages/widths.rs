//! Corrects a shuffle's number of partitions for rows that are far wider than their types suggest.
//!
//! Guesses take every text or binary value to be short. With long ones a shuffle would get too few partitions. Its readers
//! would then be few and large, and with one partition each, none could be cut into pieces after a loss.

use holdfast_plan::body::Action;
use holdfast_plan::graph::{Kind, NodeIndex};

use super::Walk;
use super::exchange::Size;
use super::fragment::Fragment;

/// A guess that is off by less than this is covered by the partitions that a shuffle has to spare.
const LEAST_ERROR: u64 = 4;

impl Walk<'_> {
    /// Returns at least `partitions`, for a stage that makes the rows of node `index`.
    pub(super) fn partitions_for_width(&self, index: NodeIndex, fragment: &Fragment, partitions: u32) -> u32 {
        if partitions == 1 || matches!(self.graph.nodes[index].kind, Kind::Partial(..)) {
            return partitions;
        }
        let (mut real_bytes, mut guessed_bytes) = (0u64, 1u64);
        fragment.root.for_each(&mut |operator| {
            let size = match operator.action {
                Action::Scan { .. } => Some(self.analysis.scanned(operator.node)),
                Action::Read { port, .. } => {
                    self.stage_at(port).sizes.as_ref().map(|it| Size { rows: it.rows, bytes: it.bytes })
                }
                _ => None,
            };
            if let Some(Size { rows, bytes }) = size.filter(|size| size.rows > 0) {
                real_bytes = real_bytes.saturating_add(bytes);
                guessed_bytes = guessed_bytes.saturating_add(self.bytes(operator.node, rows as f64));
            }
        });
        match real_bytes / guessed_bytes {
            ..LEAST_ERROR => partitions,
            error => partitions
                .max(self.sizing.partitions(self.bytes(index, fragment.rows).saturating_mul(error).min(real_bytes))),
        }
    }
}
