//! Plans that are kept for later queries with the same text, session, rights and snapshots.

use std::sync::Arc;
use std::time::Duration;

use holdfast_catalog::SnapshotIdentity;
use holdfast_partials::Demand;
use holdfast_planner::{Fleet, Planned, plan_pinned};
use holdfast_protocol::{Limits, QueryContext, QueryError, ReuseKey};
use holdfast_sql::{Pinned, PlanKey, Tables};
use moka::policy::EvictionPolicy;
use moka::sync::Cache;

use super::Reuse;
use crate::context::NodeContext;

/// Each commit makes the plans of its table useless, and nothing else says so.
const FORGET_AFTER: Duration = Duration::from_mins(10);

pub struct Plans {
    kept: Cache<ReuseKey, (Arc<NewPlan>, u32)>,
    demand: Demand,
}

/// A plan that is worth keeping. Planning can be interrupted anywhere, so it is put in the cache only afterwards.
pub struct NewPlan {
    key: ReuseKey,
    planned: Planned,
    _snapshots: Vec<SnapshotIdentity>,
}

impl Plans {
    pub fn new(capacity_bytes: u64) -> Self {
        let cache = Cache::builder().max_capacity(capacity_bytes).eviction_policy(EvictionPolicy::lru());
        Self {
            kept: cache.weigher(|_, (_, bytes)| *bytes).time_to_idle(FORGET_AFTER).build(),
            demand: Demand::default(),
        }
    }

    pub fn keep(&self, plan: NewPlan, bytes: usize) {
        // The cache frees what it turns away only some time later, so it is not shown a large plan at all.
        let most_bytes = self.kept.policy().max_capacity().unwrap_or(0) / 16;
        if let Some(bytes) = u32::try_from(bytes).ok().filter(|bytes| u64::from(*bytes) <= most_bytes) {
            self.kept.insert(plan.key, (Arc::new(plan), bytes));
        }
    }

    /// The plan of `sql`, which has been pinned in this context.
    pub async fn reuse_or_plan(
        &self,
        node: &NodeContext,
        sql: &str,
        context: &QueryContext,
        pinned: Pinned,
        tables: &dyn Tables,
        fleet: Fleet,
    ) -> Result<(Planned, Option<NewPlan>), QueryError> {
        // Others' rows must not make a query pass its limits. They count even where they are reused.
        let Limits { scan_bytes, cpu_ms, memory_bytes, worker_memory_bytes, .. } = context.limits;
        let is_limited = [scan_bytes, cpu_ms, memory_bytes, worker_memory_bytes].iter().any(Option::is_some);
        let is_shared = node.settings.reuse == Reuse::Shared && pinned.may_share();
        let demand = Some(&self.demand).filter(|_| !is_limited && (is_shared || !pinned.access().has_barrier));
        let finish = |PlanKey { parts, snapshots }| {
            let parts = parts.part("disabled-optimizations", context.disabled_optimizations);
            (parts.part("scope", (&context.reuse_scope, demand.is_some())).part("fleet", fleet).build(), snapshots)
        };
        let key = pinned.plan_key(sql).map(finish);
        if let Some((kept, _)) = key.as_ref().and_then(|(key, _)| self.kept.get(key)) {
            node.metrics.plan_reused();
            return Ok((kept.planned.clone(), None));
        }
        let planned =
            plan_pinned(pinned, tables, context, &node.settings.planner, fleet, &*node.partials, demand).await?;
        // An `EXPLAIN ANALYZE` has no result key. It is planned anew, for the partial aggregates that there are now.
        let key = key.filter(|_| planned.result_key.is_some() && !planned.reads_clock);
        let new = key.map(|(key, _snapshots)| NewPlan { key, planned: planned.clone(), _snapshots });
        Ok((planned, new))
    }
}
