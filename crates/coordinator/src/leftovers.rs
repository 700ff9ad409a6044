//! Removes the table files of attempts that lost and of writes that failed, those of dropped tables, and what a
//! commit has left in its catalog.
//!
//! Each write puts a note in the store before it is accepted, so that whichever coordinator collects can find its folder.
//! What is garbage follows from the query's log alone, once that has ended. A worker that was paused may finish a file
//! later still, so the folder is looked at again, ever more seldom, until the query expires.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use futures::{StreamExt, TryStreamExt, stream};
use holdfast_catalog::Intent;
use holdfast_ledger::{Found, LedgerError};
use holdfast_protocol::{Change, ErrorCode, QueryError, QueryId, QueryLog, QueryState, keys};
use object_store::path::Path;
use object_store::{ObjectMeta, ObjectStore, ObjectStoreExt};
use parking_lot::Mutex;

use crate::service::QueryService;

/// A dropped table's files stay this long, for the queries that are reading them.
const READERS_GRACE: Duration = Duration::from_secs(3600);
const NOTES_AT_ONCE: usize = 8;

pub struct Leftovers {
    store: Arc<dyn ObjectStore>,
    /// When each note is next worth a look, on the ledger's clock.
    due_us: Mutex<HashMap<Path, i64>>,
}

impl Leftovers {
    pub fn new(store: Arc<dyn ObjectStore>) -> Self {
        Self { store, due_us: Mutex::default() }
    }

    pub async fn expect(&self, query: &QueryId, change: &Change) -> Result<(), QueryError> {
        if Intent::decode(&change.intent)?.changes_anything() {
            let note = keys::write(query, &change.token).into();
            self.store.put(&note, change.intent.clone().into()).await.map_err(unavailable)?;
        }
        Ok(())
    }

    /// A note that is older than `stray_before`, by the store's clock, and that no query owns, will never have one.
    pub async fn sweep(&self, service: &QueryService, stray_before: SystemTime) -> Result<(), LedgerError> {
        let notes: Vec<ObjectMeta> = self.store.list(Some(&keys::WRITES.into())).try_collect().await?;
        let (now_us, mut earlier) = (service.ledger.clock().earliest_us(), std::mem::take(&mut *self.due_us.lock()));
        let visits = notes.into_iter().map(|note| {
            let not_yet = earlier.remove(&note.location).filter(|due_us| *due_us > now_us);
            async move {
                let due_us = match not_yet {
                    Some(due_us) => Some(due_us),
                    None => self.visit(service, &note, stray_before).await.unwrap_or_else(|error| {
                        tracing::warn!(%error, note = %note.location, "a write's leftovers were not collected");
                        None
                    }),
                };
                self.due_us.lock().extend(due_us.map(|due_us| (note.location, due_us)));
            }
        });
        stream::iter(Vec::from_iter(visits)).buffer_unordered(NOTES_AT_ONCE).collect::<()>().await;
        Ok(())
    }

    async fn visit(
        &self,
        service: &QueryService,
        note: &ObjectMeta,
        stray_before: SystemTime,
    ) -> Result<Option<i64>, QueryError> {
        let parts = Vec::from_iter(note.location.as_ref().split('/'));
        let [_, query, token] = parts[..] else { return Ok(None) };
        let Some(query) = query.parse::<QueryId>().ok().filter(|_| keys::names_a_table(token)) else { return Ok(None) };
        let is_its = |log: &QueryLog| log.acceptance.change.as_ref().is_some_and(|change| change.token == token);
        match service.ledger.read(&query, service.logs.cached(&query)).await? {
            Found::Query(reading) if is_its(&reading.log) => return self.collect(service, note, &reading.log).await,
            Found::Nothing if SystemTime::from(note.last_modified) >= stray_before => return Ok(None),
            _ => self.store.delete(&note.location).await.map_err(unavailable)?,
        }
        Ok(None)
    }

    async fn collect(
        &self,
        service: &QueryService,
        note: &ObjectMeta,
        log: &QueryLog,
    ) -> Result<Option<i64>, QueryError> {
        let Some(ended_at_us) = log.ended_at_us() else { return Ok(None) };
        let bytes = async { self.store.get(&note.location).await?.bytes().await }.await.map_err(unavailable)?;
        let (intent, now_us) = (Intent::decode(&bytes)?, service.ledger.clock().earliest_us());
        let Some(catalog) = service.catalogs.get(&intent.catalog) else { return Ok(None) };
        let is_applied = log.state() == QueryState::Complete && !log.withdrawn;
        let is_settled = log.prepared.is_some() && (is_applied || log.withdrawn);
        let again_us = now_us.saturating_add((now_us - ended_at_us) / 2);
        if is_settled && let Err(error) = catalog.tidy(&intent, is_applied, &log.note).await {
            tracing::warn!(%error, target = %intent, "what a commit left in its catalog was not collected");
        }
        if !intent.drops() {
            let removed = catalog.collect(&intent, |attempt| log.has_given_up_files_of(attempt)).await?;
            (0..removed).for_each(|_| service.metrics.object_collected());
            return Ok(Some(again_us));
        }
        let grace = READERS_GRACE.min(Duration::from_secs(service.settings.retention_seconds / 4));
        let purge_at_us = ended_at_us.saturating_add(grace.as_micros() as i64);
        if now_us < purge_at_us {
            return Ok(Some(purge_at_us.min(again_us)));
        }
        if is_applied {
            catalog.purge(&intent).await?;
        }
        self.store.delete(&note.location).await.map(|()| None).map_err(unavailable)
    }
}

pub fn unavailable(error: object_store::Error) -> QueryError {
    QueryError::new(ErrorCode::StoreUnavailable, format!("cannot reach the store: {error}"))
}
