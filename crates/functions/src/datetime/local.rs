//! Functions of what the clocks show, for a whole column at once.
//!
//! Many depend only on the day, such as `month` or `date_trunc('week', ..)`. A batch has far fewer days than rows, even if
//! no two of its timestamps are equal. So they are computed once for each day, and each row looks its own up.

use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, Int64Array};
use arrow::datatypes::{Int64Type, TimeUnit};
use datafusion::common::Result;
use holdfast_columns::gather;
use holdfast_interrupt::processor::Vectors;
use holdfast_protocol::Optimization;

use super::calendar::DAY;
use super::column::{Moments, from_ticks};
use super::moment::Moment;
use crate::kernel::{Input, Output, check_size, map_array, total_bytes};
use crate::{Type, Zone};

/// A table pays if it has at least so many rows for each day.
const ROWS_PER_DAY: usize = 2;

/// Gives what `f` makes of each local time in milliseconds. It must not panic on any, since it also sees those of NULL rows.
#[inline(always)]
pub fn map_local(array: &ArrayRef, ty: &Type, f: impl Fn(i64) -> i64) -> Result<ArrayRef> {
    map_rounded::<9>(array, ty, f)
}

/// The same, once each instant is rounded to so many digits of a second.
#[inline(always)]
fn map_rounded<const DIGITS: u8>(array: &ArrayRef, ty: &Type, f: impl Fn(i64) -> i64) -> Result<ArrayRef> {
    let millis = |ticks: i64, unit| from_ticks(ticks, unit, Zone::UTC).round(DIGITS).millis;
    // Each of the common cases has a loop of its own, which chooses nothing for a row.
    let values: Vec<i64> = match Moment::values(array, ty) {
        Ok(Moments::Dates(days)) => days.iter().map(|day| f(i64::from(*day) * DAY)).collect(),
        Ok(Moments::Ticks(ticks, TimeUnit::Microsecond, Zone::UTC)) => {
            ticks.iter().map(|ticks| f(millis(*ticks, TimeUnit::Microsecond))).collect()
        }
        Ok(Moments::Ticks(ticks, TimeUnit::Microsecond, zone)) => {
            let (offset, instants) = (zone.offsets(), ticks.iter().map(|ticks| millis(*ticks, TimeUnit::Microsecond)));
            instants.map(|instant| f(instant + offset(instant))).collect()
        }
        Ok(Moments::Ticks(ticks, unit, zone)) => {
            let offset = zone.offsets();
            ticks.iter().map(|ticks| millis(*ticks, unit)).map(|instant| f(instant + offset(instant))).collect()
        }
        _ => return map_array(array, ty, &Type::Bigint, |at: Moment| Ok(f(at.round(DIGITS).local()))),
    };
    Ok(Arc::new(Int64Array::new(values.into(), array.nulls().cloned())))
}

/// The local days since 1970, as `bigint`s.
pub fn days(array: &ArrayRef, ty: &Type) -> Result<ArrayRef> {
    map_local(array, ty, |local| local.div_euclid(DAY))
}

/// The same, once each instant is rounded to a millisecond.
pub fn rounded_days(array: &ArrayRef, ty: &Type) -> Result<ArrayRef> {
    map_rounded::<3>(array, ty, |local| local.div_euclid(DAY))
}

/// Gives what `f` makes of each of the [`days`].
pub fn map_days<R: Output>(days: &ArrayRef, to: &Type, mut f: impl FnMut(i64) -> Result<R>) -> Result<ArrayRef> {
    let mut map = |days: &ArrayRef| map_array(days, &Type::Bigint, to, &mut f);
    let numbers = days.as_primitive::<Int64Type>();
    if let Some((first, last)) = bounds(numbers)
        && last.abs_diff(first) < (days.len() / ROWS_PER_DAY) as u64
        && Optimization::FunctionPerDay.is_enabled()
        // It may fail for a day that no row has. And the limit on the size of a batch is for the rows to meet.
        && let Ok(table) = map(&(Arc::new(Int64Array::from_iter((first..=last).map(Some).chain([None]))) as _))
        && check_size(total_bytes(&table).saturating_mul(days.len())).is_ok()
    {
        let mut codes = Vec::from_iter(numbers.values().iter().map(|day| day.wrapping_sub(first) as u32));
        if let Some(nulls) = days.nulls() {
            (!nulls.inner()).set_indices().for_each(|row| codes[row] = table.len() as u32 - 1);
        }
        Optimization::FunctionPerDay.record(1);
        return Ok(gather(&table, &codes.into())?);
    }
    map(days)
}

/// The least and the greatest value.
fn bounds(days: &Int64Array) -> Option<(i64, i64)> {
    if days.null_count() > 0 || days.is_empty() {
        return arrow::compute::min(days).zip(arrow::compute::max(days));
    }
    Some(Vectors::widest().run(
        #[inline(always)]
        || {
            let (mut least, mut greatest) = (i64::MAX, i64::MIN);
            for day in &days.values()[..] {
                (least, greatest) = (least.min(*day), greatest.max(*day));
            }
            (least, greatest)
        },
    ))
}

#[cfg(test)]
mod tests {
    use arrow::compute::cast;
    use itertools::iproduct;
    use rand::prelude::*;
    use rand_chacha::ChaCha8Rng;

    use super::*;
    use crate::error::invalid_value;

    #[test]
    fn a_column_gives_what_its_moments_give_one_by_one() {
        let random = &mut ChaCha8Rng::seed_from_u64(1);
        let zones = ["UTC", "+05:30", "America/Sao_Paulo", "Pacific/Apia"].map(Zone::parse);
        let spans = [1, 400 * DAY, i64::MAX];
        for (precision, zone, span, valid_share) in iproduct!([3, 6, 9], zones, spans, [1., 0.8, 0.]) {
            let (ty, per_milli) = (Type::TimestampTz { precision, zone }, 10_i64.pow(u32::from(precision) - 3));
            // Apia skipped a day soon after this midnight. Half of the instants are just before a full hour.
            let (start, span) = (15_300 * DAY * per_milli, span.saturating_mul(per_milli));
            let mut instant = || match start.wrapping_add(random.random_range(-span..span)) {
                ticks if random.random() => (ticks / (3_600_000 * per_milli) * 3_600_000 * per_milli).wrapping_sub(1),
                ticks => ticks,
            };
            let ticks = Vec::from_iter((0..2000).map(|_| instant()));
            let nulls = (0..2000).map(|_| random.random_bool(valid_share)).collect();
            let array = cast(&Int64Array::new(ticks.into(), Some(nulls)), &ty.to_arrow()).unwrap().slice(3, 1990);
            let each = |f: fn(Moment) -> i64| map_array(&array, &ty, &Type::Bigint, |at| Ok(f(at))).unwrap();
            assert_eq!(&map_local(&array, &ty, |local| local).unwrap(), &each(Moment::local));
            assert_eq!(&rounded_days(&array, &ty).unwrap(), &each(|at| at.round(3).days()));
            let tripled = map_days(&days(&array, &ty).unwrap(), &Type::Bigint, |day| Ok(3 * day));
            assert_eq!(&tripled.unwrap(), &each(|at| 3 * at.days()));
        }
    }

    #[test]
    fn only_a_day_that_a_row_has_can_fail() {
        let days: ArrayRef = Arc::new(Int64Array::from([1, 3].repeat(50)));
        let unless =
            |bad| map_days(&days, &Type::Bigint, |day| if day == bad { Err(invalid_value("")) } else { Ok(day) });
        assert_eq!(&unless(2).unwrap(), &days);
        assert!(unless(3).is_err());
    }
}
