//! Coordinators' signs of life. They decide when a query is taken over, never whether that is safe.

use holdfast_protocol::{Heartbeat, NodeId};

use crate::kv::{Read, Write};
use crate::{Ledger, LedgerError, format, keys};

impl Ledger {
    pub async fn write_heartbeat(&self, heartbeat: &Heartbeat) -> Result<(), LedgerError> {
        self.kv.write(vec![Write::Hint(keys::heartbeat(heartbeat.id), format::encode(heartbeat))]).await
    }

    /// The last heartbeat of every coordinator, or `None` for one that a power cut garbled.
    pub async fn heartbeats(&self) -> Result<Vec<(NodeId, Option<Heartbeat>)>, LedgerError> {
        let [pairs] = self.kv.read_each([Read::all(keys::HEARTBEAT)]).await?;
        Ok(pairs
            .iter()
            .filter_map(|pair| Some((keys::id_in(&pair.key, keys::HEARTBEAT)?, format::decode(&pair.value).ok())))
            .collect())
    }

    /// If the node is alive after all, its next heartbeat puts it back.
    pub async fn remove_heartbeat(&self, node: NodeId) -> Result<(), LedgerError> {
        self.kv.write(vec![Write::Delete(keys::heartbeat(node))]).await
    }
}
