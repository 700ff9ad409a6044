//! Planning errors that point at their place in the text and suggest a name.

use datafusion::common::{DataFusionError, ResolvedTableReference, SchemaError};
use datafusion::sql::sqlparser::dialect::GenericDialect;
use datafusion::sql::sqlparser::tokenizer::{Token, Tokenizer};
use holdfast_functions::{causes, classify};
use holdfast_protocol::{ErrorCode, QueryError};

use crate::{CATALOG, SCHEMA, session};

/// A query may quote megabytes of itself in an error, and errors are kept in the ledger.
const MAX_MESSAGE_CHARS: usize = 1_000;
const EXCERPT_CHARS: usize = 100;

/// Parts of DataFusion's messages, where it fails on a valid query because it gave two things one name.
const NAMESAKES: [&str; 2] =
    ["Schema contains duplicate unqualified field name", "Windows require unique expression names"];

/// Both count from 1, and columns count characters.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
struct Place {
    line: usize,
    column: usize,
}

pub fn diagnose(error: &DataFusionError, sql: &str) -> QueryError {
    let QueryError { mut code, mut message } = classify(error);
    let mut place = reported_place(error);
    match code {
        ErrorCode::SyntaxError => (message, place) = split_place(&message, sql),
        ErrorCode::ColumnNotFound => {
            if let Some((name, better)) = explain_column(error) {
                (message, place) = (better, place.or_else(|| find_word(sql, &name)));
            }
        }
        ErrorCode::FunctionNotFound => {
            let name = message.split('\'').nth(1).unwrap_or_default().to_owned();
            place = place.or_else(|| find_word(sql, &name));
            message = not_found("function", &name, function_names());
        }
        ErrorCode::InvalidQuery if NAMESAKES.iter().any(|sign| message.contains(sign)) => {
            message = format!("two columns have one name; compute one in a subquery ({message})");
        }
        // Planning reads nothing but the text, so it would fail in the same way again.
        ErrorCode::Internal => code = ErrorCode::InvalidQuery,
        _ => {}
    }
    QueryError::new(code, point(&message, sql, place))
}

pub fn table_not_found(sql: &str, name: &ResolvedTableReference, tables: &[String]) -> QueryError {
    let message = if tables.is_empty() {
        format!("table '{}' does not exist, nor any other; a table is a folder below --tables", name.table)
    } else if (&*name.catalog, &*name.schema) == (CATALOG, SCHEMA) {
        not_found("table", &name.table, tables.iter().map(String::as_str))
    } else {
        format!("table '{name}' does not exist; tables are in {CATALOG}.{SCHEMA}")
    };
    QueryError::new(ErrorCode::TableNotFound, point(&message, sql, find_word(sql, &name.table)))
}

fn not_found<'a>(kind: &str, name: &str, known: impl Iterator<Item = &'a str>) -> String {
    match closest(name, known) {
        Some(other) => format!("{kind} '{name}' does not exist; did you mean '{other}'?"),
        None => format!("{kind} '{name}' does not exist"),
    }
}

fn closest<'a>(name: &str, known: impl Iterator<Item = &'a str>) -> Option<&'a str> {
    let name: String = name.to_lowercase().chars().take(EXCERPT_CHARS).collect();
    let tolerance = name.chars().count().div_ceil(3);
    let ranked = known.map(|other| (strsim::osa_distance(&name, &other.to_lowercase()), other));
    ranked.filter(|(distance, _)| *distance <= tolerance).min().map(|(_, other)| other)
}

fn function_names() -> impl Iterator<Item = &'static str> {
    let session = session();
    let names = session.scalar_functions().keys().chain(session.aggregate_functions().keys());
    names.chain(session.window_functions().keys()).map(String::as_str)
}

/// The missing column's name, and a message that does not list every column in scope.
fn explain_column(error: &DataFusionError) -> Option<(String, String)> {
    let (missing, known) = causes(error).find_map(|cause| match cause.downcast_ref()? {
        SchemaError::FieldNotFound { field, valid_fields } => Some((field, valid_fields)),
        _ => None,
    })?;
    let suggestion = closest(&missing.name, known.iter().map(|column| column.name.as_str()));
    let suggestion = known.iter().find(|column| Some(column.name.as_str()) == suggestion).map(|column| {
        // The same name can only be missing under another qualifier.
        if column.name == missing.name { column.flat_name() } else { column.name.clone() }
    });
    let advice = suggestion.map(|name| format!("; did you mean '{name}'?")).unwrap_or_default();
    Some((missing.name.clone(), format!("column '{}' does not exist{advice}", missing.flat_name())))
}

fn reported_place(error: &DataFusionError) -> Option<Place> {
    let span = causes(error).find_map(|cause| match cause.downcast_ref()? {
        DataFusionError::Diagnostic(diagnostic, _) => diagnostic.span,
        _ => None,
    })?;
    Some(Place { line: span.start.line as usize, column: span.start.column as usize })
}

/// The parser ends its messages with the place, unless the place is the end of the text.
fn split_place(message: &str, sql: &str) -> (String, Option<Place>) {
    let parsed = message.rsplit_once(" at Line: ").and_then(|(words, place)| {
        let (line, column) = place.split_once(", Column: ")?;
        Some((words.to_owned(), Some(Place { line: line.parse().ok()?, column: column.parse().ok()? })))
    });
    parsed.unwrap_or_else(|| {
        let last_line = sql.trim_end().lines().enumerate().last().filter(|_| message.ends_with("EOF"));
        (message.to_owned(), last_line.map(|(index, text)| Place { line: index + 1, column: text.chars().count() + 1 }))
    })
}

fn find_word(sql: &str, word: &str) -> Option<Place> {
    let tokens = Tokenizer::new(&GenericDialect, sql).tokenize_with_location().ok()?;
    let is_word = |token: &Token| matches!(token, Token::Word(found) if found.value.eq_ignore_ascii_case(word));
    let start = tokens.iter().find(|token| is_word(&token.token))?.span.start;
    Some(Place { line: start.line as usize, column: start.column as usize })
}

/// Adds the place, the line around it, and a caret.
fn point(message: &str, sql: &str, place: Option<Place>) -> String {
    let mut message: String = message.chars().take(MAX_MESSAGE_CHARS).collect();
    if let Some(Place { line, column }) = place
        && let Some(text) = line.checked_sub(1).and_then(|index| sql.lines().nth(index))
    {
        let offset = column.saturating_sub(1);
        let skipped = offset.saturating_sub(EXCERPT_CHARS / 2);
        let excerpt = text.chars().skip(skipped).take(EXCERPT_CHARS).collect::<String>().replace('\t', " ");
        message = format!("line {line}:{column}: {message}\n  {excerpt}\n  {}^", " ".repeat(offset - skipped));
    }
    message
}
