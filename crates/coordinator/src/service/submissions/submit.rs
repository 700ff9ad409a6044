//! Where a submission goes, and how a repeated one is answered by what became of the first.

use std::sync::Arc;
use std::time::Instant;

use futures::future::OptionFuture;
use holdfast_ledger::Found;
use holdfast_net::Sender;
use holdfast_net::clock::wall_us;
use holdfast_protocol::keys::statement_id;
use holdfast_protocol::{ErrorCode, QueryError, QueryId};
use holdfast_sql::statement::session::may_write;

use super::admission::check_rights_are_current;
use super::forward::Forwarded;
use super::in_doubt::IdSource;
use super::{Request, Submission, Submissions, Submitted};
use crate::membership::calls;
use crate::planning::crashed;
use crate::service::{expired, is_own_write, out_of_reach};

impl Submissions {
    /// Returns once the query is durable. It may be repeated, and after a retryable error it should be.
    pub async fn submit(
        self: &Arc<Self>,
        sender: &Sender,
        query: QueryId,
        submission: Submission,
    ) -> Result<Submitted, QueryError> {
        super::jobs::check_id_of_client(&query)?;
        self.submit_as(sender, query, submission, IdSource::Client).await
    }

    /// Like `submit`, under an id that this node has made up and told to no client. Refusing it costs the ledger nothing.
    /// The query may get another id, which is in its status.
    pub async fn submit_under_own_id(
        self: &Arc<Self>,
        sender: &Sender,
        query: QueryId,
        submission: Submission,
    ) -> Result<Submitted, QueryError> {
        self.submit_as(sender, query, submission, IdSource::ThisNode).await
    }

    async fn submit_as(
        self: &Arc<Self>,
        sender: &Sender,
        query: QueryId,
        submission: Submission,
        source: IdSource,
    ) -> Result<Submitted, QueryError> {
        let user = sender.permitted()?;
        if submission.page_rows == Some(0) {
            return Err(QueryError::new(ErrorCode::BadRequest, "page_rows must be at least 1"));
        }
        let started = Instant::now();
        let may_rename = source == IdSource::ThisNode && !self.in_doubt.contains(&query);
        let alias = (may_rename && self.node.ledger.accepts_several_records())
            .then(|| statement_id(wall_us(), self.own_ids.number_for_id()));
        let request =
            Request { user: user.clone(), origin: self.node.access.origin_of(sender), query, submission, alias };
        let submitted = match may_write(&request.submission.sql) {
            // A task of its own, so that a client that hangs up leaves no announcement behind.
            true => tokio::spawn(self.clone().submit_write(request)).await.unwrap_or_else(|panic| Err(crashed(&panic))),
            false => self.submit_read(&request, source).await,
        };
        self.node.metrics.submitted(submitted.as_ref().map(|submitted| submitted.created), started.elapsed());
        submitted
    }

    /// Has a peer accept the query, or else this node.
    pub(super) async fn place(self: &Arc<Self>, request: &Request) -> Result<Submitted, QueryError> {
        // A peer would take this node's word for who the user is.
        if check_rights_are_current().is_err() {
            return self.submit_here(request.clone()).await;
        }
        match self.forward(request).await {
            Forwarded::Answered(answer) => *answer,
            Forwarded::No => self.submit_here(request.clone()).await,
            Forwarded::InDoubt(later) => {
                self.in_doubt.note(&request.query);
                if let Some(accepted) = self.settle_alias(request, request.alias.as_ref()).await? {
                    return Ok(accepted);
                }
                let refusal = match self.submit_here(request.clone()).await {
                    Err(error) if !error.code.retryable() => error,
                    submitted => return submitted,
                };
                // The peer is bound to find the same.
                if matches!(refusal.code, ErrorCode::IdConflict | ErrorCode::Expired | ErrorCode::SyntaxError) {
                    return Err(refusal);
                }
                match OptionFuture::from(later).await {
                    Some(Forwarded::Answered(answer)) => *answer,
                    Some(Forwarded::No) => Err(refusal),
                    Some(Forwarded::InDoubt(_)) | None => Err(unsettled()),
                }
            }
        }
    }

