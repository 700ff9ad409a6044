//! The cluster's id, and the location of the ledger and the store to which that id is bound.
//!
//! A move, a restore and a copy all look the same from inside. So a cluster that finds itself at another location
//! does not start, and the operator says what has happened with [`Ledger::adopt`].

use std::time::Duration;

use holdfast_protocol::QueryLog;
use holdfast_protocol::keys::CLUSTER;
use holdfast_store::Address;
use prost::Message;
use sha2::{Digest, Sha256};

use crate::kv::{Read, Write};
use crate::pairing::marker_for;
use crate::{Found, Ledger, LedgerError, keys};

/// A running coordinator writes three heartbeats in this time.
const WATCH_HEARTBEATS_FOR: Duration = Duration::from_millis(1500);
/// Earlier releases put an object `cluster/stamp-N` in the store at each start, and N under this key of the ledger.
pub(crate) const EARLIER_STAMP: &str = "cluster/stamp";

/// The value of the ledger's `cluster/identity`.
#[derive(Clone, PartialEq, Message)]
pub(crate) struct Identity {
    #[prost(string, tag = "1")]
    pub cluster_id: String,
    /// See [`Kv::location`](crate::kv::Kv::location).
    #[prost(string, tag = "2")]
    ledger_location: String,
    /// The store's URL, which names no endpoint. Symbolic links are resolved.
    #[prost(string, tag = "3")]
    store_location: String,
    /// The tokens of the writes that were live when the cluster got a new id.
    #[prost(string, repeated, tag = "4")]
    foreign_writes: Vec<String>,
    /// The ids of the clusters that this one was copied or restored from.
    #[prost(string, repeated, tag = "5")]
    pub earlier_ids: Vec<String>,
    /// See [`holdfast_protocol::Timeline`].
    #[prost(uint32, tag = "6")]
    pub timeline: u32,
}

/// What the operator says has happened to a cluster.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Adoption {
    /// It was stopped and copied whole, and nothing will run at the old location again.
    Move,
    /// It was copied, or restored from a backup. The original may have run on since, and may still.
    Copy,
    /// Like `Copy`, but the ledger may have gone back in time, or be older than the store. What it lacks is given up.
    AcceptLoss,
}

pub struct Adopted {
    pub cluster_id: String,
    /// The runs of the archive that the ledger named and the store lacked.
    pub lost_runs: Vec<String>,
}

impl Ledger {
    /// The id by which clients and workers tell this cluster from others, and from its copies.
    pub fn cluster_id(&self) -> Result<&str, LedgerError> {
        Ok(&self.gate.check()?.identity.cluster_id)
    }

    /// A text that changes when the store is moved.
    pub fn store_fingerprint(&self) -> Result<String, LedgerError> {
        Ok(hex::encode(&Sha256::digest(&self.gate.check()?.identity.store_location)[..8]))
    }

    /// Whether the query is a write that belongs to the cluster which this one was copied from. That cluster may commit
    /// it or delete its files at any time, so this one must not run it, commit it or collect anything of it.
    pub fn is_foreign_write(&self, log: &QueryLog) -> Result<bool, LedgerError> {
        let tokens = &self.gate.check()?.identity.foreign_writes;
        Ok(log.acceptance.change.as_ref().is_some_and(|change| tokens.contains(&change.token)))
    }

    /// Binds a stopped cluster to the present location of its ledger and store.
    ///
    /// It can be interrupted and run again.
    pub async fn adopt(&self, store: &Address, adoption: Adoption) -> Result<Adopted, LedgerError> {
        let pairing = self.existing_pairing().await?;
        self.check_is_stopped().await?;
        if adoption != Adoption::AcceptLoss {
            match self.check_is_not_condemned(&pairing).await {
                // The store's sequence number decides.
                Err(LedgerError::CondemnedWithoutProof) => {}
                outcome => outcome?,
            }
            self.check_ledger_is_current().await?;
        }
        let before = self.read_identity().await?;
        if before.is_none() && adoption == Adoption::Move {
            self.check_earlier_stamp().await?;
        }

        let mut identity = match before {
            Some(before) => self.located_here(before, store).await?,
            None => self.first_identity(&pairing, store).await?,
        };
        self.gate.open(pairing, identity.clone());
        // This reads the ledger's clock.
        self.census(true).await?;
        let mut lost_runs = Vec::new();
        if adoption == Adoption::Move {
            self.check_store_is_current().await?;
            self.check_store_has_number(self.read_mark(keys::WITNESSED).await?).await?;
            self.check_store_has_archive().await?;
        } else {
            let new_id = hex::encode(rand::random::<[u8; 16]>());
            identity.earlier_ids.push(std::mem::replace(&mut identity.cluster_id, new_id));
            lost_runs = self.fit_archive_to_store().await?;
            self.drop_logs_of_archived().await?;
            self.drop_acknowledgements_of_forgotten().await?;
            // These writes may have been made since, so no cancel may forestall them.
            self.forget_announcements(i64::MAX).await?;
            let unended = self.unended_queries().await?;
            let writes = unended.iter().filter_map(|log| log.acceptance.change.as_ref());
            identity.foreign_writes.extend(writes.map(|change| change.token.clone()));
            identity.timeline = self.begin_timeline(&unended).await?.0;
        }
        self.gate.back_end.write(vec![Write::Put(keys::IDENTITY.into(), identity.encode_to_vec().into())]).await?;

        // Only now may the guards let a coordinator through.
        if adoption != Adoption::Move {
            self.accept_store().await?;
        }
        if adoption == Adoption::AcceptLoss {
            self.accept_ledger().await?;
        }
        self.lift_condemnation().await?;
        Ok(Adopted { cluster_id: identity.cluster_id, lost_runs })
    }

