//! How long each warehouse's log is known to have been. A warehouse that is absent cannot say so itself.

use crate::kv::{self, Kv, Read, Write};
use crate::log::mark;
use crate::{Ledger, LedgerError, keys, pairing_file};

impl Ledger {
    /// The name under which a catalog's position is kept, which the two functions below take.
    pub async fn warehouse_name(&self, catalog: &str) -> Result<String, LedgerError> {
        Ok(names_in_use(&*self.kv, catalog).await?.pop().unwrap_or_else(|| catalog.to_owned()))
    }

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

/// Whether the ledger at `url` has seen a warehouse as this catalog.
pub async fn has_seen_warehouse(url: &str, catalog: &str) -> Result<bool, LedgerError> {
    // Opening a ledger in a folder would make that folder.
    if pairing_file(url).is_some_and(|file| !file.exists()) {
        return Ok(false);
    }
    Ok(!names_in_use(&*kv::open(url)?, catalog).await?.is_empty())
}

/// Makes the ledger at `url` take this catalog's warehouse as it next finds it.
pub async fn forget_warehouse(url: &str, catalog: &str) -> Result<(), LedgerError> {
    let kv = kv::open(url)?;
    // The last goes first, since each name is found by the one before it.
    for name in names_in_use(&*kv, catalog).await?.iter().rev() {
        kv.write(vec![Write::Delete(keys::warehouse_sample(name)), Write::Delete(keys::warehouse(name))]).await?;
    }
    Ok(())
}

/// The names that have a position for this catalog, of which the last counts. Usually there is only the catalog's own.
/// Where an earlier release went on without lost records, it went on under `NAME.POSITION`.
async fn names_in_use(kv: &(dyn Kv + 'static), catalog: &str) -> Result<Vec<String>, LedgerError> {
    let (mut names, mut name) = (Vec::new(), catalog.to_owned());
    loop {
        let [mut found] = kv.read_each([Read::Mark(keys::warehouse(&name))]).await?;
        let position @ 1.. = found.pop().map_or(Ok(0), mark)? else { return Ok(names) };
        names.push(name.clone());
        name = format!("{name}.{position}");
    }
}
