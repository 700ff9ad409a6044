//! A store belongs to one ledger, and a ledger has one store.
//!
//! Objects are named by query and attempt alone, so two ledgers on one store would serve each other's rows and delete
//! each other's pages. The first coordinator gives the ledger a random id, writes a marker with that id to the store,
//! and then copies the marker to the ledger. Each step may be repeated or raced. Every node checks the pair at start.

use std::path::{Path, PathBuf};

use bytes::Bytes;
use futures::TryStreamExt;
use holdfast_protocol::keys::{CLUSTER, FOOTERS, OUTPUTS, PAGES, PAIRING, WRITES};
use holdfast_store::Address;
use object_store::{ObjectStoreExt, PutMode};
use sha2::{Digest, Sha256};

use super::witness::Witness;
use crate::kv::{Create, Created, Pair, Read};
use crate::{Ledger, LedgerError, RECORDS, keys};

/// Where Holdfast 0.1, which gave the ledger no id, kept its queries and heartbeats.
const OLD_TABLES: [&str; 3] = ["live/", "ended/", "beat/"];

impl Ledger {
    /// Proves that the store is this ledger's, that both are where the cluster last ran, and that neither has gone back
    /// in time. Until that has succeeded every other call fails. Try again unless the error [is final](LedgerError::is_final).
    pub async fn pair(&self, store: &Address) -> Result<Witness, LedgerError> {
        let paired = async {
            let pairing = self.prove_pairing(store).await?;
            self.require_floor(store).await?;
            let identity = self.prove_identity(&pairing, store).await?;
            Witness::start(self.clone(), pairing, identity).await
        };
        paired.await.inspect_err(|error| self.gate.note_obstacle(error))
    }

    /// What a worker must find in its own store, at [`PAIRING`].
    pub fn pairing(&self) -> Result<&str, LedgerError> {
        Ok(&self.gate.check()?.pairing)
    }

    /// Returns the marker of a ledger and a store that have been paired before. It writes nothing.
    pub(crate) async fn existing_pairing(&self) -> Result<String, LedgerError> {
        let [copy] = self.gate.back_end.read_each([Read::Get(keys::PAIRING.into())]).await?;
        let copy = text(copy).ok_or(LedgerError::NothingToAdopt)?;
        match self.read_text(PAIRING).await? {
            Some(marker) if marker == copy => self.check_store_is_no_ledger().await.map(|()| marker),
            Some(_) => Err(LedgerError::OtherLedger),
            None => Err(LedgerError::OtherStore(copy)),
        }
    }

    async fn prove_pairing(&self, store_address: &Address) -> Result<String, LedgerError> {
        // The ledger's copy is written last, so it is read first.
        let [copy] = self.gate.back_end.read_each([Read::Get(keys::PAIRING.into())]).await?;
        let marker = match (text(copy), self.read_text(PAIRING).await?) {
            (Some(copy), Some(marker)) if copy == marker => {
                return self.check_store_is_no_ledger().await.map(|()| marker);
            }
            (Some(copy), None) => return Err(LedgerError::OtherStore(copy)),
            (_, Some(marker)) => marker,
            (None, None) => self.mark_store(store_address).await?,
        };
        if self.id().await?.as_deref() != marker.split('-').next() {
            return Err(LedgerError::OtherLedger);
        }
        match self.create_text(keys::PAIRING, &marker).await? {
            copy if copy == marker => Ok(marker),
            copy => Err(LedgerError::OtherStore(copy)),
        }
    }

    /// Refuses swapped folders, which would pass for a pair because both have the marker under the same name.
    async fn check_store_is_no_ledger(&self) -> Result<(), LedgerError> {
        let objects = self.store.list_with_delimiter(Some(&CLUSTER.into())).await?.objects;
        match objects.iter().any(|object| object.location.as_ref() == keys::ID) {
            true => Err(LedgerError::StoreIsLedger),
            false => Ok(()),
        }
    }

    async fn id(&self) -> Result<Option<String>, LedgerError> {
        let first = |table: &str| Read::Range { prefix: table.into(), from: table.into(), limit: 1 };
        let reads = OLD_TABLES.map(first).into_iter().chain([Read::Get(keys::ID.into())]);
        let mut answers = self.gate.back_end.read(reads.collect()).await?;
        match answers.pop().and_then(text) {
            None if answers.iter().any(|pairs| !pairs.is_empty()) => Err(LedgerError::OldFormat),
            id => Ok(id),
        }
    }

    /// Returns the marker that is in the store afterwards, whoever wrote it.
    async fn mark_store(&self, store_address: &Address) -> Result<String, LedgerError> {
        let id = self.id().await?;
        for folder in [OUTPUTS, PAGES, RECORDS, WRITES, FOOTERS] {
            if let Some(object) = self.store.list(Some(&folder.into())).try_next().await? {
                // A peer may have marked the store and run a query since this node looked.
                return self.read_text(PAIRING).await?.ok_or(LedgerError::StoreInUse(object.location));
            }
        }
        let id = match id {
            Some(id) => id,
            None => self.create_text(keys::ID, &hex::encode(rand::random::<[u8; 16]>())).await?,
        };
        // Peers that race write the same bytes, so a store that ignores the condition does them no harm.
        let marker = marker_for(&id, store_address);
        match self.store.put_opts(&PAIRING.into(), marker.clone().into(), PutMode::Create.into()).await {
            Ok(_) | Err(object_store::Error::AlreadyExists { .. }) => {}
            Err(error) => return Err(error.into()),
        }
        self.read_text(PAIRING).await?.ok_or(LedgerError::Unavailable("the store hides its new marker".into()))
    }

    async fn create_text(&self, key: &str, value: &str) -> Result<String, LedgerError> {
        Ok(String::from_utf8_lossy(&self.create_once(key, value.to_owned().into()).await?).into())
    }

    /// For a key that is never deleted. Returns what it holds afterwards.
    pub(crate) async fn create_once(&self, key: &str, value: Bytes) -> Result<Bytes, LedgerError> {
        let create = Create { key: key.into(), value: value.clone(), ..Create::default() };
        if self.gate.back_end.create(create).await? == Created::Yes {
            return Ok(value);
        }
        let [mut found] = self.gate.back_end.read_each([Read::Get(key.into())]).await?;
        found.pop().map(|pair| pair.value).ok_or_else(|| LedgerError::Unavailable(format!("{key} is gone")))
    }

    pub(crate) async fn read_text(&self, object: &str) -> Result<Option<String>, LedgerError> {
        match async { self.store.get(&object.into()).await?.bytes().await }.await {
            Ok(bytes) => Ok(Some(String::from_utf8_lossy(&bytes).trim().into())),
            Err(object_store::Error::NotFound { .. }) => Ok(None),
            Err(error) => Err(error.into()),
        }
    }
}

/// The address only tells two stores apart that are offered to a new ledger at once.
pub(crate) fn marker_for(ledger_id: &str, store: &Address) -> String {
    format!("{ledger_id}-{}", hex::encode(&Sha256::digest(store.to_string())[..4]))
}

fn text(found: Vec<Pair>) -> Option<String> {
    found.first().map(|pair| String::from_utf8_lossy(&pair.value).into())
}

/// Where a ledger in a folder has its copy of the marker, which no other ledger shares.
pub fn pairing_file(url: &str) -> Option<PathBuf> {
    url.strip_prefix("file://").map(|folder| Path::new(folder).join(keys::PAIRING))
}
