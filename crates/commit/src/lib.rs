//! The commit to an Iceberg REST catalog, as a state machine without I/O.
//!
//! Requests to the catalog may be lost, repeated, delayed, or answered by a gateway. The coordinator may be replaced at
//! any step, and other engines change the catalog meanwhile. A commit still ends in one of three ways: proved made,
//! proved never made, or `COMMIT_UNKNOWN`. These rules see to that:
//!
//! 1. **Look first.** Every round looks for the statement's own receipt before it validates, builds or sends anything.
//! 2. **A request that the catalog has not answered itself may still arrive.** The commit is then *in doubt*, and may
//!    fail only after it has made that request impossible. A gateway may replay even one that was refused, so a commit
//!    makes those impossible too, if the catalog lets it. If not, their files are kept.
//! 3. **A request is repeated only if at most one copy can succeed.** One without a condition is logged first. It is
//!    repeated only under its idempotency key, if the catalog has those: see `key`.
//! 4. **A missing receipt proves nothing by itself.** The table or its last metadata must be found, and its history must be complete.
//!    That holds after a refusal too, which may be of a gateway's second copy, and if the ledger may have been restored.
//! 5. **The verdict is logged before the receipt is removed.**
//!
//! | statement | module | its receipt | what stops a late request |
//! |---|---|---|---|
//! | `INSERT`, replacing a table | `table` | A tag on its snapshot | Moving `main` |
//! | `CREATE` | `create` | Its private name is empty again | Renaming it to another private name |
//! | `DROP` | `drop` | The relation is in its private namespace | Dropping that namespace |
//! | Changing a view | `unconditional`, `view` | The statement's token | Its key, or on some servers a guard in its history |
//! | `RENAME`, schemas | `unconditional`, `rename` | The change, with the statement's token | Its key, or else nothing: see `outstanding` |
//!
//! A [`Machine`] is one try. It hands out one [`Call`] at a time, and is resumed with the [`Reply`]. The `catalog` crate
//! carries the calls out over HTTP, and the simulator against a model. The scheduler decides when to try again, and
//! when to give up.

mod call;
mod committer;
mod create;
mod drop;
mod history;
mod key;
mod machine;
mod note;
mod outcome;
mod outstanding;
mod place;
mod probe;
mod rename;
mod sabotage;
mod statement;
mod table;
mod unconditional;
pub mod validation;
mod view;

pub use self::call::{Answer, Call, Content, EarlierMetadata, Namespace, Relation, Reply, Request};
pub use self::history::{Ancestor, History, Version};
pub use self::key::{KeyClock, LoggedKey};
pub use self::machine::{Machine, Step};
pub use self::note::{Delivery, Note};
pub use self::outcome::{Problem, Settled, Unsettled, Verdict, will_pass};
pub use self::outstanding::{LONGEST_DELAY, Outstanding};
pub use self::place::{Kind, Place, is_private, private_mark, private_name};
pub use self::sabotage::Sabotage;
pub use self::statement::{Change, Statement, Try};

/// How long a snapshot that has been built keeps every collector from its files and private names. This is not a
/// setting, because clusters that do not know of each other must agree on it.
pub const LEASE: std::time::Duration = std::time::Duration::from_secs(3600);

type Result<T, E = holdfast_protocol::QueryError> = std::result::Result<T, E>;
