//! The statements about a session, told apart from queries.
//!
//! The client holds the session and sends it with each request, so a coordinator keeps nothing. A statement that
//! reads the session becomes the text of a query that needs none, since that text is what is accepted and stored.

use holdfast_functions::Zone;
use holdfast_protocol::{ErrorCode, QueryError, QueryId};

use super::procedure::{is_kill_query, query_to_kill};
use super::show::{matches, quote, quote_name};
use super::validate::VALID;
use crate::limits::Memory;
use crate::syntax::ast::*;
use crate::syntax::{SqlError, bind_parameters, count_parameters, first_token, first_tokens, parse};

#[derive(Debug, PartialEq, Eq)]
pub enum Command {
    Query(String),
    Prepare {
        name: String,
        sql: String,
    },
    Deallocate {
        name: String,
    },
    Use {
        catalog: Option<String>,
        schema: String,
    },
    /// `None` goes back to the client's own.
    SetTimeZone(Option<Zone>),
    SetProperty {
        name: String,
        value: String,
    },
    ResetProperty {
        name: String,
    },
    /// Whom later statements act as. `None` goes back to the client's own user.
    SetAuthorization(Option<String>),
    /// A transaction only ever reads. See [`check_in_transaction`].
    StartTransaction,
    /// `kind` is `COMMIT` or `ROLLBACK`.
    EndTransaction {
        kind: &'static str,
    },
    KillQuery(QueryId),
}

pub trait Session {
    fn prepared(&self, name: &str) -> Option<String>;

    /// The value of a property, if it is set.
    fn property(&self, name: &str) -> Option<String>;

    /// Refuses a property that could not be set so, if the session can tell.
    fn check_property(&self, _name: &str, _value: &str) -> Result<(), QueryError> {
        Ok(())
    }

    /// The names of the properties that are set. Those among `PROPERTIES` may be left out.
    fn property_names(&self) -> Vec<String> {
        Vec::new()
    }
}

/// The property in which Trino's clients keep what `SET TIME ZONE` said.
pub const TIME_ZONE: &str = "time_zone_id";
/// Each one's name, default, type and description.
pub(super) const PROPERTIES: &[[&str; 4]] = &[
    ["disabled_optimizations", "", "varchar", "The optimizations that a query runs without, or 'all'"],
    ["page_rows", "", "integer", "The most rows in a page of a result"],
    ["query_class", "adhoc", "varchar", "'dashboard' is served before 'adhoc'"],
    ["query_max_cpu_time", "", "varchar", "Lowers the limit on a query's CPU time"],
    ["query_max_execution_time", "", "varchar", "Lowers the limit on a query's time, from its leaving the queue"],
    ["query_max_memory", "", "varchar", "Lowers the limit on the memory of a query's operators"],
    ["query_max_memory_per_node", "", "varchar", "Lowers the limit on the memory of a query's operators on one worker"],
    ["query_max_planning_time", "", "varchar", "Lowers the limit on the time to plan a query"],
    ["query_max_result_size", "", "varchar", "Lowers the limit on the size of a result"],
    ["query_max_run_time", "", "varchar", "Lowers the limit on a query's time, from its acceptance"],
    ["query_max_scan_physical_bytes", "", "varchar", "Lowers the limit on the bytes that a query scans"],
    ["query_max_total_memory", "", "varchar", "The same as query_max_memory"],
    ["query_partition_filter_required", "false", "boolean", "Refuses to scan all partitions of a table"],
    ["result_max_unread_size", "1GB", "varchar", "How far a result may get ahead of its reader before it pauses"],
    ["reuse", "true", "boolean", "Whether a query may use the work of earlier ones"],
    [TIME_ZONE, "", "varchar", "The time zone, if not the client's own"],
];

/// False if the text is surely a query. It takes no time, and no stack.
pub fn may_concern_session(sql: &str) -> bool {
    let words = ["use", "set", "reset", "show", "prepare", "deallocate", "execute", "describe", "desc", "explain"];
    let first = first_token(sql);
    words.iter().chain(&["call", "start", "commit", "rollback"]).any(|word| word.eq_ignore_ascii_case(first))
}

