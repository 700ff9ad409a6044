//! Notices a ledger that has gone back in time, as one does that is restored from a copy.
//!
//! Such a ledger would run queries again under the names of their first run, and publish other pages under numbers that
//! clients have read. So it holds a sequence number that only ever rises, and has two witnesses: each running
//! coordinator remembers the highest number that it has seen, and the store holds one (see `sequence`). The
//! number rises within a round or two of any change to a query. On etcd, each reply's revision is checked as well.
//!
//! The same rounds keep the ledger's [clock](crate::Clock) for a time when no coordinator runs.

use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use prost::Message;
use tokio::task::{JoinError, JoinHandle};
use tokio::time::timeout;

use crate::clock::ORIGIN;
use crate::heartbeats::{heartbeats_in, latest_time};
use crate::identity::Identity;
use crate::kv::{Read, Write};
use crate::log::mark;
use crate::{Ledger, LedgerError, keys};

/// The most that the clock is set back when every coordinator has stopped.
const SAVE_TIME_EVERY_SECONDS: u64 = 5;
/// An idle coordinator compares the number with the store's this often, in case another copy of the ledger is in use.
const LOOK_AT_STORE_EVERY: Duration = Duration::from_secs(10);
/// A coordinator starts though the store or the ledger takes no writes, and raises the number once they do.
const LONGEST_WAIT_FOR_FIRST_RAISE: Duration = Duration::from_secs(2);
/// What earlier builds wrote to condemn a ledger.
pub(crate) const UNNAMED_VERDICT: &str = "yes";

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
pub(crate) struct Marks {
    sequence: u64,
    /// Since the clock's origin.
    seconds: u64,
}

impl Witness {
    /// Opens the gate, unless the ledger or the store is older than the other.
    pub(crate) async fn start(ledger: Ledger, pairing: String, identity: Identity) -> Result<Self, LedgerError> {
        ledger.check_ledger_is_current().await?;
        let asked = Instant::now();
        let mut witness =
            Self { ledger, pairing, identity, seen: Marks::default(), telling: None, told_at: asked, untold: false };
        witness.seen = witness.condemn_if_rewound(witness.read_marks().await).await?;
        witness.ledger.check_store_is_current().await?;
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

    /// In time the old ledger would reach the numbers that gave it away, and pass for sound. That is no reason to
    /// condemn it for [`LedgerError::BehindStore`]: a node that is refused raises no number.
    ///
    /// The verdict names its ledger, since a new one at the same address looks just like one that has gone back.
    async fn condemn_if_rewound<T>(&self, outcome: Result<T, LedgerError>) -> Result<T, LedgerError> {
        if matches!(outcome, Err(LedgerError::Rewound)) {
            let verdicts =
                [keys::CONDEMNED, keys::REWOUND].map(|key| Write::Put(key.into(), self.pairing.clone().into()));
            let _ = self.ledger.gate.back_end.write(verdicts.into()).await;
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

        let marks =
            [(keys::SEQUENCE, self.seen.sequence, next.sequence), (keys::TIME, self.seen.seconds, next.seconds)];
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
        if self.telling.is_none() && (self.untold || self.told_at.elapsed() >= LOOK_AT_STORE_EVERY) {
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

    async fn read_marks(&self) -> Result<Marks, LedgerError> {
        let (marks, identity) = self.ledger.read_marks(&self.pairing).await?;
        if marks.sequence < self.seen.sequence || marks.seconds < self.seen.seconds {
            return Err(LedgerError::Rewound);
        }
        if identity.as_ref() == Some(&self.identity) { Ok(marks) } else { Err(LedgerError::Adopted) }
    }
}

impl Ledger {
    /// Reads all that a round needs in one request. Fails if the ledger has been replaced by another, or condemned.
    pub(crate) async fn read_marks(&self, own_pairing: &str) -> Result<(Marks, Option<Identity>), LedgerError> {
        let reads = [
            Read::Mark(keys::SEQUENCE.into()),
            Read::Mark(keys::TIME.into()),
            Read::Get(keys::IDENTITY.into()),
            Read::Get(keys::REWOUND.into()),
            Read::Mark(keys::PURGED.into()),
            Read::Get(keys::CONDEMNED.into()),
            Read::Get(keys::PAIRING.into()),
        ];
        let [sequence, seconds, mut identity, earlier_verdict, purged, mut verdict, pairing] =
            self.gate.back_end.read_each(reads).await?;
        // Once the archive has begun, the key in which earlier releases have their verdict only shuts those out.
        verdict.extend(earlier_verdict.into_iter().filter(|_| purged.is_empty()));
        if pairing.iter().any(|pair| pair.value != own_pairing) {
            return Err(LedgerError::OtherLedger);
        }
        if verdict.iter().any(|pair| pair.value == own_pairing || pair.value == UNNAMED_VERDICT) {
            return Err(LedgerError::Rewound);
        }
        let [sequence, seconds] = [sequence, seconds].map(|mut found| found.pop().map_or(Ok(0), mark));
        let identity = identity.pop().map(|pair| Identity::decode(pair.value)).transpose()?;
        Ok((Marks { sequence: sequence?, seconds: seconds? }, identity))
    }
}
