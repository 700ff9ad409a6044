//! `holdfast adopt`: the one way past the guards, by which the operator says what has happened to a stopped cluster.

use std::time::Duration;

use holdfast_protocol::QueryLog;
use holdfast_store::Address;
use prost::Message;

use crate::kv::Write;
use crate::{Found, Ledger, LedgerError, keys};

/// A running coordinator writes three heartbeats in this time.
const WATCH_HEARTBEATS_FOR: Duration = Duration::from_millis(1500);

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
    /// Binds a stopped cluster to the present location of its ledger and store, and migrates a ledger of 0.2.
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
            self.check_ledger_has_number(self.unmigrated_sequence().await?).await?;
        }
        let before = self.read_identity().await?;
        if before.is_none() && adoption == Adoption::Move {
            self.check_store_has_stamp().await?;
        }

        let mut identity = match before {
            Some(before) => self.located_here(before, store).await?,
            None => self.first_identity(&pairing, store).await?,
        };
        self.gate.open(pairing, identity.clone());
        // This reads the ledger's clock.
        self.census(true).await?;
        self.publish_deferred().await?;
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
        self.gate.back_end.fence_writers().await?;

        // Only now may the guards let a coordinator through.
        if adoption != Adoption::Move {
            self.accept_store().await?;
        }
        if adoption == Adoption::AcceptLoss {
            self.accept_ledger().await?;
        }
        self.migrate().await?;
        self.lift_condemnation().await?;
        Ok(Adopted { cluster_id: identity.cluster_id, lost_runs })
    }

    /// The command line that adopts this ledger with this store, for an error to name.
    pub(crate) fn adopt_command(&self, store: &Address) -> String {
        format!("holdfast adopt --ledger '{}' --store '{store}'", self.url)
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