/// Refuses a write within a transaction, since it would take effect at once and no `ROLLBACK` could undo it.
pub fn check_in_transaction(sql: &str) -> Result<(), QueryError> {
    let message =
        "a write within a transaction is not supported, since it could not be rolled back; turn auto-commit on";
    if may_write(sql) { Err(QueryError::new(ErrorCode::NotSupported, message)) } else { Ok(()) }
}

/// Whether the text is an `ANALYZE`, which Trino's clients expect to be reported like a write.
pub fn is_analyze(sql: &str) -> bool {
    first_token(sql).eq_ignore_ascii_case("analyze")
}

/// Whether the text, if it is valid, writes. It takes no time, and no stack.
pub fn writes(sql: &str) -> bool {
    let first = first_token(sql);
    let words =
        ["create", "drop", "alter", "comment", "insert", "delete", "update", "merge", "truncate", "call", "unload"];
    words.iter().any(|word| word.eq_ignore_ascii_case(first))
}

/// Like [`writes`], but for a text that may be an `EXECUTE IMMEDIATE`. False if it surely only reads.
pub fn may_write(sql: &str) -> bool {
    if !first_token(sql).eq_ignore_ascii_case("execute") {
        return writes(sql);
    }
    let [.., text] = first_tokens::<3>(sql);
    let first = first_token(text.strip_prefix('\'').unwrap_or_default());
    !["select", "with", "values", "("].iter().any(|word| word.eq_ignore_ascii_case(first))
}

/// It parses, so it needs a planning thread's stack.
pub fn interpret(sql: &str, session: &dyn Session) -> Result<Command, QueryError> {
    Memory::new().run(|| resolve(sql, session))
}

fn resolve(sql: &str, session: &dyn Session) -> Result<Command, QueryError> {
    let statement = parse(sql).map_err(|error| error.render(sql))?;
    let (explain, explained) = match &statement {
        Statement::Explain { kind, statement } => {
            let explain = match kind {
                ExplainKind::Plan { verbose: false } => "EXPLAIN ",
                ExplainKind::Plan { verbose: true } => "EXPLAIN VERBOSE ",
                ExplainKind::Analyze => "EXPLAIN ANALYZE ",
                ExplainKind::Validate => "EXPLAIN (TYPE VALIDATE) ",
                ExplainKind::Io => "EXPLAIN (TYPE IO) ",
            };
            (explain, &**statement)
        }
        other => ("", other),
    };
    let bound = match explained {
        Statement::Execute { name, parameters } => {
            prepared(name, session).and_then(|text| bind_parameters(&text, parameters, sql))
        }
        Statement::ExecuteImmediate { sql: text, parameters } => bind_parameters(text, parameters, sql),
        _ => return command(statement, sql, session).map_err(|error| error.render(sql)),
    };
    let bound = explain.to_owned() + &bound.map_err(|error| error.render(sql))?;
    if !may_concern_session(&bound) {
        return Ok(Command::Query(bound));
    }
    parse(&bound).and_then(|statement| command(statement, &bound, session)).map_err(|error| error.render(&bound))
}

fn prepared(name: &Ident, session: &dyn Session) -> Result<String, SqlError> {
    let unknown = || SqlError::new(ErrorCode::InvalidQuery, name.span, format!("no statement is prepared as {name}"));
    session.prepared(&name.text).ok_or_else(unknown)
}

