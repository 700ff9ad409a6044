//! The audit log: a line of JSON in the store for every statement, in a folder for each day.
//!
//! An accepted query gets its line before it leaves the ledger for the archive, so no loss can drop it. A statement that
//! never became a query has nothing in the ledger, and a flood of them must not fill it: its line goes straight to the
//! store, together with all others that are waiting. Only one with a final answer that the store does not take in time goes by
//! way of the ledger. A line may be written twice, and is read once.

mod files;
mod line;
mod transfer;

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

pub use files::{Files, common_start, names_lines};
use holdfast_ledger::Ledger;
use holdfast_net::clock::wall_us;
use holdfast_net::{ApiError, Sender};
use holdfast_protocol::{Clearance, ErrorCode, QueryError};
use holdfast_retry::Backoff;
pub use line::Statement;
use object_store::ObjectStore;
use parking_lot::Mutex;
use tokio::sync::{Notify, watch};
use tokio::time::{Instant, sleep, timeout};
pub use transfer::{transfer_ended_queries, transfer_refusals, write_archived_queries};

use self::line::Line;
use crate::history::Rights;

/// How long a line that nobody waits for may lie in memory. Each write is an object, and has its price.
const LINGER: Duration = Duration::from_secs(2);
/// A store in trouble must not keep errors from their clients.
const LONGEST_WAIT: Duration = Duration::from_secs(1);
const BACKOFF: Backoff = Backoff::steady(1000);
/// With this much waiting, it is written at once, and every statement waits for that.
const HURRY_BYTES: usize = 4 << 20;
/// Statements with a final answer have as much again, which nothing else can take.
const MAX_WAITING_BYTES: usize = 32 << 20;
/// Beyond this in one period a principal's lines are short, so that a flood fills neither the memory nor the store.
const LONG_LINES_BYTES: usize = 8 << 20;
/// So much of each line does not count towards that.
const ORDINARY_LINE_BYTES: usize = 2 << 10;
const LONGEST_LINE_IN_LEDGER_BYTES: usize = 4 << 10;
const PERIOD: Duration = Duration::from_secs(3600);

