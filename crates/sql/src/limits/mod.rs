//! Bounds on the size of a plan, beside those that the parser puts on the text, so that no query can
//! exhaust a node's stack, memory or time while it is planned.

mod memory;
mod plan;

use datafusion::common::DataFusionError;
use holdfast_protocol::{ErrorCode, QueryError};
pub use memory::Memory;
pub use plan::{check_column_type, check_constants, check_plan, check_value_type};

/// Of a `SELECT`, with all that its stars stand for. DataFusion compares each with each other, and cannot be interrupted.
pub const MAX_EXPANDED_COLUMNS: usize = 16_384;
pub const MAX_JOINED_COLUMNS: usize = 50_000;
const MAX_OPERATORS: usize = 5_000;
const MAX_INLINED_SIZE: usize = 150_000;
/// Each copy counts, since each is encoded by itself, for the ledger and for workers.
const MAX_CONSTANT_BYTES: usize = 32 << 20;
/// Arrays, maps and rows inside each other.
const MAX_TYPE_DEPTH: usize = 16;
/// The same within an expression, whose types only have to reach a worker.
const MAX_VALUE_DEPTH: usize = 24;

pub fn exceeded(what: impl std::fmt::Display) -> DataFusionError {
    DataFusionError::External(Box::new(QueryError::new(ErrorCode::QueryTooComplex, format!("the query has {what}"))))
}
