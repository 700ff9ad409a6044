//! The cluster's id, and the location of the ledger and the store to which that id is bound.
//!
//! A move, a restore and a copy all look the same from inside. So a cluster that finds itself at another location
//! does not start, and the operator says what has happened with [`Ledger::adopt`].

use holdfast_protocol::QueryLog;
use holdfast_store::Address;
use prost::Message;
use sha2::{Digest, Sha256};

use super::pairing::marker_for;
use crate::kv::Read;
use crate::{Ledger, LedgerError, keys};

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
    pub foreign_writes: Vec<String>,
    /// The ids of the clusters that this one was copied or restored from.
    #[prost(string, repeated, tag = "5")]
    pub earlier_ids: Vec<String>,
    /// See [`holdfast_protocol::Timeline`].
    #[prost(uint32, tag = "6")]
    pub timeline: u32,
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

    /// Returns the cluster's identity if it is bound to this location. A ledger that has none yet is bound now.
    pub(crate) async fn prove_identity(&self, pairing: &str, store: &Address) -> Result<Identity, LedgerError> {
        let identity = match self.read_identity().await? {
            Some(identity) => identity,
            None => {
                // It may be an old copy from before its first start had ended.
                self.check_ledger_is_current().await?;
                let first = self.first_identity(pairing, store).await?.encode_to_vec();
                Identity::decode(self.create_once(keys::IDENTITY, first.into()).await?)?
            }
        };
        let here = self.located_here(identity.clone(), store).await?;
        if here == identity {
            return Ok(identity);
        }
        let describe = |it: &Identity| format!("the ledger {} and the store {}", it.ledger_location, it.store_location);
        let command = self.adopt_command(store);
        Err(LedgerError::NotAdopted { before: describe(&identity), now: describe(&here), command })
    }

    pub(super) async fn read_identity(&self) -> Result<Option<Identity>, LedgerError> {
        let [mut found] = self.gate.back_end.read_each([Read::Get(keys::IDENTITY.into())]).await?;
        Ok(found.pop().map(|pair| Identity::decode(pair.value)).transpose()?)
    }

    /// The first id equals the pairing, which earlier releases gave their clients as the id. But it differs for a store
    /// that has left its first address, since that may be a copy which was never adopted.
    pub(super) async fn first_identity(&self, pairing: &str, store: &Address) -> Result<Identity, LedgerError> {
        let cluster_id = marker_for(pairing.split('-').next().unwrap_or_default(), store);
        self.located_here(Identity { cluster_id, ..Identity::default() }, store).await
    }

    pub(super) async fn located_here(&self, identity: Identity, store: &Address) -> Result<Identity, LedgerError> {
        let (ledger_location, store_location) = (self.gate.back_end.location().await?, store.real().to_string());
        Ok(Identity { ledger_location, store_location, ..identity })
    }
}
