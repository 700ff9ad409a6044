//! SQL text to an optimized logical plan.
//!
//! This crate decides what a query means: which statements are allowed, the dialect, which functions exist, when
//! arithmetic fails, and in which order tables are joined. It knows nothing of stages, tasks or workers.

mod analyze;
mod diagnose;
mod dialect;
mod exact;
mod limits;
mod metadata;
mod names;
mod optimize;
mod parse;
pub mod plan;
mod repair;
mod scope;
mod session;
pub mod statement;
pub mod syntax;
mod tables;

pub use analyze::{Analyzed, analyze};
use holdfast_functions::classify;
pub use holdfast_functions::legacy::types::{columns, type_name};
pub use holdfast_functions::{CATALOG, SCHEMA};
pub use optimize::estimate_rows;
pub use parse::Mode;
pub use session::session;
pub use tables::{MemoryTables, Tables};
