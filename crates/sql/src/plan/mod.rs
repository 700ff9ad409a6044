//! What the binder builds plans with: names for columns, subplans that are read twice, and subqueries as joins.

pub mod build;
mod ids;
mod shared;
mod subquery;

pub use ids::ColumnIds;
pub use shared::{Plans, SharedPlan, SharedScanExec, SharedTable, finish, mention, share};
pub use subquery::{Apply, apply, outer_references};
