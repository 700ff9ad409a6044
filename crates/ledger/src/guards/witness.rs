//! Notices a ledger that has gone back in time, as one does that is restored from a copy.
//!
//! Such a ledger would run queries again under the names of their first run, and publish other pages under numbers that
//! clients have read. So it holds a sequence number that only ever rises, and has two witnesses: each running
//! coordinator remembers the highest number that it has seen, and the store holds one (see `sequence`). The
//! number rises within a round or two of any change to a query. On etcd, each reply's revision is checked as well.
//!
//! [`LedgerError::Rewound`] stops the whole cluster, so it takes one of three proofs:
//!
//! 1. A mark is lower than this node has seen it.
//! 2. The store that this node has been using holds a higher number under this cluster's own id.
//! 3. A majority of etcd's members reply with a lower revision than this node has seen.
//!
//! The same rounds keep the ledger's [clock](crate::Clock) for a time when no coordinator runs.

use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use prost::Message;
use tokio::task::{JoinError, JoinHandle};
use tokio::time::timeout;

use super::condemnation;
use super::identity::Identity;
use crate::clock::ORIGIN;
use crate::heartbeats::{heartbeats_in, latest_time};
use crate::kv::{Read, Write};
use crate::log::mark;
use crate::{Ledger, LedgerError, keys};

/// The most that the clock is set back when every coordinator has stopped.
const SAVE_TIME_EVERY_SECONDS: u64 = 5;
/// An idle coordinator compares the number with the store's this often, in case another copy of the ledger is in use.
const LOOK_AT_STORE_EVERY: Duration = Duration::from_secs(10);
/// A coordinator starts though the store or the ledger takes no writes, and raises the number once they do.
const LONGEST_WAIT_FOR_FIRST_RAISE: Duration = Duration::from_secs(2);

pub struct Witness {
    ledger: Ledger,
    /// That of the ledger which it has seen. Another may come to have the same address.
    pairing: String,
    identity: Identity,
    seen: Marks,
    /// Tells the store of a number. Nothing waits for it, so a store in trouble only leaves an older number there.
    telling: Option<JoinHandle<Result<(), LedgerError>>>,
    told_at: Instant,
    untold: bool,
}

#[derive(Clone, Copy, Default)]
struct Marks {
    sequence: u64,
    /// Since the clock's origin.
    seconds: u64,
    /// A sequence number that the store has taken.
    witnessed: u64,
}

impl Witness {
    /// Opens the gate, unless the ledger or the store is older than the other.
    pub(crate) async fn start(ledger: Ledger, pairing: String, identity: Identity) -> Result<Self, LedgerError> {
        ledger.check_ledger_is_current().await?;
        let asked = Instant::now();
        let mut witness =
            Self { ledger, pairing, identity, seen: Marks::default(), telling: None, told_at: asked, untold: false };
        witness.seen = witness.read_marks().await?;
        witness.ledger.check_store_is_current().await?;
        witness.ledger.check_store_has_number(witness.seen.witnessed).await?;
        let [pairs] = witness.ledger.gate.back_end.read_each([Read::all(keys::HEARTBEAT)]).await?;
        witness.ledger.clock.observe(asked, latest_time(&heartbeats_in(&pairs), witness.seen.seconds));
        witness.ledger.gate.open(witness.pairing.clone(), witness.identity.clone());

        witness.tell_store();
        if let Some(raising) = &mut witness.telling
            && let Ok(outcome) = timeout(LONGEST_WAIT_FOR_FIRST_RAISE, raising).await
        {
            let outcome = witness.note_telling(outcome);
            witness.condemn_if_rewound(outcome).await?;
        }
        Ok(witness)
    }

    /// Call about twice a second. After [`LedgerError::Rewound`] the ledger serves nothing, on this node or any other.
    pub async fn round(&mut self) -> Result<(), LedgerError> {
        let gate = self.ledger.gate.clone();
        let outcome = gate.screen(self.advance().await);
        self.condemn_if_rewound(outcome).await
    }

    /// [`LedgerError::BehindStore`] needs no mark in the ledger: a node that is refused raises no number.
    async fn condemn_if_rewound<T>(&self, outcome: Result<T, LedgerError>) -> Result<T, LedgerError> {
        if matches!(outcome, Err(LedgerError::Rewound)) {
            let _ = self.ledger.condemn(&self.pairing).await;
        }
        outcome
    }

