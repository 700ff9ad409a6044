//! Recursive descent over the tokens. This file has the cursor; each of the others, a part of the grammar.
//!
//! Where a word may be a keyword or a name, a few tokens of lookahead decide. Where a bracket may open a query, a
//! join, a row or a lambda's parameters, what follows its partner decides, and partners are found beforehand.

mod alter;
mod call;
mod expr;
mod inline_function;
mod join_words;
mod json;
mod json_table;
mod literal;
mod pipe;
mod portable_casts;
mod primary;
mod procedure;
mod query;
mod relation;
mod row_changes;
mod select;
mod statement;
mod statistics;
mod transaction;
mod types;
mod upkeep;
mod write;

pub use portable_casts::with_portable_casts;

use super::ast::{Expr, Ident, Name, Span, Statement};
use super::lexer::{Kind, Token, tokenize};
use super::limits::{MAX_NESTING, too_nested};
use super::{Result, SqlError};

/// Words that are a name only in quotes, after `AS` or after a dot. Trino reserves these and a few more.
#[rustfmt::skip]
const RESERVED: [&str; 49] = [
    "and", "as", "between", "by", "case", "create", "cross", "delete", "describe", "distinct", "drop", "else", "end",
    "escape", "except", "false", "for", "from", "full", "group", "having", "in", "inner", "insert", "intersect", "into",
    "is", "join", "left", "like", "natural", "not", "null", "on", "or", "order", "outer", "recursive", "right", "select",
    "table", "then", "true", "union", "using", "values", "when", "where", "with",
];

/// A slip of the finger in one of these is often read as an alias, and noticed only at the next token.
const OFTEN_MISSPELT: [&str; 12] =
    ["select", "from", "where", "group", "order", "having", "limit", "join", "union", "distinct", "between", "explain"];

/// One statement, perhaps with a semicolon after it.
pub fn parse(sql: &str) -> Result<Statement> {
    let lowercase = sql.to_ascii_lowercase();
    only_statement(Parser::new(sql, &lowercase)?)
}

/// Likewise, the text of a view.
pub fn parse_stored(sql: &str) -> Result<Statement> {
    let lowercase = sql.to_ascii_lowercase();
    only_statement(Parser { is_stored: true, ..Parser::new(sql, &lowercase)? })
}

fn only_statement(mut parser: Parser) -> Result<Statement> {
    if parser.kind(0) == Kind::End {
        return Err(SqlError { span: None, ..SqlError::syntax(parser.span(), "the query is empty") });
    }
    let statement = parser.statement()?;
    let mut ended = false;
    while parser.eat(";") {
        ended = true;
    }
    match parser.kind(0) {
        Kind::End => Ok(statement),
        _ if ended => Err(parser.error("a query is one statement; send each by itself")),
        _ => Err(parser.expected("the end of the statement")),
    }
}

/// One expression and nothing else, as an access rule has it.
pub fn parse_expression(sql: &str) -> Result<Expr> {
    let lowercase = sql.to_ascii_lowercase();
    let mut parser = Parser { is_stored: true, ..Parser::new(sql, &lowercase)? };
    let expression = parser.root_expr()?;
    match (parser.kind(0), parser.join_words.first()) {
        _ if parser.parameters > 0 => Err(SqlError::syntax(expression.span, "nothing gives a value for ?")),
        (Kind::End, None) => Ok(expression),
        (Kind::End, Some(word)) => Err(SqlError::syntax(*word, "write LEFT or AS before SEMI or ANTI")),
        _ => Err(parser.expected("the end of the expression")),
    }
}

/// Whether it can be written without quotes.
pub fn is_plain_name(name: &str) -> bool {
    name.starts_with(|c: char| c.is_ascii_lowercase() || c == '_')
        && name.chars().all(|c| c.is_ascii_lowercase() || c.is_ascii_digit() || c == '_')
        && RESERVED.binary_search(&name).is_err()
}

/// For each `(`, the position of its `)`, or of the end if it has none.
fn pair_brackets(sql: &str, tokens: &[Token]) -> Result<Vec<u32>> {
    let mut partners = vec![tokens.len() as u32 - 1; tokens.len()];
    let mut open = Vec::new();
    for (position, token) in tokens.iter().enumerate() {
        match token.span.text(sql) {
            "(" if open.len() == MAX_NESTING => return Err(too_nested()),
            "(" => open.push(position),
            ")" => open.pop().into_iter().for_each(|opening| partners[opening] = position as u32),
            _ => {}
        }
    }
    Ok(partners)
}

