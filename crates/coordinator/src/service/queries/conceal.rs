//! What is kept from the reader of a view that leaves out rows which that reader may not see.
//!
//! The reader's conditions prune the files beneath the view. So how much was scanned, in how many tasks and at what
//! price says whether a hidden row meets them. And an error from beneath it may quote one.

use std::sync::Arc;

use holdfast_net::User;
use holdfast_protocol::{Ending, Outcome, QueryLog, QueryStats};

use super::list::{Node, NodeDetails};

pub fn applies(user: &User, log: &QueryLog) -> bool {
    log.acceptance.access.has_barrier && !user.admin
}

pub fn stats(all: QueryStats) -> QueryStats {
    QueryStats { takeovers: all.takeovers, ..QueryStats::default() }
}

pub fn node(mut node: Node) -> Node {
    if let NodeDetails::Worker(worker) = &mut node.details {
        (worker.attempts, worker.unsaved_bytes, worker.saved_bytes, worker.set_aside) = (0, 0, 0, None);
    }
    node
}

/// As the user may see it. For an admin, that is with the details of its error.
pub fn log(user: &User, mut log: Arc<QueryLog>) -> Arc<QueryLog> {
    if user.admin
        && log.ending.as_ref().is_some_and(|ending| ending.details.is_some())
        && let Some(Ending { outcome: Outcome::Failed(error), details, .. }) = &mut Arc::make_mut(&mut log).ending
    {
        error.message = details.take().unwrap_or_default();
    }
    if !applies(user, &log) {
        return log;
    }
    let mut log = Arc::unwrap_or_clone(log);
    log.stats = stats(log.stats);
    log.ending = log.ending.map(|ending| {
        // An earlier version logged it whole.
        let outcome = match ending.outcome {
            Outcome::Failed(error) => Outcome::Failed(error.concealed()),
            other => other,
        };
        Ending { outcome, stats: stats(ending.stats), ..ending }
    });
    Arc::new(log)
}
