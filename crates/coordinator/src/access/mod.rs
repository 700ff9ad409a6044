//! Who may read and write what. It is decided when a statement is accepted, and all of it in [`VisibleTables`]: the
//! planner knows no other way to a catalog.

mod bindings;
mod control;
mod rules;
mod survey;
mod visible_tables;

pub use control::AccessControl;
pub use rules::Rules;
pub use survey::survey;
pub use visible_tables::VisibleTables;
