//! What only an operator can declare of a warehouse: that it is new, or that it goes on without writes that it has lost.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use holdfast_tables::error::{Result, unsupported};
use holdfast_tables::storage::{Storage, parse_address};

use super::SCHEME;
use super::log::Log;
use super::record::{Receipt, State};
use crate::write::Unsettled;

const RETRY_FOR: Duration = Duration::from_secs(10);

/// The place of a warehouse, as `holdfast init` sees it.
pub struct WarehouseSetup(Log);

impl WarehouseSetup {
    /// `url` is written as for `--catalog`, such as `warehouse:/path`.
    pub fn new(url: &str) -> Result<Self> {
        let root = url.strip_prefix(SCHEME).filter(|root| !root.is_empty());
        let root = root.ok_or_else(|| unsupported(format!("expected {SCHEME}PATH or {SCHEME}s3://BUCKET/PREFIX")))?;
        Ok(Self(Log::new(Storage::new(RETRY_FOR), parse_address(root)?)))
    }

    /// Whether a warehouse has been begun here.
    pub async fn exists(&self) -> Result<bool> {
        Ok(self.0.objects.read(1).await?.is_some())
    }

    /// Begins a warehouse, by writing a first record without edits. Returns false, and changes nothing, if there is one
    /// already. Fails if there are the remains of one.
    pub async fn begin(&self) -> Result<bool> {
        let Self(log) = self;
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
        let Self(log) = self;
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
}
