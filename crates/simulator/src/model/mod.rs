//! Stand-ins for all that surrounds the scheduler.

pub(crate) mod catalog;
pub mod cpu;
pub mod data;
pub mod ledger;
pub mod network;
pub mod pipe;
pub mod planner;
pub mod store;
