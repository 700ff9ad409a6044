//! Transactions, for the clients that turn auto-commit off in order to read.
//!
//! A transaction only reads, and each of its queries has a snapshot of its own, which is `READ COMMITTED`. So there is
//! nothing to commit or to roll back, and no coordinator keeps anything: the client says that it is in one.

use holdfast_protocol::{ErrorCode, QueryError, QueryId};
use holdfast_sql::statement::session::Session as _;

use super::session::Session;

const HEADER: &str = "x-trino-transaction-id";
/// Python's client ignores the id if `START TRANSACTION` was sent as an ordinary statement. Its user would then write in
/// the belief that `ROLLBACK` can undo that. It does keep session properties, so this one marks a transaction too.
pub const PROPERTY: &str = "in_transaction";

type Headers = Vec<(&'static str, String)>;

pub fn is_open(session: &Session) -> bool {
    session.header(HEADER).is_some_and(|id| !id.eq_ignore_ascii_case("none")) || session.property(PROPERTY).is_some()
}

/// The transaction gets the id of the statement that starts it.
pub fn start(session: &Session, id: &QueryId) -> Result<Headers, QueryError> {
    let refuse = |message| Err(QueryError::new(ErrorCode::NotSupported, message));
    match session.header(HEADER) {
        None => refuse("transactions are not supported by this client"),
        Some(_) if is_open(session) => refuse("a transaction within a transaction is not supported"),
        Some(_) => Ok(vec![
            ("x-trino-started-transaction-id", id.to_string()),
            ("x-trino-set-session", format!("{PROPERTY}=true")),
        ]),
    }
}

pub fn end(session: &Session) -> Result<Headers, QueryError> {
    match is_open(session) {
        true => Ok(vec![("x-trino-clear-transaction-id", "true".into()), ("x-trino-clear-session", PROPERTY.into())]),
        false => Err(QueryError::new(ErrorCode::InvalidQuery, "no transaction is in progress")),
    }
}
