//! `round`, `truncate`, `floor`, `ceiling`, `abs` and `sign`, for every type of number.

use arrow::array::ArrayRef;
use datafusion::common::Result;

use super::elementary::unary;
use super::{INTEGERS, as_bigints};
use crate::cast::numbers::{POWERS_OF_TEN, divide_rounding, ten_to, within};
use crate::error::overflow;
use crate::failure::rules::{never, on_overflow};
use crate::kernel::Run;
use crate::types::MAX_DECIMAL_PRECISION;
use crate::{Call, Context, Invocation, Registry, Type, Typed};

pub fn register(registry: &mut Registry) {
    whole_numbers(registry);
    to_places(registry);
    signs(registry);
}

fn whole_numbers(registry: &mut Registry) {
    let functions: [(_, _, [Run; 3]); 3] = [
        (
            "ceiling",
            "The least whole number that is not less.",
            [
                |call| whole(call, |digits, one| -(-digits).div_euclid(one)),
                |call| call.map1(|x: f32| Ok(x.ceil())),
                |call| unary(call, f64::ceil),
            ],
        ),
        (
            "floor",
            "The greatest whole number that is not greater.",
            [
                |call| whole(call, i128::div_euclid),
                |call| call.map1(|x: f32| Ok(x.floor())),
                |call| unary(call, f64::floor),
            ],
        ),
        (
            "round",
            "The nearest number with so many places after the point, or none. Halves go away from zero.",
            [
                |call| whole(call, divide_rounding),
                |call| call.map1(|x: f32| Ok(round(x.into(), 0) as f32)),
                |call| unary(call, |x| round(x, 0)),
            ],
        ),
    ];
    for (name, description, [of_decimals, of_reals, of_doubles]) in functions {
        for ty in INTEGERS {
            let itself = |mut call: Call| call.take().map(|[value]| value.expr);
            registry.scalar(name, description).lower(&format!("{ty} -> {ty}"), itself);
        }
        registry
            .scalar(name, description)
            .fails(never)
            .kernel("decimal(p,s) -> decimal(rp,0)", of_decimals)
            .returns(|args, _| Ok(with_digits(args, |precision, scale| (precision - scale + scale.min(1), 0))))
            .kernel("real -> real", of_reals)
            .kernel("double -> double", of_doubles);
    }
    registry.scalar("ceiling", "").alias("ceil");
    registry
        .scalar("truncate", "The number without the digits after so many places, or after the point.")
        .fails(never)
        .alias("trunc")
        .kernel("decimal(p,s) -> decimal(rp,0)", |call| whole(call, |digits, one| digits / one))
        .returns(|args, _| Ok(with_digits(args, |precision, scale| ((precision - scale).max(1), 0))))
        .kernel("real -> real", |call| call.map1(|x: f32| Ok(x.trunc())))
        .kernel("double -> double", |call| unary(call, f64::trunc));
}

fn to_places(registry: &mut Registry) {
    for ty in INTEGERS {
        registry.scalar("round", "").fails(on_overflow).kernel(&format!("{ty}, integer -> {ty}"), |call| {
            as_bigints(call, "round", |value, places| Ok(round_integer(value, places)))
        });
    }
    let with_a_carry = |args: &[Typed], _: &Context| Ok(with_digits(args, |precision, scale| (precision + 1, scale)));
    registry
        .scalar("round", "")
        .fails(on_overflow)
        .kernel("decimal(p,s), integer -> decimal(rp,s)", |call| at_places(call, divide_rounding))
        .returns(with_a_carry)
        .kernel("real, integer -> real", |call| call.map2(|x: f32, places| Ok(round(x.into(), places) as f32)))
        .kernel("double, integer -> double", |call| call.map2(|x, places| Ok(round(x, places))));
    registry
        .scalar("truncate", "")
        .fails(never)
        .kernel("decimal(p,s), integer -> decimal(p,s)", |call| at_places(call, |digits, unit| digits / unit))
        .extension()
        .kernel("double, integer -> double", |call| call.map2(|x, places| Ok(truncate(x, places))));
    // Each of these types has an overload above, or the call would find itself again.
    let rounded = INTEGERS.into_iter().chain(["decimal(p,s)", "real", "double"]).map(|ty| ("round", ty));
    for (name, ty) in rounded.chain([("truncate", "decimal(p,s)"), ("truncate", "double")]) {
        let with_an_integer = move |mut call: Call| {
            let [value, places] = call.take()?;
            crate::call(name, vec![value, crate::cast::cast(places, &Type::Integer, call.context)?], call.context)
        };
        registry
            .scalar(name, "")
            .extension()
            .lower(&format!("{ty}, bigint -> {ty}"), move |call| Ok(with_an_integer(call)?.expr))
            .returns(move |args, context| {
                Ok(with_an_integer(Call { args: args.to_vec(), returns: Type::Unknown, context })?.ty)
            });
    }
}

