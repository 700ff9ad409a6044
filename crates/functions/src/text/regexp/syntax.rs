//! Translates a regular expression from Java's syntax, as Trino has it, to that of our engine.
//!
//! Only what differs is rewritten: `\w`, `\d` and `\s` are ASCII, named classes are Unicode, `$` also matches before a
//! last line feed, and much that is an error or an operator in the engine is a plain character in Java.

use std::fmt::Write;
use std::sync::LazyLock;

use itertools::Itertools;

#[derive(Clone, Copy, PartialEq)]
pub enum Anchors {
    /// Right for every text that does not end in a line feed.
    Plain,
    Exact,
}

/// The parsed pattern says of a letter whether its case is ignored, but not of a back-reference. So this, which matches
/// nothing but the empty text, precedes each.
const CASE_PROBE: &str = "a{0}";

const NAMED_CLASSES: [(&str, &str); 14] = [
    ("alpha", r"\p{Alphabetic}"),
    ("alnum", r"\p{Alphabetic}\p{Nd}"),
    ("ascii", r"\x00-\x7F"),
    ("blank", r"\p{Zs}\t"),
    ("cntrl", r"\p{Cc}"),
    ("digit", r"\p{Nd}"),
    ("graph", r"[^\p{White_Space}\p{Cc}\p{Cn}]"),
    ("lower", r"\p{Lowercase}"),
    ("print", r"[^\p{Cc}\p{Cn}]"),
    ("punct", r"\p{P}"),
    ("space", r"\p{White_Space}"),
    ("upper", r"\p{Uppercase}"),
    ("word", r"\p{Alphabetic}\p{M}\p{Nd}\p{Pc}"),
    ("xdigit", "0-9A-Fa-f"),
];

/// The letters that are several others where case is ignored, as `ß` is `ss`. The longest come first.
static LIGATURES: LazyLock<Vec<(char, String)>> = LazyLock::new(|| {
    let ligatures = ('\u{80}'..='\u{ffff}').filter(|letter| letter.to_uppercase().len() > 1);
    let spelled =
        ligatures.map(|letter| (letter, letter.to_uppercase().flat_map(char::to_lowercase).collect::<String>()));
    spelled.sorted_by_key(|(_, letters)| std::cmp::Reverse(letters.chars().count())).collect()
});

#[derive(Clone, Copy, Default)]
struct Mode {
    ignores_case: bool,
    ignores_spaces: bool,
    /// Whether something like `(?i)` has come in this group.
    has_flags: bool,
    /// What is looked for behind must have one length.
    is_behind: bool,
}

struct Translator<'a> {
    rest: &'a str,
    out: String,
    anchors: Anchors,
    /// Of brackets.
    depth: usize,
    /// The latest single character in the brackets.
    last_member: u32,
    /// Where in `out` each open group starts.
    groups: Vec<usize>,
    mode: Mode,
    /// What holds again after each open group. With it is where in `out` its content starts, if the engine would let its
    /// flags go on after it.
    outer_modes: Vec<(Mode, Option<usize>)>,
}

pub fn translate(pattern: &str, anchors: Anchors) -> String {
    let (out, groups, mode, outer_modes) = Default::default();
    let mut translator =
        Translator { rest: pattern, out, anchors, depth: 0, last_member: 0, groups, mode, outer_modes };
    while let Some(symbol) = translator.next() {
        let (start, is_in_class) = (translator.out.len(), translator.depth > 0);
        if symbol == '#' && translator.mode.ignores_spaces && !is_in_class {
            translator.rest = translator.rest.trim_start_matches(|other| other != '\n');
            continue;
        }
        match symbol {
            '\\' => translator.escape(),
            '[' => translator.open_class(),
            _ if translator.depth > 0 => translator.in_class(symbol),
            _ => translator.outside_class(symbol),
        }
        match symbol {
            _ if is_in_class => {}
            '(' => translator.groups.push(start),
            ')' => translator.groups.pop().into_iter().for_each(|start| translator.make_repeatable(start)),
            _ => translator.make_repeatable(start),
        }
    }
    translator.out
}

fn named_class(name: &str) -> Option<&'static str> {
    NAMED_CLASSES.iter().find(|(known, _)| known.eq_ignore_ascii_case(name)).map(|(_, members)| *members)
}

impl<'a> Translator<'a> {
    fn next(&mut self) -> Option<char> {
        let mut symbols = self.rest.chars();
        let symbol = symbols.next();
        self.rest = symbols.as_str();
        symbol
    }

    fn eat(&mut self, text: &str) -> bool {
        self.rest.strip_prefix(text).map(|rest| self.rest = rest).is_some()
    }

