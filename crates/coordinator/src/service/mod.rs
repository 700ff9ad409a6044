//! What a client can do with a query, in no particular protocol. Any coordinator does all of it for any query.

mod from_owner;
mod queries;
mod results;
mod submissions;

use std::sync::Arc;

pub use from_owner::OwnIds;
use holdfast_net::User;
use holdfast_protocol::{ErrorCode, QueryError, QueryId, QueryLog};
pub use queries::{Queries, Status};
pub use results::{NumberedPage, PageReader, PageReply, Results};
pub use submissions::{Deferred, LONGEST_DEFERRAL, Request, Submission, Submissions, Wanted, parse_reuse, parse_zone};

use crate::context::NodeContext;
use crate::recovery::Recovery;
use crate::reuse::ResultReuse;

/// The parts that front ends and peers call. It has no logic or state of its own.
pub struct QueryService {
    pub node: Arc<NodeContext>,
    pub submissions: Arc<Submissions>,
    pub queries: Arc<Queries>,
    pub results: Results,
    pub own_ids: Arc<OwnIds>,
    pub reuse: Arc<ResultReuse>,
    pub recovery: Arc<Recovery>,
}

/// Whether the error is of an outage or of overload, and so says nothing about the query.
pub fn will_pass(error: &QueryError) -> bool {
    use ErrorCode::{CatalogUnavailable, LedgerUnavailable, Overloaded, StoreUnavailable};
    matches!(error.code, LedgerUnavailable | StoreUnavailable | CatalogUnavailable | Overloaded)
}

/// To say that there is no such query would invite a second run.
fn is_own_write(user: &User, log: &QueryLog) -> bool {
    log.acceptance.change.is_some() && user.may_see(&log.acceptance.context.user)
}

fn out_of_reach(query: &QueryId) -> QueryError {
    let advice = "it may take effect, or has, so do not run it again, but ask an admin";
    QueryError::new(
        ErrorCode::PermissionDenied,
        format!("the write {query} was accepted with more rights than this token has; {advice}"),
    )
}

pub fn not_found(query: &str) -> QueryError {
    QueryError::new(ErrorCode::NotFound, format!("there is no query {query:.80}"))
}

pub fn record_lost() -> QueryError {
    QueryError::new(ErrorCode::OutputLost, "the store has lost a record of the query; submit it again under a new id")
}

fn expired(query: &QueryId) -> QueryError {
    QueryError::new(
        ErrorCode::Expired,
        format!("query {query} has expired, and its result is gone; a new query needs a new id"),
    )
}
