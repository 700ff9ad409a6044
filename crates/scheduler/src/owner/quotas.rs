//! How much of its CPU quota each user and group has used, on all coordinators together.
//!
//! As in Trino's resource groups, usage is a leaky bucket: attempts fill it, and it drains by the limit in each period.
//! While it is full, new queries wait and those that have started run on. Each coordinator keeps every bucket, and
//! tells its peers what it has charged. A new one begins with their levels, so usage outlasts any but the last of them.

use std::collections::BTreeMap;
use std::time::Duration;

use holdfast_protocol::{CpuQuota, NodeId, QueryContext};
use serde::{Deserialize, Serialize};

use crate::Time;

/// An empty bucket is kept for this long, so that every peer has heard of its last charge.
const KEPT_EMPTY_FOR: Duration = Duration::from_secs(60);

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Bucket {
    used_us: u64,
    /// By this coordinator, since it made the bucket.
    charged_us: u64,
    /// When the newest query that has named the quota was accepted, and its limit and period in milliseconds.
    newest: (i64, u64, u64),
}

#[derive(Debug, Default)]
pub(super) struct Quotas {
    /// By account, with when it was last in use.
    buckets: BTreeMap<String, (Bucket, Time)>,
    /// What each peer had charged to each account when it was last heard.
    heard: BTreeMap<NodeId, BTreeMap<String, u64>>,
}

impl Quotas {
    /// A query's quotas replace those of older ones, so a changed limit also holds for the queries that wait.
    pub fn charge(&mut self, now: Time, context: &QueryContext, cpu_us: u64) {
        for CpuQuota { account, cpu_ms, period_ms } in &context.limits.cpu_quotas {
            let (bucket, in_use) = self.buckets.entry(account.clone()).or_default();
            bucket.newest = bucket.newest.max((context.ledger_time_us, *cpu_ms, *period_ms));
            (bucket.used_us, bucket.charged_us, *in_use) = (bucket.used_us + cpu_us, bucket.charged_us + cpu_us, now);
        }
    }

    /// Whether one of the query's quotas is used up.
    pub fn is_exhausted(&self, context: &QueryContext) -> bool {
        let mut buckets = context.limits.cpu_quotas.iter().filter_map(|quota| self.buckets.get(&quota.account));
        buckets.any(|(bucket, _)| bucket.used_us / 1000 >= bucket.newest.1)
    }

    pub fn drain(&mut self, now: Time, passed: Duration) {
        self.buckets.retain(|_, (bucket, in_use)| {
            let (_, cpu_ms, period_ms) = bucket.newest;
            let regained_us = passed.as_micros() * u128::from(cpu_ms) / u128::from(period_ms.max(1));
            *in_use = if bucket.used_us > 0 { now } else { *in_use };
            bucket.used_us = bucket.used_us.saturating_sub(regained_us.try_into().unwrap_or(u64::MAX));
            now - *in_use < KEPT_EMPTY_FOR
        });
    }

    /// For this coordinator's heartbeat.
    pub fn summary(&self) -> BTreeMap<String, Bucket> {
        self.buckets.iter().map(|(account, (bucket, _))| (account.clone(), *bucket)).collect()
    }

    /// Takes in the latest summaries of all peers.
    pub fn merge<'a>(&mut self, now: Time, peers: impl Iterator<Item = (NodeId, &'a BTreeMap<String, Bucket>)>) {
        let heard = std::mem::take(&mut self.heard);
        // A peer that is heard for the first time has its past charges in its level, and so may those heard before it.
        let (known, new): (Vec<_>, Vec<_>) = peers.partition(|(peer, _)| heard.contains_key(peer));
        for (peer, buckets) in known.into_iter().chain(new) {
            for (account, theirs) in buckets {
                let before = heard.get(&peer).map(|it| it.get(account).copied().unwrap_or(0));
                let since = |before| theirs.charged_us.checked_sub(before).unwrap_or(theirs.charged_us);
                let used_us = self.buckets.get(account).map_or(0, |(bucket, _)| bucket.used_us);
                let used_us = before.map_or(used_us.max(theirs.used_us), |before| used_us + since(before));
                if used_us > 0 {
                    let (bucket, in_use) = self.buckets.entry(account.clone()).or_default();
                    (bucket.used_us, bucket.newest, *in_use) = (used_us, bucket.newest.max(theirs.newest), now);
                }
            }
            self.heard.insert(peer, buckets.iter().map(|(account, it)| (account.clone(), it.charged_us)).collect());
        }
    }
}

#[cfg(test)]
mod tests {
    use holdfast_protocol::{Limits, Role};

    use super::*;

    const NOW: Time = Time::from_micros(0);
    const SECOND_US: u64 = 1_000_000;

    fn query(ledger_time_us: i64, cpu_s: u64) -> QueryContext {
        let cpu_quotas = vec![CpuQuota { account: "group a".into(), cpu_ms: cpu_s * 1000, period_ms: 100_000 }];
        QueryContext { ledger_time_us, limits: Limits { cpu_quotas, ..Limits::default() }, ..QueryContext::default() }
    }

    fn hear(listener: &mut Quotas, peers: &[&Quotas]) {
        let summaries = Vec::from_iter(peers.iter().map(|peer| peer.summary()));
        listener.merge(NOW, (0..).map(|number| NodeId::new(Role::Coordinator, number)).zip(&summaries));
    }

    #[test]
    fn usage_drains_by_the_limit_in_each_period_and_the_newest_limit_holds() {
        let mut quotas = Quotas::default();
        quotas.charge(NOW, &query(1, 10), 15 * SECOND_US);
        quotas.drain(NOW, Duration::from_secs(49));
        assert!(quotas.is_exhausted(&query(1, 10)) && !quotas.is_exhausted(&QueryContext::default()));
        quotas.drain(NOW, Duration::from_secs(2));
        assert!(!quotas.is_exhausted(&query(1, 10)));
        quotas.charge(NOW, &query(1, 10), SECOND_US);
        quotas.charge(NOW, &query(2, 20), 0);
        assert!(!quotas.is_exhausted(&query(1, 10)));
    }

    #[test]
    fn each_charge_counts_once_on_every_coordinator_and_outlasts_the_one_that_made_it() {
        let (mut a, mut b, mut newcomer) = (Quotas::default(), Quotas::default(), Quotas::default());
        for seconds in [0, 3, 0, 1, 0] {
            a.charge(NOW, &query(1, 10), seconds * SECOND_US);
            b.charge(NOW, &query(1, 10), 2 * seconds * SECOND_US);
            hear(&mut a, &[&b]);
            hear(&mut b, &[&a]);
        }
        hear(&mut newcomer, &[&a, &b]);
        hear(&mut newcomer, &[]);
        assert_eq!([a, b, newcomer].map(|it| it.summary()["group a"].used_us), [12 * SECOND_US; 3]);
    }
}