#[derive(Default)]
struct Parser<'a> {
    sql: &'a str,
    lowercase: &'a str,
    tokens: Vec<Token>,
    partners: Vec<u32>,
    at: usize,
    nesting: usize,
    /// Without that word, `asof` before `JOIN` can only be an alias.
    has_match_condition: bool,
    /// Whether `SEMI` and `ANTI` begin a join where an alias can stand, and those that were taken for an alias.
    reads_join_words: bool,
    join_words: Vec<Span>,
    /// Whether something was read that Trino cannot parse.
    has_extended_syntax: bool,
    has_doubtful_syntax: bool,
    /// Whether the text is a view's or an access rule's. Those keep the forms that are refused in a new statement.
    is_stored: bool,
    /// How many `?`s have been read.
    parameters: usize,
}

impl<'a> Parser<'a> {
    fn new(sql: &'a str, lowercase: &'a str) -> Result<Self> {
        let tokens = tokenize(sql)?;
        let partners = pair_brackets(sql, &tokens)?;
        let has_match_condition = tokens.iter().any(|token| token.span.text(lowercase) == "match_condition");
        Ok(Self { sql, lowercase, tokens, partners, has_match_condition, ..Self::default() })
    }

    fn token(&self, ahead: usize) -> Token {
        self.tokens[(self.at + ahead).min(self.tokens.len() - 1)]
    }

    fn kind(&self, ahead: usize) -> Kind {
        self.token(ahead).kind
    }

