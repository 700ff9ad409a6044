//! The path from text to plan: parse, pin, bind, optimize.

use std::sync::LazyLock;

use chrono::DateTime;
use datafusion::common::Result;
use datafusion::execution::SessionState;
use datafusion::execution::context::ExecutionProps;
use datafusion::logical_expr::LogicalPlan;
use datafusion::sql::planner::{NullOrdering, ParserOptions, SqlToRel};
use datafusion::sql::sqlparser::ast::{Query, Statement, TableFactor};
use holdfast_protocol::{ErrorCode, QueryContext, QueryError};
use tokio::runtime::{Builder, Runtime};

use crate::diagnose::diagnose;
use crate::optimize::optimize;
use crate::parse::{Mode, Request, parse, select_all};
use crate::repair::{fit_for_wire, plain_joins_and_groups, refuse_using, tell_namesakes_apart, write_out_using};
use crate::scope::Scope;
use crate::{Tables, limits, metadata, names, session};

pub struct Analyzed {
    /// Already optimized. Under `EXPLAIN`, the plan of the query that is explained.
    pub plan: LogicalPlan,
    /// The subplans that it materializes, each after those that it reads.
    pub shared: Vec<crate::plan::SharedPlan>,
    /// The shared session, with this query's `now()`.
    pub state: SessionState,
    pub mode: Mode,
}

/// Plans one read-only statement, against the snapshots that its tables have at this moment.
pub async fn analyze(sql: &str, tables: &dyn Tables, context: &QueryContext) -> Result<Analyzed, QueryError> {
    let (text, user) = (sql.to_owned(), context.user.clone());
    let request = on_planning_thread(move || parse(&text, &user).map_err(|error| diagnose(&error, &text))).await?;
    let scope = Scope::pin(sql, &request.relations, tables, state_at(context.accepted_at_us)).await?;
    let text = sql.to_owned();
    on_planning_thread(move || plan(request, scope).map_err(|error| diagnose(&error, &text))).await
}

fn state_at(now_us: i64) -> SessionState {
    let mut state = session().clone();
    let mut props = ExecutionProps::new();
    props.query_execution_start_time = DateTime::from_timestamp_micros(now_us);
    props.config_options = Some(state.config_options().clone());
    *state.execution_props_mut() = props;
    state
}

fn plan(request: Request, scope: Scope) -> Result<Analyzed> {
    let mut plan = bind(request.query, &scope)?;
    limits::check_plan(&plan)?;
    if request.describe {
        plan = metadata::describe(session().optimize(&plan)?.schema().as_arrow())?;
    }
    let state = scope.into_state();
    let plan = fit_for_wire(plain_joins_and_groups(optimize(plan, &state)?)?)?;
    Ok(Analyzed { plan, shared: Vec::new(), state, mode: request.mode })
}

fn bind(mut query: Box<Query>, scope: &Scope) -> Result<LogicalPlan> {
    names::match_capitals(&mut query, scope.column_names());
    write_out_using(&mut query, &|table| columns_of(table, scope))?;
    tell_namesakes_apart(&mut query);
    let plan = to_plan(Statement::Query(query), scope)?;
    refuse_using(&plan)?;
    Ok(plan)
}

/// `None` if the table cannot be planned by itself.
fn columns_of(table: &TableFactor, scope: &Scope) -> Option<Vec<String>> {
    let plan = to_plan(select_all(table).ok()?, scope).ok()?;
    Some(plan.schema().fields().iter().map(|field| field.name().clone()).collect())
}

fn to_plan(statement: Statement, scope: &Scope) -> Result<LogicalPlan> {
    let options = ParserOptions::new()
        .with_parse_float_as_decimal(true)
        .with_collect_spans(true)
        .with_default_null_ordering(NullOrdering::NullsLast);
    SqlToRel::new_with_options(scope, options).sql_statement_to_plan(statement)
}

/// Planning is recursive and bound by the CPU, so it has threads of its own. Their stacks, which cost only address
/// space until used, fit the deepest tree that `limits` lets the parser build.
async fn on_planning_thread<T: Send + 'static>(
    work: impl FnOnce() -> Result<T, QueryError> + Send + 'static,
) -> Result<T, QueryError> {
    const STACK_BYTES: usize = 256 << 20;
    const MAX_THREADS: usize = 32;
    static THREADS: LazyLock<Runtime> = LazyLock::new(|| {
        let mut builder = Builder::new_current_thread();
        builder.thread_name("sql").thread_stack_size(STACK_BYTES).max_blocking_threads(MAX_THREADS);
        builder.build().expect("a runtime without drivers needs no resources")
    });
    let outcome = THREADS.spawn_blocking(work).await;
    outcome.map_err(|error| QueryError::new(ErrorCode::Internal, format!("planning failed: {error}")))?
}
