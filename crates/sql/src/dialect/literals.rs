//! Trino's literals, in which its clients spell the parameters of a prepared statement.

use datafusion::sql::sqlparser::ast::{DataType, ExactNumberInfo, Expr, TimezoneInfo, TypedString, Value};

/// Nanoseconds, DataFusion's default, reach only from 1677 to 2262, and `9999-12-31` is a common "never".
const USUAL_FRACTION_DIGITS: u64 = 6;

pub fn rewrite(expr: &mut Expr) {
    if let Expr::TypedString(TypedString { data_type, value, .. }) = expr
        && let Value::SingleQuotedString(text) = &mut value.value
    {
        // Python calls a fixed offset `UTC+05:30`.
        if matches!(data_type, DataType::Timestamp(..)) {
            *text = text.replace("UTC+", "+").replace("UTC-", "-");
        }
        infer_type(data_type, text.trim());
    }
}

/// The text decides what the type leaves open. DataFusion would round a `DECIMAL` to ten places, and drop the zone
/// of a `TIMESTAMP`.
fn infer_type(data_type: &mut DataType, text: &str) {
    let (whole, rest) = text.split_once('.').unwrap_or((text, ""));
    let fraction_digits = rest.bytes().take_while(u8::is_ascii_digit).count() as u64;
    match data_type {
        DataType::Decimal(digits @ ExactNumberInfo::None) if !text.contains(['e', 'E']) => {
            let whole_digits = whole.trim_start_matches(['+', '-', '0']).len() as u64;
            *digits =
                ExactNumberInfo::PrecisionAndScale((whole_digits + fraction_digits).max(1), fraction_digits as i64);
        }
        DataType::Timestamp(precision @ None, zone) => {
            *precision = Some(if fraction_digits > USUAL_FRACTION_DIGITS { 9 } else { USUAL_FRACTION_DIGITS });
            let time = text.split_once(':').map_or("", |(_, time)| time);
            if *zone == TimezoneInfo::None && time.contains(|c: char| !c.is_ascii_digit() && c != ':' && c != '.') {
                *zone = TimezoneInfo::WithTimeZone;
            }
        }
        _ => {}
    }
}
