//! Binds the restricted tables that no statement has met yet, since another engine may rename them first.

use std::sync::Arc;
use std::time::Duration;

use holdfast_catalog::{Catalog, TableName};
use holdfast_protocol::QueryError;

use super::bindings::{Bindings, Occasion};
use crate::service::QueryService;

const EVERY: Duration = Duration::from_secs(300);
const AFTER_A_FAILURE: Duration = Duration::from_secs(30);

pub async fn survey(service: Arc<QueryService>) {
    tokio::join!(bind_all(&service), bind_new_names(&service));
}

/// Those that this coordinator has just committed. [`bind_all`] finds any that this misses.
async fn bind_new_names(service: &QueryService) {
    let mut names = service.commits.new_names.subscribe();
    loop {
        let Ok(name) = names.recv().await else { continue };
        let rules = service.access.borrow().clone();
        let bindings = Bindings { service, rules: &rules };
        if bindings.with_twins(name.clone()).iter().any(|name| rules.restrict(name)) {
            let _ = bindings.look(&name, &[], Occasion::Use).await;
        }
    }
}

/// Looks at the start, whenever the rules change, and from time to time.
async fn bind_all(service: &QueryService) {
    let mut access = service.access.clone();
    loop {
        let rules = access.borrow_and_update().clone();
        let (bindings, mut pause) = (Bindings { service, rules: &rules }, EVERY);
        if rules.restrict_tables() {
            let mut outcome = Ok(());
            for (name, catalog) in service.catalogs.iter().filter(|(name, _)| rules.restrict_within(name, None)) {
                outcome = outcome.and(bind_catalog(bindings, name, catalog).await);
            }
            if let Err(error) = outcome.and(bindings.forget_dropped().await) {
                tracing::warn!(%error, "not all tables that the access rules restrict could be looked at");
                pause = if error.code.retryable() { AFTER_A_FAILURE } else { EVERY };
            }
        }
        // Without an access file the channel is closed.
        if let Ok(Err(_)) = tokio::time::timeout(pause, access.changed()).await {
            return;
        }
    }
}

/// One schema or table that fails does not keep the others from being bound.
async fn bind_catalog(bindings: Bindings<'_>, name: &str, catalog: &Catalog) -> Result<(), QueryError> {
    let mut outcome = Ok(());
    for schema in catalog.schemas().await?.iter().map(|schema| schema.to_lowercase()) {
        if bindings.rules.restrict_within(name, Some(&schema)) {
            outcome = outcome.and(bind_schema(bindings, name, catalog, &schema).await);
        }
    }
    outcome
}

async fn bind_schema(bindings: Bindings<'_>, name: &str, catalog: &Catalog, schema: &str) -> Result<(), QueryError> {
    let mut outcome = Ok(());
    for table in [catalog.table_names(schema).await?, catalog.view_names(schema).await?].concat() {
        let name = TableName::new(name, schema, &table.to_lowercase());
        // To load each table of a whole schema or catalog every time would cost too much.
        if bindings.rules.single_out(&name) || bindings.rules.restrict(&name) && !bindings.is_bound(&name).await? {
            outcome = outcome.and(bindings.look(&name, &[], Occasion::Use).await.map(drop));
        }
    }
    outcome
}
