//! Reads a time by a pattern.

use smallvec::SmallVec;

use super::super::calendar::{HOUR, MINUTE, SECOND};
use super::super::field::Field;
use super::super::moment::Moment;
use super::super::parse::{Cursor, scaled};
use super::fixed::{PLAIN_FIELDS, local_of};
use super::{Item, Pattern, names, shortened};
use crate::Zone;

/// A month or day without a year is in a leap year, so that 29 February can be read.
const DEFAULT_YEAR: i64 = 2000;
const ZONE_ABBREVIATIONS: [(&[&str], &str); 5] = [
    (&["UTC", "UT", "GMT"], "UTC"),
    (&["EST", "EDT"], "America/New_York"),
    (&["CST", "CDT"], "America/Chicago"),
    (&["MST", "MDT"], "America/Denver"),
    (&["PST", "PDT"], "America/Los_Angeles"),
];

/// What has been read so far.
#[derive(Clone, Default)]
struct Reading {
    fields: SmallVec<[(Field, i64); 8]>,
    fraction_ms: Option<i64>,
    zone: Option<Zone>,
    /// If the text has both, this counts and `zone` does not.
    offset: Option<Zone>,
    /// Then a name must be spelt as Trino wants it.
    is_tried: bool,
}

impl Pattern {
    /// `None` unless the whole text fits, and names a time that the clocks of its zone, or else of `session`, show.
    pub fn read(&self, text: &str, session: Zone, is_tried: bool) -> Option<Moment> {
        if let Some(local) = self.fixed_width.as_ref().and_then(|fixed| fixed.read(text)) {
            return Some(Moment { millis: session.first_instant(local)?, nanos: 0, zone: session });
        }
        let (mut reading, mut cursor) = (Reading { is_tried, ..Reading::default() }, Cursor(text));
        reading.items(&self.items, &mut cursor).filter(|()| cursor.0.is_empty())?;
        let zone = reading.offset.or(reading.zone).unwrap_or(session);
        Some(Moment { millis: zone.first_instant(reading.local()?)?, nanos: 0, zone })
    }
}

impl Reading {
    fn local(self) -> Option<i64> {
        self.local_of_plain_fields().or_else(|| self.local_field_by_field())
    }

    /// `None` unless the fields are a whole, valid date and perhaps a time of day, with none given twice.
    fn local_of_plain_fields(&self) -> Option<i64> {
        let mut values = [None; PLAIN_FIELDS.len()];
        for (field, value) in &self.fields {
            let position = PLAIN_FIELDS.iter().position(|plain| plain == field)?;
            values[position].replace(*value).is_none().then_some(())?;
        }
        let [Some(_year), ..] = values else { return None };
        Some(local_of(values.map(Option::unwrap_or_default))? + self.fraction_ms.unwrap_or(0))
    }

    fn local_field_by_field(mut self) -> Option<i64> {
        self.fields.sort_by_key(|(field, _)| field.significance());
        // The era before the year 1 has no first year to stand in for one that is not given.
        if self.fields.iter().rfind(|(field, _)| field.significance() <= Field::Year) == Some(&(Field::Era, 0)) {
            return None;
        }
        if self.fields.first().is_some_and(|(field, _)| (Field::Month..=Field::DayOfWeek).contains(field)) {
            self.fields.insert(0, (Field::Year, DEFAULT_YEAR));
        }
        let mut local = 0;
        for (field, value) in &self.fields {
            local = field.floor(field.set(local, *value)?);
        }
        // A week can start in the year before, so setting one field may have undone another.
        if self.fields.iter().any(|(field, _)| matches!(field, Field::YearOfWeek | Field::Week | Field::DayOfWeek)) {
            for (field, value) in &self.fields {
                local = field.set(local, *value)?;
            }
            // Only the least field clears what is below it, and a fraction has nothing there.
            if self.fraction_ms.is_none() {
                local = self.fields.last()?.0.floor(local);
            }
        }
        Some(local + self.fraction_ms.unwrap_or(0))
    }

    fn items(&mut self, items: &[Item], cursor: &mut Cursor) -> Option<()> {
        items.iter().try_for_each(|item| self.item(item, cursor))
    }

