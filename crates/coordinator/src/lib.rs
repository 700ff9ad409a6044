//! The node that accepts, schedules and serves queries.
//!
//! It is a shell. [`holdfast_scheduler`] decides what runs where and who takes over what; this crate connects those
//! state machines to clients, workers, the ledger and the store.
//!
//! - `http` speaks to clients and to other nodes, and `service` is what it says, free of any protocol.
//! - `context` is what all parts share. Each keeps the rest of its state to itself.
//! - `trino` says the same in Trino's protocol, and `console` is the web page that shows it.
//! - `driver` feeds the scheduler and carries out its actions.
//! - `heartbeat` shows that this node lives, and `failure_detector` watches the other coordinators, and finds orphans.
//!   `recovery` takes those over or ends them.
//! - `readiness` says whether a peer could serve clients better.
//! - `ledger_watch` sees to it that the ledger is the store's own, and has not gone back in time.
//! - `trends` keeps a day's figures of the fleet, for the console's first page.
//! - `access` says who may read and write what, and `audit` records who did. `history` makes a table of that record.
//! - `collector` deletes what the ledger says is garbage.

mod access;
mod audit;
mod being_planned;
mod bill;
mod collector;
mod commit_memory;
mod confirmed;
mod console;
mod contacts;
mod context;
mod directory;
mod driver;
mod failure_detector;
mod fleet_log;
mod heartbeat;
mod held;
mod history;
mod http;
mod in_use;
mod jobs;
mod json;
mod ledger_quota;
mod ledger_watch;
mod leftovers;
mod limits;
mod live_memory;
mod logs;
mod membership;
mod metrics;
mod node;
mod node_files;
mod outdated_metadata;
mod partials;
mod planning;
mod positions;
mod query_locks;
mod readiness;
mod recovery;
mod reuse;
mod schema_room;
mod service;
mod settings;
mod trends;
mod trino;

pub use history::History;
pub use limits::is_limit;
pub use node::{StartError, run};
pub use service::{parse_reuse, parse_zone};
pub use settings::Settings;
