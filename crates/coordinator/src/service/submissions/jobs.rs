//! Submitting the cluster's own [jobs](crate::jobs), and planning a statement beside them.

use std::sync::Arc;
use std::time::Instant;

use holdfast_catalog::Intent;
use holdfast_net::User;
use holdfast_protocol::{ErrorCode, JOB_ID_PREFIX, JOB_USER, Origin, QueryError, QueryId, is_id_of_job};

use super::plan::Planned;
use super::{Request, Submission, Submissions};
use crate::being_planned::Listed;
use crate::jobs::right_of_way;
use crate::leftovers;

pub(super) fn check_id_of_client(query: &QueryId) -> Result<(), QueryError> {
    let message = || format!("ids that begin with {JOB_ID_PREFIX} are for the cluster's own jobs");
    if is_id_of_job(query.as_str()) { Err(QueryError::new(ErrorCode::BadRequest, message())) } else { Ok(()) }
}

impl Submissions {
    /// Returns false if the job had been accepted before.
    ///
    /// It runs as an admin, so that no filter or mask changes the rows that it copies, and only admins see its errors.
    pub async fn submit_job(self: &Arc<Self>, query: QueryId, sql: String) -> Result<bool, QueryError> {
        let user = User { admin: true, ..User::named(JOB_USER) };
        let origin = Origin { principal: JOB_USER.into(), source: JOB_USER.into(), ..Origin::default() };
        let submission = Submission { sql, reuse: Some(false), ..Submission::default() };
        let request = Request { user, origin, query, submission, alias: None };
        // A task of its own, so that a coordinator that begins to drain leaves no announcement behind.
        let submitted = tokio::spawn(self.clone().submit_write(request)).await;
        Ok(submitted.map_err(|panic| crate::planning::crashed(&panic))??.created)
    }

    /// A plan that no job's compaction and no deletion overtakes while the submission is listed. It is ready for the ledger, so a
    /// write comes with what [`leftovers::expect`] has made of its intent.
    pub(super) async fn plan_beside_jobs(
        self: &Arc<Self>,
        request: &Request,
    ) -> Result<(Listed, Planned, Option<Intent>), QueryError> {
        let (node, began) = (&self.node, Instant::now());
        loop {
            let listed = node.being_planned.list(&request.query, Some(&request.user.name));
            let planned = self.plan_and_hold(request, &listed).await?;
            let (acceptance, looked_at, mut with_ticket) = (&planned.log.acceptance, Instant::now(), None);
            let mut obstacle = right_of_way::obstacle(node, acceptance, began).await?;
            if let Some(change) = acceptance.change.as_ref().filter(|_| obstacle.is_none()) {
                with_ticket = leftovers::expect(node, &request.query, change).await?;
                if looked_at.elapsed() > right_of_way::LOOK_LASTS {
                    obstacle = right_of_way::obstacle(node, acceptance, began).await?;
                }
            }
            let Some(obstacle) = obstacle else { return Ok((listed, planned, with_ticket)) };
            drop((listed, planned));
            obstacle.passed(node, began).await?;
        }
    }
}
