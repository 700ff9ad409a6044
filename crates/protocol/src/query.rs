//! What is fixed about a query when it is accepted.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::Limits;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Class {
    Dashboard,
    #[default]
    Adhoc,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum QueryState {
    Queued,
    Running,
    Complete,
    Failed,
    Cancelled,
}

/// How much is spent in advance to make a loss cheap. The promises hold under each.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Durability {
    /// Any loss starts the query again. The yardstick for what recovery saves.
    Restart,
    /// Only the tasks whose output was lost and is still needed run again.
    Lineage,
    /// Lineage, and a worker with a notice saves its outputs.
    Drain,
    /// Every output is saved before it is reported.
    WriteThrough,
    /// Drain, and outputs are saved in the background once they are worth the upload.
    #[default]
    Adaptive,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Column {
    pub name: String,
    /// The SQL name of the type, such as `decimal(15,2)`.
    #[serde(rename = "type")]
    pub sql_type: String,
}

/// The facts that every task of a query must agree on.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct QueryContext {
    pub user: String,
    pub class: Class,
    pub durability: Durability,
    pub page_rows: u32,
    /// The value of `now()`, in microseconds since 1970, by the wall clock of the node that accepted the query.
    pub accepted_at_us: i64,
    /// The same moment on the ledger's clock, which all coordinators share. Order, time limits and expiry go by it.
    pub ledger_time_us: i64,
    /// Where a table's name is looked for, unless the name says.
    pub catalog: String,
    pub schema: String,
    /// A name such as `Europe/Paris`, or an offset such as `+05:30`.
    pub time_zone: String,
    pub limits: Limits,
    /// Whose work it may reuse: these bytes are part of every key. With `None` it neither uses nor keeps any.
    pub reuse_scope: Option<Bytes>,
    /// That of its first owner.
    pub timeline: crate::Timeline,
    /// Those that it runs without.
    pub disabled_optimizations: crate::Optimizations,
}

impl Default for QueryContext {
    fn default() -> Self {
        Self {
            user: String::new(),
            class: Class::default(),
            durability: Durability::default(),
            page_rows: 20_000,
            accepted_at_us: 0,
            ledger_time_us: 0,
            catalog: "holdfast".into(),
            schema: "default".into(),
            time_zone: "UTC".into(),
            limits: Limits::default(),
            reuse_scope: None,
            timeline: Default::default(),
            disabled_optimizations: Default::default(),
        }
    }
}