    async fn advance(&mut self) -> Result<(), LedgerError> {
        let gate = self.ledger.gate.clone();
        let before = self.seen;
        self.seen = self.read_marks().await?;
        gate.check()?;
        let mut next = self.seen;
        let seconds = (self.ledger.clock.earliest() - ORIGIN).as_secs();
        if seconds >= next.seconds + SAVE_TIME_EVERY_SECONDS {
            next.seconds = seconds;
        }
        // While a peer keeps raising the number it does so for all, and this node's turn comes when it stops.
        let raises = next.sequence == before.sequence && gate.unwitnessed.swap(false, Relaxed);
        next.sequence += u64::from(raises);
        next.witnessed = next.witnessed.max(self.ledger.sequence_in_proven_store());

        let marks = [
            (keys::SEQUENCE, self.seen.sequence, next.sequence),
            (keys::TIME, self.seen.seconds, next.seconds),
            (keys::WITNESSED, self.seen.witnessed, next.witnessed),
        ];
        let risen = marks.into_iter().filter(|(_, was, is)| is > was);
        let writes: Vec<Write> = risen.map(|(key, _, is)| Write::Raise(key.into(), is)).collect();
        if !writes.is_empty() {
            gate.back_end.write(writes).await.inspect_err(|_| _ = gate.unwitnessed.fetch_or(raises, Relaxed))?;
        }
        self.seen = next;
        self.untold |= raises;
        if let Some(telling) = self.telling.as_mut().filter(|telling| telling.is_finished()) {
            let outcome = telling.await;
            self.note_telling(outcome)?;
        }
        let is_due = self.untold || self.told_at.elapsed() >= LOOK_AT_STORE_EVERY || self.ledger.is_store_contested();
        if self.telling.is_none() && is_due {
            self.tell_store();
        }
        Ok(())
    }

    fn tell_store(&mut self) {
        let ledger = self.ledger.clone();
        let telling = async move { ledger.tell_store().await };
        (self.telling, self.told_at, self.untold) = (Some(tokio::spawn(telling)), Instant::now(), false);
    }

    /// Fails only if the ledger or the store has turned out to be behind.
    fn note_telling(&mut self, outcome: Result<Result<(), LedgerError>, JoinError>) -> Result<(), LedgerError> {
        self.telling = None;
        match outcome {
            Ok(Err(error)) if error.is_final() => self.ledger.gate.screen(Err(error)),
            _ => Ok(()),
        }
    }

    /// Reads all that a round needs in one request. Fails if the ledger has been replaced, condemned, set back or adopted.
    async fn read_marks(&self) -> Result<Marks, LedgerError> {
        let [condemned, proven] = condemnation::reads();
        let [sequence, seconds, witnessed] =
            [keys::SEQUENCE, keys::TIME, keys::WITNESSED].map(|it| Read::Mark(it.into()));
        let [identity, pairing] = [keys::IDENTITY, keys::PAIRING].map(|key| Read::Get(key.into()));
        let reads = [sequence, seconds, witnessed, identity, condemned, proven, pairing];
        let [sequence, seconds, witnessed, mut identity, verdicts @ .., pairing] =
            self.ledger.gate.back_end.read_each(reads).await?;
        if pairing.iter().any(|pair| pair.value != self.pairing) {
            return Err(LedgerError::OtherLedger);
        }
        condemnation::check(&self.pairing, verdicts)?;
        let [sequence, seconds, witnessed] = [sequence, seconds, witnessed].map(|mut it| it.pop().map_or(Ok(0), mark));
        let marks = Marks { sequence: sequence?, seconds: seconds?, witnessed: witnessed? };
        let has_fallen = marks.sequence < self.seen.sequence || marks.seconds < self.seen.seconds;
        match identity.pop() {
            Some(pair) if Identity::decode(&pair.value[..])? != self.identity => Err(LedgerError::Adopted),
            Some(pair) if !has_fallen => {
                self.ledger.gate.back_end.guard_writes(pair);
                Ok(marks)
            }
            None if !has_fallen => Err(LedgerError::Unavailable(format!("{} is gone", keys::IDENTITY))),
            _ => Err(LedgerError::Rewound),
        }
    }
}
