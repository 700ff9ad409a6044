//! Statements to queries. `SHOW`, `DESCRIBE` and `EXECUTE IMMEDIATE` each stand for a query, so the binder and
//! everything after it know only queries.

mod show;

use holdfast_functions::Context;
use holdfast_protocol::{ErrorCode, QueryError};

use crate::syntax::ast::{ExplainKind, Query, Show, Statement};
use crate::syntax::{bind_parameters, parse};

/// What to do with the plan.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Mode {
    Run,
    Explain { verbose: bool },
    ExplainAnalyze,
}

pub struct Request {
    pub query: Box<Query>,
    /// The text that the query's spans refer to.
    pub sql: String,
    pub mode: Mode,
    /// The answer is the query's columns instead of its rows.
    pub describe: bool,
}

/// It parses, so it needs a planning thread's stack.
pub fn resolve(sql: &str, context: &Context) -> Result<Request, QueryError> {
    request(parse(sql).map_err(|error| error.render(sql))?, sql, context)
}

fn request(statement: Statement, sql: &str, context: &Context) -> Result<Request, QueryError> {
    let run = |query| Request { query, sql: sql.to_owned(), mode: Mode::Run, describe: false };
    Ok(match statement {
        Statement::Query(query) => run(query),
        Statement::DescribeQuery(query) => Request { describe: true, ..run(query) },
        Statement::Explain { kind, statement } => {
            let mode = match kind {
                ExplainKind::Plan { verbose } => Mode::Explain { verbose },
                ExplainKind::Validate => Mode::Explain { verbose: false },
                ExplainKind::Analyze => Mode::ExplainAnalyze,
            };
            Request { mode, ..request(*statement, sql, context)? }
        }
        Statement::Show { what, like } => {
            let describe = matches!(what, Show::Columns(_));
            Request { describe, ..resolve(&show::query(&what, like.as_ref(), context)?, context)? }
        }
        Statement::ExecuteImmediate { sql: inner, parameters } => {
            let bound = bind_parameters(&inner, &parameters, sql).map_err(|error| error.render(sql))?;
            resolve(&bound, context)?
        }
        _ => return Err(needs_session()),
    })
}

fn needs_session() -> QueryError {
    let message = "this statement is not supported without a session, which only Trino's protocol has; \
        a submission may give a catalog, a schema and a time_zone";
    QueryError::new(ErrorCode::NotSupported, message)
}
