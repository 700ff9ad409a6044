//! Numbers as Java's formatter writes them. It rounds a double's shortest digits half up, so 1.005 becomes 1.01.

use super::specifier::Specifier;
use crate::cast::floats::shortest_text;

/// The size of a number: 0.`digits` times ten to the power of `point`. Zero has no digits.
struct Digits {
    digits: Vec<u8>,
    point: i64,
}

impl Digits {
    fn of_float(float: f64) -> Self {
        let text = shortest_text(float);
        let (mantissa, exponent) = text.split_once('E').unwrap_or((&text, "0"));
        Self::new(mantissa.bytes().filter(u8::is_ascii_digit).collect(), exponent.parse().unwrap_or(0) + 1)
    }

    fn of_decimal(digits: i128, scale: u8) -> Self {
        let digits = digits.unsigned_abs().to_string().into_bytes();
        let point = digits.len() as i64 - i64::from(scale);
        Self::new(digits, point)
    }

    fn new(digits: Vec<u8>, point: i64) -> Self {
        if digits == b"0" { Self { digits: Vec::new(), point: 1 } } else { Self { digits, point } }
    }

    /// To so many significant digits.
    fn round(mut self, kept: i64) -> Self {
        let rounds_up = self.digit(kept) >= '5';
        self.digits.truncate(kept.max(0) as usize);
        if rounds_up {
            while self.digits.pop_if(|digit| *digit == b'9').is_some() {}
            match self.digits.last_mut() {
                Some(digit) => *digit += 1,
                None => (self.digits, self.point) = (vec![b'1'], self.point + 1),
            }
        }
        self
    }

    fn digit(&self, place: i64) -> char {
        usize::try_from(place).ok().and_then(|place| self.digits.get(place)).map_or('0', |digit| char::from(*digit))
    }

    fn fixed(self, places: i64, is_grouped: bool) -> String {
        let kept = self.point + places;
        let rounded = self.round(kept);
        let mut text = String::new();
        for place in (rounded.point - 1).min(0)..rounded.point + places {
            let before_point = rounded.point - place;
            if before_point == 0 {
                text.push('.');
            } else if is_grouped && place > 0 && before_point > 0 && before_point % 3 == 0 {
                text.push(',');
            }
            text.push(rounded.digit(place));
        }
        text
    }

    /// The mantissa, and the exponent.
    fn scientific(self, places: i64) -> (String, i64) {
        let rounded = self.round(places + 1);
        let exponent = rounded.point - 1;
        (Self { point: 1, ..rounded }.fixed(places, false), exponent)
    }
}

/// Puts the sign, or brackets, around a number's digits, and fills it with zeros.
fn signed(specifier: &Specifier, is_negative: bool, digits: &str, may_fill: bool) -> String {
    let (before, after) = match is_negative {
        true if specifier.has('(') => ("(", ")"),
        true => ("-", ""),
        false if specifier.has('+') => ("+", ""),
        false if specifier.has(' ') => (" ", ""),
        false => ("", ""),
    };
    let width =
        if specifier.has('0') && may_fill { specifier.width.saturating_sub(before.len() + after.len()) } else { 0 };
    format!("{before}{digits:0>width$}{after}")
}

pub fn integer(specifier: &Specifier, integer: i64) -> String {
    let (prefix, digits) = match specifier.conversion {
        'o' => ("0", format!("{integer:o}")),
        'x' => ("0x", format!("{integer:x}")),
        _ => {
            return signed(
                specifier,
                integer < 0,
                &Digits::of_decimal(integer.into(), 0).fixed(0, specifier.has(',')),
                true,
            );
        }
    };
    let prefix = if specifier.has('#') { prefix } else { "" };
    let width = if specifier.has('0') { specifier.width.saturating_sub(prefix.len()) } else { 0 };
    format!("{prefix}{digits:0>width$}")
}

pub fn float(specifier: &Specifier, float: f64) -> String {
    match float {
        _ if float.is_nan() => "NaN".to_owned(),
        _ if float.is_infinite() => signed(specifier, float < 0., "Infinity", false),
        _ => signed(specifier, float.is_sign_negative(), &fractional(specifier, Digits::of_float(float)), true),
    }
}

pub fn decimal(specifier: &Specifier, digits: i128, scale: u8) -> String {
    let mut number = Digits::of_decimal(digits, scale);
    if digits == 0 && specifier.conversion != 'f' {
        // The exponent of a decimal zero shows its scale.
        number.point -= i64::from(scale);
    }
    signed(specifier, digits < 0, &fractional(specifier, number), true)
}

fn fractional(specifier: &Specifier, number: Digits) -> String {
    let precision = specifier.precision.unwrap_or(6) as i64;
    let bare_point = if specifier.has('#') && precision == 0 { "." } else { "" };
    let scientific = |number: Digits, places| {
        let (mantissa, exponent) = number.scientific(places);
        format!("{mantissa}{bare_point}e{exponent:+03}")
    };
    match specifier.conversion {
        'e' => scientific(number, precision),
        'f' => number.fixed(precision, specifier.has(',')) + bare_point,
        _ => {
            let significant = precision.max(1);
            let number = number.round(significant);
            let places = significant - number.point;
            if number.point < -3 || places < 0 {
                scientific(number, significant - 1)
            } else {
                number.fixed(places, specifier.has(','))
            }
        }
    }
}

/// With all its places, and an exponent only if it is very small.
pub fn java_decimal(digits: i128, scale: u8) -> String {
    let (sign, length) = (if digits < 0 { "-" } else { "" }, digits.unsigned_abs().to_string().len() as i64);
    let (number, exponent) = (Digits::of_decimal(digits, scale), length - 1 - i64::from(scale));
    if exponent >= -6 {
        return format!("{sign}{}", number.fixed(scale.into(), false));
    }
    format!("{sign}{}E{exponent}", number.scientific(length - 1).0)
}
