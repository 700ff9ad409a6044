//! A subquery's references to the columns of queries around it.

use datafusion::common::tree_node::{Transformed, TransformedResult, TreeNode, TreeNodeRecursion};
use datafusion::common::{Column, Result};
use datafusion::logical_expr::{Expr, LogicalPlan};
use itertools::Itertools;

use crate::plan::SharedTable;

/// In the order in which they are first met. Scalar subqueries in expressions have none, or they would be joins.
pub fn outer_references(plan: &LogicalPlan) -> Result<Vec<Column>> {
    let mut found = Vec::new();
    plan.apply(|node| {
        found.extend(SharedTable::of(node).iter().flat_map(|table| &table.outer_references).cloned());
        node.apply_expressions(|expr| {
            expr.apply(|part| {
                if let Expr::OuterReferenceColumn(_, column) = part {
                    found.push(column.clone());
                }
                Ok(TreeNodeRecursion::Continue)
            })
        })
    })?;
    Ok(found.into_iter().unique().collect())
}

/// The columns of the outer side on which a subquery depends.
pub struct Correlation {
    pub columns: Vec<Column>,
}

impl Correlation {
    pub fn between(left: &LogicalPlan, right: &LogicalPlan) -> Result<Self> {
        let of_left = left.schema().columns();
        Ok(Self { columns: outer_references(right)?.into_iter().filter(|column| of_left.contains(column)).collect() })
    }

    pub fn is_in_plan(&self, plan: &LogicalPlan) -> Result<bool> {
        Ok(!self.columns.is_empty() && outer_references(plan)?.iter().any(|column| self.columns.contains(column)))
    }

    pub fn is_in(&self, expr: &Expr) -> bool {
        let is_reference =
            |part: &Expr| Ok(matches!(part, Expr::OuterReferenceColumn(_, column) if self.columns.contains(column)));
        expr.exists(is_reference).unwrap_or(true)
    }

    /// For an operator that has the outer side's own columns.
    pub fn as_columns(&self, expr: Expr) -> Result<Expr> {
        self.substitute(expr, |position| Expr::Column(self.columns[position].clone()))
    }

    /// `value` gives what stands for each of our columns, by its position.
    pub fn substitute(&self, expr: Expr, value: impl Fn(usize) -> Expr) -> Result<Expr> {
        let substitute = |part: Expr| {
            let Expr::OuterReferenceColumn(_, column) = &part else { return Ok(Transformed::no(part)) };
            Ok(match self.columns.iter().position(|ours| ours == column) {
                Some(position) => Transformed::yes(value(position)),
                None => Transformed::no(part),
            })
        };
        expr.transform_up(substitute).data()
    }
}
