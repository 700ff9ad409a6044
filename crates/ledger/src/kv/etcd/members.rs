//! Gets an answer from whichever member of etcd can give one.
//!
//! Any request can be repeated, but repeating one that is merely slow adds to the load that made it slow. So a request
//! is sent again only if it was refused or may be lost, and any repeat that etcd may have to work on needs a token from
//! a [`Budget`].

use std::collections::HashMap;
use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use holdfast_retry::{Backoff, Budget};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep_until, timeout_at};
use tonic::codegen::http::uri::PathAndQuery;
use tonic::metadata::MetadataValue;
use tonic::transport::{Channel, ClientTlsConfig, Endpoint};
use tonic::{Code, Status};

use super::revisions::{Revisions, Verdict};
use super::wire::{Header, MEMBER_LIST, MemberListResponse, STATUS, StatusResponse, TXN, TxnRequest, TxnResponse};
use crate::LedgerError;

/// A member that has answered no request at all for this long may be cut off or frozen.
const SILENT_AFTER: Duration = Duration::from_millis(400);
/// How often an unanswered request is checked for being lost.
const CHECK_EVERY: Duration = Duration::from_millis(100);
const MOST_REPEATS_AT_ONCE: u32 = 50;
const REPEATS_PER_SECOND: u32 = 10;
/// Paces the requests while every member refuses at once.
const BACKOFF: Backoff = Backoff::steady(130);
/// Outlasts an election at etcd's default timeouts.
pub const DEADLINE: Duration = Duration::from_secs(4);
const SEEK_LEADER_EVERY: Duration = Duration::from_secs(5);
const ALONE: &str = "a member of etcd is a cluster of one, but --ledger lists several; replace that member";

pub struct Members {
    pub addresses: Vec<String>,
    channels: Vec<Channel>,
    /// The leader, or else the last to answer.
    preferred: AtomicUsize,
    leader_sought_at: Mutex<Option<Instant>>,
    /// A member that lost its disk can come back as a new, empty cluster. It must not be believed.
    cluster_id: OnceLock<u64>,
    revisions: Revisions,
    /// The highest Raft term in any reply so far.
    term: AtomicU64,
    /// For each member, the term in which it was last seen to have peers.
    term_with_peers: Mutex<Vec<Option<u64>>>,
    /// When each member last answered a request.
    answered_at: Mutex<Vec<Option<Instant>>>,
    last_refusal: Mutex<Option<(Instant, String)>>,
    repeats: Budget,
}

/// The latest try of a request.
struct Try {
    member: usize,
    sent_at: Instant,
    term: u64,
    refusal: Option<Code>,
}

impl Members {
    pub fn new(addresses: &str, tls: Option<ClientTlsConfig>) -> Option<Self> {
        let connect = |address: &str| {
            address.rsplit_once(':')?.1.parse::<u16>().ok()?;
            let endpoint = match tls.clone() {
                Some(tls) => Endpoint::from_shared(format!("https://{address}")).ok()?.tls_config(tls).ok()?,
                None => Endpoint::from_shared(format!("http://{address}")).ok()?,
            };
            let endpoint = endpoint
                .connect_timeout(Duration::from_secs(1))
                // etcd hangs up on a client that pings more often than every five seconds.
                .http2_keep_alive_interval(Duration::from_secs(6))
                .keep_alive_timeout(DEADLINE);
            Some(endpoint.connect_lazy())
        };
        let channels: Vec<_> = addresses.split(',').map(connect).collect::<Option<_>>()?;
        Some(Self {
            answered_at: Mutex::new(vec![None; channels.len()]),
            term_with_peers: Mutex::new(vec![None; channels.len()]),
            revisions: Revisions::new(channels.len()),
            addresses: addresses.split(',').map(str::to_owned).collect(),
            channels,
            preferred: AtomicUsize::new(0),
            leader_sought_at: Mutex::default(),
            cluster_id: OnceLock::new(),
            term: AtomicU64::new(0),
            last_refusal: Mutex::default(),
            repeats: Budget::new(MOST_REPEATS_AT_ONCE, REPEATS_PER_SECOND),
        })
    }

    pub async fn transact(self: &Arc<Self>, request: TxnRequest) -> Result<TxnResponse, LedgerError> {
        // A member answers an empty transaction by itself, however far behind it is.
        let least_revision = (!request.success.is_empty()).then(|| self.revisions.highest());
        self.call(TXN, request, least_revision).await
    }

