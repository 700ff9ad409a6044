//! Sizes with a unit, such as `2.3MB`.

use datafusion::common::Result;

use crate::Registry;
use crate::error::{invalid_value, overflow, quoted};

pub fn register(registry: &mut Registry) {
    (registry.scalar("parse_data_size", "The bytes in a size such as '2.3MB', by powers of 1024."))
        .alias("parse_presto_data_size")
        .kernel("varchar -> decimal(38,0)", |call| call.map1(parse_data_size));
}

fn parse_data_size(text: &str) -> Result<i128> {
    const UNITS: [&str; 9] = ["B", "kB", "MB", "GB", "TB", "PB", "EB", "ZB", "YB"];
    let invalid = || invalid_value(format!("{} is not a size such as '2.3MB'", quoted(text)));
    let (number, unit) = text.split_at(text.find(|c: char| !c.is_ascii_digit() && c != '.').ok_or_else(invalid)?);
    let power = UNITS.iter().position(|known| *known == unit).ok_or_else(invalid)?;
    let (whole, fraction) = number.split_once('.').unwrap_or((number, ""));
    if fraction.contains('.') || (whole.is_empty() && fraction.is_empty()) {
        return Err(invalid());
    }
    let unit = 1_i128 << (10 * power);
    // From the last digit on, so that no more than one unit is ever held.
    let of_fraction = fraction.bytes().rev().fold(0, |carried, digit| (carried + i128::from(digit - b'0') * unit) / 10);
    let whole = if whole.is_empty() { Some(0) } else { whole.parse::<i128>().ok() };
    let bytes = whole.and_then(|whole| whole.checked_mul(unit)?.checked_add(of_fraction));
    bytes.filter(|bytes| *bytes < 10_i128.pow(38)).ok_or_else(|| overflow("parse_data_size", "decimal(38,0)"))
}
