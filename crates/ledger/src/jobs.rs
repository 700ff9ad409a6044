//! What the cluster's own jobs need of the ledger: which of them are under way, and which tables have asked for them.

use bytes::Bytes;
use holdfast_protocol::QueryId;
use sha2::{Digest, Sha256};

use crate::kv::{Read, Write};
use crate::{Ledger, LedgerError, keys};

/// The writes whose ids have one prefix.
pub struct UnderWay {
    /// When the latest was announced that may still be about to be accepted.
    pub announced_at_us: Option<i64>,
    /// Some may have ended.
    pub live: Vec<QueryId>,
}

fn key_of(subject: &[u8]) -> String {
    format!("{}{}", keys::JOB_SUBJECT, hex::encode(&Sha256::digest(subject)[..16]))
}

impl Ledger {
    pub async fn under_way(&self, id_prefix: &str) -> Result<UnderWay, LedgerError> {
        let reads = [keys::ANNOUNCED, keys::LIVE].map(|kind| Read::Keys(format!("{kind}{id_prefix}")));
        let [announced, live] = self.kv.read_each(reads).await?;
        Ok(UnderWay {
            announced_at_us: announced.iter().filter_map(|pair| crate::announcements::made_at_us(&pair.key)).max(),
            live: live.iter().filter_map(|pair| keys::id_in(&pair.key, keys::LIVE)).collect(),
        })
    }

    /// The names of the tables that have jobs, in the coordinator's encoding.
    pub async fn job_subjects(&self) -> Result<Vec<Bytes>, LedgerError> {
        let [pairs] = self.kv.read_each([Read::all(keys::JOB_SUBJECT)]).await?;
        Ok(pairs.into_iter().map(|pair| pair.value).collect())
    }

    pub async fn add_job_subject(&self, subject: Bytes) -> Result<(), LedgerError> {
        self.kv.write(vec![Write::Hint(key_of(&subject), subject)]).await
    }

    pub async fn remove_job_subject(&self, subject: &[u8]) -> Result<(), LedgerError> {
        self.kv.write(vec![Write::Delete(key_of(subject))]).await
    }
}
