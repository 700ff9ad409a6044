//! Coordinators' signs of life. They decide when a query is taken over, never whether that is safe.

use holdfast_protocol::{NodeId, codec};
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::kv::{Read, Write};
use crate::{Ledger, LedgerError, keys};

impl Ledger {
    pub async fn beat(&self, node: NodeId, beat: &(impl Serialize + Sync)) -> Result<(), LedgerError> {
        self.kv.write(vec![Write::Hint(keys::beat(node), codec::encode(beat))]).await
    }

    /// The last beat of every coordinator, or `None` for one that a power cut garbled.
    pub async fn beats<T: DeserializeOwned>(&self) -> Result<Vec<(NodeId, Option<T>)>, LedgerError> {
        let [pairs] = self.kv.read_each([Read::all(keys::BEAT)]).await?;
        Ok(pairs
            .iter()
            .filter_map(|pair| Some((keys::id_in(&pair.key, keys::BEAT)?, codec::decode(&pair.value).ok())))
            .collect())
    }

    /// If the node is alive after all, its next beat puts it back.
    pub async fn remove_beat(&self, node: NodeId) -> Result<(), LedgerError> {
        self.kv.write(vec![Write::Delete(keys::beat(node))]).await
    }
}
