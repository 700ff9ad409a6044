//! Seeded faults against the production scheduler.
//!
//! The three state machines of [`holdfast_scheduler`], and that of [`holdfast_commit`], run here unchanged, in one
//! thread and in simulated time. All else is a model: the ledger, the store, the catalog,
//! the network, the planner, the tasks and their data. Nothing reads a clock
//! or an unseeded source of chance, so a seed replays exactly.
//!
//! | module | what it is |
//! |---|---|
//! | `world` | The state of everything, and the loop over events |
//! | `node`, `client` | The shells around the machines, and those who use them |
//! | `model` | The stand-ins |
//! | `faults`, `mischief`, `moments` | What can go wrong, what is in force, and the steps at which it can be aimed |
//! | [`check`] | One checker for each promise |
//! | [`fuzz`] | Random clusters, queries and faults, from a seed |
//! | [`script`], [`sweep`] | Stories and experiments, written as text |
//! | `autoscaler` | A cloud that sells machines, and what buys them |
//! | `profiles`, `figures` | The customer's traffic and churn, and what a run comes to |

mod agenda;
mod autoscaler;
pub mod check;
mod client;
mod faults;
mod figures;
pub mod fuzz;
mod measure;
mod mischief;
mod model;
mod moments;
mod node;
mod parallel;
mod profiles;
mod random;
pub mod script;
mod settings;
pub mod sweep;
mod world;

pub use measure::Sample;
use settings::Settings;
