//! Decides when to look for the outdated metadata files of the tables that have been written.
//!
//! The collector of leftovers names a table whenever it looks at one of its writes, so a restart forgets only the tables
//! whose writes have all expired. Their last outdated files wait for the next write, or for `remove_orphan_files`.
//!
//! A look lists all of a table's versions. So the more it finds, the more writes may pass before the next.

use std::collections::HashMap;
use std::time::Duration;

use holdfast_catalog::Intent;
use parking_lot::Mutex;
use tokio::time::Instant;

use crate::context::NodeContext;
use crate::in_use::LiveQueries;

/// In the time for which a file is kept. By default that is one in ten minutes.
const MOST_LOOKS: u32 = 144;
const LEAST_LOOKS: u32 = 10;
/// After this, a sweep leaves the other tables to the next one.
const LONGEST_SWEEP: Duration = Duration::from_secs(5);

/// By each table's UUID and name.
#[derive(Default)]
pub struct OutdatedMetadata(Mutex<HashMap<String, (NextLook, Intent)>>);

struct NextLook {
    since: Instant,
    /// After so many more writes it comes as soon as it may.
    writes_left: usize,
}

impl NextLook {
    fn after(writes: usize) -> Self {
        Self { since: Instant::now(), writes_left: writes }
    }

    fn due(&self, retention: Duration) -> Instant {
        self.since + retention / if self.writes_left == 0 { MOST_LOOKS } else { LEAST_LOOKS }
    }
}

fn retention(node: &NodeContext) -> Duration {
    Duration::from_secs(node.settings.least_orphan_age_seconds)
}

impl OutdatedMetadata {
    /// A write `is_new` the first time that it is looked at.
    pub fn note(&self, node: &NodeContext, write: &Intent, is_new: bool) {
        let Some((uuid, intent)) = write.metadata_collection(retention(node)) else { return };
        let mut tables = self.0.lock();
        let (look, _) = tables.entry(format!("{uuid} {intent}")).or_insert((NextLook::after(0), intent));
        look.writes_left = look.writes_left.saturating_sub(is_new.into());
    }

    pub async fn sweep(&self, node: &NodeContext) {
        let (began, queries) = (Instant::now(), &LiveQueries::of(node));
        while began.elapsed() < LONGEST_SWEEP
            && let Some((key, intent)) = self.take_due(began, retention(node))
        {
            let Some(catalog) = node.catalogs.get(&intent.catalog) else { continue };
            let outcome = node.commits.memory.run_repeatable(|| catalog.collect_metadata(&intent, queries)).await;
            let again_after = outcome.unwrap_or_else(|error| {
                tracing::warn!(%error, target = %intent, "outdated metadata files are kept");
                error.code.retryable().then_some(0)
            });
            if let Some(writes) = again_after {
                self.0.lock().insert(key, (NextLook::after(writes), intent));
            }
        }
    }

    fn take_due(&self, now: Instant, retention: Duration) -> Option<(String, Intent)> {
        let mut tables = self.0.lock();
        let (due, key) = tables.iter().map(|(key, (look, _))| (look.due(retention), key)).min()?;
        let key = (due < now).then(|| key.clone())?;
        tables.remove(&key).map(|(_, intent)| (key, intent))
    }
}
