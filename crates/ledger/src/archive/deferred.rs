//! Lets ended queries leave a full etcd, which takes deletions but no puts, and so no manifest.
//!
//! | step | what it rules out |
//! |---|---|
//! | 1. *Freeze* the manifest, by deleting `cluster/purged`. | Every acceptance and publication has the mark as its condition, so none is made. Readers see that they must look in the store. |
//! | 2. Create the next manifest in the store. It is *deferred*. | The object is created once, so all agree on that version. |
//! | 3. Purge the keys of its queries. | |
//! | 4. Once etcd takes puts, publish it and set the mark, in one transaction. | If the store has none yet, an unchanged manifest is created there first, so that a late step 2 fails. |
//!
//! A freeze is safe at any time, and any coordinator can finish what another has begun. The objects are never deleted.

use bytes::Bytes;
use holdfast_protocol::ENGINE_VERSION;
use object_store::{ObjectStoreExt, PutMode};

use super::manifest::{Manifest, RunInfo, key};
use super::objects;
use crate::kv::{Condition, Create, Read, Write};
use crate::{Ledger, LedgerError, keys};

pub(crate) const IS_FROZEN: &str = "etcd has been full, and takes new queries once the archive has caught up";

/// The ledger's latest manifest, while it is frozen.
struct Frozen {
    version: u64,
    manifest: Manifest,
}

impl Ledger {
    /// Whether more runs can be deferred. An earlier release would take a purged query for one that never was.
    pub(super) async fn may_defer(&self) -> Result<bool, LedgerError> {
        if self.last_heartbeats().await?.iter().any(|peer| peer.engine_version != ENGINE_VERSION) {
            return Ok(false);
        }
        match self.frozen().await? {
            Some(frozen) => Ok(self.read_deferred(frozen.version + 1).await?.is_none()),
            None => Ok(!self.kv.read_each([Read::Keys(keys::MANIFEST.into())]).await?[0].is_empty()),
        }
    }

    /// Steps 1 and 2. If a peer gets there first, these runs are garbage.
    pub(super) async fn defer(&self, runs: Vec<RunInfo>) -> Result<(), LedgerError> {
        self.kv.write(vec![Write::Delete(keys::PURGED.into())]).await?;
        match self.frozen().await? {
            Some(frozen) if !runs.is_empty() => self.create_deferred(frozen, runs).await,
            _ => Ok(()),
        }
    }

    /// Step 4, if the manifest is frozen.
    pub(crate) async fn publish_deferred(&self) -> Result<(), LedgerError> {
        let Some(frozen) = self.frozen().await? else { return Ok(()) };
        // This fails while etcd is full, when the next version must stay free for step 2.
        self.kv.write(vec![Write::Hint(keys::SPARE.into(), Bytes::new())]).await?;
        let (latest, next) = (frozen.version, frozen.version + 1);
        self.create_deferred(frozen, Vec::new()).await?;
        let value = objects::read_whole(&self.store, &objects::deferred_manifest(self.cluster_id()?, next)).await?;
        // The condition stops a zombie, which would end a later freeze.
        let (condition, then) = (Some(Condition::Exists(key(latest))), vec![Write::Raise(keys::PURGED.into(), next)]);
        self.kv.create(Create { key: key(next), value, condition, then, ..Create::default() }).await.map(drop)
    }

    pub(super) async fn read_deferred(&self, version: u64) -> Result<Option<Bytes>, LedgerError> {
        let object = objects::deferred_manifest(self.cluster_id()?, version);
        match async { self.store.get(&object).await?.bytes().await }.await {
            Err(object_store::Error::NotFound { .. }) => Ok(None),
            bytes => Ok(Some(bytes?)),
        }
    }

    /// Does nothing if the store has the next manifest already.
    async fn create_deferred(&self, frozen: Frozen, runs: Vec<RunInfo>) -> Result<(), LedgerError> {
        let (first_version, mut manifest) = (frozen.version + 1, frozen.manifest);
        for run in runs {
            manifest = manifest.clone().with_run(RunInfo { first_version, ..run }).unwrap_or(manifest);
        }
        let object = objects::deferred_manifest(self.cluster_id()?, first_version);
        match self.store.put_opts(&object, objects::pack(&manifest).into(), PutMode::Create.into()).await {
            Ok(_) | Err(object_store::Error::AlreadyExists { .. }) => Ok(()),
            Err(error) => Err(error.into()),
        }
    }

    async fn frozen(&self) -> Result<Option<Frozen>, LedgerError> {
        let reads = [Read::all(keys::MANIFEST), Read::Mark(keys::PURGED.into())];
        let [mut manifests, purged] = self.kv.read_each(reads).await?;
        let Some(latest) = manifests.pop().filter(|_| purged.is_empty()) else { return Ok(None) };
        let version = keys::id_in(&latest.key, keys::MANIFEST).ok_or(LedgerError::Damaged(latest.key))?;
        Ok(Some(Frozen { version, manifest: Manifest::unpack(version, &latest.value)? }))
    }
}
