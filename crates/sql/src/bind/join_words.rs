//! What `t SEMI JOIN u` and `t ANTI JOIN u` mean. The words are aliases in a query that Trino takes, and else joins.

use holdfast_protocol::ErrorCode;

use super::Result;
use crate::syntax::SqlError;
use crate::syntax::ast::Query;

/// Binds the query as Trino reads it or, if Trino would reject that, with the words as joins.
pub fn in_either_reading<'q, T>(query: &'q Query, mut bind: impl FnMut(&'q Query) -> Result<T>) -> Result<T> {
    match (bind(query), &query.join_words) {
        (Err(error), Some(words)) if rules_out_reading(&error) => bind(&words.as_joins),
        (bound, _) => bound,
    }
}

/// For a stored view, whose words earlier builds took for either. `None` if both make sense.
pub fn in_only_reading<T>(query: &Query, mut bind: impl FnMut(&Query) -> Result<T>) -> Result<Option<T>> {
    let Some(words) = &query.join_words else { return bind(query).map(Some) };
    match (bind(query), bind(&words.as_joins)) {
        (Ok(_), Ok(_)) => Ok(None),
        (Err(error), other) | (other, Err(error)) if rules_out_reading(&error) => other.map(Some),
        (Err(error), _) | (_, Err(error)) => Err(error),
    }
}

/// What we do not support, or the user may not read, says nothing of what the text means.
fn rules_out_reading(error: &SqlError) -> bool {
    matches!(error.code, ErrorCode::ColumnNotFound | ErrorCode::TableNotFound | ErrorCode::InvalidQuery)
}
