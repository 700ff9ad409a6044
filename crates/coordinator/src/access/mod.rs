//! Who may read and write what. It is decided when a statement is accepted, and all of it in [`VisibleTables`]: the
//! planner knows no other way to a catalog.

mod bindings;
mod rules;
mod survey;
mod visible_tables;

pub use rules::{Rules, watch};
pub use survey::survey;
pub use visible_tables::VisibleTables;
