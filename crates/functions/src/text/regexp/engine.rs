//! A compiled regular expression, and its successive matches.
//!
//! Matching takes linear time, unless the pattern looks around or refers back. Then it backtracks, within a limit.
//! It also backtracks to learn the groups and the end of a match that repeats something which may be empty,
//! and to find word boundaries in a text where the automata would [put them elsewhere](boundary).

use std::ops::Range;
use std::sync::OnceLock;

use datafusion::common::{DataFusionError, Result};
use fancy_regex::{CompileError, Error, ParseError, Regex};
use regex_automata::util::primitives::NonMaxUsize;
use regex_automata::{Input, meta};
use smallvec::{SmallVec, smallvec};

use super::backtrack::{Backtracker, may_repeat_nothing};
use super::boundary;
use super::long_search::{LongSearch, Slots, in_plain_syntax, longest_usual_text};
use super::syntax::{Anchors, translate};
use crate::error::{invalid_value, not_supported, quoted};

const MAX_PATTERN_BYTES: usize = 64 << 10;

pub struct Regexp {
    pattern: String,
    plain: Engine,
    /// For a text that ends in a line feed, where Java's anchors need looking ahead. `None` if it is the same.
    exact: OnceLock<Option<Engine>>,
    /// For a text whose word boundaries are disputed. `None` if the pattern has no boundary.
    backtracking: Option<OnceLock<Engine>>,
}

struct Engine {
    usual: Regex,
    /// The engine beneath the usual one, for the groups of a regular pattern. It allocates nothing for a match.
    grouping: OnceLock<Option<meta::Regex>>,
    longest_usual_text: usize,
    long: OnceLock<Option<LongSearch>>,
    /// If the pattern is not regular, since the usual engine could not be stopped then. And if it may repeat the empty
    /// text, since the usual engine then tries the ways in another order.
    backtracker: Option<Backtracker>,
    is_regular: bool,
}

/// Of one match. The first is the whole.
pub enum Groups {
    Usual(SmallVec<[Option<NonMaxUsize>; 8]>),
    Long(Slots),
}

impl Groups {
    pub fn count(&self) -> usize {
        match self {
            Self::Usual(slots) => slots.len() / 2,
            Self::Long(slots) => slots.len() / 2,
        }
    }

    /// `None` if the group took no part.
    pub fn get(&self, group: usize) -> Option<Range<usize>> {
        match self {
            Self::Usual(slots) => Some((*slots.get(2 * group)?)?.get()..slots[2 * group + 1]?.get()),
            Self::Long(slots) => Some((*slots.get(2 * group)?)?..slots[2 * group + 1]?),
        }
    }

    pub fn whole(&self) -> Range<usize> {
        self.get(0).unwrap_or_default()
    }
}

/// A search gives `None` if it has backtracked too often.
impl Engine {
    #[inline]
    fn long(&self, text: &str) -> Option<&LongSearch> {
        let search = || self.long.get_or_init(|| LongSearch::new(self.usual.as_str())).as_ref();
        (text.len() > self.longest_usual_text).then(search)?
    }

    fn is_match(&self, text: &str) -> Option<bool> {
        match self.long(text) {
            _ if !self.is_regular => Some(self.groups(text, 0)?.is_some()),
            Some(long) => Some(long.find(text, 0).is_some()),
            None => self.usual.is_match(text).ok(),
        }
    }

    fn find(&self, text: &str, from: usize) -> Option<Option<Range<usize>>> {
        match self.backtracker {
            Some(_) => Some(self.groups(text, from)?.map(|groups| groups.whole())),
            None => self.find_by_automaton(text, from),
        }
    }

    fn find_by_automaton(&self, text: &str, from: usize) -> Option<Option<Range<usize>>> {
        match self.long(text) {
            Some(long) => Some(long.find(text, from)),
            None => Some(self.usual.find_from_pos(text, from).ok()?.map(|found| found.range())),
        }
    }

    fn groups(&self, text: &str, from: usize) -> Option<Option<Groups>> {
        match self.long(text) {
            _ if let Some(backtracker) = &self.backtracker => {
                let start =
                    if self.is_regular { self.find_by_automaton(text, from)?.map(|it| it.start) } else { Some(from) };
                start.map_or(Some(None), |start| Some(backtracker.groups(text, start).ok()?.map(Groups::Long)))
            }
            Some(long) => Some(long.groups(text, from).map(Groups::Long)),
            None => {
                let compile = || meta::Regex::new(&in_plain_syntax(self.usual.as_str())?).ok();
                let engine = self.grouping.get_or_init(compile).as_ref()?;
                let mut slots = smallvec![None; engine.group_info().slot_len()];
                Some(engine.search_slots(&Input::new(text).range(from..), &mut slots).map(|_| Groups::Usual(slots)))
            }
        }
    }
}

