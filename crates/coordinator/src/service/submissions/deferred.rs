//! Runs a quick read before it is in the ledger, so that it takes one write there instead of three or more.
//!
//! The scheduler is told that the query's records are written, while they are only kept here. If the query ends within
//! [`LONGEST_DEFERRAL`], it enters the ledger already retired. Otherwise all its records so far are written in one step,
//! and it goes on like any other. Either way the client is answered only after that write.
//!
//! This is safe because nobody else can know of the query: it only reads, and runs under an *alias*, an id that is made up for
//! this one try. A client's own id could be running on another coordinator, under the same names of attempts and pages.
//!
//! A write that got no answer may land at any time. So whoever would act on its absence, by submitting the statement
//! again or by telling workers to drop the query, first calls `Ledger::shut_out`, after which it cannot land.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use holdfast_ledger::{Found, LedgerError};
use holdfast_protocol::{ErrorCode, Forecast, Profile, QueryError, QueryId, QueryLog, Record};
use parking_lot::Mutex;
use tokio::sync::{mpsc, oneshot};
use tokio::time::{Instant, timeout_at};

use super::{Request, Submissions, Submitted};
use crate::live_memory::Room;

pub const LONGEST_DEFERRAL: Duration = Duration::from_millis(250);
/// So many of the largest size fit one request to etcd.
const MOST_RECORDS: usize = 8;

/// What the scheduler wants written.
pub enum Wanted {
    Append(Arc<Record>),
    Retirement(Arc<Profile>),
}

/// The sender is used if the write is seen to here, and dropped if it is not.
type Offer = (Wanted, oneshot::Sender<()>);

/// The queries that are running and not yet in the ledger.
#[derive(Clone, Default)]
pub struct Deferred(Arc<Mutex<HashMap<QueryId, mpsc::UnboundedSender<Offer>>>>);

impl Deferred {
    /// False if the caller must make the write itself. The query's earlier records have been sent by then.
    pub async fn takes(&self, query: &QueryId, wanted: Wanted) -> bool {
        let (taken, is_taken) = oneshot::channel();
        let is_deferred = self.0.lock().get(query).is_some_and(|offers| offers.send((wanted, taken)).is_ok());
        is_deferred && is_taken.await.is_ok()
    }
}

impl Submissions {
    /// Starts the query, and returns its log once that is durable.
    pub(super) async fn accept_deferred(
        &self,
        log: QueryLog,
        first: Record,
        forecasts: Vec<Forecast>,
        room: Room,
    ) -> Result<Arc<QueryLog>, QueryError> {
        let (query, (sender, mut offers)) = (log.id.clone(), mpsc::unbounded_channel());
        // Failure detection would otherwise drop a query that the ledger does not have.
        let _guard = self.node.locks.lock(&query).await;
        self.deferred.0.lock().insert(query.clone(), sender);
        self.node.driver.accepted(Arc::new(log.clone()), forecasts, room).await;
        let written = self.gather_and_write(log, first, &mut offers).await;
        if written.is_err() {
            self.node.driver.abandon(&query).await;
        }
        self.deferred.0.lock().remove(&query);
        drop(offers);
        // Any other code would let the coordinator that forwarded it run the same alias again.
        written.map_err(|error| QueryError { code: ErrorCode::LedgerUnavailable, ..error.into() })
    }

    /// The query that an unanswered try has become. With `None`, it has become none and never will.
    pub(super) async fn settle_alias(
        &self,
        request: &Request,
        alias: Option<&QueryId>,
    ) -> Result<Option<Submitted>, QueryError> {
        let Some(alias) = alias else { return Ok(None) };
        self.node.ledger.shut_out(alias).await?;
        let Found::Query(reading) = self.node.logs.read(alias).await? else { return Ok(None) };
        Ok(Some(Submitted { created: true, status: self.queries.status_of(&request.user, reading).await }))
    }

    async fn gather_and_write(
        &self,
        mut log: QueryLog,
        first: Record,
        offers: &mut mpsc::UnboundedReceiver<Offer>,
    ) -> Result<Arc<QueryLog>, LedgerError> {
        let (deadline, user) = (Instant::now() + LONGEST_DEFERRAL, log.acceptance.context.user.clone());
        let (mut records, mut retirement) = (vec![Arc::new(first)], None);
        while retirement.is_none()
            && records.len() < MOST_RECORDS
            && let Ok(Some((wanted, taken))) = timeout_at(deadline, offers.recv()).await
        {
            match wanted {
                Wanted::Append(record) => {
                    log.apply(&record);
                    records.push(record);
                    let _ = taken.send(());
                }
                Wanted::Retirement(profile) => retirement = Some((profile, taken)),
            }
        }
        let is_retired = match &retirement {
            Some((profile, _)) => {
                self.node.ledger.accept_retired(&log, profile, self.node.quota.footprint(&user)).await?
            }
            None => false,
        };
        let bytes = match is_retired {
            true => 0,
            false => self.node.ledger.accept_records(&log.id, &records, &self.node.quota.share(&user)).await?,
        };
        self.node.quota.charge(&user, &log.id, bytes);
        let log = Arc::new(log);
        self.node.logs.remember(log.clone());
        if let Some((_, taken)) = retirement.filter(|_| is_retired) {
            let _ = taken.send(());
        }
        Ok(log)
    }
}
