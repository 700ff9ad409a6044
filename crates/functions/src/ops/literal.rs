//! Literals, and the types that their spelling gives them.

use datafusion::common::{Result, ScalarValue};
use datafusion::logical_expr::lit;

use crate::cast::cast_scalar;
use crate::cast::text::parse_decimal;
use crate::error::{invalid_query, quoted};
use crate::types::MAX_DECIMAL_PRECISION;
use crate::{Context, Type, Typed, datetime};

pub fn null() -> Typed {
    Typed::new(lit(ScalarValue::Null), Type::Unknown)
}

pub fn boolean(value: bool) -> Typed {
    Typed::boolean(value)
}

/// An `integer` if it fits one.
pub fn integer(value: i64) -> Typed {
    i32::try_from(value).map_or_else(|_| bigint(value), |value| Typed::new(lit(value), Type::Integer))
}

pub fn bigint(value: i64) -> Typed {
    Typed::bigint(value)
}

pub fn double(value: f64) -> Typed {
    Typed::new(lit(value), Type::Double)
}

pub fn string(value: &str) -> Typed {
    Typed::text(value)
}

pub fn binary(value: Vec<u8>) -> Typed {
    Typed::new(lit(ScalarValue::BinaryView(Some(value))), Type::Varbinary)
}

/// Any numeric token, perhaps with a sign. As an extension, a whole number too long for a `bigint` is a decimal.
pub fn number(token: &str) -> Result<Typed> {
    let text = token.replace('_', "").to_ascii_lowercase();
    let unsigned = text.strip_prefix(['+', '-']).unwrap_or(&text);
    let radix = [("0x", 16), ("0o", 8), ("0b", 2)].into_iter().find(|(prefix, _)| unsigned.starts_with(prefix));
    let number = match radix {
        Some((prefix, radix)) => i64::from_str_radix(&text.replacen(prefix, "", 1), radix).ok().map(integer),
        None if text.contains('e') => text.parse().ok().map(double),
        None => text.parse().ok().map(integer).or_else(|| exact(&text)),
    };
    number.ok_or_else(|| invalid_query(format!("{} is not a number, or has more than 38 digits", quoted(token))))
}

/// The number, date, time or interval that a text spells.
pub fn spelled(text: &str) -> Option<Typed> {
    let time = || ["date", "timestamp", "time"].into_iter().find_map(|kind| datetime::literal(kind, text).ok());
    number(text).ok().or_else(time).or_else(|| datetime::interval(text, false, None, None).ok())
}

/// `DECIMAL '1.50'`, which has as many digits as are written.
pub fn decimal(text: &str) -> Result<Typed> {
    exact(&text.replace('_', "")).ok_or_else(|| invalid_query(format!("{} is not a valid decimal", quoted(text))))
}

fn exact(text: &str) -> Option<Typed> {
    let unsigned = text.strip_prefix(['+', '-']).unwrap_or(text);
    let (whole, fraction) = unsigned.split_once('.').unwrap_or((unsigned, ""));
    let precision = u8::try_from(whole.trim_start_matches('0').len() + fraction.len()).ok()?.max(1);
    if precision > MAX_DECIMAL_PRECISION || text.contains(['e', 'E']) {
        return None;
    }
    let scale = fraction.len() as u8;
    let value = ScalarValue::Decimal128(Some(parse_decimal(text, scale)?), precision, scale as i8);
    Some(Typed::new(lit(value), Type::decimal(precision, scale)))
}

/// `BIGINT '1'` and its like. A decimal, a `char` or a `varchar` takes its size from the text.
pub fn typed(ty: &Type, text: &str, context: &Context) -> Result<Typed> {
    let spelled = Typed::text(text);
    let ty = match (ty, &spelled.ty) {
        (Type::Decimal { .. }, _) => return decimal(text),
        (Type::Json, _) => return crate::call("json_parse", vec![spelled], context).map(super::fold),
        (Type::Char(_), Type::Varchar(Some(length))) => &Type::Char(*length),
        _ => ty,
    };
    let value = cast_scalar(&ScalarValue::Utf8View(Some(text.to_owned())), &Type::VARCHAR, ty, context);
    let value = value.map_err(|_| invalid_query(format!("{} is not a valid {ty}", quoted(text))))?;
    Ok(Typed::new(lit(value), ty.clone()))
}
