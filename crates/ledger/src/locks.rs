//! Locks for writes to a catalog that cannot keep them apart itself.
//!
//! This is Lamport's bakery. A write says which locks it wants, and then draws a ticket above all that it sees. It waits
//! for each rival that has a lower ticket, or none yet. Neither key ever changes, and both stay until the query is
//! retired. So a successor has what its predecessor had, and no clock frees a lock.

mod cancels;
pub(crate) mod unknown_commits;

use std::collections::HashMap;

use bytes::{Buf, Bytes};
use holdfast_protocol::{Lock, QueryId};

use crate::kv::{Create, Read, Write};
use crate::{Ledger, LedgerError, keys};

/// Both by the key of their write's locks.
struct Queue {
    locks: HashMap<String, Vec<Lock>>,
    tickets: HashMap<String, u64>,
}

impl Ledger {
    /// Joins the queue, unless the write is in it already. Returns whether it has its locks now. Every call for one
    /// write must name the same.
    pub async fn try_lock(&self, query: &QueryId, token: &str, locks: &[Lock]) -> Result<bool, LedgerError> {
        let (own, mut queue) = (keys::lock(query, token), self.queue().await?);
        if !queue.tickets.contains_key(&own) {
            let words = locks.iter().flat_map(|lock| [lock.name, lock.group]);
            self.create_unless_retired(query, own.clone(), words.flat_map(u64::to_be_bytes).collect()).await?;
            let ticket = self.queue().await?.tickets.into_values().max().map_or(0, |highest| highest + 1);
            self.create_unless_retired(query, format!("{own}{}", keys::TICKET), ticket.to_be_bytes().into()).await?;
            queue = self.queue().await?;
        }
        let place = |key: &String| (queue.tickets.get(key).copied(), key.clone());
        if place(&own).0.is_none() {
            return Err(LedgerError::Unavailable(format!("query {query} has ended")));
        }
        for (key, theirs) in &queue.locks {
            let is_rival = theirs.iter().any(|theirs| locks.iter().any(|ours| ours.excludes(theirs)));
            let Some(rival) = keys::id_in(key, keys::LOCK).filter(|_| is_rival && place(key) < place(&own)) else {
                continue;
            };
            let live = keys::record(&rival, 0);
            let [found] = self.kv.read_each([Read::Keys(live.clone())]).await?;
            if found.iter().any(|pair| pair.key == live) {
                return Ok(false);
            }
            // An earlier release has retired it.
            self.kv.write(vec![Write::DeletePrefix(key.clone())]).await?;
        }
        Ok(true)
    }

    async fn create_unless_retired(&self, query: &QueryId, key: String, value: Vec<u8>) -> Result<(), LedgerError> {
        let create = Create { key, value: value.into(), fence: Some(keys::ended(query)), ..Create::default() };
        self.create_unless_archived(query, create).await.map(drop)
    }

    async fn queue(&self) -> Result<Queue, LedgerError> {
        let [pairs] = self.kv.read_each([Read::all(keys::LOCK)]).await?;
        let mut queue = Queue { locks: HashMap::new(), tickets: HashMap::new() };
        for mut pair in pairs {
            match pair.key.strip_suffix(keys::TICKET) {
                Some(key) => queue.tickets.extend(pair.value.try_get_u64().ok().map(|ticket| (key.into(), ticket))),
                None => drop(queue.locks.insert(pair.key, decode(pair.value))),
            }
        }
        Ok(queue)
    }
}

fn decode(mut value: Bytes) -> Vec<Lock> {
    std::iter::from_fn(|| Some(Lock { name: value.try_get_u64().ok()?, group: value.try_get_u64().ok()? })).collect()
}
