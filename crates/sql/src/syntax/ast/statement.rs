//! Statements. The parser refuses by name those that are not here.

use super::{Expr, Ident, Name, Query, Write};

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum Statement {
    Query(Box<Query>),
    Write(Box<Write>, Option<Box<Query>>),
    Call(ProcedureCall),
    Explain {
        kind: ExplainKind,
        statement: Box<Statement>,
    },
    Show {
        what: Show,
        like: Option<LikePattern>,
    },
    /// An extension: `DESCRIBE SELECT ...` lists the columns of a result.
    DescribeQuery(Box<Query>),
    Use {
        catalog: Option<Ident>,
        schema: Ident,
    },
    StartTransaction,
    Commit,
    Rollback,
    /// `ANALYZE` of a table, with the columns that it names.
    Analyze(Name, Vec<String>),
    /// `SHOW STATS`, for a table or a query.
    ShowStats(Box<Query>),
    /// `None` for `LOCAL`.
    SetTimeZone(Option<Expr>),
    SetSession(Name, Expr),
    ResetSession(Name),
    /// `None` for `RESET SESSION AUTHORIZATION`.
    SetAuthorization(Option<String>),
    /// The statement is kept as text, since it is the client that stores it.
    Prepare {
        name: Ident,
        sql: String,
    },
    Deallocate(Ident),
    Execute {
        name: Ident,
        parameters: Vec<Expr>,
    },
    ExecuteImmediate {
        sql: String,
        parameters: Vec<Expr>,
    },
    DescribeInput(Ident),
    DescribeOutput(Ident),
    /// An extension: `DESCRIBE OUTPUT (statement)`, for a statement that is not prepared.
    DescribeResult(Box<Statement>),
    /// Likewise `DESCRIBE INPUT (query)`.
    DescribeParameters(Box<Query>),
}

/// `CALL name(arguments)`.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct ProcedureCall {
    pub name: Name,
    /// Either all of them have names, or none has.
    pub arguments: Vec<ProcedureArgument>,
}

/// `name => value`, or a value alone.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct ProcedureArgument {
    pub name: Option<Ident>,
    pub value: Expr,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum ExplainKind {
    Plan {
        verbose: bool,
    },
    Analyze,
    /// `EXPLAIN (TYPE VALIDATE)`.
    Validate,
    /// `EXPLAIN (TYPE IO)`.
    Io,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum Show {
    Catalogs,
    /// Of a catalog.
    Schemas(Option<Ident>),
    /// Of a schema.
    Tables(Option<Name>),
    /// Also `DESCRIBE`.
    Columns(Name),
    CreateTable(Name),
    CreateView(Name),
    Functions,
    /// Those that are stored in a schema.
    StoredFunctions,
    Session,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct LikePattern {
    pub pattern: String,
    pub escape: Option<String>,
}
