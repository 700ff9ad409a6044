//! Searches for a pattern that looks around or refers back, by trying each way in turn. It can be stopped at any step.

use std::collections::HashSet;

use fancy_regex::{Expr, LookAround};
use regex_automata::util::look::Look;
use regex_syntax::hir::{Class, ClassUnicode, ClassUnicodeRange, HirKind};

use super::long_search::Slots;

/// A search may go back so often, and as often as one that reads the rest of the text a few times from each start.
const FREE_BACKTRACKS: usize = 1_000_000;
const BACKTRACKS_PER_PAIR: usize = 16;
/// Most searches end sooner than remembering their states would pay.
const UNREMEMBERED_BACKTRACKS: usize = if cfg!(test) { 0 } else { 10_000 };
const MAX_FRAMES: usize = 1 << 21;

/// The first and last character of each range, in order.
type Characters = Box<[(char, char)]>;

enum Step {
    Character(Characters),
    /// As many of the characters as there are, within these bounds, and then fewer.
    Run(Characters, usize, usize),
    Anchor(Look),
    SearchStart,
    /// Goes back so many characters.
    Back(usize),
    Backreference {
        group: usize,
        ignores_case: bool,
    },
    /// Goes on at the first, and later tries the second.
    Split(usize, usize),
    Jump(usize),
    /// Notes the position in a slot.
    Save(usize),
    /// A repetition has two slots: the count of its rounds, and where the latest began.
    ResetRounds(usize),
    /// Goes on to another round, or to the `exit`.
    Repeat {
        slot: usize,
        least: usize,
        most: usize,
        is_greedy: bool,
        exit: usize,
    },
    BeginRound(usize),
    /// The steps up to the `exit` are a search of their own, whose other ways are never tried.
    Inner {
        kind: Inner,
        exit: usize,
    },
    Match,
}

#[derive(Clone, Copy, PartialEq)]
enum Inner {
    Atomic,
    Holds,
    Fails,
}

pub struct Backtracker {
    steps: Vec<Step>,
    groups: usize,
    /// Two for each group, and then those of the repetitions.
    slots: usize,
    /// Of the latest letter that was repeated. The translation puts one before each back-reference.
    ignores_case: bool,
}

/// The search has taken too many steps, or too much memory.
pub struct TooCostly;

impl Backtracker {
    /// For a pattern that the usual engine has accepted, with so many groups. `None` for syntax that Java lacks.
    pub fn new(pattern: &str, groups: usize) -> Option<Self> {
        let mut this = Self { steps: Vec::new(), groups, slots: 2 * groups, ignores_case: false };
        this.add(&Expr::Group(Box::new(Expr::parse_tree(pattern).ok()?.expr)), &mut 0)?;
        this.steps.push(Step::Match);
        Some(this)
    }

    fn add(&mut self, expr: &Expr, next_group: &mut usize) -> Option<()> {
        match expr {
            Expr::Empty => {}
            Expr::Concat(parts) => parts.iter().try_for_each(|part| self.add(part, next_group))?,
            Expr::Alt(choices) => self.add_choices(choices, false, next_group)?,
            Expr::Group(inner) => {
                let slot = 2 * std::mem::replace(next_group, *next_group + 1);
                self.steps.push(Step::Save(slot));
                self.add(inner, next_group)?;
                self.steps.push(Step::Save(slot + 1));
            }
            Expr::Repeat { child, lo, hi, greedy } => self.add_repeat(child, *lo, *hi, *greedy, next_group)?,
            Expr::AtomicGroup(inner) => self.add_inner(inner, Inner::Atomic, false, next_group)?,
            Expr::LookAround(inner, way) => {
                let holds = matches!(way, LookAround::LookAhead | LookAround::LookBehind);
                let is_behind = matches!(way, LookAround::LookBehind | LookAround::LookBehindNeg);
                self.add_inner(inner, if holds { Inner::Holds } else { Inner::Fails }, is_behind, next_group)?;
            }
            Expr::Backref(group) => {
                self.steps.push(Step::Backreference { group: *group, ignores_case: self.ignores_case })
            }
            Expr::ContinueFromPreviousMatchEnd => self.steps.push(Step::SearchStart),
            leaf => self.steps.extend(steps_of_leaf(leaf)?),
        }
        Some(())
    }

