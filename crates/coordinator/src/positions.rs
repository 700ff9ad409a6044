//! Lets the warehouses keep their positions in the ledger.

use std::fmt;

use async_trait::async_trait;
use holdfast_catalog::Positions;
use holdfast_ledger::Ledger;
use holdfast_protocol::QueryError;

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
