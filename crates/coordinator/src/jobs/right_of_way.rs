//! Keeps an automatic compaction and its rivals, such as a `MERGE`, from failing each other.
//!
//! A rival fails if a compaction rewrites a file between its pin and its commit. That is ruled out without a lock, since each
//! side first shows itself and then looks for the other:
//!
//! | | shows itself | then looks for | and if it finds one |
//! |---|---|---|---|
//! | A compaction, at its commit | as prepared, in the ledger | live rivals, once the submissions under way are accepted or vetoed | gives up the partitions that they may have read |
//! | A rival, once it is planned | as a submission that is being accepted | a prepared compaction, and then one that has committed since its pin | is planned again after that |
//!
//! So a user's statement always wins, and a steady stream of them would let no compaction through. A compaction therefore has
//! the right of way for its first seconds: new rivals wait for it, while it waits for the running ones before it pins.

use std::time::{Duration, Instant};

use holdfast_catalog::Intent;
use holdfast_protocol::{Acceptance, QueryError, QueryId};

use super::{id_prefix, since, under_way};
use crate::context::NodeContext;
use crate::in_use::LiveQueries;

/// The kind of job that has rivals.
pub(super) const COMPACTION: &str = "optimize";
/// From a compaction's announcement, and again from its acceptance.
const RIGHT_OF_WAY: Duration = Duration::from_secs(3);
/// A commit that takes longer is held up by its catalog, and a rival's would be too.
const LONGEST_WAIT_FOR_COMMIT: Duration = Duration::from_secs(120);
/// A compaction waits only a few seconds for a submission, and then vetoes it. One that has been held up for this long since its
/// look, by the storage or by a freeze, looks again, since a veto does not last.
pub const LOOK_LASTS: Duration = Duration::from_secs(1);
const POLL_INTERVAL: Duration = Duration::from_millis(40);

/// What a planned statement must wait for, before it is planned again.
pub enum Obstacle {
    /// The compactions whose ids begin so.
    Compaction(String),
    Rivals(Vec<QueryId>),
    /// The other side has committed already.
    StalePin,
}

/// For a submission that was first planned at `began`. It must be listed as being accepted, and be so until it is.
pub async fn obstacle(
    node: &NodeContext,
    planned: &Acceptance,
    began: Instant,
) -> Result<Option<Obstacle>, QueryError> {
    let Some(change) = planned.change.as_ref().filter(|it| it.has_rows) else { return Ok(None) };
    let intent = Intent::decode(&change.intent)?;
    let (Some(uuid), Some(catalog)) = (intent.tended_uuid(), node.catalogs.get(&intent.catalog)) else {
        return Ok(None);
    };
    if intent.is_rival_of_compaction() && began.elapsed() < LONGEST_WAIT_FOR_COMMIT {
        let prefix = id_prefix(uuid) + COMPACTION;
        if goes_first(node, &prefix).await? {
            return Ok(Some(Obstacle::Compaction(prefix)));
        }
    } else if intent.is_automatic_compaction() && began.elapsed() < RIGHT_OF_WAY {
        let rivals = LiveQueries::of(node).rivals_of(&intent).await?;
        if !rivals.is_empty() {
            return Ok(Some(Obstacle::Rivals(rivals)));
        }
    } else {
        return Ok(None);
    }
    let is_overtaken = node.commits.memory.run_repeatable(|| catalog.is_overtaken(&intent)).await?;
    Ok(is_overtaken.then_some(Obstacle::StalePin))
}

impl Obstacle {
    /// The submission must not be listed meanwhile, or the compaction's commit would wait for it.
    pub async fn passed(self, node: &NodeContext, began: Instant) -> Result<(), QueryError> {
        match self {
            Self::Compaction(prefix) => {
                while began.elapsed() < LONGEST_WAIT_FOR_COMMIT && goes_first(node, &prefix).await? {
                    tokio::time::sleep(POLL_INTERVAL).await;
                }
            }
            Self::Rivals(rivals) => {
                for rival in rivals {
                    while began.elapsed() < RIGHT_OF_WAY && !under_way(node, rival.as_str()).await?.1.is_empty() {
                        tokio::time::sleep(POLL_INTERVAL).await;
                    }
                }
            }
            Self::StalePin => tokio::time::sleep(POLL_INTERVAL).await,
        }
        Ok(())
    }
}

async fn goes_first(node: &NodeContext, prefix: &str) -> Result<bool, QueryError> {
    let (announced_for, running) = under_way(node, prefix).await?;
    let mut ages = running.iter().map(|log| since(node, log.acceptance.context.ledger_time_us)).chain(announced_for);
    Ok(running.iter().any(|log| log.is_committing()) || ages.any(|age| age < RIGHT_OF_WAY))
}