    /// Returns the cluster's identity if it is bound to this location. A ledger that has none yet is bound now.
    pub(crate) async fn prove_identity(&self, pairing: &str, store: &Address) -> Result<Identity, LedgerError> {
        let identity = match self.read_identity().await? {
            Some(identity) => identity,
            None => {
                // An upgrade must not bind the ledger to the wrong copy of its store.
                self.check_ledger_is_current().await?;
                self.check_earlier_stamp().await?;
                let first = self.first_identity(pairing, store).await?.encode_to_vec();
                Identity::decode(self.create_once(keys::IDENTITY, first.into()).await?)?
            }
        };
        let here = self.located_here(identity.clone(), store).await?;
        if here == identity {
            return Ok(identity);
        }
        let describe = |it: &Identity| format!("the ledger {} and the store {}", it.ledger_location, it.store_location);
        let command = format!("holdfast adopt --ledger '{}' --store '{store}'", self.url);
        Err(LedgerError::NotAdopted { before: describe(&identity), now: describe(&here), command })
    }

    async fn read_identity(&self) -> Result<Option<Identity>, LedgerError> {
        let [mut found] = self.gate.back_end.read_each([Read::Get(keys::IDENTITY.into())]).await?;
        Ok(found.pop().map(|pair| Identity::decode(pair.value)).transpose()?)
    }

    /// The first id equals the pairing, which earlier releases gave their clients as the id. But it differs for a store
    /// that has left its first address, since that may be a copy which was never adopted.
    async fn first_identity(&self, pairing: &str, store: &Address) -> Result<Identity, LedgerError> {
        let cluster_id = marker_for(pairing.split('-').next().unwrap_or_default(), store);
        self.located_here(Identity { cluster_id, ..Identity::default() }, store).await
    }

    async fn located_here(&self, identity: Identity, store: &Address) -> Result<Identity, LedgerError> {
        let (ledger_location, store_location) = (self.gate.back_end.location().await?, store.real().to_string());
        Ok(Identity { ledger_location, store_location, ..identity })
    }

    /// Refuses an old copy of the store for a ledger that only earlier releases have used, and that has no generation.
    async fn check_earlier_stamp(&self) -> Result<(), LedgerError> {
        let latest = self.read_mark(EARLIER_STAMP).await?;
        let objects = self.store.list_with_delimiter(Some(&CLUSTER.into())).await?.objects;
        let number_in = |key: &str| key.strip_prefix(EARLIER_STAMP)?.strip_prefix('-')?.parse().ok();
        let found = objects.iter().filter_map(|object| number_in(object.location.as_ref())).max().unwrap_or(0);
        if latest > found { Err(LedgerError::OldStore) } else { Ok(()) }
    }

    /// A coordinator that is frozen passes this check, and exits in the first round of its witness.
    async fn check_is_stopped(&self) -> Result<(), LedgerError> {
        let before = self.last_heartbeats().await?;
        if !before.is_empty() {
            tokio::time::sleep(WATCH_HEARTBEATS_FOR).await;
        }
        let running = self.last_heartbeats().await?.into_iter().find(|heartbeat| !before.contains(heartbeat));
        running.map_or(Ok(()), |heartbeat| Err(LedgerError::InUse(heartbeat.url)))
    }

    async fn unended_queries(&self) -> Result<Vec<QueryLog>, LedgerError> {
        let mut logs = Vec::new();
        for query in self.live_queries().await? {
            // The original and the copy agree on all that follows from a query's end.
            if let Found::Query(reading) = self.read_outline(&query.id).await?
                && reading.log.ending.is_none()
            {
                logs.push(QueryLog::clone(&reading.log));
            }
        }
        Ok(logs)
    }
}
