//! The store's generation, which shows that a store is an old copy of the ledger's own.
//!
//! Each coordinator that starts begins a generation, which has the next number and a random id. It puts the empty object
//! `cluster/generations/<number>.<id>` in its store, and then creates the ledger's key for that number. Only one can create
//! the key. So of two coordinators that start at once on two copies of the store, one finds that it lacks the other's object.

use std::time::Duration;

use holdfast_protocol::keys::GENERATIONS;
use object_store::path::Path;
use object_store::{ObjectStoreExt, PutPayload};

use crate::kv::{Read, Write, numbered};
use crate::{Ledger, LedgerError, keys};

/// A replica of the store may lag, so the store counts as old only after several looks.
const LOOKS_AT_STORE: u32 = 4;
const BETWEEN_LOOKS: Duration = Duration::from_millis(500);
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
            if self.create_once(&next.key(), next.id.clone().into()).await? == next.id {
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
        Ok(())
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
