//! `system.runtime.history`: a view that leaves one user's statements of everybody's.
//!
//! The table beneath the view has no name that a query could use.

use std::sync::Arc;

use holdfast_connector::{SYSTEM_CATALOG, TableName, View};
use holdfast_functions::Context;
use holdfast_protocol::QueryError;

use crate::Tables;
use crate::bind::{Expansion, PinnedTable};
use crate::limits::Memory;
use crate::pin::parse_view;

pub fn is_history(name: &TableName) -> bool {
    (&*name.catalog, &*name.schema, &*name.table) == (SYSTEM_CATALOG, "runtime", "history")
}

/// Pins the table beneath the view. For all but admins the view is a barrier, so no expression of theirs meets another's row.
pub async fn expand_history(
    name: &TableName,
    view: View,
    user: &dyn Tables,
    context: &Context,
    memory: &Memory,
) -> Result<Arc<Expansion>, QueryError> {
    let all = user.all_history().await?;
    let (query, mentions, context) = memory.run(|| parse_view(&view.sql, context.clone()))?;
    let beneath = |provider| PinnedTable {
        path: [&name.catalog, &name.schema, &name.table].map(String::clone).into(),
        provider,
        denied: Vec::new(),
        hides_text: false,
        hides_files: false,
        is_hidden: user.hides_any_of(name),
        is_sealed: false,
        allows_reuse: false,
        needs_partition_filter: false,
        expansion: None,
        policy: None,
    };
    let tables = mentions.into_iter().zip(all.map(beneath)).collect();
    Ok(Arc::new(Expansion { view, query, context, tables }))
}
