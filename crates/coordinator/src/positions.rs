//! Lets the warehouses keep their positions in the ledger.

use std::fmt;

use async_trait::async_trait;
use futures::future::join_all;
use holdfast_catalog::{Catalog, Catalogs, Positions};
use holdfast_ledger::Ledger;
use holdfast_protocol::QueryError;
use holdfast_retry::Backoff;

const BACKOFF: Backoff = Backoff::from_millis(1_000, 60_000);

/// Once for each, without waiting for a statement. Until then a new ledger, or one of an earlier release, cannot tell a
/// coordinator that lacks the mount that there should be records.
pub async fn note_all(catalogs: Catalogs) {
    let note = async |name: &str, catalog: &Catalog| {
        let mut pauses = BACKOFF.pauses();
        while let Err(error) = catalog.note_position().await {
            tracing::debug!(%error, catalog = name, "a warehouse cannot be read yet");
            tokio::time::sleep(pauses.draw()).await;
        }
    };
    join_all(Vec::from_iter(catalogs.iter().map(|(name, catalog)| note(name, catalog)))).await;
}

pub struct WarehousePositions(pub Ledger);

impl fmt::Debug for WarehousePositions {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("WarehousePositions")
    }
}

#[async_trait]
impl Positions for WarehousePositions {
    async fn highest(&self, catalog: &str) -> Result<(u64, Option<(u64, String)>), QueryError> {
        Ok(self.0.warehouse_position(catalog).await?)
    }

    async fn raise(&self, catalog: &str, position: u64, token: Option<&str>) -> Result<(), QueryError> {
        Ok(self.0.raise_warehouse_position(catalog, position, token).await?)
    }
}
