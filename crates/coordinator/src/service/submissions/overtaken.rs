//! Plans a submission again if a [deletion](crate::in_use) may have taken a snapshot that it has pinned, or if its
//! target was altered between two loads.

use std::sync::Arc;
use std::time::{Duration, Instant};

use futures::future::join_all;
use holdfast_catalog::{Deletion, Intent};
use holdfast_protocol::{Acceptance, ErrorCode, QueryError};

use super::plan::Planned;
use super::{Request, Submissions};
use crate::being_planned::Listed;
use crate::in_use::WAIT_BEFORE_DELETING;
use crate::membership::{BRIEFLY, calls};

const MOST_PLANS: usize = 3;

impl Submissions {
    /// A plan whose snapshots no deletion takes while `listed` lasts.
    pub(super) async fn plan_and_hold(
        self: &Arc<Self>,
        request: &Request,
        listed: &Listed,
    ) -> Result<Planned, QueryError> {
        for number in 1..=MOST_PLANS {
            listed.check()?;
            let began = Instant::now();
            let planned = self.plan(request).await;
            let has_pins = match planned.as_ref().map(|it| &it.log.acceptance) {
                Ok(acceptance) => !acceptance.access.snapshots.is_empty() || acceptance.change.is_some(),
                Err(error) => error.code == ErrorCode::SnapshotGone,
            };
            // A peer that stays silent must not keep every slow statement out.
            let has_missed_one = has_pins && self.has_missed_a_deletion(began.elapsed()).await.unwrap_or(number == 1);
            let stands = |deletions: &[Arc<Deletion>]| match &planned {
                Ok(planned) => !has_missed_one && !is_affected(&planned.log.acceptance, deletions),
                Err(error) if error.code == ErrorCode::CommitConflict => number == MOST_PLANS,
                Err(error) => error.code != ErrorCode::SnapshotGone || (!has_missed_one && deletions.is_empty()),
            };
            if listed.confirm(stands) {
                return planned;
            }
        }
        Err(QueryError::new(
            ErrorCode::SnapshotGone,
            "each time the statement was planned, one of its snapshots expired meanwhile",
        ))
    }

    /// Whether a peer may lately have deleted files without having reached this coordinator. `None` if one does not say.
    async fn has_missed_a_deletion(&self, within: Duration) -> Option<bool> {
        // The other half is for the write to the ledger.
        if within < WAIT_BEFORE_DELETING / 2 {
            return Some(false);
        }
        if self.node.being_planned.silences.had_one(within) {
            return Some(true);
        }
        let (members, question) = (self.node.membership.members(), (self.node.id, within + BRIEFLY));
        let ask =
            |peer| tokio::time::timeout(BRIEFLY, self.node.membership.call::<bool>(peer, calls::GAVE_UP_ON, &question));
        let asked = Vec::from_iter(members.iter().filter(|it| it.id != self.node.id).map(|it| ask(it.id)));
        let answers = Vec::from_iter(join_all(asked).await.into_iter().map(|answer| answer.ok().flatten()));
        if answers.contains(&Some(true)) { Some(true) } else { (!answers.contains(&None)).then_some(false) }
    }
}

fn is_affected(acceptance: &Acceptance, deletions: &[Arc<Deletion>]) -> bool {
    let change = acceptance.change.as_ref().filter(|_| !deletions.is_empty());
    let intent = change.and_then(|change| Intent::decode(&change.intent).ok());
    deletions.iter().any(|deletion| deletion.affects(&acceptance.access.snapshots, intent.as_ref()))
}
