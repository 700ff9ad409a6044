//! DataFusion's encoding of a plan cannot tell an empty list of columns from a missing one. So a series of which no
//! column is wanted, as in `count(*)`, would arrive on a worker with one.

use std::sync::Arc;

use datafusion::common::tree_node::{Transformed, TransformedResult};
use datafusion::common::{DFSchema, Result};
use datafusion::datasource::source_as_provider;
use datafusion::functions_table::generate_series::GenerateSeriesTable;
use datafusion::logical_expr::{LogicalPlan, Projection, TableScan};

/// Must come after the last pruning of columns.
pub fn keep_column_of_series(plan: LogicalPlan) -> Result<LogicalPlan> {
    let rewrite = |plan| match plan {
        LogicalPlan::TableScan(scan) if is_series_without_column(&scan) => keep_column(scan).map(Transformed::yes),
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

#[cfg(test)]
#[tokio::test]
async fn datafusion_still_decodes_a_series_with_a_column_that_it_did_not_have() {
    use datafusion::execution::SessionStateBuilder;
    use datafusion::physical_planner::{DefaultPhysicalPlanner, PhysicalPlanner};
    use datafusion_proto::bytes::{physical_plan_from_bytes, physical_plan_to_bytes};
    let session = SessionStateBuilder::new().with_physical_optimizer_rules(Vec::new()).build();
    let plan = super::unpatched("SELECT 1 FROM range(3)").await.into_optimized_plan().unwrap();
    let scan = DefaultPhysicalPlanner::default().create_physical_plan(plan.inputs()[0], &session).await.unwrap();
    let decoded = physical_plan_from_bytes(&physical_plan_to_bytes(Arc::clone(&scan)).unwrap(), &session.task_ctx());
    let runs = async |plan| datafusion::physical_plan::collect(plan, session.task_ctx()).await.is_ok();
    assert!(runs(scan).await && !runs(decoded.unwrap()).await);
}
