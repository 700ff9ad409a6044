//! The warehouse of a local cluster, which `up` begins only where it is new.

use std::fs::{self, File};
use std::path::Path;
use std::time::Duration;

use anyhow::Context;
use holdfast_catalog::WarehouseSetup;

use super::say;

pub const CATALOG: &str = "local";
const LEDGER_ANSWERS_WITHIN: Duration = Duration::from_secs(2);

pub fn url(folder: &Path) -> String {
    format!("warehouse:{}", folder.display())
}

/// Begins a warehouse if nothing is at `folder`, and the ledger knows of none. An empty folder may be a mount point, and
/// a dangling link may lead to one.
pub async fn begin_if_new(folder: &Path, ledger: &str) -> anyhow::Result<()> {
    if fs::symlink_metadata(folder).is_err() && !is_known_to(ledger).await {
        begin(folder).await.with_context(|| format!("cannot begin a warehouse in {}", folder.display()))?;
    } else if !WarehouseSetup::new(&url(folder))?.exists().await.unwrap_or(true) {
        let (path, url) = (folder.display(), url(folder));
        say(format_args!("the catalog {CATALOG} has no warehouse in {path}; mount it, or run `holdfast init {url}`"));
    }
    Ok(())
}

/// A cluster starts while its ledger is down. If that ledger does know of a warehouse, it refuses the new one later.
async fn is_known_to(ledger: &str) -> bool {
    let answer = tokio::time::timeout(LEDGER_ANSWERS_WITHIN, holdfast_ledger::has_seen_warehouse(ledger, CATALOG));
    matches!(answer.await, Ok(Ok(true)))
}

/// The warehouse is made under another name, so that a crash leaves no empty folder, which would pass for a mount point.
async fn begin(folder: &Path) -> anyhow::Result<()> {
    let draft = folder.with_file_name(".new-warehouse");
    WarehouseSetup::new(&url(&draft))?.begin().await?;
    fs::rename(draft, folder)?;
    Ok(File::open(folder.with_file_name("."))?.sync_all()?)
}
