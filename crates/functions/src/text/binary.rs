//! The functions of `varbinary` that have a namesake for strings, and numbers as bytes.

use arrow::array::ArrayRef;
use datafusion::common::Result;
use itertools::Itertools;

use super::compose::missing;
use super::size;
use crate::error::invalid_value;
use crate::failure::rules::{never, rarely};
use crate::kernel::{Column, Run, check_size};
use crate::{Invocation, Registry};

pub fn register(registry: &mut Registry) {
    registry
        .scalar("length", "")
        .fails(never)
        .kernel("varbinary -> bigint", |call| call.map1(|bytes: &[u8]| Ok(bytes.len() as i64)));
    registry.scalar("concat", "").fails(rarely).kernel("varbinary, varbinary... -> varbinary", concat);
    (registry.scalar("reverse", "").fails(never)).kernel("varbinary -> varbinary", |call| {
        call.map1(|bytes: &[u8]| Ok(bytes.iter().rev().copied().collect_vec()))
    });
    for name in ["substr", "substring"] {
        (registry.scalar(name, "").fails(never))
            .kernel("varbinary, bigint -> varbinary", |call| call.map2(|bytes, start| Ok(part(bytes, start, i64::MAX))))
            .kernel("varbinary, bigint, bigint -> varbinary", |call| {
                call.map3(|bytes, at, most| Ok(part(bytes, at, most)))
            });
    }
    let padding = "varbinary, bigint, varbinary -> varbinary";
    registry
        .scalar("lpad", "")
        .fails(|call| call.refuses_only(&[1, 2]))
        .kernel(padding, |call| call.map3(pad::<true>))
        .expansive();
    registry
        .scalar("rpad", "")
        .fails(|call| call.refuses_only(&[1, 2]))
        .kernel(padding, |call| call.map3(pad::<false>))
        .expansive();
    let numbers: [(&str, &str, &str, Run); 8] = [
        ("to_big_endian_32", "An integer as 4 bytes.", "integer -> varbinary", |call| {
            call.map1(|number: i32| Ok(number.to_be_bytes().to_vec()))
        }),
        ("to_big_endian_64", "A bigint as 8 bytes.", "bigint -> varbinary", |call| {
            call.map1(|number: i64| Ok(number.to_be_bytes().to_vec()))
        }),
        ("to_ieee754_32", "A real as 4 bytes.", "real -> varbinary", |call| {
            call.map1(|number: f32| Ok(if number.is_nan() { f32::NAN } else { number }.to_be_bytes().to_vec()))
        }),
        ("to_ieee754_64", "A double as 8 bytes.", "double -> varbinary", |call| {
            call.map1(|number: f64| Ok(if number.is_nan() { f64::NAN } else { number }.to_be_bytes().to_vec()))
        }),
        ("from_big_endian_32", "The integer in 4 bytes.", "varbinary -> integer", |call| {
            call.map1(|bytes| exactly(bytes).map(i32::from_be_bytes))
        }),
        ("from_big_endian_64", "The bigint in 8 bytes.", "varbinary -> bigint", |call| {
            call.map1(|bytes| exactly(bytes).map(i64::from_be_bytes))
        }),
        ("from_ieee754_32", "The real in 4 bytes.", "varbinary -> real", |call| {
            call.map1(|bytes| exactly(bytes).map(f32::from_be_bytes))
        }),
        ("from_ieee754_64", "The double in 8 bytes.", "varbinary -> double", |call| {
            call.map1(|bytes| exactly(bytes).map(f64::from_be_bytes))
        }),
    ];
    for (name, description, signature, run) in numbers {
        registry.scalar(name, description).kernel(signature, run);
    }
}

pub fn exactly<const N: usize>(bytes: &[u8]) -> Result<[u8; N]> {
    bytes.try_into().map_err(|_| invalid_value(format!("expected {N} bytes, but there are {}", bytes.len())))
}

fn concat(call: &Invocation) -> Result<ArrayRef> {
    let columns: Vec<Column<&[u8]>> = (0..call.arg_count()).map(|position| call.column(position)).try_collect()?;
    call.collect(|row| {
        let Some(parts) = columns.iter().map(|column| column.get(row)).collect::<Option<Vec<_>>>() else {
            return Ok(None);
        };
        check_size(parts.iter().map(|part| part.len()).sum())?;
        Ok(Some(parts.concat()))
    })
}

fn part(bytes: &[u8], start: i64, length: i64) -> &[u8] {
    let skipped = if start > 0 { Some(size(start - 1)) } else { bytes.len().checked_add_signed(start as isize) };
    let rest = skipped.and_then(|skipped| bytes.get(skipped..)).unwrap_or_default();
    &rest[..rest.len().min(size(length))]
}

fn pad<const LEFT: bool>(bytes: &[u8], target: i64, filling: &[u8]) -> Result<Vec<u8>> {
    let missing = missing(bytes.len(), target, filling.is_empty())?;
    check_size(size(target))?;
    let (bytes, filling) = (part(bytes, 1, target).iter(), filling.iter().cycle().take(missing));
    Ok(if LEFT { filling.chain(bytes).copied().collect() } else { bytes.chain(filling).copied().collect() })
}
