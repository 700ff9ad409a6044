//! The storage credentials that come with a table, kept for the workers that are about to ask for them.

use std::sync::Arc;
use std::time::{Duration, Instant, SystemTime};

use holdfast_store::{Address, Properties};
use holdfast_tables::vended::Vended;
use moka::sync::Cache;
use serde::Deserialize;

const REMEMBERED_GRANTS: u64 = 10_000;
/// For credentials that do not say. If they end sooner, the store's refusal has them renewed.
const USUAL_LIFE: Duration = Duration::from_secs(600);
/// So that a wrong clock here neither has them asked for in a loop, nor kept for ever.
const SHORTEST_LIFE: Duration = Duration::from_secs(2);
const LONGEST_LIFE: Duration = Duration::from_secs(12 * 3600);

/// The part of a loaded table that says how to reach its files.
#[derive(Default)]
pub struct Access {
    pub config: Option<Properties>,
    pub storage_credentials: Option<Vec<StorageCredential>>,
}

#[derive(Deserialize)]
pub struct StorageCredential {
    prefix: String,
    config: Properties,
}

pub struct Received {
    vended: Vended,
    at: Instant,
}

impl Received {
    /// Whoever gets them renews them at half of the life that is left, and must then get newer ones.
    pub fn is_fresh(&self) -> bool {
        self.at.elapsed() < self.vended.life / 3
    }

    /// `None` once they have expired.
    pub fn remaining(&self) -> Option<Vended> {
        Some(Vended { life: self.vended.life.checked_sub(self.at.elapsed())?, ..self.vended.clone() })
    }
}

pub struct Vending(Cache<Arc<str>, Arc<Received>>);

impl Vending {
    pub fn new() -> Self {
        Self(Cache::new(REMEMBERED_GRANTS))
    }

    pub fn latest(&self, grant: &str) -> Option<Arc<Received>> {
        self.0.get(grant)
    }

    pub fn note(&self, grant: Arc<str>, access: Access) -> Vended {
        let common = access.config.unwrap_or_default();
        let own = access.storage_credentials.into_iter().flatten().map(|StorageCredential { prefix, config }| {
            (spelled_as_ours(prefix), Properties(common.0.clone().into_iter().chain(config.0).collect()))
        });
        let by_prefix: Vec<_> = std::iter::once((String::new(), common.clone())).chain(own).collect();
        let life = by_prefix.iter().filter_map(|(_, properties)| life(properties)).min().unwrap_or(USUAL_LIFE);
        let vended = Vended { by_prefix, life: life.clamp(SHORTEST_LIFE, LONGEST_LIFE) };
        self.0.insert(grant, Arc::new(Received { vended: vended.clone(), at: Instant::now() }));
        vended
    }
}

/// A prefix may also be a bare scheme, such as `s3`.
fn spelled_as_ours(prefix: String) -> String {
    match Address::parse(&prefix) {
        Ok(address) if prefix.contains("://") => address.to_string(),
        _ => prefix,
    }
}

/// Each cloud has its own name for the time: `s3.session-token-expires-at-ms`, `gcs.oauth2.token-expires-at` and so on.
fn life(properties: &Properties) -> Option<Duration> {
    let times = properties.0.iter().filter(|(name, _)| name.contains("expires-at") || *name == "expiration-time");
    let end = SystemTime::UNIX_EPOCH
        .checked_add(Duration::from_millis(times.filter_map(|(_, ms)| ms.parse().ok()).min()?))?;
    Some(end.duration_since(SystemTime::now()).unwrap_or_default())
}
