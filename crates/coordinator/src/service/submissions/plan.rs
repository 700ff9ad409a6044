//! Making the first record of a query from its submission.

use std::collections::BTreeMap;
use std::sync::Arc;

use futures::future::OptionFuture;
use holdfast_catalog::Fingerprint;
use holdfast_functions::Locale;
use holdfast_net::User;
use holdfast_net::clock::wall_us;
use holdfast_planner::{Fleet, ResultKey};
use holdfast_protocol::{
    Acceptance, Class, ENGINE_VERSION, Entry, ErrorCode, Forecast, Limits, QueryContext, QueryError, QueryId, QueryLog,
    Record,
};
use holdfast_shuffle::Page;
use holdfast_sql::statement::guards::Guards;
use holdfast_sql::statement::session::may_write;
use sha2::{Digest, Sha256};

use super::admission::SHARE_IS_FULL;
use super::{Request, Submission, Submissions};
use crate::access::VisibleTables;
use crate::limits::within_planning_time;
use crate::live_memory::{Room, Size};
use crate::planning::Seat;
use crate::reuse::NewPlan;

/// Every status has them.
const MAX_COLUMN_BYTES: usize = 2 << 20;

/// A query that lacks only its place in the ledger.
pub(super) struct Planned {
    pub record: Record,
    pub log: Arc<QueryLog>,
    pub forecasts: Vec<Forecast>,
    pub room: Room,
    pub result_key: Option<ResultKey>,
    pub new_plan: Option<NewPlan>,
}

impl Submissions {
    pub(super) async fn plan(self: &Arc<Self>, request: &Request) -> Result<Planned, QueryError> {
        let [catalog, schema, time_zone] = request.submission.session()?;
        let Submission { ref sql, class, page_rows, reuse, .. } = request.submission;
        let class = class.unwrap_or_default();
        let limits = self.node.access.limits(&request.user, &request.submission.limits)?;
        let fleet = self.admit(request).await?;
        let context = Arc::new(QueryContext {
            user: request.user.name.clone(),
            class,
            durability: self.node.settings.durability,
            page_rows: page_rows.map_or(self.node.settings.page_rows, |rows| rows.try_into().unwrap_or(u32::MAX)),
            accepted_at_us: wall_us(),
            ledger_time_us: self.node.ledger.clock().now_us(),
            catalog,
            schema,
            time_zone,
            limits,
            // Planning may narrow it.
            reuse_scope: self.node.settings.reuse_scope(&request.user, true).filter(|_| reuse != Some(false)),
            timeline: self.node.ledger.timeline()?,
            disabled_optimizations: request.submission.disabled_optimizations.parse()?,
        });
        let planning = |seat: Arc<Seat>| {
            let (submissions, request) = (self.clone(), request.clone());
            async move { submissions.plan_at(&seat, request, context, fleet).await }
        };
        let planning = self.within_budget(&request.user, &request.query, class, sql.len(), planning);
        let mut planned = within_planning_time(&request.submission.limits, planning).await?;
        if let Some(plan) = planned.new_plan.take() {
            self.plans.keep(plan, Size::of(&planned.log, &planned.forecasts).bytes());
        }
        Ok(planned)
    }

    /// Does some of a submission's planning: on the threads for that, within its memory and deadline, and until a cancel.
    pub async fn within_budget<T: Send + 'static, F: Future<Output = Result<T, QueryError>> + Send + 'static>(
        &self,
        user: &User,
        query: &QueryId,
        class: Class,
        sql_bytes: usize,
        work: impl FnOnce(Arc<Seat>) -> F,
    ) -> Result<T, QueryError> {
        let listed = Arc::new(self.node.being_planned.list(query, Some(&user.name)));
        tokio::select! {
            done = self.planning[class as usize].run(&listed, &user.name, sql_bytes, work) => done,
            error = listed.given_up() => Err(error),
        }
    }

