//! The syntax tree: plain data, with the place in the text of whatever an error can point at.
//!
//! Equality and hashing are structural: they ignore places, parentheses and the capitals of names. The parser bounds
//! the tree's depth, so it can be walked by recursion. Special syntax that means the same as a call is a [`Call`].

mod expr;
mod json;
mod json_table;
mod query;
mod statement;
mod write;

use std::fmt;
use std::hash::{Hash, Hasher};

pub use expr::*;
use itertools::Itertools;
pub use json::*;
pub use json_table::*;
pub use query::*;
pub use statement::*;
pub use write::*;

/// A range of bytes in the statement's text. All spans are equal, so that trees compare by structure.
#[derive(Clone, Copy, Debug, Default, Eq)]
pub struct Span {
    pub start: u32,
    pub end: u32,
}

impl Span {
    /// From the start of this one to the end of `last`.
    pub fn to(self, last: Span) -> Span {
        Span { start: self.start, end: last.end }
    }

    pub fn text(self, sql: &str) -> &str {
        sql.get(self.start as usize..self.end as usize).unwrap_or_default()
    }
}

impl PartialEq for Span {
    fn eq(&self, _: &Span) -> bool {
        true
    }
}

impl Hash for Span {
    fn hash<H: Hasher>(&self, _: &mut H) {}
}

/// An identifier. As in Trino, capitals do not tell names apart, even in quotes.
#[derive(Clone, Debug, Eq)]
pub struct Ident {
    /// In lower case: what to look up.
    pub name: String,
    /// As written, without its quotes: what a result's column is called.
    pub text: String,
    pub quoted: bool,
    pub span: Span,
}

impl Ident {
    pub fn new(text: impl Into<String>, span: Span) -> Ident {
        let text = text.into();
        Ident { name: text.to_lowercase(), text, quoted: false, span }
    }
}

impl PartialEq for Ident {
    fn eq(&self, other: &Ident) -> bool {
        self.name == other.name
    }
}

impl Hash for Ident {
    fn hash<H: Hasher>(&self, state: &mut H) {
        self.name.hash(state);
    }
}

impl fmt::Display for Ident {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&self.text)
    }
}

/// A name with dots, such as `catalog.schema.table`. It has at least one part.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Name(pub Vec<Ident>);

impl Name {
    pub fn last(&self) -> &Ident {
        &self.0[self.0.len() - 1]
    }

    pub fn span(&self) -> Span {
        self.0[0].span.to(self.last().span)
    }
}

impl fmt::Display for Name {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}", self.0.iter().format("."))
    }
}

/// A type, in the spelling that `Type::parse` reads: `array(decimal(5, 2))`, `row("a" bigint, varchar)`,
/// `timestamp(3) with time zone`. The parser has turned other spellings, such as `INT[]` and `ARRAY<INT>`, into it.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct TypeName {
    pub text: String,
    pub span: Span,
}
