//! A compiled regular expression, and its successive matches.
//!
//! Matching takes linear time, unless the pattern looks around or refers back. Then it backtracks, within a limit.

use std::ops::Range;
use std::sync::OnceLock;

use datafusion::common::{DataFusionError, Result};
use fancy_regex::{Captures, Regex, RegexBuilder};

use super::syntax::{Anchors, translate};
use crate::error::{invalid_value, quoted};

const MAX_PATTERN_BYTES: usize = 64 << 10;
/// For one search. It takes some tens of milliseconds.
const MAX_BACKTRACKS: usize = 1_000_000;

pub struct Regexp {
    pattern: String,
    plain: Regex,
    /// For a text that ends in a line feed, where Java's anchors need looking ahead. `None` if it is the same.
    exact: OnceLock<Option<Regex>>,
}

fn compile(pattern: &str, anchors: Anchors) -> Result<Regex> {
    let invalid =
        |why: &str| invalid_value(format!("{} is not a regular expression that can be used: {why}", quoted(pattern)));
    if pattern.len() > MAX_PATTERN_BYTES {
        return Err(invalid("it is too long"));
    }
    let compiled = RegexBuilder::new(&translate(pattern, anchors)).backtrack_limit(MAX_BACKTRACKS).build();
    compiled.map_err(|error| match error {
        fancy_regex::Error::ParseError(_, why) => invalid(&why.to_string().to_lowercase()),
        // The inner engine's last line says what is wrong, and those before show the translated pattern.
        other => invalid(&other.to_string().lines().last().unwrap_or("").trim_start_matches("error: ").to_lowercase()),
    })
}

impl Regexp {
    pub fn new(pattern: &str) -> Result<Self> {
        Ok(Self { pattern: pattern.to_owned(), plain: compile(pattern, Anchors::Plain)?, exact: OnceLock::new() })
    }

    #[inline]
    fn engine(&self, text: &str) -> Result<&Regex> {
        if !text.ends_with('\n') {
            return Ok(&self.plain);
        }
        if self.exact.get().is_none() {
            let differs = translate(&self.pattern, Anchors::Exact) != self.plain.as_str();
            let exact = differs.then(|| compile(&self.pattern, Anchors::Exact)).transpose()?;
            self.exact.get_or_init(|| exact);
        }
        Ok(self.exact.get().and_then(Option::as_ref).unwrap_or(&self.plain))
    }

    fn too_costly(&self) -> DataFusionError {
        invalid_value(format!("the regular expression {} takes too many steps to match", quoted(&self.pattern)))
    }

    pub fn is_match(&self, text: &str) -> Result<bool> {
        self.engine(text)?.is_match(text).map_err(|_| self.too_costly())
    }

    /// Unlike in the engine's own iterators, an empty match may come right after another match.
    fn successive<'a, T>(
        &'a self,
        text: &'a str,
        from: usize,
        search: impl Fn(&'a Regex, usize) -> Option<Option<(T, Range<usize>)>> + 'a,
    ) -> impl Iterator<Item = Result<T>> + 'a {
        let mut next = Some(from);
        std::iter::from_fn(move || {
            holdfast_interrupt::check();
            let from = next.take()?;
            let found = self.engine(text).and_then(|engine| search(engine, from).ok_or_else(|| self.too_costly()));
            Some(found.transpose()?.map(|(found, place)| {
                let after_one = || Some(place.end + text[place.end..].chars().next()?.len_utf8());
                next = if place.is_empty() { after_one() } else { Some(place.end) };
                found
            }))
        })
    }

    pub fn find_all<'a>(&'a self, text: &'a str, from: usize) -> impl Iterator<Item = Result<Range<usize>>> + 'a {
        self.successive(text, from, move |engine, from| {
            Some(engine.find_from_pos(text, from).ok()?.map(|found| (found.range(), found.range())))
        })
    }

    pub fn captures_of_all<'a>(&'a self, text: &'a str) -> impl Iterator<Item = Result<Captures<'a>>> + 'a {
        self.successive(text, 0, move |engine, from| {
            let found = engine.captures_from_pos(text, from).ok()?;
            Some(found.and_then(|groups| groups.get(0).map(|whole| whole.range()).map(|place| (groups, place))))
        })
    }

    /// One group of each match, which is `None` where it took no part.
    pub fn group_of_all<'a, 't: 'a>(
        &'a self,
        text: &'t str,
        group: i64,
    ) -> Result<impl Iterator<Item = Result<Option<&'t str>>> + 'a> {
        let count = self.plain.captures_len();
        let Some(group) = usize::try_from(group).ok().filter(|group| *group < count) else {
            return Err(invalid_value(format!("{} has no group {group}", quoted(&self.pattern))));
        };
        Ok(self.successive(text, 0, move |engine, from| {
            if group == 0 {
                return Some(engine.find_from_pos(text, from).ok()?.map(|found| (Some(found.as_str()), found.range())));
            }
            let found = engine.captures_from_pos(text, from).ok()?;
            Some(found.and_then(|all| Some((all.get(group).map(|group| group.as_str()), all.get(0)?.range()))))
        }))
    }

    /// The group that a replacement names after a `$`, and in how many bytes. Digits count while such a group exists.
    pub fn group_named_by(&self, text: &str) -> Option<(usize, usize)> {
        if let Some(rest) = text.strip_prefix('{') {
            let (name, _) = rest.split_once('}')?;
            return Some((self.plain.capture_names().position(|known| known == Some(name))?, name.len() + 2));
        }
        let numbers = text.bytes().take_while(u8::is_ascii_digit).scan(0, |number, digit| {
            *number = *number * 10 + usize::from(digit - b'0');
            Some(*number).filter(|number| *number < self.plain.captures_len())
        });
        numbers.zip(1..).last()
    }
}
