//! The notations of patterns: MySQL's `%Y-%m-%d`, Joda's `yyyy-MM-dd`, Teradata's `yyyy-mm-dd`, and ISO 8601's forms.

use datafusion::common::Result;

use super::super::calendar::{HOUR, MINUTE, SECOND};
use super::super::field::Field;
use super::{Item, Pattern};
use crate::error::{invalid_value, not_supported, quoted};

fn literal(text: impl Into<String>) -> Item {
    Item::Literal(text.into())
}

fn number(field: Field, least: usize, most: usize) -> Item {
    Item::Number { field, least, most: most.max(least) }
}

fn optional(items: Vec<Item>) -> Item {
    Item::Longest(vec![items, vec![]])
}

impl Pattern {
    fn new(items: Vec<Item>) -> Result<Self> {
        if items.is_empty() {
            Err(invalid_value("the format of a date or time cannot be empty"))
        } else {
            Ok(Self::of(items))
        }
    }

    pub fn mysql(text: &str) -> Result<Self> {
        let mut items = Vec::new();
        let mut symbols = text.chars();
        while let Some(symbol) = symbols.next() {
            if symbol != '%' {
                items.push(literal(symbol));
                continue;
            }
            match symbols.next() {
                Some('r') => items.extend(Self::mysql("%h:%i:%s %p")?.items),
                Some('T') => items.extend(Self::mysql("%H:%i:%s")?.items),
                Some(specifier) => items.push(mysql_item(specifier)?),
                None => {}
            }
        }
        Self::new(items)
    }

    /// A year of two digits is read as one from 80 years before `this_year`.
    pub fn joda(text: &str, this_year: i64) -> Result<Self> {
        let tokens = joda_tokens(text);
        let item = |(position, token): (usize, &Token)| match token {
            Token::Text(text) => Ok(literal(text)),
            Token::Letters(letter, count) => {
                joda_item(*letter, *count, tokens.get(position + 1).is_some_and(Token::is_number), this_year)
            }
        };
        Self::new(tokens.iter().enumerate().map(item).collect::<Result<_>>()?)
    }

    pub fn teradata(text: &str) -> Result<Self> {
        let known = [
            ("yyyy", number(Field::Year, 4, 4)),
            ("yy", Item::TwoDigitYear { field: Field::Year, first: 2000, lenient: false }),
            ("mm", number(Field::Month, 2, 2)),
            ("dd", number(Field::Day, 2, 2)),
            ("hh24", number(Field::Hour, 2, 2)),
            ("hh", number(Field::HourOfHalfDay, 2, 2)),
            ("mi", number(Field::Minute, 2, 2)),
            ("ss", number(Field::Second, 2, 2)),
        ];
        let (mut items, mut rest) = (Vec::new(), text);
        while let Some(symbol) = rest.chars().next() {
            if let Some((token, item)) = known.iter().find(|(token, _)| rest.starts_with(token)) {
                items.push(item.clone());
                rest = &rest[token.len()..];
            } else if " \r\n\t-/,.;:".contains(symbol) {
                items.push(literal(symbol));
                rest = &rest[1..];
            } else {
                let parts = "yyyy, yy, mm, dd, hh24, hh, mi, ss and punctuation";
                return Err(not_supported(format!("the format {}, which has more than {parts},", quoted(text))));
            }
        }
        Self::new(items)
    }

    /// `2024-01-31`, `2024-W05-3` or `2024-031`, or the start of one.
    pub fn iso_date() -> Self {
        let part = |lead: &str, field, digits| vec![literal(lead), number(field, digits, digits)];
        let nested = |mut outer: Vec<Item>, inner| {
            outer.push(optional(inner));
            outer
        };
        let year = |field| vec![number(field, 4, 9)];
        Self::of(vec![Item::Longest(vec![
            nested(year(Field::Year), nested(part("-", Field::Month, 2), part("-", Field::Day, 2))),
            [year(Field::YearOfWeek), nested(part("-W", Field::Week, 2), part("-", Field::DayOfWeek, 1))].concat(),
            [year(Field::Year), part("-", Field::DayOfYear, 3)].concat(),
        ])])
    }

    /// A date, a time after a `T`, or both, perhaps with an offset.
    pub fn iso_timestamp() -> Self {
        let fraction = |unit_ms| {
            let point = Item::Longest(vec![vec![literal(".")], vec![literal(",")]]);
            vec![point, Item::Fraction { unit_ms, least: 1, most: 9 }]
        };
        let finer = |next, unit_ms| Item::Longest(vec![next, fraction(unit_ms), vec![]]);
        let seconds = vec![literal(":"), number(Field::Second, 2, 2), optional(fraction(SECOND))];
        let minutes = vec![literal(":"), number(Field::Minute, 2, 2), finer(seconds, MINUTE)];
        let time = vec![number(Field::Hour, 2, 2), finer(minutes, HOUR)];
        let offset = optional(vec![Item::Offset { colon: true }]);
        let time_alone = [vec![literal("T")], time.clone(), vec![offset.clone()]].concat();
        let with_date = [Self::iso_date().items, vec![optional(vec![literal("T"), optional(time), offset])]].concat();
        Self::of(vec![Item::Longest(vec![time_alone, with_date])])
    }
}

