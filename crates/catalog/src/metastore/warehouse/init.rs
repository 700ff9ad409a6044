//! What only an operator can declare of a warehouse: that it is new, or that it goes on without writes that it has lost.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use holdfast_store::Address;
use holdfast_tables::error::{Result, unsupported};
use holdfast_tables::storage::{Storage, parse_address};

use super::SCHEME;
use super::log::Log;
use super::record::{Edit, Pointer, Receipt, State};
use super::repair::RestoredTable;
use crate::write::{Intent, Kind, Unsettled};

const RETRY_FOR: Duration = Duration::from_secs(10);

/// The place of a warehouse, as `holdfast init` sees it.
pub struct WarehouseSetup {
    log: Log,
    root: Address,
}

impl WarehouseSetup {
    /// `url` is written as for `--catalog`, such as `warehouse:/path`.
    pub fn new(url: &str) -> Result<Self> {
        let (url, _) = crate::write::upkeep::Switches::split(url)?;
        let root = url.strip_prefix(SCHEME).filter(|root| !root.is_empty());
        let root = root.ok_or_else(|| unsupported(format!("expected {SCHEME}PATH or {SCHEME}s3://BUCKET/PREFIX")))?;
        let root = parse_address(root)?;
        Ok(Self { log: Log::new(Storage::new(RETRY_FOR), root.clone()), root })
    }

    /// Whether a warehouse has been begun here.
    pub async fn exists(&self) -> Result<bool> {
        Ok(self.log.objects.read(1).await?.is_some())
    }

    /// Begins a warehouse, by writing a first record without edits. Returns false, and changes nothing, if there is one
    /// already. Fails if there are the remains of one.
    pub async fn begin(&self) -> Result<bool> {
        let log = &self.log;
        let found = log.objects.list_from(1).await?;
        if !found.records.is_empty() || !found.heads.is_empty() {
            return match found.records.keys().next() {
                Some(1) => log.state().await.map(|_| false),
                Some(_) => Err(log.gap(1).await?),
                None => Err(log.loss("has lost all its records")),
            };
        }
        let token = format!("{:032x}", rand::random::<u128>());
        let first = Receipt::new(&token, "init".to_owned(), Ok(Vec::new()));
        log.offer(&State::empty(), first).await.map_err(Unsettled::into_error)?;
        let state = log.state().await?;
        log.advance_head(&state).await?;
        Ok(log.receipt(&token, 1..=1).await?.is_some())
    }

    /// Makes the records that are there the warehouse's only history, by removing the heads of all others. Fails, and
    /// changes nothing, unless those records are one chain.
    pub async fn accept_loss(&self) -> Result<()> {
        let log = &self.log;
        let found = log.objects.list_from(1).await?;
        let state = log.read_on(Arc::new(State::empty())).await?;
        if found.records.keys().any(|position| *position > state.position) {
            return Err(log.gap(state.position + 1).await?);
        }
        log.check_history(1, &state, &BTreeSet::new()).await?;
        let last = state.last_record();
        if let Some(last) = &last {
            log.objects.add_head(last).await?;
        }
        log.objects.remove_heads(found.heads.iter().filter(|head| Some(*head) != last.as_ref()).collect()).await
    }

    /// After [`Self::accept_loss`], points each table whose metadata file is lost to the nearest version that is there.
    /// Returns a line for the operator about each such table, and about each that lacks other files.
    pub async fn repair_tables(&self) -> Result<Vec<String>> {
        let (Self { log, root }, storage) = (self, Storage::new(RETRY_FOR));
        let (state, mut edits, mut findings) = (log.read_on(Arc::new(State::empty())).await?, Vec::new(), Vec::new());
        for (schema, members) in &state.schemas {
            for (name, pointer) in members.iter().filter(|(_, it)| it.identity.kind == Kind::Table) {
                // In a copy of a warehouse, it is the original's.
                if parse_address(&pointer.identity.location)?.below(root).is_none() {
                    continue;
                }
                let mut report = |finding: &str| findings.push(format!("the table {schema}.{name} {finding}"));
                let mut restored = RestoredTable::list(&storage, pointer).await?;
                let Some((metadata, table)) = restored.nearest_version().await? else {
                    report(&format!("has no metadata file; restore {}, or drop it", pointer.metadata));
                    continue;
                };
                if metadata != pointer.metadata {
                    report(&format!("lacks {}, and goes on from {metadata}", pointer.metadata));
                    let pointer = Some(Pointer { metadata, ..pointer.clone() });
                    edits.push(Edit::Set { schema: schema.clone(), name: name.clone(), pointer });
                }
                match restored.latest_whole_snapshot(&table).await {
                    Ok(whole) if whole == table.current_snapshot_id() => {}
                    Ok(Some(id)) => {
                        report(&format!("lacks files; restore them, or EXECUTE rollback_to_snapshot({id})"))
                    }
                    Ok(None) => report("lacks files of every snapshot; restore them, or drop it"),
                    Err(error) => report(&format!("could not be checked: {}", error.message)),
                }
            }
        }
        if !edits.is_empty() {
            let receipt = Receipt::new(&Intent::new_token(), "init".to_owned(), Ok(edits));
            log.offer(&state, receipt).await.map_err(Unsettled::into_error)?;
            log.advance_head(&*log.state().await?).await?;
        }
        Ok(findings)
    }
}