    /// Keeps the place of a step that leads to later ones.
    fn reserve(&mut self) -> usize {
        self.steps.push(Step::Match);
        self.steps.len() - 1
    }

    fn add_choices(&mut self, choices: &[Expr], is_behind: bool, next_group: &mut usize) -> Option<()> {
        let mut ends = Vec::new();
        for (number, choice) in (1..).zip(choices) {
            let split = (number < choices.len()).then(|| self.reserve());
            if is_behind {
                self.steps.push(Step::Back(width(choice)));
            }
            self.add(choice, next_group)?;
            if let Some(split) = split {
                ends.push(self.reserve());
                self.steps[split] = Step::Split(split + 1, self.steps.len());
            }
        }
        let exit = self.steps.len();
        ends.into_iter().for_each(|end| self.steps[end] = Step::Jump(exit));
        Some(())
    }

    fn add_inner(&mut self, inner: &Expr, kind: Inner, is_behind: bool, next_group: &mut usize) -> Option<()> {
        let start = self.reserve();
        let choices = if let Expr::Alt(choices) = inner { choices } else { std::slice::from_ref(inner) };
        self.add_choices(choices, is_behind, next_group)?;
        self.steps.push(Step::Match);
        self.steps[start] = Step::Inner { kind, exit: self.steps.len() };
        Some(())
    }

    fn add_repeat(
        &mut self,
        child: &Expr,
        least: usize,
        most: usize,
        is_greedy: bool,
        group: &mut usize,
    ) -> Option<()> {
        let start = self.steps.len();
        if let Expr::Literal { casei, .. } = child {
            self.ignores_case = *casei;
        }
        // These two take no memory for each round.
        match steps_of_leaf(child).as_deref() {
            Some([Step::Character(any)]) if is_greedy => self.steps.push(Step::Run(any.clone(), least, most)),
            Some([Step::Character(any)]) if most == usize::MAX => self.steps.extend([
                Step::Run(any.clone(), least, least),
                Step::Split(start + 4, start + 2),
                Step::Character(any.clone()),
                Step::Jump(start + 1),
            ]),
            _ => {
                let slot = self.slots;
                self.slots += 2;
                self.steps.push(Step::ResetRounds(slot));
                let choice = self.reserve();
                self.steps.push(Step::BeginRound(slot));
                self.add(child, group)?;
                self.steps.push(Step::Jump(choice));
                self.steps[choice] = Step::Repeat { slot, least, most, is_greedy, exit: self.steps.len() };
            }
        }
        Some(())
    }

    /// The first match that starts at `from` or later.
    pub fn groups(&self, text: &str, from: usize) -> Result<Option<Slots>, TooCostly> {
        let backtracks =
            text.len().saturating_pow(2).saturating_mul(BACKTRACKS_PER_PAIR).saturating_add(FREE_BACKTRACKS);
        let (slots, frames) = (vec![None; self.slots], Vec::new());
        let is_regular = !self.steps.iter().any(|it| matches!(it, Step::Inner { .. } | Step::Backreference { .. }));
        let remembers_below = if is_regular { backtracks - UNREMEMBERED_BACKTRACKS } else { 0 };
        let (steps, tried) = (&self.steps, HashSet::new());
        let mut search = Search { steps, text, from, slots, frames, backtracks, remembers_below, tried };
        for start in (from..=text.len()).filter(|start| text.is_char_boundary(*start)) {
            if search.run(0, start)?.is_some() {
                return Ok(Some(search.slots[..2 * self.groups].into()));
            }
        }
        Ok(None)
    }
}

