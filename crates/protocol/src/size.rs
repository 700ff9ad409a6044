//! Sizes as people write them in settings.

#[derive(Debug, thiserror::Error, PartialEq, Eq)]
#[error("expected a size such as 4096, 256KiB, 64MiB, 1.5GiB or 10GB")]
pub struct InvalidSize;

pub fn parse_bytes(text: &str) -> Result<u64, InvalidSize> {
    let (number, unit) = text.split_at(text.find(|c: char| !c.is_ascii_digit() && c != '.').unwrap_or(text.len()));
    let unit_bytes: u64 = match unit.trim().to_ascii_lowercase().as_str() {
        "" | "b" => 1,
        "kb" => 1_000,
        "mb" => 1_000_000,
        "gb" => 1_000_000_000,
        "tb" => 1_000_000_000_000,
        "k" | "ki" | "kib" => 1 << 10,
        "m" | "mi" | "mib" => 1 << 20,
        "g" | "gi" | "gib" => 1 << 30,
        "t" | "ti" | "tib" => 1 << 40,
        _ => return Err(InvalidSize),
    };
    Ok((number.parse::<f64>().map_err(|_| InvalidSize)? * unit_bytes as f64) as u64)
}

/// A duration as Trino spells it, such as `1.5h`.
pub fn trino_milliseconds(text: &str) -> Option<u64> {
    let (number, unit) = text.split_at(text.find(|c: char| c.is_ascii_alphabetic())?);
    let units = [("ns", 1e-6), ("us", 1e-3), ("ms", 1.0), ("s", 1e3), ("m", 60e3), ("h", 3_600e3), ("d", 86_400e3)];
    let (_, unit_ms) = units.into_iter().find(|(name, _)| *name == unit)?;
    number.trim().parse::<f64>().ok().filter(|number| *number >= 0.0).map(|number| (number * unit_ms) as u64)
}

/// A size as Trino spells it, where a kB is 1,024 bytes.
pub fn trino_bytes(text: &str) -> Option<u64> {
    match text.strip_suffix("PB") {
        Some(number) => Some(parse_bytes(&format!("{number}T")).ok()?.saturating_mul(1024)),
        None => parse_bytes(text.strip_suffix('B').unwrap_or(text)).ok(),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_size_needs_a_number_and_may_have_a_unit() {
        assert_eq!(["0", "1.5GiB", "2 kB"].map(parse_bytes), [Ok(0), Ok(3 << 29), Ok(2000)]);
        assert!(["", "GiB", "-1", "4 cows"].iter().all(|text| parse_bytes(text).is_err()));
    }
}
