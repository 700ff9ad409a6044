//! `CASE` by masks: every condition and branch is computed for all rows, and each row then picks its own.
//!
//! DataFusion copies each branch's rows apart and splices the results together, in 128 bits or as texts. Here numbers stay
//! [narrow](super::narrow), and constant texts become codes, as the buckets of a report do.
//!
//! A condition may thus fail for a row that would never have reached it. That is no error: there is no result, and the
//! caller computes the expression as it is written.

use std::hint::select_unpredictable;

use datafusion::arrow::array::{AsArray, BooleanArray};
use datafusion::arrow::buffer::{BooleanBuffer, NullBuffer};
use datafusion::arrow::compute::{and_kleene, or_kleene};
use datafusion::arrow::datatypes::{DataType, Schema};
use datafusion::common::tree_node::TreeNode;
use datafusion::logical_expr::Operator;
use datafusion::physical_expr::ScalarFunctionExpr;
use datafusion::physical_expr::expressions::{
    BinaryExpr, CaseExpr, CastExpr, Column, InListExpr, IsNotNullExpr, IsNullExpr, Literal, NotExpr,
};
use holdfast_interrupt::processor::Vectors;
use holdfast_plan::template::Expr;
use holdfast_protocol::Optimization;

use super::expressions::{Compact, Values, can_run_for_any_value};
use super::narrow::{Node, Numbers};

/// Each branch costs a pass over all rows.
const MOST_BRANCHES: usize = 12;

/// A branch that is `None` is NULL.
pub struct Choice {
    whens: Vec<(Condition, Option<Node>)>,
    otherwise: Option<Node>,
}

pub enum Condition {
    /// Of two decimals of one type.
    Comparison(Operator, [Node; 2]),
    And(Box<[Condition; 2]>),
    Or(Box<[Condition; 2]>),
    /// DataFusion computes it, on plain columns.
    Other(Compact),
}

impl Choice {
    /// `None` unless the expression is a choice, and `branch` takes each of its values that is not a constant NULL.
    pub fn new(
        expr: &Expr,
        schema: &Schema,
        depth: usize,
        mut branch: impl FnMut(&Expr) -> Option<Node>,
    ) -> Option<Self> {
        let (whens, otherwise) = branches_of(expr)?;
        // The first condition sees all rows in any case.
        let is_affordable = whens.iter().skip(1).all(|(when, _)| is_cheap(when)) && can_run_for_any_value(expr);
        let data_type = expr.data_type(schema).ok().filter(|_| is_affordable)?;
        let mut value = |value: &Expr| match value.downcast_ref::<Literal>() {
            Some(constant) if constant.value().is_null() => Some(None),
            _ => (is_cheap(value) && value.data_type(schema).ok()? == data_type).then(|| branch(value))?.map(Some),
        };
        let whens = whens.into_iter().map(|(when, then)| Some((Condition::new(when, schema, depth)?, value(then)?)));
        Some(Self { whens: whens.collect::<Option<_>>()?, otherwise: otherwise.map_or(Some(None), value)? })
    }

    /// Has a value for each row.
    pub fn evaluate(&self, columns: &mut Values) -> Option<Numbers> {
        Optimization::ChoiceByMasks.is_enabled().then_some(())?;
        let rows = columns.rows();
        let all = |is_set| if is_set { BooleanBuffer::new_set(rows) } else { BooleanBuffer::new_unset(rows) };
        let valid_of = |side: &Option<Numbers>| match side {
            Some((_, Some(nulls))) => nulls.inner().clone(),
            side => all(side.is_some()),
        };
        let side = |node: &Option<Node>, columns: &mut Values| match node {
            Some(node) => node.evaluate(columns).map(Some),
            None => Some(None),
        };
        let otherwise = side(&self.otherwise, columns)?;
        let (mut valid, mut values) = (valid_of(&otherwise), otherwise.map(|(values, _)| values));
        // Backwards, so that the first condition that holds has the last word.
        for (when, then) in self.whens.iter().rev() {
            let (holds, known) = when.evaluate(columns)?.into_parts();
            let holds = known.map_or_else(|| holds.clone(), |known| &holds & known.inner());
            let then = side(then, columns)?;
            valid = &(&holds & &valid_of(&then)) | &(&!&holds & &valid);
            values = match (then, values) {
                (Some((then, _)), Some(rest)) => Some(pick(&holds, [&then, &rest]).into()),
                (then, rest) => then.map(|(values, _)| values).or(rest),
            };
        }
        let values = values.map(|values| if values.len() == rows { values } else { vec![values[0]; rows].into() })?;
        Optimization::ChoiceByMasks.record(1);
        Some((values, Some(NullBuffer::new(valid)).filter(|nulls| nulls.null_count() > 0)))
    }
}