fn command(statement: Statement, sql: &str, session: &dyn Session) -> Result<Command, SqlError> {
    let property = |name: Name| name.to_string().to_lowercase();
    Ok(match statement {
        Statement::Prepare { name, sql } => Command::Prepare { name: name.text, sql },
        Statement::Deallocate(name) => Command::Deallocate { name: name.text },
        Statement::Use { catalog, schema } => {
            Command::Use { catalog: catalog.map(|name| name.name), schema: schema.name }
        }
        Statement::SetTimeZone(value) => Command::SetTimeZone(value.as_ref().map(zone).transpose()?),
        Statement::SetSession(name, value) => Command::SetProperty { name: property(name), value: constant(value)? },
        // A header would lose or change such a name, and the session would go on with the rights that it had.
        Statement::SetAuthorization(Some(user))
            if user.is_empty() || user.trim() != user || !user.is_ascii() || user.contains(char::is_control) =>
        {
            return Err(SqlError::not_supported(Span::default(), "acting as a user whose name cannot be a header"));
        }
        Statement::SetAuthorization(user) => Command::SetAuthorization(user),
        Statement::ResetSession(name) => Command::ResetProperty { name: property(name) },
        Statement::Show { what: Show::Session, like } => Command::Query(show_session(session, like.as_ref())),
        Statement::StartTransaction => Command::StartTransaction,
        Statement::Commit => Command::EndTransaction { kind: "COMMIT" },
        Statement::Rollback => Command::EndTransaction { kind: "ROLLBACK" },
        Statement::Call(call) if is_kill_query(&call) => Command::KillQuery(query_to_kill(&call)?),
        Statement::DescribeInput(name)
            if let text = prepared(&name, session)?
                && matches!(parse(&text), Ok(Statement::Query(_))) =>
        {
            Command::Query(format!("DESCRIBE INPUT ({text}\n)"))
        }
        Statement::DescribeInput(name) => Command::Query(format!(
            r#"SELECT CAST(n - 1 AS integer) AS "Position", 'unknown' AS "Type"
               FROM generate_series(1, {}) t(n) ORDER BY 1"#,
            count_parameters(&prepared(&name, session)?)?
        )),
        Statement::DescribeOutput(name) => {
            let text = prepared(&name, session)?;
            let null = Expr { kind: ExprKind::Literal(Literal::Null), span: Span { start: 0, end: 4 } };
            let bound = bind_parameters(&text, &vec![null; count_parameters(&text)?], "NULL")?;
            Command::Query(format!("DESCRIBE OUTPUT ({bound}\n)"))
        }
        Statement::Explain { kind: ExplainKind::Validate, statement } => match command(*statement, sql, session)? {
            Command::Query(query) if query == sql => Command::Query(query),
            Command::SetProperty { name, value } => {
                session
                    .check_property(&name, &value)
                    .map_err(|it| SqlError::new(it.code, Span::default(), it.message))?;
                Command::Query(VALID.to_owned())
            }
            // That looks for the schema as `USE` does.
            Command::Use { catalog, schema } => {
                let name = catalog.iter().chain([&schema]).map(|part| quote_name(part)).collect::<Vec<_>>().join(".");
                Command::Query(format!("EXPLAIN (TYPE VALIDATE) SHOW TABLES FROM {name}"))
            }
            _ => Command::Query(VALID.to_owned()),
        },
        Statement::Execute { .. } | Statement::ExecuteImmediate { .. } => {
            return Err(SqlError::not_supported(Span::default(), "EXECUTE inside EXECUTE"));
        }
        _ => Command::Query(sql.to_owned()),
    })
}

fn show_session(session: &dyn Session, like: Option<&LikePattern>) -> String {
    let row = |[name, default, kind, description]: [&str; 4]| {
        let value = session.property(name).unwrap_or_else(|| default.to_owned());
        format!("({})", [name, &value, default, kind, description].map(quote).join(", "))
    };
    let set = session.property_names();
    let others = set.iter().filter(|name| PROPERTIES.iter().all(|[own, ..]| own != name));
    let others = others.map(|name| [name.as_str(), "", "varchar", super::properties::description(name)]);
    format!(
        r#"SELECT * FROM (VALUES {}) t("Name", "Value", "Default", "Type", "Description") WHERE {} ORDER BY 1"#,
        PROPERTIES.iter().copied().chain(others).map(row).collect::<Vec<_>>().join(", "),
        matches("name", like),
    )
}

