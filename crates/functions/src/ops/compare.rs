//! `=`, `<` and their like, `IS DISTINCT FROM`, `BETWEEN` and `IN`.
//!
//! Wherever it can, a comparison comes out as DataFusion's own, with a column left bare: that is what prunes files,
//! feeds the estimates and becomes the key of a join.

use std::cmp::Ordering;
use std::sync::Arc;

use arrow::array::{ArrayRef, BooleanArray};
use arrow::compute::and_kleene;
use datafusion::common::{Result, ScalarValue, internal_datafusion_err};
use datafusion::logical_expr::{Expr, Operator, binary_expr, lit};
use itertools::Itertools;

use super::constant::{can_repeat, fold};
use super::in_list::is_in;
use super::key::{key, low_key};
use super::logic::{and, boolean, not};
use super::operands::{Purpose, comparands, is_unpadded, read_text};
use super::order::{check_orderable, compare_arrays};
use crate::cast::cast_scalar;
use crate::failure::rules::never_if_flat;
use crate::kernel::BoundKernel;
use crate::types::{MAX_DECIMAL_PRECISION, common_supertype};
use crate::{Context, Invocation, Kernel, Registry, Type, Typed, Zone};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Comparison {
    Eq,
    NotEq,
    Lt,
    LtEq,
    Gt,
    GtEq,
}

impl Comparison {
    pub fn accepts(self, ordering: Ordering) -> bool {
        match self {
            Self::Eq => ordering.is_eq(),
            Self::NotEq => ordering.is_ne(),
            Self::Lt => ordering.is_lt(),
            Self::LtEq => ordering.is_le(),
            Self::Gt => ordering.is_gt(),
            Self::GtEq => ordering.is_ge(),
        }
    }

    pub fn is_equality(self) -> bool {
        matches!(self, Self::Eq | Self::NotEq)
    }

    pub fn is_greater(self) -> bool {
        matches!(self, Self::Gt | Self::GtEq)
    }

    /// For the operands the other way round.
    pub fn swapped(self) -> Self {
        match self {
            Self::Eq | Self::NotEq => self,
            Self::Lt => Self::Gt,
            Self::LtEq => Self::GtEq,
            Self::Gt => Self::Lt,
            Self::GtEq => Self::LtEq,
        }
    }

    fn of(self, left: Expr, right: Expr) -> Typed {
        use Operator::*;
        boolean(binary_expr(left, [Eq, NotEq, Lt, LtEq, Gt, GtEq][self as usize], right))
    }
}

/// In the order of `Comparison`.
const KERNELS: [Kernel; 6] = [
    Kernel::new("$equal", |call| by_kernel(call, Comparison::Eq)).fails(never_if_flat),
    Kernel::new("$not_equal", |call| by_kernel(call, Comparison::NotEq)).fails(never_if_flat),
    Kernel::new("$less", |call| by_kernel(call, Comparison::Lt)).fails(never_if_flat),
    Kernel::new("$less_or_equal", |call| by_kernel(call, Comparison::LtEq)).fails(never_if_flat),
    Kernel::new("$greater", |call| by_kernel(call, Comparison::Gt)).fails(never_if_flat),
    Kernel::new("$greater_or_equal", |call| by_kernel(call, Comparison::GtEq)).fails(never_if_flat),
];
const BETWEEN: Kernel = Kernel::new("$between", is_between).fails(never_if_flat).called_on_null();
const IN: Kernel = Kernel::new("$in", is_in).fails(never_if_flat).called_on_null();

pub fn register(registry: &mut Registry) {
    registry.kernels(&KERNELS);
    registry.kernels(&[BETWEEN, IN]);
}

pub fn compare(comparison: Comparison, left: Typed, right: Typed, context: &Context) -> Result<Typed> {
    if comparison.is_equality()
        && let Some(pairs) = fields_of_rows(&left, &right)
    {
        let equal = all(pairs.into_iter().map(|(left, right)| compare(Comparison::Eq, left, right, context)))?;
        return if comparison == Comparison::Eq { Ok(equal) } else { not(equal, context) };
    }
    let [left, right] = pair(read_text(vec![fold(left), fold(right)], Purpose::Compare, context)?)?;
    if let Some((comparison, bound)) = narrowed(comparison, &left.ty, &right, context) {
        return Ok(comparison.of(left.expr, bound));
    }
    if let Some((comparison, bound)) = narrowed(comparison.swapped(), &right.ty, &left, context) {
        return Ok(comparison.of(right.expr, bound));
    }
    let [left, right] = pair(comparands(vec![left, right], context)?)?;
    if !comparison.is_equality() {
        check_orderable(&left.ty)?;
    }
    Ok(match &left.ty {
        Type::Unknown => Typed::null(Type::Boolean)?,
        ty if ty.is_nested() || (is_unpadded(ty) && !comparison.is_equality()) => {
            KERNELS[comparison as usize].call(vec![left, right], Type::Boolean, context)
        }
        // DataFusion's `=` makes the zeros one, and nothing else equals a number.
        ty if ty.is_float() && comparison.is_equality() && is_number(&right) => comparison.of(left.expr, key(right)),
        // No comparison with NaN holds but `<>`. So it is the greatest value on the side that must be the lesser, and
        // the least on the other. Each side stays a function of itself alone, as a join needs.
        ty if ty.is_float() && comparison.is_greater() => comparison.of(low_key(left), key(right)),
        ty if ty.is_float() => comparison.of(key(left), low_key(right)),
        _ => comparison.of(key(left), key(right)),
    })
}

