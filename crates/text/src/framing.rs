//! Where records end, and so where a task that begins in the middle of a file finds its first.
//!
//! In CSV that depends on whether the task begins within quotes. It tries both. Quotes stand only around whole fields, so
//! the wrong assumption soon meets one in an impossible place, or a record beyond the limit. In a malformed file the right
//! one may fail instead. So the task before, which knows the truth, checks the guess, and reports the fault if it is wrong.

use holdfast_tables::text::{CsvDialect, Syntax, TextFormat};
use memchr::{memchr_iter, memchr2_iter};

use crate::fault::Fault;

pub const QUOTE: u8 = b'"';
/// A task reads about this far beyond its last extent, to end its last record and to check the next task's guess.
pub const LOOKAHEAD_BYTES: usize = 64 << 10;
/// Less than an extent, so that a guess needs no bytes but the task's own.
const LONGEST_CSV_RECORD: usize = 4 << 20;
const LONGEST_LINE: usize = 32 << 20;

pub fn longest_record(syntax: &Syntax) -> usize {
    if matches!(syntax, Syntax::Csv(_)) { LONGEST_CSV_RECORD } else { LONGEST_LINE }
}

pub fn too_long(syntax: &Syntax) -> String {
    let limit = longest_record(syntax) >> 20;
    match syntax {
        Syntax::Csv(_) => format!("the row is longer than {limit} MiB, or a quote in it is never closed"),
        Syntax::JsonDocument => format!("JSON that spans lines may have {limit} MiB; write one object on each line"),
        Syntax::JsonLines | Syntax::Hive(_) => format!("it is longer than {limit} MiB"),
    }
}

/// The line ends in some stored bytes of a file that is not compressed.
pub fn count_lines(format: &TextFormat, bytes: &[u8]) -> u64 {
    memchr_iter(if has_bare_returns(&format.syntax) { b'\r' } else { b'\n' }, bytes).count() as u64
}

pub fn has_bare_returns(syntax: &Syntax) -> bool {
    matches!(syntax, Syntax::Csv(dialect) if dialect.has_bare_returns)
}

/// Makes line feeds of carriage returns, and the other way round. Doing it again restores a value.
pub fn swap_line_ends(text: &mut [u8]) {
    text.iter_mut().filter(|byte| matches!(byte, b'\r' | b'\n')).for_each(|byte| *byte ^= b'\r' ^ b'\n');
}

/// Some text, and whether its file ends with it.
#[derive(Clone, Copy)]
pub struct Window<'a> {
    pub text: &'a [u8],
    pub is_last: bool,
}

impl<'a> Window<'a> {
    pub fn first(self, bytes: usize) -> Self {
        Self { text: &self.text[..bytes.min(self.text.len())], is_last: self.is_last && self.text.len() < bytes }
    }

    pub fn after(self, bytes: usize) -> Self {
        Self { text: &self.text[bytes..], ..self }
    }

    /// Whether more input would leave its [first](Self::first) bytes as they are.
    pub fn has(self, bytes: usize) -> bool {
        self.is_last || self.text.len() >= bytes
    }

    /// The end of each whole record, up to the first that ends at `stop` or beyond.
    pub fn record_ends(self, syntax: &Syntax, is_quoted: bool, stop: usize) -> Result<Vec<usize>, Fault> {
        let mut ends = match syntax {
            Syntax::Csv(dialect) => self.csv_ends(dialect, is_quoted, stop)?,
            Syntax::JsonDocument => Vec::new(),
            Syntax::JsonLines | Syntax::Hive(_) => self.line_ends(stop),
        };
        if self.is_last && ends.last().map_or(0, |last| *last) < self.text.len().min(stop) {
            ends.push(self.text.len());
        }
        Ok(ends)
    }

    fn line_ends(self, stop: usize) -> Vec<usize> {
        let mut ends = Vec::new();
        for at in memchr2_iter(b'\n', b'\r', self.text) {
            if self.text[at] == b'\n' || self.text.get(at + 1).is_some_and(|next| *next != b'\n') {
                ends.push(at + 1);
                if at + 1 >= stop {
                    break;
                }
            }
        }
        ends
    }

