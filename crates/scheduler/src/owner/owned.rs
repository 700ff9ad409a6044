//! The queries that a scheduler has, and which of them it is dealing with, in case that makes it panic.

use std::collections::BTreeMap;
use std::ops::Deref;

use holdfast_protocol::QueryId;

use super::query::Query;

#[derive(Debug, Default)]
pub(super) struct Owned {
    by_id: BTreeMap<QueryId, Query>,
    /// The last that was handed out to be changed.
    pub in_hand: Option<QueryId>,
}

impl Owned {
    pub fn insert(&mut self, id: QueryId, query: Query) {
        self.by_id.insert(id, query);
    }

    pub fn remove(&mut self, id: &QueryId) -> Option<Query> {
        self.in_hand = Some(id.clone());
        self.by_id.remove(id)
    }

    pub fn get_mut(&mut self, id: &QueryId) -> Option<&mut Query> {
        self.in_hand = Some(id.clone());
        self.by_id.get_mut(id)
    }

    pub fn iter_mut(&mut self) -> impl Iterator<Item = (&QueryId, &mut Query)> {
        self.by_id.iter_mut().inspect(|(id, _)| self.in_hand = Some((*id).clone()))
    }

    pub fn values_mut(&mut self) -> impl Iterator<Item = &mut Query> {
        self.iter_mut().map(|(_, query)| query)
    }

    /// All of them, beginning at that position.
    pub fn round_from(&mut self, first: usize) -> impl Iterator<Item = &mut Query> {
        let mut all: Vec<_> = self.by_id.values_mut().collect();
        all.rotate_left(first);
        all.into_iter().inspect(|query| self.in_hand = Some(query.id().clone()))
    }
}

impl Deref for Owned {
    type Target = BTreeMap<QueryId, Query>;

    fn deref(&self) -> &Self::Target {
        &self.by_id
    }
}
