//! Text to tokens. Keywords are not told from names here, since most words may be either.

use super::ast::Span;
use super::limits::{MAX_NUMBER_CHARS, MAX_TOKENS};
use super::{Result, SqlError};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Kind {
    Word,
    QuotedName,
    String,
    /// `U&'...'`
    UnicodeString,
    /// `X'...'`
    Binary,
    Integer,
    Decimal,
    Double,
    Symbol,
    End,
}

#[derive(Clone, Copy, Debug)]
pub struct Token {
    pub kind: Kind,
    pub span: Span,
}

/// Longest first. There is no `>>`, which would swallow the end of `ARRAY<ARRAY<INT>>`.
#[rustfmt::skip]
const LONG_SYMBOLS: [&str; 21] = [
    "!~~*", "!~~", "~~*", "<=>", "!~*", "<>", "!=", "<=", ">=", "==", "||", "->", "=>", "::", "<<", "!~", "~*", "~~", "@>",
    "<@", "|>",
];

/// The last token is always `Kind::End`.
pub fn tokenize(sql: &str) -> Result<Vec<Token>> {
    let mut lexer = Lexer { sql, start: 0, at: 0 };
    let mut tokens: Vec<Token> = Vec::new();
    while lexer.skip_blanks()? {
        if tokens.len() == MAX_TOKENS {
            let what = format!("more than {MAX_TOKENS} tokens; put long lists of values in a table");
            return Err(SqlError::too_complex(what));
        }
        let kind = lexer.token()?;
        tokens.push(Token { kind, span: lexer.span() });
    }
    let end = tokens.last().map_or(0, |last| last.span.end);
    tokens.push(Token { kind: Kind::End, span: Span { start: end, end } });
    Ok(tokens)
}

/// The first token's text, without reading the rest.
pub fn first_token(sql: &str) -> &str {
    first_tokens::<1>(sql)[0]
}

/// Like [`first_token`]. One that is missing or wrong is empty.
pub fn first_tokens<const N: usize>(sql: &str) -> [&str; N] {
    let mut lexer = Lexer { sql, start: 0, at: 0 };
    [(); N].map(|()| match lexer.skip_blanks() {
        Ok(true) if lexer.token().is_ok() => lexer.span().text(sql),
        _ => "",
    })
}

struct Lexer<'a> {
    sql: &'a str,
    /// Of the current token.
    start: usize,
    at: usize,
}

fn continues_word(c: char) -> bool {
    c.is_alphanumeric() || c == '_'
}

impl<'a> Lexer<'a> {
    fn rest(&self) -> &'a str {
        &self.sql[self.at..]
    }

    fn span(&self) -> Span {
        Span { start: self.start as u32, end: self.at as u32 }
    }

    fn skip_while(&mut self, wanted: impl Fn(char) -> bool) {
        self.at = self.sql.len() - self.rest().trim_start_matches(wanted).len();
    }

    /// Whether a token follows.
    fn skip_blanks(&mut self) -> Result<bool> {
        loop {
            self.skip_while(|c| c.is_whitespace() || c == '\u{feff}');
            self.start = self.at;
            if self.rest().starts_with("--") {
                self.skip_while(|c| c != '\n' && c != '\r');
            } else if let Some(comment) = self.rest().strip_prefix("/*") {
                let length = comment.find("*/").ok_or_else(|| self.error("this comment has no closing */"))?;
                self.at += length + "/**/".len();
            } else {
                return Ok(!self.rest().is_empty());
            }
        }
    }

    fn token(&mut self) -> Result<Kind> {
        match self.rest().as_bytes() {
            [b'\'', ..] => self.quoted(0, '\'', Kind::String),
            [b'"', ..] => self.quoted(0, '"', Kind::QuotedName),
            [b'`', ..] => self.quoted(0, '`', Kind::QuotedName),
            [b'x' | b'X', b'\'', ..] => self.quoted(1, '\'', Kind::Binary),
            [b'u' | b'U', b'&', b'\'', ..] => self.quoted(2, '\'', Kind::UnicodeString),
            [b'0'..=b'9', ..] | [b'.', b'0'..=b'9', ..] => self.number(),
            _ if self.rest().starts_with(continues_word) => {
                self.skip_while(continues_word);
                Ok(Kind::Word)
            }
            // The parser refuses a character that means nothing, with what it expected there.
            _ => {
                let long = LONG_SYMBOLS.iter().find(|symbol| self.rest().starts_with(**symbol));
                self.at += long.map_or_else(|| self.rest().ceil_char_boundary(1), |symbol| symbol.len());
                Ok(Kind::Symbol)
            }
        }
    }

    fn quoted(&mut self, prefix: usize, quote: char, kind: Kind) -> Result<Kind> {
        self.at += prefix;
        while self.rest().starts_with(quote) {
            let length = self.rest()[1..].find(quote);
            self.at += length.ok_or_else(|| self.error(format!("this {quote} is never closed")))? + 2;
        }
        Ok(kind)
    }

    fn number(&mut self) -> Result<Kind> {
        let mut kind = Kind::Integer;
        if let [b'0', b'x' | b'X' | b'o' | b'O' | b'b' | b'B', ..] = self.rest().as_bytes() {
            self.skip_while(continues_word);
        } else {
            self.digits();
            if self.rest().starts_with('.') {
                self.at += 1;
                self.digits();
                kind = Kind::Decimal;
            }
            if let [b'e' | b'E', b'0'..=b'9', ..] | [b'e' | b'E', b'+' | b'-', b'0'..=b'9', ..] = self.rest().as_bytes()
            {
                self.at += 2;
                self.skip_while(|c| c.is_ascii_digit());
                kind = Kind::Double;
            }
        }
        if kind == Kind::Integer && self.rest().starts_with(continues_word) {
            return Err(self.error("a name cannot start with a digit, unless it is in double quotes"));
        }
        if self.at - self.start > MAX_NUMBER_CHARS {
            return Err(SqlError::too_complex(format!("a number of more than {MAX_NUMBER_CHARS} digits")));
        }
        Ok(kind)
    }

    /// An underscore may stand between two digits.
    fn digits(&mut self) {
        let first = self.at;
        loop {
            match self.rest().as_bytes() {
                [b'0'..=b'9', ..] => self.at += 1,
                [b'_', b'0'..=b'9', ..] if self.at > first => self.at += 1,
                _ => return,
            }
        }
    }

    fn error(&self, message: impl Into<String>) -> SqlError {
        SqlError::syntax(self.span(), message)
    }
}
