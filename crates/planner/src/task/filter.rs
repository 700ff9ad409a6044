//! Applies a runtime filter.

use std::sync::Arc;

use datafusion::common::Result;
use datafusion::logical_expr::Operator::{GtEq, LtEq};
use datafusion::physical_expr::expressions::{BinaryExpr, Column, Literal};
use datafusion::physical_plan::empty::EmptyExec;
use datafusion::physical_plan::filter::FilterExec;
use holdfast_catalog::ScanExec;

use super::assemble::Assembler;
use super::key_set::MayMatch;
use crate::body::{KeyFilter, Operator};
use crate::template::{Exec, Expr};

/// A filter that has more than this share of all values among its keys is not worth testing rows against.
const MAX_SELECTIVITY: f64 = 0.9;

impl Assembler {
    pub(super) async fn filter(&mut self, operator: &Operator, filter: &KeyFilter) -> Result<Exec> {
        let keys = self.broadcast(&operator.inputs[1]).await?;
        let set = self.env.shared.key_set(&keys, filter.key).await?;
        let input = self.operator(&operator.inputs[0]).await?;
        let (schema, distinct) = (input.schema(), set.distinct());
        if distinct == 0 && !filter.nulls_match {
            return Ok(Arc::new(EmptyExec::new(schema)));
        }
        if distinct as f64 > MAX_SELECTIVITY * filter.distinct as f64 {
            return Ok(input);
        }
        let field = schema.field(filter.column);
        let value: Expr = Arc::new(Column::new(field.name(), filter.column));
        let bounds = set.bounds(field.data_type()).filter(|_| !filter.nulls_match);
        let test =
            Arc::new(MayMatch { value: Arc::clone(&value), set: Arc::clone(&set), nulls_match: filter.nulls_match });
        let Some(scan) = input.downcast_ref::<ScanExec>() else {
            return Ok(Arc::new(FilterExec::try_new(test, input)?));
        };
        let mut scan = scan.clone().with_filter(test)?;
        // These prune row groups. The set passes nothing outside them, so it is no matter how far they are applied.
        for (bound, comparison) in bounds.into_iter().flatten().zip([GtEq, LtEq]) {
            scan = scan.with_hint(Arc::new(BinaryExpr::new(
                Arc::clone(&value),
                comparison,
                Arc::new(Literal::new(bound)),
            )))?;
        }
        Ok(Arc::new(scan))
    }
}
