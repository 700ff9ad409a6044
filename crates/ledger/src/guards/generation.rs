//! The store's generation, which shows that a store is an old copy of the ledger's own.
//!
//! Each coordinator that starts begins a generation, which has the next number and a random id. It puts the empty object
//! `cluster/generations/<number>.<id>` in its store, and then creates the ledger's key for that number. Only one can create
//! the key. So of two coordinators that start at once on two copies of the store, one finds that it lacks the other's object.

use std::time::Duration;

use holdfast_protocol::keys::GENERATIONS;
use object_store::path::Path;
use object_store::{ObjectStoreExt, PutPayload};

use crate::kv::{Create, Created, Read, Write, numbered};
use crate::{Ledger, LedgerError, keys};

/// A replica of the store may lag, so the store counts as old only after several looks.
pub(crate) const LOOKS_AT_STORE: u32 = 4;
pub(crate) const BETWEEN_LOOKS: Duration = Duration::from_millis(500);
/// The ledger keeps several generations, so that a listing which overlaps a write and a deletion still finds one.
const KEPT_IN_LEDGER: usize = 4;

#[derive(PartialEq)]
struct Generation {
    number: u32,
    id: String,
}

impl Generation {
    fn key(&self) -> String {
        numbered(keys::GENERATION, self.number)
    }

    fn object(&self) -> String {
        format!("{GENERATIONS}/{}.{}", self.number, self.id)
    }
}

impl Ledger {
    /// Refuses a store that was restored from a backup, or a copy that has the same URL behind another endpoint.
    /// Returns the number of the latest generation, or 0 if there is none yet.
    pub(crate) async fn check_store_is_current(&self) -> Result<u32, LedgerError> {
        let mut misses = 0;
        while let Some(latest) = self.generations().await?.pop() {
            if self.read_text(&latest.object()).await?.is_some() {
                return Ok(latest.number);
            }
            // A peer that has begun a later generation may have deleted the object.
            if self.generations().await?.pop() == Some(latest) {
                misses += 1;
                if misses == LOOKS_AT_STORE {
                    return Err(LedgerError::OldStore);
                }
                tokio::time::sleep(BETWEEN_LOOKS).await;
            }
        }
        Ok(0)
    }

    /// Begins a generation, which every earlier copy of the store lacks. A node whose store `is_proven` has begun one
    /// before. It skips the checks, so that a newcomer on a copy cannot make it stop.
    pub(crate) async fn begin_generation(&self, is_proven: bool) -> Result<(), LedgerError> {
        let latest_number = async || match is_proven {
            true => Ok(self.generations().await?.pop().map_or(0, |latest| latest.number)),
            false => self.check_store_is_current().await,
        };
        loop {
            let next = Generation { number: latest_number().await? + 1, id: hex::encode(rand::random::<[u8; 8]>()) };
            self.store.put(&next.object().into(), PutPayload::new()).await?;
            let create = Create { key: next.key(), value: next.id.clone().into(), ..Create::default() };
            if self.gate.back_end.create(create).await? == Created::Yes {
                // A node that was paused may have created a key that had been used and deleted.
                latest_number().await?;
                // The next start deletes what this one fails to.
                let _ = self.delete_generations_before(next.number).await;
                return Ok(());
            }
        }
    }

    /// Makes even an old store pass for current.
    pub(crate) async fn accept_store(&self) -> Result<(), LedgerError> {
        if let Some(latest) = self.generations().await?.pop() {
            self.store.put(&latest.object().into(), PutPayload::new()).await?;
        }
        self.gate.back_end.write(vec![Write::Delete(keys::WITNESSED.into())]).await
    }

    /// Those that the ledger has, oldest first.
    async fn generations(&self) -> Result<Vec<Generation>, LedgerError> {
        let [pairs] = self.gate.back_end.read_each([Read::all(keys::GENERATION)]).await?;
        let generations = pairs.into_iter().filter_map(|pair| {
            let number = pair.key.strip_prefix(keys::GENERATION)?.parse().ok()?;
            Some(Generation { number, id: String::from_utf8_lossy(&pair.value).into() })
        });
        Ok(generations.collect())
    }

    async fn delete_generations_before(&self, number: u32) -> Result<(), LedgerError> {
        for old in self.generations().await?.iter().rev().skip(KEPT_IN_LEDGER) {
            self.gate.back_end.write(vec![Write::Delete(old.key())]).await?;
        }
        let number_in = |object: &Path| object.filename()?.split_once('.')?.0.parse::<u32>().ok();
        for object in self.store.list_with_delimiter(Some(&GENERATIONS.into())).await?.objects {
            if number_in(&object.location).is_some_and(|it| it < number) {
                self.store.delete(&object.location).await?;
            }
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;
    use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

    use holdfast_store::Address;
    use object_store::memory::InMemory;

    use super::*;
    use crate::kv::{self, Kv, Pair};

    /// A peer takes the first generation that this node tries for, and has pruned it by the time that the node hears so.
    struct Overtaken {
        kv: Arc<dyn Kv>,
        peer: Ledger,
        has_lost: AtomicBool,
    }

    #[async_trait::async_trait]
    impl Kv for Overtaken {
        async fn create(&self, create: Create) -> Result<Created, LedgerError> {
            if !create.key.starts_with(keys::GENERATION) || self.has_lost.swap(true, Relaxed) {
                return self.kv.create(create).await;
            }
            self.peer.leave_copies_behind().await?;
            let created = self.kv.create(create).await;
            for _ in 0..KEPT_IN_LEDGER {
                self.peer.leave_copies_behind().await?;
            }
            created
        }

        async fn read(&self, reads: Vec<Read>) -> Result<Vec<Vec<Pair>>, LedgerError> {
            self.kv.read(reads).await
        }

        async fn count(&self, prefix: String) -> Result<u64, LedgerError> {
            self.kv.count(prefix).await
        }

        async fn write(&self, writes: Vec<Write>) -> Result<(), LedgerError> {
            self.kv.write(writes).await
        }

        async fn compact(&self) -> Result<(), LedgerError> {
            self.kv.compact().await
        }

        async fn location(&self) -> Result<String, LedgerError> {
            self.kv.location().await
        }
    }

    #[tokio::test]
    async fn a_start_whose_generation_is_taken_and_pruned_tries_the_next_and_condemns_nothing() {
        let (folder, store) = (tempfile::tempdir().unwrap(), Arc::new(InMemory::new()));
        let (url, address) = (format!("file://{}", folder.path().display()), Address::parse("s3://bucket").unwrap());
        let peer = Ledger::open(&url, store.clone()).unwrap();
        let mut peers_witness = peer.pair(&address).await.unwrap();

        let kv = Arc::new(Overtaken { kv: kv::open(&url).unwrap(), peer, has_lost: false.into() });
        let slow = Ledger::on(kv.clone(), &url, store);
        let mut witness = slow.pair(&address).await.unwrap();
        slow.leave_copies_behind().await.unwrap();

        assert!(kv.has_lost.load(Relaxed));
        witness.round().await.unwrap();
        peers_witness.round().await.unwrap();
    }
}
