//! Begins the archive on a ledger that earlier releases may have used.
//!
//! An earlier release knows an id only by its key in the ledger, and would run an archived one again. So the archive
//! begins when the last such coordinator has gone, and shuts them out with the one thing that they all check, at start
//! and twice a second: the verdict that a ledger has gone back in time. What they have retired is then archived like
//! any other query.
//!
//! One that wakes from a pause may work for half a second before it sees the verdict. So a silent one is remembered and
//! waited for, and the store gets a sequence number that stops the commits of one that wakes later still.

use holdfast_protocol::{Heartbeat, QueryId};
use sha2::{Digest, Sha256};

use super::manifest::FIRST_VERSION;
use crate::condemnation::UNNAMED_VERDICT;
use crate::heartbeats::knows_archive;
use crate::identity::EARLIER_STAMP;
use crate::kv::{Read, Write};
use crate::{Ledger, LedgerError, format, keys};

/// The queue in which earlier releases kept tombstones until they were forgotten.
const GRAVES: &str = "graves/";

/// The key by which earlier releases counted a tombstone against its user's share.
pub fn tombstone_counter(query: &QueryId, user: &str) -> String {
    format!("user-graves/{}.{query}", hex::encode(&Sha256::digest(user)[..8]))
}

impl Ledger {
    /// Whether earlier releases have been shut out, as far as this node has heard.
    pub fn has_archive(&self) -> bool {
        self.archive.view().version > FIRST_VERSION
    }

    /// Whether a coordinator that cannot read the archive has ever started on this ledger.
    pub async fn was_used_by_earlier_releases(&self) -> Result<bool, LedgerError> {
        Ok(self.read_mark(EARLIER_STAMP).await? > 0)
    }

    /// The last heartbeats of coordinators that cannot read the archive.
    pub async fn heartbeats_of_earlier_releases(&self) -> Result<Vec<Heartbeat>, LedgerError> {
        let [pairs] = self.kv.read_each([Read::all(keys::HEARTBEAT)]).await?;
        let earlier = pairs.iter().filter(|pair| !knows_archive(&pair.value));
        Ok(earlier.filter_map(|pair| format::decode(&pair.value).ok()).collect())
    }

    /// Keeps a copy of a heartbeat that has stopped, since peers remove the original after a minute.
    pub async fn remember_silent(&self, last: &Heartbeat) -> Result<(), LedgerError> {
        self.kv.write(vec![Write::Put(format!("{}{}", keys::SILENT, last.id), format::encode(last))]).await
    }

    /// The copies that [`Self::remember_silent`] has made.
    pub async fn silent_coordinators(&self) -> Result<Vec<Heartbeat>, LedgerError> {
        let [pairs] = self.kv.read_each([Read::all(keys::SILENT)]).await?;
        Ok(pairs.iter().filter_map(|pair| format::decode(&pair.value).ok()).collect())
    }

    /// Shuts earlier releases out for good. It may be repeated or raced.
    pub async fn begin_archive(&self) -> Result<(), LedgerError> {
        // The mark goes first, since it tells this release to ignore the verdict.
        let mark = Write::Raise(keys::PURGED.into(), FIRST_VERSION);
        let verdict = Write::Put(keys::REWOUND.into(), UNNAMED_VERDICT.into());
        let [graves, silent] = [GRAVES, keys::SILENT].map(|prefix| Write::DeletePrefix(prefix.into()));
        self.kv.write(vec![mark, verdict, graves, silent]).await?;
        self.stop_commits_of_earlier_releases().await?;
        self.publish(|manifest, version| (version == FIRST_VERSION + 1).then_some(manifest)).await?;
        self.latest_view().await.map(drop)
    }
}
