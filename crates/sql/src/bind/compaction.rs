//! The query of `optimize`, which copies all the rows of some files.
//!
//! ```text
//! project   each column as it is stored; the row's lineage, in format version 3; its partition
//!   scan      the chosen files, without their deleted rows
//! ```
//!
//! No value passes through a type of SQL's, so nothing can be rounded.

use datafusion::common::{Column, TableReference};
use datafusion::datasource::provider_as_source;
use datafusion::logical_expr::{Expr, LogicalPlanBuilder};
use holdfast_connector::{CompactionSource, Layout};
use holdfast_functions::{Context, Type, Typed, cast, ops};

use super::{Binder, Bound, PinnedTables, Result};

pub fn bind_compaction(
    source: &CompactionSource,
    layout: &Layout,
    tables: &PinnedTables,
    context: &Context,
) -> Result<Bound> {
    let mut binder = Binder::new(tables, context);
    let name = TableReference::bare(binder.ids.fresh_name("files"));
    let scan = LogicalPlanBuilder::scan(name, provider_as_source(source.table.clone()), None)?.build()?;
    let stored = |position: usize| Expr::Column(Column::from(scan.schema().qualified_field(position)));
    let value = |position: usize| cast::import(stored(position), scan.schema().field(position).data_type());

    let mut values = Vec::new();
    for (position, column) in layout.columns.iter().enumerate() {
        values.push((column.name.as_str(), Typed::new(stored(position), value(position)?.ty)));
    }
    if let Some(lineage) = &source.lineage {
        let inherited_id = Typed::new(stored(lineage.first_row_id) + stored(lineage.position), Type::Bigint);
        values.push(("row_id", ops::coalesce(vec![value(lineage.stored_row_id)?, inherited_id], context)?));
        let numbers = vec![value(lineage.stored_sequence_number)?, value(lineage.sequence_number)?];
        values.push(("last_update", ops::coalesce(numbers, context)?));
    }
    for (column, transform) in &layout.partitioning {
        values.push(("partition", transform.apply(value(*column)?, context)?));
    }
    let rows = binder.define(scan.clone(), Vec::new(), values)?;
    binder.into_bound(rows)
}
