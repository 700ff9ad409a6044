//! Time zones: a fixed offset, or a region of the IANA database.
//!
//! The database is compiled into the binary, so no answer depends on a machine's zone or on its copy of the rules.

use std::fmt;
use std::sync::{LazyLock, OnceLock};

use foldhash::HashMap;
use jiff::Timestamp;
use jiff::tz::{TimeZone, TimeZoneDatabase};

use super::offsets::Offsets;
use crate::cast::text::with_ascii_digits;
use crate::datetime::calendar::{DAY, DAYS_IN_400_YEARS, MINUTE, SECOND};

const MAX_OFFSET_MINUTES: i16 = 14 * 60;
/// In seconds. No region had left its local mean time by the year 0, and by 9000 all follow one rule for ever.
const RULES_KNOWN: (i64, i64) = (-62_000_000_000, 221_000_000_000);
const NAMES_OF_UTC: [&str; 9] = ["UTC", "GMT", "GMT0", "UT", "UCT", "Z", "Zulu", "Greenwich", "Universal"];
const NOT_IN_JAVA: [&str; 5] = ["EST", "Factory", "HST", "MST", "ROC"];
/// Java knows these, but no value of Trino's can have them.
const NOT_IN_TRINO: [&str; 3] = ["America/Coyhaique", "Etc/Greenwich", "Etc/Zulu"];
/// What may stand before an offset. Java knows only those without `Etc/`.
const WORDS: [&str; 6] = ["Etc/GMT", "Etc/UTC", "Etc/UT", "GMT", "UTC", "UT"];
/// Where Joda prefers another name than our database does.
#[rustfmt::skip]
const PRIMARY_IN_JODA: [(&str, &str); 9] = [
    ("Atlantic/Jan_Mayen", "Europe/Oslo"), ("CET", "CET"), ("EET", "EET"), ("MET", "CET"), ("WET", "WET"),
    ("CST6CDT", "America/Chicago"), ("EST5EDT", "America/New_York"), ("MST7MDT", "America/Denver"),
    ("PST8PDT", "America/Los_Angeles"),
];

/// Up to 14 hours, an offset in minutes; beyond that, a position among the regions.
#[derive(Clone, Copy, PartialEq, Eq, Hash, PartialOrd, Ord)]
pub struct Zone(i16);

struct Region {
    name: String,
    rules: OnceLock<TimeZone>,
    offsets: OnceLock<Offsets>,
}

impl Region {
    fn rules(&self) -> &TimeZone {
        let load = || TimeZoneDatabase::bundled().get(&self.name).expect("the database has each zone that it lists");
        self.rules.get_or_init(load)
    }
}

static REGIONS: LazyLock<Vec<Region>> = LazyLock::new(|| {
    let mut names: Vec<String> = TimeZoneDatabase::bundled().available().map(|name| name.as_str().into()).collect();
    names.sort_by_key(|name| name.to_ascii_lowercase());
    names.into_iter().map(|name| Region { name, rules: OnceLock::new(), offsets: OnceLock::new() }).collect()
});

/// The position of each region, by its name in the database's own capitals.
static POSITIONS: LazyLock<HashMap<&str, usize>> =
    LazyLock::new(|| REGIONS.iter().map(|region| region.name.as_str()).zip(0..).collect());

static OFFSET_NAMES: LazyLock<Vec<String>> =
    LazyLock::new(|| (-MAX_OFFSET_MINUTES..=MAX_OFFSET_MINUTES).map(|minutes| offset_text(minutes.into())).collect());

/// `+05:30`.
pub fn offset_text(minutes: i64) -> String {
    format!("{}{:02}:{:02}", if minutes < 0 { '-' } else { '+' }, minutes.abs() / 60, minutes.abs() % 60)
}

impl Zone {
    pub const UTC: Self = Self(0);

    /// A region's name, in any capitals, or an offset such as `+05:30`, `-0800` or `UTC+3`.
    pub fn parse(name: &str) -> Option<Self> {
        if NAMES_OF_UTC.iter().any(|utc| utc.eq_ignore_ascii_case(name.strip_prefix("Etc/").unwrap_or(name))) {
            return Some(Self::UTC);
        }
        if let Some((word, offset)) = split_offset(name)
            && let Some(minutes) = offset_minutes(offset)
        {
            return Self::after_word(word, minutes);
        }
        Some(Self(MAX_OFFSET_MINUTES + 1 + position_of_region(name)? as i16))
    }