/// Whether a round of a repetition in a regular pattern can match the empty text.
pub fn may_repeat_nothing(pattern: &str) -> bool {
    #[recursive::recursive]
    fn may_be_empty(expr: &Expr, is_repeated: &mut bool) -> bool {
        match expr {
            Expr::Concat(parts) => parts.iter().filter(|part| may_be_empty(part, is_repeated)).count() == parts.len(),
            Expr::Alt(choices) => choices.iter().filter(|choice| may_be_empty(choice, is_repeated)).count() > 0,
            Expr::Group(inner) => may_be_empty(inner, is_repeated),
            Expr::Repeat { child, lo, hi, .. } => {
                let is_round_empty = may_be_empty(child, is_repeated);
                *is_repeated |= is_round_empty && *hi > 1;
                is_round_empty || *lo == 0
            }
            leaf => width(leaf) == 0,
        }
    }
    let mut is_repeated = false;
    if let Ok(tree) = Expr::parse_tree(pattern) {
        may_be_empty(&tree.expr, &mut is_repeated);
    }
    is_repeated
}

/// `None` unless it is some characters, a class or an anchor.
fn steps_of_leaf(leaf: &Expr) -> Option<Vec<Step>> {
    fn steps_of(kind: &HirKind) -> Option<Vec<Step>> {
        Some(match kind {
            HirKind::Literal(bytes) => {
                str::from_utf8(&bytes.0).ok()?.chars().map(|one| Step::Character([(one, one)].into())).collect()
            }
            HirKind::Class(class) => {
                let class = match class {
                    Class::Unicode(class) => class,
                    Class::Bytes(class) => &class.to_unicode_class()?,
                };
                vec![Step::Character(class.iter().map(|range| (range.start(), range.end())).collect())]
            }
            HirKind::Look(look) => vec![Step::Anchor(Look::from_repr(look.as_repr())?)],
            HirKind::Concat(parts) => parts
                .iter()
                .map(|part| steps_of(part.kind()))
                .collect::<Option<Vec<_>>>()?
                .into_iter()
                .flatten()
                .collect(),
            _ => return None,
        })
    }
    use Expr::*;
    matches!(leaf, Any { .. } | Literal { .. } | Delegate { .. } | StartText | EndText | StartLine | EndLine)
        .then_some(())?;
    let mut pattern = String::new();
    leaf.to_str(&mut pattern, 0);
    steps_of(regex_syntax::parse(&pattern).ok()?.kind())
}

/// In characters. Whatever is looked for behind has only one.
fn width(expr: &Expr) -> usize {
    match expr {
        Expr::Any { .. } => 1,
        Expr::Literal { val, .. } => val.chars().count(),
        Expr::Delegate { size, .. } => *size,
        Expr::Concat(parts) => parts.iter().map(width).fold(0, usize::saturating_add),
        Expr::Alt(choices) => choices.first().map_or(0, width),
        Expr::Group(inner) | Expr::AtomicGroup(inner) => width(inner),
        Expr::Repeat { child, lo, .. } => width(child).saturating_mul(*lo),
        _ => 0,
    }
}

fn contains(ranges: &Characters, character: char) -> bool {
    ranges.get(ranges.partition_point(|(_, last)| *last < character)).is_some_and(|(first, _)| *first <= character)
}

fn strip_in_any_case<'t>(text: &'t str, prefix: &str) -> Option<&'t str> {
    let is_alike = |a: char, b: char| {
        let mut cases = ClassUnicode::new([ClassUnicodeRange::new(a, a)]);
        cases.case_fold_simple();
        cases.iter().any(|range| (range.start()..=range.end()).contains(&b))
    };
    prefix.chars().try_fold(text, |rest, wanted| rest.strip_prefix(|found| found == wanted || is_alike(wanted, found)))
}

enum Frame {
    /// Another way: this step, at each position from `at` back to `least`.
    Resume {
        step: usize,
        at: usize,
        least: usize,
    },
    Restore {
        slot: usize,
        value: Option<usize>,
    },
}

struct Search<'a> {
    steps: &'a [Step],
    text: &'a str,
    from: usize,
    slots: Vec<Option<usize>>,
    frames: Vec<Frame>,
    /// How many are left.
    backtracks: usize,
    /// With fewer `backtracks` left, the states that it goes back to are kept in `tried`.
    remembers_below: usize,
    tried: HashSet<Box<[usize]>>,
}