fn constant(value: Expr) -> Result<String, SqlError> {
    match value.kind {
        ExprKind::Literal(Literal::String(text) | Literal::Decimal(text)) => Ok(text),
        ExprKind::Literal(Literal::Integer(number)) => Ok(number.to_string()),
        ExprKind::Literal(Literal::Boolean(truth)) => Ok(truth.to_string()),
        ExprKind::Array(items) => {
            Ok(serde_json::Value::from(items.into_iter().map(constant).collect::<Result<Vec<_>, _>>()?).to_string())
        }
        _ => Err(SqlError::not_supported(value.span, "a session property that is no number, boolean, string or array")),
    }
}

fn zone(value: &Expr) -> Result<Zone, SqlError> {
    let zone = match &value.kind {
        ExprKind::Literal(Literal::String(name)) => Zone::parse(name),
        ExprKind::Literal(Literal::Interval { negative, text, from, to }) => {
            let minutes = match (from, to) {
                (Some(IntervalField::Hour), None) => text.parse().ok().map(|hours: i32| i64::from(hours) * 60),
                (Some(IntervalField::Minute), None) => text.parse().ok().map(|minutes: i32| i64::from(minutes)),
                (Some(IntervalField::Hour), Some(IntervalField::Minute)) => {
                    let sign = if text.starts_with(['+', '-']) { "" } else { "+" };
                    Zone::parse(&format!("{sign}{text}")).and_then(Zone::fixed_minutes).map(i64::from)
                }
                _ => None,
            };
            minutes.and_then(|minutes| Zone::from_offset(if *negative { -minutes } else { minutes }))
        }
        _ => return Err(SqlError::not_supported(value.span, "SET TIME ZONE to anything but a literal")),
    };
    let message = "this is no time zone; write a name such as 'Europe/Paris', or an offset such as '+05:30'";
    zone.ok_or_else(|| SqlError::new(ErrorCode::InvalidValue, value.span, message))
}

#[cfg(test)]
mod tests {
    use super::*;

    impl Session for &str {
        fn prepared(&self, name: &str) -> Option<String> {
            (name == "s").then(|| (*self).to_owned())
        }

        fn property(&self, _: &str) -> Option<String> {
            None
        }
    }

    fn run(sql: &str, prepared: &str) -> Result<Command, ErrorCode> {
        interpret(sql, &prepared).map_err(|error| error.code)
    }

    #[test]
    fn a_prepared_statement_becomes_its_text() {
        let query = |text: &str| Ok(Command::Query(text.into()));
        assert_eq!(run("EXECUTE s USING -1;", "SELECT 'é?', 1-?"), query("SELECT 'é?', 1- (-1) "));
        assert_eq!(run("EXPLAIN ANALYZE EXECUTE s USING 1", "SELECT ?"), query("EXPLAIN ANALYZE SELECT  1 "));
        assert_eq!(run("DESCRIBE input", ""), query("DESCRIBE input"));
        assert_eq!(run("EXECUTE s", "USE a"), Ok(Command::Use { catalog: None, schema: "a".into() }));
    }

    #[test]
    fn a_statement_and_its_parameters_must_exist() {
        assert_eq!(run("EXECUTE s", "SELECT ?"), Err(ErrorCode::InvalidQuery));
        assert_eq!(run("EXECUTE s USING 1, 2", "SELECT ?"), Err(ErrorCode::InvalidQuery));
        assert_eq!(run("EXECUTE other", "SELECT 1"), Err(ErrorCode::InvalidQuery));
        assert_eq!(run("EXECUTE s USING 1)", "SELECT ?"), Err(ErrorCode::SyntaxError));
        assert_eq!(run("EXECUTE s", "EXECUTE s"), Err(ErrorCode::NotSupported));
    }

    #[test]
    fn a_zone_is_a_name_or_an_interval() {
        let zone = |name| Ok(Command::SetTimeZone(Zone::parse(name)));
        assert_eq!(run("SET TIME ZONE 'Asia/Tokyo'", ""), zone("Asia/Tokyo"));
        assert_eq!(run("SET TIME ZONE INTERVAL -'08:30' HOUR TO MINUTE", ""), zone("-08:30"));
        assert_eq!(run("SET TIME ZONE INTERVAL '15' HOUR", ""), Err(ErrorCode::InvalidValue));
    }
}
