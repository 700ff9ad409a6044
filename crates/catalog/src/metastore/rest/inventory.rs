//! Lists every table that the server has, for finding out who shares a table's files.
//!
//! A denial is an error here, since a table that we may not see can need a file all the same. The exception is what lies outside
//! the namespace to which the operator has confined the catalog.

use std::sync::Arc;

use holdfast_commit::Place;
use holdfast_protocol::{ErrorCode, QueryError};
use holdfast_tables::error::Result;

use super::place::route;
use super::{LEVEL_SEPARATOR, LoadedTable, RestCatalog};
use crate::iceberg::IcebergTable;
use crate::metastore::{Definition, Listed};
use crate::write::{Intent, Kind};

/// Whether we lack a right, and were not just turned away for our credentials.
fn is_denial(error: &QueryError) -> bool {
    error.code == ErrorCode::PermissionDenied && !error.is_of_credentials()
}

impl RestCatalog {
    fn only_namespace(&self) -> Option<String> {
        self.namespace.as_ref().map(|levels| levels.join(LEVEL_SEPARATOR))
    }

    fn is_out_of_scope<T>(&self, namespace: &str, answer: &Result<T>) -> bool {
        answer.as_ref().is_err_and(is_denial) && self.only_namespace().is_some_and(|only| only != namespace)
    }

    pub(super) async fn every_namespace(&self) -> Result<Vec<String>> {
        match (self.namespaces(true).await, self.only_namespace()) {
            (Err(error), Some(only)) if is_denial(&error) => Ok(vec![only]),
            (all, _) => Ok(all?.iter().map(|levels| levels.join(LEVEL_SEPARATOR)).collect()),
        }
    }

    pub(super) async fn every_table(&self, namespace: &str) -> Result<Vec<String>> {
        match self.places_in(Kind::Table, namespace).await {
            denied if self.is_out_of_scope(namespace, &denied) => Ok(Vec::new()),
            places => Ok(places?.into_iter().map(|place| place.name).collect()),
        }
    }

    /// Has credentials vended for the intent's table, which is at `place` now.
    pub(super) async fn grant_at(&self, place: &Place, intent: &Intent) -> Result<Option<Arc<str>>> {
        let loaded = self.client.get(&route(Kind::Table, place), &[]).await?;
        Ok(loaded.and_then(|loaded| self.receive(&intent.schema, &intent.name, loaded).0.grant))
    }

    pub(super) async fn load_any(&self, namespace: &str, name: &str) -> Result<Listed> {
        let place = Place { namespace: namespace.to_owned(), name: name.to_owned() };
        let route = route(Kind::Table, &place);
        let loaded: Option<LoadedTable> = match self.client.get_unless_file_is_missing(&route).await {
            denied if self.is_out_of_scope(namespace, &denied) => return Ok(Listed::OutOfScope),
            Ok(Err(metadata_location)) => {
                return Ok(Listed::Table(Definition::Iceberg(IcebergTable {
                    metadata_location,
                    metadata: None,
                    grant: None,
                })));
            }
            Ok(Ok(loaded)) => loaded,
            Err(error) => return Err(error),
        };
        let schema = namespace.replace(LEVEL_SEPARATOR, ".");
        Ok(match loaded {
            None => Listed::Gone,
            // SeaweedFS shows a view as such a table while it renames it.
            Some(it) if self.client.seaweed_bucket().await?.is_some() && it.lacks_columns() => Listed::OutOfScope,
            Some(it) => Listed::Table(Definition::Iceberg(self.receive(&schema, name, it).0)),
        })
    }
}
