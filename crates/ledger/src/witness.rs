//! Notices a ledger that has gone back in time, as one does that is restored from a copy.
//!
//! Such a ledger would run queries again under the names of their first run, and publish other pages under numbers that
//! clients have read. So it holds a sequence number that only ever rises, and has two witnesses: each running
//! coordinator remembers the highest number that it has seen, and the store holds one for the coordinators to come. The
//! number rises within a round or two of any change to a query. On etcd, each reply's revision is checked as well.
//!
//! The same rounds keep the ledger's [clock](crate::Clock) for a time when no coordinator runs.

use std::sync::atomic::Ordering::Relaxed;
use std::time::Instant;

use holdfast_protocol::keys::SEQUENCE;
use object_store::ObjectStoreExt;
use tokio::task::JoinHandle;

use crate::clock::ORIGIN;
use crate::heartbeats::{heartbeats_in, latest_time};
use crate::kv::{Read, Write};
use crate::log::mark;
use crate::{Ledger, LedgerError, keys};

/// The most that the clock is set back when every coordinator has stopped.
const SAVE_TIME_EVERY_SECONDS: u64 = 5;

pub struct Witness {
    ledger: Ledger,
    seen: Marks,
    /// Tells the store of a number. Nothing waits for it, so a store in trouble only leaves an older number there.
    telling: Option<JoinHandle<()>>,
    untold: bool,
}

#[derive(Clone, Copy, Default)]
struct Marks {
    sequence: u64,
    /// Since the clock's origin.
    seconds: u64,
}

impl Witness {
    pub(crate) async fn start(ledger: Ledger) -> Result<Self, LedgerError> {
        // The store is written last, so it is read first.
        let sequence = ledger.read_text(SEQUENCE).await?.and_then(|text| text.parse().ok()).unwrap_or(0);
        let mut witness = Self { ledger, seen: Marks { sequence, seconds: 0 }, telling: None, untold: false };
        let asked = Instant::now();
        witness.seen = witness.condemn_if_rewound(witness.read_marks().await).await?;
        let [pairs] = witness.ledger.gate.back_end.read_each([Read::all(keys::HEARTBEAT)]).await?;
        witness.ledger.clock.observe(asked, latest_time(&heartbeats_in(&pairs), witness.seen.seconds));
        Ok(witness)
    }

    /// Call about twice a second. After [`LedgerError::Rewound`] the ledger serves nothing, on this node or any other.
    pub async fn round(&mut self) -> Result<(), LedgerError> {
        let gate = self.ledger.gate.clone();
        let outcome = gate.screen(self.advance().await);
        self.condemn_if_rewound(outcome).await
    }

    /// In time the old ledger would reach the numbers that gave it away, and pass for sound.
    async fn condemn_if_rewound<T>(&self, outcome: Result<T, LedgerError>) -> Result<T, LedgerError> {
        if matches!(outcome, Err(LedgerError::Rewound)) {
            let _ = self.ledger.gate.back_end.write(vec![Write::Put(keys::REWOUND.into(), "yes".into())]).await;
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
        self.tell_store();
        Ok(())
    }

    fn tell_store(&mut self) {
        if self.untold && self.telling.as_ref().is_none_or(JoinHandle::is_finished) {
            let (store, number) = (self.ledger.store.clone(), self.seen.sequence.to_string());
            self.telling = Some(tokio::spawn(async move { drop(store.put(&SEQUENCE.into(), number.into()).await) }));
            self.untold = false;
        }
    }

    async fn read_marks(&self) -> Result<Marks, LedgerError> {
        let reads = [Read::Mark(keys::SEQUENCE.into()), Read::Mark(keys::TIME.into()), Read::Get(keys::REWOUND.into())];
        let [mut sequence, mut seconds, rewound] = self.ledger.gate.back_end.read_each(reads).await?;
        let marks =
            Marks { sequence: sequence.pop().map_or(Ok(0), mark)?, seconds: seconds.pop().map_or(Ok(0), mark)? };
        if marks.sequence < self.seen.sequence || marks.seconds < self.seen.seconds || !rewound.is_empty() {
            return Err(LedgerError::Rewound);
        }
        Ok(marks)
    }
}
