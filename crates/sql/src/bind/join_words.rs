//! What `t SEMI JOIN u` and `t ANTI JOIN u` mean. The words are aliases in a query that Trino takes, and else joins.

use holdfast_functions::Context;
use holdfast_protocol::ErrorCode;

use super::scope::Scope;
use super::{Binder, PinnedTables, Result};
use crate::syntax::SqlError;
use crate::syntax::ast::Query;

/// The query itself, or that with the words as joins. What is done with its rows has no say.
pub fn reading_of<'q>(query: &'q Query, tables: &PinnedTables, context: &Context) -> &'q Query {
    let Some(words) = &query.join_words else { return query };
    let is_possible = |query, is_strict| {
        let context = Context { is_strict, ..context.clone() };
        !Binder::new(tables, &context).query(query, &Scope::EMPTY).is_err_and(|error| rules_out_reading(&error))
    };
    let is_trinos = !words.has_extended_syntax && is_possible(query, true);
    if is_trinos || (!is_possible(&words.as_joins, false) && is_possible(query, false)) {
        query
    } else {
        &words.as_joins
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
