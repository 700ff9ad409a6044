//! Ties bytes to the attempt that made them.

use holdfast_protocol::{AttemptId, ENGINE_VERSION, QueryId, keys};
use xxhash_rust::xxh3::xxh3_64_with_seed;

/// A hash of an output's identity and of the format's version. It seeds every checksum of that output, so intact
/// bytes of another query, attempt or version fail just as damaged ones do.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Name(u64);

impl Name {
    pub fn new(query: &QueryId, attempt: AttemptId) -> Self {
        // A reader does this for every producer, so nothing is formatted.
        let AttemptId { task, attempt } = attempt;
        let numbers = [task.stage.0, task.index, attempt.epoch.0, attempt.number].map(u32::to_le_bytes);
        let of_query = xxh3_64_with_seed(query.as_str().as_bytes(), ENGINE_VERSION.into());
        Self(xxh3_64_with_seed(numbers.as_flattened(), of_query))
    }

    /// Names a bundle's directory. The outputs in the bundle keep their own names.
    pub fn of_bundle(query: &QueryId, bundle: u64) -> Self {
        Self(xxh3_64_with_seed(keys::bundle(query, bundle).as_bytes(), ENGINE_VERSION.into()))
    }

    /// Pages outlive an upgrade and any coordinator serves them, so their name holds no version.
    pub fn of_pages(query: &QueryId, attempt: AttemptId) -> Self {
        Self(xxh3_64_with_seed(keys::pages(query, attempt).as_bytes(), 0))
    }

    /// The checksum of the bytes of partition or page number `part`.
    pub fn checksum(self, part: u32, bytes: &[u8]) -> u64 {
        xxh3_64_with_seed(bytes, self.0.wrapping_add(part.into()))
    }
}
