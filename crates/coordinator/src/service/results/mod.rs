//! The pages of results: waiting for one, reading it, and acknowledging it.

mod page_reader;

use std::ops::Deref;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use holdfast_net::{Charge, User};
use holdfast_protocol::keys::PAIRING;
use holdfast_protocol::{ErrorCode, Outcome, PageLookup, QueryError, QueryId, QueryLog};
use holdfast_shuffle::Page;
use object_store::ObjectStoreExt;
use tokio::time::{Instant, sleep, timeout, timeout_at};

pub use self::page_reader::PageReader;
use super::from_owner::learn_from;
use super::{Queries, record_lost};
use crate::confirmed::Confirmed;
use crate::context::NodeContext;
use crate::membership::calls;

/// The owner that a waiter waits on may have been replaced, so it must vouch for itself this often.
const LONGEST_WAIT: Duration = Duration::from_secs(1);
/// How often the ledger is read while the owner cannot be asked.
const POLL_INTERVAL: Duration = Duration::from_millis(100);

pub enum PageReply {
    /// The charge is to cover whatever is sent of it.
    Ready(NumberedPage, Charge),
    NotYet,
    /// The query failed or was cancelled.
    Never(QueryError),
}

pub struct NumberedPage {
    pub number: u64,
    pub last: bool,
    pub page: Page,
    pub log: HeldLog,
}

/// A log that a request may wait with, since its user is charged for it.
#[derive(Clone)]
pub struct HeldLog {
    log: Arc<QueryLog>,
    _charge: Option<Arc<Charge>>,
}

impl Deref for HeldLog {
    type Target = Arc<QueryLog>;

    fn deref(&self) -> &Self::Target {
        &self.log
    }
}

pub struct Results {
    node: Arc<NodeContext>,
    queries: Arc<Queries>,
    pages: Arc<PageReader>,
    confirmed: Arc<Confirmed>,
}

impl Results {
    pub fn new(
        node: Arc<NodeContext>,
        queries: Arc<Queries>,
        pages: Arc<PageReader>,
        confirmed: Arc<Confirmed>,
    ) -> Self {
        Self { node, queries, pages, confirmed }
    }

    /// Reads pages without a look at rights or limits, for a caller that holds their query's log.
    pub fn reader(&self) -> &Arc<PageReader> {
        &self.pages
    }

    /// Like [`Queries::log`]. A live query's log is free here: `--live-query-memory` bounds those.
    pub async fn hold_log(&self, user: &User, query: &QueryId) -> Result<HeldLog, QueryError> {
        let log = self.queries.log(user, query).await?;
        if log.ending.is_none() {
            return Ok(HeldLog { log, _charge: None });
        }
        let mut charging = pin!(self.pages.held_logs.charge(&user.name, log.memory_bytes()));
        let (charge, log) = match charging.as_mut().now_or_never() {
            Some(charge) => (charge?, log),
            None => {
                drop(log);
                (charging.await?, self.queries.log(user, query).await?)
            }
        };
        Ok(HeldLog { log, _charge: Some(Arc::new(charge)) })
    }

    pub async fn page(
        &self,
        user: &User,
        query: &QueryId,
        number: u64,
        wait: Duration,
    ) -> Result<PageReply, QueryError> {
        let deadline = Instant::now() + wait;
        self.follow_own_log(user, query, number, deadline).await;
        loop {
            let log = self.hold_log(user, query).await?;
            let ((page, charge), last) = match log.page(number) {
                // Only the outlines of earlier versions lack it. A retryable error would invite a second write.
                PageLookup::Ready(address) if log.has_gap && log.acceptance.change.is_some() => {
                    if address.segment.inline.is_none() {
                        let message = "the write has taken effect, but the store has lost its count";
                        return Err(QueryError::new(ErrorCode::Expired, message));
                    }
                    (self.read_page(user, &log, number).await?, address.last)
                }
                PageLookup::Ready(_) | PageLookup::OnlyEmptyPage if log.has_gap => return Err(record_lost()),
                PageLookup::Ready(address) => match self.read_page(user, &log, number).await {
                    // The pages of a query that has failed meanwhile are collected at once.
                    Err(_) if self.has_failed_otherwise(user, query, number) => continue,
                    page => (page?, address.last),
                },
                PageLookup::OnlyEmptyPage => {
                    let page = Page { ipc: log.acceptance.schema.clone(), rows: 0 };
                    ((page, self.pages.charge(user, &log, number).await?), true)
                }
                PageLookup::Never => return Ok(log.error().map_or(PageReply::NotYet, PageReply::Never)),
                PageLookup::PastTheEnd => return Err(out_of_range(&log, number)),
                PageLookup::NotYet if Instant::now() >= deadline || self.node.lifecycle.closing().is_cancelled() => {
                    self.tell_owner_of_reader(&log, number).await;
                    return Ok(PageReply::NotYet);
                }
                PageLookup::NotYet => {
                    self.await_growth(&log, number, deadline).await;
                    continue;
                }
            };
            self.node.metrics.page_served(&page);
            self.tell_owner_of_reader(&log, number).await;
            return Ok(PageReply::Ready(NumberedPage { number, last, page, log }, charge));
        }
    }

    /// Waits for a page without asking the ledger. True if after a second the owner still has the query, and no new record.
    ///
    /// That does not prove that the page is missing: the owner may just have been deposed, or another coordinator may
    /// have cancelled the query. So it serves only a protocol in which "ask again" promises nothing. A deposed owner stops
    /// vouching within 1.5 s, and the ledger is still read every few polls, in case the owner's cache has missed a record.
    pub async fn owner_has_no_news(&self, user: &User, query: &QueryId, page: u64) -> bool {
        let Some(log) = self.queries.cached(user, query) else { return false };
        if log.page(page) != PageLookup::NotYet || !self.node.logs.was_read_lately(query) {
            return false;
        }
        self.node.lifecycle.closing().run_until_cancelled(self.owner_vouches(&log, page)).await == Some(Some(true))
    }

