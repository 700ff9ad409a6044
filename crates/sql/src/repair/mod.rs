//! Shapes of query that DataFusion gets wrong or fails on, each rewritten into one that it gets right, or refused.

mod far_dates;
mod hidden_casts;
mod multisets;
mod subqueries;
mod wire;

pub use far_dates::CompareInMicroseconds;
pub use hidden_casts::NameCastArguments;
pub use multisets::NumberCopies;
pub use subqueries::{NameSubqueryValues, refuse_correlated};
pub use wire::fit_for_wire;
