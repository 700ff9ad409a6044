//! Moves projections down, but never so that they compute anything for a row that the query drops.
//!
//! DataFusion's own rule moves them beneath filters and top-Ns, and lifts parts of a nested loop's condition out of
//! whatever guards them.

use datafusion::common::Result;
use datafusion::common::tree_node::{Transformed, TransformedResult, TreeNode};
use datafusion::config::ConfigOptions;
use datafusion::physical_expr::expressions::Column;
use datafusion::physical_optimizer::PhysicalOptimizerRule;
use datafusion::physical_plan::filter::FilterExec;
use datafusion::physical_plan::projection::{ProjectionExec, remove_unnecessary_projections, try_embed_projection};
use holdfast_plan::template::Exec;

#[derive(Debug)]
pub struct PushDownProjections;

impl PhysicalOptimizerRule for PushDownProjections {
    fn optimize(&self, plan: Exec, _: &ConfigOptions) -> Result<Exec> {
        plan.transform_down(push_down).data()
    }

    fn name(&self) -> &str {
        "PushDownProjections"
    }

    fn schema_check(&self) -> bool {
        true
    }
}

fn push_down(operator: Exec) -> Result<Transformed<Exec>> {
    // Projections that lie on each other move as one.
    let (mut beneath, mut computes) = (&operator, false);
    while let Some(projection) = beneath.downcast_ref::<ProjectionExec>() {
        computes |= projection.expr().iter().any(|column| !column.expr.is::<Column>());
        beneath = projection.input();
    }
    if !computes || !(beneath.is::<FilterExec>() || beneath.fetch().is_some()) {
        return remove_unnecessary_projections(operator);
    }
    // The filter can still leave out the columns that are not wanted.
    let projection = operator.downcast_ref::<ProjectionExec>().expect("only a projection computes");
    let filter = projection.input().downcast_ref::<FilterExec>();
    let narrowed = filter.map(|filter| try_embed_projection(projection, filter)).transpose()?.flatten();
    Ok(narrowed.map_or_else(|| Transformed::no(operator), Transformed::yes))
}