    fn has_failed_otherwise(&self, user: &User, query: &QueryId, page: u64) -> bool {
        self.queries.cached(user, query).is_some_and(|log| {
            log.page(page) == PageLookup::Never && log.error().is_some_and(|it| it.code != ErrorCode::OutputLost)
        })
    }

    /// A result that has paused goes on as it is read. An owner that cannot be called hears of it by this node's heartbeat.
    async fn tell_owner_of_reader(&self, log: &QueryLog, page: u64) {
        let (owner, query) = (log.owner, log.id.clone());
        match owner {
            _ if log.ending.is_some() => {}
            _ if owner == self.node.id => self.node.driver.reader_at(query, page).await,
            _ => {
                let (membership, driver) = (self.node.membership.clone(), self.node.driver.clone());
                tokio::spawn(async move {
                    if membership.tell_of_reader(owner, &query, page).await.is_none() {
                        driver.reader_at(query, page).await;
                    }
                });
            }
        }
    }

    /// The owner hears of each record first, so while its log keeps growing it need not ask the ledger.
    async fn follow_own_log(&self, user: &User, query: &QueryId, number: u64, deadline: Instant) {
        let mut seen = 0;
        while let Some(log) = self.queries.cached(user, query)
            && log.owner == self.node.id
            && log.next_position > seen
            && log.page(number) == PageLookup::NotYet
        {
            seen = log.next_position;
            self.await_growth(&log, number, deadline).await;
        }
    }

    async fn read_page(&self, user: &User, log: &Arc<QueryLog>, number: u64) -> Result<(Page, Charge), QueryError> {
        let read = async || -> Result<_, QueryError> {
            let charge = self.pages.charge(user, log, number).await?;
            Ok((self.pages.read(log, number).await?, charge))
        };
        let has_store = async || self.node.store.head(&PAIRING.into()).await.is_ok();
        let (mut page, mut is_lost) = (read().await, false);
        // It may have been damaged on its way here, or all of the store may be missing from this machine.
        let is_missed = |page: &Result<_, QueryError>| page.as_ref().is_err_and(|it| it.code == ErrorCode::OutputLost);
        if is_missed(&page) && has_store().await {
            page = read().await;
            is_lost = is_missed(&page) && has_store().await;
        }
        if let Err(error) = &page {
            // The collector may have been there first, and then the query's expiry is the better answer.
            let reading = self.queries.read(user, &log.id).await?;
            // A page is never made again, so the result cannot be whole. But a reader who has had this one can carry on.
            if is_lost && reading.acknowledged < Some(number) {
                self.queries.end_for_owner(user, reading, Outcome::Failed(error.clone())).await?;
            }
        }
        page
    }

    /// Returns when the log may have grown, and by the deadline at the latest.
    async fn await_growth(&self, log: &QueryLog, page: u64, deadline: Instant) {
        let quiet = async {
            loop {
                match self.owner_vouches(log, page).await {
                    Some(true) => {}
                    Some(false) => return,
                    None => break,
                }
            }
            self.tell_owner_of_reader(log, page).await;
            sleep(POLL_INTERVAL).await;
        };
        let either = async {
            tokio::select! {
                () = self.node.logs.grown(&log.id, log.next_position) => {}
                () = quiet => {}
            }
        };
        self.node.lifecycle.closing().run_until_cancelled(timeout_at(deadline, either)).await;
    }

    /// The owner's answer to [`Self::stays_as_it_is`], if it gives one.
    async fn owner_vouches(&self, log: &QueryLog, page: u64) -> Option<bool> {
        let asking = async {
            match log.owner == self.node.id {
                true => Some(self.stays_as_it_is(&log.id, log.next_position, page).await),
                false => self.node.membership.call(log.owner, calls::WAIT, &(&log.id, log.next_position, page)).await,
            }
        };
        // A little longer than the owner waits, so that the connection to it is kept.
        let is_unchanged = timeout(LONGEST_WAIT + POLL_INTERVAL, asking).await.ok()??;
        // A short query's news is most likely its end, and then the ledger need not be read.
        if !is_unchanged && page == 0 && log.owner != self.node.id {
            learn_from(&self.node, log.owner, &log.id, false, Duration::ZERO).await;
        }
        Some(is_unchanged)
    }

    /// Waits a while. True if the log has not grown beyond `length` and the query is still this node's.
    pub async fn stays_as_it_is(&self, query: &QueryId, length: u32, awaited_page: u64) -> bool {
        self.node.driver.reader_at(query.clone(), awaited_page).await;
        timeout(LONGEST_WAIT, self.node.logs.grown(query, length)).await.is_err() && self.confirmed.contains(query)
    }

    /// Returns the mark, which may be higher than `page`.
    pub async fn acknowledge(&self, user: &User, query: &QueryId, page: u64) -> Result<u64, QueryError> {
        let log = self.queries.log(user, query).await?;
        if page >= log.published_pages() {
            return Err(out_of_range(&log, page));
        }
        drop(log);
        self.node.ledger.acknowledge(query, page).await?;
        Ok(self.queries.read(user, query).await?.acknowledged.unwrap_or(page))
    }
}

fn out_of_range(log: &QueryLog, number: u64) -> QueryError {
    let message = format!("there is no page {number}: query {} has {} pages, from 0", log.id, log.published_pages());
    QueryError::new(ErrorCode::PageOutOfRange, message)
}
