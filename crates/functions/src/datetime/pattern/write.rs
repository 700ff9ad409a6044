//! Writes a time by a pattern.

use datafusion::common::Result;

use super::super::calendar::{Civil, MINUTE};
use super::super::field::Field;
use super::super::moment::Moment;
use super::super::render::number;
use super::{Item, Pattern, names, shortened};
use crate::Zone;
use crate::error::not_supported;

/// The clocks whose names in English are beyond doubt: the abbreviation, hours ahead of UTC, and the full name.
const ZONE_NAMES: [(&str, i64, &str); 8] = [
    ("EST", -5, "Eastern Standard Time"),
    ("EDT", -4, "Eastern Daylight Time"),
    ("CST", -6, "Central Standard Time"),
    ("CDT", -5, "Central Daylight Time"),
    ("MST", -7, "Mountain Standard Time"),
    ("MDT", -6, "Mountain Daylight Time"),
    ("PST", -8, "Pacific Standard Time"),
    ("PDT", -7, "Pacific Daylight Time"),
];

impl Pattern {
    pub fn write(&self, out: &mut String, moment: Moment) -> Result<()> {
        let local = moment.local();
        if self.fixed_width.as_ref().is_some_and(|fixed| fixed.write(out, local)) {
            return Ok(());
        }
        let date = Civil::from_millis(local);
        for item in &self.items {
            match item {
                Item::Literal(text) if let [byte] = text.as_bytes() => out.push(char::from(byte & 0x7f)),
                Item::Number { field: Field::Year, least, .. } => number(out, date.year, *least),
                Item::Number { field: Field::Month, least, .. } => number(out, date.month, *least),
                Item::Number { field: Field::Day, least, .. } => number(out, date.day, *least),
                Item::Literal(text) => out.push_str(text),
                Item::Number { field, least, .. } => number(out, field.of(local), *least),
                Item::TwoDigitYear { field, .. } => number(out, field.of(local).abs() % 100, 2),
                Item::Name { field, short } => {
                    let (names, first) = names(*field);
                    let name = names[(field.of(local) - first) as usize];
                    out.push_str(if *short { shortened(name) } else { name });
                }
                Item::Fraction { least, .. } => {
                    let start = out.len();
                    number(out, local.rem_euclid(1000), 3);
                    out.extend(std::iter::repeat_n('0', least.saturating_sub(3)));
                    out.truncate(start + least);
                }
                Item::Offset { colon } => {
                    let offset = local - moment.millis;
                    out.push(if offset < 0 { '-' } else { '+' });
                    number(out, offset.abs() / MINUTE / 60, 2);
                    out.push_str(if *colon { ":" } else { "" });
                    number(out, offset.abs() / MINUTE % 60, 2);
                }
                Item::ZoneId => out.push_str(moment.zone.primary().name()),
                Item::ZoneName { short } => out.push_str(zone_name(moment, *short)?),
                Item::Longest(_) => {}
            }
        }
        Ok(())
    }
}

fn zone_name(moment: Moment, short: bool) -> Result<&'static str> {
    let Some(abbreviation) = moment.zone.abbreviation(moment.millis) else {
        return Ok(if moment.zone == Zone::UTC && !short { "Coordinated Universal Time" } else { moment.zone.name() });
    };
    let hours = moment.offset() / MINUTE / 60;
    match ZONE_NAMES.iter().find(|(known, offset, _)| *known == abbreviation && *offset == hours) {
        Some((abbreviation, _, name)) => Ok(if short { abbreviation } else { name }),
        None => Err(not_supported(format!("writing the time zone {} by the format z, rather than ZZZ,", moment.zone))),
    }
}
