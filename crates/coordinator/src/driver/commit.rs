//! Offers a prepared write to its catalog, from nothing but the query's log.

use std::sync::Arc;

use arrow::array::{Int64Array, RecordBatch};
use async_trait::async_trait;
use futures::{StreamExt, TryStreamExt, stream};
use holdfast_catalog::{Catalogs, Commit, Fence, Intent, Settled, Unsettled, Verdict};
use holdfast_ledger::Found;
use holdfast_plan::write::{WrittenFile, count_schema};
use holdfast_protocol::{
    Attempt, AttemptId, Epoch, ErrorCode, QueryError, QueryId, QueryLog, Segment, StageId, TaskId,
};
use holdfast_scheduler::owner::CommitOutcome;
use holdfast_shuffle::{PageLimits, PageObject, PageWriter, StoreAccess, Throttle};
use object_store::ObjectStore;

use super::{Effects, Event};

const READS_AT_ONCE: usize = 32;

pub struct Commits {
    pub catalogs: Catalogs,
    pub store: Arc<dyn ObjectStore>,
}

/// One owner's right to commit one query.
struct Turn<'a> {
    effects: &'a Effects,
    query: &'a QueryId,
    epoch: Epoch,
}

impl Turn<'_> {
    /// An owner that is committing writes nothing, so this is also how it learns that it has been deposed.
    async fn log(&self) -> Result<Arc<QueryLog>, QueryError> {
        match self.effects.logs.read(self.query).await? {
            Found::Query(reading) if reading.log.is_committing() && reading.log.epoch == self.epoch => Ok(reading.log),
            found => {
                self.effects.driver.log_read(self.query, found).await;
                Err(QueryError::new(ErrorCode::LedgerUnavailable, "the query has ended, or has another owner"))
            }
        }
    }
}

#[async_trait]
impl Fence for Turn<'_> {
    async fn check(&self) -> Result<(), QueryError> {
        self.log().await.map(drop)
    }
}

impl Effects {
    pub(super) async fn commit(self: Arc<Self>, query: QueryId, epoch: Epoch, in_doubt: bool) {
        let (effects, id) = (self.clone(), query.clone());
        let turn =
            async move { effects.commits.try_once(&Turn { effects: &effects, query: &id, epoch }, in_doubt).await };
        let outcome = match tokio::spawn(turn).await.unwrap_or_else(|panic| Err(Unsettled::InDoubt(internal(panic)))) {
            Ok(outcome) => outcome,
            Err(Unsettled::NotSent(error)) => {
                tracing::warn!(%query, %error, "could not commit yet");
                CommitOutcome::NotSent(error)
            }
            Err(Unsettled::InDoubt(error)) => {
                tracing::warn!(%query, %error, "a commit has an unknown outcome");
                CommitOutcome::Unknown
            }
        };
        self.driver.post(Event::Committed { query, epoch, outcome }).await;
    }
}

impl Commits {
    async fn try_once(&self, turn: &Turn<'_>, in_doubt: bool) -> Result<CommitOutcome, Unsettled> {
        let log = turn.log().await?;
        let change = log.acceptance.change.as_ref().ok_or_else(|| internal("a query that only reads is prepared"))?;
        let intent = Intent::decode(&change.intent)?;
        let catalog = self.catalogs.get(&intent.catalog).ok_or_else(|| {
            QueryError::new(
                ErrorCode::CatalogUnavailable,
                format!("this coordinator has no catalog {}", intent.catalog),
            )
        })?;
        let files = self.files(&log).await;
        let rows = files.as_ref().ok().map(|files| files.iter().map(|file| file.rows as i64).sum());
        let commit = Commit { query: turn.query, intent: &intent, files, in_doubt, fence: turn };
        let Settled { verdict, is_certain } = catalog.commit(&commit).await?;
        tracing::info!(query = %turn.query, change.kind, target = %intent, ?verdict, "committed");
        let withdrawn = is_certain && verdict != Verdict::Applied;
        let result = match verdict {
            Verdict::Applied => Ok(self.count(turn, rows).await.map_err(Unsettled::InDoubt)?),
            Verdict::Skipped => Ok(self.count(turn, Some(0)).await.map_err(Unsettled::InDoubt)?),
            Verdict::Refused(error) => Err(error),
        };
        Ok(CommitOutcome::Settled { result, withdrawn })
    }

    async fn files(&self, log: &QueryLog) -> Result<Arc<[WrittenFile]>, QueryError> {
        if log.has_gap {
            return Err(crate::service::record_lost());
        }
        let reads = Vec::from_iter(log.prepared.iter().flatten().map(|segment| self.files_of(&log.id, segment)));
        Ok(stream::iter(reads).buffered(READS_AT_ONCE).try_concat().await?.into())
    }

    async fn files_of(&self, query: &QueryId, segment: &Segment) -> Result<Vec<WrittenFile>, QueryError> {
        let (object, mut files) = (PageObject::open(self.store.clone(), query, segment).await?, Vec::new());
        for number in 0..segment.pages {
            for batch in object.page(number).await?.batches().map_err(internal)? {
                files.extend(WrittenFile::decode(&batch).map_err(internal)?);
            }
        }
        Ok(files)
    }

    /// The result's only page, which goes into the log itself. It is named after a stage that no plan has.
    async fn count(&self, turn: &Turn<'_>, rows: Option<i64>) -> Result<Segment, QueryError> {
        let (task, attempt) = (TaskId { stage: StageId(u32::MAX), index: 0 }, Attempt { epoch: turn.epoch, number: 0 });
        let (output, io) = (AttemptId { task, attempt }, tokio::runtime::Handle::current());
        let unused =
            StoreAccess { store: self.store.clone(), io, sending: Throttle::new(None), turn: None, part_bytes: 0 };
        let limits = PageLimits { page_rows: 1, page_bytes: usize::MAX, inline_bytes: usize::MAX };
        let mut writer = PageWriter::new(unused, turn.query, output, count_schema(), limits);
        let row =
            RecordBatch::try_new(count_schema(), vec![Arc::new(Int64Array::from(vec![rows]))]).map_err(internal)?;
        writer.write(&row).await.map_err(internal)?;
        let written = writer.finish().await.map_err(internal)?;
        Ok(Segment { output, pages: written.pages.count, rows: written.rows, inline: written.pages.inline })
    }
}

fn internal(reason: impl std::fmt::Display) -> QueryError {
    QueryError::new(ErrorCode::Internal, reason.to_string())
}
