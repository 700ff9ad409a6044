//! Chooses the overload of a call, and converts the arguments to its types.

use datafusion::common::{DataFusionError, Result, internal_datafusion_err};
use holdfast_protocol::ErrorCode;
use itertools::Itertools;

use super::signature::{Fit, Shape};
use super::{Body, Call, Function, Overload, registry};
use crate::cast::coerce;
use crate::error::{error, invalid_query};
use crate::lambda::{Lambda, call_kernel};
use crate::ops::literal;
use crate::types::can_coerce;
use crate::{Context, Type, Typed};

#[derive(Clone)]
pub enum Argument {
    Value(Typed),
    /// Its body can be bound only once the other arguments have given its parameters their types.
    Lambda {
        arity: usize,
    },
}

/// Every other alias is an extension.
#[rustfmt::skip]
const TRINOS_ALIASES: &[&str] = &[
    "any_value", "ceil", "day_of_month", "dow", "doy", "every", "parse_presto_data_size", "pow", "rand", "stddev", "substr",
    "variance", "week_of_year", "yow",
];

/// Binds the body of the lambda at a position, with its parameters' names standing for the given values.
pub type BindLambda<'a> = &'a mut dyn FnMut(usize, Vec<Typed>) -> Result<Typed>;

/// Calls a function or an operator, by its name in lower case.
pub fn call(name: &str, args: Vec<Typed>, context: &Context) -> Result<Typed> {
    let args = args.into_iter().map(Argument::Value).collect();
    call_with_lambdas(name, args, context, &mut |_, _| Err(internal_datafusion_err!("{name} has no lambda")))
}

/// A lambda is bound again if its result widens its own parameters, as in `reduce`.
pub fn call_with_lambdas(name: &str, args: Vec<Argument>, context: &Context, bind_lambda: BindLambda) -> Result<Typed> {
    let function = registry().get(name).ok_or_else(|| not_found(name))?;
    let mut lambdas = Lambdas { bind: bind_lambda, bound: Vec::new() };
    let chosen = choose(function, &args, &mut lambdas, context)?;
    let is_our_alias = name != function.name && !name.starts_with('$') && !TRINOS_ALIASES.contains(&name);
    // Trino has the subscript of a row, which is an extension only in coming last.
    let is_ours = |(overload, _): &(&Overload, Fit)| overload.is_extension && name != "$subscript";
    context.check_extension(is_our_alias || chosen.as_ref().is_none_or(is_ours))?;
    let (overload, fit, args) = match chosen {
        Some((overload, fit)) => (overload, fit, args),
        None => with_text_read(function, &args, &mut lambdas, context)?.ok_or_else(|| no_fit(name, function, &args))?,
    };
    let convert = |(position, (arg, ty)): (usize, (Argument, Type))| match (arg, &ty) {
        (Argument::Value(value), _) => coerce(value, &ty, context),
        (Argument::Lambda { .. }, Type::Function(parameters, result)) => {
            let lambda = lambdas.get(position, parameters)?.clone();
            Ok(Lambda { body: coerce(lambda.body, result, context)?, ..lambda }.into())
        }
        (Argument::Lambda { .. }, _) => Err(internal_datafusion_err!("a lambda was taken for {ty}")),
    };
    let args: Vec<Typed> = args.into_iter().zip(fit.parameters).enumerate().map(convert).try_collect()?;
    let returns = match &overload.returns {
        Some(returns) => returns(&args, context)?,
        None => fit.result.ok_or_else(|| internal_datafusion_err!("{name}({}) has no result type", overload.text))?,
    };
    match &overload.body {
        Body::Kernel(kernel) => call_kernel(*kernel, args, returns, context),
        Body::Lower(lower) => Ok(Typed::new(lower(Call { args, returns: returns.clone(), context })?, returns)),
    }
}

/// Remembers each binding, or lambdas inside lambdas would be bound exponentially often.
struct Lambdas<'a> {
    bind: BindLambda<'a>,
    bound: Vec<(usize, Lambda)>,
}

impl Lambdas<'_> {
    fn get(&mut self, position: usize, parameters: &[Type]) -> Result<&Lambda> {
        let known = self.bound.iter().position(|(at, lambda)| *at == position && lambda.types == parameters);
        if known.is_none() {
            self.bound.push((position, Lambda::bind(parameters, |variables| (self.bind)(position, variables))?));
        }
        Ok(&self.bound[known.unwrap_or(self.bound.len() - 1)].1)
    }
}