impl Search<'_> {
    /// Where the steps from this one match up to. If they do not, the slots and the frames are as they were.
    fn run(&mut self, mut step: usize, mut at: usize) -> Result<Option<usize>, TooCostly> {
        let base = self.frames.len();
        while !matches!(self.steps[step], Step::Match) {
            holdfast_interrupt::check();
            if self.frames.len() > MAX_FRAMES {
                return Err(TooCostly);
            }
            (step, at) = match self.take(step, at)? {
                Some(next) => next,
                None if let Some(other) = self.next_untried(base)? => other,
                None => return Ok(None),
            };
        }
        self.frames.extract_if(base.., |frame| matches!(frame, Frame::Resume { .. })).for_each(drop);
        Ok(Some(at))
    }

    /// The next step and position, unless this step fails.
    fn take(&mut self, step: usize, at: usize) -> Result<Option<(usize, usize)>, TooCostly> {
        let (text, next) = (self.text, step + 1);
        let end = match self.steps[step] {
            Step::Character(ref any) => {
                text[at..].chars().next().filter(|one| contains(any, *one)).map(|one| at + one.len_utf8())
            }
            Step::Run(ref any, least, most) => {
                let run = text[at..].char_indices().take(most).take_while(|(_, one)| contains(any, *one));
                let mut ends = std::iter::once(at).chain(run.map(|(offset, one)| at + offset + one.len_utf8()));
                let Some(least) = ends.nth(least) else { return Ok(None) };
                let end = ends.last().unwrap_or(least);
                self.offer_earlier(next, end, least);
                Some(end)
            }
            Step::Anchor(look) => super::boundary::holds(look, text, at).then_some(at),
            Step::SearchStart => (at == self.from).then_some(at),
            Step::Back(count) => std::iter::once(at).chain(text[..at].char_indices().rev().map(|it| it.0)).nth(count),
            Step::Backreference { group, ignores_case } => {
                let matched = self.slots[2 * group].zip(self.slots[2 * group + 1]);
                let matched = matched.and_then(|(start, end)| text.get(start..end));
                let rest = matched.and_then(|matched| match ignores_case {
                    true => strip_in_any_case(&text[at..], matched),
                    false => text[at..].strip_prefix(matched),
                });
                rest.map(|rest| text.len() - rest.len())
            }
            Step::Split(first, second) => return Ok(Some(self.choose(first, second, at))),
            Step::Jump(to) => return Ok(Some((to, at))),
            Step::Save(slot) => {
                self.set(slot, Some(at));
                Some(at)
            }
            Step::ResetRounds(slot) => {
                self.set(slot, Some(0));
                self.set(slot + 1, None);
                Some(at)
            }
            Step::Repeat { slot, least, most, is_greedy, exit } => {
                return Ok(Some(match self.slots[slot].unwrap_or(0) {
                    rounds if rounds < least => (next, at),
                    // After a round that matched nothing, more would change nothing.
                    rounds if rounds >= most || self.slots[slot + 1] == Some(at) => (exit, at),
                    _ if is_greedy => self.choose(next, exit, at),
                    _ => self.choose(exit, next, at),
                }));
            }
            Step::BeginRound(slot) => {
                self.set(slot, self.slots[slot].map(|rounds| rounds + 1));
                self.set(slot + 1, Some(at));
                Some(at)
            }
            Step::Inner { kind, exit } => {
                let end = match (kind, self.run(next, at)?) {
                    (Inner::Atomic, end) => end,
                    (kind, end) => (end.is_some() == (kind == Inner::Holds)).then_some(at),
                };
                return Ok(end.map(|end| (exit, end)));
            }
            Step::Match => unreachable!("a search ends before it"),
        };
        Ok(end.map(|end| (next, end)))
    }

    fn set(&mut self, slot: usize, value: Option<usize>) {
        self.frames.push(Frame::Restore { slot, value: std::mem::replace(&mut self.slots[slot], value) });
    }

    fn choose(&mut self, first: usize, second: usize, at: usize) -> (usize, usize) {
        self.frames.push(Frame::Resume { step: second, at, least: at });
        (first, at)
    }

    fn offer_earlier(&mut self, step: usize, at: usize, least: usize) {
        if at > least {
            self.frames.push(Frame::Resume { step, at: self.text.floor_char_boundary(at - 1), least });
        }
    }

    fn next_untried(&mut self, base: usize) -> Result<Option<(usize, usize)>, TooCostly> {
        while let Some((step, at)) = self.go_back(base) {
            holdfast_interrupt::check();
            self.backtracks = self.backtracks.checked_sub(1).ok_or(TooCostly)?;
            if self.backtracks >= self.remembers_below || self.is_new_state(step, at) {
                return Ok(Some((step, at)));
            }
        }
        Ok(None)
    }

    /// In a regular pattern, what follows depends only on the step, the position and the rounds. So a state that comes
    /// again has failed.
    fn is_new_state(&mut self, step: usize, at: usize) -> bool {
        let rounds = self.steps.iter().filter_map(|it| {
            let Step::Repeat { slot, least, most, .. } = *it else { return None };
            let count = self.slots[slot].unwrap_or(0).min(if most == usize::MAX { least } else { most });
            Some(2 * count + usize::from(self.slots[slot + 1] == Some(at)))
        });
        let state: Box<[usize]> = [step, at].into_iter().chain(rounds).collect();
        if self.tried.len() * state.len() < MAX_FRAMES {
            self.tried.insert(state)
        } else {
            !self.tried.contains(&state)
        }
    }

    /// The latest way that has not been tried, of those above `base`.
    fn go_back(&mut self, base: usize) -> Option<(usize, usize)> {
        while self.frames.len() > base {
            match self.frames.pop()? {
                Frame::Restore { slot, value } => self.slots[slot] = value,
                Frame::Resume { step, at, least } => {
                    self.offer_earlier(step, at, least);
                    return Some((step, at));
                }
            }
        }
        None
    }
}

