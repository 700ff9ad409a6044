//! Whether the first line of a CSV file has names or values, as far as its columns of text can tell.
//!
//! A name differs from the values below it. A value is like them: `00501` above `10001`, or `paris` above `rome` and `paris`.

use std::collections::HashSet;

use itertools::Itertools;

/// More rows would tell no more.
const MOST_VALUES: usize = 500;
/// A shorter run of hexadecimal digits may be a word.
const SHORTEST_ID: usize = 16;

/// A way of writing that names do not have.
#[derive(PartialEq)]
enum Pattern {
    /// Digits and marks, with a 9 for each run of digits: `9/9/9`.
    Digits(String),
    Address,
    Id,
}

fn pattern(cell: &str) -> Option<Pattern> {
    let has_digits = cell.contains(|it: char| it.is_ascii_digit());
    if cell.contains("://") || cell.split_once('@').is_some_and(|(user, host)| !user.is_empty() && host.contains('.')) {
        Some(Pattern::Address)
    } else if has_digits && !cell.contains(char::is_alphabetic) {
        Some(Pattern::Digits(cell.chars().map(|it| if it.is_ascii_digit() { '9' } else { it }).dedup().collect()))
    } else {
        let is_id =
            has_digits && cell.len() >= SHORTEST_ID && cell.bytes().all(|it| it.is_ascii_hexdigit() || it == b'-');
        is_id.then_some(Pattern::Id)
    }
}

/// Compares one field of the first line with the values below it.
pub struct FirstCell {
    text: String,
    pattern: Option<Pattern>,
    distinct: HashSet<String>,
    values: usize,
    /// How many of those have any pattern, have its pattern, and have its text.
    patterned: usize,
    alike: usize,
    equal: usize,
}

impl FirstCell {
    pub fn new(text: &str) -> Self {
        let (distinct, values, patterned, alike, equal) = Default::default();
        Self { text: text.to_owned(), pattern: pattern(text), distinct, values, patterned, alike, equal }
    }

    pub fn compare(&mut self, value: &str) {
        if self.values < MOST_VALUES {
            let pattern = pattern(value);
            self.values += 1;
            self.patterned += usize::from(pattern.is_some());
            self.alike += usize::from(pattern.is_some() && pattern == self.pattern);
            self.equal += usize::from(value == self.text);
            self.distinct.insert(value.to_owned());
        }
    }

    /// `None` if nothing tells.
    pub fn is_value(&self) -> Option<bool> {
        let is_usual = |count: usize| 2 * count >= self.values;
        let has_categories = 2 * self.distinct.len() <= self.values;
        match () {
            () if self.text.is_empty() => None,
            () if self.values == 0 => self.pattern.is_some().then_some(true),
            () if is_usual(self.alike) => Some(true),
            () if is_usual(self.patterned) => Some(false),
            // Once may be chance, as in a list of columns that has one called `name`.
            () if self.equal > 1 => Some(true),
            () => (self.equal == 0 && has_categories).then_some(false),
        }
    }

    /// Whether it is a name, and yet is among the values.
    pub fn is_repeated_name(&self) -> bool {
        self.equal > 0 && self.pattern.is_none() && self.patterned > 0 && self.patterned + self.equal == self.values
    }
}
