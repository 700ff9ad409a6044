//! Recognizes a write that is sent again after a restore has made the ledger forget its id.
//!
//! The table is newer than any backup of the ledger. So each snapshot bears the fingerprint of the request that added it,
//! and a request whose fingerprint its table already has is complete without being run. A warehouse also has an index
//! of requests, which covers every statement, and as a witness those of other catalogs too.

use super::Intent;
use super::summary::changed_rows;
use crate::iceberg::TableMetadata;

/// In a snapshot's summary: the digest, an `@`, and the time of the acceptance.
pub(super) const FINGERPRINT: &str = "holdfast.request";

/// What a request has in common with its repeats. Times are on the ledger's clock.
pub struct Fingerprint {
    /// Of the ledger, the query's id, the user, the session and the SQL.
    pub digest: String,
    pub accepted_us: i64,
    /// An id that was used before this time may rightly be used for another query.
    pub free_before_us: i64,
}

impl Fingerprint {
    pub(super) fn for_summary(&self) -> String {
        format!("{}@{}", self.digest, self.accepted_us)
    }

    /// The count of the same request, if it has changed the table before.
    pub(super) fn earlier_count(&self, table: &TableMetadata) -> Option<u64> {
        table.snapshots().find_map(|snapshot| {
            let (digest, accepted_us) = parse(snapshot.summary.get(FINGERPRINT)?)?;
            let is_same = digest == self.digest && accepted_us >= self.free_before_us;
            is_same.then(|| changed_rows(snapshot).unwrap_or(0))
        })
    }
}

impl Intent {
    /// The digest of its request, and the time of the acceptance.
    pub(crate) fn request(&self) -> Option<(&str, i64)> {
        parse(self.fingerprint.as_ref()?)
    }
}

fn parse(fingerprint: &str) -> Option<(&str, i64)> {
    let (digest, accepted_us) = fingerprint.split_once('@')?;
    Some((digest, accepted_us.parse().ok()?))
}
