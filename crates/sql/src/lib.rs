//! SQL text to an optimized logical plan.
//!
//! The text is parsed (`syntax`), its tables are pinned, its names and types are bound (`bind`), its subqueries become
//! joins (`plan`), and the plan is optimized. What a function or an operator means is for `holdfast_functions` to say.
//! The crate knows nothing of stages or workers, and of tasks only how many there may be.

mod analyze;
mod bind;
mod limits;
mod metadata;
mod optimize;
mod pin;
mod plan;
mod plan_key;
mod reads;
pub mod statement;
mod suggest;
pub mod syntax;
mod tables;

pub use analyze::{Analyzed, LateFiltered, Pinned, analyze, analyze_pinned, check_write, pin_statement};
pub use holdfast_connector::CatalogEntry;
use holdfast_functions::classify;
pub use holdfast_functions::{CATALOG, SCHEMA, Type};
pub use metadata::{check_schema, function_reference};
pub use optimize::{Capacity, estimate_rows};
pub use pin::is_own;
pub use plan::{SharedPlan, SharedScanExec, Substitute};
pub use plan_key::PlanKey;
pub use statement::Mode;
pub use tables::{Definer, MemoryTables, Policy, RuleExpression, Tables, WriteTarget};