    /// What stands between `open` and `close`, if that comes next.
    fn enclosed(&mut self, open: &str, close: &str) -> Option<&'a str> {
        let inside;
        (inside, self.rest) = self.rest.strip_prefix(open)?.split_once(close)?;
        Some(inside)
    }

    /// A number of at most so many digits.
    fn code(&mut self, radix: u32, most: usize) -> u32 {
        let digits;
        (digits, self.rest) =
            self.rest.split_at(self.rest.chars().take(most).take_while(|c| c.is_digit(radix)).count());
        u32::from_str_radix(digits, radix).unwrap_or(0)
    }

    fn plain(&mut self, symbol: impl Into<u32>) {
        self.last_member = symbol.into();
        let _ = write!(self.out, r"\x{{{:X}}}", self.last_member);
    }

    fn class(&mut self, members: &str, negated: bool) {
        // Case is ignored only for a class that stands in brackets.
        let (open, close) = if self.depth == 0 && self.mode.ignores_case { ("(?-i:", ")") } else { ("", "") };
        let _ = write!(self.out, "{open}[{}{members}]{close}", if negated { "^" } else { "" });
        // In Java the dash of `[\w-.]` is itself. In Trino it makes a range, from the member before the class or from 0.
        if self.depth > 0 && self.rest.starts_with("-]") && self.eat("-") {
            self.plain('-');
        } else if self.depth > 0 && self.rest.starts_with('-') {
            self.plain(self.last_member);
        }
    }

    /// The engine repeats no anchor, look-around or empty group, but it does repeat a choice between that and nothing.
    fn make_repeatable(&mut self, start: usize) {
        const EMPTY: [&str; 12] = ["^", "$", r"\A", r"\b", r"\B", r"\G", r"\z", "(?=", "(?!", "(?<=", "(?<!", ")"];
        let mut atom = &self.out[start..];
        while let Some(flagged) = atom.strip_prefix("(?")
            && let Some(inside) = flagged.trim_start_matches(['i', 'm', 's', 'x', '-']).strip_prefix([':', ')'])
        {
            atom = inside;
        }
        if self.rest.starts_with(['?', '*', '+', '{']) && EMPTY.iter().any(|empty| atom.starts_with(empty)) {
            self.out.insert_str(start, "(?:");
            self.out.push_str(r"|[^\s\S])");
        }
    }

    fn open_class(&mut self) {
        let named = self.rest.strip_prefix(':').and_then(|rest| rest.split_once(":]")).filter(|_| self.depth > 0);
        if let Some((name, rest)) = named
            && let Some(members) = named_class(name.trim_start_matches('^'))
        {
            self.rest = rest;
            return self.class(members, name.starts_with('^'));
        }
        self.depth += 1;
        self.last_member = 0;
        self.out.push('[');
        if self.eat("^") {
            self.out.push('^');
        }
        for symbol in ["]", "-"] {
            if self.eat(symbol) {
                self.plain(symbol.as_bytes()[0]);
                break;
            }
        }
    }

    fn in_class(&mut self, symbol: char) {
        match symbol {
            ']' => {
                self.depth -= 1;
                self.out.push(']');
            }
            '-' if self.out.ends_with('-') => self.plain(symbol),
            '-' | '&' => self.out.push(symbol),
            _ => self.plain(symbol),
        }
    }

    fn outside_class(&mut self, symbol: char) {
        match symbol {
            '$' if self.anchors == Anchors::Exact => self.out.push_str(r"(?:$|(?=\n\z))"),
            '^' if self.anchors == Anchors::Exact => self.out.push_str(r"(?:^(?!\z))"),
            '{' => {
                let is_count = |text: &str| !text.is_empty() && text.bytes().all(|digit| digit.is_ascii_digit());
                let bounds = self.rest.split_once('}').map_or("", |(bounds, _)| bounds);
                let (least, most) = bounds.split_once(',').unwrap_or((bounds, ""));
                if is_count(least) && (most.is_empty() || is_count(most)) {
                    self.out.push('{')
                } else {
                    self.plain('{')
                }
            }
            '(' => self.open_group(),
            ')' => {
                let (outer, content) = self.outer_modes.pop().unwrap_or_default();
                if let Some(content) = content.filter(|_| self.mode.has_flags) {
                    self.out.insert_str(content, "(?:");
                    self.out.push(')');
                }
                self.mode = outer;
                self.out.push(')');
            }
            _ if self.mode.ignores_case && !self.mode.is_behind => self.in_any_case(symbol),
            _ => self.out.push(symbol),
        }
    }

    /// Copies its flags or its name, whose letters match nothing.
    fn open_group(&mut self) {
        let (start, mut outer) = (self.rest, self.mode);
        let mut ends_its_flags = false;
        self.mode.has_flags = false;
        if self.eat("?#") {
            self.rest = &self.rest[self.rest.find(')').unwrap_or(0)..];
        } else if self.eat("?<=") || self.eat("?<!") {
            self.mode.is_behind = true;
        } else if !["?=", "?!", "?>"].iter().any(|it| self.eat(it))
            && self.enclosed("?<", ">").is_none()
            && self.eat("?")
        {
            ends_its_flags = true;
            let flags;
            (flags, self.rest) = self.rest.split_at(self.rest.find(|c| !"imsx-".contains(c)).unwrap_or(0));
            let (on, off) = flags.split_once('-').unwrap_or((flags, ""));
            self.mode.ignores_case = (self.mode.ignores_case || on.contains('i')) && !off.contains('i');
            self.mode.ignores_spaces = (self.mode.ignores_spaces || on.contains('x')) && !off.contains('x');
            if self.rest.starts_with(')') {
                outer = Mode { has_flags: true, ..self.mode };
            }
        }
        self.out.extend(["(", &start[..start.len() - self.rest.len()]]);
        self.outer_modes.push((outer, (!ends_its_flags).then_some(self.out.len())));
    }

    /// A ligature and its letters match each other, unless only the last of those is repeated.
    fn in_any_case(&mut self, symbol: char) {
        let after = |(ligature, letters): &(char, String)| {
            let mut written = self.rest.chars();
            let is_spelled = std::iter::once(symbol).chain(written.by_ref()).take(letters.chars().count());
            let is_spelled = is_spelled.flat_map(char::to_lowercase).eq(letters.chars());
            // Beneath `(?x)` a space or a comment may come before the quantifier.
            let may_repeat = |rest: &str| {
                rest.starts_with(['?', '*', '+', '{'])
                    || rest.starts_with("(?#")
                    || self.mode.ignores_spaces && rest.starts_with(|next: char| next.is_whitespace() || next == '#')
            };
            let rest = Some(written.as_str()).filter(|rest| is_spelled && !may_repeat(rest));
            if symbol == *ligature { Some(self.rest) } else { rest }
        };
        let Some(((_, letters), rest)) = LIGATURES.iter().find_map(|it| Some((it, after(it)?))) else {
            return self.out.push(symbol);
        };
        let ligatures: String = LIGATURES.iter().filter(|(_, its)| its == letters).map(|(it, _)| it).collect();
        self.rest = rest;
        let _ = write!(self.out, "(?:{letters}|[{ligatures}])");
    }

    fn escape(&mut self) {
        let Some(symbol) = self.next() else { return self.out.push('\\') };
        match symbol {
            'd' | 'D' => self.class("0-9", symbol == 'D'),
            'w' | 'W' => self.class("0-9A-Za-z_", symbol == 'W'),
            's' | 'S' => self.class(r"\x20\t-\r", symbol == 'S'),
            'p' | 'P' => self.property(symbol == 'P'),
            'Q' => {
                let quoted;
                (quoted, self.rest) = self.rest.split_once(r"\E").unwrap_or((self.rest, ""));
                quoted.chars().for_each(|symbol| self.plain(symbol));
            }
            '0' | 'u' | 'x' | 'c' => {
                let code = match symbol {
                    '0' => self.code(8, 2),
                    'u' => self.code(16, 4),
                    'c' => self.next().map_or(0, |letter| u32::from(letter) & 0x1f),
                    _ => match self.enclosed("{", "}") {
                        Some(digits) => u32::from_str_radix(digits, 16).unwrap_or(u32::MAX),
                        None => self.code(16, 2),
                    },
                };
                self.plain(code);
            }
            'a' | 'e' | 'f' | 'n' | 'r' | 't' | 'v' => {
                self.plain(b"\x07\x1b\x0c\n\r\t\x0b"["aefnrtv".find(symbol).unwrap_or(0)]);
            }
            'b' if self.depth > 0 => self.plain(8_u8),
            _ if self.depth > 0 => self.plain(symbol),
            'Z' => self.out.push_str(if self.anchors == Anchors::Exact { r"(?=\n?\z)" } else { r"\z" }),
            'k' if let Some(name) = self.enclosed("<", ">") => self.out.extend([CASE_PROBE, r"\k<", name, ">"]),
            'k' | '1'..='9' => self.out.extend(CASE_PROBE.chars().chain(['\\', symbol])),
            'A' | 'b' | 'B' | 'G' | 'z' => self.out.extend(['\\', symbol]),
            _ => self.plain(symbol),
        }
    }

    fn property(&mut self, negated: bool) {
        let name = self.enclosed("{", "}").map_or_else(|| self.next().into_iter().collect(), str::to_owned);
        let (name, negated) = name.strip_prefix('^').map_or((&*name, negated), |name| (name, !negated));
        match named_class(name) {
            Some(members) => self.class(members, negated),
            None => self.class(&format!(r"\p{{{name}}}"), negated),
        }
    }
}
