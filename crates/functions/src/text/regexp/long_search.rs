//! Searches a text so long that the search must be able to stop half way.
//!
//! The usual engine takes time in proportion to the text times the pattern, and never looks up. Here the lazy DFA goes
//! first, but only while it makes so few states that it takes a fixed time for each byte. Otherwise the pattern's NFA is
//! simulated, as in Pike's VM, with a check for a cancel at each byte.

use std::ops::Range;
use std::rc::Rc;

use fancy_regex::Expr;
use parking_lot::Mutex;
use regex_automata::Input;
use regex_automata::hybrid::dfa::Config;
use regex_automata::hybrid::regex::{Cache, Regex};
use regex_automata::nfa::thompson::{NFA, State};
use regex_automata::util::primitives::StateID;

/// Bytes of text times positions of the pattern. The usual engine takes a few tenths of a second for so many at worst.
const MOST_STEPS: usize = 1 << 24;

/// Where each group starts and ends.
pub type Slots = Rc<[Option<usize>]>;

/// The longest text that may be left to the usual engine. `None` for a pattern that backtracks.
pub fn longest_usual_text(pattern: &str) -> Option<usize> {
    Some(MOST_STEPS / positions(&Expr::parse_tree(pattern).ok()?.expr)?.max(1))
}

/// At how many places in the pattern a search can be at once. `None` if it backtracks.
#[recursive::recursive]
fn positions(expr: &Expr) -> Option<usize> {
    match expr {
        Expr::Empty | Expr::StartText | Expr::EndText | Expr::StartLine | Expr::EndLine => Some(1),
        Expr::Any { .. } | Expr::Delegate { .. } => Some(1),
        Expr::Literal { val, .. } => Some(val.len()),
        Expr::Concat(parts) | Expr::Alt(parts) => {
            parts.iter().try_fold(0, |sum: usize, part| Some(sum.saturating_add(positions(part)?)))
        }
        Expr::Group(inner) => positions(inner),
        Expr::Repeat { child, lo, hi, .. } => {
            Some(positions(child)?.saturating_mul(if *hi == usize::MAX { *lo } else { *hi }.max(1)))
        }
        _ => None,
    }
}

/// A pattern that does not backtrack, in the syntax of `regex_automata`.
pub fn in_plain_syntax(pattern: &str) -> Option<String> {
    let mut plain = String::new();
    Expr::parse_tree(pattern).ok()?.expr.to_str(&mut plain, 0);
    Some(plain)
}

pub struct LongSearch {
    nfa: NFA,
    /// `None` if the pattern is too large for it.
    dfa: Option<Regex>,
    /// Kept from one match to the next.
    cache: Mutex<Option<Cache>>,
}

impl LongSearch {
    /// For a pattern that does not backtrack.
    pub fn new(pattern: &str) -> Option<Self> {
        let plain = in_plain_syntax(pattern)?;
        let nfa = NFA::new(&plain).ok()?;
        let config = Config::new()
            .unicode_word_boundary(true)
            .minimum_cache_clear_count(Some(1))
            .minimum_bytes_per_state(Some(nfa.states().len()));
        Some(Self { nfa, dfa: Regex::builder().dfa(config).build(&plain).ok(), cache: Mutex::default() })
    }

    pub fn find(&self, text: &str, from: usize) -> Option<Range<usize>> {
        self.find_by_dfa(text, from).unwrap_or_else(|| {
            let slots = self.simulate(text, from..text.len(), 2)?;
            Some(slots[0]?..slots[1]?)
        })
    }

    pub fn groups(&self, text: &str, from: usize) -> Option<Slots> {
        let span = self.find_by_dfa(text, from).unwrap_or(Some(from..text.len()))?;
        self.simulate(text, span, self.nfa.group_info().slot_len())
    }

    /// `None` if it gives up.
    fn find_by_dfa(&self, text: &str, from: usize) -> Option<Option<Range<usize>>> {
        let dfa = self.dfa.as_ref()?;
        let kept = self.cache.lock().take();
        let mut cache = kept.unwrap_or_else(|| dfa.create_cache());
        let found = dfa.try_search(&mut cache, &Input::new(text).range(from..));
        *self.cache.lock() = Some(cache);
        Some(found.ok()?.map(|found| found.range()))
    }

