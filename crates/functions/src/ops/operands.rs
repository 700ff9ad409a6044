//! Brings the operands of a comparison, or the branches of a choice, to one type.

use datafusion::common::{Result, internal_err};
use datafusion::logical_expr::Expr;
use itertools::Itertools;

use super::constant::fold;
use super::literal;
use crate::cast::cast;
use crate::cast::text::parse_stand_in;
use crate::error::{invalid_query, invalid_value, not_supported, quoted};
use crate::failure::rules::never;
use crate::types::{MAX_DECIMAL_PRECISION, MAX_TIME_PRECISION, common_supertype};
use crate::{Context, Kernel, Registry, Type, Typed};

/// An unbounded `varchar` beside a `char` is a `char(65536)`. Beyond this length they are compared without padding.
const MAX_PADDED_LENGTH: u32 = 256;
/// Where no stand-in fits, a column of text beside a decimal may have so many digits before the point, or as many as the decimal has.
const MAX_WHOLE_DIGITS: u8 = 19;

const UNPADDED: Kernel =
    Kernel::of_characters("$unpadded", |call| call.map1(|text: &str| Ok(text.trim_end_matches(' ')))).fails(never);
/// The text, trimmed, unless it has more than so many digits after the point. That is a limit of ours, which `try` does not catch.
const UNROUNDED: Kernel = Kernel::of_characters("$unrounded", |call| {
    call.map2(|text: &str, most: i64| match places(text) <= most {
        true => Ok(text.trim()),
        false => Err(not_supported(format_args!("comparing the text {} without a cast to round it", quoted(text)))),
    })
});
/// For a text that is compared with decimals, which have one digit less at each end than the result.
const STAND_IN: Kernel = Kernel::of_characters("$stand_in", |call| {
    let Type::Decimal { precision, scale } = *call.returns() else { return internal_err!("a stand-in is a decimal") };
    call.map1(|text: &str| {
        parse_stand_in(text, precision - 2, scale - 1)
            .ok_or_else(|| invalid_value(format!("{} cannot be compared with an exact number", quoted(text))))
    })
});

pub fn register(registry: &mut Registry) {
    registry.kernels(&[UNPADDED, UNROUNDED, STAND_IN]);
}

/// `what` names the values in an error, as in "the branches of CASE".
pub fn unify(values: Vec<Typed>, what: &str, context: &Context) -> Result<(Vec<Expr>, Type)> {
    let values = read_text(values, Purpose::Choose, context)?;
    let ty = supertype(&values, context)
        .map_err(|(a, b)| invalid_query(format!("{what} must have one type, but {a} and {b} have none in common")))?;
    let exprs = values.into_iter().map(|value| cast(value, &ty, context).map(|value| value.expr)).try_collect()?;
    Ok((exprs, ty))
}

/// Values of one type that compare as the given ones do, but need not look like them.
pub fn comparands(values: Vec<Typed>, context: &Context) -> Result<Vec<Typed>> {
    let values = with_one_kind_of_interval(read_text(values, Purpose::Compare, context)?, context)?;
    let ty = supertype(&values, context).map_err(|(a, b)| invalid_query(format!("cannot compare {a} with {b}")))?;
    let convert = |value: Typed, to: &Type| cast(value, to, context);
    match ty {
        _ if is_unpadded(&ty) => {
            let unpadded = |value| Ok(UNPADDED.call(vec![convert(value, &Type::VARCHAR)?], ty.clone(), context));
            values.into_iter().map(|value| unpadded(value).map(fold)).collect()
        }
        // Zones do not matter here. All take that of a column, which can then stay as it is.
        Type::TimestampTz { precision, zone: None } => {
            let zone_of = |value: &Typed| if let Type::TimestampTz { zone, .. } = value.ty { zone } else { None };
            let columns = values.iter().filter(|value| value.expr.any_column_refs());
            let zone = columns.chain(&values).find_map(zone_of).unwrap_or(context.zone);
            let in_zone = |zone| Type::TimestampTz { precision, zone: Some(zone) };
            let instant = |value: Typed| match value.ty {
                Type::TimestampTz { .. } => Ok(value),
                _ => convert(value, &in_zone(context.zone)),
            };
            values.into_iter().map(|value| convert(instant(value)?, &in_zone(zone))).collect()
        }
        _ => values.into_iter().map(|value| convert(value, &ty)).collect(),
    }
}

/// An extension: beside an interval of days, a month has 30, as in PostgreSQL and DuckDB.
fn with_one_kind_of_interval(values: Vec<Typed>, context: &Context) -> Result<Vec<Typed>> {
    let has_days = values.iter().any(|value| value.ty == Type::IntervalDayTime);
    context.check_extension(has_days && values.iter().any(|value| value.ty == Type::IntervalYearMonth))?;
    let in_days = |value: Typed| match value.ty {
        Type::IntervalYearMonth if has_days => crate::call("$months_as_days", vec![value], context),
        _ => Ok(value),
    };
    values.into_iter().map(in_days).collect()
}

