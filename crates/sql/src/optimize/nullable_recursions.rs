//! Declares every column of a recursion nullable.
//!
//! DataFusion refuses a term that is nullable where the recursion is not. Our rewrites can make one so, since any of our
//! functions counts as nullable, also where it replaces a `CASE` that does not.

use std::sync::Arc;

use datafusion::common::tree_node::{Transformed, TransformedResult};
use datafusion::common::{DFSchema, Result};
use datafusion::logical_expr::LogicalPlan;

pub fn declare_recursions_nullable(plan: LogicalPlan) -> Result<LogicalPlan> {
    let declare = |node| {
        let LogicalPlan::RecursiveQuery(mut query) = node else { return Ok(Transformed::no(node)) };
        let fields =
            query.schema.iter().map(|(table, it)| (table.cloned(), it.as_ref().clone().with_nullable(true).into()));
        query.schema = Arc::new(DFSchema::new_with_metadata(fields.collect(), query.schema.metadata().clone())?);
        Ok(Transformed::yes(LogicalPlan::RecursiveQuery(query)))
    };
    plan.transform_up_with_subqueries(declare).data()
}
