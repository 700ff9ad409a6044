//! Bounds on a query's size, so that no text can exhaust a node's stack, memory or time while it is planned.

mod plan;
mod text;

use datafusion::common::DataFusionError;
use holdfast_protocol::{ErrorCode, QueryError};
pub use plan::check_plan;
pub use text::{check_statement, check_tokens};

/// The parser's recursion: parentheses, calls and subqueries inside each other.
pub const MAX_NESTING: usize = 100;
const MAX_TOKENS: usize = 250_000;
/// Chains such as `a OR b OR c` are as deep as they are long.
const MAX_EXPRESSION_DEPTH: usize = 500;
/// SELECTs and tables, with each CTE counted as often as it is used.
const MAX_RELATIONS: usize = 1_000;
const MAX_OPERATORS: usize = 5_000;
const MAX_INLINED_SIZE: usize = 150_000;
/// Planning takes time that doubles with each subquery in an expression of another.
const MAX_SUBQUERY_DEPTH: usize = 12;
/// The same goes for each `CASE` in the condition of another.
const MAX_CONDITION_DEPTH: usize = 12;
/// Planning takes time by the square of their number.
const MAX_WINDOW_CALLS: usize = 1_000;
const MAX_COLUMNS: usize = 4_096;
const MAX_GROUPING_SETS: usize = 4_096;
/// Reading a number takes time by the square of its length.
const MAX_NUMBER_CHARS: usize = 1_000;
/// Arrays, maps and rows inside each other.
const MAX_TYPE_DEPTH: usize = 16;
/// The elements of a type of fixed size, which even its NULL takes up.
const MAX_TYPE_WIDTH: usize = 4_096;
/// An approximate percentile allocates them all at once, and a failed allocation ends the worker.
const MAX_CENTROIDS: i64 = 10_000;

pub fn exceeded(what: impl std::fmt::Display) -> DataFusionError {
    DataFusionError::External(Box::new(QueryError::new(ErrorCode::QueryTooComplex, format!("the query has {what}"))))
}

fn type_too_deep() -> DataFusionError {
    exceeded(format_args!("a type more than {MAX_TYPE_DEPTH} levels deep"))
}
