//! Time zones. Their rules are compiled in, so no result depends on the machine that computes it.

use std::fmt;

use chrono_tz::{TZ_VARIANTS, Tz};
use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(into = "String", try_from = "String")]
pub enum Zone {
    /// Minutes east of Greenwich. Never 0, which is `UTC`.
    Offset(i16),
    Named(Tz),
}

impl Zone {
    pub const UTC: Self = Self::Named(Tz::UTC);
    const MAX_OFFSET_MINUTES: i16 = 14 * 60;

    pub fn from_offset(minutes: i16) -> Option<Self> {
        match minutes {
            0 => Some(Self::UTC),
            _ => (minutes.unsigned_abs() <= Self::MAX_OFFSET_MINUTES as u16).then_some(Self::Offset(minutes)),
        }
    }

    /// A name of the IANA database in any capitals, or an offset such as `+05:30`, `-8` or `UTC+1`.
    pub fn parse(text: &str) -> Option<Self> {
        let lower = text.to_ascii_lowercase();
        let bare = lower.strip_prefix("etc/").unwrap_or(&lower);
        if ["utc", "uct", "ut", "gmt", "gmt0", "z", "zulu", "universal", "greenwich"].contains(&bare) {
            return Some(Self::UTC);
        }
        let offset = ["utc", "gmt", "ut"].iter().find_map(|prefix| bare.strip_prefix(prefix)).unwrap_or(bare);
        if let Some(minutes) = parse_offset(offset) {
            // POSIX counts westwards, and the database keeps that for these names.
            return Self::from_offset(if lower.starts_with("etc/gmt") { -minutes } else { minutes });
        }
        let named = || TZ_VARIANTS.iter().copied().find(|zone| zone.name().eq_ignore_ascii_case(text));
        text.parse().ok().or_else(named).map(Self::Named)
    }
}

fn parse_offset(text: &str) -> Option<i16> {
    let (sign, digits) =
        text.strip_prefix('+').map(|rest| (1, rest)).or_else(|| Some((-1, text.strip_prefix('-')?)))?;
    let (hours, minutes) = match digits.split_once(':') {
        Some(parts) => parts,
        None if digits.len() == 4 => digits.split_at_checked(2)?,
        None => (digits, "00"),
    };
    let number = |text: &str| text.bytes().all(|b| b.is_ascii_digit()).then(|| text.parse::<i16>().ok()).flatten();
    if hours.len() > 2 || minutes.len() != 2 {
        return None;
    }
    Some(sign * (number(hours)? * 60 + number(minutes).filter(|minutes| *minutes < 60)?))
}

impl Default for Zone {
    fn default() -> Self {
        Self::UTC
    }
}

impl fmt::Display for Zone {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        match *self {
            Self::Offset(minutes) => {
                let sign = if minutes < 0 { '-' } else { '+' };
                write!(f, "{sign}{:02}:{:02}", minutes.abs() / 60, minutes.abs() % 60)
            }
            Self::Named(zone) => f.write_str(zone.name()),
        }
    }
}

impl From<Zone> for String {
    fn from(zone: Zone) -> Self {
        zone.to_string()
    }
}

impl TryFrom<String> for Zone {
    type Error = String;

    fn try_from(text: String) -> Result<Self, String> {
        Self::parse(&text).ok_or_else(|| format!("'{text}' is not a time zone"))
    }
}
