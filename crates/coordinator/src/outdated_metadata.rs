//! Decides when to look for the outdated metadata files of the tables that have been written.
//!
//! The collector of leftovers names a table whenever it looks at one of its writes, so a restart forgets only the tables
//! whose writes have all expired. Their last outdated files wait for the next write, or for `remove_orphan_files`.

use std::collections::HashMap;
use std::time::Duration;

use holdfast_catalog::Intent;
use parking_lot::Mutex;
use tokio::time::Instant;

use crate::in_use::LiveQueries;
use crate::service::QueryService;

/// In the time for which a file is kept. By default that is one in ten minutes.
const LOOKS: u32 = 144;
/// After this, a sweep leaves the other tables to the next one.
const LONGEST_SWEEP: Duration = Duration::from_secs(5);

/// When each table is due, by its UUID and its name.
#[derive(Default)]
pub struct OutdatedMetadata(Mutex<HashMap<String, (Instant, Intent)>>);

fn retention(service: &QueryService) -> Duration {
    Duration::from_secs(service.settings.least_orphan_age_seconds)
}

impl OutdatedMetadata {
    pub fn note(&self, service: &QueryService, write: &Intent) {
        let Some((uuid, intent)) = write.metadata_collection(retention(service)) else { return };
        let mut tables = self.0.lock();
        let key = format!("{uuid} {intent}");
        tables.entry(key).or_insert((Instant::now() + retention(service) / LOOKS, intent));
    }

    pub async fn sweep(&self, service: &QueryService) {
        let (began, queries) = (Instant::now(), &LiveQueries::of(service));
        while began.elapsed() < LONGEST_SWEEP
            && let Some((key, intent)) = self.take_due(began)
        {
            let Some(catalog) = service.catalogs.get(&intent.catalog) else { continue };
            let outcome = service.commits.memory.run_repeatable(|| catalog.collect_metadata(&intent, queries)).await;
            let has_more = outcome.unwrap_or_else(|error| {
                tracing::warn!(%error, target = %intent, "outdated metadata files are kept");
                error.code.retryable()
            });
            if has_more {
                self.0.lock().insert(key, (Instant::now() + retention(service) / LOOKS, intent));
            }
        }
    }

    fn take_due(&self, now: Instant) -> Option<(String, Intent)> {
        let mut tables = self.0.lock();
        let (key, _) = tables.iter().filter(|(_, (due, _))| *due < now).min_by_key(|(_, (due, _))| *due)?;
        let key = key.clone();
        tables.remove(&key).map(|(_, intent)| (key, intent))
    }
}