    /// A linearizable request has a `least_revision`, by which [`Revisions`] judges its replies.
    pub async fn call<M>(
        self: &Arc<Self>,
        method: &'static str,
        request: M,
        least_revision: Option<i64>,
    ) -> Result<TxnResponse, LedgerError>
    where
        M: prost::Message + Clone + 'static,
    {
        let cluster_id = self.cluster_id().await?;
        self.seek_leader(cluster_id);
        let first = self.preferred.load(Ordering::Relaxed);
        let began = Instant::now();
        let (deadline, mut next_at) = (began + DEADLINE, began);
        let (mut asked, mut exhausted, mut pauses) = (0, 0, BACKOFF.pauses());
        let (mut under_way, mut latest) = (FuturesUnordered::new(), None);
        self.repeats.note_first_try();
        while Instant::now() < deadline {
            if Instant::now() >= next_at {
                if latest.as_ref().is_none_or(|latest| self.may_repeat(latest)) {
                    let member = (first + asked) % self.channels.len();
                    let reply = self.ask_unless_alone(member, method, request.clone());
                    asked += 1;
                    under_way.push(async move { (asked, member, reply.await) });
                    let term = self.term.load(Ordering::Relaxed);
                    latest = Some(Try { member, sent_at: Instant::now(), term, refusal: None });
                }
                next_at = Instant::now() + CHECK_EVERY;
            }
            let Ok(Some((number, member, reply))) = timeout_at(next_at.min(deadline), under_way.next()).await else {
                sleep_until(next_at.min(deadline)).await;
                continue;
            };
            let judge = |revision| least_revision.map(|least| self.revisions.judge(member, revision, least));
            let status = match reply {
                Ok(response) if response.header.cluster_id == cluster_id => match judge(response.header.revision) {
                    Some(Verdict::MajorityIsBehind) => return Err(LedgerError::Rewound),
                    Some(Verdict::MemberIsBehind) => Status::unavailable("a member of etcd lacks confirmed writes"),
                    Some(Verdict::Current) | None => {
                        if member != first {
                            self.preferred.store(member, Ordering::Relaxed);
                        }
                        self.answered_at.lock()[member] = Some(Instant::now());
                        self.term.fetch_max(response.header.raft_term, Ordering::Relaxed);
                        return Ok(response);
                    }
                },
                Ok(_) => Status::unavailable("a member of etcd belongs to another cluster"),
                Err(status) => status,
            };
            *self.last_refusal.lock() = Some((Instant::now(), status.message().into()));
            // A request that no member will take, as when etcd is full, must not keep its place in the window.
            exhausted += usize::from(status.code() == Code::ResourceExhausted);
            if matches!(status.code(), Code::OutOfRange | Code::InvalidArgument) || exhausted == self.channels.len() {
                return Err(LedgerError::Unavailable(status.message().into()));
            }
            if let Some(latest) = latest.as_mut().filter(|_| number == asked) {
                latest.refusal = Some(status.code());
                let all_asked = asked % self.channels.len() == 0;
                next_at = Instant::now() + if all_asked { pauses.draw() } else { Duration::ZERO };
            }
        }
        Err(self.failure_since(began))
    }

    /// Whether to ask the next member now. It spends a token if that takes one.
    fn may_repeat(&self, latest: &Try) -> bool {
        let answered_at = self.answered_at.lock()[latest.member];
        let is_silent = answered_at.map_or(latest.sent_at, |at| at.max(latest.sent_at)).elapsed() >= SILENT_AFTER;
        // A member that has forwarded a write to a leader that is gone says nothing of it for seven seconds.
        let has_new_leader = self.term.load(Ordering::Relaxed) > latest.term;
        match latest.refusal {
            None => (is_silent || has_new_leader) && self.repeats.try_spend(Instant::now()),
            // The member is down or has no leader, so asking it has cost etcd nothing.
            Some(Code::Unavailable) => true,
            Some(_) => self.repeats.try_spend(Instant::now()),
        }
    }

    pub fn has_answered_since(&self, moment: Instant) -> bool {
        self.answered_at.lock().iter().any(|at| *at > Some(moment))
    }

    /// The error for a call that has had no answer since this moment.
    pub fn failure_since(&self, moment: Instant) -> LedgerError {
        LedgerError::Unavailable(match &*self.last_refusal.lock() {
            Some((at, refusal)) if *at >= moment => refusal.clone(),
            _ => format!("no member of etcd replied within {DEADLINE:?}"),
        })
    }

