//! The shells around the production state machines, doing in simulated time what the servers do in real time.

pub mod commit;
pub mod coordinator;
mod failure_detector;
mod fetch;
pub mod illness;
mod lists;
mod meter;
mod peers;
pub mod reader;
mod run;
mod search;
mod transfer;
pub mod worker;

use std::time::Duration;

const TICK: Duration = Duration::from_millis(50);
