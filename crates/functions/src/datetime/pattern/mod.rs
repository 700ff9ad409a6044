//! Patterns that dates and times are written and read by. Several notations compile to one list of items.

mod fixed;
mod notation;
mod read;
mod write;

use fixed::FixedWidth;

use super::field::Field;
use crate::locale::Convention;

pub struct Pattern {
    items: Vec<Item>,
    fixed_width: Option<FixedWidth>,
}

#[derive(Clone)]
enum Item {
    Literal(String),
    /// Written with at least `least` digits, and read with at most `most`.
    Number {
        field: Field,
        least: usize,
        most: usize,
    },
    /// Read as a year from `first` on. If `lenient`, a year written in full is taken too.
    TwoDigitYear {
        field: Field,
        first: i64,
        lenient: bool,
    },
    /// In English.
    Name {
        field: Field,
        short: bool,
    },
    /// A fraction of a unit of so many milliseconds.
    Fraction {
        unit_ms: i64,
        least: usize,
        most: usize,
    },
    Offset {
        colon: bool,
    },
    ZoneId,
    ZoneName {
        short: bool,
    },
    /// Only read: whichever choice takes most of the text.
    Longest(Vec<Vec<Item>>),
}

const MONTHS: [&str; 12] = [
    "January",
    "February",
    "March",
    "April",
    "May",
    "June",
    "July",
    "August",
    "September",
    "October",
    "November",
    "December",
];
const DAYS: [&str; 7] = ["Monday", "Tuesday", "Wednesday", "Thursday", "Friday", "Saturday", "Sunday"];

/// The names of a field's values, and the value that the first one stands for.
fn names(field: Field) -> (&'static [&'static str], i64) {
    match field {
        Field::Month => (&MONTHS, 1),
        Field::DayOfWeek => (&DAYS, 1),
        Field::Era => (&["BC", "AD"], 0),
        _ => (&["AM", "PM"], 0),
    }
}

fn shortened(name: &str) -> &str {
    &name[..name.len().min(3)]
}

impl Pattern {
    fn of(items: Vec<Item>) -> Self {
        Self { fixed_width: FixedWidth::of(&items), items }
    }

    /// What writing by it takes from the locale. Its digits are the same in all.
    pub(crate) fn conventions(&self) -> Vec<Convention> {
        let convention = |item: &Item| match item {
            Item::Name { field: Field::DayOfWeek, .. } | Item::Name { field: Field::Month, short: false } => {
                Some(Convention::CommonNames)
            }
            Item::Name { .. } | Item::ZoneName { .. } => Some(Convention::All),
            _ => None,
        };
        self.items.iter().filter_map(convention).collect()
    }

    /// A name is read in its short form too, whichever the pattern has.
    pub(crate) fn conventions_of_reading(&self) -> Vec<Convention> {
        vec![Convention::All; self.conventions().len()]
    }

    /// Whether it writes the same all day.
    pub fn is_of_date(&self) -> bool {
        self.items.iter().all(|item| match item {
            Item::Number { field, .. } | Item::TwoDigitYear { field, .. } | Item::Name { field, .. } => {
                field.is_of_date()
            }
            other => matches!(other, Item::Literal(_)),
        })
    }

    pub fn has_zone(&self) -> bool {
        self.items.iter().any(|item| matches!(item, Item::Offset { .. } | Item::ZoneId | Item::ZoneName { .. }))
    }
}
