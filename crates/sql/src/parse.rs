//! Text to one query. Whatever is not a query, or a statement that stands for one, is refused here.

use datafusion::common::{DataFusionError, Result, TableReference, not_impl_err};
use datafusion::sql::parser::Statement as AnyStatement;
use datafusion::sql::resolve::resolve_table_references;
use datafusion::sql::sqlparser::ast::{
    DescribeAlias, ObjectName, Query, ShowStatementFilter, ShowStatementFilterPosition, ShowStatementOptions,
    Statement, Value,
};
use datafusion::sql::sqlparser::dialect::GenericDialect;
use datafusion::sql::sqlparser::keywords::Keyword;
use datafusion::sql::sqlparser::parser::{Parser, ParserError};
use datafusion::sql::sqlparser::tokenizer::{Token, TokenWithSpan, Tokenizer};
use itertools::Itertools;

use crate::{CATALOG, SCHEMA, dialect, limits, names};

/// What to do with the plan.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Mode {
    Run,
    Explain { verbose: bool },
    ExplainAnalyze,
}

pub struct Request {
    pub query: Box<Query>,
    pub mode: Mode,
    /// The answer is the query's columns instead of its rows.
    pub describe: bool,
    /// The tables that the query names, without its CTEs.
    pub relations: Vec<TableReference>,
}

pub fn parse(sql: &str, user: &str) -> Result<Request> {
    let mut statement = parse_statement(sql)?;
    limits::check_statement(&statement)?;
    names::name_columns(&mut statement);
    dialect::rewrite(&mut statement, user)?;
    let (statement, mode, describe) = match statement {
        Statement::Explain { describe_alias: DescribeAlias::Describe | DescribeAlias::Desc, statement, .. } => {
            (*statement, Mode::Run, true)
        }
        Statement::Explain { analyze: true, statement, .. } => (*statement, Mode::ExplainAnalyze, false),
        Statement::Explain { verbose, statement, .. } => (*statement, Mode::Explain { verbose }, false),
        Statement::ExplainTable { table_name, .. } => (select_all(&table_name)?, Mode::Run, true),
        Statement::ShowColumns { show_options, .. } => match parent(&show_options) {
            Some(table_name) => (select_all(table_name)?, Mode::Run, true),
            None => return Err(syntax_error("SHOW COLUMNS needs FROM and a table")),
        },
        other => (expand_show(other)?, Mode::Run, false),
    };
    let Statement::Query(query) = statement else {
        return not_impl_err!("Holdfast only reads: it runs SELECT, VALUES, EXPLAIN, DESCRIBE and SHOW of tables");
    };
    let statement = AnyStatement::Statement(Box::new(Statement::Query(query.clone())));
    let (relations, _ctes) = resolve_table_references(&statement, true)?;
    Ok(Request { query, mode, describe, relations })
}

fn parse_statement(sql: &str) -> Result<Statement> {
    let tokens = tokenize(sql)?;
    limits::check_tokens(&tokens)?;
    let mut statements = parser(tokens).parse_statements().map_err(|error| innermost_error(sql).unwrap_or(error))?;
    if statements.len() > 1 {
        return Err(syntax_error("a query is one statement; send each by itself"));
    }
    statements.pop().ok_or_else(|| syntax_error("the query is empty"))
}

fn tokenize(sql: &str) -> Result<Vec<TokenWithSpan>, ParserError> {
    Ok(Tokenizer::new(&GenericDialect, sql).tokenize_with_location()?)
}

fn parser(tokens: Vec<TokenWithSpan>) -> Parser<'static> {
    Parser::new(&GenericDialect).with_recursion_limit(limits::MAX_NESTING).with_tokens_with_locations(tokens)
}

/// When a subquery in `FROM` does not parse, the parser tries it as a join and reports that failure, far from the
/// mistake. Parsing subqueries by themselves, from the last to the first, finds the mistake itself.
fn innermost_error(sql: &str) -> Option<ParserError> {
    const MAX_TOKENS: usize = 10_000;
    let mut tokens = tokenize(sql).ok()?;
    tokens.retain(|token| !matches!(token.token, Token::Whitespace(_)));
    let opens_subquery = |pair: &[TokenWithSpan]| match (&pair[0].token, &pair[1].token) {
        (Token::LParen, Token::Word(word)) => matches!(word.keyword, Keyword::SELECT | Keyword::WITH),
        _ => false,
    };
    let starts = tokens.windows(2).positions(opens_subquery).filter(|_| tokens.len() <= MAX_TOKENS);
    starts.rev().take(limits::MAX_NESTING).find_map(|start| {
        let mut parser = parser(tokens[start + 1..].to_vec());
        parser.parse_query().and_then(|_| parser.expect_token(&Token::RParen)).err()
    })
}

fn syntax_error(message: &str) -> DataFusionError {
    ParserError::ParserError(message.to_owned()).into()
}

pub fn select_all(table: &impl std::fmt::Display) -> Result<Statement> {
    parse_statement(&format!("SELECT * FROM {table}"))
}

fn parent(options: &ShowStatementOptions) -> Option<&ObjectName> {
    options.show_in.as_ref()?.parent_name.as_ref()
}

/// Turns a `SHOW` of names into the query that it stands for, and leaves other statements as they are.
fn expand_show(statement: Statement) -> Result<Statement> {
    let (options, column, source, parent_column, default_parent) = match &statement {
        Statement::ShowTables { show_options, .. } => {
            (show_options, "table_name", "information_schema.tables", "table_schema", SCHEMA)
        }
        Statement::ShowSchemas { show_options, .. } => {
            (show_options, "schema_name", "information_schema.schemata", "catalog_name", CATALOG)
        }
        Statement::ShowCatalogs { show_options, .. } => {
            let filter = name_filter("table_cat", show_options);
            let sql = format!("SELECT table_cat AS catalog_name FROM system.jdbc.catalogs WHERE {filter} ORDER BY 1");
            return parse_statement(&sql);
        }
        _ => return Ok(statement),
    };
    let given = parent(options).and_then(|name| name.0.last()?.as_ident());
    let parent = quote(&given.map_or(default_parent.to_owned(), |name| name.value.to_lowercase()));
    let filter = name_filter(column, options);
    parse_statement(&format!(
        "SELECT {column} FROM {source} WHERE {parent_column} = {parent} AND ({filter}) ORDER BY 1"
    ))
}

fn name_filter(column: &str, options: &ShowStatementOptions) -> String {
    use ShowStatementFilterPosition::{Infix, Suffix};
    let Some(Infix(filter) | Suffix(filter)) = &options.filter_position else { return "true".to_owned() };
    match filter {
        ShowStatementFilter::Like(pattern) | ShowStatementFilter::NoKeyword(pattern) => {
            format!("{column} LIKE {}", quote(pattern))
        }
        ShowStatementFilter::ILike(pattern) => format!("{column} ILIKE {}", quote(pattern)),
        ShowStatementFilter::Where(condition) => condition.to_string(),
    }
}

fn quote(text: &str) -> String {
    Value::SingleQuotedString(text.to_owned()).to_string()
}
