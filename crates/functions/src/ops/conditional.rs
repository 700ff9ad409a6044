//! `CASE`, `IF`, `COALESCE` and `NULLIF`.

use arrow::array::{Array, ArrayRef};
use arrow::compute::kernels::zip::zip;
use arrow::compute::{interleave, is_not_null};
use arrow::datatypes::DataType;
use datafusion::common::{Result, internal_datafusion_err};
use datafusion::logical_expr::{Case, Expr};
use itertools::Itertools;

use super::compare::{Comparison, candidate_key, compare};
use super::constant::{can_repeat, is_trivial};
use super::key::key;
use super::literal;
use super::logic::condition;
use super::operands::{Purpose, comparands, read_text, unify};
use super::order::compare_arrays;
use super::select::choose;
use crate::cast::{cast_array, conversion_failures};
use crate::error::{invalid_query, not_supported};
use crate::failure::rules::{CallSite, Failures, never_if_flat};
use crate::lambda::{Lambda, call_kernel};
use crate::types::common_supertype;
use crate::{Call, Context, Invocation, Kernel, Registry, Type, Typed};

const COALESCE: Kernel = Kernel::new("$coalesce", first_given).fails(never_if_flat).called_on_null();
const OR_ELSE: Kernel = Kernel::new("$or_else", first_or_else).called_on_null();
const NULLIF: Kernel = Kernel::new("$nullif", unless_equal).fails(on_unifying).called_on_null();

pub fn register(registry: &mut Registry) {
    registry.kernels(&[COALESCE, OR_ELSE, NULLIF]);
    let coalescing = |call: Call| Ok(coalesce(call.args, call.context)?.expr);
    registry.scalar("coalesce", "The first argument that is not NULL.").lower("T... -> T", coalescing);
    registry
        .scalar("ifnull", "The first argument, or the second if that is NULL.")
        .alias("nvl")
        .extension()
        .lower("T, T -> T", coalescing);
    registry.scalar("nvl2", "The second argument, or the third if the first is NULL.").extension().lower(
        "U, T, T -> T",
        |mut call| {
            let [tested, then, otherwise] = call.take()?;
            Ok(if_then(super::is_null(tested), otherwise, Some(then), call.context)?.expr)
        },
    );
    registry.scalar("nullif", "NULL if the arguments are equal, and otherwise the first.").lower(
        "T, U -> T",
        |mut call| {
            let [value, other] = call.take()?;
            Ok(nullif(value, other, call.context)?.expr)
        },
    );
    let choosing = |call: Call| {
        let mut args = call.args.into_iter();
        let (test, then) = args.next_tuple().ok_or_else(|| internal_datafusion_err!("if lacks an argument"))?;
        Ok(if_then(test, then, args.next(), call.context)?.expr)
    };
    registry
        .scalar("if", "The second argument if the first is true, and otherwise the third, or NULL.")
        .lower("boolean, T -> T", choosing)
        .lower("boolean, T, T -> T", choosing);
}

pub fn case(
    operand: Option<Typed>,
    whens: Vec<(Typed, Typed)>,
    otherwise: Option<Typed>,
    context: &Context,
) -> Result<Typed> {
    let (tests, results): (Vec<Typed>, Vec<Typed>) = whens.into_iter().unzip();
    let (operand, tests) = match operand {
        None => (None, tests.into_iter().map(|test| condition(test, context)).try_collect()?),
        Some(operand) => matching(operand, tests, context)?,
    };
    let (mut results, ty) = unify(results.into_iter().chain(otherwise).collect(), "the results of CASE", context)?;
    if ty == Type::Unknown {
        return Ok(literal::null());
    }
    let otherwise = results.split_off(tests.len()).pop().map(Box::new);
    let whens = tests.into_iter().map(Box::new).zip(results.into_iter().map(Box::new)).collect();
    Ok(Typed::new(Expr::Case(Case::new(operand.map(Box::new), whens, otherwise)), ty))
}

/// The operand and the tests of `CASE operand WHEN`.
fn matching(operand: Typed, tests: Vec<Typed>, context: &Context) -> Result<(Option<Expr>, Vec<Expr>)> {
    let mut tests = comparands(std::iter::once(operand).chain(tests).collect(), context)?;
    let operand = tests.remove(0);
    if !operand.ty.is_nested() && operand.ty != Type::Unknown {
        return Ok((Some(key(operand)), tests.into_iter().map(candidate_key).collect()));
    }
    if tests.len() > 1 && !can_repeat(&operand.expr) {
        return Err(not_supported("CASE on an array, map or row that is random or long to write"));
    }
    let equals = |test| compare(Comparison::Eq, operand.clone(), test, context).map(|test| test.expr);
    Ok((None, tests.into_iter().map(equals).try_collect()?))
}