pub struct AuditLog {
    pub files: Files,
    waiting: Mutex<Waiting>,
    /// When the period began, and what each principal has had of it.
    spent: Mutex<(Instant, HashMap<String, usize>)>,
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
            spent: Mutex::new((Instant::now(), HashMap::new())),
            hurry: Notify::new(),
            written: watch::Sender::new(0),
        }
    }

    /// A final refusal is durable before its client hears of it, or else the client is to be given this function's error.
    /// One that invites another try is not waited for, since those come in floods, just when the store may be the trouble.
    pub async fn refused(
        &self,
        ledger: &Ledger,
        statement: Statement<'_>,
        error: &QueryError,
    ) -> Result<(), QueryError> {
        self.keep(ledger, statement, Some(error)).await
    }

    /// A statement such as `USE` or `PREPARE`, which reads no rows. It is as durable as a final refusal.
    pub async fn changed_session(&self, ledger: &Ledger, statement: Statement<'_>) -> Result<(), QueryError> {
        self.keep(ledger, statement, None).await
    }

    async fn keep(
        &self,
        ledger: &Ledger,
        statement: Statement<'_>,
        refusal: Option<&QueryError>,
    ) -> Result<(), QueryError> {
        if self.record(statement, refusal).await || !is_final(refusal) {
            return Ok(());
        }
        let line = Some(Line::without_query(statement, refusal, false))
            .filter(|line| line.json.len() <= LONGEST_LINE_IN_LEDGER_BYTES)
            .unwrap_or_else(|| Line::without_query(statement, refusal, true));
        match ledger.keep_refusal(&line.day.to_string(), line.json.into()).await? {
            true => Ok(()),
            false => {
                Err(QueryError::new(ErrorCode::StoreUnavailable, "the audit log cannot be written; try again later"))
            }
        }
    }

    /// A statement whose body was refused, and so has no text. Gives the refusal back.
    pub async fn unread(&self, ledger: &Ledger, sender: &Sender, id: &str, refusal: ApiError) -> ApiError {
        let (user, origin) = (sender.acts_as(), &sender.origin);
        let clearance = if sender.permitted().is_ok() { Clearance::Name } else { Clearance::Admin };
        let rights = &Rights { clearance, ..Rights::default() };
        let statement =
            Statement { user, origin, rights, sent_at_us: wall_us(), id, sql: "", catalog: None, schema: None };
        self.refused(ledger, statement, &refusal.error).await.map_or_else(ApiError::from, |()| refusal)
    }

    /// For a statement that nobody waits for, and of which the last trace is about to go.
    pub async fn abandoned(&self, statement: Statement<'_>, error: &QueryError) -> object_store::Result<()> {
        self.files.write(&[self.line(statement, Some(error))]).await
    }

    /// Returns whether the line is known to be in the store.
    async fn record(&self, statement: Statement<'_>, refusal: Option<&QueryError>) -> bool {
        let is_final = is_final(refusal);
        let room_bytes = if is_final { 2 * MAX_WAITING_BYTES } else { MAX_WAITING_BYTES };
        let (is_added, waiting_bytes) = self.add(self.line(statement, refusal), room_bytes);
        (waiting_bytes > HURRY_BYTES || is_final) && self.flush().await && is_added
    }

    fn line(&self, statement: Statement, refusal: Option<&QueryError>) -> Line {
        let spend = |bytes| {
            let (began, spent) = &mut *self.spent.lock();
            if began.elapsed() > PERIOD {
                (*began, *spent) = (Instant::now(), HashMap::new());
            }
            let spent = spent.entry(statement.origin.principal.clone()).or_default();
            *spent += bytes;
            *spent <= LONG_LINES_BYTES
        };
        let long = spend(0).then(|| Line::without_query(statement, refusal, false));
        long.filter(|line| spend(line.json.len().saturating_sub(ORDINARY_LINE_BYTES)))
            .unwrap_or_else(|| Line::without_query(statement, refusal, true))
    }

    /// Waits, though not for long, until all lines so far are in the store. Returns whether they are.
    pub async fn flush(&self) -> bool {
        let ever = self.waiting.lock().ever;
        self.hurry.notify_one();
        timeout(LONGEST_WAIT, self.written.subscribe().wait_for(|written| *written >= ever)).await.is_ok()
    }

    /// Gives whether there was room, and the bytes that are waiting.
    fn add(&self, line: Line, room_bytes: usize) -> (bool, usize) {
        let mut waiting = self.waiting.lock();
        let has_room = waiting.bytes <= room_bytes;
        if has_room {
            waiting.bytes += line.json.len();
            waiting.ever += 1;
            waiting.lines.push(line);
        } else {
            waiting.dropped += 1;
        }
        (has_room, waiting.bytes)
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

/// Whether the client has no reason to send the statement again, and so to leave another line.
fn is_final(refusal: Option<&QueryError>) -> bool {
    refusal.is_none_or(|error| !error.code.retryable())
}

#[cfg(test)]
mod tests {
    use futures::TryStreamExt;
    use futures::future::join_all;
    use holdfast_protocol::Origin;
    use object_store::memory::InMemory;

    use super::*;

    /// What the log has after each of `senders` has sent 100 long statements at once, and then a denied one.
    async fn after_a_flood_by(senders: usize) -> String {
        let log = Arc::new(AuditLog::new(Arc::new(InMemory::new())));
        let origins = Vec::from_iter((0..senders).map(|it| Origin { principal: it.to_string(), ..Origin::default() }));
        let rights = &Rights::default();
        let statement = |origin, sent_at_us, sql| Statement {
            user: "",
            origin,
            rights,
            sent_at_us,
            id: "",
            sql,
            catalog: None,
            schema: None,
        };
        let (filler, denied) = ("\x01".repeat(65_000), QueryError::new(ErrorCode::PermissionDenied, "no"));
        let busy = QueryError::new(ErrorCode::Overloaded, "later");
        let flood =
            (0..100 * senders).map(|it| log.record(statement(&origins[it % senders], it as i64, &filler), Some(&busy)));
        tokio::join!(join_all(flood), log.record(statement(&origins[0], 999_999, "TABLE secret"), Some(&denied)));
        tokio::spawn(log.clone().run());
        log.written.subscribe().changed().await.unwrap();
        let lines: Vec<_> = log.files.read(Default::default()).await.unwrap().try_collect().await.unwrap();
        String::from_utf8(lines.concat()).unwrap()
    }

    #[tokio::test]
    async fn one_users_flood_loses_no_line_and_takes_little_room() {
        let log = after_a_flood_by(1).await;
        assert!(log.lines().count() == 101 && log.len() < 9 << 20);
    }

    #[tokio::test]
    async fn no_flood_of_other_statements_takes_the_room_of_a_final_refusal() {
        assert!(after_a_flood_by(5).await.contains("TABLE secret"));
    }
}
