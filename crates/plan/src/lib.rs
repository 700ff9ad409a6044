//! All that crosses from a coordinator to a worker, as plain data.
//!
//! The planner lowers a query to a [`graph`], and cuts that into stages. A worker is sent a stage's [`body`], whose
//! operators are [`template`]s and [`scan`]s, and a task's [`split`]s. A change to any encoding here is a change of
//! `ENGINE_VERSION`.

mod anonymous;
pub mod body;
pub mod files;
pub mod graph;
pub mod inspect;
pub mod listing;
pub mod reuse;
pub mod scan;
pub mod split;
pub mod template;
pub mod write;
