//! Accepting a query: plan it, write it to the ledger, and only then tell the scheduler and the client.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use futures::future::OptionFuture;
use holdfast_functions::{CATALOG, Locale, SCHEMA, Zone};
use holdfast_ledger::{Appended, Found, LedgerError, abridge};
use holdfast_net::clock::wall_us;
use holdfast_net::{Sender, User};
use holdfast_planner::{Fleet, ResultKey};
use holdfast_protocol::keys::statement_id;
use holdfast_protocol::{
    Acceptance, Access, Class, ENGINE_VERSION, Entry, ErrorCode, Forecast, Limits, Origin, QueryContext, QueryError,
    QueryId, QueryLog, Record,
};
use holdfast_scheduler::owner::{Refusal, Shape};
use holdfast_shuffle::Page;
use holdfast_sql::statement::guards::Guards;
use holdfast_sql::statement::session::may_write;
use serde::{Deserialize, Serialize};

use super::deferred::LONGEST_DEFERRAL;
use super::forward::Forwarded;
use super::in_doubt::IdSource;
use super::{QueryService, Status, expired, is_own_write, out_of_reach};
use crate::access::VisibleTables;
use crate::limits::within_planning_time;
use crate::live_memory::{Room, Size};
use crate::membership::calls;
use crate::planning::{Seat, crashed};
use crate::reuse::{NewPlan, Source};

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Submission {
    pub sql: String,
    pub class: Option<Class>,
    pub page_rows: Option<u64>,
    pub catalog: Option<String>,
    pub schema: Option<String>,
    pub time_zone: Option<String>,
    /// With `false`, it neither uses the work of other queries nor leaves any for them.
    pub reuse: Option<bool>,
    /// That of a client of Trino's. It matters only to planning, so the ledger does not keep it.
    pub language: Option<String>,
    /// By the names of the session properties.
    #[serde(default)]
    pub limits: BTreeMap<String, String>,
}

/// The ledger keeps these names with the query, and a lookup of a longer one could only fail.
const MAX_NAME_BYTES: usize = 1_024;
/// Every status has them.
const MAX_COLUMN_BYTES: usize = 2 << 20;
pub(super) const SHARE_IS_FULL: &str =
    "your queries fill your share of the ledger (--user-ledger-bytes) until some end and move to the store";

impl Submission {
    /// Its catalog, schema and time zone, in the spelling that is stored.
    pub(super) fn session(&self) -> Result<[String; 3], QueryError> {
        let name = |given: &Option<String>, default: &str| match given.as_deref().unwrap_or(default) {
            name if (1..=MAX_NAME_BYTES).contains(&name.len()) => Ok(name.to_lowercase()),
            _ => {
                let message = format!("the name of a catalog or schema has from 1 to {MAX_NAME_BYTES} bytes");
                Err(QueryError::new(ErrorCode::BadRequest, message))
            }
        };
        let zone = self.time_zone.as_deref().map_or(Ok(Zone::UTC), parse_zone)?;
        Ok([name(&self.catalog, CATALOG)?, name(&self.schema, SCHEMA)?, zone.to_string()])
    }
}

/// The value of the session property `reuse`.
pub fn parse_reuse(value: &str) -> Result<bool, QueryError> {
    value.to_lowercase().parse().map_err(|_| QueryError::new(ErrorCode::BadRequest, "reuse is true or false"))
}

pub fn parse_zone(name: &str) -> Result<Zone, QueryError> {
    let advice = "write a name such as Europe/Paris, or an offset such as +05:30";
    Zone::parse(name)
        .ok_or_else(|| QueryError::new(ErrorCode::BadRequest, format!("there is no time zone '{name:.100}'; {advice}")))
}

#[derive(Debug, Serialize, Deserialize)]
pub struct Submitted {
    /// False if an earlier request got there first.
    pub created: bool,
    pub status: Status,
}

/// A submission with what the front end that received it knew.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Request {
    pub user: User,
    pub origin: Origin,
    pub query: QueryId,
    pub submission: Submission,
    /// Whether the query may be accepted under another id, because no client has been told this one.
    pub may_rename: bool,
}

/// A query that lacks only its place in the ledger.
struct Planned {
    record: Record,
    log: Arc<QueryLog>,
    forecasts: Vec<Forecast>,
    room: Room,
    result_key: Option<ResultKey>,
    new_plan: Option<NewPlan>,
}

