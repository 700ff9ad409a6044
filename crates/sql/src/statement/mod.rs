//! Statements to queries. `SHOW`, `DESCRIBE` and `EXECUTE IMMEDIATE` each stand for a query, so the binder and
//! everything after it know only queries.

mod describe;
mod explain_io;
pub mod guards;
pub mod procedure;
pub mod properties;
pub mod session;
mod show;
mod show_stats;
mod sync_partitions;
mod unload;
mod upkeep;
mod validate;
pub(crate) mod write;

pub(crate) use describe::Description;
use holdfast_functions::Context;
use holdfast_protocol::{ErrorCode, QueryError};

use crate::syntax::ast::{ExplainKind, Query, Show, Statement, Write};
use crate::syntax::{SqlError, bind_parameters, parse};

/// What to do with the plan.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Mode {
    Run,
    Explain { verbose: bool },
    ExplainAnalyze,
}

pub(crate) struct Request {
    pub query: Box<Query>,
    /// The text that the query's spans refer to.
    pub sql: String,
    pub mode: Mode,
    /// What is asked about the query's columns, if it is not its rows that are wanted.
    pub description: Option<Description>,
    /// A catalog and a schema that must exist.
    pub schema: Option<[String; 2]>,
    /// What is done with the query, if it is not to be answered. A statement without one has a stand-in.
    pub write: Option<Box<Write>>,
}

impl Request {
    /// Whether its answer tells of the query's plan or of the estimates for that.
    pub fn shows_plan(&self) -> bool {
        self.mode != Mode::Run || matches!(self.description, Some(Description::Io | Description::Statistics))
    }

    /// The request that asks whether this one would be taken.
    fn validated(self) -> Self {
        // It is refused by its mode, once its tables are known.
        if self.mode == Mode::ExplainAnalyze && self.write.is_some() {
            return self;
        }
        let asked = self.description.filter(Description::depends_on_kind).map(Box::new);
        Self { mode: Mode::Run, description: Some(Description::Validity(asked)), ..self }
    }
}

/// It parses, so it needs a planning thread's stack.
pub(crate) fn resolve(sql: &str, context: &Context) -> Result<Request, QueryError> {
    let render = |error: SqlError| error.render(sql);
    match parse(sql).map_err(render)? {
        Statement::ExecuteImmediate { sql: inner, parameters } => {
            let bound = bind_parameters(&inner, &parameters, sql).map_err(render)?;
            request(parse(&bound).map_err(|error| error.render(&bound))?, &bound, context)
        }
        statement => {
            if is_carried_out(&statement) && sql.contains('?') {
                bind_parameters(sql, &[], sql).map_err(render)?;
            }
            request(statement, sql, context)
        }
    }
}

/// Such a statement needs a value for each `?`. One that is only described or explained takes NULL for it.
fn is_carried_out(statement: &Statement) -> bool {
    use Statement::{Call, Explain, Query, ShowStats, Write};
    matches!(statement, Query(_) | Write(..) | Call(_) | ShowStats(_) | Explain { kind: ExplainKind::Analyze, .. })
}

fn request(statement: Statement, sql: &str, context: &Context) -> Result<Request, QueryError> {
    let run =
        |query| Request { query, sql: sql.to_owned(), mode: Mode::Run, description: None, schema: None, write: None };
    let describe = |statement: Statement, description| match request(statement, sql, context)? {
        Request { write: Some(_), .. } if matches!(description, Description::Output) => {
            Ok(Request { description: Some(description), ..resolve(write::COUNT, context)? })
        }
        request @ Request { mode: Mode::Run, description: None, .. } => {
            Ok(Request { description: Some(description), ..request })
        }
        _ => Err(QueryError::new(ErrorCode::NotSupported, "describing an EXPLAIN or a DESCRIBE is not supported")),
    };
    match statement {
        Statement::Query(query) => Ok(run(query)),
        Statement::Write(write, Some(query)) => Ok(Request { write: Some(write), ..run(query) }),
        Statement::Write(write, None) => {
            Ok(Request { write: Some(write), ..run(resolve(write::COUNT, context)?.query) })
        }
        Statement::Call(call)
            if let Some(write) = upkeep::write_of(&call).or_else(|| sync_partitions::write_of(&call)) =>
        {
            request(Statement::Write(write.map_err(|error| error.render(sql))?.into(), None), sql, context)
        }
        Statement::Call(call) => Err(procedure::unknown(&call).render(sql)),
        Statement::DescribeQuery(query) => describe(Statement::Query(query), Description::Query),
        Statement::DescribeParameters(query) => describe(Statement::Query(query), Description::Input),
        Statement::ShowStats(query) => describe(Statement::Query(query), Description::Statistics),
        Statement::Analyze(table, columns) => {
            describe(Statement::Query(Query::of_table(table).into()), Description::Analysis(columns))
        }
        Statement::DescribeResult(statement) => describe(*statement, Description::Output),
        Statement::Explain { kind, statement } => {
            let mode = match kind {
                ExplainKind::Plan { verbose } => Mode::Explain { verbose },
                ExplainKind::Analyze => Mode::ExplainAnalyze,
                ExplainKind::Validate => return request(*statement, sql, context).map(Request::validated),
                ExplainKind::Io => return describe(*statement, Description::Io),
            };
            Ok(Request { mode, ..request(*statement, sql, context)? })
        }
        Statement::Show { what: Show::Columns(table), like } => {
            Ok(Request { description: Some(Description::Columns(like)), ..run(Query::of_table(table).into()) })
        }
        Statement::Show { what: Show::CreateTable(table), .. } => {
            let description = Description::Definition(show::full_name(&table, context));
            Ok(Request { description: Some(description), ..run(Query::of_table(table).into()) })
        }
        Statement::Show { what: Show::CreateView(view), .. } => {
            let description = Description::View(show::full_name(&view, context));
            Ok(Request { description: Some(description), ..run(Query::of_table(view).into()) })
        }
        Statement::Show { what, like } => show::request(&what, like.as_ref(), context),
        _ => Err(needs_session()),
    }
}

fn needs_session() -> QueryError {
    let message = "this statement is not supported without a session, as the shell and Trino's clients have; \
        a submission may give a catalog, a schema and a time_zone";
    QueryError::new(ErrorCode::NotSupported, message)
}