/// The overload that needs no conversion, or else the one with the narrowest parameters, or else the first.
fn choose<'a>(
    function: &'a Function,
    args: &[Argument],
    lambdas: &mut Lambdas,
    context: &Context,
) -> Result<Option<(&'a Overload, Fit)>> {
    let shapes = args.iter().map(|arg| match arg {
        Argument::Value(value) => Shape::Value(&value.ty),
        Argument::Lambda { arity } => Shape::Lambda { arity: *arity },
    });
    let shapes = shapes.collect_vec();
    let is_exact = |fit: &Fit| {
        shapes.iter().zip(&fit.parameters).all(|(shape, ty)| !matches!(shape, Shape::Value(actual) if *actual != ty))
    };
    let is_narrower = |a: &Fit, b: &Fit| a.parameters.iter().zip(&b.parameters).all(|(a, b)| can_coerce(a, b));
    for extensions in [false, true] {
        let mut best: Option<(&Overload, Fit)> = None;
        for overload in function.overloads.iter().filter(|overload| overload.is_extension == extensions) {
            let mut lambda_result = |position, types: &[Type]| Ok(lambdas.get(position, types)?.body.ty.clone());
            let Some(fit) = overload.signature.fit(&shapes, context.zone, &mut lambda_result)? else { continue };
            if is_exact(&fit) {
                return Ok(Some((overload, fit)));
            }
            if best.as_ref().is_none_or(|(_, best)| is_narrower(&fit, best) && !is_narrower(best, &fit)) {
                best = Some((overload, fit));
            }
        }
        if best.is_some() {
            return Ok(best);
        }
    }
    Ok(None)
}

/// An extension: where no overload takes them as text, as few literals as possible stand for the values that they spell.
fn with_text_read<'a>(
    function: &'a Function,
    args: &[Argument],
    lambdas: &mut Lambdas,
    context: &Context,
) -> Result<Option<(&'a Overload, Fit, Vec<Argument>)>> {
    const MAX_READ: usize = 4;
    let spelled = args.iter().enumerate().filter_map(|(position, arg)| match arg {
        Argument::Value(value @ Typed { ty: Type::Varchar(_), .. }) => {
            Some((position, literal::spelled(value.as_literal()?.try_as_str()??)?))
        }
        _ => None,
    });
    for read in spelled.take(MAX_READ).powerset().skip(1) {
        let mut args = args.to_vec();
        read.into_iter().for_each(|(position, value)| args[position] = Argument::Value(value));
        if let Some((overload, fit)) = choose(function, &args, lambdas, context)? {
            return Ok(Some((overload, fit, args)));
        }
    }
    Ok(None)
}

fn not_found(name: &str) -> DataFusionError {
    const MAX_TYPOS: usize = 2;
    let known = registry().public().into_keys().map(|known| (strsim::damerau_levenshtein(name, known), known));
    let hint =
        known.min().filter(|(typos, _)| *typos <= MAX_TYPOS).map(|(_, near)| format!("; did you mean '{near}'?"));
    error(ErrorCode::FunctionNotFound, format!("function '{name}' does not exist{}", hint.unwrap_or_default()))
}

fn no_fit(name: &str, function: &Function, args: &[Argument]) -> DataFusionError {
    const MAX_SHOWN: usize = 8;
    let given = args.iter().map(|arg| match arg {
        Argument::Value(value) => value.ty.to_string(),
        Argument::Lambda { .. } => "a lambda".to_owned(),
    });
    let given = given.take(MAX_SHOWN).collect_vec();
    if let Some(operator) = name.strip_prefix('$') {
        let operator = match operator {
            "add" => "+",
            "subtract" | "negate" => "-",
            "multiply" => "*",
            "divide" => "/",
            "modulus" => "%",
            "shift_left" => "<<",
            "shift_right" => ">>",
            "subscript" => "[]",
            other => &other.replace('_', " ").to_uppercase(),
        };
        return invalid_query(format!("{operator} cannot be applied to {}", given.join(" and ")));
    }
    let takes = function.overloads.iter().filter_map(|overload| overload.text.rsplit_once("->"));
    let takes = takes.take(MAX_SHOWN).map(|(parameters, _)| format!("({})", parameters.trim())).join(", ");
    let more = if function.overloads.len() > MAX_SHOWN { ", and more" } else { "" };
    invalid_query(format!("{name} does not take ({}); it takes {takes}{more}", given.join(", ")))
}

/// An overload that stands for another call may find itself again, and would then overflow the stack.
#[cfg(test)]
#[test]
fn a_call_with_arguments_of_any_type_is_resolved_or_refused() {
    let types = ["bigint", "varchar", "boolean", "date", "unknown", "real", "decimal(4,2)", "array(integer)"];
    let values = types.map(|ty| Typed::null(Type::parse(ty).unwrap()).unwrap());
    for name in registry().public().into_keys() {
        for (count, kinds) in [(1, 8), (2, 8), (3, 3)] {
            for args in std::iter::repeat_n(values[..kinds].to_vec(), count).multi_cartesian_product() {
                let code =
                    call(name, args.clone(), &Context::default()).err().map(|error| crate::classify(&error).code);
                assert_ne!(code, Some(ErrorCode::Internal), "{name} of {args:?}");
            }
        }
    }
}
