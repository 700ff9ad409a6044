//! What the binder builds plans with: names for columns, subplans that are read twice, and subqueries as joins.

pub mod build;
mod ids;
mod shared;
mod subquery;

pub use ids::{ColumnIds, is_reserved_name};
pub use shared::{
    Materializer, Plans, SharedPlan, SharedScanExec, SharedTable, Substitute, behind_barrier, finish, mention,
    reads_work_table, share,
};
pub use subquery::{Apply, apply, outer_references};
