//! Readers of queries that other coordinators own, and that those could not be told of directly.
//!
//! A paused result goes on only if its owner hears of a reader, and coordinators need not reach each other. So these go
//! into this coordinator's heartbeat, which every owner reads from the ledger.

use std::collections::BTreeMap;

use holdfast_protocol::QueryId;

use super::query::READER_GONE_AFTER;
use crate::Time;

/// In one heartbeat. The latest go first, and each that waits asks again every second, so all get their turns.
const MOST_READERS: usize = 256;

/// For each query, the highest page that has lately been asked for, and when.
#[derive(Debug, Default)]
pub(super) struct Relay(BTreeMap<QueryId, (u64, Time)>);

impl Relay {
    pub fn note(&mut self, now: Time, query: &QueryId, page: u64) {
        let known = self.0.entry(query.clone()).or_insert((page, now));
        // Whoever waits is ahead of whoever is being served.
        if page >= known.0 {
            *known = (page, now);
        }
    }

    pub fn forget_old(&mut self, now: Time) {
        self.0.retain(|_, (_, at)| now - *at < READER_GONE_AFTER);
    }

    pub fn readers(&self) -> Vec<(QueryId, u64)> {
        let mut readers: Vec<_> = self.0.iter().collect();
        readers.sort_by_key(|(_, (_, at))| *at);
        readers.into_iter().rev().take(MOST_READERS).map(|(query, (page, _))| (query.clone(), *page)).collect()
    }
}
