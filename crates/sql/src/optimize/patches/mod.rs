//! Defects of DataFusion that a correct plan still runs into, each with a way around it.
//!
//! Each has a test that shows the defect in DataFusion alone. When an upgrade makes that test fail, delete the patch.

mod empty_projection;
mod filter_pushdown;
mod functional_dependencies;
mod join_keys;
mod zoned_constants;

pub use empty_projection::keep_column_of_series;
pub use filter_pushdown::PushDownFilterSafely;
pub use functional_dependencies::WithoutDependencies;
pub use join_keys::ExtractKeysSafely;
pub use zoned_constants::{EliminateCommonSubexpressionsSafely, ExactExpr};

/// What DataFusion alone makes of a query.
#[cfg(test)]
pub async fn unpatched(sql: &str) -> datafusion::dataframe::DataFrame {
    let config = datafusion::prelude::SessionConfig::new().with_target_partitions(1);
    datafusion::prelude::SessionContext::new_with_config(config).sql(sql).await.unwrap()
}
