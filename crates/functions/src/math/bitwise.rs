//! Functions of the bits of integers, in two's complement.

use arrow::array::ArrayRef;
use datafusion::common::Result;

use super::{INTEGERS, as_bigints, require};
use crate::failure::rules::never;
use crate::kernel::Run;
use crate::{Invocation, Registry};

pub fn register(registry: &mut Registry) {
    let of_two: [(_, _, Run); 3] = [
        ("bitwise_and", "The bits that are set in both.", |call| call.map2(|a: i64, b: i64| Ok(a & b))),
        ("bitwise_or", "The bits that are set in either.", |call| call.map2(|a: i64, b: i64| Ok(a | b))),
        ("bitwise_xor", "The bits that are set in just one.", |call| call.map2(|a: i64, b: i64| Ok(a ^ b))),
    ];
    for (name, description, run) in of_two {
        registry.scalar(name, description).fails(never).kernel("bigint, bigint -> bigint", run);
    }
    registry
        .scalar("bitwise_not", "The bits that are not set.")
        .fails(never)
        .kernel("bigint -> bigint", |call| call.map1(|value: i64| Ok(!value)));
    registry
        .scalar("bit_count", "How many bits are set, in an integer of the given width.")
        .kernel("bigint, bigint -> bigint", |call| call.map2(bit_count));
    let shifts: [(_, _, Run); 3] = [
        ("bitwise_left_shift", "Moves the bits up. Those that leave the type are lost.", |call| {
            shift(call, |value, places, _| value.unbounded_shl(places))
        }),
        ("bitwise_right_shift", "Moves the bits down, and fills with zeros.", |call| {
            shift(call, |value, places, spare| ((value << spare) as u64 >> spare).unbounded_shr(places) as i64)
        }),
        ("bitwise_right_shift_arithmetic", "Moves the bits down, and keeps the sign.", |call| {
            shift(call, |value, places, _| value.unbounded_shr(places))
        }),
    ];
    for (name, description, run) in shifts {
        for ty in INTEGERS {
            registry.scalar(name, description).kernel(&format!("{ty}, integer -> {ty}"), run);
        }
        registry.scalar(name, description).extension().kernel("bigint, bigint -> bigint", run);
    }
    // The operators `<<` and `>>` are a product and a quotient: exact, or an error.
    registry.scalar("$shift_left", "").kernel("bigint, bigint -> bigint", |call| {
        as_bigints(call, "'<<'", |value, places| {
            let product = u32::try_from(places.min(64)).ok().map(|places| i128::from(value) << places);
            Ok(product.and_then(|product| product.try_into().ok()))
        })
    });
    registry.scalar("$shift_right", "").kernel("bigint, bigint -> bigint", |call| {
        as_bigints(call, "'>>'", |value, places| Ok((places >= 0).then(|| value >> places.min(63))))
    });
}

fn bit_count(value: i64, width: i64) -> Result<i64> {
    require((2..=64).contains(&width), "the width in bit_count must be from 2 to 64")?;
    let spare = 64 - width;
    require(value << spare >> spare == value, "the number in bit_count does not fit the given width")?;
    Ok((value << spare).count_ones().into())
}

/// `by` is also given how many of a `bigint`'s bits the type lacks. A negative count goes by its last six bits.
fn shift(call: &Invocation, by: fn(i64, u32, u32) -> i64) -> Result<ArrayRef> {
    let spare = 64 - 8 * call.returns().to_arrow().primitive_width().unwrap_or(8) as u32;
    as_bigints(call, "a shift", |value, places| {
        let places = if places < 0 { places & 63 } else { places.min(64) };
        Ok(Some(by(value, places as u32, spare) << spare >> spare))
    })
}
