//! Plans that run as they are, but not after DataFusion has encoded and decoded them: its format cannot tell an empty
//! list from a missing one.

use std::sync::Arc;

use datafusion::common::tree_node::{Transformed, TransformedResult};
use datafusion::common::{DFSchema, Result, not_impl_err};
use datafusion::datasource::source_as_provider;
use datafusion::functions_table::generate_series::GenerateSeriesTable;
use datafusion::logical_expr::{Expr, GroupingSet, LogicalPlan, Projection, TableScan};

/// Must come after the last pruning of columns.
pub fn fit_for_wire(plan: LogicalPlan) -> Result<LogicalPlan> {
    let rewrite = |plan| match plan {
        LogicalPlan::TableScan(scan) if is_series_without_column(&scan) => keep_column(scan).map(Transformed::yes),
        LogicalPlan::Aggregate(aggregate) if has_only_empty_sets(&aggregate.group_expr) => {
            not_impl_err!("several grouping sets without any column are not supported; write one")
        }
        other => Ok(Transformed::no(other)),
    };
    plan.transform_up_with_subqueries(rewrite).data()
}

fn is_series_without_column(scan: &TableScan) -> bool {
    scan.projected_schema.fields().is_empty()
        && source_as_provider(&scan.source).is_ok_and(|provider| provider.is::<GenerateSeriesTable>())
}

fn keep_column(scan: TableScan) -> Result<LogicalPlan> {
    let schema = DFSchema::try_from_qualified_schema(scan.table_name.clone(), &scan.source.schema())?;
    let scan = LogicalPlan::TableScan(TableScan { projection: None, projected_schema: Arc::new(schema), ..scan });
    Projection::try_new(Vec::new(), Arc::new(scan)).map(LogicalPlan::Projection)
}

fn has_only_empty_sets(keys: &[Expr]) -> bool {
    matches!(keys, [Expr::GroupingSet(GroupingSet::GroupingSets(sets))] if sets.iter().all(Vec::is_empty))
}
