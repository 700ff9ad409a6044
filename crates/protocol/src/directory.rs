//! What a coordinator writes to a link: the scheduler's messages, and news of the cluster's other nodes.
//!
//! The news is a hint on which no result depends, so it has no place in the session.

use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::{Envelope, NodeId, ToWorker};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[expect(clippy::large_enum_variant, reason = "most frames are messages")]
pub enum Frame {
    Message(Envelope<ToWorker>),
    /// Sent when the link opens, and whenever it changes.
    Coordinators(CoordinatorList),
    /// Likewise.
    Homes(HomesChange),
}

/// The coordinators that a worker should dial.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct CoordinatorList {
    pub urls: Vec<Arc<str>>,
    /// Whether the sender reaches the ledger, and so would learn of a new coordinator.
    pub is_current: bool,
}

/// A worker that may hold partial results.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Home {
    pub id: NodeId,
    pub url: Arc<str>,
}

/// How the list of homes differs from the last on this link, which begins empty.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct HomesChange {
    pub joined: Vec<Home>,
    pub left: Vec<NodeId>,
}
