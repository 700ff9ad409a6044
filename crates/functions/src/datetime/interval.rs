//! Reads intervals: SQL's `'1 02:30' DAY TO MINUTE`, and as an extension words, as in `'1 day 2 hours'`.

use datafusion::common::{Result, ScalarValue};
use datafusion::logical_expr::lit;

use super::calendar::{DAY, HOUR, MINUTE, SECOND};
use super::parse::{Cursor, is_ascii_space, scaled};
use super::unit::{Length, Unit};
use crate::error::{invalid_query, not_supported, quoted};
use crate::{Type, Typed};

/// The fields of the standard's intervals, each with what stands before it.
const FIELDS: [&[(Unit, char)]; 2] = [
    &[(Unit::Year, ' '), (Unit::Month, '-')],
    &[(Unit::Day, ' '), (Unit::Hour, ' '), (Unit::Minute, ':'), (Unit::Second, ':')],
];

/// A part that is `None` was not written.
#[derive(Clone, Copy, Default)]
struct Span {
    months: Option<i64>,
    millis: Option<i64>,
}

impl Span {
    /// Reads a number, perhaps with a fraction, whose unit comes from what follows it.
    fn add<'a>(
        &mut self,
        cursor: &mut Cursor<'a>,
        sign: i64,
        unit: impl FnOnce(&mut Cursor<'a>) -> Option<Unit>,
    ) -> Option<()> {
        let whole = i128::from(cursor.number(18)?);
        let billionths = if cursor.eat('.') { i128::from(scaled(cursor.digits(usize::MAX), 9)) } else { 0 };
        let (total, length) = match unit(cursor)?.length() {
            Length::Months(length) if billionths * i128::from(length) % 1_000_000_000 != 0 => return None,
            Length::Months(length) => (&mut self.months, i128::from(length)),
            Length::Millis(length) => (&mut self.millis, i128::from(length)),
        };
        let size = i64::try_from(whole * length + billionths * length / 1_000_000_000).ok()?;
        *total = Some(total.unwrap_or(0).checked_add(sign * size)?);
        Some(())
    }

    /// The fields from `from` to `to`, of which the later ones may be left out.
    fn of_fields(text: &str, from: Unit, to: Unit) -> Option<Self> {
        let (mut span, mut cursor) = (Self::default(), Cursor(text.trim()));
        let sign = cursor.sign();
        span.add(&mut cursor, sign, |_| Some(from))?;
        if from != to {
            let position = |fields: &[(Unit, char)], unit| fields.iter().position(|(field, _)| *field == unit);
            let later = FIELDS.iter().find_map(|all| all.get(position(all, from)? + 1..=position(all, to)?))?;
            for (unit, separator) in later {
                if !cursor.eat(*separator) {
                    break;
                }
                span.add(&mut cursor, sign, |_| Some(*unit))?;
            }
        }
        cursor.0.is_empty().then_some(span)
    }

    fn of_words(text: &str) -> Option<Self> {
        let text = text.trim();
        if !text.contains(|c: char| c.is_ascii_alphabetic()) {
            // A number alone is of seconds. Otherwise what stands between the numbers says which fields they are.
            let fields = [
                (Unit::Second, Unit::Second),
                (Unit::Year, Unit::Month),
                (Unit::Day, Unit::Second),
                (Unit::Hour, Unit::Second),
            ];
            return fields.into_iter().find_map(|(from, to)| Self::of_fields(text, from, to));
        }
        let (mut span, mut cursor) = (Self::default(), Cursor(text));
        while !cursor.0.is_empty() {
            if cursor.0.contains(':') && !cursor.0.contains(' ') {
                let clock = Self::of_fields(cursor.0, Unit::Hour, Unit::Second)?.millis?;
                return Some(Self { millis: Some(span.millis.unwrap_or(0).checked_add(clock)?), ..span });
            }
            let sign = cursor.sign();
            span.add(&mut cursor, sign, unit_word)?;
        }
        Some(span)
    }
}

