//! Runs a quick read before it is in the ledger, so that it takes one write there instead of three or more.
//!
//! The scheduler is told that the query's records are written, while they are only kept here. If the query ends within
//! [`LONGEST_DEFERRAL`], it enters the ledger already retired. Otherwise all its records so far are written in one step,
//! and it goes on like any other. Either way the client is answered only after that write.
//!
//! This is safe because nobody else can know of the query: it only reads, and runs under an id that is made up for this
//! one try. A client's own id could be running on another coordinator, under the same names of attempts and pages.

use std::collections::HashMap;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use holdfast_ledger::LedgerError;
use holdfast_net::User;
use holdfast_protocol::{Forecast, Profile, QueryError, QueryId, QueryLog, Record};
use holdfast_scheduler::worker::ASK_AFTER;
use parking_lot::Mutex;
use tokio::sync::{mpsc, oneshot};
use tokio::time::{Instant, timeout, timeout_at};

use super::QueryService;
use super::submit::unsettled;
use crate::live_memory::Room;
use crate::planning::Place;

pub const LONGEST_DEFERRAL: Duration = Duration::from_millis(250);
/// A worker that has not heard from a query's owner asks the peers about it, and drops for good one that the ledger lacks.
/// So a query that has taken nearly that long to get there, as after a freeze, is given up unless it has ended.
const TOO_LATE: Duration = ASK_AFTER.saturating_sub(Duration::from_secs(1));
/// A query that runs for longer gives up its place among the acceptances, or a slow store would cap their rate.
const KEEPS_PLACE_FOR: Duration = Duration::from_millis(100);
/// So many of the largest size fit one request to etcd.
const MOST_RECORDS: usize = 8;

/// What the scheduler wants written.
pub enum Wanted {
    Append(Arc<Record>),
    Retirement(Arc<Profile>),
}

/// The sender is used if the write is seen to here, and dropped if it is not.
type Offer = (Wanted, oneshot::Sender<()>);

/// What a query has come to while it was deferred.
struct Gathered {
    log: QueryLog,
    records: Vec<Arc<Record>>,
    retirement: Option<(Arc<Profile>, oneshot::Sender<()>)>,
}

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

impl QueryService {
    /// Starts the query, and returns its log once that is durable.
    pub(super) async fn accept_deferred(
        &self,
        user: &User,
        log: QueryLog,
        first: Record,
        forecasts: Vec<Forecast>,
        room: Room,
        place: Place,
    ) -> Result<Arc<QueryLog>, QueryError> {
        let started = Instant::now();
        let (query, (sender, mut offers)) = (log.id.clone(), mpsc::unbounded_channel());
        // Failure detection would otherwise drop a query that the ledger does not have.
        let _guard = self.locks.lock(&query).await;
        self.deferred.0.lock().insert(query.clone(), sender);
        self.driver.accepted(Arc::new(log.clone()), forecasts, room).await;
        let written = {
            let mut gathering = pin!(gather(log, first, &mut offers));
            if let Ok(gathered) = timeout(KEEPS_PLACE_FOR, &mut gathering).await {
                self.write_gathered(gathered).await
            } else {
                drop(place);
                self.acceptances.reclaim_place_during(&user.name, self.write_gathered(gathering.await)).await
            }
        };
        if written.is_err() {
            self.driver.abandon(&query).await;
        }
        self.deferred.0.lock().remove(&query);
        drop(offers);
        let log = written?;
        if log.ending.is_none() && started.elapsed() > TOO_LATE {
            return self.cancel(user, &query).await.and(Err(unsettled()));
        }
        Ok(log)
    }

    async fn write_gathered(&self, gathered: Gathered) -> Result<Arc<QueryLog>, LedgerError> {
        let Gathered { log, records, retirement } = gathered;
        let user = log.acceptance.context.user.clone();
        let is_retired = match &retirement {
            Some((profile, _)) => self.ledger.accept_retired(&log, profile, self.quota.footprint(&user)).await?,
            None => false,
        };
        let bytes = match is_retired {
            true => 0,
            false => self.ledger.accept_records(&log.id, &records, &self.quota.share(&user)).await?,
        };
        self.quota.charge(&user, &log.id, bytes);
        let log = Arc::new(log);
        self.logs.remember(log.clone());
        if let Some((_, taken)) = retirement.filter(|_| is_retired) {
            let _ = taken.send(());
        }
        Ok(log)
    }
}

/// Collects what the scheduler wants written, until the query has ended or may be deferred no longer.
async fn gather(mut log: QueryLog, first: Record, offers: &mut mpsc::UnboundedReceiver<Offer>) -> Gathered {
    let deadline = Instant::now() + LONGEST_DEFERRAL;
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
    Gathered { log, records, retirement }
}