fn mysql_item(specifier: char) -> Result<Item> {
    Ok(match specifier {
        'a' | 'W' => Item::Name { field: Field::DayOfWeek, short: specifier == 'a' },
        'b' | 'M' => Item::Name { field: Field::Month, short: specifier == 'b' },
        'p' => Item::Name { field: Field::HalfDay, short: false },
        'c' => number(Field::Month, 1, 2),
        'm' => number(Field::Month, 2, 2),
        'e' => number(Field::Day, 1, 2),
        'd' => number(Field::Day, 2, 2),
        'j' => number(Field::DayOfYear, 3, 3),
        'k' => number(Field::Hour, 1, 2),
        'H' => number(Field::Hour, 2, 2),
        'l' => number(Field::ClockHourOfHalfDay, 1, 2),
        'h' | 'I' => number(Field::ClockHourOfHalfDay, 2, 2),
        'i' => number(Field::Minute, 2, 2),
        's' | 'S' => number(Field::Second, 2, 2),
        'f' => Item::Fraction { unit_ms: SECOND, least: 6, most: 9 },
        'v' => number(Field::Week, 2, 2),
        'x' => number(Field::YearOfWeek, 4, 4),
        'Y' => number(Field::Year, 4, 4),
        'y' => Item::TwoDigitYear { field: Field::Year, first: 1970, lenient: false },
        'w' | 'U' | 'u' | 'V' | 'X' | 'D' => {
            return Err(invalid_value(format!("%{specifier} is not supported in the format of a date")));
        }
        other => literal(other),
    })
}

enum Token {
    Letters(char, usize),
    Text(String),
}

impl Token {
    fn is_number(&self) -> bool {
        matches!(self, Self::Letters(letter, count) if "CxyYdhHmsSeDwkK".contains(*letter) || (*letter == 'M' && *count <= 2))
    }
}

fn joda_tokens(text: &str) -> Vec<Token> {
    let mut tokens = Vec::new();
    let mut symbols = text.chars().peekable();
    let mut in_quotes = false;
    while let Some(symbol) = symbols.next() {
        let is_quote = symbol == '\'' && symbols.next_if_eq(&'\'').is_none();
        in_quotes ^= is_quote;
        let is_letter = symbol.is_ascii_alphabetic() && !in_quotes;
        match tokens.last_mut() {
            Some(Token::Letters(letter, count)) if is_letter && *letter == symbol => *count += 1,
            _ if is_letter => tokens.push(Token::Letters(symbol, 1)),
            _ if is_quote => tokens.push(Token::Text(String::new())),
            Some(Token::Text(text)) => text.push(symbol),
            _ => tokens.push(Token::Text(symbol.into())),
        }
    }
    tokens
}

fn joda_item(letter: char, count: usize, before_number: bool, this_year: i64) -> Result<Item> {
    let year = |field| match count {
        2 => {
            let field = if field == Field::YearOfEra { Field::Year } else { field };
            Item::TwoDigitYear { field, first: this_year - 80, lenient: !before_number }
        }
        _ => number(field, count, if before_number { count } else { 9 }),
    };
    Ok(match letter {
        'G' => Item::Name { field: Field::Era, short: false },
        'C' => number(Field::Century, count, count),
        'x' => year(Field::YearOfWeek),
        'y' => year(Field::Year),
        'Y' => year(Field::YearOfEra),
        'M' if count > 2 => Item::Name { field: Field::Month, short: count == 3 },
        'M' => number(Field::Month, count, 2),
        'w' => number(Field::Week, count, 2),
        'D' => number(Field::DayOfYear, count, 3),
        'd' => number(Field::Day, count, 2),
        'e' => number(Field::DayOfWeek, count, 1),
        'E' => Item::Name { field: Field::DayOfWeek, short: count < 4 },
        'a' => Item::Name { field: Field::HalfDay, short: false },
        'H' => number(Field::Hour, count, 2),
        'k' => number(Field::ClockHour, count, 2),
        'K' => number(Field::HourOfHalfDay, count, 2),
        'h' => number(Field::ClockHourOfHalfDay, count, 2),
        'm' => number(Field::Minute, count, 2),
        's' => number(Field::Second, count, 2),
        'S' => Item::Fraction { unit_ms: SECOND, least: count, most: count.min(18) },
        'z' => Item::ZoneName { short: count < 4 },
        'Z' if count > 2 => Item::ZoneId,
        'Z' => Item::Offset { colon: count == 2 },
        _ => {
            return Err(invalid_value(format!("the letter {letter} has no meaning in the format of a date; quote it")));
        }
    })
}
