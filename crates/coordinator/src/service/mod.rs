//! What a client can do with a query, in no particular protocol. Any coordinator does all of it for any query.

mod accept;
mod admission;
mod cancel;
mod conceal;
mod deferred;
mod foreign_writes;
mod forestall;
mod forward;
mod from_owner;
mod in_doubt;
pub mod inherited;
mod list;
mod overtaken;
mod page_reader;
mod pages;
mod plan;
mod status;
mod submission;
mod submit;
mod system;
mod turned_away;

use std::sync::Arc;
use std::sync::atomic::AtomicBool;

pub use deferred::{Deferred, LONGEST_DEFERRAL, Wanted};
use from_owner::OwnIds;
use holdfast_catalog::Catalogs;
use holdfast_ledger::{Found, Ledger, Reading};
use holdfast_net::{Directory, Sender, User};
use holdfast_protocol::{Access, Clearance, ErrorCode, NodeId, QueryError, QueryId, QueryLog};
pub use in_doubt::InDoubt;
pub use page_reader::PageReader;
pub use pages::{NumberedPage, PageReply};
pub use status::Status;
pub use submission::{Request, Submission, Submitted, parse_reuse, parse_zone};
use tokio_util::sync::CancellationToken;
use turned_away::TurnedAway;

use crate::Settings;
use crate::audit::AuditLog;
use crate::being_planned::BeingPlanned;
use crate::confirmed::Confirmed;
use crate::driver::Driver;
use crate::history::Rights;
use crate::ledger_quota::LedgerQuota;
use crate::leftovers::Leftovers;
use crate::live_memory::LiveMemory;
use crate::logs::Logs;
use crate::membership::Membership;
use crate::metrics::Metrics;
use crate::planning::Planning;
use crate::query_locks::QueryLocks;
use crate::trino::{EncodedAhead, HeldQuota, HeldWrites, RetryQueues};

pub struct QueryService {
    pub id: NodeId,
    pub settings: Arc<Settings>,
    pub rules: tokio::sync::watch::Receiver<crate::limits::Rules>,
    pub access: tokio::sync::watch::Receiver<Arc<crate::access::Rules>>,
    pub directory: Directory,
    pub audit: Arc<AuditLog>,
    pub ledger: Ledger,
    pub store: Arc<dyn object_store::ObjectStore>,
    pub quota: Arc<LedgerQuota>,
    pub logs: Arc<Logs>,
    pub catalogs: Catalogs,
    /// By class, so that no dashboard waits behind the planning of large queries.
    pub planning: [Planning; 2],
    pub being_planned: BeingPlanned,
    pub plans: crate::reuse::Plans,
    pub results: Arc<crate::reuse::Results>,
    pub live_memory: LiveMemory,
    pub too_large: crate::orphan::TooLarge,
    pub locks: QueryLocks,
    pub deferred: Deferred,
    pub in_doubt: InDoubt,
    pub own_ids: OwnIds,
    pub unsettled: crate::orphan::UnsettledSince,
    pub turned_away: TurnedAway,
    pub confirmed: Confirmed,
    pub driver: Driver,
    /// Asks workers which partial results they hold.
    pub partials: Arc<holdfast_partials::Client>,
    pub membership: Arc<Membership>,
    pub held_writes: HeldWrites,
    pub commits: crate::driver::Commits,
    pub held_quota: HeldQuota,
    pub encoded_ahead: EncodedAhead,
    pub retry_queues: RetryQueues,
    pub leftovers: Leftovers,
    pub pages: Arc<PageReader>,
    pub metrics: Arc<Metrics>,
    /// Starts the next round of failure detection without waiting for its time.
    pub detect_now: tokio::sync::Notify,
    /// Whether the workers have had time to find this node.
    pub ready: AtomicBool,
    /// Cancelled when the node gets a notice.
    pub draining: CancellationToken,
    /// Cancelled when the node stops serving, which cuts long polls short.
    pub closing: CancellationToken,
}

impl QueryService {
    /// The query as the ledger has it now.
    pub async fn read(&self, user: &User, query: &QueryId) -> Result<Reading, QueryError> {
        self.visible(user, query, self.logs.read(query).await?)
    }

    /// Like `read`, for a status or a cancel, which an outline will do for.
    async fn read_at_least_outline(&self, user: &User, query: &QueryId) -> Result<Reading, QueryError> {
        self.visible(user, query, self.logs.read_at_least_outline(query).await?)
    }

