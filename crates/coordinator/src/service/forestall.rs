//! Nobody is told that a write is refused or cancelled while some coordinator may yet accept it.
//!
//! Each submission of a write is announced in the ledger before anything else is done about it. Whoever would say no
//! looks there, and *forestalls* what it finds: it writes the query's first record itself, with an ending.

use std::sync::Arc;

use holdfast_ledger::Appended;
use holdfast_net::User;
use holdfast_net::clock::wall_us;
use holdfast_protocol::{
    Acceptance, Access, ENGINE_VERSION, Entry, ErrorCode, Outcome, QueryContext, QueryError, QueryId, QueryLog, Record,
};

use super::admission::SHARE_IS_FULL;
use super::submit::unsettled;
use super::{QueryService, Request, Submitted};
use crate::history::Rights;

impl QueryService {
    pub(super) async fn submit_write(self: Arc<Self>, request: Request) -> Result<Submitted, QueryError> {
        let record = self.unplanned(&request)?;
        if !self.quota.may_announce(&request.user.name) {
            return self.refuse_write(&request, self.overloaded(&request, SHARE_IS_FULL)).await;
        }
        let announcement = self.ledger.announce(&request.query, &record).await?;
        let refusal = match self.place(&request).await {
            Ok(submitted) => {
                tokio::spawn(async move { self.ledger.retract(announcement).await });
                return Ok(submitted);
            }
            Err(error) if self.may_have_accepted(&request.query, &error) => return Err(error),
            Err(refusal) => refusal,
        };
        self.ledger.retract(announcement).await?;
        self.refuse_write(&request, refusal).await
    }

    async fn refuse_write(&self, request: &Request, refusal: QueryError) -> Result<Submitted, QueryError> {
        if self.announced(&request.query).await?.iter().any(|other| request.is_repeat_of(self, other)) {
            match refusal.code {
                ErrorCode::Overloaded => return Err(unsettled()),
                code if code.retryable() => return Err(refusal),
                _ => self.forestall(request, &refusal).await?,
            }
        }
        // One that was announced a moment ago may have been accepted since.
        self.find(request, refusal).await
    }

    fn may_have_accepted(&self, query: &QueryId, error: &QueryError) -> bool {
        matches!(error.code, ErrorCode::LedgerUnavailable | ErrorCode::Internal)
            || (error.code.retryable() && self.in_doubt.contains(query))
    }

    /// Afterwards the request's id is taken: by a query that has ended with this error, or by one that was there first.
    async fn forestall(&self, request: &Request, error: &QueryError) -> Result<(), QueryError> {
        self.end_unplanned(&self.unplanned_log(request)?, outcome_of(error)).await
    }

    /// The same for a statement that was sent earlier, with these rights.
    pub async fn forestall_held(
        &self,
        request: &Request,
        rights: Rights,
        error: &QueryError,
    ) -> Result<(), QueryError> {
        let (mut log, Rights { clearance, credential, groups, .. }) = (self.unplanned_log(request)?, rights);
        Arc::make_mut(&mut log.acceptance).access = Access { clearance, credential, groups, ..Access::default() };
        self.end_unplanned(&log, outcome_of(error)).await
    }

    fn unplanned_log(&self, request: &Request) -> Result<QueryLog, QueryError> {
        Ok(QueryLog::new(request.query.clone(), &self.unplanned(request)?).expect("it is an acceptance"))
    }

    /// Cancels a write that is not accepted yet, if there is one that the user may see.
    pub(super) async fn cancel_announced(&self, user: &User, query: &QueryId) -> Result<(), QueryError> {
        match self.announced(query).await?.iter().find(|log| user.may_see(&log.acceptance.context.user)) {
            Some(log) => self.end_unplanned(log, Outcome::Cancelled).await,
            None => Ok(()),
        }
    }

    async fn announced(&self, query: &QueryId) -> Result<Vec<QueryLog>, QueryError> {
        let records = self.ledger.announced(query).await?;
        Ok(records.iter().filter_map(|record| QueryLog::new(query.clone(), record)).collect())
    }

    /// A round of failure detection retires it, as it does any ended query that nobody runs.
    async fn end_unplanned(&self, log: &QueryLog, outcome: Outcome) -> Result<(), QueryError> {
        let entries = vec![Entry::Accepted(log.acceptance.clone()), Entry::Ended(self.ending(log, outcome))];
        if self.ledger.append(&log.id, 0, &Record { writer: self.id, entries }).await? == Appended::Written {
            tracing::info!(query = %log.id, "forestalled");
        }
        Ok(())
    }

    /// An acceptance that says whose the statement is, and has nothing to run.
    fn unplanned(&self, request: &Request) -> Result<Record, QueryError> {
        // Until then the ledger's clock has not been read.
        self.ledger.pairing()?;
        let [catalog, schema, time_zone] = request.submission.session()?;
        let context = QueryContext {
            user: request.user.name.clone(),
            class: request.submission.class.unwrap_or_default(),
            accepted_at_us: wall_us(),
            ledger_time_us: self.ledger.clock().now_us(),
            catalog,
            schema,
            time_zone,
            ..QueryContext::default()
        };
        let (columns, schema, plan, change) = Default::default();
        let acceptance = Acceptance {
            sql: request.submission.sql.clone(),
            context: context.into(),
            engine_version: ENGINE_VERSION,
            origin: Some(request.origin.clone()),
            access: self.granted_to(&request.user, Access::default()),
            columns,
            schema,
            plan,
            scan_bytes: 0,
            change,
        };
        Ok(Record { writer: self.id, entries: vec![Entry::Accepted(acceptance.into())] })
    }
}

fn outcome_of(error: &QueryError) -> Outcome {
    match error.code {
        ErrorCode::Cancelled => Outcome::Cancelled,
        _ => Outcome::Failed(error.clone()),
    }
}
