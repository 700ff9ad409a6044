//! Computes what a join without keys compares beneath it, once for each row and not for each pair. A band join needs
//! columns.
//!
//! The row may have no partner that gets as far as the comparison. So where such a value fails, the row only gets a flag.
//! It passes the comparison with any partner, and the comparison as it was written is then applied to those pairs.

use std::mem::take;
use std::sync::Arc;

use datafusion::common::tree_node::Transformed;
use datafusion::common::{Column, Result};
use datafusion::logical_expr::Operator::{Gt, GtEq, Lt, LtEq};
use datafusion::logical_expr::utils::{conjunction, disjunction, split_conjunction};
use datafusion::logical_expr::{BinaryExpr, Expr, ExprSchemable, Join, LogicalPlan, lit, when};
use holdfast_functions::failure::is_risky;
use holdfast_functions::lambda::fails;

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
    let written = split_conjunction(filter);
    // A condition on one side that could not move to it may be there to guard the value.
    let guards = [0, 1].map(|side| {
        let is_guard = |it: &&Expr| side_of(it) == Some(side) && !it.is_volatile() && !Check::is_late(it);
        conjunction(written.iter().copied().filter(is_guard).cloned().map(Expr::is_true))
    });
    let (mut flags, mut bounds, mut conjuncts) = (Computed::new("failed"), Computed::new("bound"), Vec::new());
    for conjunct in written {
        let early = Check::of(conjunct).filter(|(check, _)| *check == Check::Early).map(|(_, condition)| condition);
        let mut comparison = early.unwrap_or(conjunct).clone();
        let mut failures = Vec::new();
        if let Expr::BinaryExpr(BinaryExpr { left, op: Lt | LtEq | Gt | GtEq, right }) = &mut comparison
            && let Some((first, second)) = side_of(left).zip(side_of(right)).filter(|(a, b)| a != b)
        {
            for (value, side) in [(left, first), (right, second)] {
                if value.try_as_col().is_some() || value.is_volatile() {
                    continue;
                }
                let mut wanted = Vec::from_iter(guards[side].clone());
                if is_risky(value) {
                    let data_type = value.get_type(sides[side].schema())?;
                    let Some(failed) = fails(value.as_ref().clone(), &data_type)? else {
                        return Ok(Transformed::no(plan));
                    };
                    let failed = wanted.iter().cloned().fold(failed, Expr::and);
                    wanted.push(!failures.push_mut(flags.column(side, failed)).clone());
                }
                if let Some(wanted) = conjunction(wanted) {
                    **value = when(wanted, take(value)).end()?;
                }
                **value = bounds.column(side, take(value));
            }
        }
        match (disjunction(failures), early) {
            (None, Some(_)) => conjuncts.push(conjunct.clone()),
            (None, None) => conjuncts.push(comparison),
            // A late check follows.
            (Some(failed), Some(_)) => conjuncts.push(failed.or(comparison)),
            (Some(failed), None) => {
                conjuncts.extend([failed.clone().or(comparison), when(failed, conjunct.clone()).otherwise(lit(true))?]);
            }
        }
    }
    if bounds.of_sides.iter().all(Vec::is_empty) {
        return Ok(Transformed::no(plan));
    }
    let [left, right] = [0, 1].map(|side| {
        let flagged = build::extend(sides[side].as_ref().clone(), take(&mut flags.of_sides[side]))?;
        build::extend(flagged, take(&mut bounds.of_sides[side]))
    });
    let (left, right, condition) = (Arc::new(left?), Arc::new(right?), conjunction(conjuncts));
    let (kind, nulls) = (join.join_type, join.null_equality);
    let wider = Join::try_new(left, right, Vec::new(), condition, kind, join.join_constraint, nulls, join.null_aware)?;
    build::project(LogicalPlan::Join(wider), join.schema.columns(), Vec::new()).map(Transformed::yes)
}

/// Further columns for the sides of a join.
struct Computed {
    name: &'static str,
    of_sides: [Vec<build::Definition>; 2],
}

impl Computed {
    fn new(name: &'static str) -> Self {
        Self { name, of_sides: Default::default() }
    }

    /// The same for equal values.
    fn column(&mut self, side: usize, value: Expr) -> Expr {
        let all = &mut self.of_sides[side];
        let known = all.iter().find(|(_, other)| *other == value).map(|(name, _)| name.clone());
        Expr::Column(known.unwrap_or_else(|| {
            let name = Column::new_unqualified(format!("__{}_{side}_{}", self.name, all.len()));
            all.push_mut((name, value)).0.clone()
        }))
    }
}