impl Request {
    pub(super) fn is_repeat_of(&self, service: &QueryService, log: &QueryLog) -> bool {
        let (accepted, sql) = (&log.acceptance, &self.submission.sql);
        let QueryContext { user, catalog, schema, time_zone, .. } = &*accepted.context;
        *user == self.user.name
            && service.may_read(&self.user, log)
            && self.submission.session().is_ok_and(|session| session.each_ref() == [catalog, schema, time_zone])
            && (accepted.sql == *sql || accepted.sql == abridge(sql))
    }
}

impl QueryService {
    /// Returns once the query is durable. It may be repeated, and after a retryable error it should be.
    pub async fn submit(
        self: &Arc<Self>,
        sender: &Sender,
        query: QueryId,
        submission: Submission,
    ) -> Result<Submitted, QueryError> {
        self.submit_as(sender, query, submission, IdSource::Client).await
    }

    /// Like `submit`, under an id that this node has made up and told to no client. Refusing it costs the ledger nothing.
    /// The query may get another id, which is in its status.
    pub async fn submit_under_own_id(
        self: &Arc<Self>,
        sender: &Sender,
        query: QueryId,
        submission: Submission,
    ) -> Result<Submitted, QueryError> {
        let submitted = self.submit_as(sender, query, submission, IdSource::ThisNode).await?;
        self.note_owner_of_own_id(&submitted.status.id, submitted.status.owner);
        Ok(submitted)
    }

    async fn submit_as(
        self: &Arc<Self>,
        sender: &Sender,
        query: QueryId,
        submission: Submission,
        source: IdSource,
    ) -> Result<Submitted, QueryError> {
        let user = sender.permitted()?;
        if submission.page_rows == Some(0) {
            return Err(QueryError::new(ErrorCode::BadRequest, "page_rows must be at least 1"));
        }
        let started = Instant::now();
        let may_rename = source == IdSource::ThisNode;
        let request = Request { user: user.clone(), origin: sender.origin.clone(), query, submission, may_rename };
        let submitted = match may_write(&request.submission.sql) {
            // A task of its own, so that a client that hangs up leaves no announcement behind.
            true => tokio::spawn(self.clone().submit_write(request)).await.unwrap_or_else(|panic| Err(crashed(&panic))),
            false => self.submit_read(&request, source).await,
        };
        self.metrics.submitted(submitted.as_ref().map(|submitted| submitted.created), started.elapsed());
        submitted
    }

    /// Has a peer accept the query, or else this node.
    pub(super) async fn place(self: &Arc<Self>, request: &Request) -> Result<Submitted, QueryError> {
        match self.forward(request).await {
            Forwarded::Answered(answer) => *answer,
            Forwarded::No => self.submit_here(request.clone()).await,
            Forwarded::InDoubt(later) => {
                self.in_doubt.note(&request.query);
                let refusal = match self.submit_here(request.clone()).await {
                    Err(error) if !error.code.retryable() => error,
                    submitted => return submitted,
                };
                // The peer is bound to find the same.
                if matches!(refusal.code, ErrorCode::IdConflict | ErrorCode::Expired | ErrorCode::SyntaxError) {
                    return Err(refusal);
                }
                match OptionFuture::from(later).await {
                    Some(Forwarded::Answered(answer)) => *answer,
                    Some(Forwarded::No) => Err(refusal),
                    Some(Forwarded::InDoubt(_)) | None => Err(unsettled()),
                }
            }
        }
    }

    pub(super) async fn submit_here(self: &Arc<Self>, request: Request) -> Result<Submitted, QueryError> {
        // A task of its own, so that a client that hangs up cannot stop it between the ledger and the scheduler.
        let service = self.clone();
        tokio::spawn(async move { service.accept_or_find(&request).await }).await.map_err(|panic| crashed(&panic))?
    }

