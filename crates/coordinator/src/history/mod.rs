//! The history of statements, kept as a table of Parquet files that workers scan like any other.
//!
//! ```text
//! audit lines ──▶ history/inbox/<name>         JSON lines, each at least once
//!                 history/manifests/<version>  the table's files, with the bounds of their times
//!                 history/parquet/<name>       rows of one hour, each exactly once
//! ```
//!
//! These invariants hold however many coordinators fold the inbox at once, and wherever they stop:
//!
//! 1. A manifest is written only if its version does not exist, and adds only rows that the version before it lacks.
//! 2. An object leaves the inbox only after the latest manifest has had its rows.
//! 3. A file is named for the one version that may add it. It is garbage once a manifest of that version or a later one
//!    does not name it.

mod fold;
mod manifest;
mod parquet_files;
mod restore;
mod row;
#[cfg(test)]
mod tests;
mod view;

use std::sync::Arc;

use datafusion::catalog::TableProvider;
use holdfast_catalog::{ImmutableFile, table_of_files};
use holdfast_protocol::{ErrorCode, QueryError};
use holdfast_store::Address;
use object_store::ObjectStore;
pub use row::Rights;
pub use view::view_for;

pub const INBOX: &str = "history/inbox";
const MANIFESTS: &str = "history/manifests";
const PARQUET: &str = "history/parquet";

type Result<T> = std::result::Result<T, QueryError>;

/// The history of statements in a store.
pub struct History(pub Arc<dyn ObjectStore>);

impl History {
    /// Pins everybody's statements. `store` is the address at which workers find the store.
    pub async fn pin(&self, store: &str) -> Result<Arc<dyn TableProvider>> {
        let (store, manifest) = (Address::parse(store).map_err(internal)?, self.latest_manifest().await?);
        if self.lacks_manifest(&manifest).await? {
            let message = "the history of statements was copied without its manifest, which the next sweep makes again";
            return Err(QueryError::new(ErrorCode::StoreUnavailable, message));
        }
        let files =
            manifest.files.iter().map(|file| ImmutableFile { key: file.path(), bytes: file.bytes, rows: file.rows });
        let bounds = vec![("created", manifest.bounds(|it| it.created)), ("end", manifest.bounds(|it| it.end))];
        Ok(table_of_files("history", &row::schema(), &store, files.collect(), bounds))
    }
}

fn unavailable(error: object_store::Error) -> QueryError {
    QueryError::new(ErrorCode::StoreUnavailable, format!("the history of statements cannot be reached: {error}"))
}

fn internal(error: impl std::fmt::Display) -> QueryError {
    QueryError::new(ErrorCode::Internal, format!("in the history of statements: {error}"))
}