    /// The log as it is now, and as far as the user may see it. That of an ended query cannot change before it expires, so the cache can answer for it.
    pub async fn log(&self, user: &User, query: &QueryId) -> Result<Arc<QueryLog>, QueryError> {
        let retention_us = i64::try_from(self.settings.retention_seconds).unwrap_or(i64::MAX).saturating_mul(1_000_000);
        let oldest_kept_us = self.ledger.clock().now_us().saturating_sub(retention_us);
        match self.cached(user, query).filter(|log| log.ended_at_us() > Some(oldest_kept_us)) {
            Some(log) => Ok(conceal::log(user, log)),
            None => Ok(conceal::log(user, self.read(user, query).await?.log)),
        }
    }

    /// Adds what a later request must show, to be let at the query.
    fn granted_to(&self, user: &User, access: Access) -> Access {
        let rules = self.access.borrow().clone();
        let groups = [access.groups, user.group_fingerprints(|group| rules.name_group(group))].concat();
        Access { clearance: user.clearance(), credential: user.credential, groups, ..access }
    }

    /// The same for a statement that becomes no query. One that was sent in another's name without leave is for admins alone.
    pub fn rights_of(&self, sender: &Sender) -> Rights {
        let Ok(user) = sender.permitted() else { return Rights::default() };
        let Access { clearance, credential, groups, has_barrier, .. } = self.granted_to(user, Access::default());
        Rights { clearance, credential, groups, has_barrier }
    }

    /// Whether a statement that is no query yet exists, as far as this user is concerned.
    pub fn may_read_statement(&self, user: &User, sender: &str, rights: &Rights) -> bool {
        user.may_see(sender) && self.shows(user, rights.clearance, &rights.groups, rights.credential)
    }

    fn cached(&self, user: &User, query: &QueryId) -> Option<Arc<QueryLog>> {
        self.logs.cached(query).filter(|log| self.may_read(user, log))
    }

    fn visible(&self, user: &User, query: &QueryId, found: Found) -> Result<Reading, QueryError> {
        match found {
            Found::Query(reading) if self.may_read(user, &reading.log) => Ok(reading),
            Found::Query(reading) if is_own_write(user, &reading.log) => Err(out_of_reach(query)),
            Found::Expired { user: submitter } if user.may_see(&submitter) => Err(expired(query)),
            _ => Err(not_found(query.as_str())),
        }
    }

    /// Whether a query exists, as far as this user is concerned.
    fn may_read(&self, user: &User, log: &QueryLog) -> bool {
        let access = &log.acceptance.access;
        user.may_see(&log.acceptance.context.user)
            && self.shows(user, access.clearance, &access.groups, access.credential)
    }

    /// Whether the user has as many rights as a query was accepted with, or else the same credential, whatever rights that has now.
    /// `history/view.rs` says the same in SQL.
    fn shows(&self, user: &User, clearance: Clearance, groups: &[u64], credential: Option<u64>) -> bool {
        let has_groups = || {
            let rules = self.access.borrow().clone();
            let (own, restricting) =
                (user.group_fingerprints(|_| true), user.group_fingerprints(|it| rules.restrict_group(it)));
            groups.iter().all(|group| own.contains(group) || *group == user.group_set_fingerprint())
                && restricting.iter().all(|group| groups.contains(group))
        };
        user.admin
            || credential.is_some() && credential == user.credential
            || user.clearance() >= clearance && (clearance != Clearance::Groups || has_groups())
    }
}

/// To say that there is no such query would invite a second run.
fn is_own_write(user: &User, log: &QueryLog) -> bool {
    log.acceptance.change.is_some() && user.may_see(&log.acceptance.context.user)
}

fn out_of_reach(query: &QueryId) -> QueryError {
    let advice = "it may take effect, or has, so do not run it again, but ask an admin";
    QueryError::new(
        ErrorCode::PermissionDenied,
        format!("the write {query} was accepted with more rights than this token has; {advice}"),
    )
}

pub fn not_found(query: &str) -> QueryError {
    QueryError::new(ErrorCode::NotFound, format!("there is no query {query:.80}"))
}

pub fn record_lost() -> QueryError {
    QueryError::new(ErrorCode::OutputLost, "the store has lost a record of the query; submit it again under a new id")
}

fn expired(query: &QueryId) -> QueryError {
    QueryError::new(
        ErrorCode::Expired,
        format!("query {query} has expired, and its result is gone; a new query needs a new id"),
    )
}
