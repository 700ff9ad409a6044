//! The path from text to plan: parse, pin, bind, optimize.

use datafusion::logical_expr::LogicalPlan;
use holdfast_functions::{Context, Zone};
use holdfast_protocol::{Column, ErrorCode, QueryContext, QueryError};

use crate::bind::{Bound, PinnedTables, bind, mentions};
use crate::optimize::{Capacity, avoid_cliffs, guard_risky_conditions, optimize};
use crate::pin::pin;
use crate::plan::{Plans, SharedPlan};
use crate::statement::{self, Mode, Request};
use crate::syntax::SqlError;
use crate::threads::on_planning_thread;
use crate::{Tables, limits, metadata};

pub struct Analyzed {
    /// Already optimized. Under `EXPLAIN`, the plan of the query that is explained.
    pub plan: LogicalPlan,
    /// The subplans that it materializes, each after those that it reads.
    pub shared: Vec<SharedPlan>,
    /// What SQL calls the plan's columns and their types, which Arrow's names and types do not say.
    pub columns: Vec<Column>,
    pub mode: Mode,
}

/// Plans one read-only statement, against the snapshots that its tables have at this moment.
pub async fn analyze(
    sql: &str,
    tables: &dyn Tables,
    query: &QueryContext,
    capacity: Capacity,
) -> Result<Analyzed, QueryError> {
    let (sql, context) = (sql.to_owned(), context_of(query)?);
    let (request, names, context) = on_planning_thread(move || {
        let request = statement::resolve(&sql, &context)?;
        let names = mentions(&request.query, &context).map_err(|error| error.render(&request.sql))?;
        Ok((request, names, context))
    })
    .await?;
    if let Some([catalog, schema]) = &request.schema {
        metadata::check_schema(catalog, schema, tables).await?;
    }
    let pinned = pin(names, tables, &context, &request.sql).await;
    // Even dropping the tree is recursive, so it goes back to a planning thread whatever became of the tables.
    on_planning_thread(move || plan(&request, &pinned?, &context, capacity)).await
}

fn context_of(query: &QueryContext) -> Result<Context, QueryError> {
    let unknown = || QueryError::new(ErrorCode::BadRequest, format!("there is no time zone '{}'", query.time_zone));
    Ok(Context {
        zone: Zone::parse(&query.time_zone).ok_or_else(unknown)?,
        now_us: query.accepted_at_us,
        user: query.user.clone(),
        catalog: query.catalog.to_lowercase(),
        schema: query.schema.to_lowercase(),
    })
}

fn plan(
    request: &Request,
    tables: &PinnedTables,
    context: &Context,
    capacity: Capacity,
) -> Result<Analyzed, QueryError> {
    let render = |error: SqlError| error.render(&request.sql);
    let bound = bind(&request.query, tables, context).map_err(render)?;
    match &request.description {
        Some(description) => {
            let answer = statement::resolve(&description.query(&bound.columns), context)?;
            plan(&Request { mode: request.mode, ..answer }, tables, context, capacity)
        }
        None => optimized(bound, request.mode, capacity).map_err(render),
    }
}

fn optimized(Bound { plans, columns }: Bound, mode: Mode, capacity: Capacity) -> Result<Analyzed, SqlError> {
    plans.iter().try_for_each(limits::check_plan)?;
    let plans = plans.optimize(optimize)?.rewrite(|plan, materializer| avoid_cliffs(plan, materializer, capacity))?;
    let Plans { root, shared, .. } = plans.rewrite(|plan, _| guard_risky_conditions(plan))?;
    Ok(Analyzed { plan: root, shared, columns, mode })
}
