//! Numbers in other bases and with units, and the name of a value's type.

use arrow::datatypes::i256;
use datafusion::common::Result;

use super::require;
use crate::cast::floats::java_float;
use crate::cast::numbers::within;
use crate::cast::text::{parse_decimal, with_ascii_digits};
use crate::error::{invalid_value, overflow, quoted};
use crate::types::MAX_DECIMAL_PRECISION;
use crate::{Registry, Typed};

pub fn register(registry: &mut Registry) {
    registry
        .scalar("from_base", "The number that the text spells in a base from 2 to 36.")
        .kernel("varchar(x), bigint -> bigint", |call| call.map2(from_base));
    registry
        .scalar("to_base", "The number in a base from 2 to 36.")
        .kernel("bigint, bigint -> varchar(64)", |call| call.map2(to_base));
    registry
        .scalar("format_number", "The number in about three digits and a unit: K, M, B, T or Q.")
        .kernel("bigint -> varchar", |call| call.map1(|value: i64| Ok(abbreviated(value as f64))))
        .kernel("double -> varchar", |call| call.map1(|value: f64| Ok(abbreviated(value))));
    registry
        .scalar("parse_data_size", "The bytes in a size such as '2.5MB', whose units go by 1,024.")
        .alias("parse_presto_data_size")
        .kernel("varchar(x) -> decimal(38,0)", |call| call.map1(data_size));
    registry
        .scalar("typeof", "The name of the value's type.")
        .lower("T -> varchar", |call| Ok(Typed::text(&call.args[0].ty.to_string()).expr));
}

fn checked_base(base: i64) -> Result<u32> {
    require((2..=36).contains(&base), "a base must be from 2 to 36")?;
    Ok(base as u32)
}

fn from_base(text: &str, base: i64) -> Result<i64> {
    let radix = checked_base(base)?;
    i64::from_str_radix(&with_ascii_digits(text, radix), radix)
        .map_err(|_| invalid_value(format!("{} is not a bigint in base {base}", quoted(text))))
}

fn to_base(value: i64, base: i64) -> Result<String> {
    let base = checked_base(base)?;
    let quotients =
        std::iter::successors(Some(value.unsigned_abs()), |rest| Some(rest / u64::from(base)).filter(|it| *it > 0));
    let digits = quotients.filter_map(|rest| char::from_digit((rest % u64::from(base)) as u32, base));
    Ok(digits.chain((value < 0).then_some('-')).collect::<Vec<_>>().iter().rev().collect())
}

fn abbreviated(value: f64) -> String {
    if !value.is_finite() {
        return java_float(value);
    }
    // The sum turns -0 into 0.
    let (mut value, mut unit) = (value.trunc() + 0., "");
    for next in ["K", "M", "B", "T", "Q"] {
        if value.abs() >= 1000. {
            (value, unit) = (value / 1000., next);
        }
    }
    let places = [10., 100.].iter().filter(|bound| value.abs() < **bound).count();
    // A double that is exactly a half is rounded away from zero, where Rust would round it to even.
    let away = if value < 0. { value.next_down() } else { value.next_up() };
    let is_half = value.fract() != 0. && (value * 8.).fract() == 0.;
    let text = format!("{:.places$}", if is_half { away } else { value });
    format!("{}{unit}", if places > 0 { text.trim_end_matches('0').trim_end_matches('.') } else { &text })
}

fn data_size(text: &str) -> Result<i128> {
    const UNITS: [&str; 9] = ["B", "kB", "MB", "GB", "TB", "PB", "EB", "ZB", "YB"];
    let (number, unit) = text.split_at(text.find(|c: char| !c.is_ascii_digit() && c != '.').unwrap_or(text.len()));
    let places = number.split_once('.').map_or(0, |(_, fraction)| fraction.len().min(MAX_DECIMAL_PRECISION.into()));
    let Some((power, digits)) = UNITS.iter().position(|known| *known == unit).zip(parse_decimal(number, places as u8))
    else {
        return Err(invalid_value(format!("{} is not a data size", quoted(text))));
    };
    let bytes =
        i256::from_i128(digits) * i256::from_i128(1 << (10 * power)) / i256::from_i128(10_i128.pow(places as u32));
    let bytes = bytes.to_i128().and_then(|bytes| within(bytes, MAX_DECIMAL_PRECISION));
    bytes.ok_or_else(|| overflow("parse_data_size", "decimal(38,0)"))
}
