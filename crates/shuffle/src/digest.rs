//! A fingerprint of which rows are in which partition, for checking that a rebuilt output equals the first.

use arrow::error::ArrowError;
use holdfast_interrupt::processor::Vectors;

use crate::hash::{absorb, hash_rows};
use crate::{Route, Routed};

/// A sum and a count, so that neither order, nor batch boundaries, nor encodings matter. An XOR would let a pair of
/// duplicates cancel.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Digest {
    sum: u64,
    rows: u64,
}

impl Digest {
    pub fn add(&mut self, routed: &Routed) -> Result<(), ArrowError> {
        let hashes = hash_rows(routed.batch.columns(), routed.batch.num_rows())?;
        self.rows += hashes.len() as u64;
        let placed = |hash: u64, partition: u32| absorb(hash, partition.into());
        self.sum = match &routed.route {
            Route::Partition(partition) => {
                hashes.iter().map(|hash| placed(*hash, *partition)).fold(self.sum, u64::wrapping_add)
            }
            Route::PerRow(partitions) => Vectors::widest().run(
                #[inline(always)]
                || {
                    let mut sum = self.sum;
                    for (hash, partition) in hashes.iter().zip(partitions) {
                        sum = sum.wrapping_add(placed(*hash, *partition));
                    }
                    sum
                },
            ),
        };
        Ok(())
    }

    /// The digests of a task's pieces add up to that of its whole output.
    pub fn finish(self) -> u64 {
        self.sum.wrapping_add(self.rows)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each batch is a list of (value, partition).
    fn digest(batches: &[&[(i32, u32)]]) -> u64 {
        let mut digest = Digest::default();
        for rows in batches {
            let (values, partitions): (Vec<i32>, Vec<u32>) = rows.iter().copied().unzip();
            let values = std::sync::Arc::new(arrow::array::Int32Array::from(values));
            let batch = arrow::array::RecordBatch::try_from_iter([("x", values as _)]).unwrap();
            digest.add(&Routed { batch, route: Route::PerRow(partitions) }).unwrap();
        }
        digest.finish()
    }

    #[test]
    fn order_and_batch_boundaries_do_not_matter() {
        assert_eq!(digest(&[&[(1, 0), (2, 1), (3, 0)]]), digest(&[&[(3, 0)], &[], &[(2, 1), (1, 0)]]));
    }

    #[test]
    fn those_of_pieces_add_up_to_that_of_the_whole() {
        let pieces = [digest(&[&[(3, 0)]]), digest(&[]), digest(&[&[(2, 1), (1, 0)]])];
        assert_eq!(pieces.into_iter().fold(0, u64::wrapping_add), digest(&[&[(1, 0), (2, 1), (3, 0)]]));
    }

    #[test]
    fn duplicates_and_moved_rows_do() {
        let first = digest(&[&[(1, 0), (2, 1)]]);
        assert_ne!(first, digest(&[&[(1, 0), (2, 1), (5, 0), (5, 0)]]));
        assert_ne!(first, digest(&[&[(1, 1), (2, 0)]]));
        assert_ne!(digest(&[&[(1, 0), (1, 0)]]), digest(&[&[(2, 0), (2, 0)]]));
    }
}
