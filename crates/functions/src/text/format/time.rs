//! Dates and times as Java's formatter writes them.

use datafusion::common::Result;

use crate::Type;
use crate::datetime::calendar::{MINUTE, SECOND};
use crate::datetime::pattern::Pattern;
use crate::datetime::{Moment, render};
use crate::types::offset_text;

/// What `%t` writes with a suffix. `None` if there is no such suffix, or the type lacks that part.
pub fn part(suffix: char, moment: Moment, ty: &Type) -> Result<Option<String>> {
    const OF_DATES: &str = "BbhAaCYyjmdeDF";
    const OF_TIMES: &str = "HIklMSLNpRTr";
    let has_part = match ty {
        Type::Date => OF_DATES.contains(suffix),
        Type::Time(_) => OF_TIMES.contains(suffix),
        Type::Timestamp(_) => OF_DATES.contains(suffix) || OF_TIMES.contains(suffix),
        _ => true,
    };
    let joda = match suffix {
        _ if !has_part => return Ok(None),
        'N' => return Ok(Some(format!("{:09}", moment.nanos_of_day() % 1_000_000_000))),
        's' => return Ok(Some(moment.millis.div_euclid(SECOND).to_string())),
        'Q' => return Ok(Some(moment.millis.to_string())),
        'B' => "MMMM",
        'b' | 'h' => "MMM",
        'A' => "EEEE",
        'a' => "EEE",
        'C' => "CC",
        'Y' => "YYYY",
        'y' => "yy",
        'j' => "DDD",
        'm' => "MM",
        'd' => "dd",
        'e' => "d",
        'D' => "MM/dd/yy",
        'F' => "yyyy-MM-dd",
        'H' => "HH",
        'I' => "hh",
        'k' => "H",
        'l' => "h",
        'M' => "mm",
        'S' => "ss",
        'L' => "SSS",
        'p' => "a",
        'R' => "HH:mm",
        'T' => "HH:mm:ss",
        'r' => "hh:mm:ss a",
        'z' => "Z",
        'Z' => "z",
        'c' => "EEE MMM dd HH:mm:ss z YYYY",
        _ => return Ok(None),
    };
    let mut text = String::new();
    Pattern::joda(joda, 0)?.write(&mut text, moment)?;
    Ok(Some(if suffix == 'p' { text.to_lowercase() } else { text }))
}

/// ISO 8601, without the seconds or the thousandths that are zero.
pub fn plain(moment: Moment, ty: &Type) -> String {
    let mut text = String::new();
    if !matches!(ty, Type::Time(_)) {
        render::signed_date(&mut text, moment.days());
        if *ty == Type::Date {
            return text;
        }
        text.push('T');
    }
    let nanos = moment.nanos_of_day();
    let precision = [0, 3, 6].into_iter().find(|digits| nanos % 10_i64.pow(9 - u32::from(*digits)) == 0);
    render::time(&mut text, nanos, precision.unwrap_or(9));
    if nanos % 60_000_000_000 == 0 {
        text.truncate(text.len() - ":00".len());
    }
    if let Type::TimestampTz { .. } = ty {
        let offset = moment.offset();
        text += &if offset == 0 { "Z".to_owned() } else { offset_text(offset / MINUTE) };
        if offset % MINUTE != 0 {
            text += &format!(":{:02}", (offset % MINUTE / SECOND).abs());
        }
        if moment.zone.fixed_minutes().is_none_or(|minutes| minutes == 0) {
            text += &format!("[{}]", moment.zone);
        }
    }
    text
}
