//! Shapes of query that DataFusion gets wrong or fails on, each rewritten into one that it gets right, or refused.

mod hidden_casts;
mod multisets;
mod subqueries;

pub use hidden_casts::NameCastArguments;
pub use multisets::NumberCopies;
pub use subqueries::{NameSubqueryValues, refuse_correlated};
