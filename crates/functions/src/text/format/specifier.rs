//! Reads a format: text, and specifiers of the form `%[argument$][flags][width][.precision]conversion`.

use datafusion::common::Result;

use super::super::compose::append;
use crate::error::{invalid_value, not_supported, quoted};
use crate::locale::Convention;

/// Of a width or a precision. A constant call is folded into the plan.
const MAX_WIDTH: usize = 10_000;

pub enum Piece {
    Text(String),
    /// With the position of its argument, from 0.
    Value(Specifier, usize),
}

pub struct Specifier {
    /// As it was written.
    pub text: String,
    flags: String,
    pub width: usize,
    pub precision: Option<usize>,
    /// In lower case.
    pub conversion: char,
    is_upper: bool,
    /// The part of a time that `%t` writes.
    pub suffix: char,
}

fn digits(rest: &mut &str) -> Option<usize> {
    let digits;
    (digits, *rest) = rest.split_at(rest.bytes().take_while(u8::is_ascii_digit).count());
    (!digits.is_empty()).then(|| digits.parse().unwrap_or(usize::MAX))
}

fn letter(rest: &mut &str) -> Option<char> {
    let symbol = rest.chars().next()?;
    *rest = &rest[symbol.len_utf8()..];
    Some(symbol)
}

pub fn parse(format: &str) -> Result<Vec<Piece>> {
    let invalid = || invalid_value(format!("{} is not a valid format", quoted(format)));
    let (mut pieces, mut rest) = (Vec::new(), format);
    let (mut in_turn, mut latest) = (0.., None);
    while let Some(start) = rest.find('%') {
        pieces.push(Piece::Text(rest[..start].to_owned()));
        rest = &rest[start..];
        let (specifier, argument) = Specifier::read(&mut rest).filter(|(it, _)| it.is_valid()).ok_or_else(invalid)?;
        if specifier.width.max(specifier.precision.unwrap_or(0)) > MAX_WIDTH {
            return Err(not_supported(format!("a width or precision of more than {MAX_WIDTH}")));
        }
        pieces.push(match specifier.conversion {
            'a' | 'h' => return Err(not_supported(format!("{} in a format", specifier.text))),
            'n' => Piece::Text("\n".to_owned()),
            '%' => {
                let mut text = String::new();
                specifier.justify(&mut text, "%")?;
                Piece::Text(text)
            }
            _ => {
                latest = if specifier.has('<') { latest } else { argument.or_else(|| in_turn.next()) };
                Piece::Value(specifier, latest.ok_or_else(invalid)?)
            }
        });
    }
    pieces.push(Piece::Text(rest.to_owned()));
    Ok(pieces)
}

/// What the format takes from the locale.
pub fn conventions(format: &str) -> Result<Vec<Convention>> {
    let convention = |piece: &Piece| match piece {
        Piece::Text(_) => None,
        Piece::Value(specifier, _) => specifier.convention(),
    };
    Ok(parse(format)?.iter().filter_map(convention).collect())
}

impl Specifier {
    /// Also gives the argument that it names.
    fn read(rest: &mut &str) -> Option<(Self, Option<usize>)> {
        let start = *rest;
        *rest = &start[1..];
        let argument = match (digits(rest), rest.strip_prefix('$')) {
            (Some(number), Some(after)) => {
                *rest = after;
                Some(number.checked_sub(1)?)
            }
            _ => {
                *rest = &start[1..];
                None
            }
        };
        let flags;
        (flags, *rest) = rest.split_at(rest.find(|symbol| !"-#+ 0,(<".contains(symbol))?);
        let width = digits(rest).unwrap_or(0);
        let precision = if rest.starts_with('.') { Some(letter(rest).and_then(|_| digits(rest))?) } else { None };
        let written = letter(rest).filter(|written| "bBhHsScCdoxXeEfgGaAtTn%".contains(*written))?;
        let conversion = written.to_ascii_lowercase();
        let suffix = if conversion == 't' { letter(rest)? } else { ' ' };
        let (text, flags) =
            (super::super::slice::first(&start[..start.len() - rest.len()], 20).to_owned(), flags.to_owned());
        Some((Self { text, flags, width, precision, conversion, is_upper: written != conversion, suffix }, argument))
    }

    fn is_valid(&self) -> bool {
        let (flags, has_precision) = match self.conversion {
            'd' => ("-+ 0,(<", false),
            'o' | 'x' => ("-#0<", false),
            'e' => ("-#+ 0(<", true),
            'f' | 'a' => ("-#+ 0,(<", true),
            'g' => ("-+ 0,(<", true),
            'c' | 't' | '%' => ("-<", false),
            'n' => ("", false),
            _ => ("-<", true),
        };
        self.flags.chars().all(|flag| flags.contains(flag) && self.flags.matches(flag).count() == 1)
            && (has_precision || self.precision.is_none())
            && (self.width > 0 || !(self.has('-') || self.has('0')))
            && !(self.has('-') && self.has('0'))
            && !(self.has('+') && self.has(' '))
    }

    fn convention(&self) -> Option<Convention> {
        Some(match self.conversion {
            's' if self.is_upper => Convention::Capitals,
            'd' if !self.has(',') => Convention::Digits,
            'f' if self.precision == Some(0) && !self.has(',') && !self.has('#') => Convention::Digits,
            'd' | 'e' | 'f' | 'g' => Convention::Separators,
            't' if "BAa".contains(self.suffix) => Convention::CommonNames,
            't' if "bhprZc".contains(self.suffix) => Convention::All,
            't' => Convention::Digits,
            _ => return None,
        })
    }

    pub fn has(&self, flag: char) -> bool {
        self.flags.contains(flag)
    }

    pub fn justify(&self, out: &mut String, text: &str) -> Result<()> {
        let text = if self.is_upper { &text.to_uppercase() } else { text };
        // Java counts a character beyond the first plane as two.
        let length = text.encode_utf16().count();
        let filling = " ".repeat(self.width.saturating_sub(length));
        let (first, second) = if self.has('-') { (text, &*filling) } else { (&*filling, text) };
        append(out, first)?;
        append(out, second)
    }
}
