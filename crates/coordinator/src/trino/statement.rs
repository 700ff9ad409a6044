//! The statements that Trino's clients send about their session, told apart from queries.
//!
//! The client holds the session and sends it with each request, so a coordinator keeps nothing. Parameters are bound
//! by putting their text in the place of each `?`, found by the tokenizer that the SQL parser itself uses.

use std::ops::Range;

use datafusion::sql::sqlparser::dialect::GenericDialect;
use datafusion::sql::sqlparser::tokenizer::{Location, Token, Tokenizer};
use holdfast_protocol::{ErrorCode, QueryError};

#[derive(Debug, PartialEq, Eq)]
pub enum Statement {
    Query(String),
    Prepare {
        name: String,
        sql: String,
    },
    Deallocate {
        name: String,
    },
    DescribeInput {
        parameters: usize,
    },
    /// With NULL for each parameter.
    DescribeOutput(String),
    SetSession {
        name: String,
        value: String,
    },
    ResetSession {
        name: String,
    },
    Use {
        names: Vec<String>,
    },
}

/// `prepared` gives the SQL that the session has prepared under a name.
pub fn parse(text: &str, prepared: impl Fn(&str) -> Option<String>) -> Result<Statement, QueryError> {
    // What cannot be read here goes to the SQL parser, which says what is wrong with it and where.
    let Ok(tokens) = lex(text) else { return Ok(Statement::Query(text.into())) };
    let words: Vec<_> = tokens.iter().take(2).map(Lexeme::keyword).collect();
    let words: Vec<_> = words.iter().map(String::as_str).collect();
    let lookup = |token: &Lexeme| {
        let name = token.name()?;
        prepared(&name).ok_or_else(|| invalid(format!("there is no prepared statement named {name}")))
    };
    Ok(match (words.as_slice(), tokens.as_slice()) {
        (["prepare", _], [_, name, from, first, ..]) if from.keyword() == "from" => {
            Statement::Prepare { name: name.name()?, sql: text[first.bytes.start..].into() }
        }
        (["deallocate", "prepare"], [_, _, name]) => Statement::Deallocate { name: name.name()? },
        (["execute", "immediate"], [_, _, Lexeme { token: Token::SingleQuotedString(sql), .. }, using @ ..]) => {
            Statement::Query(bind(sql, &parameters(text, using)?)?)
        }
        (["execute", _], [_, name, using @ ..]) => Statement::Query(bind(&lookup(name)?, &parameters(text, using)?)?),
        (["describe", "input"], [_, _, name]) => Statement::DescribeInput { parameters: marks(&lookup(name)?)?.len() },
        (["describe", "output"], [_, _, name]) => {
            let sql = lookup(name)?;
            Statement::DescribeOutput(bind(&sql, &vec!["NULL".into(); marks(&sql)?.len()])?)
        }
        (["set", "session"], [_, _, name, Lexeme { token: Token::Eq, .. }, value]) => match &value.token {
            Token::SingleQuotedString(value) | Token::Number(value, _) => {
                Statement::SetSession { name: name.name()?, value: value.clone() }
            }
            _ => return Err(syntax("the value of a session property is a number or a quoted string")),
        },
        (["reset", "session"], [_, _, name]) => Statement::ResetSession { name: name.name()? },
        (["use", _], [_, schema]) => Statement::Use { names: vec![schema.name()?] },
        (["use", _], [_, catalog, Lexeme { token: Token::Period, .. }, schema]) => {
            Statement::Use { names: vec![catalog.name()?, schema.name()?] }
        }
        (["start", "transaction"] | ["commit" | "rollback", ..], _) => {
            let message = "there are no transactions, as each query has a snapshot of its own; turn auto-commit on";
            return Err(QueryError::new(ErrorCode::NotSupported, message));
        }
        _ => Statement::Query(text.into()),
    })
}

struct Lexeme {
    token: Token,
    bytes: Range<usize>,
}

impl Lexeme {
    /// Empty unless it is a word without quotes.
    fn keyword(&self) -> String {
        match &self.token {
            Token::Word(word) if word.quote_style.is_none() => word.value.to_lowercase(),
            _ => String::new(),
        }
    }

    fn name(&self) -> Result<String, QueryError> {
        match &self.token {
            Token::Word(word) => Ok(word.value.clone()),
            _ => Err(syntax("expected a name")),
        }
    }
}