pub fn is_unpadded(ty: &Type) -> bool {
    matches!(ty, Type::Char(length) if *length > MAX_PADDED_LENGTH)
}

fn supertype(values: &[Typed], context: &Context) -> Result<Type, (Type, Type)> {
    values.iter().try_fold(Type::Unknown, |so_far, value| {
        common_supertype(&so_far, &value.ty, context.zone).ok_or_else(|| (so_far, value.ty.clone()))
    })
}

/// What becomes of some values.
#[derive(Clone, Copy, PartialEq)]
pub enum Purpose {
    /// One of them is the result. Then only a literal of text is read as another type.
    Choose,
    Compare,
}

/// An extension: text beside a number, a date or the like is read as one, where Trino would refuse the pair.
pub fn read_text(values: Vec<Typed>, purpose: Purpose, context: &Context) -> Result<Vec<Typed>> {
    let is_spelled_out =
        |ty: &&Type| !ty.is_text() && !ty.is_nested() && !matches!(ty, Type::Unknown | Type::Json | Type::Varbinary);
    let others = values.iter().map(|value| &value.ty).filter(is_spelled_out).cloned();
    let widest = others.reduce(|so_far, ty| common_supertype(&so_far, &ty, context.zone).unwrap_or(so_far));
    let Some(like) = widest else { return Ok(values) };
    // Two texts could have the same stand-in.
    let is_alone = purpose == Purpose::Compare && values.iter().filter(|value| value.ty.is_text()).count() == 1;
    let as_decimal = like.is_integer().then(|| common_supertype(&like, &Type::decimal(1, 0), context.zone)).flatten();
    let stand_in = match as_decimal.unwrap_or_else(|| like.clone()) {
        Type::Decimal { precision, scale } if is_alone && precision + 2 <= MAX_DECIMAL_PRECISION => {
            Some(Type::decimal(precision + 2, scale + 1))
        }
        _ => None,
    };
    let read = |value: Typed| {
        if !value.ty.is_text() || (purpose == Purpose::Choose && value.as_literal().is_none()) {
            return Ok(value);
        }
        context.check_extension(true)?;
        // Never into a type that would round it, and so make it equal what it does not.
        let text = value.as_literal().and_then(|literal| literal.try_as_str().flatten()).map(str::trim);
        let digits = |own: u8| match text.map(places) {
            Some(0) => own,
            wanted => own.max(wanted.unwrap_or(0).clamp(6, MAX_TIME_PRECISION.into()) as u8),
        };
        let has_exponent = |text| literal::number(text).is_ok_and(|number| number.ty.is_float());
        if let Some(ty) = &stand_in
            && text.map_or(!like.is_integer(), has_exponent)
        {
            return Ok(fold(STAND_IN.call(vec![cast(value, &Type::VARCHAR, context)?], ty.clone(), context)));
        }
        let ty = match (&like, text) {
            (_, Some(text)) if like.is_numeric() => match literal::number(text) {
                Ok(number) if !like.is_float() => return Ok(number),
                _ => like.clone(),
            },
            (&Type::Decimal { precision, scale }, None) => {
                let room = MAX_DECIMAL_PRECISION - (precision - scale).max(MAX_WHOLE_DIGITS);
                Type::decimal(MAX_DECIMAL_PRECISION, scale.max(room))
            }
            (_, None) if like.is_integer() => Type::Bigint,
            (Type::Date, _) if text.is_none_or(|text| text.contains(':')) => Type::Timestamp(digits(6)),
            (&Type::Timestamp(precision), _) => Type::Timestamp(digits(precision)),
            (&Type::TimestampTz { precision, .. }, _) => {
                Type::TimestampTz { precision: digits(6.max(precision)), zone: None }
            }
            (&Type::Time(precision), _) => Type::Time(digits(precision)),
            (&Type::TimeTz(precision), _) => Type::TimeTz(digits(precision)),
            _ => like.clone(),
        };
        let value = match ty {
            Type::Decimal { scale: most, .. }
            | Type::Timestamp(most)
            | Type::TimestampTz { precision: most, .. }
            | Type::Time(most)
            | Type::TimeTz(most) => {
                fold(UNROUNDED.call(vec![value, Typed::bigint(most.into())], Type::VARCHAR, context))
            }
            _ => value,
        };
        cast(value, &ty, &context.with_extensions())
    };
    values.into_iter().map(read).collect()
}

/// How many digits after the point it takes to hold the number or the time that a text spells.
fn places(text: &str) -> i64 {
    let text = text.trim();
    let exponent = text.rsplit_once(['e', 'E']).and_then(|(_, exponent)| exponent.parse::<i32>().ok()).unwrap_or(0);
    let fraction = text.split_once('.').map_or("", |(_, rest)| rest);
    let digits = &fraction[..fraction.bytes().take_while(u8::is_ascii_digit).count()];
    digits.trim_end_matches('0').len() as i64 - i64::from(exponent)
}
