//! The audit log: a line of JSON in the store for every statement, in a folder for each day.
//!
//! An accepted query gets its line when it has ended, by way of the ledger, so no loss can drop it. A statement that
//! never became a query has nothing in the ledger, and a flood of them must not fill it: its line goes straight to the
//! store, together with all others that are waiting. A line may be written twice, and is read once.

mod files;
mod line;
mod transfer;

use std::sync::Arc;
use std::time::Duration;

pub use files::Files;
use holdfast_protocol::QueryError;
use holdfast_retry::Backoff;
pub use line::Statement;
use object_store::ObjectStore;
use parking_lot::Mutex;
use tokio::sync::{Notify, watch};
use tokio::time::{sleep, timeout};
pub use transfer::transfer_ended_queries;

use self::line::Line;

/// How long a line that nobody waits for may lie in memory. Each write is an object, and has its price.
const LINGER: Duration = Duration::from_secs(2);
/// A store in trouble must not keep errors from their clients.
const LONGEST_WAIT: Duration = Duration::from_secs(1);
const BACKOFF: Backoff = Backoff::steady(1000);
const MAX_WAITING_BYTES: usize = 32 << 20;

pub struct AuditLog {
    pub files: Files,
    waiting: Mutex<Waiting>,
    hurry: Notify,
    /// How many lines are in the store, of all that have waited here.
    written: watch::Sender<u64>,
}

#[derive(Default)]
struct Waiting {
    lines: Vec<Line>,
    bytes: usize,
    ever: u64,
    dropped: u64,
}

impl AuditLog {
    pub fn new(store: Arc<dyn ObjectStore>) -> Self {
        Self {
            files: Files::new(store),
            waiting: Mutex::default(),
            hurry: Notify::new(),
            written: watch::Sender::new(0),
        }
    }

    /// A final refusal is in the store before its client hears of it. One that invites another try is not waited for,
    /// since those come in floods, just when the store may be the trouble.
    pub async fn refused(&self, statement: Statement<'_>, error: &QueryError) {
        self.add(Line::without_query(statement, Some(error)));
        if !error.code.retryable() {
            self.flush().await;
        }
    }

    /// A statement such as `USE` or `PREPARE`, which reads no rows.
    pub fn changed_session(&self, statement: Statement<'_>) {
        self.add(Line::without_query(statement, None));
    }

    /// Waits, though not for long, until all lines so far are in the store.
    pub async fn flush(&self) {
        let ever = self.waiting.lock().ever;
        self.hurry.notify_one();
        let _ = timeout(LONGEST_WAIT, self.written.subscribe().wait_for(|written| *written >= ever)).await;
    }

    fn add(&self, line: Line) {
        let mut waiting = self.waiting.lock();
        if waiting.bytes > MAX_WAITING_BYTES {
            waiting.dropped += 1;
            return;
        }
        waiting.bytes += line.json.len();
        waiting.ever += 1;
        waiting.lines.push(line);
    }

    pub async fn run(self: Arc<Self>) {
        loop {
            let _ = timeout(LINGER, self.hurry.notified()).await;
            let Waiting { mut lines, ever, dropped, .. } = {
                let mut waiting = self.waiting.lock();
                let empty = Waiting { ever: waiting.ever, ..Waiting::default() };
                std::mem::replace(&mut *waiting, empty)
            };
            lines.extend((dropped > 0).then(|| Line::gap(dropped)));
            let mut pauses = BACKOFF.pauses();
            while let Err(error) = self.files.write(&lines).await {
                tracing::warn!(%error, "cannot write to the audit log");
                sleep(pauses.draw()).await;
            }
            self.written.send_replace(ever);
        }
    }
}