    /// A word in lower case, or a symbol. Empty for any other token.
    fn key(&self, ahead: usize) -> &'a str {
        match self.token(ahead) {
            Token { kind: Kind::Word | Kind::Symbol, span } => span.text(self.lowercase),
            _ => "",
        }
    }

    /// How far ahead the token is that follows the partner of a `(`.
    fn past_bracket(&self, ahead: usize) -> usize {
        self.partners[self.at + ahead] as usize + 1 - self.at
    }

    fn span(&self) -> Span {
        self.token(0).span
    }

    /// From `start` to the last token that was read.
    fn since(&self, start: Span) -> Span {
        start.to(self.tokens[self.at.saturating_sub(1)].span)
    }

    fn advance(&mut self) -> Token {
        let token = self.token(0);
        self.at += usize::from(token.kind != Kind::End);
        token
    }

    /// Whether the next tokens are these, which spaces separate.
    fn at(&self, keys: &str) -> bool {
        keys.split(' ').enumerate().all(|(ahead, key)| self.key(ahead) == key)
    }

    fn eat(&mut self, keys: &str) -> bool {
        let found = self.at(keys);
        if found {
            self.at += keys.split(' ').count();
            self.has_extended_syntax |= join_words::EXTENDED_KEYS.contains(&keys);
        }
        found
    }

    fn expect(&mut self, keys: &str) -> Result<()> {
        keys.split(' ').try_for_each(|key| match self.eat(key) {
            true => Ok(()),
            false if key.starts_with(char::is_alphabetic) => Err(self.expected(&key.to_ascii_uppercase())),
            false => Err(self.expected(&format!("'{key}'"))),
        })
    }

    /// The value that goes with the first of the choices that the text has.
    fn choose<T: Clone>(&mut self, choices: &[(&str, T)]) -> Option<T> {
        choices.iter().find(|(keys, _)| self.eat(keys)).map(|(_, value)| value.clone())
    }

    /// What follows these keys, if the text has them.
    fn after<T>(&mut self, keys: &str, item: impl FnOnce(&mut Self) -> Result<T>) -> Result<Option<T>> {
        self.eat(keys).then(|| item(self)).transpose()
    }

    /// One or more items, with commas between them.
    fn list<T>(&mut self, mut item: impl FnMut(&mut Self) -> Result<T>) -> Result<Vec<T>> {
        let mut items = vec![item(self)?];
        while self.eat(",") {
            items.push(item(self)?);
        }
        Ok(items)
    }

    /// Any number of items, and the bracket that closes them.
    fn list_until<T>(&mut self, close: &str, item: impl FnMut(&mut Self) -> Result<T>) -> Result<Vec<T>> {
        let items = if self.at(close) { Vec::new() } else { self.list(item)? };
        if self.eat(close) { Ok(items) } else { Err(self.expected(&format!("',' or '{close}'"))) }
    }

    fn bracketed<T>(&mut self, inner: impl FnOnce(&mut Self) -> Result<T>) -> Result<T> {
        self.expect("(")?;
        let value = inner(self)?;
        self.expect(")")?;
        Ok(value)
    }

    /// Every cycle of the grammar passes through this, or through a `(`, whose depth is already bounded.
    fn nested<T>(&mut self, inner: impl FnOnce(&mut Self) -> Result<T>) -> Result<T> {
        if self.nesting > MAX_NESTING {
            return Err(too_nested());
        }
        self.nesting += 1;
        let value = inner(self);
        self.nesting -= 1;
        value
    }

    fn is_ident(&self, ahead: usize) -> bool {
        match self.kind(ahead) {
            Kind::Word => RESERVED.binary_search(&self.key(ahead)).is_err(),
            kind => kind == Kind::QuotedName,
        }
    }

    fn ident(&mut self) -> Result<Ident> {
        if self.kind(0) == Kind::Word && !self.is_ident(0) {
            return Err(self.expected_instead_of_keyword("a name"));
        }
        self.label()
    }

    /// A name in a place where no keyword could be meant.
    fn label(&mut self) -> Result<Ident> {
        let text = self.span().text(self.sql);
        self.has_doubtful_syntax |= !self.is_ident(0) || text.starts_with('`');
        match self.kind(0) {
            Kind::Word => Ok(Ident::new(text, self.advance().span)),
            Kind::QuotedName if text.len() == 2 => Err(self.error("a name cannot be empty")),
            Kind::QuotedName => Ok(Ident { quoted: true, ..Ident::new(unquote(text), self.advance().span) }),
            _ => Err(self.expected("a name")),
        }
    }

    /// It stops before `.*`.
    fn name(&mut self) -> Result<Name> {
        let mut parts = vec![self.ident()?];
        while self.key(1) != "*" && self.eat(".") {
            if parts.len() > MAX_NESTING {
                return Err(too_nested());
            }
            parts.push(self.label()?);
        }
        Ok(Name(parts))
    }

    fn idents(&mut self) -> Result<Vec<Ident>> {
        self.bracketed(|p| p.list(Self::label))
    }

    fn error(&self, message: impl Into<String>) -> SqlError {
        SqlError::syntax(self.span(), message)
    }

    fn expected(&self, what: &str) -> SqlError {
        const QUOTED_CHARS: usize = 40;
        let text: String = self.span().text(self.sql).chars().take(QUOTED_CHARS).collect();
        let found = match self.kind(0) {
            Kind::End => "the end of the text".to_owned(),
            Kind::String | Kind::QuotedName => text,
            _ => format!("'{text}'"),
        };
        self.error(format!("expected {what}, but found {found}{}", self.misspelling().unwrap_or_default()))
    }

    fn expected_instead_of_keyword(&self, what: &str) -> SqlError {
        let word = self.span().text(self.sql);
        self.error(format!("expected {what}, but found the keyword {word}; if it is a name, write \"{word}\""))
    }

    fn misspelling(&self) -> Option<String> {
        let recent = self.tokens[self.at.saturating_sub(1)..=self.at].iter().filter(|token| token.kind == Kind::Word);
        recent.map(|token| token.span).find_map(|span| {
            let word = span.text(self.lowercase);
            let is_near = |keyword: &&str| (3..10).contains(&word.len()) && strsim::osa_distance(word, keyword) == 1;
            let keyword = OFTEN_MISSPELT.into_iter().find(is_near)?.to_ascii_uppercase();
            Some(format!("; did you mean {keyword} instead of {}?", span.text(self.sql)))
        })
    }

    /// Fails if the text goes on with one of these, which come with what to call them.
    fn refuse(&self, clauses: &[(&str, &str)]) -> Result<()> {
        match clauses.iter().find(|(keys, _)| self.at(keys)) {
            Some((_, what)) => Err(SqlError::not_supported(self.span(), what)),
            None => Ok(()),
        }
    }
}

/// Takes the quotes off both ends, and makes each doubled one single.
fn unquote(text: &str) -> String {
    let quote = &text[..1];
    text[1..text.len() - 1].replace(&quote.repeat(2), quote)
}
