//! Lets requests through to the back end only while the ledger is known to be the right one, and up to date.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, Mutex, OnceLock, PoisonError};

use async_trait::async_trait;

use super::identity::Identity;
use crate::LedgerError;
use crate::kv::{Create, Created, Kv, Pair, Read, Write};

/// What a node has proved of its ledger and store.
pub(crate) struct Proved {
    /// The text of the store's marker.
    pub pairing: String,
    pub identity: Identity,
}

pub(crate) struct Gate {
    /// For those who do the checking.
    pub back_end: Arc<dyn Kv>,
    proved: OnceLock<Proved>,
    /// Why the last try at that proof failed.
    obstacle: Mutex<String>,
    /// Makes the error for which the gate was shut.
    shut_by: OnceLock<fn() -> LedgerError>,
    /// Whether this node has changed a query since it last had the store witness the ledger's progress.
    pub unwitnessed: AtomicBool,
}

impl Gate {
    pub fn new(back_end: Arc<dyn Kv>) -> Self {
        let obstacle = Mutex::new("it has not answered yet".into());
        let (shut_by, unwitnessed) = Default::default();
        Self { back_end, proved: OnceLock::new(), obstacle, shut_by, unwitnessed }
    }

    pub fn open(&self, pairing: String, identity: Identity) {
        self.proved.get_or_init(|| Proved { pairing, identity });
    }

    pub fn check(&self) -> Result<&Proved, LedgerError> {
        if let Some(error) = self.shut_by.get() {
            return Err(error());
        }
        let unpaired = || LedgerError::Unpaired(self.obstacle.lock().unwrap_or_else(PoisonError::into_inner).clone());
        self.proved.get().ok_or_else(unpaired)
    }

    pub fn note_obstacle(&self, error: &LedgerError) {
        *self.obstacle.lock().unwrap_or_else(PoisonError::into_inner) = error.to_string();
    }

    /// Shuts the gate for good if the answer shows that the proof no longer holds.
    pub fn screen<T>(&self, answer: Result<T, LedgerError>) -> Result<T, LedgerError> {
        let shut = |error| _ = self.shut_by.set(error);
        match answer {
            Err(LedgerError::Rewound) => shut(|| LedgerError::Rewound),
            Err(LedgerError::CondemnedWithoutProof) => shut(|| LedgerError::CondemnedWithoutProof),
            Err(LedgerError::BehindStore) => shut(|| LedgerError::BehindStore),
            Err(LedgerError::OldStore) => shut(|| LedgerError::OldStore),
            Err(LedgerError::Adopted) => shut(|| LedgerError::Adopted),
            _ => {}
        }
        self.check().and(answer)
    }
}

#[async_trait]
impl Kv for Gate {
    async fn read(&self, reads: Vec<Read>) -> Result<Vec<Vec<Pair>>, LedgerError> {
        self.check()?;
        self.screen(self.back_end.read(reads).await)
    }

    async fn count(&self, prefix: String) -> Result<u64, LedgerError> {
        self.check()?;
        self.screen(self.back_end.count(prefix).await)
    }

    async fn create(&self, create: Create) -> Result<Created, LedgerError> {
        self.check()?;
        let created = self.back_end.create(create).await;
        self.unwitnessed.store(true, Relaxed);
        self.screen(created)
    }

    async fn write(&self, writes: Vec<Write>) -> Result<(), LedgerError> {
        self.check()?;
        let acknowledges = writes.iter().any(|write| matches!(write, Write::Raise(..) | Write::RaiseIfSet(..)));
        let written = self.back_end.write(writes).await;
        self.unwitnessed.fetch_or(acknowledges, Relaxed);
        self.screen(written)
    }

    fn is_atomic(&self) -> bool {
        self.back_end.is_atomic()
    }

    fn is_behind(&self) -> bool {
        self.back_end.is_behind()
    }

    async fn compact(&self) -> Result<(), LedgerError> {
        self.check()?;
        self.back_end.compact().await
    }

    async fn location(&self) -> Result<String, LedgerError> {
        self.back_end.location().await
    }
}
