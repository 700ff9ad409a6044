//! The right to name a place in SQL.

use holdfast_catalog::{Alias, ExternalLocations, TableDefinition, TableName, named_place};
use holdfast_protocol::QueryError;
use holdfast_store::Address;

use super::VisibleTables;
use crate::Settings;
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
        let is_restricted =
            |alias: &Alias| self.rights.may_lose(Right::Read, table, &Alias { is_target: true, ..alias.clone() });
        self.node.catalogs.check_place(table, &place, locations(&self.node.settings), &is_restricted).await
    }
}

fn locations(Settings { external_location, ledger, access, limits, node, .. }: &Settings) -> ExternalLocations {
    let files = [access, limits, &node.users, &node.tls_cert, &node.tls_key, &node.tls_ca];
    let private = files.into_iter().filter_map(|file| file.as_ref()?.to_str()).chain([ledger.as_str()]);
    ExternalLocations {
        open: external_location.clone(),
        private: private.filter_map(|it| Address::parse(it).ok()).collect(),
    }
}
