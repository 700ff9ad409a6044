//! How long each warehouse's log is known to have been. A warehouse that is absent cannot say so itself.

use crate::kv::{Read, Write};
use crate::log::mark;
use crate::{Ledger, LedgerError, keys};

impl Ledger {
    /// The highest position, and the position and token of some late record.
    pub async fn warehouse_position(&self, catalog: &str) -> Result<(u64, Option<(u64, String)>), LedgerError> {
        let reads = [Read::Mark(keys::warehouse(catalog)), Read::Get(keys::warehouse_sample(catalog))];
        let [mut highest, sample] = self.kv.read_each(reads).await?;
        let sample = sample.first().and_then(|pair| str::from_utf8(&pair.value).ok()?.split_once(' '));
        let sample = sample.and_then(|(position, token)| Some((position.parse().ok()?, token.to_owned())));
        Ok((highest.pop().map_or(Ok(0), mark)?, sample))
    }

    pub async fn raise_warehouse_position(
        &self,
        catalog: &str,
        position: u64,
        token: Option<&str>,
    ) -> Result<(), LedgerError> {
        let sample = token.map(|it| Write::Put(keys::warehouse_sample(catalog), format!("{position} {it}").into()));
        self.kv.write([Write::Raise(keys::warehouse(catalog), position)].into_iter().chain(sample).collect()).await
    }
}