/// For an `=` between the nested values of two columns: a comparison that holds wherever it does, and can be hashed.
pub fn implied_equality(condition: &Expr) -> Option<Expr> {
    let Expr::ScalarFunction(call) = condition else { return None };
    let bound = BoundKernel::of(&call.func).filter(|it| it.kernel().name == KERNELS[Comparison::Eq as usize].name)?;
    let ([left, right], [ty, other]) = (&call.args[..], &bound.binding().args[..]) else { return None };
    let is_key = |side: &Expr| side.any_column_refs() && !side.is_volatile();
    let key_of = |side: &Expr| key(Typed::new(side.clone(), ty.clone()));
    (ty == other && is_key(left) && is_key(right)).then(|| key_of(left).eq(key_of(right)))
}

pub fn is_distinct_from(left: Typed, right: Typed, context: &Context) -> Result<Typed> {
    let [left, right] = pair(comparands(vec![left, right], context)?)?;
    Ok(match left.ty {
        Type::Unknown => Typed::boolean(false),
        _ => boolean(binary_expr(key(left), Operator::IsDistinctFrom, key(right))),
    })
}

pub fn between(value: Typed, low: Typed, high: Typed, context: &Context) -> Result<Typed> {
    let operands = read_text(vec![value, fold(low), fold(high)], Purpose::Compare, context)?;
    let value = operands[0].clone();
    if can_repeat(&value.expr) {
        // The bounds bring the type of all three with them, and the value may still stay bare. Exact numbers compare
        // alike in any type, and might not fit that one.
        let are_exact = operands.iter().all(|operand| operand.ty.is_numeric() && !operand.ty.is_float());
        let common = if are_exact { operands.clone() } else { comparands(operands.clone(), context)? };
        // So do two dates, though where the clocks change one may become a time of the day before.
        let is_date = |at: usize| value.ty == Type::Date && operands[at].ty == Type::Date;
        let [low, high] = [1, 2].map(|at| if is_date(at) { &operands[at] } else { &common[at] }.clone());
        let from_low = compare(Comparison::GtEq, value.clone(), low, context)?;
        return and(from_low, compare(Comparison::LtEq, value, high, context)?, context);
    }
    let operands = comparands(operands, context)?;
    check_orderable(&operands[0].ty)?;
    Ok(BETWEEN.call(operands, Type::Boolean, context))
}

pub fn in_list(value: Typed, list: Vec<Typed>, context: &Context) -> Result<Typed> {
    let operands = std::iter::once(value).chain(list.into_iter().map(fold)).collect();
    let mut list = read_text(operands, Purpose::Compare, context)?;
    let value = list.remove(0);
    let narrow = |item: Typed| match narrowed(Comparison::Eq, &value.ty, &item, context) {
        Some((_, item)) => Typed::new(item, value.ty.clone()),
        None => item,
    };
    let list = list.into_iter().map(narrow).collect_vec();
    let mut list = comparands(std::iter::once(value).chain(list).collect(), context)?;
    if list[0].ty.is_nested() || list[0].ty == Type::Unknown || list[0].expr.is_volatile() {
        return Ok(IN.call(list, Type::Boolean, context));
    }
    let value = key(list.remove(0));
    // A column may stand for a subquery. DataFusion turns a list that has shrunk to one into an `IN` that it cannot run.
    let (columns, list): (Vec<_>, Vec<_>) =
        list.into_iter().map(candidate_key).partition(|item| matches!(item, Expr::Column(_)));
    let listed = (!list.is_empty()).then(|| value.clone().in_list(list, false));
    let tests = listed.into_iter().chain(columns.into_iter().map(|column| value.clone().eq(column)));
    Ok(boolean(tests.tree_reduce(Expr::or).unwrap_or(lit(false))))
}

/// Equals the `key` of a flat value just where SQL's `=` holds.
pub fn candidate_key(value: Typed) -> Expr {
    if value.ty.is_float() { low_key(value) } else { key(value) }
}

