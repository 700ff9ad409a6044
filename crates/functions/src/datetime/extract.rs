//! The functions that give one field of a date, time or interval. `EXTRACT` calls them under other names.

use super::calendar::{DAY, HOUR, MINUTE, SECOND};
use super::field::Field;
use super::local::{days, map_days, map_local};
use super::{TIMES, TIMESTAMPS};
use crate::Registry;
use crate::failure::rules::never;
use crate::kernel::Run;

/// A kernel for each field, so that the choice of field is not made again for each row.
macro_rules! reader {
    ($field:ident) => {
        |call| match (call.raw(0), call.arg_type(0)) {
            (array, ty) if Field::$field.is_of_date() => {
                map_days(&days(array, ty)?, call.returns(), |day| Ok(Field::$field.of_day(day, 0)))
            }
            (array, ty) => map_local(array, ty, |local| Field::$field.of(local)),
        }
    };
}

pub fn register(registry: &mut Registry) {
    let of_dates: [(&[&str], &str, Run); 8] = [
        (&["year", "$extract_year"], "The year.", reader!(Year)),
        (&["quarter", "$extract_quarter"], "The quarter of the year, from 1 to 4.", reader!(Quarter)),
        (&["month", "$extract_month"], "The month of the year, from 1 to 12.", reader!(Month)),
        (&["week", "week_of_year", "$extract_week"], "The ISO week of the year, from 1 to 53.", reader!(Week)),
        (&["day", "day_of_month", "$extract_day", "$extract_day_of_month"], "The day of the month.", reader!(Day)),
        (
            &["day_of_week", "dow", "$extract_day_of_week", "$extract_dow", "$extract_isodow"],
            "The day of the week, from 1 for Monday to 7 for Sunday.",
            reader!(DayOfWeek),
        ),
        (
            &["day_of_year", "doy", "$extract_day_of_year", "$extract_doy"],
            "The day of the year, from 1 to 366.",
            reader!(DayOfYear),
        ),
        (
            &["year_of_week", "yow", "$extract_year_of_week", "$extract_yow", "$extract_isoyear"],
            "The year to which the ISO week belongs.",
            reader!(YearOfWeek),
        ),
    ];
    let of_times: [(&[&str], &str, Run); 4] = [
        (&["hour", "$extract_hour"], "The hour of the day, from 0 to 23.", reader!(Hour)),
        (&["minute", "$extract_minute"], "The minute of the hour.", reader!(Minute)),
        (&["second", "$extract_second"], "The second of the minute.", reader!(Second)),
        (&["millisecond"], "The millisecond of the second.", reader!(Millisecond)),
    ];
    let mut define = |(names, description, run): (&[&'static str], &'static str, Run), types: &[&str]| {
        let mut function =
            names[1..].iter().fold(registry.scalar(names[0], description).fails(never), |f, name| f.alias(name));
        for ty in types.iter().chain(&TIMESTAMPS) {
            function = function.kernel(&format!("{ty} -> bigint"), run);
            if names[0] == "year" {
                function = function.ascending();
            }
        }
    };
    of_dates.into_iter().for_each(|function| define(function, &["date"]));
    of_times.into_iter().for_each(|function| define(function, &TIMES));
    register_intervals(registry);
}

fn register_intervals(registry: &mut Registry) {
    let months = "interval year to month -> bigint";
    registry.scalar("year", "").fails(never).kernel(months, |call| call.map1(|months: i32| Ok(i64::from(months / 12))));
    registry
        .scalar("month", "")
        .fails(never)
        .kernel(months, |call| call.map1(|months: i32| Ok(i64::from(months % 12))));
    let fields: [(&str, Run); 6] = [
        ("day", |call| call.map1(|millis: i64| Ok(millis / DAY))),
        ("hour", |call| call.map1(|millis: i64| Ok(millis % DAY / HOUR))),
        ("minute", |call| call.map1(|millis: i64| Ok(millis % HOUR / MINUTE))),
        ("second", |call| call.map1(|millis: i64| Ok(millis % MINUTE / SECOND))),
        ("millisecond", |call| call.map1(|millis: i64| Ok(millis % SECOND))),
        ("to_milliseconds", |call| call.map1(|millis: i64| Ok(millis))),
    ];
    for (name, run) in fields {
        registry
            .scalar(name, "The length of an interval in milliseconds.")
            .fails(never)
            .kernel("interval day to second -> bigint", run);
    }
}
