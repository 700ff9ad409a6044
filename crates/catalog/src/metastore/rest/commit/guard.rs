//! Shutting out a late request to drop a schema, where that would destroy rows.
//!
//! SeaweedFS takes a schema for empty unless one of the first ten entries of its folder is a table or a view, and then
//! deletes the whole folder. So a `DROP SCHEMA` whose request may yet arrive leaves a *warning*, a private namespace, for
//! good. Any statement in a schema of that name first gives it a *guard*, a private view that comes first in the folder.

use holdfast_tables::error::Result;
use serde_json::json;

use super::super::client::{Answer, Request};
use super::super::place::fresh;
use super::Committer;
use super::tidy::notice_of;
use crate::write::will_pass;

const TRIES: usize = 3;

fn warning_of(namespace: &str) -> String {
    format!("{}_late_drop", notice_of(namespace))
}

fn stem_of_guards(namespace: &str) -> String {
    format!("00000000_{}", notice_of(namespace))
}

pub(super) fn is_guard(view: &str, namespace: &str) -> bool {
    view.starts_with(&stem_of_guards(namespace))
}

impl Committer<'_> {
    pub(super) async fn warn_of_late_drop(&self, namespace: &str) -> Result<()> {
        let warning = warning_of(namespace);
        let is_missing = || async { Ok(self.catalog.properties_of(&warning).await?.is_none()) };
        self.provide(Request::post(&["namespaces"], json!({"namespace": [warning], "properties": {}})), is_missing)
            .await
    }

    /// Each guard has a name of its own, which no late request to remove an earlier one has.
    pub(super) async fn guard(&self, namespace: &str) -> Result<()> {
        let catalog = self.catalog;
        let is_missing = || async {
            Ok(catalog.properties_of(&warning_of(namespace)).await?.is_some()
                && catalog.properties_of(namespace).await?.is_some()
                && !catalog.views_in(namespace).await?.iter().any(|view| is_guard(view, namespace)))
        };
        let view = json!({
            "name": fresh(&stem_of_guards(namespace)),
            "schema": {"type": "struct", "schema-id": 0, "fields": [{"id": 1, "name": "n", "type": "int", "required": false}]},
            "view-version": {
                "version-id": 1, "timestamp-ms": 0, "schema-id": 0, "summary": {}, "default-namespace": [],
                "representations": [{"type": "sql", "sql": "SELECT 1 AS n", "dialect": "trino"}],
            },
            "properties": {},
        });
        self.provide(Request::post(&["namespaces", namespace, "views"], view), is_missing).await
    }

    /// These requests do no harm when late, so they put nothing in doubt. A statement that may not make them goes ahead.
    async fn provide<F: Future<Output = Result<bool>>>(
        &self,
        request: Request,
        is_missing: impl Fn() -> F,
    ) -> Result<()> {
        let client = &self.catalog.client;
        if client.seaweed_bucket().await?.is_none() {
            return Ok(());
        }
        let tries = async {
            let mut error = client.unavailable("it does not keep what guards a schema");
            for _ in 0..TRIES {
                if !is_missing().await? {
                    return Ok(());
                }
                if let Answer::Refused(refusal) | Answer::Barred(refusal) = client.change(&request).await? {
                    error = refusal;
                }
            }
            Err(error)
        };
        match tries.await {
            Err(error) if !will_pass(&error) || (self.in_doubt && self.commit.is_overdue) => {
                tracing::warn!(%error, target = %self.intent, "a schema cannot be guarded against a late drop");
                Ok(())
            }
            outcome => outcome,
        }
    }
}