    /// Nearly every id is new, so the ledger is read only when accepting fails. It must be read then: a repeated
    /// request is answered by what became of the first, even if it would be refused now.
    async fn accept_or_find(self: &Arc<Self>, request: &Request) -> Result<Submitted, QueryError> {
        let guard = self.locks.lock(&request.query).await;
        let refusal = match self.logs.cached(&request.query) {
            Some(_) => unsettled(),
            None => match self.accept(request).await {
                Ok(Some(status)) => return Ok(Submitted { created: true, status }),
                Ok(None) => unsettled(),
                Err(error) if error.code == ErrorCode::LedgerUnavailable => return Err(error),
                Err(error) if error.code == ErrorCode::Overloaded => self.overloaded(request, &error.message),
                Err(error) if error.code == ErrorCode::PermissionDenied && self.is_denied_alone(request).await => {
                    let message = "the store or a catalog refuses this coordinator; ask another";
                    QueryError::new(ErrorCode::StoreUnavailable, message)
                }
                Err(refusal) => refusal,
            },
        };
        drop(guard);
        // `submit_read` looks for the id before such a refusal reaches a client.
        if refusal.code == ErrorCode::Overloaded && !may_write(&request.submission.sql) {
            return Err(refusal);
        }
        self.find(request, refusal).await
    }

    /// Whether a denial is of this node, as when it has a stale key, and not of the statement.
    async fn is_denied_alone(&self, request: &Request) -> bool {
        let question = (request, self.access.borrow().digest());
        let asking = self.membership.any_peer(calls::CAN_PLAN, &question);
        let (by_store, suits_peer) = tokio::join!(self.ledger.is_refused_by_store(), asking);
        by_store || suits_peer
    }

    /// For a peer that has been denied it. Access rules other than the peer's would prove nothing.
    pub async fn can_plan(self: &Arc<Self>, request: &Request, rules: u64) -> bool {
        let has_same_rules = || self.access.borrow().digest() == rules;
        has_same_rules() && self.plan(request).await.is_ok() && has_same_rules()
    }

    pub async fn can_write(&self, catalog: &str) -> bool {
        OptionFuture::from(self.catalogs.get(catalog).map(|it| it.can_write())).await.unwrap_or(false)
    }

    /// What has become of the request's id, or the refusal if it is free.
    pub(super) async fn find(&self, request: &Request, refusal: QueryError) -> Result<Submitted, QueryError> {
        let Request { user, query, .. } = request;
        match self.logs.read(query).await? {
            Found::Nothing => Err(refusal),
            Found::Expired { user: submitter } if submitter == user.name => Err(expired(query)),
            Found::Query(reading) if request.is_repeat_of(self, &reading.log) => {
                Ok(Submitted { created: false, status: self.status_of(user, reading).await })
            }
            Found::Query(it) if is_own_write(user, &it.log) && !self.may_read(user, &it.log) => {
                Err(out_of_reach(query))
            }
            _ => Err(QueryError::new(ErrorCode::IdConflict, format!("the id {query} belongs to another query"))),
        }
    }

    /// A 429 promises that the query will not run, so it is given only if no earlier try can still succeed.
    pub(super) fn overloaded(&self, request: &Request, why: &str) -> QueryError {
        if self.in_doubt.contains(&request.query) { unsettled() } else { QueryError::new(ErrorCode::Overloaded, why) }
    }

    /// When a submission that was refused for load is worth sending again.
    pub async fn retry_after(&self, user: &User, class: Class, shape: Shape) -> Option<Duration> {
        let user = user.name.clone();
        match self.driver.inspect(move |it, _| it.refusal(class, &user, shape)).await? {
            Refusal::Backlog { retry_after, .. } => Some(retry_after),
            Refusal::QueueFull => None,
        }
    }

