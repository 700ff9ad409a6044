//! Nobody is told that a write is refused or cancelled while some coordinator may yet accept it.
//!
//! Each submission of a write is announced in the ledger before anything else is done about it. Whoever would say no
//! looks there, and *forestalls* what it finds: it writes the query's first record itself, with an ending.

use std::sync::Arc;

use holdfast_net::clock::wall_us;
use holdfast_protocol::{
    Acceptance, Access, ENGINE_VERSION, Entry, ErrorCode, Outcome, QueryContext, QueryError, QueryId, QueryLog, Record,
};

use super::admission::SHARE_IS_FULL;
use super::submit::unsettled;
use super::{Request, Submissions, Submitted};
use crate::history::Rights;

impl Submissions {
    pub(super) async fn submit_write(self: Arc<Self>, request: Request) -> Result<Submitted, QueryError> {
        let record = self.unplanned(&request)?;
        if !self.node.quota.may_announce(&request.user.name) {
            return self.refuse_write(&request, self.overloaded(&request, SHARE_IS_FULL)).await;
        }
        let announcement = self.node.ledger.announce(&request.query, &record).await?;
        let refusal = match self.place(&request).await {
            Ok(submitted) => {
                tokio::spawn(async move { self.node.ledger.retract(announcement).await });
                return Ok(submitted);
            }
            Err(error) if self.may_have_accepted(&request.query, &error) => return Err(error),
            Err(refusal) => refusal,
        };
        self.node.ledger.retract(announcement).await?;
        self.refuse_write(&request, refusal).await
    }

    async fn refuse_write(&self, request: &Request, refusal: QueryError) -> Result<Submitted, QueryError> {
        if self
            .queries
            .announced(&request.query)
            .await?
            .iter()
            .any(|other| request.is_repeat_of(&self.node.access, other))
        {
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
        self.queries.end_unplanned(&self.unplanned_log(request)?, outcome_of(error)).await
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
        self.queries.end_unplanned(&log, outcome_of(error)).await
    }

    fn unplanned_log(&self, request: &Request) -> Result<QueryLog, QueryError> {
        Ok(QueryLog::new(request.query.clone(), &self.unplanned(request)?).expect("it is an acceptance"))
    }

    /// An acceptance that says whose the statement is, and has nothing to run.
    fn unplanned(&self, request: &Request) -> Result<Record, QueryError> {
        // Until then the ledger's clock has not been read.
        self.node.ledger.pairing()?;
        let [catalog, schema, time_zone] = request.submission.session()?;
        let context = QueryContext {
            user: request.user.name.clone(),
            class: request.submission.class.unwrap_or_default(),
            accepted_at_us: wall_us(),
            ledger_time_us: self.node.ledger.clock().now_us(),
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
            access: self.node.access.granted_to(&request.user, Access::default()),
            columns,
            schema,
            plan,
            scan_bytes: 0,
            change,
        };
        Ok(Record { writer: self.node.id, entries: vec![Entry::Accepted(acceptance.into())] })
    }
}

fn outcome_of(error: &QueryError) -> Outcome {
    match error.code {
        ErrorCode::Cancelled => Outcome::Cancelled,
        _ => Outcome::Failed(error.clone()),
    }
}