    /// The zone that a function's argument names, if Trino takes it. An offset after a word has forms of its own there.
    pub(crate) fn of_trinos_argument(name: &str) -> Option<Self> {
        let Some((word, offset)) = split_offset(name).filter(|(word, _)| !word.is_empty()) else {
            return Self::parse(name).filter(|_| name == "Etc/UT" || Self::is_trinos_in_timestamp(name));
        };
        let offset = with_ascii_digits(offset, 10);
        let (hours, minutes) = match offset.split_once(':') {
            Some(parts) => parts,
            None if offset.len() <= "+05".len() => (&*offset, "0"),
            None => return Self::parse(name).filter(|zone| *zone == Self::UTC && Self::is_trinos_in_timestamp(name)),
        };
        let minutes = minutes.parse::<i64>().ok().filter(|minutes| (0..60).contains(minutes))?;
        let total = i64::from(hours.parse::<i32>().ok()?).abs() * 60 + minutes;
        Self::after_word(word, if offset.starts_with('-') { -total } else { total })
    }

    fn after_word(word: &str, minutes: i64) -> Option<Self> {
        // These names count westwards, as POSIX does.
        Self::from_offset(if word == "Etc/GMT" { -minutes } else { minutes })
    }

    /// The zone that is always so many minutes ahead of UTC.
    pub fn from_offset(minutes: i64) -> Option<Self> {
        (minutes.unsigned_abs() <= MAX_OFFSET_MINUTES as u64).then_some(Self(minutes as i16))
    }

    pub fn name(self) -> &'static str {
        match self.region() {
            Some(region) => &region.name,
            None if self == Self::UTC => "UTC",
            None => &OFFSET_NAMES[(self.0 + MAX_OFFSET_MINUTES) as usize],
        }
    }

    pub(crate) fn is_trinos(self) -> bool {
        !NOT_IN_JAVA.contains(&self.name()) && !NOT_IN_TRINO.contains(&self.name())
    }

    /// Whether the database has the name, in just these capitals.
    pub(crate) fn is_region(name: &str) -> bool {
        POSITIONS.contains_key(name)
    }

    /// Whether Java takes the name, which is all that Trino asks of a zone that it then drops.
    pub(crate) fn is_javas(name: &str) -> bool {
        match split_offset(name) {
            Some((word, offset)) if !word.starts_with("Etc/") => is_javas_offset(offset),
            _ => matches!(name, "Z" | "UT") || (Self::is_region(name) && !NOT_IN_JAVA.contains(&name)),
        }
    }

    /// Whether Trino takes a name that we can parse, for the zone of a timestamp in a text.
    pub(crate) fn is_trinos_in_timestamp(name: &str) -> bool {
        Self::is_javas(name) && !NOT_IN_TRINO.contains(&name)
    }

    /// The name that Joda's formats prefer: `America/Los_Angeles` for `US/Pacific`.
    pub(crate) fn primary(self) -> Self {
        let listed = PRIMARY_IN_JODA.iter().find_map(|(name, primary)| (*name == self.name()).then_some(*primary));
        listed.or_else(|| self.rules()?.primary_iana_name()).and_then(Self::parse).unwrap_or(self)
    }

    /// The minutes by which the zone is ahead of UTC, unless that changes.
    pub fn fixed_minutes(self) -> Option<i16> {
        (self.0 <= MAX_OFFSET_MINUTES).then_some(self.0)
    }

    #[inline]
    fn region(self) -> Option<&'static Region> {
        (self.0 > MAX_OFFSET_MINUTES).then(|| &REGIONS[(self.0 - MAX_OFFSET_MINUTES - 1) as usize])
    }

    fn rules(self) -> Option<&'static TimeZone> {
        self.region().map(Region::rules)
    }

    /// By how many milliseconds the clocks are ahead of UTC at an instant.
    #[inline]
    pub(crate) fn offset(self, instant_ms: i64) -> i64 {
        match self.fixed_minutes() {
            Some(minutes) => i64::from(minutes) * MINUTE,
            None => self.offset_by_rules(instant_ms),
        }
    }

    fn offset_by_rules(self, instant_ms: i64) -> i64 {
        self.offsets()(instant_ms)
    }

    /// [`Self::offset`], for many instants.
    #[inline(always)]
    pub(crate) fn offsets(self) -> impl Fn(i64) -> i64 {
        let region = self.region().map(|it| (it, it.offsets.get_or_init(|| Offsets::new(it.rules()))));
        #[inline(always)]
        move |instant_ms: i64| {
            let Some((region, offsets)) = region else { return i64::from(self.0) * MINUTE };
            let indexed = offsets.at(instant_ms.div_euclid(SECOND));
            i64::from(indexed.unwrap_or_else(|| region.rules().to_offset(within_rules(instant_ms)).seconds())) * SECOND
        }
    }

    /// What a region's clocks are called at an instant, such as `EST`.
    pub(crate) fn abbreviation(self, instant_ms: i64) -> Option<String> {
        Some(self.rules()?.to_offset_info(within_rules(instant_ms)).abbreviation().to_owned())
    }

    /// When the clocks show `local_ms`: first, if they show it twice, and `None` if they skip it.
    pub(crate) fn first_instant(self, local_ms: i64) -> Option<i64> {
        let offsets = [self.offset(local_ms.saturating_sub(DAY)), self.offset(local_ms.saturating_add(DAY))];
        offsets.into_iter().find(|offset| self.offset(local_ms - offset) == *offset).map(|offset| local_ms - offset)
    }

    /// Like `first_instant`, but a time that the clocks skip moves forward by the length of the gap.
    #[inline]
    pub(crate) fn instant(self, local_ms: i64) -> i64 {
        let earlier = local_ms - self.offset(local_ms.saturating_sub(DAY));
        if earlier + self.offset(earlier) == local_ms {
            earlier
        } else {
            self.first_instant(local_ms).unwrap_or(earlier)
        }
    }

    /// When the clocks show `local_ms`. Of two such instants it is the one with the `preferred` offset.
    #[inline]
    pub(crate) fn instant_preferring(self, local_ms: i64, preferred: i64) -> i64 {
        if self.offset(local_ms - preferred) == preferred { local_ms - preferred } else { self.instant(local_ms) }
    }
}

