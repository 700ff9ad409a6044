//! Respells the casts in a view's text, so that Trino can parse them: `n::text` becomes `CAST(n AS varchar)`.
//!
//! The syntax tree stays the same, so the view means what it did. The rest of the text, comments included, is kept.

use itertools::Itertools;

use super::Parser;
use crate::syntax::ast::{Expr, ExprKind, Span, TypeName};
use crate::syntax::walk::nodes;
use crate::syntax::{Node, Result};

pub fn with_portable_casts(sql: &str) -> Result<String> {
    let lowercase = sql.to_ascii_lowercase();
    let mut parser = Parser::new(sql, &lowercase)?;
    let query = parser.root_query()?;
    let casts = nodes(&query).into_iter().filter_map(|node| match node {
        Node::Expr(Expr { kind: ExprKind::Cast { value, to, .. }, .. }) => Some((value.span, to)),
        _ => None,
    });
    let mut edits = Vec::new();
    for (operand, to) in casts.unique_by(|(_, to)| to.span.start) {
        edits.extend(parser.respell(operand, to)?);
    }
    let (mut text, mut copied) = (String::new(), 0);
    for (span, replacement) in edits.into_iter().sorted_by_key(|(span, _)| (span.start, span.end)) {
        text += &sql[copied..span.start as usize];
        // As in `SELECT(a)::text`.
        if replacement.starts_with(char::is_alphabetic) && text.ends_with(|c: char| c.is_alphanumeric() || c == '_') {
            text.push(' ');
        }
        text += replacement;
        copied = span.end as usize;
    }
    text += &sql[copied..];
    // The new brackets count towards the limit on nesting.
    super::parse(&text).map(|_| text)
}

impl Parser<'_> {
    /// The parts of the text to replace for one cast. An empty part is a place to insert at.
    fn respell<'t>(&mut self, operand: Span, to: &'t TypeName) -> Result<Vec<(Span, &'t str)>> {
        let at = |offset| Span { start: offset, end: offset };
        self.at = self.tokens.partition_point(|token| token.span.start < to.span.start);
        let before = self.tokens[self.at - 1].span;
        self.has_extended_syntax = false;
        self.type_name()?;
        let mut edits = Vec::from_iter(self.has_extended_syntax.then_some((to.span, to.text.as_str())));
        if before.text(self.sql) == "::" {
            edits.extend([(at(operand.start), "CAST("), (before, " AS "), (at(to.span.end), ")")]);
        }
        Ok(edits)
    }
}

#[cfg(test)]
#[test]
fn only_the_casts_that_trino_lacks_are_respelled() {
    for (written, stored) in [
        ("SELECT a::int8::text x, 'é::b' -- c::d", "SELECT CAST(CAST(a AS bigint) AS varchar) x, 'é::b' -- c::d"),
        ("SELECT(a + 1)::INT, -(b::date)", "SELECT CAST((a + 1) AS INT), -(CAST(b AS date))"),
        ("SELECT a[1::int]::float8[]b", "SELECT CAST(a[CAST(1 AS int)] AS array(double))b"),
        ("SELECT TRY_CAST(a AS timestamptz(3))", "SELECT TRY_CAST(a AS timestamp(3) with time zone)"),
        ("WITH t AS (SELECT a::integer unsigned) TABLE t", "WITH t AS (SELECT CAST(a AS bigint)) TABLE t"),
        ("SELECT CAST(a AS ROW(b INT)), text FROM t", "SELECT CAST(a AS ROW(b INT)), text FROM t"),
    ] {
        assert_eq!(with_portable_casts(written).unwrap(), stored);
    }
}
