//! Whether this node takes on another query. A refusal is made from memory, before any work is spent on the query.
//!
//! Only its plan shows whether a query needs workers at all. So it joins the backlog after planning, and is refused then if
//! those that came with it have filled the lane.

use std::time::Duration;

use holdfast_net::{User, unapplied_changes};
use holdfast_planner::Fleet;
use holdfast_protocol::{Class, ErrorCode, QueryError};
use holdfast_scheduler::owner::{Refusal, Shape};

use super::{Request, Submissions};

pub(super) const SHARE_IS_FULL: &str =
    "your queries fill your share of the ledger (--user-ledger-bytes) until some end and move to the store";

/// How long a users or access file may be wrong before new statements are refused.
const GRACE_FOR_WRONG_FILES: Duration = Duration::from_secs(60);

/// An edit that cannot be applied may have revoked a token or a right, so the old ones do not hold for good.
pub(super) fn check_rights_are_current() -> Result<(), QueryError> {
    let is_overdue =
        |(flag, age): &(&str, _)| matches!(*flag, "--users" | "--access") && *age > Some(GRACE_FOR_WRONG_FILES);
    unapplied_changes().into_iter().find(is_overdue).map_or(Ok(()), |(flag, _)| {
        let message =
            format!("no statement is taken until the file of {flag} is mended; the coordinator's log says why");
        Err(QueryError::new(ErrorCode::Overloaded, message))
    })
}

impl Submissions {
    /// The fleet to plan the query for, unless it is refused.
    pub(super) async fn admit(&self, request: &Request) -> Result<Fleet, QueryError> {
        // Until then the ledger's clock has not been read.
        self.node.ledger.pairing()?;
        check_rights_are_current()?;
        if self.node.ledger.is_behind() {
            return Err(QueryError::new(ErrorCode::Overloaded, "the ledger is behind; try again shortly"));
        }
        if !self.node.quota.has_room(&request.user.name) {
            return Err(QueryError::new(ErrorCode::Overloaded, SHARE_IS_FULL));
        }
        let (class, user, shape) = kind_of(request);
        self.node.driver.admit(request.query.clone(), class, user, shape).await.map_err(refused)
    }

    /// For a planned query that neither reuses a result nor follows another.
    pub(super) async fn admit_work(&self, request: &Request) -> Result<(), QueryError> {
        let (class, user, shape) = kind_of(request);
        self.node.driver.admit_work(request.query.clone(), class, user, shape).await.map_err(refused)
    }

    /// When a submission that was refused for load is worth sending again.
    pub async fn retry_after(&self, user: &User, class: Class, shape: Shape) -> Option<Duration> {
        let user = user.name.clone();
        match self.node.driver.inspect(move |it, _| it.refusal(class, &user, shape)).await? {
            Refusal::Backlog { retry_after, .. } => Some(retry_after),
            Refusal::QueueFull => None,
        }
    }
}

fn kind_of(Request { user, submission, .. }: &Request) -> (Class, String, Shape) {
    (submission.class.unwrap_or_default(), user.name.clone(), Shape::new(&user.name, &submission.sql))
}

fn refused(refusal: Refusal) -> QueryError {
    let message = match refusal {
        Refusal::QueueFull => "too many queries are queued; try again shortly".to_owned(),
        Refusal::Backlog { lane, retry_after } => format!(
            "the fleet has more {} work than it can start within --longest-wait-seconds; try again in {} s",
            lane.name(),
            retry_after.as_secs() + 1
        ),
    };
    QueryError::new(ErrorCode::Overloaded, message)
}