    /// The cluster that most of the members that answer belong to. It is found once, and then never doubted.
    pub async fn cluster_id(self: &Arc<Self>) -> Result<u64, LedgerError> {
        if let Some(id) = self.cluster_id.get() {
            return Ok(*id);
        }
        let ask = |member| self.ask_unless_alone(member, TXN, TxnRequest::default());
        let mut replies: FuturesUnordered<_> = (0..self.channels.len()).map(ask).collect();
        let (mut votes, mut deadline) = (HashMap::<u64, usize>::new(), Instant::now() + DEADLINE);
        let mut why_none = "no member of etcd has answered yet";
        while votes.values().all(|count| count * 2 <= self.channels.len())
            && let Ok(Some(reply)) = timeout_at(deadline, replies.next()).await
        {
            match reply {
                Ok(response) => {
                    *votes.entry(response.header.cluster_id).or_default() += 1;
                    deadline = deadline.min(Instant::now() + DEADLINE / 4);
                }
                Err(status) if status.message() == ALONE => why_none = ALONE,
                Err(_) => {}
            }
        }
        let answers: usize = votes.values().sum();
        match votes.into_iter().find(|(_, count)| count * 2 > answers) {
            Some((id, _)) => Ok(*self.cluster_id.get_or_init(|| id)),
            None if answers == 0 => Err(LedgerError::Unavailable(why_none.into())),
            None => Err(LedgerError::Unavailable("the members of etcd belong to different clusters".into())),
        }
    }

    /// Any member will do, but the others forward each request to the leader, which adds a round trip.
    fn seek_leader(self: &Arc<Self>, cluster_id: u64) {
        let Some(mut sought_at) = self.leader_sought_at.try_lock() else { return };
        if sought_at.is_some_and(|at| at.elapsed() < SEEK_LEADER_EVERY) {
            return;
        }
        *sought_at = Some(Instant::now());
        for member in 0..self.channels.len() {
            let members = self.clone();
            tokio::spawn(async move {
                let status = timeout_at(Instant::now() + SILENT_AFTER, members.ask(member, STATUS, ())).await;
                if let Ok(Ok(StatusResponse { header, leader })) = status
                    && (header.cluster_id, header.member_id) == (cluster_id, leader)
                    && members.check_has_peers(member, &header).await.is_ok()
                {
                    members.preferred.store(member, Ordering::Relaxed);
                }
            });
        }
    }

    async fn ask_unless_alone<M>(
        self: &Arc<Self>,
        member: usize,
        method: &'static str,
        message: M,
    ) -> Result<TxnResponse, Status>
    where
        M: prost::Message + 'static,
    {
        let response: TxnResponse = self.ask(member, method, message).await?;
        self.check_has_peers(member, &response.header).await.map(|()| response)
    }

    /// Refuses the reply of a member that is a cluster by itself, while the other listed members could have a quorum.
    /// `--force-new-cluster` makes one that keeps its keys and the cluster's id. That takes a restart, and so a new term.
    async fn check_has_peers(self: &Arc<Self>, member: usize, reply: &Header) -> Result<(), Status> {
        if self.channels.len() < 3 || self.term_with_peers.lock()[member] == Some(reply.raft_term) {
            return Ok(());
        }
        let (members, term) = (self.clone(), reply.raft_term);
        let check = async move {
            let (has_peers, term) = match members.ask(member, MEMBER_LIST, ()).await {
                Ok(MemberListResponse { header, members }) => (members.len() > 1, header.raft_term),
                // An etcd that does not show this client its members must still serve.
                Err(status) if matches!(status.code(), Code::PermissionDenied | Code::Unimplemented) => (true, term),
                Err(status) => return Err(status),
            };
            members.term_with_peers.lock()[member] = has_peers.then_some(term);
            if has_peers { Ok(()) } else { Err(Status::unavailable(ALONE)) }
        };
        // It outlasts its caller, so that on a slow link no call has to fit two round trips into its deadline.
        match tokio::spawn(timeout_at(Instant::now() + DEADLINE, check)).await {
            Ok(Ok(outcome)) => outcome,
            _ => Err(Status::unavailable("a member of etcd has not listed its peers")),
        }
    }

    async fn ask<M, R>(&self, member: usize, method: &'static str, message: M) -> Result<R, Status>
    where
        M: prost::Message + 'static,
        R: prost::Message + Default + 'static,
    {
        let mut request = tonic::Request::new(message);
        // Asks a member without a leader to refuse at once.
        request.metadata_mut().insert("hasleader", MetadataValue::from_static("true"));
        self.send(member, method, request).await
    }

    /// Asks this one member, and does not judge its reply.
    pub async fn ask_even_without_leader(&self, member: usize, request: TxnRequest) -> Result<TxnResponse, Status> {
        self.send(member, TXN, tonic::Request::new(request)).await
    }

    async fn send<M, R>(&self, member: usize, method: &'static str, request: tonic::Request<M>) -> Result<R, Status>
    where
        M: prost::Message + 'static,
        R: prost::Message + Default + 'static,
    {
        let mut client = tonic::client::Grpc::new(self.channels[member].clone()).max_decoding_message_size(usize::MAX);
        client.ready().await.map_err(|error| Status::unavailable(error.to_string()))?;
        let codec = tonic_prost::ProstCodec::<M, R>::default();
        Ok(client.unary(request, PathAndQuery::from_static(method), codec).await?.into_inner())
    }
}
