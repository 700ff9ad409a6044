//! Remainders, divisors, random numbers, and the bucket that a number falls in.

use arrow::array::ArrayRef;
use datafusion::common::Result;
use datafusion::logical_expr::{Operator, binary_expr};
use rand::Rng;

use super::{INTEGERS, as_bigints, require};
use crate::error::{not_supported, overflow};
use crate::kernel::Column;
use crate::nested::lists::Lists;
use crate::ops::{decimal_modulus, decimal_modulus_type, integer_modulus, on_zero_divisor};
use crate::{Call, Invocation, Registry, Type};

pub fn register(registry: &mut Registry) {
    for ty in INTEGERS {
        registry
            .scalar("mod", "The remainder, which has the sign of the dividend.")
            .fails(on_zero_divisor)
            .kernel(&format!("{ty}, {ty} -> {ty}"), integer_modulus);
        registry
            .scalar("random", "A double from 0 up to 1, or a whole number from 0, or the first bound, up to the last.")
            .kernel(&format!("{ty} -> {ty}"), |call| as_bigints(call, "random", |_, end| random(0, end)))
            .volatile()
            .kernel(&format!("{ty}, {ty} -> {ty}"), |call| as_bigints(call, "random", random))
            .volatile();
    }
    let of_floats = |mut call: Call| call.take().map(|[a, b]| binary_expr(a.expr, Operator::Modulo, b.expr));
    registry
        .scalar("mod", "")
        .fails(on_zero_divisor)
        .kernel("decimal(p1,s1), decimal(p2,s2) -> decimal(p,s)", decimal_modulus)
        .returns(decimal_modulus_type)
        .lower("real, real -> real", of_floats)
        .lower("double, double -> double", of_floats);
    registry
        .scalar("random", "")
        .alias("rand")
        .kernel("-> double", |call| {
            let mut generator = rand::rng();
            call.collect(|_| Ok(Some(generator.random::<f64>())))
        })
        .volatile();
    registry
        .scalar(
            "width_bucket",
            "The number of the bucket: among n equal ones between two bounds, or by an array of bounds.",
        )
        .kernel("double, double, double, bigint -> bigint", |call| call.map4(equal_bucket))
        .kernel("double, array(double) -> bigint", listed_bucket);
    registry
        .scalar("gcd", "The greatest common divisor.")
        .extension()
        .kernel("bigint, bigint -> bigint", |call| as_bigints(call, "gcd", |a, b| Ok(gcd(a, b).try_into().ok())));
    registry.scalar("lcm", "The least common multiple.").extension().kernel("bigint, bigint -> bigint", |call| {
        as_bigints(call, "lcm", |a, b| {
            Ok((i128::from(a) * i128::from(b) / i128::from(gcd(a, b).max(1))).abs().try_into().ok())
        })
    });
    registry.scalar("factorial", "The product of the numbers from 1 to it.").extension().kernel(
        "bigint -> bigint",
        |call| {
            as_bigints(call, "factorial", |last, _| {
                require(last >= 0, "a negative number has no factorial")?;
                Ok((1..=last).try_fold(1, i64::checked_mul))
            })
        },
    );
}

fn random(start: i64, end: i64) -> Result<Option<i64>> {
    require(start < end, "the range of a random number must not be empty")?;
    Ok(Some(rand::rng().random_range(start..end)))
}

fn gcd(a: i64, b: i64) -> u64 {
    let (mut a, mut b) = (a.unsigned_abs(), b.unsigned_abs());
    while b != 0 {
        (a, b) = (b, a % b);
    }
    a
}

fn equal_bucket(value: f64, first: f64, last: f64, count: i64) -> Result<i64> {
    require(count > 0, "width_bucket needs at least one bucket")?;
    require(!value.is_nan(), "NaN is in no bucket")?;
    require(
        first.is_finite() && last.is_finite() && first != last,
        "the bounds of width_bucket must be finite, and differ",
    )?;
    let (low, high) = (first.min(last), first.max(last));
    let from_low = match value {
        _ if value < low => Some(0),
        _ if value >= high => count.checked_add(1),
        _ => Some((count as f64 * (value - low) / (high - low) + 1.) as i64),
    };
    let bucket = from_low.and_then(|bucket| if first < last { Some(bucket) } else { (count - bucket).checked_add(1) });
    bucket.ok_or_else(|| overflow("width_bucket", Type::Bigint))
}

/// Only the bounds that the search meets are checked, so that a long array costs no more than its logarithm.
fn listed_bucket(call: &Invocation) -> Result<ArrayRef> {
    let (values, lists) = (call.column::<f64>(0)?, Lists::arg(call, 1)?);
    let bounds = Column::<f64>::new(&lists.values, &Type::Double, false)?;
    // For a NULL Trino takes whatever number its block holds. So `try` must not give an answer of its own.
    let bound =
        |at: u32| bounds.get(at as usize).ok_or_else(|| not_supported("a NULL among the bounds of width_bucket"));
    call.collect(|row| {
        let Some((value, all)) = values.get(row).zip(lists.get(row)) else { return Ok(None) };
        require(!all.is_empty(), "width_bucket needs at least one bound")?;
        require(!value.is_nan(), "NaN is in no bucket")?;
        let mut open = all.clone();
        while !open.is_empty() {
            let middle = open.start.midpoint(open.end);
            require(bound(middle)?.is_finite(), "the bounds of width_bucket must be finite")?;
            require(!bound(open.start)?.gt(&bound(open.end - 1)?), "the bounds of width_bucket must ascend")?;
            open = if value < bound(middle)? { open.start..middle } else { middle + 1..open.end };
        }
        Ok(Some(i64::from(open.start - all.start)))
    })
}