fn compile(pattern: &str, anchors: Anchors) -> Result<Engine> {
    let invalid =
        |why: &str| invalid_value(format!("{} is not a regular expression that can be used: {why}", quoted(pattern)));
    // A limit of ours is a refusal, which `try` does not turn into NULL.
    let too_large = || not_supported(format_args!("a regular expression as large as {}", quoted(pattern)));
    if pattern.len() > MAX_PATTERN_BYTES {
        return Err(too_large());
    }
    let translated = translate(pattern, anchors);
    let repeats_a_repeat = |at| translated.get(..at).is_some_and(|before| before.ends_with(['*', '+', '?', '}']));
    let compiled = Regex::new(&translated);
    let usual = compiled.map_err(|error| match error {
        Error::ParseError(_, ParseError::RecursionExceeded) => too_large(),
        Error::CompileError(CompileError::InnerError(inner)) if inner.to_string().contains("size limit") => too_large(),
        Error::ParseError(at, ParseError::TargetNotRepeatable) if repeats_a_repeat(at) => {
            not_supported(format_args!("a quantifier after another, as in {},", quoted(pattern)))
        }
        Error::CompileError(CompileError::InvalidBackref) => {
            not_supported(format_args!("a reference to a group that has not begun, as in {},", quoted(pattern)))
        }
        _ if translated.contains(r"\p{In") => {
            not_supported(format_args!("a block of Unicode, as in {},", quoted(pattern)))
        }
        Error::ParseError(_, why) => invalid(&why.to_string().to_lowercase()),
        // The inner engine's last line says what is wrong, and those before show the translated pattern.
        other => invalid(&other.to_string().lines().last().unwrap_or("").trim_start_matches("error: ").to_lowercase()),
    })?;
    let (longest_usual_text, long) = (longest_usual_text(&translated), OnceLock::new());
    let backtracker = || Backtracker::new(&translated, usual.captures_len()).ok_or_else(|| invalid("unknown syntax"));
    let is_regular = longest_usual_text.is_some();
    let backtracker = (!is_regular || may_repeat_nothing(&translated)).then(backtracker).transpose()?;
    Ok(Engine {
        longest_usual_text: longest_usual_text.unwrap_or(usize::MAX),
        usual,
        grouping: OnceLock::new(),
        long,
        backtracker,
        is_regular,
    })
}

/// An engine that uses no automaton.
fn compile_backtracking(pattern: &str) -> Result<Engine> {
    let engine = compile(pattern, Anchors::Exact)?;
    let backtracker = Backtracker::new(engine.usual.as_str(), engine.usual.captures_len())
        .ok_or_else(|| not_supported(format_args!("a word boundary in {}", quoted(pattern))))?;
    Ok(Engine { backtracker: Some(backtracker), is_regular: false, longest_usual_text: usize::MAX, ..engine })
}

impl Regexp {
    pub fn new(pattern: &str) -> Result<Self> {
        let plain = compile(pattern, Anchors::Plain)?;
        let backtracking = [r"\b", r"\B"].iter().any(|it| plain.usual.as_str().contains(it)).then(OnceLock::new);
        Ok(Self { pattern: pattern.to_owned(), plain, exact: OnceLock::new(), backtracking })
    }

    #[inline]
    fn engine(&self, text: &str) -> Result<&Engine> {
        if let Some(known) = self.backtracking.as_ref().filter(|_| boundary::is_disputed(text)) {
            let compile = || compile_backtracking(&self.pattern).map(|engine| known.get_or_init(|| engine));
            return known.get().map_or_else(compile, Ok);
        }
        if !text.ends_with('\n') {
            return Ok(&self.plain);
        }
        if self.exact.get().is_none() {
            let differs = translate(&self.pattern, Anchors::Exact) != self.plain.usual.as_str();
            let exact = differs.then(|| compile(&self.pattern, Anchors::Exact)).transpose()?;
            self.exact.get_or_init(|| exact);
        }
        Ok(self.exact.get().and_then(Option::as_ref).unwrap_or(&self.plain))
    }

    fn too_costly(&self) -> DataFusionError {
        not_supported(format_args!("a search that takes as many steps as this one for {}", quoted(&self.pattern)))
    }

    pub fn is_match(&self, text: &str) -> Result<bool> {
        self.engine(text)?.is_match(text).ok_or_else(|| self.too_costly())
    }

    /// Unlike in the engine's own iterators, an empty match may come right after another match.
    fn successive<'a, T>(
        &'a self,
        text: &'a str,
        from: usize,
        search: impl Fn(&'a Engine, usize) -> Option<Option<(T, Range<usize>)>> + 'a,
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
            Some(engine.find(text, from)?.map(|found| (found.clone(), found)))
        })
    }

    pub fn captures_of_all<'a>(&'a self, text: &'a str) -> impl Iterator<Item = Result<Groups>> + 'a {
        self.successive(text, 0, move |engine, from| {
            Some(engine.groups(text, from)?.and_then(|groups| groups.get(0).map(|place| (groups, place))))
        })
    }

    /// One group of each match, which is `None` where it took no part.
    pub fn group_of_all<'a, 't: 'a>(
        &'a self,
        text: &'t str,
        group: i64,
    ) -> Result<impl Iterator<Item = Result<Option<&'t str>>> + 'a> {
        let count = self.plain.usual.captures_len();
        let Some(group) = usize::try_from(group).ok().filter(|group| *group < count) else {
            return Err(invalid_value(format!("{} has no group {group}", quoted(&self.pattern))));
        };
        Ok(self.successive(text, 0, move |engine, from| {
            if group == 0 {
                return Some(engine.find(text, from)?.map(|found| (Some(&text[found.clone()]), found)));
            }
            Some(engine.groups(text, from)?.map(|all| (all.get(group).map(|group| &text[group]), all.whole())))
        }))
    }

    /// The group that a replacement names after a `$`, and in how many bytes. Digits count while such a group exists.
    pub fn group_named_by(&self, text: &str) -> Option<(usize, usize)> {
        if let Some(rest) = text.strip_prefix('{') {
            let (name, _) = rest.split_once('}')?;
            return Some((self.plain.usual.capture_names().position(|known| known == Some(name))?, name.len() + 2));
        }
        let numbers = text.bytes().take_while(u8::is_ascii_digit).scan(0, |number, digit| {
            *number = *number * 10 + usize::from(digit - b'0');
            Some(*number).filter(|number| *number < self.plain.usual.captures_len())
        });
        numbers.zip(1..).last()
    }
}
