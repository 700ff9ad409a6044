//! `IN` and `ANY` may be NULL, and a join only says yes or no. So each becomes a few yes-or-no questions.
//!
//! All of them can be hashed or have a tiny right side, so `NOT IN` is spread over tasks like any other join.

use datafusion::common::{Column, Result};
use datafusion::logical_expr::utils::{conjunction, disjunction, split_conjunction};
use datafusion::logical_expr::{BinaryExpr, Expr, ExprSchemable, LogicalPlan, Operator, binary_expr, lit};
use holdfast_functions::is_repeatable_aggregate;

use super::exact::group_exactly;
use super::pull_up::columns_in;
use super::single_row::aggregate_call;
use super::{MarkJoin, uncorrelated_scalar};
use crate::plan::shared::{mention_as, reads_work_table};
use crate::plan::{ColumnIds, build, share};

/// Asks whether any of the rows meets the condition.
pub struct Probe {
    pub rows: LogicalPlan,
    pub condition: Option<Expr>,
}

pub struct Probes {
    /// If it finds a row, the mark is true.
    pub matches: Probe,
    /// Otherwise it is NULL if any of these does.
    pub unknowns: Vec<Probe>,
    /// Or if this holds, which is never NULL itself. Only for a column.
    pub unknown_if: Option<Expr>,
}

/// What a mark that is NULL is wanted for.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Unknowns {
    Ignored,
    /// To drop the row. A condition would sink beneath the join, where its subquery keeps that from being co-located.
    ForAntiJoin,
    ForColumn,
}

/// A comparison of an expression over the left side with one over the right.
struct Comparison {
    left: Expr,
    op: Operator,
    right: Expr,
}

pub fn probes(join: &MarkJoin, wanted: Unknowns, ids: &mut ColumnIds) -> Result<Probes> {
    let probe = |rows: LogicalPlan, test: Option<Expr>| Probe {
        rows,
        condition: conjunction(join.condition.clone().into_iter().chain(test)),
    };
    let Some(mut test) = join.test.clone() else {
        return Ok(Probes { matches: probe(join.right.clone(), None), unknowns: Vec::new(), unknown_if: None });
    };
    let (mut rows, of_right) = (join.right.clone(), join.right.schema().columns());
    let keys: Vec<Column> = columns_in(&join.condition).into_iter().filter(|key| of_right.contains(key)).collect();
    let conjuncts = split_conjunction(&test).into_iter().map(|conjunct| Comparison::of(conjunct, &of_right));
    let comparisons = conjuncts.collect::<Option<Vec<_>>>().unwrap_or_default();
    if let [comparison] = &comparisons[..]
        && let Some(extreme) = against_extreme(&rows, &keys, comparison, ids)?
    {
        (rows, test) = extreme;
    }
    if wanted == Unknowns::Ignored {
        return Ok(Probes { matches: probe(rows, Some(test)), unknowns: Vec::new(), unknown_if: None });
    }
    let names = rows.schema().columns();
    let rows = mention_as(&share(rows, ids)?, names)?;
    if let ([Comparison { left, op: Operator::Eq, right }], None) = (&comparisons[..], &join.condition)
        && wanted == Unknowns::ForColumn
        && !reads_work_table(&rows)
        && (left.nullable(join.left.schema())? || right.nullable(join.right.schema())?)
    {
        // One value serves all left rows, which a join without keys would compare with it one by one.
        let has_null = build::named(aggregate_call("max", right.clone().is_null())?, ids.fresh("has_null"));
        let has_null = uncorrelated_scalar(build::aggregate(rows.clone(), Vec::new(), vec![has_null])?, ids)?;
        let unknown_if = has_null.clone().is_true().or(left.clone().is_null().and(has_null.is_not_null()));
        return Ok(Probes { matches: probe(rows, Some(test)), unknowns: Vec::new(), unknown_if: Some(unknown_if) });
    }
    let unknown = test.clone().is_null();
    let unknowns = match &comparisons[..] {
        [Comparison { left, op: Operator::Eq, right }] => {
            let is_null = ids.fresh("is_null");
            let flagged = build::extend(rows.clone(), vec![(is_null.clone(), right.clone().is_null())])?;
            let summary = group_exactly(flagged, [keys, vec![is_null.clone()]].concat(), Vec::new(), ids)?;
            vec![probe(summary, Some(left.clone().is_null().or(Expr::Column(is_null))))]
        }
        [_, _, ..] => {
            let any_null = |side: fn(&Comparison) -> &Expr| {
                disjunction(comparisons.iter().map(|comparison| side(comparison).clone().is_null()))
                    .unwrap_or(lit(false))
            };
            // As a key, this spares the left rows without a NULL from meeting any right row.
            let always = ids.fresh("always");
            let for_left_nulls = any_null(|comparison| &comparison.left).eq(Expr::Column(always.clone()));
            vec![
                probe(
                    build::filter(rows.clone(), Some(any_null(|comparison| &comparison.right)))?,
                    Some(unknown.clone()),
                ),
                probe(build::extend(rows.clone(), vec![(always, lit(true))])?, Some(for_left_nulls.and(unknown))),
            ]
        }
        _ => vec![probe(rows.clone(), Some(unknown))],
    };
    Ok(Probes { matches: probe(rows, Some(test)), unknowns, unknown_if: None })
}

/// A value exceeds any of some others if it exceeds their least. A NULL among them is kept as a row of its own.
fn against_extreme(
    rows: &LogicalPlan,
    keys: &[Column],
    Comparison { left, op, right }: &Comparison,
    ids: &mut ColumnIds,
) -> Result<Option<(LogicalPlan, Expr)>> {
    let function = match op {
        Operator::Gt | Operator::GtEq => "min",
        Operator::Lt | Operator::LtEq => "max",
        _ => return Ok(None),
    };
    if !is_repeatable_aggregate(function, &[right.get_type(rows.schema())?]) {
        return Ok(None);
    }
    let (is_null, extreme) = (ids.fresh("is_null"), ids.fresh(function));
    let flagged = build::extend(rows.clone(), vec![(is_null.clone(), right.clone().is_null())])?;
    let functions = vec![build::named(aggregate_call(function, right.clone())?, extreme.clone())];
    let extremes = group_exactly(flagged, [keys, &[is_null]].concat(), functions, ids)?;
    Ok(Some((extremes, binary_expr(left.clone(), *op, Expr::Column(extreme)))))
}

impl Comparison {
    fn of(expr: &Expr, of_right: &[Column]) -> Option<Self> {
        use Operator::*;
        match expr {
            Expr::Not(inner) => {
                Self::of(inner, of_right).and_then(|inner| Some(Self { op: inner.op.negate()?, ..inner }))
            }
            Expr::BinaryExpr(BinaryExpr { left, op: op @ (Eq | NotEq | Lt | LtEq | Gt | GtEq), right }) => {
                let is_separate = left.column_refs().iter().all(|column| !of_right.contains(column))
                    && right.column_refs().iter().all(|column| of_right.contains(column));
                is_separate.then(|| Self { left: *left.clone(), op: *op, right: *right.clone() })
            }
            _ => None,
        }
    }
}