    async fn plan_at(
        &self,
        seat: &Seat,
        Request { user, origin, query, submission: Submission { sql, language, limits, .. }, .. }: Request,
        context: Arc<QueryContext>,
        fleet: Fleet,
    ) -> Result<Planned, QueryError> {
        let tables = VisibleTables::new(&self.queries, &user).planned_at(seat).guarded_by(Guards(&limits))?;
        let fingerprint =
            OptionFuture::from(may_write(&sql).then(|| self.fingerprint(&query, &sql, &context))).await.transpose()?;
        let tables = tables.for_request(fingerprint.as_ref());
        let locale = Locale(language.unwrap_or_default());
        let pinned = holdfast_sql::pin_statement(&sql, &tables, &context, locale).await?;
        let reuse_scope =
            context.reuse_scope.as_ref().and_then(|_| self.node.settings.reuse_scope(&user, pinned.may_share()));
        let mut context = QueryContext { reuse_scope, ..Arc::unwrap_or_clone(context) };
        let (mut planned, new_plan) =
            self.plans.reuse_or_plan(&self.node, &sql, &context, pinned, &tables, fleet).await?;
        if serde_json::to_vec(&planned.columns).map_or(0, |json| json.len()) > MAX_COLUMN_BYTES {
            let message =
                format!("the names and types of the result's columns take over {} MiB", MAX_COLUMN_BYTES >> 20);
            return Err(QueryError::new(ErrorCode::QueryTooComplex, message));
        }
        let no_schema =
            |error| QueryError::new(ErrorCode::NotSupported, format!("the result has no Arrow form: {error}"));
        context.reuse_scope.take_if(|_| !planned.may_reuse);
        let context = Arc::new(context);
        let context = if planned.access.has_barrier { self.without_probes(&user, &context)? } else { context };
        planned.access.groups.extend(planned.reads_groups.then(|| user.group_set_fingerprint()));
        let acceptance = Acceptance {
            sql,
            context: if planned.change.is_some() { without_reader(&context) } else { context },
            change: planned.change,
            engine_version: ENGINE_VERSION,
            columns: planned.columns,
            schema: Page::empty(&planned.schema).map_err(no_schema)?.ipc,
            plan: planned.plan,
            scan_bytes: planned.scan_bytes,
            origin: Some(origin),
            access: self.node.access.granted_to(&user, planned.access),
        };
        let next = planned.first.map_or(Entry::Prepared(Vec::new()), |step| Entry::Planned(step.into()));
        let record = Record { writer: self.node.id, entries: vec![Entry::Accepted(acceptance.into()), next] };
        let log = Arc::new(QueryLog::new(query, &record).expect("the record starts with an acceptance"));
        let room = self.node.live_memory.admit(&user.name, Size::of(&log, &planned.forecasts))?;
        Ok(Planned { record, log, forecasts: planned.forecasts, room, result_key: planned.result_key, new_plan })
    }

    /// Tables keep it, so the way that it is made must never change. The pairing is the same in a restored ledger.
    async fn fingerprint(&self, query: &QueryId, sql: &str, context: &QueryContext) -> Result<Fingerprint, QueryError> {
        let QueryContext { user, catalog, schema, time_zone, .. } = context;
        let mut digest = Sha256::new();
        for part in [self.node.ledger.pairing()?, query.as_str(), user, catalog, schema, time_zone, sql] {
            digest.update(Sha256::digest(part));
        }
        // The setting may have been raised since the id was freed.
        let forgotten_by_us = self.node.ledger.forgotten_by_us().await?;
        Ok(Fingerprint {
            digest: hex::encode(&digest.finalize()[..16]),
            accepted_us: context.ledger_time_us,
            free_before_us: self
                .node
                .ledger
                .clock()
                .us_before(self.node.settings.id_lifetime())
                .max(forgotten_by_us + 1),
        })
    }

    /// Whether a write is worth keeping until it is submitted.
    pub async fn check_write(
        self: &Arc<Self>,
        user: &User,
        query: &QueryId,
        submission: &Submission,
    ) -> Result<(), QueryError> {
        if !self.node.quota.may_announce(&user.name) {
            return Err(QueryError::new(ErrorCode::Overloaded, SHARE_IS_FULL));
        }
        let [catalog, schema, time_zone] = submission.session()?;
        let context = QueryContext { catalog, schema, time_zone, ..QueryContext::default() };
        let check = |_| {
            let (submissions, user, sql, context) =
                (self.clone(), user.clone(), submission.sql.clone(), context.clone());
            async move { holdfast_sql::check_write(&sql, &VisibleTables::new(&submissions.queries, &user), &context) }
        };
        self.within_budget(user, query, submission.class.unwrap_or_default(), submission.sql.len(), check).await
    }

    /// Whether a query passes a limit of its user's own choosing would measure what lies beneath a view.
    fn without_probes(&self, user: &User, context: &QueryContext) -> Result<Arc<QueryContext>, QueryError> {
        let Limits { scan_bytes, cpu_ms, memory_bytes, worker_memory_bytes, .. } =
            self.node.access.limits(user, &BTreeMap::new())?;
        Ok(Arc::new(QueryContext {
            limits: Limits { scan_bytes, cpu_ms, memory_bytes, worker_memory_bytes, ..context.limits.clone() },
            ..context.clone()
        }))
    }
}

/// No client reads the pages that a write's tasks make, so they must not wait for one.
fn without_reader(context: &QueryContext) -> Arc<QueryContext> {
    let limits = Limits { unread_bytes: None, result_bytes: None, ..context.limits.clone() };
    Arc::new(QueryContext { limits, page_rows: QueryContext::default().page_rows, ..context.clone() })
}