/// The tokens that matter: no space, no comments and no closing semicolon.
fn lex(text: &str) -> Result<Vec<Lexeme>, QueryError> {
    let tokens = Tokenizer::new(&GenericDialect, text).tokenize_with_location();
    let tokens = tokens.map_err(|error| syntax(error.to_string()))?;
    let (mut rest, mut at) = (text.chars(), Location::new(1, 1));
    let mut offset = |location: Location| {
        while at < location
            && let Some(next) = rest.next()
        {
            at = if next == '\n' { Location::new(at.line + 1, 1) } else { Location::new(at.line, at.column + 1) };
        }
        text.len() - rest.as_str().len()
    };
    let tokens = tokens.into_iter().filter(|token| !matches!(token.token, Token::Whitespace(_)));
    let mut lexemes: Vec<_> = tokens
        .map(|token| Lexeme { bytes: offset(token.span.start)..offset(token.span.end), token: token.token })
        .collect();
    lexemes.pop_if(|last| last.token == Token::SemiColon);
    Ok(lexemes)
}

/// The expressions after `USING`. Each that is more than one token is bracketed, so that it stays one value.
fn parameters(text: &str, using: &[Lexeme]) -> Result<Vec<String>, QueryError> {
    let list = match using {
        [] => return Ok(Vec::new()),
        [keyword, list @ ..] if keyword.keyword() == "using" => list,
        _ => return Err(syntax("expected USING and the parameters")),
    };
    let mut depth = 0_i64;
    let is_separator = |lexeme: &Lexeme| {
        match lexeme.token {
            Token::LParen | Token::LBracket => depth += 1,
            Token::RParen | Token::RBracket => depth -= 1,
            _ => {}
        }
        depth < 0 || (depth == 0 && lexeme.token == Token::Comma)
    };
    let spell = |parameter: &[Lexeme]| match parameter {
        [only] => Ok(text[only.bytes.clone()].to_owned()),
        [first, .., last] => Ok(format!("({})", &text[first.bytes.start..last.bytes.end])),
        [] => Err(syntax("a parameter is missing, or its brackets do not match")),
    };
    list.split(is_separator).map(spell).collect()
}

fn marks(sql: &str) -> Result<Vec<Range<usize>>, QueryError> {
    let is_mark = |lexeme: &Lexeme| &sql[lexeme.bytes.clone()] == "?";
    Ok(lex(sql)?.into_iter().filter(is_mark).map(|lexeme| lexeme.bytes).collect())
}

fn bind(sql: &str, parameters: &[String]) -> Result<String, QueryError> {
    let marks = marks(sql)?;
    if marks.len() != parameters.len() {
        return Err(invalid(format!("the statement takes {} parameters, not {}", marks.len(), parameters.len())));
    }
    let (mut bound, mut copied) = (String::new(), 0);
    for (mark, parameter) in marks.iter().zip(parameters) {
        // The spaces keep a value from merging with what is beside it.
        bound.extend([&sql[copied..mark.start], " ", parameter, " "]);
        copied = mark.end;
    }
    Ok(bound + &sql[copied..])
}

fn syntax(message: impl Into<String>) -> QueryError {
    QueryError::new(ErrorCode::SyntaxError, message)
}

fn invalid(message: String) -> QueryError {
    QueryError::new(ErrorCode::InvalidQuery, message)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn query(text: &str) -> Result<String, ErrorCode> {
        match parse(text, |name| (name == "s1").then(|| "SELECT 'é?', -- ?\n 1-?".into())) {
            Ok(Statement::Query(sql)) => Ok(sql),
            Ok(other) => panic!("{other:?} is no query"),
            Err(error) => Err(error.code),
        }
    }

    #[test]
    fn only_a_bare_question_mark_is_a_parameter() {
        assert_eq!(query("EXECUTE s1 USING -1;").unwrap(), "SELECT 'é?', -- ?\n 1- (-1) ");
    }

    #[test]
    fn a_string_parameter_stays_a_string() {
        let text = r"execute immediate 'SELECT ''a'', ?, ?' using '\'' OR ?, --', ARRAY[1, f(2, 3)]";
        assert_eq!(query(text).unwrap(), r"SELECT 'a',  '\'' OR ?, --' ,  (ARRAY[1, f(2, 3)]) ");
    }

    #[test]
    fn parameters_must_match_in_number_and_in_brackets() {
        assert_eq!(query("EXECUTE s1"), Err(ErrorCode::InvalidQuery));
        assert_eq!(query("EXECUTE s1 USING 1, 2"), Err(ErrorCode::InvalidQuery));
        assert_eq!(query("EXECUTE s2 USING 1"), Err(ErrorCode::InvalidQuery));
        assert_eq!(query("EXECUTE s1 USING 1)"), Err(ErrorCode::SyntaxError));
    }

    #[test]
    fn a_table_may_be_named_like_a_keyword() {
        assert_eq!(query("DESCRIBE input").unwrap(), "DESCRIBE input");
    }
}
