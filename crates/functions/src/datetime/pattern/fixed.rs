//! A quicker way to write and read the commonest patterns, such as `yyyy-MM-dd HH:mm:ss`, whose digits have fixed places.

use super::super::calendar::{Civil, DAY, SECOND};
use super::super::field::Field;
use super::Item;

/// The fields that are written as plain numbers, from the year to the second.
pub const PLAIN_FIELDS: [Field; 6] = [Field::Year, Field::Month, Field::Day, Field::Hour, Field::Minute, Field::Second];

/// The local time that has these values of the [`PLAIN_FIELDS`], if there is one.
#[inline]
pub fn local_of([year, month, day, hour, minute, second]: [i64; 6]) -> Option<i64> {
    let is_time = (0..24).contains(&hour) && (0..60).contains(&minute) && (0..60).contains(&second);
    Some(Civil::new(year, month, day).filter(|_| is_time)?.days() * DAY + ((hour * 60 + minute) * 60 + second) * SECOND)
}

/// A time is seven pairs of digits here: two for the year, and one for each other plain field.
pub struct FixedWidth {
    /// The literals, with a `0` for each digit.
    template: String,
    /// The offset of each byte of the literals.
    literals: Vec<usize>,
    /// The offset of each pair of digits, and which of the seven it is.
    pairs: Vec<(usize, usize)>,
}

impl FixedWidth {
    /// `None` unless the items are literals and distinct plain fields of full width.
    pub fn of(items: &[Item]) -> Option<Self> {
        let (mut template, mut literals, mut pairs) = (String::new(), Vec::new(), Vec::new());
        // A number that may be read with more digits than it is written with would take a digit that follows it.
        let mut is_open_ended = false;
        for item in items {
            match item {
                Item::Literal(text) if text.starts_with(|first: char| !first.is_ascii_digit()) => {
                    literals.extend(template.len()..template.len() + text.len());
                    template.push_str(text);
                    is_open_ended = false;
                }
                Item::Number { field, least, most } if !is_open_ended => {
                    let last = PLAIN_FIELDS.iter().position(|plain| plain == field)? + 1;
                    let own = if *field == Field::Year { 0..last + 1 } else { last..last + 1 };
                    if *least != 2 * own.len() || pairs.iter().any(|(_, pair)| *pair == last) {
                        return None;
                    }
                    for pair in own {
                        pairs.push((template.len(), pair));
                        template.push_str("00");
                    }
                    is_open_ended = most > least;
                }
                _ => return None,
            }
        }
        Some(Self { template, literals, pairs })
    }

    /// Appends a local time. False, with nothing appended, if its year does not fit four digits.
    #[inline]
    #[allow(unsafe_code)]
    pub fn write(&self, out: &mut String, local_ms: i64) -> bool {
        let Civil { year: year @ 0..10_000, month, day } = Civil::from_millis(local_ms) else { return false };
        let (year, seconds, start) = (year as u32, (local_ms.rem_euclid(DAY) / SECOND) as u32, out.len());
        let values =
            [year / 100, year % 100, month as u32, day as u32, seconds / 3600, seconds / 60 % 60, seconds % 60];
        out.push_str(&self.template);
        // SAFETY: Only the template's zeros are overwritten, and with ASCII digits, since each value is below 100.
        let bytes = unsafe { &mut out.as_bytes_mut()[start..] };
        for &(offset, pair) in &self.pairs {
            let value = values[pair] as u8;
            bytes[offset..offset + 2].copy_from_slice(&[b'0' + value / 10, b'0' + value % 10]);
        }
        true
    }

    /// The local time of a text that has a whole date, exactly as `write` gives it. Other texts may still fit the pattern.
    #[inline]
    pub fn read(&self, text: &str) -> Option<i64> {
        let (text, template, mut values) = (text.as_bytes(), self.template.as_bytes(), [-1, 0, 0, 0, 0, 0, 0]);
        if text.len() != template.len() || self.literals.iter().any(|offset| text[*offset] != template[*offset]) {
            return None;
        }
        for &(offset, pair) in &self.pairs {
            let [tens @ b'0'..=b'9', ones @ b'0'..=b'9'] = text[offset..offset + 2] else { return None };
            values[pair] = i64::from((tens - b'0') * 10 + (ones - b'0'));
        }
        let [century @ 0..100, year, month, day, hour, minute, second] = values else { return None };
        local_of([century * 100 + year, month, day, hour, minute, second])
    }
}

#[cfg(test)]
mod tests {
    use rand::prelude::*;
    use rand_chacha::ChaCha8Rng;

    use super::super::super::moment::Moment;
    use super::super::Pattern;
    use super::*;
    use crate::Zone;

    #[test]
    fn it_writes_and_reads_as_the_items_do() {
        let (random, mut read_quickly) = (&mut ChaCha8Rng::seed_from_u64(1), 0);
        for _ in 0..20_000 {
            let mut fields = Vec::from_iter(PLAIN_FIELDS.into_iter().filter(|_| random.random_bool(0.9)));
            fields.extend(PLAIN_FIELDS.choose(random).filter(|_| random.random_bool(0.1)));
            fields.shuffle(random);
            let mut items = Vec::new();
            for field in fields {
                let least = if field == Field::Year { 4 } else { 2 };
                items.push(Item::Number { field, least, most: if random.random_bool(0.2) { 9 } else { least } });
                items.extend(
                    ["-", "T", "年", ": ", "/", "1"]
                        .get(random.random_range(0..8))
                        .map(|it| Item::Literal((*it).into())),
                );
            }
            let (plain, quick) = (Pattern { items: items.clone(), fixed_width: None }, Pattern::of(items));
            let moment = Moment::utc(random.random_range(-800_000 * DAY..3_000_000 * DAY));
            let [mut text, mut expected] = ["é"; 2].map(String::from);
            quick.write(&mut text, moment).unwrap();
            plain.write(&mut expected, moment).unwrap();
            assert_eq!(text, expected);
            let damage = |symbol| *['0', '3', '6', '9', '-', 't'].get(random.random_range(0..200)).unwrap_or(&symbol);
            let text: String = text.chars().skip(1).map(damage).collect();
            assert_eq!(quick.read(&text, Zone::UTC, false), plain.read(&text, Zone::UTC, false), "{text}");
            read_quickly += usize::from(quick.fixed_width.is_some_and(|fixed| fixed.read(&text).is_some()));
        }
        assert!(read_quickly > 1000, "{read_quickly}");
    }
}
