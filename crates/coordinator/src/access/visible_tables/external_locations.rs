//! The right to name a place in SQL.

use holdfast_catalog::{Alias, Plan, TableDefinition, TableName, Unload, named_place};
use holdfast_protocol::QueryError;

use super::VisibleTables;
use crate::access::rules::Right;

impl VisibleTables<'_> {
    /// Fails if the definition of a new table names a place that this user may not name.
    pub(super) async fn check_location(
        &self,
        table: &TableName,
        definition: &TableDefinition,
    ) -> Result<(), QueryError> {
        let Some(place) = named_place(definition)? else { return Ok(()) };
        if self.on_table(Right::ExternalLocation, table).is_none() {
            return Err(self.denied(format_args!("name an external_location for {table}")));
        }
        crate::node_files::learn(self.node).await?;
        let is_restricted =
            |alias: &Alias| self.rights.may_lose(Right::Read, table, &Alias { is_target: true, ..alias.clone() });
        self.node.catalogs.check_place(table, &place, &is_restricted).await
    }

    pub(super) fn check_may_unload(&self) -> Result<(), QueryError> {
        let denied = || self.denied(format_args!("UNLOAD, which needs external_location in a rule for all tables"));
        self.rights.may_unload().then_some(()).ok_or_else(denied)
    }

    /// A file in a table's folder may add rows to it, so the user must be able to read and write all of each table there.
    pub(super) async fn plan_unload(&self, name: &TableName, unload: Unload) -> Result<Plan, QueryError> {
        self.check_may_unload()?;
        crate::node_files::learn(self.node).await?;
        let is_restricted =
            |alias: &Alias| self.rights.may_lose(Right::Write, name, &Alias { is_target: true, ..alias.clone() });
        self.node.catalogs.plan_unload(unload, &is_restricted).await
    }
}
