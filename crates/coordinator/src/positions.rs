//! Lets the warehouses keep their positions in the ledger.

use std::collections::HashMap;
use std::fmt;

use async_trait::async_trait;
use futures::future::join_all;
use holdfast_catalog::{Catalog, Catalogs, Positions};
use holdfast_ledger::Ledger;
use holdfast_protocol::QueryError;
use holdfast_retry::Backoff;
use parking_lot::Mutex;

const BACKOFF: Backoff = Backoff::from_millis(1_000, 60_000);

/// Looks at each warehouse once, without waiting for a statement. The ledger then knows which warehouse each catalog is,
/// and the log tells the operator of one that is absent or damaged.
pub async fn note_all(catalogs: Catalogs) {
    let note = async |name: &str, catalog: &Catalog| {
        let mut pauses = BACKOFF.pauses();
        while let Err(error) = catalog.note_position().await {
            tracing::warn!(%error, catalog = name, "a warehouse cannot be read yet");
            tokio::time::sleep(pauses.draw()).await;
        }
    };
    join_all(Vec::from_iter(catalogs.iter().map(|(name, catalog)| note(name, catalog)))).await;
}

pub struct WarehousePositions {
    ledger: Ledger,
    /// The answers of [`Ledger::warehouse_name`], by catalog.
    names: Mutex<HashMap<String, String>>,
}

impl WarehousePositions {
    pub fn new(ledger: Ledger) -> Self {
        Self { ledger, names: Mutex::default() }
    }

    async fn name(&self, catalog: &str) -> Result<String, QueryError> {
        if let Some(name) = self.names.lock().get(catalog) {
            return Ok(name.clone());
        }
        let name = self.ledger.warehouse_name(catalog).await?;
        self.names.lock().insert(catalog.to_owned(), name.clone());
        Ok(name)
    }
}

impl fmt::Debug for WarehousePositions {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("WarehousePositions")
    }
}

#[async_trait]
impl Positions for WarehousePositions {
    async fn highest(&self, catalog: &str) -> Result<(u64, Option<(u64, String)>), QueryError> {
        Ok(self.ledger.warehouse_position(&self.name(catalog).await?).await?)
    }

    async fn raise(&self, catalog: &str, position: u64, token: Option<&str>) -> Result<(), QueryError> {
        Ok(self.ledger.raise_warehouse_position(&self.name(catalog).await?, position, token).await?)
    }
}