#[cfg(test)]
mod tests {
    use rand::prelude::*;
    use rand_chacha::ChaCha8Rng;

    use super::*;

    /// It matches at least one character, since engines differ in the groups of a round that matches none.
    fn pattern(random: &mut ChaCha8Rng, depth: u32) -> String {
        let leaves = ["a", "b", "é", ".", "[ab]", "(?i:A)", "^a", "b$", r"\ba", "(?<=a|éb)b", "(?<![ab]{2})."];
        let forms = [
            "@@",
            "@@",
            "(?:@|@)",
            "(@)",
            "(?=@)@",
            "(?!@)@",
            "(?>@)",
            "(?:@)+",
            "(?:@)+?",
            "(?:@){2,3}",
            "(?:@)*@",
            "(?:@)??@",
        ];
        let form = if depth == 0 { leaves.choose(random) } else { forms.choose(random) }.unwrap();
        let part = |symbol: char| match symbol {
            '@' => {
                let depth = random.random_range(0..depth);
                pattern(random, depth)
            }
            _ => symbol.to_string(),
        };
        form.chars().map(part).collect()
    }

    #[test]
    fn it_finds_what_the_usual_engine_finds() {
        let mut random = ChaCha8Rng::seed_from_u64(1);
        for number in 0..600 {
            let pattern = format!("({}){}", pattern(&mut random, 4), ["", r"\1", "(?=b)"][number % 3]);
            let usual = fancy_regex::Regex::new(&pattern).unwrap();
            let ours = Backtracker::new(&pattern, usual.captures_len()).unwrap();
            for length in 0..24 {
                let text: String =
                    (0..length / 2).map(|_| *['a', 'a', 'b', 'é', ' '].choose(&mut random).unwrap()).collect();
                let ends = |group: Option<fancy_regex::Match>| [group.map(|it| it.start()), group.map(|it| it.end())];
                let wanted = usual.captures(&text).unwrap().map(|groups| groups.iter().flat_map(ends).collect());
                assert_eq!(ours.groups(&text, 0).ok(), Some(wanted), "{pattern} in {text:?}");
            }
        }
    }
}