    /// `None` if the id is taken.
    async fn accept(self: &Arc<Self>, request: &Request) -> Result<Option<Status>, QueryError> {
        let query = &request.query;
        // A cancel that finds nothing in the ledger must find this instead, for as long as the acceptance is under way.
        let listed = self.being_planned.list(query, Some(&request.user.name));
        let Planned { record, log, forecasts, room, result_key, .. } = self.plan(request).await?;
        if let Some(change) = &log.acceptance.change {
            self.leftovers.expect(&self.catalogs, query, change).await?;
        }
        let context = log.acceptance.context.clone();
        let source = OptionFuture::from(result_key.map(|key| self.find_source(key, &context))).await;
        listed.check()?;
        if let Some(Source::Kept(_, result)) = &source
            && let Some(record) = self.record_with_result(&log, result).await
        {
            let log = Arc::new(QueryLog::new(query.clone(), &record).expect("the record starts with an acceptance"));
            let is_accepted = self.note_acceptance(&log, self.write_with_result(&log, &record).await).await?;
            return Ok(is_accepted.then(|| Status::new(&request.user, &log, None, None, &self.settings.prices)));
        }
        let (lead, followed) = match source {
            Some(Source::Lead(lead)) => (Some(lead), None),
            other => (None, other),
        };
        let (user, class) = (&request.user.name, context.class);
        if log.acceptance.change.is_none() && followed.is_none() && self.is_worth_deferring(request).await {
            let log = QueryLog { id: statement_id(wall_us(), self.number_for_id()), ..Arc::unwrap_or_clone(log) };
            // The next try at this request is not deferred, so that a slow ledger gets no more than two queries for it.
            let log = self
                .accept_deferred(&request.user, log, record, forecasts, room)
                .await
                .inspect_err(|_| self.in_doubt.note(query))?;
            tracing::info!(query = %log.id, user, ?class, "accepted");
            if let Some(lead) = lead {
                self.lead(lead, log.id.clone());
            }
            return Ok(Some(Status::new(&request.user, &log, None, self.view(&log).await, &self.settings.prices)));
        }
        let appended = self.ledger.append_within(query, 0, &record, &self.quota.share(user)).await;
        if !self.note_acceptance(&log, appended).await? {
            return Ok(None);
        }
        match followed {
            Some(source) => {
                self.driver.accepted_follower(log.clone(), forecasts, room).await;
                self.follow(source, query.clone(), context);
            }
            None => self.driver.accepted(log.clone(), forecasts, room).await,
        }
        if let Some(lead) = lead {
            self.lead(lead, query.clone());
        }
        if listed.check().is_err() {
            return self.cancel(&request.user, query).await.map(Some);
        }
        Ok(Some(Status::new(&request.user, &log, None, self.view_here(query).await, &self.settings.prices)))
    }

    /// Takes note of what became of the write of a query's first record. False if the id is taken.
    async fn note_acceptance(
        &self,
        log: &Arc<QueryLog>,
        appended: Result<(Appended, u64), LedgerError>,
    ) -> Result<bool, QueryError> {
        let (query, QueryContext { user, class, .. }) = (&log.id, &*log.acceptance.context);
        if appended.is_err() {
            self.in_doubt.note(query);
            self.membership.tell_all(calls::DOUBT, query).await;
        }
        match appended? {
            (Appended::Written, bytes) => self.quota.charge(user, query, bytes),
            (Appended::Conflict, _) => return Ok(false),
        }
        tracing::info!(%query, user, ?class, "accepted");
        self.logs.remember(log.clone());
        Ok(true)
    }

    async fn is_worth_deferring(&self, request: &Request) -> bool {
        if !request.may_rename || !self.ledger.accepts_several_records() || self.in_doubt.contains(&request.query) {
            return false;
        }
        let shape = Shape::new(&request.user.name, &request.submission.sql);
        self.driver.inspect(move |it, _| it.is_quicker_than(shape, LONGEST_DEFERRAL)).await
    }

