//! DataFusion takes two constant timestamps for the same expression if they are one instant, whatever their zones.

use std::collections::HashMap;

use datafusion::arrow::datatypes::DataType;
use datafusion::common::tree_node::{Transformed, TreeNode, TreeNodeRecursion};
use datafusion::common::{Result, ScalarValue};
use datafusion::logical_expr::{Expr, LogicalPlan};
use datafusion::optimizer::common_subexpr_eliminate::CommonSubexprEliminate;
use datafusion::optimizer::{OptimizerConfig, OptimizerRule};

/// An expression that equals another only if one can stand for the other.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct ExactExpr(Expr, Vec<DataType>);

impl ExactExpr {
    pub fn of(expr: impl Into<Expr>) -> Self {
        let expr = expr.into();
        let types = timestamps(&expr).into_iter().map(ScalarValue::data_type).collect();
        Self(expr, types)
    }
}

fn timestamps(expr: &Expr) -> Vec<&ScalarValue> {
    let mut found = Vec::new();
    let _ = expr.apply(|node| {
        found.extend(node.as_literal().filter(|value| matches!(value.data_type(), DataType::Timestamp(..))));
        Ok(TreeNodeRecursion::Continue)
    });
    found
}

/// Leaves a plan alone that has one instant in two zones.
#[derive(Debug, Default)]
pub struct EliminateCommonSubexpressionsSafely(CommonSubexprEliminate);

impl OptimizerRule for EliminateCommonSubexpressionsSafely {
    fn name(&self) -> &str {
        self.0.name()
    }

    fn rewrite(&self, plan: LogicalPlan, config: &dyn OptimizerConfig) -> Result<Transformed<LogicalPlan>> {
        let mut types = HashMap::new();
        let mut clashes =
            |value: &ScalarValue| *types.entry(value.clone()).or_insert_with(|| value.data_type()) != value.data_type();
        let search = plan.apply_with_subqueries(|node| {
            node.apply_expressions(|expr| match timestamps(expr).into_iter().any(&mut clashes) {
                true => Ok(TreeNodeRecursion::Stop),
                false => Ok(TreeNodeRecursion::Continue),
            })
        })?;
        if search == TreeNodeRecursion::Stop { Ok(Transformed::no(plan)) } else { self.0.rewrite(plan, config) }
    }
}

#[test]
fn datafusion_still_overlooks_the_zone_of_a_constant() {
    let at = |zone: &str| datafusion::logical_expr::lit(ScalarValue::TimestampMillisecond(Some(0), Some(zone.into())));
    assert_eq!(at("UTC"), at("Asia/Tokyo"), "they differ");
    assert_ne!(ExactExpr::of(at("UTC")), ExactExpr::of(at("Asia/Tokyo")));
}