/// The conditions and values of `CASE WHEN`, and its `ELSE`. The optimizer has made the plainest into chains of `$select`.
#[allow(clippy::type_complexity)]
fn branches_of(expr: &Expr) -> Option<(Vec<(&Expr, &Expr)>, Option<&Expr>)> {
    let (mut whens, mut rest) = (Vec::new(), Some(expr));
    while let Some(expr) = rest.filter(|_| whens.len() <= MOST_BRANCHES) {
        if let Some(case) = expr.downcast_ref::<CaseExpr>().filter(|case| case.expr().is_none()) {
            whens.extend(case.when_then_expr().iter().map(|(when, then)| (when, then)));
            rest = case.else_expr();
        } else if let Some(call) = expr.downcast_ref::<ScalarFunctionExpr>()
            && let ("$select", [when, then, otherwise]) = (call.name(), call.args())
        {
            whens.push((when, then));
            rest = Some(otherwise);
        } else {
            break;
        }
    }
    (1..=MOST_BRANCHES).contains(&whens.len()).then_some((whens, rest))
}

/// Whether it only compares, or chooses among, columns, constants, and their sums and products.
pub fn is_cheap(expr: &Expr) -> bool {
    let is_dear = |node: &Expr| {
        let is_operator = node.is::<BinaryExpr>() || node.is::<NotExpr>() || node.is::<InListExpr>();
        let is_null_test = node.is::<IsNullExpr>() || node.is::<IsNotNullExpr>();
        let is_value = node.is::<Column>() || node.is::<Literal>() || node.is::<CastExpr>() || node.is::<CaseExpr>();
        let call = node.downcast_ref::<ScalarFunctionExpr>();
        let is_quick_call =
            call.is_some_and(|call| matches!(call.name(), "$add" | "$subtract" | "$multiply" | "$select"));
        Ok(!(is_operator || is_null_test || is_value || is_quick_call))
    };
    matches!(expr.exists(is_dear), Ok(false))
}

impl Condition {
    pub fn new(expr: &Expr, schema: &Schema, depth: usize) -> Option<Self> {
        let by_parts = expr.downcast_ref::<BinaryExpr>().and_then(|binary| Self::by_parts(binary, schema, depth));
        by_parts.or_else(|| Compact::new(expr).ok().map(Self::Other))
    }

    /// `None` unless it compares decimals somewhere.
    pub fn by_parts(binary: &BinaryExpr, schema: &Schema, depth: usize) -> Option<Self> {
        use Operator::*;
        let (left, right, depth) = (binary.left(), binary.right(), depth.checked_sub(1)?);
        match *binary.op() {
            operator @ (Eq | NotEq | Lt | LtEq | Gt | GtEq) => {
                let data_type = left.data_type(schema).ok().filter(|it| matches!(it, DataType::Decimal128(..)))?;
                (right.data_type(schema).ok()? == data_type).then_some(())?;
                Some(Self::Comparison(operator, [Node::new(left, schema, depth)?, Node::new(right, schema, depth)?]))
            }
            // DataFusion may spare a dear right side the rows that the left one has settled.
            operator @ (And | Or) if is_cheap(right) => {
                let sides = Box::new([Self::new(left, schema, depth)?, Self::new(right, schema, depth)?]);
                let has_decimals = sides.iter().any(|side| !matches!(side, Self::Other(_)));
                has_decimals.then(|| if operator == And { Self::And(sides) } else { Self::Or(sides) })
            }
            _ => None,
        }
    }

