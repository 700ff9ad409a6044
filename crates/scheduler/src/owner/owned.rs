//! The queries that a scheduler has, and which of them it is dealing with, in case that makes it crash.

use std::collections::BTreeMap;
use std::ops::Deref;
use std::sync::{Arc, Mutex};

use holdfast_protocol::QueryId;

use super::query::Query;

/// The query that is being dealt with. Clones are the same, so another thread can read it after a crash.
#[derive(Clone, Debug, Default)]
pub struct InHand(Arc<Mutex<Option<QueryId>>>);

impl InHand {
    /// It never waits, since the thread that crashed may have the lock.
    pub fn get(&self) -> Option<QueryId> {
        self.0.try_lock().ok()?.clone()
    }

    pub(super) fn set(&self, query: Option<QueryId>) {
        if let Ok(mut in_hand) = self.0.lock() {
            *in_hand = query;
        }
    }
}

impl From<QueryId> for InHand {
    fn from(query: QueryId) -> Self {
        Self(Arc::new(Mutex::new(Some(query))))
    }
}

#[derive(Debug, Default)]
pub(super) struct Owned {
    by_id: BTreeMap<QueryId, Query>,
    /// The last that was handed out to be changed.
    pub in_hand: InHand,
}

impl Owned {
    pub fn insert(&mut self, id: QueryId, query: Query) {
        self.by_id.insert(id, query);
    }

    pub fn remove(&mut self, id: &QueryId) -> Option<Query> {
        self.in_hand.set(Some(id.clone()));
        self.by_id.remove(id)
    }

    pub fn get_mut(&mut self, id: &QueryId) -> Option<&mut Query> {
        self.in_hand.set(Some(id.clone()));
        self.by_id.get_mut(id)
    }

    pub fn iter_mut(&mut self) -> impl Iterator<Item = (&QueryId, &mut Query)> {
        self.by_id.iter_mut().inspect(|(id, _)| self.in_hand.set(Some((*id).clone())))
    }

    pub fn values_mut(&mut self) -> impl Iterator<Item = &mut Query> {
        self.iter_mut().map(|(_, query)| query)
    }

    /// All of them, beginning at that position.
    pub fn round_from(&mut self, first: usize) -> impl Iterator<Item = &mut Query> {
        let mut all: Vec<_> = self.by_id.values_mut().collect();
        all.rotate_left(first);
        all.into_iter().inspect(|query| self.in_hand.set(Some(query.id().clone())))
    }
}

impl Deref for Owned {
    type Target = BTreeMap<QueryId, Query>;

    fn deref(&self) -> &Self::Target {
        &self.by_id
    }
}