fn signs(registry: &mut Registry) {
    for ty in INTEGERS {
        let signature = format!("{ty} -> {ty}");
        registry
            .scalar("abs", "The number without its sign.")
            .fails(on_overflow)
            .kernel(&signature, |call| as_bigints(call, "abs", |value, _| Ok(value.checked_abs())));
        registry
            .scalar("sign", "-1, 0 or 1.")
            .fails(never)
            .kernel(&signature, |call| as_bigints(call, "sign", |value, _| Ok(Some(value.signum()))));
    }
    registry
        .scalar("abs", "")
        .fails(never)
        .kernel("decimal(p,s) -> decimal(p,s)", |call| call.map1(|digits: i128| Ok(digits.wrapping_abs())))
        .kernel("real -> real", |call| call.map1(|x: f32| Ok(x.abs())))
        .kernel("double -> double", |call| unary(call, f64::abs));
    registry
        .scalar("sign", "")
        .fails(never)
        .alias("signum")
        .kernel("decimal(p,s) -> decimal(1,0)", |call| call.map1(|digits: i128| Ok(digits.signum())))
        .kernel("real -> real", |call| call.map1(|x: f32| Ok(if x == 0. { x } else { x.signum() })))
        .kernel("double -> double", |call| unary(call, |x| if x == 0. { x } else { x.signum() }));
}

fn digits_of(ty: &Type) -> (u8, u8) {
    if let Type::Decimal { precision, scale } = *ty { (precision, scale) } else { (MAX_DECIMAL_PRECISION, 0) }
}

fn with_digits(args: &[Typed], digits: impl Fn(u8, u8) -> (u8, u8)) -> Type {
    let (precision, scale) = digits_of(&args[0].ty);
    let (precision, scale) = digits(precision, scale);
    Type::decimal(precision.min(MAX_DECIMAL_PRECISION), scale)
}

/// `divide` is given a decimal's digits, and those of 1.
fn whole(call: &Invocation, divide: impl Fn(i128, i128) -> i128) -> Result<ArrayRef> {
    let one = ten_to(digits_of(call.arg_type(0)).1);
    call.map1(|digits| Ok(divide(digits, one)))
}

fn at_places(call: &Invocation, divide: impl Fn(i128, i128) -> i128) -> Result<ArrayRef> {
    let (precision, scale) = digits_of(call.returns());
    call.map2(|digits: i128, places: i32| {
        let dropped = (i64::from(scale) - i64::from(places)).max(0);
        let Some(&unit) = POWERS_OF_TEN.get(dropped as usize) else { return Ok(0) };
        within(divide(digits, unit) * unit, precision).ok_or_else(|| overflow("round", call.returns()))
    })
}

fn round_integer(value: i64, places: i64) -> Option<i64> {
    let unit = 10_i64.checked_pow(places.min(0).unsigned_abs().try_into().ok()?)?.into();
    (divide_rounding(value.into(), unit) * unit).try_into().ok()
}

/// The double is scaled first, and that product is what is rounded, as in Trino. So 0.975 goes up and 0.285 down.
fn round(value: f64, places: i32) -> f64 {
    let factor = power_of_ten(places);
    let scaled = value.abs() * factor;
    match value {
        _ if !value.is_finite() || scaled.is_infinite() => value,
        // Zero loses its sign, but a number that is rounded to zero does not.
        0. if factor > 0. => 0.,
        _ if factor == 0. => 0_f64.copysign(value + 0.),
        _ => (scaled.round() / factor).copysign(value),
    }
}

fn truncate(value: f64, places: i32) -> f64 {
    let factor = power_of_ten(places);
    Some((value * factor).trunc() / factor).filter(|cut| cut.is_finite()).unwrap_or(if places < 0 {
        0. * value
    } else {
        value
    })
}

fn power_of_ten(exponent: i32) -> f64 {
    /// The last that a double holds exactly.
    const EXACT: i32 = 22;
    if (0..=EXACT).contains(&exponent) { POWERS_OF_TEN[exponent as usize] as f64 } else { 10_f64.powf(exponent.into()) }
}