    fn csv_ends(self, dialect: &CsvDialect, mut is_quoted: bool, stop: usize) -> Result<Vec<usize>, Fault> {
        let (text, separator, mut ends, mut opened) = (self.text, dialect.separator, Vec::new(), 0);
        let begins_field = |at: usize| match text[..at] {
            [] | [.., b'\n'] => true,
            [.., last] if last == separator => true,
            [b' '] | [.., b'\n', b' '] => dialect.is_spaced,
            [.., before, b' '] => dialect.is_spaced && before == separator,
            _ => false,
        };
        for at in memchr2_iter(b'\n', QUOTE, text) {
            if text[at] == b'\n' {
                if !is_quoted {
                    ends.push(at + 1);
                    if at + 1 >= stop {
                        return Ok(ends);
                    }
                }
            } else if !dialect.has_quotes {
                if begins_field(at) {
                    return Err(Fault::new(
                        at,
                        "a field is in quotes, though earlier ones have bare quotes within them",
                    ));
                }
            } else if is_quoted {
                let ends_field = matches!(text[at + 1..], [] | [b'\r'] | [b'\r', b'\n', ..] | [b'\n' | QUOTE, ..]);
                if !ends_field && text[at + 1] != separator {
                    return Err(Fault::new(at, "a field goes on after its closing quote; double each quote within it"));
                }
                is_quoted = false;
            } else if begins_field(at) {
                (is_quoted, opened) = (true, at);
            } else if text[at - 1] == QUOTE {
                is_quoted = true;
            } else {
                return Err(Fault::new(at, "a field has a quote within it; put it in quotes, and double that one"));
            }
        }
        if is_quoted && self.is_last { Err(Fault::new(opened, "a quote is never closed")) } else { Ok(ends) }
    }

    /// Whether a file in which this text begins within quotes, or outside them, is sure to be malformed.
    fn rules_out(self, syntax: &Syntax, is_quoted: bool) -> bool {
        let ends = self.record_ends(syntax, is_quoted, usize::MAX);
        ends.map_or(true, |ends| ends.is_empty() && self.text.len() >= LONGEST_CSV_RECORD)
    }

    /// Guesses whether it begins within quotes. The guess is right if the file is well-formed. `None` if it needs more text.
    pub fn guess_quoting(self, syntax: &Syntax) -> Option<Guess> {
        if !has_quotes(syntax) {
            return Some(Guess::Quoted(false));
        }
        let near = self.has(LOOKAHEAD_BYTES).then(|| self.first(LOOKAHEAD_BYTES))?;
        Some(match (near.rules_out(syntax, false), near.rules_out(syntax, true)) {
            (true, true) => Guess::Unknown,
            (false, false) => {
                let far = self.has(LONGEST_CSV_RECORD).then(|| self.first(LONGEST_CSV_RECORD))?;
                if far.rules_out(syntax, true) { Guess::Quoted(false) } else { Guess::Unknown }
            }
            (is_quoted, _) => Guess::Quoted(is_quoted),
        })
    }

    /// Whether a guess at `position` may be wrong, which proves a fault ahead. The window begins with a record.
    pub fn misleads_at(self, syntax: &Syntax, position: usize) -> Option<bool> {
        if !has_quotes(syntax) {
            return Some(false);
        }
        let rest = self.after(position);
        match memchr_iter(QUOTE, &self.text[..position]).count() % 2 {
            0 => rest.has(LOOKAHEAD_BYTES).then(|| rest.first(LOOKAHEAD_BYTES).rules_out(syntax, false)),
            _ => Some(rest.guess_quoting(syntax)? == Guess::Quoted(false)),
        }
    }
}

fn has_quotes(syntax: &Syntax) -> bool {
    matches!(syntax, Syntax::Csv(dialect) if dialect.has_quotes)
}

#[derive(PartialEq)]
pub enum Guess {
    Quoted(bool),
    /// Only reading from the start of the file can tell.
    Unknown,
}
