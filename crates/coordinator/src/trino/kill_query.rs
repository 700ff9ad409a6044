//! `CALL system.runtime.kill_query`, by which Superset stops a query. Whoever may cancel a query may kill it.

use std::sync::Arc;

use holdfast_net::User;
use holdfast_protocol::{ErrorCode, QueryError, QueryId, QueryState};

use super::Trino;
use super::held_statement::{Fate, find_held, withdraw};
use crate::held::not_started;

/// Succeeds only if the query is cancelled, so that nobody takes a write that has taken effect for stopped.
pub async fn kill_query(trino: &Arc<Trino>, user: &User, id: &QueryId) -> Result<(), QueryError> {
    let too_late = || {
        QueryError::new(ErrorCode::TooLateToCancel, format!("it is too late to kill {id}: the write may take effect"))
    };
    let status = match trino.service.queries.cancel(user, id).await {
        Err(error) if error.code == ErrorCode::NotFound && find_held(trino, user, id).await?.is_some() => {
            match withdraw(trino, user, id, not_started()).await? {
                Fate::Accepted(_) => trino.service.queries.cancel(user, id).await?,
                Fate::NeverStarts(error) if error.code != ErrorCode::CommitUnknown => return Ok(()),
                Fate::NeverStarts(_) | Fate::Unsettled => return Err(too_late()),
            }
        }
        status => status?,
    };
    match status.state {
        QueryState::Cancelled => Ok(()),
        _ if status.committing => Err(too_late()),
        // Trino has this code for it too.
        _ => Err(QueryError::new(ErrorCode::NotSupported, format!("the query {id} is not running: it has ended"))),
    }
}
