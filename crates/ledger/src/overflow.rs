//! Large records that the store would not take.
//!
//! A record names its large value by checksum, wherever that is. So one that is written again after an unknown outcome is
//! the same bytes, whichever place took the value each time.

use std::collections::BTreeSet;
use std::time::Duration;

use bytes::Bytes;
use holdfast_protocol::QueryId;

use crate::kv::{Pair, Read, Write, numbered};
use crate::log::mark;
use crate::{Ledger, LedgerError, keys, names_a_record};

/// Well within the 1.5 MiB that etcd takes in one request.
const PART_BYTES: usize = 256 << 10;
/// Of all queries together: an eighth of etcd's default quota.
const MOST_PARTS: usize = 1024;
/// A value whose query is not live may belong to an acceptance that is still being written.
const STRAY_LIFETIME: Duration = Duration::from_secs(600);

impl Ledger {
    /// Returns false if there is no room. Part 0 says when the value was written, and the others are its bytes. Beside
    /// them an empty key says whose it is.
    pub(crate) async fn put_overflow(
        &self,
        user: &str,
        query: &QueryId,
        checksum: &[u8],
        value: &Bytes,
    ) -> Result<bool, LedgerError> {
        let ([found], owner) =
            (self.kv.read_each([Read::Keys(keys::OVERFLOW.into())]).await?, keys::overflow_owner(user));
        let own: BTreeSet<&str> = found.iter().filter_map(|pair| pair.key.strip_suffix(&owner)).collect();
        let values = Vec::from_iter(found.iter().filter_map(|pair| value_of(&pair.key)));
        // A user's parts count twice, so that each leaves as much room as it takes.
        let taken = values.len() + values.iter().filter(|value| own.contains(*value)).count();
        if taken + value.len().div_ceil(PART_BYTES) >= MOST_PARTS {
            return Ok(false);
        }
        let (prefix, written_at) = (keys::overflow_value(query, checksum), self.clock.now_us().to_be_bytes());
        let parts = value.chunks(PART_BYTES).map(|part| value.slice_ref(part));
        for (number, part) in (0..).zip([Bytes::copy_from_slice(&written_at)].into_iter().chain(parts)) {
            let owner = (number == 0).then(|| Write::Hint(format!("{prefix}{owner}"), Bytes::new()));
            self.kv.write([Write::Put(numbered(&prefix, number), part)].into_iter().chain(owner).collect()).await?;
        }
        Ok(true)
    }

    /// Whatever there is of the value, which only its checksum can show to be whole.
    pub(crate) async fn get_overflow(&self, query: &QueryId, checksum: &[u8]) -> Result<Bytes, LedgerError> {
        let [parts] =
            self.kv.read_each([Read::Sequence { prefix: keys::overflow_value(query, checksum), from: 1 }]).await?;
        Ok(parts.into_iter().flat_map(|part| part.value).collect())
    }

    /// Removes the values of acceptances that failed, and those that zombies wrote.
    pub(crate) async fn tidy_overflow(&self) -> Result<(), LedgerError> {
        let [parts, live] = self.kv.read_each([keys::OVERFLOW, keys::LIVE].map(|it| Read::Keys(it.into()))).await?;
        let live: BTreeSet<QueryId> = live.iter().filter_map(|pair| keys::id_in(&pair.key, keys::LIVE)).collect();
        let is_stray =
            |part: &&Pair| keys::id_in(&part.key, keys::OVERFLOW).is_some_and(|query| !live.contains(&query));
        let values = parts.iter().filter(is_stray).filter_map(|part| value_of(&part.key));
        for prefix in values.collect::<BTreeSet<_>>() {
            let [first] = self.kv.read_each([Read::Get(numbered(prefix, 0))]).await?;
            let written_at_us = first.into_iter().next().map(mark).transpose()?.unwrap_or(0) as i64;
            if written_at_us < self.clock.us_before(STRAY_LIFETIME) {
                self.kv.write(vec![Write::DeletePrefix(prefix.into())]).await?;
            }
        }
        Ok(())
    }
}

/// The prefix of a part's value, unless the key is an owner's, or a stranger's file in the ledger's folder.
fn value_of(part: &str) -> Option<&str> {
    let [_, checksum, number] = part.split('.').collect::<Vec<_>>()[..] else { return None };
    part.strip_suffix(number).filter(|_| names_a_record(checksum) && number.parse::<u32>().is_ok())
}
