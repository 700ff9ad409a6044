//! Forgets the bindings of the tables that this cluster has dropped.

use std::time::Duration;

use holdfast_catalog::{Found, TableName};
use holdfast_protocol::QueryError;
use itertools::Itertools;

use super::{Binding, Bindings, Occasion, decode, key, table_name};

/// For so long a table that is made under a dropped one's name is compared with that.
const DROPPED_IS_KEPT: Duration = Duration::from_secs(7 * 86_400);

impl Bindings<'_> {
    /// Once the drop is certain. If this is missed, the table's bindings only stay.
    pub async fn mark_dropped(self, name: &TableName, found: &Found) -> Result<(), QueryError> {
        let Some(table) = found.lasting_id().await.filter(|_| self.rules.restrict_tables()) else { return Ok(()) };
        let (name, dropped_at_us) = (self.least_twin(name), Some(self.node.ledger.clock().now_us()));
        match self.stored(&table).await?.into_iter().find(|it| it.name == name) {
            Some(binding) => self.store(&Binding { dropped_at_us, ..binding }, false).await,
            None => Ok(()),
        }
    }

    /// Deletes the bindings of dropped tables, once no next table needs them to be compared with.
    pub async fn forget_dropped(self) -> Result<(), QueryError> {
        let ledger = &self.node.ledger;
        let cutoff_us = ledger.clock().us_before(DROPPED_IS_KEPT);
        let marked = |bytes: &[u8]| decode::<Binding>(bytes).ok().and_then(|it| Some((it.dropped_at_us?, it.table)));
        let mut forgotten = Vec::new();
        for (dropped_at_us, table) in ledger.find_bindings(marked).await? {
            if dropped_at_us >= cutoff_us && self.is_last_under_any_name(&table).await? {
                continue;
            }
            // If it lives on under a second name, or has been registered again, this takes the mark off.
            for binding in self.stored(&table).await? {
                self.look(&table_name(&binding.name), &[], Occasion::Use).await?;
            }
            let all = self.stored(&table).await?;
            let is_dropped = |binding: &Binding| binding.dropped_at_us == Some(dropped_at_us);
            for binding in all.iter().filter(|_| all.iter().any(is_dropped)).sorted_by_key(|it| is_dropped(it)) {
                ledger.unbind(&binding.table, &key(&binding.name)).await?;
                forgotten.push(binding.table.clone());
            }
        }
        self.unbind_folders(&forgotten).await
    }

    async fn is_last_under_any_name(self, table: &str) -> Result<bool, QueryError> {
        for binding in self.stored(table).await? {
            if self.node.ledger.table_bound_to(&key(&binding.name)).await?.is_some_and(|last| last == table) {
                return Ok(true);
            }
        }
        Ok(false)
    }
}