    pub(super) async fn submit_here(self: &Arc<Self>, request: Request) -> Result<Submitted, QueryError> {
        // A task of its own, so that a client that hangs up cannot stop it between the ledger and the scheduler.
        let submissions = self.clone();
        tokio::spawn(async move { submissions.accept_or_find(&request).await })
            .await
            .map_err(|panic| crashed(&panic))?
    }

    /// Nearly every id is new, so the ledger is read only when accepting fails. It must be read then: a repeated
    /// request is answered by what became of the first, even if it would be refused now.
    async fn accept_or_find(self: &Arc<Self>, request: &Request) -> Result<Submitted, QueryError> {
        let guard = self.node.locks.lock(&request.query).await;
        let refusal = match self.node.logs.cached(&request.query) {
            Some(_) => unsettled(),
            None => match self.accept(request).await {
                Ok(Some(status)) => return Ok(Submitted { created: true, status }),
                Ok(None) => unsettled(),
                Err(error) if error.code == ErrorCode::LedgerUnavailable => return Err(error),
                Err(error) if error.code == ErrorCode::Overloaded => self.overloaded(request, &error.message),
                Err(error)
                    if error.code == ErrorCode::PermissionDenied && self.is_denied_alone(request, &error).await =>
                {
                    let message = "the store or a catalog refuses this coordinator; ask another";
                    QueryError::new(ErrorCode::StoreUnavailable, message)
                }
                Err(refusal) => refusal,
            },
        };
        drop(guard);
        // `submit_read` looks for the id before such a refusal reaches a client.
        if refusal.code == ErrorCode::Overloaded && !may_write(&request.submission.sql) {
            return Err(refusal);
        }
        self.find(request, refusal).await
    }

    /// Whether a denial is of this node, as when it has a stale key, and not of the statement.
    async fn is_denied_alone(&self, request: &Request, denial: &QueryError) -> bool {
        let by_store = async {
            match denial.is_of_credentials() {
                // In an outage of the store no peer can plan either, so its silence must not confirm such a denial.
                true => !self.node.ledger.is_served_by_store().await,
                false => self.node.ledger.is_refused_by_store().await,
            }
        };
        let question = (request, self.node.access.rules().digest());
        let asking = self.node.membership.any_peer(calls::CAN_PLAN, &question);
        let (by_store, suits_peer) = tokio::join!(by_store, asking);
        by_store || suits_peer
    }

    /// For a peer that has been denied it. Access rules other than the peer's would prove nothing.
    pub async fn can_plan(self: &Arc<Self>, request: &Request, rules: u64) -> bool {
        let has_same_rules = || self.node.access.rules().digest() == rules;
        has_same_rules() && self.plan(request).await.is_ok() && has_same_rules()
    }

    pub async fn can_write(&self, catalog: &str) -> bool {
        OptionFuture::from(self.node.catalogs.get(catalog).map(|it| it.can_write())).await.unwrap_or(false)
    }

    /// What has become of the request's id, or the refusal if it is free.
    pub(super) async fn find(&self, request: &Request, refusal: QueryError) -> Result<Submitted, QueryError> {
        let Request { user, query, .. } = request;
        match self.node.logs.read(query).await? {
            Found::Nothing => Err(refusal),
            Found::Expired { user: submitter } if submitter == user.name => Err(expired(query)),
            Found::Query(reading) if request.is_repeat_of(&self.node.access, &reading.log) => {
                Ok(Submitted { created: false, status: self.queries.status_of(user, reading).await })
            }
            Found::Query(it) if is_own_write(user, &it.log) && !self.node.access.may_read(user, &it.log) => {
                Err(out_of_reach(query))
            }
            _ => Err(QueryError::new(ErrorCode::IdConflict, format!("the id {query} belongs to another query"))),
        }
    }

    /// A 429 promises that the query will not run, so it is given only if no earlier try can still succeed.
    pub(super) fn overloaded(&self, request: &Request, why: &str) -> QueryError {
        if self.in_doubt.contains(&request.query) { unsettled() } else { QueryError::new(ErrorCode::Overloaded, why) }
    }
}

pub(super) fn unsettled() -> QueryError {
    QueryError::new(ErrorCode::LedgerUnavailable, "it is not known whether the query was accepted; send it again")
}