fn pair(values: Vec<Typed>) -> Result<[Typed; 2]> {
    values.try_into().map_err(|_| internal_datafusion_err!("a comparison has two operands"))
}

fn all(conditions: impl Iterator<Item = Result<Typed>>) -> Result<Typed> {
    let conditions: Vec<Expr> = conditions.map_ok(|condition| condition.expr).try_collect()?;
    Ok(boolean(conditions.into_iter().tree_reduce(Expr::and).unwrap_or(lit(true))))
}

fn is_number(value: &Typed) -> bool {
    match value.as_literal() {
        Some(ScalarValue::Float32(Some(value))) => !value.is_nan(),
        Some(ScalarValue::Float64(Some(value))) => !value.is_nan(),
        _ => false,
    }
}

/// Two rows that are spelled out are equal if their fields are, which can be keys of a join.
fn fields_of_rows(left: &Typed, right: &Typed) -> Option<Vec<(Typed, Typed)>> {
    let fields = |row: &Typed| match (&row.expr, &row.ty) {
        (Expr::ScalarFunction(call), Type::Row(fields)) if call.name() == "$row" => Some(
            call.args.iter().zip(fields).map(|(arg, field)| Typed::new(arg.clone(), field.ty.clone())).collect_vec(),
        ),
        _ => None,
    };
    let (left, right) = (fields(left)?, fields(right)?);
    (left.len() == right.len()).then(|| left.into_iter().zip(right).collect())
}

/// The same comparison in the type of its left side, if the right is a literal of a finer type: `n < 2.5` is `n < 3`.
///
/// That needs a conversion to the finer type that keeps the order and loses nothing, and one back that gives a
/// neighbour.
fn narrowed(comparison: Comparison, ty: &Type, constant: &Typed, context: &Context) -> Option<(Comparison, Expr)> {
    let literal = constant.as_literal().filter(|literal| !literal.is_null())?;
    let is_exact = |ty: &Type| ty.is_numeric() && !ty.is_float();
    // The literal is looked at in the zone in which the left side has its meaning.
    let finer = match (ty, common_supertype(ty, &constant.ty, context.zone)?) {
        (_, common) if common == *ty => return None,
        (_, _) if is_exact(ty) && is_exact(&constant.ty) => match constant.ty {
            // With room for the neighbour above.
            Type::Decimal { scale, .. } => Type::decimal(MAX_DECIMAL_PRECISION, scale),
            _ => constant.ty.clone(),
        },
        (Type::Date | Type::Timestamp(_), finer @ Type::Timestamp(_)) => finer,
        (Type::Date, Type::TimestampTz { precision, .. }) => Type::TimestampTz { precision, zone: Some(context.zone) },
        // In a zone with summer time, two local times may be one instant.
        (Type::Timestamp(_), Type::TimestampTz { precision, .. }) if context.zone == Zone::UTC => {
            Type::TimestampTz { precision, zone: Some(Zone::UTC) }
        }
        (Type::TimestampTz { zone: zone @ Some(_), .. }, Type::TimestampTz { precision, .. })
            if matches!(constant.ty, Type::TimestampTz { .. }) =>
        {
            Type::TimestampTz { precision, zone: *zone }
        }
        _ => return None,
    };
    let exact = cast_scalar(literal, &constant.ty, &finer, context).ok()?;
    let neighbour = cast_scalar(&exact, &finer, ty, context).ok()?;
    let comparison = match (cast_scalar(&neighbour, ty, &finer, context).ok()?.partial_cmp(&exact)?, comparison) {
        (Ordering::Equal, _) => comparison,
        (_, Comparison::Eq | Comparison::NotEq) => return None,
        (Ordering::Less, Comparison::Lt | Comparison::LtEq) => Comparison::LtEq,
        (Ordering::Less, _) => Comparison::Gt,
        (Ordering::Greater, Comparison::Lt | Comparison::LtEq) => Comparison::Lt,
        (Ordering::Greater, _) => Comparison::GtEq,
    };
    Some((comparison, lit(neighbour)))
}

fn with_first(call: &Invocation, comparison: Comparison, position: usize) -> Result<BooleanArray> {
    compare_arrays(comparison, &call.array(0)?, &call.array(position)?, call.arg_type(0))
}

fn by_kernel(call: &Invocation, comparison: Comparison) -> Result<ArrayRef> {
    Ok(Arc::new(with_first(call, comparison, 1)?))
}

fn is_between(call: &Invocation) -> Result<ArrayRef> {
    Ok(Arc::new(and_kleene(&with_first(call, Comparison::GtEq, 1)?, &with_first(call, Comparison::LtEq, 2)?)?))
}