fn unit_word(cursor: &mut Cursor) -> Option<Unit> {
    let text = cursor.0.trim_start();
    let (word, rest) = text.split_at(text.bytes().take_while(u8::is_ascii_alphabetic).count());
    cursor.0 = rest.trim_start();
    Unit::parse(word).or(match word.to_ascii_lowercase().as_str() {
        "ms" | "msec" | "msecs" => Some(Unit::Millisecond),
        // As in PostgreSQL, a bare number at the end is of seconds.
        "" if rest.is_empty() => Some(Unit::Second),
        "s" | "sec" | "secs" => Some(Unit::Second),
        "m" | "min" | "mins" => Some(Unit::Minute),
        "h" | "hr" | "hrs" => Some(Unit::Hour),
        "d" => Some(Unit::Day),
        "w" => Some(Unit::Week),
        "mon" | "mons" => Some(Unit::Month),
        "y" | "yr" | "yrs" => Some(Unit::Year),
        _ => None,
    })
}

/// An interval in words that has both months and less, as one of each.
pub fn mixed_interval(text: &str, negative: bool) -> Option<[Typed; 2]> {
    let Span { months: Some(months), millis: Some(millis) } = Span::of_words(text)? else { return None };
    let part = |amount: i64, unit| interval(&amount.to_string(), negative, Some(unit), None).ok();
    Some([part(months, Unit::Month)?, part(millis, Unit::Millisecond)?])
}

/// `INTERVAL [-] 'text' from TO to`. Without `from`, the text names its own units.
pub fn interval(text: &str, negative: bool, from: Option<Unit>, to: Option<Unit>) -> Result<Typed> {
    let span = from.map_or_else(|| Span::of_words(text), |from| Span::of_fields(text, from, to.unwrap_or(from)));
    let sign = if negative { -1 } else { 1 };
    let typed = match span.unwrap_or_default() {
        Span { months: Some(_), millis: Some(_) } => {
            return Err(not_supported(format!(
                "but to move a time, an interval of both months and days or less, as {} is,",
                quoted(text)
            )));
        }
        Span { months: Some(months), .. } => (months.checked_mul(sign).and_then(|months| months.try_into().ok()))
            .map(|months| Typed::new(lit(ScalarValue::IntervalYearMonth(Some(months))), Type::IntervalYearMonth)),
        Span { millis, .. } => (millis.and_then(|millis| millis.checked_mul(sign)))
            .map(|millis| Typed::new(lit(ScalarValue::DurationMillisecond(Some(millis))), Type::IntervalDayTime)),
    };
    typed.ok_or_else(|| {
        let fields = [from, to].into_iter().flatten().map(|unit| format!(" {unit}")).collect::<Vec<_>>().join(" to");
        invalid_query(format!("{} is not a valid interval{fields}", quoted(text)))
    })
}

pub fn months_of_text(text: &str) -> Option<i32> {
    let span = Span::of_fields(text, Unit::Year, Unit::Month).or_else(|| Span::of_words(text))?;
    span.months.filter(|_| span.millis.is_none())?.try_into().ok()
}

pub fn millis_of_text(text: &str) -> Option<i64> {
    let span = Span::of_fields(text, Unit::Day, Unit::Second).or_else(|| Span::of_words(text))?;
    span.millis.filter(|_| span.months.is_none())
}

/// `3.5 h`, as `parse_duration` takes it.
pub fn duration(text: &str) -> Option<i64> {
    let text = text.trim_matches(is_ascii_space);
    let (number, unit) = text.split_at(text.find(|c: char| !c.is_ascii_digit() && c != '.')?);
    let number: f64 = number.parse().ok().filter(|_| !number.starts_with('.') && !number.ends_with('.'))?;
    let unit_ms = match unit.trim_start_matches(is_ascii_space) {
        "ns" => 1e-6,
        "us" => 1e-3,
        "ms" => 1.,
        "s" => SECOND as f64,
        "m" => MINUTE as f64,
        "h" => HOUR as f64,
        "d" => DAY as f64,
        _ => return None,
    };
    Some((number * unit_ms + 0.5).floor()).filter(|millis| *millis < i64::MAX as f64).map(|millis| millis as i64)
}
