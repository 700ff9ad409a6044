//! Computes what a join without keys compares beneath it, once for each row and not for each pair. A band join needs
//! columns. Like the key of a join, such a value is computed whether or not its row has a partner.

use std::mem::take;
use std::sync::Arc;

use datafusion::common::tree_node::Transformed;
use datafusion::common::{Column, Result};
use datafusion::logical_expr::Operator::{Gt, GtEq, Lt, LtEq};
use datafusion::logical_expr::utils::{conjunction, split_conjunction};
use datafusion::logical_expr::{BinaryExpr, Expr, Join, LogicalPlan, when};

use super::risky_conditions::Check;
use crate::plan::build;

pub fn compute_beforehand(plan: LogicalPlan) -> Result<Transformed<LogicalPlan>> {
    let LogicalPlan::Join(join @ Join { filter: Some(filter), .. }) = &plan else { return Ok(Transformed::no(plan)) };
    if !join.on.is_empty() {
        return Ok(Transformed::no(plan));
    }
    let sides = [&join.left, &join.right];
    let side_of = |expr: &Expr| {
        let has_all = |side: &&Arc<LogicalPlan>| expr.column_refs().iter().all(|it| side.schema().has_column(it));
        sides.iter().position(has_all).filter(|_| expr.any_column_refs())
    };
    let mut conjuncts = Vec::from_iter(split_conjunction(filter).into_iter().cloned());
    // A condition on one side that could not move to it may be there to guard the value.
    let guards = [0, 1].map(|side| {
        let is_guard = |it: &&Expr| side_of(it) == Some(side) && !it.is_volatile() && !Check::is_late(it);
        conjunction(conjuncts.iter().filter(is_guard).cloned().map(Expr::is_true))
    });
    let mut computed: [Vec<build::Definition>; 2] = Default::default();
    for conjunct in &mut conjuncts {
        let Expr::BinaryExpr(BinaryExpr { left, op: Lt | LtEq | Gt | GtEq, right }) = conjunct else { continue };
        let Some((first, second)) = side_of(left).zip(side_of(right)).filter(|(a, b)| a != b) else { continue };
        for (value, side) in [(left, first), (right, second)] {
            if value.try_as_col().is_some() || value.is_volatile() {
                continue;
            }
            if let Some(guard) = &guards[side] {
                **value = when(guard.clone(), take(value)).end()?;
            }
            let known = computed[side].iter().find(|(_, other)| *other == **value).map(|(name, _)| name.clone());
            **value = Expr::Column(known.unwrap_or_else(|| {
                let name = Column::new_unqualified(format!("bound {side}.{}", computed[side].len()));
                computed[side].push_mut((name, value.as_ref().clone())).0.clone()
            }));
        }
    }
    if computed.iter().all(Vec::is_empty) {
        return Ok(Transformed::no(plan));
    }
    let [left, right] = [0, 1].map(|side| build::extend(sides[side].as_ref().clone(), take(&mut computed[side])));
    let (left, right, condition) = (Arc::new(left?), Arc::new(right?), conjunction(conjuncts));
    let (kind, nulls) = (join.join_type, join.null_equality);
    let wider = Join::try_new(left, right, Vec::new(), condition, kind, join.join_constraint, nulls, join.null_aware)?;
    build::project(LogicalPlan::Join(wider), join.schema.columns(), Vec::new()).map(Transformed::yes)
}
