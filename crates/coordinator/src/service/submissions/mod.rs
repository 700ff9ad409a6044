//! From a submission to an accepted query: admission, planning, and the one write to the ledger that makes it durable.
//!
//! An id is accepted once, however often it is submitted and to whichever coordinators. A repeat is answered by what became of the first.

mod accept;
mod admission;
mod deferred;
mod forestall;
mod forward;
mod hold;
mod in_doubt;
mod jobs;
mod overtaken;
mod plan;
mod submission;
mod submit;

use std::sync::Arc;

pub use deferred::{Deferred, LONGEST_DEFERRAL, Wanted};
use hold::Unstored;
use holdfast_protocol::QueryId;
use in_doubt::InDoubt;
use submission::Submitted;
pub use submission::{Request, Submission, parse_reuse, parse_zone};

use super::{OwnIds, Queries, Status};
use crate::context::NodeContext;
use crate::planning::Planning;
use crate::reuse::{Plans, ResultReuse};

pub struct Submissions {
    node: Arc<NodeContext>,
    queries: Arc<Queries>,
    own_ids: Arc<OwnIds>,
    reuse: Arc<ResultReuse>,
    /// By class, so that no dashboard waits behind the planning of large queries.
    planning: [Planning; 2],
    plans: Plans,
    deferred: Deferred,
    in_doubt: InDoubt,
    unstored: Unstored,
}

impl Submissions {
    /// `deferred` is shared with the driver, which offers it the records of quick reads.
    pub fn new(
        node: Arc<NodeContext>,
        queries: Arc<Queries>,
        own_ids: Arc<OwnIds>,
        reuse: Arc<ResultReuse>,
        deferred: Deferred,
    ) -> std::io::Result<Self> {
        let settings = &node.settings;
        let floor_bytes = settings.planning_memory() as usize / 2;
        let planning = || Planning::new(settings.planning_threads.into(), settings.planning_queue, floor_bytes);
        let (planning, plans) = ([planning()?, planning()?], Plans::new(settings.reuse_memory() / 2));
        let (in_doubt, unstored) = Default::default();
        Ok(Self { node, queries, own_ids, reuse, planning, plans, deferred, in_doubt, unstored })
    }

    /// Notes that a submission under this id may yet be accepted, so that no repeat of it is told otherwise.
    pub fn note_doubt(&self, query: &QueryId) {
        self.in_doubt.note(query);
    }
}
