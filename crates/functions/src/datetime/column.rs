//! Arrays of every date and time type, read and built as moments.

use std::cell::RefCell;
use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, Int16Array, StringViewArray, StructArray};
use arrow::buffer::ScalarBuffer;
use arrow::datatypes::{DataType, TimeUnit};
use datafusion::common::{DataFusionError, Result, internal_err};
use foldhash::HashMap;

use super::calendar::{DAY, MINUTE};
use super::moment::{Moment, NANOS_PER_MILLI};
use crate::error::{invalid_value, not_supported};
use crate::kernel::{Distinct, Input, Output};
use crate::types::time_unit;
use crate::{Type, Zone};

pub enum Moments<'a> {
    Dates(ScalarBuffer<i32>),
    Ticks(ScalarBuffer<i64>, TimeUnit, Zone),
    /// Instants, and the name of the zone of each.
    Zoned(ScalarBuffer<i64>, TimeUnit, &'a StringViewArray, RefCell<KnownZones>),
    /// Local times, and their offsets in minutes.
    Offset(ScalarBuffer<i64>, ScalarBuffer<i16>),
}

/// What a value beyond every calendar reads as is refused as a result, so it cannot pass for another.
#[inline(always)]
pub(super) fn from_ticks(ticks: i64, unit: TimeUnit, zone: Zone) -> Moment {
    let (millis, nanos) = match unit {
        TimeUnit::Nanosecond => (ticks.div_euclid(1_000_000), ticks.rem_euclid(1_000_000)),
        TimeUnit::Microsecond => (ticks.div_euclid(1000), ticks.rem_euclid(1000) * 1000),
        _ => (ticks.clamp(*Moment::RANGE.start(), *Moment::RANGE.end()), 0),
    };
    Moment { millis, nanos: nanos as i32, zone }
}

#[inline(always)]
fn to_ticks(moment: Moment, precision: u8) -> Option<i64> {
    let Moment { millis, nanos, .. } = moment.round(precision);
    match precision {
        0..=3 => (millis.abs() < Moment::RANGE.end() / 2).then_some(millis),
        4..=6 => (i128::from(millis) * 1000 + i128::from(nanos / 1000)).try_into().ok(),
        _ => (i128::from(millis) * 1_000_000 + i128::from(nanos)).try_into().ok(),
    }
}

impl<'a> Input<'a> for Moment {
    type Values = Moments<'a>;

    const IS_FIXED_SIZE: bool = true;

    fn values(array: &'a ArrayRef, ty: &Type) -> Result<Moments<'a>> {
        let ticks = |array| i64::values(array, ty);
        let part = |position| array.as_struct().column(position);
        Ok(match *ty {
            Type::Date => Moments::Dates(i32::values(array, ty)?),
            Type::Time(_) => Moments::Ticks(ticks(array)?, TimeUnit::Nanosecond, Zone::UTC),
            Type::TimeTz(_) => Moments::Offset(ticks(part(0))?, i16::values(part(1), ty)?),
            Type::Timestamp(precision) => Moments::Ticks(ticks(array)?, time_unit(precision), Zone::UTC),
            Type::TimestampTz { precision, zone: Some(zone) } => {
                Moments::Ticks(ticks(array)?, time_unit(precision), zone)
            }
            Type::TimestampTz { precision, zone: None } => {
                Moments::Zoned(ticks(part(0))?, time_unit(precision), part(1).as_string_view(), RefCell::default())
            }
            _ => return internal_err!("a kernel reads {ty} as a date or time"),
        })
    }

    #[inline(always)]
    fn read(values: &Moments, row: usize) -> Self {
        match values {
            Moments::Dates(days) => Self::utc(i64::from(days[row]) * DAY),
            Moments::Ticks(ticks, unit, zone) => from_ticks(ticks[row], *unit, *zone),
            Moments::Zoned(ticks, unit, names, known) => {
                from_ticks(ticks[row], *unit, known.borrow_mut().of_row(names, row))
            }
            Moments::Offset(times, offsets) => {
                let zone = Zone::from_offset(offsets[row].into()).unwrap_or_default();
                from_ticks(times[row] - i64::from(offsets[row]) * MINUTE * NANOS_PER_MILLI, TimeUnit::Nanosecond, zone)
            }
        }
    }
}

/// The zones that have been read from one array of names.
#[derive(Default)]
pub struct KnownZones {
    by_view: HashMap<u128, Zone>,
    last: Zone,
}

impl KnownZones {
    fn of_row(&mut self, names: &StringViewArray, row: usize) -> Zone {
        // Once a shuffle has copied the names, each row has a view of its own, and remembering more would gain nothing.
        const MOST_VIEWS: usize = 448;
        let view = names.views()[row];
        if let Some(zone) = self.by_view.get(&view) {
            return *zone;
        }
        // Arrow leaves an empty name beneath a NULL row that holds such a value. Any zone will do for that.
        if self.last.name() != names.value(row) && !names.value(row).is_empty() {
            self.last = Zone::parse(names.value(row))
                .expect("a zone is stored under its own name, and the database drops none");
        }
        if self.by_view.len() < MOST_VIEWS {
            self.by_view.insert(view, self.last);
        }
        self.last
    }
}

pub struct MomentBuilder {
    ty: Type,
    days: <i32 as Output>::Builder,
    ticks: <i64 as Output>::Builder,
    /// Only for the types whose values each have their own.
    zones: Vec<Zone>,
}

/// Nanoseconds in 64 bits are our limit and not Trino's, so that is a refusal, which `try` does not turn into NULL.
#[cold]
pub fn out_of_range(ty: &Type) -> DataFusionError {
    match ty {
        Type::Timestamp(7..) | Type::TimestampTz { precision: 7.., .. } => {
            not_supported(format_args!("a {ty} outside the years 1678 to 2261"))
        }
        _ => invalid_value(format!("a value is out of range for {ty}")),
    }
}

/// The moment is rounded to the type's precision. A type without a zone takes the local time.
impl Output for Moment {
    type Builder = MomentBuilder;