    /// The first `slots` of the leftmost match within `span`.
    fn simulate(&self, text: &str, span: Range<usize>, slots: usize) -> Option<Slots> {
        let mut threads = Threads {
            nfa: &self.nfa,
            text,
            next: Vec::new(),
            seen_at: vec![None; self.nfa.states().len()],
            stack: Vec::new(),
        };
        let (blank, mut current, mut found) = (Slots::from(vec![None; slots]), Vec::new(), None);
        for at in span.start..=span.end {
            holdfast_interrupt::check();
            if found.is_none() && text.is_char_boundary(at) {
                threads.add(self.nfa.start_anchored(), blank.clone(), at);
            } else if found.is_some() && threads.next.is_empty() {
                break;
            }
            std::mem::swap(&mut current, &mut threads.next);
            let byte = text.as_bytes()[..span.end].get(at).copied();
            for (state, slots) in current.drain(..) {
                let next = match self.nfa.state(state) {
                    State::ByteRange { trans } => byte.filter(|&byte| trans.matches_byte(byte)).map(|_| trans.next),
                    State::Sparse(transitions) => byte.and_then(|byte| transitions.matches_byte(byte)),
                    State::Dense(transitions) => byte.and_then(|byte| transitions.matches_byte(byte)),
                    // The threads after this one are less preferred.
                    State::Match { .. } => {
                        found = Some(slots);
                        break;
                    }
                    _ => None,
                };
                if let Some(next) = next {
                    threads.add(next, slots, at + 1);
                }
            }
        }
        found
    }
}

struct Threads<'a> {
    nfa: &'a NFA,
    text: &'a str,
    /// Those that wait for the next byte, the most preferred first.
    next: Vec<(StateID, Slots)>,
    /// For each state, where in the text a thread last reached it.
    seen_at: Vec<Option<usize>>,
    stack: Vec<(StateID, Slots)>,
}

impl Threads<'_> {
    /// Follows every way from `state` that reads no byte.
    fn add(&mut self, state: StateID, slots: Slots, at: usize) {
        self.stack.push((state, slots));
        while let Some((state, mut slots)) = self.stack.pop() {
            if self.seen_at[state.as_usize()].replace(at) == Some(at) {
                continue;
            }
            match self.nfa.state(state) {
                State::Union { alternates } => {
                    self.stack.extend(alternates.iter().rev().map(|&it| (it, slots.clone())))
                }
                State::BinaryUnion { alt1, alt2 } => self.stack.extend([(*alt2, slots.clone()), (*alt1, slots)]),
                State::Look { look, next } => {
                    let holds = self.nfa.look_matcher().matches(*look, self.text.as_bytes(), at);
                    self.stack.extend(holds.then_some((*next, slots)));
                }
                State::Capture { next, slot, .. } => {
                    if slot.as_usize() < slots.len() {
                        Rc::make_mut(&mut slots)[slot.as_usize()] = Some(at);
                    }
                    self.stack.push((*next, slots));
                }
                _ => self.next.push((state, slots)),
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use rand::prelude::*;
    use rand_chacha::ChaCha8Rng;

    use super::*;

    fn pattern(random: &mut ChaCha8Rng, depth: u32) -> String {
        const ATOMS: [&str; 13] = ["a", "b", "é", ".", "[ab]", "[^a]", r"\b", r"\B", "^", "$", "(?m:^)", "(?i:É)", " "];
        let inner = |random: &mut ChaCha8Rng| pattern(random, depth - 1);
        match if depth == 0 { 0 } else { random.random_range(0..6) } {
            0 => ATOMS.choose(random).unwrap().to_string(),
            1 | 2 => inner(random) + &inner(random),
            3 => format!("({}|{})", inner(random), inner(random)),
            _ => format!(
                "({}){}",
                inner(random),
                ["*", "+", "?", "*?", "+?", "??", "{2}", "{1,3}"].choose(random).unwrap()
            ),
        }
    }

    #[test]
    fn it_finds_what_the_usual_engine_does_with_the_dfa_and_without() {
        let mut random = ChaCha8Rng::seed_from_u64(1);
        for _ in 0..1500 {
            let pattern = pattern(&mut random, 4);
            let Ok(usual) = fancy_regex::Regex::new(&pattern) else { continue };
            let with_dfa = LongSearch::new(&pattern).unwrap();
            let without = LongSearch { dfa: None, ..LongSearch::new(&pattern).unwrap() };
            for length in 0..9 {
                let text: String =
                    (0..length).map(|_| ['a', 'a', 'b', 'é', ' ', '\n'].choose(&mut random).unwrap()).collect();
                let from = text.floor_char_boundary(random.random_range(0..3));
                let expected = usual.captures_from_pos(&text, from).unwrap();
                let whole = expected.as_ref().map(|groups| groups.get(0).unwrap().range());
                let slots = |group: Option<fancy_regex::Match>| [group.map(|it| it.start()), group.map(|it| it.end())];
                let expected: Option<Slots> = expected.map(|groups| groups.iter().flat_map(slots).collect());
                for search in [&with_dfa, &without] {
                    assert_eq!(search.find(&text, from), whole, "{pattern} in {text:?} from {from}");
                    assert_eq!(search.groups(&text, from), expected, "{pattern} in {text:?} from {from}");
                }
            }
        }
    }
}
