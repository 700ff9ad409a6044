//! What is kept from the reader of a view that leaves out rows which that reader may not see.
//!
//! The reader's conditions prune the files beneath the view. So how much was scanned, in how many tasks and at what
//! price says whether a hidden row meets them. And an error from beneath it may quote one.

use std::sync::Arc;

use holdfast_net::User;
use holdfast_protocol::{Ending, Outcome, QueryLog, QueryStats};

pub fn applies(user: &User, log: &QueryLog) -> bool {
    log.acceptance.access.has_barrier && !user.admin
}

pub fn stats(all: QueryStats) -> QueryStats {
    QueryStats { takeovers: all.takeovers, ..QueryStats::default() }
}

pub fn log(user: &User, log: Arc<QueryLog>) -> Arc<QueryLog> {
    if !applies(user, &log) {
        return log;
    }
    let mut log = Arc::unwrap_or_clone(log);
    log.stats = stats(log.stats);
    log.ending = log.ending.map(|ending| {
        let outcome = match ending.outcome {
            Outcome::Failed(error) => Outcome::Failed(error.concealed()),
            other => other,
        };
        Ending { outcome, stats: stats(ending.stats), ..ending }
    });
    Arc::new(log)
}
