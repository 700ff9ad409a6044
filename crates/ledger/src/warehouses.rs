//! How long each warehouse's log is known to have been. A warehouse that is absent cannot say so itself.

use crate::kv::{Read, Write};
use crate::log::mark;
use crate::{Ledger, LedgerError, keys};

impl Ledger {
    pub async fn warehouse_position(&self, catalog: &str) -> Result<u64, LedgerError> {
        let [mut found] = self.kv.read_each([Read::Mark(keys::warehouse(catalog))]).await?;
        found.pop().map_or(Ok(0), mark)
    }

    pub async fn raise_warehouse_position(&self, catalog: &str, position: u64) -> Result<(), LedgerError> {
        self.kv.write(vec![Write::Raise(keys::warehouse(catalog), position)]).await
    }
}