    fn item(&mut self, item: &Item, cursor: &mut Cursor) -> Option<()> {
        match item {
            Item::Literal(text) => eat_word(cursor, text).then_some(())?,
            Item::Number { field, most, .. } => {
                let sign = if matches!(field, Field::Year | Field::YearOfWeek) { cursor.sign() } else { 1 };
                self.fields.push((*field, sign * cursor.number(*most)?));
            }
            Item::TwoDigitYear { field, first, lenient } => {
                let before = cursor.0.len();
                let year = if *lenient { cursor.sign() * cursor.number(9)? } else { cursor.number(2)? };
                let abridged = before - cursor.0.len() == 2 && year >= 0;
                (abridged || *lenient).then_some(())?;
                self.fields.push((*field, if abridged { first + (year - first).rem_euclid(100) } else { year }));
            }
            Item::Name { field, .. } => {
                let ((names, first), start) = (names(*field), cursor.0);
                let position =
                    names.iter().position(|name| eat_word(cursor, name) || eat_word(cursor, shortened(name)));
                let (name, written) = (names[position?], &start[..start.len() - cursor.0.len()]);
                let has_one_case = written == written.to_ascii_lowercase() || written == written.to_ascii_uppercase();
                (!self.is_tried || has_one_case || name.starts_with(written)).then_some(())?;
                self.fields.push((*field, first + position? as i64));
            }
            Item::Fraction { unit_ms, most, .. } => {
                let digits = Some(cursor.digits(*most)).filter(|digits| !digits.is_empty())?;
                self.fraction_ms = Some(scaled(digits, 9) * unit_ms / 1_000_000_000);
            }
            Item::Offset { .. } => self.offset = Some(offset(cursor)?),
            Item::ZoneId => {
                let longest = cursor.0.bytes().take(40).take_while(u8::is_ascii).count();
                let is_taken = |name: &&str| !self.is_tried || Zone::is_region(name);
                let found = |length| Some((Zone::parse(cursor.0.get(..length).filter(is_taken)?)?, length));
                let (zone, length) = (1..=longest).rev().find_map(found)?;
                (self.zone, cursor.0) = (Some(zone.primary()), &cursor.0[length..]);
            }
            Item::ZoneName { .. } => {
                let mut known = ZONE_ABBREVIATIONS.iter();
                let mut eat = |name: &str| (!self.is_tried || cursor.0.starts_with(name)) && eat_word(cursor, name);
                let (_, zone) = known.find(|(names, _)| names.iter().any(|name| eat(name)))?;
                self.zone = Zone::parse(zone);
            }
            Item::Longest(choices) => {
                let attempt = |choice: &Vec<Item>| {
                    let (mut reading, mut rest) = (self.clone(), Cursor(cursor.0));
                    reading.items(choice, &mut rest).map(|()| (reading, rest.0))
                };
                (*self, cursor.0) = choices.iter().filter_map(attempt).min_by_key(|(_, rest)| rest.len())?;
            }
        }
        Some(())
    }
}

/// Takes a word in any capitals.
fn eat_word(cursor: &mut Cursor, word: &str) -> bool {
    let split = cursor.0.split_at_checked(word.len()).filter(|(start, _)| start.eq_ignore_ascii_case(word));
    split.map(|(_, rest)| cursor.0 = rest).is_some()
}

/// `Z`, `+05`, `+0530` or `+05:30`.
fn offset(cursor: &mut Cursor) -> Option<Zone> {
    if eat_word(cursor, "Z") {
        return Some(Zone::UTC);
    }
    cursor.0.starts_with(['+', '-']).then_some(())?;
    let sign = cursor.sign();
    let two_digits =
        |cursor: &mut Cursor| Some(cursor.digits(2)).filter(|digits| digits.len() == 2)?.parse::<i64>().ok();
    let mut millis = two_digits(cursor)? * HOUR;
    let colons = cursor.0.starts_with(':');
    for unit in [MINUTE, SECOND] {
        if !if colons { cursor.eat(':') } else { cursor.0.starts_with(|c: char| c.is_ascii_digit()) } {
            break;
        }
        millis += two_digits(cursor).filter(|count| *count < 60)? * unit;
    }
    Zone::from_offset(sign * millis / MINUTE).filter(|_| millis % MINUTE == 0)
}

#[cfg(test)]
mod tests {
    use rand::prelude::*;
    use rand_chacha::ChaCha8Rng;

    use super::*;

    #[test]
    fn plain_fields_give_the_time_that_setting_each_gives() {
        let (random, mut compared) = (&mut ChaCha8Rng::seed_from_u64(1), 0);
        for _ in 0..20_000 {
            let mut reading = Reading { fraction_ms: random.random_bool(0.5).then_some(7), ..Reading::default() };
            for (field, values) in PLAIN_FIELDS.into_iter().zip([-500..3000, 0..14, 0..33, 0..26, 0..62, 0..62]) {
                for _ in 0..*[0, 1, 1, 1, 1, 1, 1, 2].choose(random).unwrap() {
                    reading.fields.push((field, random.random_range(values.clone())));
                }
            }
            reading.fields.shuffle(random);
            if let Some(local) = reading.local_of_plain_fields() {
                assert_eq!(reading.local_field_by_field(), Some(local));
                compared += 1;
            }
        }
        assert!(compared > 1000, "{compared}");
    }
}