fn position_of_region(name: &str) -> Option<usize> {
    let search = || REGIONS.binary_search_by(|region| in_lower_case(&region.name).cmp(in_lower_case(name))).ok();
    POSITIONS.get(name).copied().or_else(search)
}

/// `UTC` and `+3` for `UTC+3`. The word may be empty.
fn split_offset(name: &str) -> Option<(&str, &str)> {
    Some(name.split_at(name.find(['+', '-'])?)).filter(|(word, _)| word.is_empty() || WORDS.contains(word))
}

/// Of a text that starts with a sign. Java's offsets may have seconds, and reach 18 hours.
fn is_javas_offset(text: &str) -> bool {
    let shape = text[1..].replace(|c: char| c.is_ascii_digit(), "0");
    let digits = text[1..].replace(':', "");
    let padded = if digits.len() == 1 { format!("0{digits}0000") } else { format!("{digits:0<6}") };
    ["0", "00", "0000", "00:00", "000000", "00:00:00"].contains(&&*shape)
        && &padded[..] <= "180000"
        && &padded[2..4] < "60"
        && &padded[4..] < "60"
}

fn in_lower_case(name: &str) -> impl Iterator<Item = u8> {
    name.bytes().map(|byte| byte.to_ascii_lowercase())
}

/// An instant with the same offset, among those that the database can be asked about. The calendar, and with it
/// every rule of daylight saving, repeats after 400 years.
fn within_rules(instant_ms: i64) -> Timestamp {
    const CYCLE: i64 = DAYS_IN_400_YEARS * DAY / SECOND;
    let (first, last) = RULES_KNOWN;
    let second = instant_ms.div_euclid(SECOND).max(first);
    let second = if second > last { last - CYCLE + (second - last) % CYCLE } else { second };
    Timestamp::from_second(second).expect("the instant is between the years 0 and 9000")
}

/// Reads `+5`, `+05`, `+0530` or `+05:30`, and the last two with no seconds after them: `+053000`.
fn offset_minutes(text: &str) -> Option<i64> {
    let digits = text.strip_prefix(['+', '-'])?;
    let (hours, minutes) = match digits.split_once(':') {
        Some((hours, minutes)) => (hours, minutes.strip_suffix(":00").unwrap_or(minutes)),
        None if digits.len() == 4 => digits.split_at_checked(2)?,
        None if digits.len() == 6 => digits.strip_suffix("00")?.split_at_checked(2)?,
        None => (digits, "0"),
    };
    let number = |part: &str| part.parse::<u8>().ok().filter(|n| *n < 60 && part.len() <= 2 && !part.starts_with('+'));
    let total = i64::from(number(hours)?) * 60 + i64::from(number(minutes)?);
    Some(if text.starts_with('-') { -total } else { total })
}

impl Default for Zone {
    fn default() -> Self {
        Self::UTC
    }
}

impl fmt::Display for Zone {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str(self.name())
    }
}

impl fmt::Debug for Zone {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str(self.name())
    }
}

/// A zone travels by name, since positions change with the database.
impl serde::Serialize for Zone {
    fn serialize<S: serde::Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_str(self.name())
    }
}

impl<'de> serde::Deserialize<'de> for Zone {
    fn deserialize<D: serde::Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let name = String::deserialize(deserializer)?;
        Self::parse(&name).ok_or_else(|| serde::de::Error::custom(format!("there is no time zone {name}")))
    }
}
