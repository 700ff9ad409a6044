//! The waiting appends that a commit makes along with its own.
//!
//! Each is made once by the rule for any intent: a record is offered for a position only if no earlier one has its receipt.

use std::sync::Arc;

use super::Warehouse;
use super::record::{Receipt, State};
use crate::write::{Append, Commit, Status};

pub struct Followers {
    /// The commit's own append. `None` if it takes no others along.
    leader: Option<Arc<Append>>,
    appends: Vec<Arc<Append>>,
}

impl Followers {
    pub fn of(commit: &Commit) -> Self {
        Self { leader: Append::of(commit), appends: Vec::new() }
    }

    /// Adds the appends that have begun to wait.
    pub fn gather(&mut self, warehouse: &Warehouse) {
        if let Some(leader) = &self.leader {
            warehouse.waiting.take(leader, &mut self.appends);
        }
    }

    /// Keeps only those that `state` shows to have no receipt, which another owner may have written.
    pub async fn keep_unsettled(&mut self, warehouse: &Warehouse, state: &State) {
        let log = &warehouse.log;
        for append in std::mem::take(&mut self.appends) {
            let look = async {
                log.receipt(&append.intent.token, log.before(&append.intent, state).await? + 1..=state.position).await
            };
            if matches!(look.await, Ok(None)) {
                self.appends.push(append);
            }
        }
    }

    pub fn tokens(&self) -> Vec<String> {
        self.appends.iter().map(|append| append.intent.token.clone()).collect()
    }

    /// The leader and its followers, if it has any.
    pub fn group(&self) -> Option<Vec<Arc<Append>>> {
        (!self.appends.is_empty()).then(|| self.leader.iter().chain(&self.appends).cloned().collect())
    }

    /// Leaves them to their own tries, and takes no more.
    pub fn disband(&mut self) {
        (self.leader, self.appends) = (None, Vec::new());
    }

    /// Names them in a receipt that is about to be offered, unless that makes no change.
    pub fn sign(&self, receipt: &mut Receipt) {
        for append in self.appends.iter().filter(|_| !receipt.edits.is_empty()) {
            append.set_status(Status::Offered);
            receipt.followers.insert(append.intent.token.clone(), append.query.to_string());
        }
    }

    /// For when no offer of the commit can arrive any more. `receipt` is the commit's own, if it has one with a head.
    pub fn settle(&self, receipt: Option<&Receipt>) {
        for append in &self.appends {
            let is_made = receipt.is_some_and(|it| it.is_for(&append.intent.token));
            append.set_status(if is_made { Status::Applied } else { Status::NotMade });
        }
    }
}
