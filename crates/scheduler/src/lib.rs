//! Every decision of coordinators and workers, as state machines without I/O.
//!
//! There are three machines. Each takes events and the time through `handle_*` methods and hands back actions through
//! `poll`. None reads a clock, draws a random number or iterates in an unstable order, so the simulator drives the
//! same code as the servers and a seed replays exactly.
//!
//! - [`owner::Scheduler`] runs the queries that one coordinator owns.
//! - [`peers::Peers`] decides which coordinator takes over a query whose owner has gone.
//! - [`worker::Worker`] decides what a worker runs, keeps and saves, and how it drains.
//!
//! Beside them, [`reader::Progress`] decides where one reader of a shuffle looks next.

pub mod owner;
pub mod peers;
pub mod reader;
pub mod worker;

mod budget;
mod counters;
mod hash;
mod policy;
mod sabotage;
mod session;
mod time;

pub use counters::{Counters, Event};
pub use policy::{MAX_SPILL_LEVEL, upload_part_bytes};
pub use sabotage::Sabotage;
pub use time::{Skew, Time};
