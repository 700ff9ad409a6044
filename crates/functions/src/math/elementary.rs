//! Powers, logarithms, trigonometry, constants, and the tests for NaN and infinity.

use std::f64::consts::{E, LN_2, PI};
use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray};
use arrow::datatypes::Float64Type;
use datafusion::common::Result;
use datafusion::logical_expr::lit;

use crate::failure::rules::never;
use crate::kernel::Run;
use crate::{Invocation, Registry};

/// A kernel from a function of one double.
macro_rules! of {
    ($function:expr) => {
        |call| unary(call, $function)
    };
}

const TRINOS: [(&str, &str, Run); 17] = [
    ("acos", "The arc cosine.", of!(f64::acos)),
    ("asin", "The arc sine.", of!(f64::asin)),
    ("atan", "The arc tangent.", of!(f64::atan)),
    ("cbrt", "The cube root.", of!(f64::cbrt)),
    ("cos", "The cosine.", of!(f64::cos)),
    ("cosh", "The hyperbolic cosine.", of!(f64::cosh)),
    ("degrees", "An angle in radians, as degrees.", of!(f64::to_degrees)),
    ("exp", "Euler's number to that power.", of!(f64::exp)),
    ("ln", "The natural logarithm.", of!(f64::ln)),
    ("log10", "The logarithm to base 10.", of!(f64::log10)),
    ("log2", "The logarithm to base 2.", of!(|x: f64| x.ln() / LN_2)),
    ("radians", "An angle in degrees, as radians.", of!(f64::to_radians)),
    ("sin", "The sine.", of!(f64::sin)),
    ("sinh", "The hyperbolic sine.", of!(f64::sinh)),
    ("sqrt", "The square root.", of!(f64::sqrt)),
    ("tan", "The tangent.", of!(f64::tan)),
    ("tanh", "The hyperbolic tangent.", of!(f64::tanh)),
];

const EXTENSIONS: [(&str, &str, Run); 4] = [
    ("acosh", "The inverse hyperbolic cosine.", of!(f64::acosh)),
    ("asinh", "The inverse hyperbolic sine.", of!(f64::asinh)),
    ("atanh", "The inverse hyperbolic tangent.", of!(f64::atanh)),
    ("cot", "The cotangent.", of!(|x: f64| 1. / x.tan())),
];

pub fn register(registry: &mut Registry) {
    for (name, description, run) in TRINOS {
        registry.scalar(name, description).fails(never).kernel("double -> double", run);
    }
    for (name, description, run) in EXTENSIONS {
        registry.scalar(name, description).fails(never).extension().kernel("double -> double", run);
    }
    for (name, description, value) in [
        ("e", "Euler's number.", E),
        ("infinity", "Positive infinity.", f64::INFINITY),
        ("nan", "The double that is not a number.", f64::NAN),
        ("pi", "The ratio of a circle to its diameter.", PI),
    ] {
        registry.scalar(name, description).lower("-> double", move |_| Ok(lit(value)));
    }
    registry
        .scalar("atan2", "The angle of the point whose y and x these are.")
        .fails(never)
        .kernel("double, double -> double", |call| call.map2(|y: f64, x: f64| Ok(y.atan2(x))));
    registry
        .scalar("log", "The logarithm of the last argument, to the base before it or to 10.")
        .fails(never)
        .kernel("double, double -> double", |call| call.map2(|base: f64, x: f64| Ok(x.ln() / base.ln())))
        .extension()
        .kernel("double -> double", of!(f64::log10));
    registry
        .scalar("power", "The first argument to the power of the second.")
        .fails(never)
        .alias("pow")
        .kernel("double, double -> double", |call| call.map2(|base, exponent| Ok(power(base, exponent))));
    registry
        .scalar("is_nan", "Whether it is not a number.")
        .fails(never)
        .alias("isnan")
        .kernel("double -> boolean", |call| call.map1(|x: f64| Ok(x.is_nan())))
        .kernel("real -> boolean", |call| call.map1(|x: f32| Ok(x.is_nan())));
    registry
        .scalar("is_finite", "Whether it is neither infinite nor NaN.")
        .fails(never)
        .kernel("double -> boolean", |call| call.map1(|x: f64| Ok(x.is_finite())));
    registry
        .scalar("is_infinite", "Whether it is infinite.")
        .fails(never)
        .kernel("double -> boolean", |call| call.map1(|x: f64| Ok(x.is_infinite())));
    registry
        .scalar("iszero", "Whether it is zero, of either sign.")
        .fails(never)
        .extension()
        .kernel("double -> boolean", |call| call.map1(|x: f64| Ok(x == 0.)));
    registry
        .scalar("nanvl", "The first argument, or the second if that is NaN.")
        .fails(never)
        .extension()
        .kernel("double, double -> double", |call| {
            call.map2(|x: f64, instead: Option<f64>| Ok(if x.is_nan() { instead } else { Some(x) }))
        })
        .called_on_null();
}

pub fn unary(call: &Invocation, function: impl Fn(f64) -> f64) -> Result<ArrayRef> {
    Ok(Arc::new(call.raw(0).as_primitive::<Float64Type>().unary::<_, Float64Type>(function)))
}

/// In C, one to any power is one. In Trino, as in Java, the power must be finite.
fn power(base: f64, exponent: f64) -> f64 {
    if base.abs() == 1. && !exponent.is_finite() { f64::NAN } else { base.powf(exponent) }
}
