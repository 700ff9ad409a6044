//! Which types hold all the values that have been seen in a column.

use std::collections::HashMap;

use arrow::datatypes::{DataType, Field, TimeUnit};
use indexmap::IndexMap;

use crate::values::exact;

/// An object with more keys than this is a map in all but name, and stays JSON text.
const MOST_FIELDS: usize = 200;

/// In the order of preference.
pub fn candidates() -> [DataType; 6] {
    let timestamp = |zone: Option<&str>| DataType::Timestamp(TimeUnit::Microsecond, zone.map(Into::into));
    [DataType::Boolean, DataType::Int64, DataType::Float64, DataType::Date32, timestamp(None), timestamp(Some("UTC"))]
}

/// Bits for the first three [`candidates`].
pub const BOOLEAN: u8 = 1;
pub const INTEGER: u8 = 2;
pub const DOUBLE: u8 = 4;

#[derive(Clone, Debug, Default)]
pub enum Observed {
    #[default]
    Nothing,
    Scalars(Scalars),
    Arrays(Box<Observed>),
    Objects(IndexMap<String, Observed>),
}

#[derive(Clone, Copy, Debug, Default)]
pub struct Scalars {
    /// A bit for each of the [`candidates`] that holds them all.
    pub fits: u8,
    /// Whether any has a digit. `NaN` alone is a word.
    has_digits: bool,
    /// Whether any is like `1.234` in a file with semicolons, where that point may separate thousands.
    has_doubtful_point: bool,
    has_decimal_point: bool,
}

impl Scalars {
    pub fn of_json(fits: u8) -> Self {
        Self { fits, has_digits: true, ..Self::default() }
    }

    /// Only the types in `possible` are tried.
    pub fn of_csv(text: &str, possible: u8, candidates: &[DataType], has_semicolons: bool) -> Self {
        let fitting = candidates
            .iter()
            .enumerate()
            .filter(|(bit, it)| possible >> bit & 1 == 1 && exact::parse(text, it).is_some());
        let parts = text.trim_start_matches('-').split_once('.');
        let is_doubtful =
            |(whole, fraction): (&str, &str)| matches!(whole.len(), 1..=3) && whole != "0" && fraction.len() == 3;
        let has_doubtful_point = has_semicolons && parts.is_some_and(is_doubtful);
        Self {
            fits: fitting.fold(0, |fits, (bit, _)| fits | 1 << bit),
            has_digits: text.bytes().any(|byte| byte.is_ascii_digit()),
            has_doubtful_point,
            has_decimal_point: parts.is_some() && !has_doubtful_point,
        }
    }
}

/// Finds two texts of a CSV column that a double would merge, as it would the versions `1.1` and `1.10`.
#[derive(Default)]
pub struct TrailingZeros {
    /// The length of each fraction's text, by the bits of its double.
    lengths: HashMap<u64, usize>,
    pub tell_values_apart: bool,
}

impl TrailingZeros {
    pub fn observe(&mut self, cell: &str) {
        // Programs write whole numbers in several ways, such as `0` or `0.0` among prices.
        let number = cell.parse::<f64>().ok().filter(|it| it.fract().abs() > 0.0 && !cell.contains(['e', 'E']));
        if let Some(number) = number {
            self.tell_values_apart |= *self.lengths.entry(number.to_bits()).or_insert(cell.len()) != cell.len();
        }
    }
}

impl Observed {
    pub fn text() -> Self {
        Self::Scalars(Scalars::default())
    }

    /// The types that it may still get.
    pub fn possible(&self) -> u8 {
        match self {
            Self::Nothing => u8::MAX,
            Self::Scalars(scalars) => scalars.fits,
            Self::Arrays(_) | Self::Objects(_) => 0,
        }
    }

    pub fn merge(&mut self, other: &Self) {
        match (&mut *self, other) {
            (_, Self::Nothing) => {}
            (Self::Nothing, _) => *self = other.clone(),
            (Self::Scalars(own), Self::Scalars(other)) => {
                own.fits &= other.fits;
                own.has_digits |= other.has_digits;
                own.has_doubtful_point |= other.has_doubtful_point;
                own.has_decimal_point |= other.has_decimal_point;
            }
            (Self::Arrays(own), Self::Arrays(other)) => own.merge(other),
            (Self::Objects(own), Self::Objects(other)) => {
                other.iter().for_each(|(key, value)| own.entry(key.clone()).or_default().merge(value));
                self.limit_fields();
            }
            _ => *self = Self::text(),
        }
    }

    pub fn limit_fields(&mut self) {
        if matches!(self, Self::Objects(fields) if fields.len() > MOST_FIELDS) {
            *self = Self::text();
        }
    }

    pub fn data_type(&self) -> DataType {
        match self {
            Self::Scalars(scalars) => {
                let is_doubtful = !scalars.has_digits || (scalars.has_doubtful_point && !scalars.has_decimal_point);
                let fits = if is_doubtful { scalars.fits & !DOUBLE } else { scalars.fits };
                candidates().into_iter().nth(fits.trailing_zeros() as usize).unwrap_or(DataType::Utf8View)
            }
            Self::Arrays(item) => DataType::new_list(item.data_type(), true),
            Self::Objects(fields) if !fields.is_empty() => {
                DataType::Struct(fields.iter().map(|(key, it)| Field::new(key, it.data_type(), true)).collect())
            }
            Self::Nothing | Self::Objects(_) => DataType::Utf8View,
        }
    }

    fn memory_bytes(&self) -> usize {
        match self {
            Self::Arrays(item) => size_of::<Self>() + item.memory_bytes(),
            Self::Objects(fields) => memory_bytes(fields),
            Self::Nothing | Self::Scalars(_) => 0,
        }
    }
}

pub fn memory_bytes(fields: &IndexMap<String, Observed>) -> usize {
    fields.iter().map(|(key, value)| size_of::<(u128, String, Observed)>() + key.len() + value.memory_bytes()).sum()
}
