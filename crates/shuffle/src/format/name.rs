//! Ties bytes to the attempt that made them.

use holdfast_protocol::{AttemptId, ENGINE_VERSION, QueryId, keys};
use xxhash_rust::xxh3::xxh3_64_with_seed;

/// A hash of an output's identity and of the format's version. It seeds every checksum of that output, so intact
/// bytes of another query, attempt or version fail just as damaged ones do.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Name(u64);

impl Name {
    pub fn new(query: &QueryId, attempt: AttemptId) -> Self {
        Self(xxh3_64_with_seed(keys::output(query, attempt).as_bytes(), ENGINE_VERSION.into()))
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
