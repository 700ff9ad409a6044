//! Lets requests through to the back end only while the ledger is known to be the right one, and up to date.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, Mutex, OnceLock, PoisonError};

use async_trait::async_trait;

use crate::LedgerError;
use crate::kv::{Create, Created, Kv, Pair, Read, Write};

pub(crate) struct Gate {
    /// For those who do the checking.
    pub back_end: Arc<dyn Kv>,
    /// The text of the store's marker, once it has been found to be this ledger's.
    pub pairing: OnceLock<String>,
    /// Why the last try to find that out failed.
    obstacle: Mutex<String>,
    rewound: AtomicBool,
    behind_store: AtomicBool,
    /// Whether this node has changed a query since it last had the store witness the ledger's progress.
    pub unwitnessed: AtomicBool,
}

impl Gate {
    pub fn new(back_end: Arc<dyn Kv>) -> Self {
        let obstacle = Mutex::new("it has not answered yet".into());
        let (rewound, behind_store, unwitnessed) = Default::default();
        Self { back_end, pairing: OnceLock::new(), obstacle, rewound, behind_store, unwitnessed }
    }

    pub fn check(&self) -> Result<(), LedgerError> {
        if self.rewound.load(Relaxed) {
            return Err(LedgerError::Rewound);
        }
        if self.behind_store.load(Relaxed) {
            return Err(LedgerError::BehindStore);
        }
        let unpaired = || LedgerError::Unpaired(self.obstacle.lock().unwrap_or_else(PoisonError::into_inner).clone());
        self.pairing.get().map(drop).ok_or_else(unpaired)
    }

    pub fn note_obstacle(&self, error: &LedgerError) {
        *self.obstacle.lock().unwrap_or_else(PoisonError::into_inner) = error.to_string();
    }

    /// Shuts the gate for good if the answer shows that the ledger has gone back in time, or may have.
    pub fn screen<T>(&self, answer: Result<T, LedgerError>) -> Result<T, LedgerError> {
        match answer {
            Err(LedgerError::Rewound) => self.rewound.store(true, Relaxed),
            Err(LedgerError::BehindStore) => self.behind_store.store(true, Relaxed),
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
        let acknowledges = writes.iter().any(|write| matches!(write, Write::Raise(..)));
        let written = self.back_end.write(writes).await;
        self.unwitnessed.fetch_or(acknowledges, Relaxed);
        self.screen(written)
    }

    async fn compact(&self) -> Result<(), LedgerError> {
        self.check()?;
        self.back_end.compact().await
    }
}
