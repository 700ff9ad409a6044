//! The floor for upgrades, and the one migration of a ledger that lies below it.
//!
//! Coordinators of this release and of the previous one may share a ledger. Version 0.2 and earlier may not: they know an
//! id only by its key in the ledger, and would run an archived query again. Nothing can fence one that is paused, and
//! nothing shows that it is dead. So a ledger that they have used, and whose archive has not begun, is refused until the
//! operator says with `holdfast adopt` that all are gone. Its records need no change, and are archived like any others.
//!
//! This is the only module that knows the keys and objects which those versions kept beside their records.

use holdfast_protocol::keys::CLUSTER;
use holdfast_store::Address;
use object_store::ObjectStoreExt;

use crate::kv::{Read, Write};
use crate::{Ledger, LedgerError, keys};

/// Version 0.2 put an object `cluster/stamp-N` in the store at each start, and N under this key of the ledger.
const STAMP: &str = "cluster/stamp";
/// The object in which it kept the store's copy of the sequence number. It sends no commit while that is ahead.
const SEQUENCE_OBJECT: &str = "cluster/sequence";
/// A number that no ledger reaches.
const UNREACHABLE: u64 = u64::MAX;
/// The key by which it condemned a ledger. It exits when it finds [`VERDICT`] there.
const REWOUND: &str = "cluster/rewound";
const VERDICT: &str = "yes";
/// Its queue and its count of tombstones, and the heartbeats for which 0.3 waited before it began the archive.
const OBSOLETE_TABLES: [&str; 3] = ["graves/", "user-graves/", "silent/"];

impl Ledger {
    /// Refuses a ledger that lies below the floor. Any other gets an archive, if it has none yet.
    pub(crate) async fn require_floor(&self, store: &Address) -> Result<(), LedgerError> {
        // In a folder the order counts: each key is read before those that a peer writes ahead of it.
        let [rewound, identity] = [REWOUND, keys::IDENTITY].map(|key| Read::Has(key.into()));
        let [stamp, purged] = [STAMP, keys::PURGED].map(|key| Read::Mark(key.into()));
        let [heartbeats, manifests] = [keys::HEARTBEAT, keys::MANIFEST].map(|table| Read::Keys(table.into()));
        let [rewound, stamp, heartbeats, identity, purged, manifests] =
            self.gate.back_end.read_each([rewound, stamp, heartbeats, identity, purged, manifests]).await?;
        // From 0.3 on, a coordinator gives the ledger an identity before its first heartbeat.
        let has_old_keys = !rewound.is_empty() || !stamp.is_empty() || (!heartbeats.is_empty() && identity.is_empty());
        if purged.is_empty()
            && manifests.is_empty()
            && (has_old_keys || self.read_text(SEQUENCE_OBJECT).await?.is_some())
        {
            return Err(LedgerError::NotMigrated { command: self.adopt_command(store) });
        }
        self.begin_archive(shut_out()).await
    }

    /// Brings a stopped cluster's ledger up to the floor, from which there is no way back. It may be repeated.
    pub(crate) async fn migrate(&self) -> Result<(), LedgerError> {
        // This stops the commits of a coordinator that the operator has overlooked.
        if self.read_text(SEQUENCE_OBJECT).await?.is_some() {
            self.store.put(&SEQUENCE_OBJECT.into(), UNREACHABLE.to_string().into()).await?;
        }
        self.gate.back_end.write(OBSOLETE_TABLES.map(|table| Write::DeletePrefix(table.into())).into()).await?;
        self.begin_archive(shut_out()).await
    }

    /// The store's copy of the sequence number as 0.2 left it, or 0.
    pub(crate) async fn unmigrated_sequence(&self) -> Result<u64, LedgerError> {
        let number = self.read_text(SEQUENCE_OBJECT).await?.and_then(|text| text.parse().ok());
        Ok(number.filter(|number| *number != UNREACHABLE).unwrap_or(0))
    }

    /// Refuses an old copy of the store for a ledger of 0.2, which has no generation to tell by.
    pub(crate) async fn check_store_has_stamp(&self) -> Result<(), LedgerError> {
        let latest = self.read_mark(STAMP).await?;
        let objects = self.store.list_with_delimiter(Some(&CLUSTER.into())).await?.objects;
        let number_in = |key: &str| key.strip_prefix(STAMP)?.strip_prefix('-')?.parse().ok();
        let found = objects.iter().filter_map(|object| number_in(object.location.as_ref())).max().unwrap_or(0);
        if latest > found { Err(LedgerError::OldStore) } else { Ok(()) }
    }
}

/// The write that makes a coordinator of 0.2 exit. Version 0.3 ignores it once the archive has begun.
fn shut_out() -> Write {
    Write::Put(REWOUND.into(), VERDICT.into())
}