pub fn if_then(test: Typed, then: Typed, otherwise: Option<Typed>, context: &Context) -> Result<Typed> {
    case(None, vec![(test, then)], otherwise, context)
}

pub fn coalesce(values: Vec<Typed>, context: &Context) -> Result<Typed> {
    let (mut exprs, ty) = unify(values, "the arguments of coalesce", context)?;
    exprs.retain(|expr| !expr.as_literal().is_some_and(|literal| literal.is_null()));
    let Some(last) = exprs.pop().filter(|_| ty != Type::Unknown) else { return Typed::null(ty) };
    // From the right, so that each argument is computed only for the rows that need it.
    let or_else = |rest: Expr, first: Expr| {
        // `CASE` computes `first` twice.
        if is_trivial(&first) || (!is_trivial(&rest) && can_repeat(&first)) {
            let mut whens = vec![(Box::new(first.clone().is_not_null()), Box::new(first))];
            return Ok(Expr::Case(match rest {
                Expr::Case(Case { expr: None, when_then_expr, else_expr }) => {
                    whens.extend(when_then_expr);
                    Case::new(None, whens, else_expr)
                }
                rest => Case::new(None, whens, Some(Box::new(rest))),
            }));
        }
        let [first, rest] = [first, rest].map(|expr| Typed::new(expr, ty.clone()));
        if is_trivial(&rest.expr) {
            return Ok(COALESCE.call(vec![first, rest], ty.clone(), context).expr);
        }
        let rest = Lambda::bind(&[], |_| Ok(rest))?;
        call_kernel(OR_ELSE, vec![first, rest.into()], ty.clone(), context).map(|call| call.expr)
    };
    Ok(Typed::new(exprs.into_iter().try_rfold(last, or_else)?, ty))
}

fn first_given(call: &Invocation) -> Result<ArrayRef> {
    let first = call.array(0)?;
    let is_plain = first.data_type().is_primitive() || *first.data_type() == DataType::Utf8View;
    match first.nulls().filter(|given| given.null_count() > 0) {
        None => Ok(first),
        Some(given) if is_plain && first.data_type() == call.raw(1).data_type() => {
            choose(given.inner(), &first, call.raw(1))
        }
        Some(_) => Ok(zip(&is_not_null(&first)?, &first, &call.array(1)?)?),
    }
}

/// The second argument is a lambda, which is applied only to the rows that need it.
fn first_or_else(call: &Invocation) -> Result<ArrayRef> {
    let first = call.array(0)?;
    let (mut picks, mut missing) = (Vec::from_iter((0..first.len()).map(|row| (0, row))), Vec::new());
    for row in (0..first.len()).filter(|row| first.is_null(*row)) {
        picks[row] = (1, missing.len());
        missing.push(row as u32);
    }
    if missing.is_empty() {
        return Ok(first);
    }
    Ok(interleave(&[&first, &call.lambda(1)?.apply(&[], &missing)?], &picks)?)
}

/// It has the type of its first argument.
pub fn nullif(value: Typed, other: Typed, context: &Context) -> Result<Typed> {
    if value.ty == Type::Unknown {
        return Ok(value);
    }
    let (ty, is_text) = (value.ty.clone(), value.ty.is_text());
    let args = if is_text { vec![value, other] } else { read_text(vec![value, other], Purpose::Compare, context)? };
    common_type(&ty, &args[1].ty, context)?;
    Ok(NULLIF.call(args, ty, context))
}

fn common_type(a: &Type, b: &Type, context: &Context) -> Result<Type> {
    common_supertype(a, b, context.zone).ok_or_else(|| invalid_query(format!("cannot compare {a} with {b}")))
}

/// How `nullif` can fail, which converts both its arguments to compare them.
fn on_unifying(call: &CallSite) -> Failures {
    let types = &call.binding.args;
    match common_supertype(&types[0], &types[1], call.binding.zone) {
        Some(to) if to.is_text() => Failures::NEVER,
        Some(to) => {
            types.iter().map(|from| conversion_failures(call, from, &to)).fold(never_if_flat(call), Failures::or)
        }
        None => Failures::UNKNOWN,
    }
}

fn unless_equal(call: &Invocation) -> Result<ArrayRef> {
    let context = call.context();
    let ty = common_type(call.arg_type(0), call.arg_type(1), &context)?;
    // Text is compared as if it were padded, so it need not be.
    let to = if ty.is_text() { &Type::VARCHAR } else { &ty };
    let operand = |position| cast_array(&call.array(position)?, call.arg_type(position), to, &context);
    Ok(arrow::compute::nullif(&call.array(0)?, &compare_arrays(Comparison::Eq, &operand(0)?, &operand(1)?, &ty)?)?)
}
