//! Queries spread over many tasks must answer as single-node DataFusion does.

mod aligned;
mod harness;
mod queries;
mod repeatability;
mod sent;
mod shapes;
mod traps;
mod windows;
