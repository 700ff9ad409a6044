//! What `t SEMI JOIN u` and `t ANTI JOIN u` mean. The words are aliases in a query that Trino takes, and else joins.
//! Where we cannot tell which it is, the query is refused.

use holdfast_functions::Context;
use holdfast_protocol::ErrorCode;

use super::doubt::is_in_doubt;
use super::relation::names_path;
use super::scope::{Relation, Scope};
use super::{Binder, PinnedTables, Result};
use crate::syntax::SqlError;
use crate::syntax::ast::Query;

/// The query itself, or that with the words as joins, and the context to bind it in. What is done with its rows has no
/// say.
pub fn reading_of<'q>(query: &'q Query, tables: &PinnedTables, context: &Context) -> Result<(&'q Query, Context)> {
    let Some(words) = &query.join_words else { return Ok((query, context.clone())) };
    let is_possible = |query, context: &Context| {
        let mut binder = Binder { names_path: names_path(query), ..Binder::new(tables, context) };
        !binder.query(query, &Scope::EMPTY).is_err_and(|error| rules_out_reading(&error))
    };
    let strict = Context { is_strict: true, ..context.clone() };
    if !is_possible(&words.as_joins, context) {
        Ok((if is_possible(query, context) { query } else { &words.as_joins }, context.clone()))
    } else if words.has_extended_syntax || !is_possible(query, &strict) {
        Ok((&words.as_joins, context.clone()))
    } else if words.has_doubtful_syntax || is_in_doubt(query) {
        let message = "in this query SEMI or ANTI may be a join or an alias; write LEFT or AS before it";
        Err(SqlError::new(ErrorCode::NotSupported, words.first, message))
    } else {
        Ok((query, strict))
    }
}

impl Binder<'_> {
    /// A statement's own query.
    pub(super) fn outermost_query(&mut self, query: &Query, keeps_order: bool) -> Result<Relation> {
        self.names_path = names_path(query);
        let (query, context) = reading_of(query, self.tables, self.context)?;
        self.in_context(&context, |binder| binder.ordered_query(query, &Scope::EMPTY, keeps_order))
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