    pub fn evaluate(&self, columns: &mut Values) -> Option<BooleanArray> {
        match self {
            Self::Comparison(operator, [left, right]) => {
                let (left, right, rows) = (left.evaluate(columns)?, right.evaluate(columns)?, columns.rows());
                let (a, b) = (&left.0[..], &right.0[..]);
                let holds = match operator {
                    Operator::Eq => compare([a, b], rows, |a, b| a == b),
                    Operator::NotEq => !&compare([a, b], rows, |a, b| a == b),
                    Operator::Lt => compare([a, b], rows, |a, b| a < b),
                    Operator::GtEq => !&compare([a, b], rows, |a, b| a < b),
                    Operator::Gt => compare([b, a], rows, |a, b| a < b),
                    _ => !&compare([b, a], rows, |a, b| a < b),
                };
                Some(BooleanArray::new(holds, NullBuffer::union(left.1.as_ref(), right.1.as_ref())))
            }
            Self::And(sides) => and_kleene(&sides[0].evaluate(columns)?, &sides[1].evaluate(columns)?).ok(),
            Self::Or(sides) => or_kleene(&sides[0].evaluate(columns)?, &sides[1].evaluate(columns)?).ok(),
            Self::Other(compact) => columns.by_rows(compact, None).ok()?.as_boolean_opt().cloned(),
        }
    }
}

/// Calls `visit` for each 64 rows, with their number and the values of both sides. A side with one value is a constant.
/// Only with a known number of rows does a loop become vector instructions, so the last rows are padded.
#[inline(always)]
fn in_words(sides: [&[i64]; 2], rows: usize, mut visit: impl FnMut(usize, &[i64; 64], &[i64; 64])) {
    let [(left, left_end), (right, right_end)] = sides.map(|side| {
        let ((whole, rest), mut end) = (side.as_chunks::<64>(), [side[0]; 64]);
        end[..rest.len()].copy_from_slice(rest);
        (whole, end)
    });
    for word in 0..rows.div_ceil(64) {
        visit(word, left.get(word).unwrap_or(&left_end), right.get(word).unwrap_or(&right_end));
    }
}

fn compare(sides: [&[i64]; 2], rows: usize, test: impl Fn(i64, i64) -> bool) -> BooleanBuffer {
    let mut words = vec![0_u64; rows.div_ceil(64)];
    Vectors::widest().run(
        #[inline(always)]
        || {
            in_words(
                sides,
                rows,
                #[inline(always)]
                |word, left, right| {
                    let mut bits = 0;
                    for row in 0..64 {
                        bits |= u64::from(test(left[row], right[row])) << row;
                    }
                    words[word] = bits;
                },
            )
        },
    );
    BooleanBuffer::new(words.into(), 0, rows)
}

/// The first side's values where `holds` is set, and else the second's.
fn pick(holds: &BooleanBuffer, sides: [&[i64]; 2]) -> Vec<i64> {
    let words = Vec::from_iter(holds.bit_chunks().iter_padded());
    let mut values = Vec::with_capacity(holds.len().next_multiple_of(64));
    Vectors::widest().run(
        #[inline(always)]
        || {
            in_words(
                sides,
                holds.len(),
                #[inline(always)]
                |word, then, otherwise| {
                    let (bits, mut picked) = (words[word], [0; 64]);
                    for row in 0..64 {
                        picked[row] = select_unpredictable(bits >> row & 1 == 1, then[row], otherwise[row]);
                    }
                    values.extend_from_slice(&picked);
                },
            )
        },
    );
    values.truncate(holds.len());
    values
}

#[cfg(test)]
mod tests {
    use itertools::iproduct;

    use super::*;

    #[test]
    fn any_number_of_rows_is_compared_and_picked_with_constants_on_either_side() {
        for (rows, constants) in iproduct!([1, 2, 63, 64, 65, 128, 1000], 0..4) {
            let [left, right] = [(1, 7), (2, 11)].map(|(bit, step)| {
                Vec::from_iter((0..if constants & bit > 0 { 1 } else { rows }).map(|row| (row as i64 + 1) * step % 13))
            });
            let pairs = || (0..rows).map(|row| (left[row % left.len()], right[row % right.len()]));
            let is_less = compare([&left, &right], rows, |a, b| a < b);
            assert!(is_less.iter().eq(pairs().map(|(a, b)| a < b)));
            assert!(pick(&is_less, [&left, &right]).into_iter().eq(pairs().map(|(a, b)| a.min(b))));
        }
    }
}