    fn builder(ty: &Type, rows: usize) -> MomentBuilder {
        let (days, ticks) = if *ty == Type::Date { (rows, 0) } else { (0, rows) };
        MomentBuilder { ty: ty.clone(), days: i32::builder(ty, days), ticks: i64::builder(ty, ticks), zones: vec![] }
    }

    #[inline(always)]
    fn push(builder: &mut MomentBuilder, value: Option<Self>) -> Result<()> {
        let MomentBuilder { ty, days, ticks, zones } = builder;
        if matches!(ty, Type::TimeTz(_) | Type::TimestampTz { zone: None, .. }) {
            zones.push(value.unwrap_or_default().zone);
        }
        let Some(moment) = value else {
            return if matches!(ty, Type::Date) { i32::push(days, None) } else { i64::push(ticks, None) };
        };
        let value = match *ty {
            Type::Time(precision) | Type::TimeTz(precision) => {
                Some(moment.without_zone().round(precision).nanos_of_day())
            }
            Type::Timestamp(precision) => to_ticks(moment.without_zone(), precision),
            Type::TimestampTz { precision, .. } => to_ticks(moment, precision),
            _ => return i32::push(days, Some(moment.days().try_into().map_err(|_| out_of_range(ty))?)),
        };
        i64::push(ticks, Some(value.ok_or_else(|| out_of_range(ty))?))
    }

    fn finish(MomentBuilder { days, ticks, zones, .. }: MomentBuilder, ty: &Type) -> Result<ArrayRef> {
        let (first, second): (_, ArrayRef) = match *ty {
            Type::Date => return i32::finish(days, ty),
            Type::TimeTz(precision) => {
                let offsets = zones.iter().map(|zone| zone.fixed_minutes().unwrap_or_default());
                (i64::finish(ticks, &Type::Time(precision))?, Arc::new(Int16Array::from_iter_values(offsets)))
            }
            Type::TimestampTz { precision, zone: None } => {
                let distinct = Distinct::by_key(zones.len(), |row| zones[row]);
                let names =
                    StringViewArray::from_iter_values(distinct.firsts.iter().map(|row| zones[*row as usize].name()));
                (i64::finish(ticks, &Type::TimestampTz { precision, zone: Some(Zone::UTC) })?, distinct.expand(&names)?)
            }
            _ => return i64::finish(ticks, ty),
        };
        let DataType::Struct(fields) = ty.to_arrow() else { return internal_err!("{ty} is not held in a struct") };
        let nulls = first.nulls().cloned();
        Ok(Arc::new(StructArray::try_new(fields, vec![first, second], nulls)?))
    }
}

/// An array whose values are ordered and equal as SQL has it: by the instant, whatever the zone. It is of UTC
/// timestamps, or for times of `bigint`s.
pub fn key(array: &ArrayRef, ty: &Type) -> Result<ArrayRef> {
    let (moments, precision) = match *ty {
        Type::TimeTz(_) => (crate::kernel::Column::<Moment>::new(array, ty, false)?, None),
        Type::TimestampTz { precision, zone: None } => (crate::kernel::Column::new(array, ty, false)?, Some(precision)),
        _ => return Ok(Arc::clone(array)),
    };
    let key_type = precision.map_or(Type::Bigint, |precision| Type::TimestampTz { precision, zone: Some(Zone::UTC) });
    let mut keys = i64::builder(&key_type, array.len());
    for row in 0..array.len() {
        let in_utc = moments.get(row).map(|moment| Moment { zone: Zone::UTC, ..moment });
        i64::push(&mut keys, in_utc.and_then(|at| precision.map_or(Some(at.nanos_of_day()), |p| to_ticks(at, p))))?;
    }
    i64::finish(keys, &key_type)
}