    async fn plan(self: &Arc<Self>, request: &Request) -> Result<Planned, QueryError> {
        // Until then the ledger's clock has not been read.
        self.ledger.pairing()?;
        if self.ledger.is_behind() {
            return Err(QueryError::new(ErrorCode::Overloaded, "the ledger is behind; try again shortly"));
        }
        if !self.quota.has_room(&request.user.name) {
            return Err(QueryError::new(ErrorCode::Overloaded, SHARE_IS_FULL));
        }
        let [catalog, schema, time_zone] = request.submission.session()?;
        let Submission { ref sql, class, page_rows, reuse, .. } = request.submission;
        let class = class.unwrap_or_default();
        let limits = self.rules.borrow().limits(&request.user, &request.submission.limits)?;
        let (user, shape) = (request.user.name.clone(), Shape::new(&request.user.name, sql));
        let fleet = self.driver.admit(class, user, shape).await.map_err(refused)?;
        let context = Arc::new(QueryContext {
            user: request.user.name.clone(),
            class,
            durability: self.settings.durability,
            page_rows: page_rows.map_or(self.settings.page_rows, |rows| rows.try_into().unwrap_or(u32::MAX)),
            accepted_at_us: wall_us(),
            ledger_time_us: self.ledger.clock().now_us(),
            catalog,
            schema,
            time_zone,
            limits,
            // Planning may narrow it.
            reuse_scope: self.settings.reuse_scope(&request.user, &Access::default()).filter(|_| reuse != Some(false)),
        });
        let planning = |seat: Arc<Seat>| {
            let (service, request) = (self.clone(), request.clone());
            async move { service.plan_at(&seat, request, context, fleet).await }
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
        let listed = Arc::new(self.being_planned.list(query, Some(&user.name)));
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
        let tables = VisibleTables::new(self, &user).planned_at(seat).guarded_by(Guards(&limits))?;
        let locale = Locale(language.unwrap_or_default());
        let pinned = holdfast_sql::pin_statement(&sql, &tables, &context, locale).await?;
        let reuse_scope = context.reuse_scope.as_ref().and_then(|_| self.settings.reuse_scope(&user, &pinned.access()));
        let mut context = QueryContext { reuse_scope, ..Arc::unwrap_or_clone(context) };
        let (mut planned, new_plan) = self.reuse_or_plan(&sql, &context, pinned, &tables, fleet).await?;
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
            access: self.granted_to(&user, planned.access),
        };
        let next = planned.first.map_or(Entry::Prepared(Vec::new()), |step| Entry::Planned(step.into()));
        let record = Record { writer: self.id, entries: vec![Entry::Accepted(acceptance.into()), next] };
        let log = Arc::new(QueryLog::new(query, &record).expect("the record starts with an acceptance"));
        let room = self.live_memory.admit(&user.name, Size::of(&log, &planned.forecasts))?;
        Ok(Planned { record, log, forecasts: planned.forecasts, room, result_key: planned.result_key, new_plan })
    }

    /// Whether a write is worth keeping until it is submitted.
    pub async fn check_write(
        self: &Arc<Self>,
        user: &User,
        query: &QueryId,
        submission: &Submission,
    ) -> Result<(), QueryError> {
        if !self.quota.may_announce(&user.name) {
            return Err(QueryError::new(ErrorCode::Overloaded, SHARE_IS_FULL));
        }
        let [catalog, schema, time_zone] = submission.session()?;
        let context = QueryContext { catalog, schema, time_zone, ..QueryContext::default() };
        let check = |_| {
            let (service, user, sql, context) = (self.clone(), user.clone(), submission.sql.clone(), context.clone());
            async move { holdfast_sql::check_write(&sql, &VisibleTables::new(&service, &user), &context) }
        };
        self.within_budget(user, query, submission.class.unwrap_or_default(), submission.sql.len(), check).await
    }

    /// Whether a query passes a limit of its user's own choosing would measure what lies beneath a view.
    fn without_probes(&self, user: &User, context: &QueryContext) -> Result<Arc<QueryContext>, QueryError> {
        let Limits { scan_bytes, cpu_ms, .. } = self.rules.borrow().limits(user, &BTreeMap::new())?;
        Ok(Arc::new(QueryContext {
            limits: Limits { scan_bytes, cpu_ms, ..context.limits.clone() },
            ..context.clone()
        }))
    }
}

/// No client reads the pages that a write's tasks make, so they must not wait for one.
fn without_reader(context: &QueryContext) -> Arc<QueryContext> {
    let limits = Limits { unread_bytes: None, result_bytes: None, ..context.limits.clone() };
    Arc::new(QueryContext { limits, page_rows: QueryContext::default().page_rows, ..context.clone() })
}

fn refused(refusal: Refusal) -> QueryError {
    let message = match refusal {
        Refusal::QueueFull => "too many queries are queued; try again shortly".to_owned(),
        Refusal::Backlog { lane, retry_after } => format!(
            "the fleet has more {} work than it can start within --longest-wait-seconds; try again in {} s",
            lane.name(),
            retry_after.as_secs() + 1
        ),
    };
    QueryError::new(ErrorCode::Overloaded, message)
}

pub(super) fn unsettled() -> QueryError {
    QueryError::new(ErrorCode::LedgerUnavailable, "it is not known whether the query was accepted; send it again")
}
