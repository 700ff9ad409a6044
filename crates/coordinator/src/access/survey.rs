//! Binds the restricted tables that no statement has met yet, since another engine may rename them first.

use std::sync::Arc;
use std::time::Duration;

use holdfast_catalog::{Catalog, TableName};
use holdfast_functions::Locale;
use holdfast_net::User;
use holdfast_net::clock::wall_us;
use holdfast_protocol::keys::statement_id;
use holdfast_protocol::{Class, QueryContext, QueryError};
use tokio::time::Instant;

use super::bindings::{Bindings, Occasion};
use super::{Rules, VisibleTables};
use crate::planning::Seat;
use crate::service::QueryService;

const EVERY: Duration = Duration::from_secs(300);
const AFTER_A_FAILURE: Duration = Duration::from_secs(30);
/// Where there are very many tables, the pause is this many times as long as the look at them.
const REST_PER_LOOK: u32 = 4;

pub async fn survey(service: Arc<QueryService>) {
    tokio::join!(bind_all(&service), bind_new_names(&service), mark_dropped(&service));
}

async fn mark_dropped(service: &QueryService) {
    let mut drops = service.node.commits.drops.subscribe();
    loop {
        let Ok(tables) = drops.recv().await else { continue };
        let rules = service.node.access.rules();
        for (name, found) in tables {
            let _ = Bindings { node: &service.node, rules: &rules }.mark_dropped(&name, &found).await;
        }
    }
}

/// Those that this coordinator has just committed. [`bind_all`] finds any that this misses.
async fn bind_new_names(service: &Arc<QueryService>) {
    let mut names = service.node.commits.new_names.subscribe();
    loop {
        let Ok(name) = names.recv().await else { continue };
        let rules = service.node.access.rules();
        let _ = bind_name(service, &rules, &name).await;
    }
}

/// Looks at the start, whenever the rules change, and from time to time.
async fn bind_all(service: &Arc<QueryService>) {
    let mut access = service.node.access.changes_of_rules();
    loop {
        let rules = access.borrow_and_update().clone();
        let (bindings, mut pause) = (Bindings { node: &service.node, rules: &rules }, EVERY);
        let started = Instant::now();
        if rules.restrict_tables() {
            let mut outcome = Ok(());
            for (name, catalog) in service.node.catalogs.iter().filter(|(name, _)| rules.restrict_within(name, None)) {
                outcome = outcome.and(bind_catalog(service, &rules, name, catalog).await);
            }
            for sql in rules.expressions() {
                outcome = outcome.and(bind_sources(service, format!("VALUES {sql}")).await);
            }
            if let Err(error) = outcome.and(bindings.forget_dropped().await) {
                tracing::warn!(%error, "not all tables that the access rules restrict could be looked at");
                pause = if error.code.retryable() { AFTER_A_FAILURE } else { EVERY };
            }
        }
        // Without an access file the channel is closed.
        if let Ok(Err(_)) = tokio::time::timeout(pause.max(started.elapsed() * REST_PER_LOOK), access.changed()).await {
            return;
        }
    }
}

async fn bind_name(service: &Arc<QueryService>, rules: &Rules, name: &TableName) -> Result<(), QueryError> {
    let bindings = Bindings { node: &service.node, rules };
    if rules.on_columns_of(&bindings.with_twins(name.clone())).is_empty() {
        return bindings.look(name, &[], Occasion::Use).await.map(drop);
    }
    let parts = [&name.catalog, &name.schema, &name.table].map(|part| format!("\"{}\"", part.replace('"', "\"\"")));
    bind_sources(service, format!("TABLE {}", parts.join("."))).await
}

/// Binds the tables that a query names, and those beneath its views. If it is wrong, its readers will be told.
async fn bind_sources(service: &Arc<QueryService>, sql: String) -> Result<(), QueryError> {
    let user = User { admin: true, ..User::named("the access rules") };
    let pin = |seat: Arc<Seat>| {
        let (service, user, sql) = (service.clone(), user.clone(), sql.clone());
        async move {
            let tables = VisibleTables::new(&service.queries, &user).planned_at(&seat).read_by_rule();
            holdfast_sql::pin_statement(&sql, &tables, &QueryContext::default(), Locale::default()).await?.check()
        }
    };
    match service
        .submissions
        .within_budget(&user, &statement_id(wall_us(), rand::random()), Class::Adhoc, sql.len(), pin)
        .await
    {
        Err(error) if error.code.retryable() => Err(error),
        _ => Ok(()),
    }
}

/// One schema or table that fails does not keep the others from being bound.
async fn bind_catalog(
    service: &Arc<QueryService>,
    rules: &Rules,
    name: &str,
    catalog: &Catalog,
) -> Result<(), QueryError> {
    let mut outcome = Ok(());
    for schema in catalog.schemas().await?.iter().map(|schema| schema.to_lowercase()) {
        if rules.restrict_within(name, Some(&schema)) {
            outcome = outcome.and(bind_schema(service, rules, name, catalog, &schema).await);
        }
    }
    outcome
}

async fn bind_schema(
    service: &Arc<QueryService>,
    rules: &Rules,
    name: &str,
    catalog: &Catalog,
    schema: &str,
) -> Result<(), QueryError> {
    let mut outcome = Ok(());
    for table in [catalog.table_names(schema).await?, catalog.view_names(schema).await?].concat() {
        let name = TableName::new(name, schema, &table.to_lowercase());
        // A name that is bound may have another table by now.
        if rules.restrict(&name) {
            outcome = outcome.and(bind_name(service, rules, &name).await);
        }
    }
    outcome
}
