//! `SEMI` and `ANTI` before `JOIN`, where an alias can stand. Trino takes them for one, and the extension for a kind of
//! join. Only the binder can tell which is meant, so a query with such words is parsed both ways.

use super::Parser;
use crate::syntax::Result;
use crate::syntax::ast::{JoinWords, Query};

/// The keys, as the parser eats them, that only an extension has.
#[rustfmt::skip]
pub(super) const EXTENDED_KEYS: &[&str] = &[
    "qualify", "distinct on", "replace", "materialized", "not materialized", "by name", "natural", "asof join",
    "semi join", "left semi join", "right semi join", "anti join", "left anti join", "right anti join", "exclude no others",
    "exclude current row", "exclude group", "exclude ties", "unknown", "unsigned", "[ ]", "> >", "character varying",
];
#[rustfmt::skip]
const EXTENDED_SYMBOLS: &[&str] = &[
    "::", "|>", "==", "<=>", "~", "!~", "~*", "!~*", "~~", "!~~", "~~*", "!~~*", "@>", "<@", "<<", "&", "|", "^", "{",
];

impl Parser<'_> {
    /// A query that is within no other.
    pub(super) fn query_in_both_readings(
        &mut self,
        mut parse: impl FnMut(&mut Self) -> Result<Box<Query>>,
    ) -> Result<Box<Query>> {
        let start = (self.at, self.parameters);
        (self.has_extended_syntax, self.has_doubtful_syntax) = (false, false);
        let mut query = parse(self)?;
        let words = std::mem::take(&mut self.join_words);
        if let Some(&first) = words.first() {
            let end = (self.at, self.parameters);
            let mut texts = self.tokens[start.0..end.0].iter().map(|token| token.span.text(self.sql));
            let has_extended_syntax = self.has_extended_syntax || texts.any(|text| EXTENDED_SYMBOLS.contains(&text));
            let has_doubtful_syntax = self.has_doubtful_syntax;
            (self.at, self.parameters) = start;
            self.reads_join_words = true;
            let as_joins = parse(self).ok().filter(|_| self.at == end.0);
            self.reads_join_words = false;
            (self.at, self.parameters) = end;
            let offsets = words.iter().map(|word| (word.start - self.tokens[start.0].span.start) as usize).collect();
            query.join_words = as_joins.map(|as_joins| {
                Box::new(JoinWords { offsets, first, as_joins: *as_joins, has_extended_syntax, has_doubtful_syntax })
            });
        }
        Ok(query)
    }

    /// Whether such a word is next, and begins a join.
    pub(super) fn at_join_word(&mut self) -> bool {
        let is_next = self.at("semi join") || self.at("anti join");
        if is_next && !self.reads_join_words {
            self.join_words.push(self.span());
        }
        is_next && self.reads_join_words
    }
}
