//! The right to name a place in SQL.

use holdfast_catalog::{Alias, TableDefinition, TableName, named_place};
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
        crate::node_files::learn(self.node, &mut Default::default()).await?;
        let is_restricted =
            |alias: &Alias| self.rights.may_lose(Right::Read, table, &Alias { is_target: true, ..alias.clone() });
        self.node.catalogs.check_place(table, &place, &is_restricted).await
    }
}
