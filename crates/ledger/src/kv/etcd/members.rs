//! Gets an answer from whichever member of etcd can give one.

use std::collections::HashMap;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Arc, Mutex, OnceLock};
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use holdfast_retry::Backoff;
use tokio::time::{Instant, sleep_until, timeout_at};
use tonic::Status;
use tonic::codegen::http::uri::PathAndQuery;
use tonic::metadata::MetadataValue;
use tonic::transport::{Channel, ClientTlsConfig, Endpoint};

use super::wire::{STATUS, StatusResponse, TXN, TxnRequest, TxnResponse};
use crate::LedgerError;

/// A member that is cut off or frozen says nothing, and one that forwarded a request to a dead leader says nothing
/// for seven seconds. Requests can be repeated, so the next member is asked while the first may still answer.
const ASK_NEXT_AFTER: Duration = Duration::from_millis(400);
/// Paces the requests while every member refuses at once.
const BACKOFF: Backoff = Backoff::steady(130);
/// Outlasts an election at etcd's default timeouts.
const DEADLINE: Duration = Duration::from_secs(4);
const SEEK_LEADER_EVERY: Duration = Duration::from_secs(5);

pub struct Members {
    channels: Vec<Channel>,
    /// The leader, or else the last to answer.
    preferred: AtomicUsize,
    leader_sought_at: Mutex<Option<Instant>>,
    /// A member that lost its disk can come back as a new, empty cluster. It must not be believed.
    cluster_id: OnceLock<u64>,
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
        let channels = addresses.split(',').map(connect).collect::<Option<_>>()?;
        Some(Self {
            channels,
            preferred: AtomicUsize::new(0),
            leader_sought_at: Mutex::default(),
            cluster_id: OnceLock::new(),
        })
    }

    pub async fn call<M>(self: &Arc<Self>, method: &'static str, request: M) -> Result<TxnResponse, LedgerError>
    where
        M: prost::Message + Clone + 'static,
    {
        let cluster_id = self.cluster_id().await?;
        self.seek_leader(cluster_id);
        let first = self.preferred.load(Ordering::Relaxed);
        let deadline = Instant::now() + DEADLINE;
        let mut next_at = Instant::now();
        let (mut asked, mut pauses) = (0, BACKOFF.pauses());
        let mut under_way = FuturesUnordered::new();
        let mut refusal = format!("no member of etcd replied within {DEADLINE:?}");
        while Instant::now() < deadline {
            if Instant::now() >= next_at {
                let member = (first + asked) % self.channels.len();
                let reply = self.ask::<M, TxnResponse>(member, method, request.clone());
                under_way.push(async move { (member, reply.await) });
                asked += 1;
                next_at = Instant::now() + ASK_NEXT_AFTER;
            }
            let Ok(Some((member, reply))) = timeout_at(next_at.min(deadline), under_way.next()).await else {
                sleep_until(next_at.min(deadline)).await;
                continue;
            };
            match reply {
                Ok(response) if response.header.cluster_id != cluster_id => {
                    next_at = Instant::now() + pauses.draw();
                }
                Ok(response) => {
                    if member != first {
                        self.preferred.store(member, Ordering::Relaxed);
                    }
                    return Ok(response);
                }
                Err(status) if status.code() == tonic::Code::OutOfRange => {
                    return Err(LedgerError::Unavailable(status.message().into()));
                }
                Err(status) => {
                    refusal = status.message().into();
                    let all_asked = asked % self.channels.len() == 0;
                    next_at = Instant::now() + if all_asked { pauses.draw() } else { Duration::ZERO };
                }
            }
        }
        Err(LedgerError::Unavailable(refusal))
    }

    /// The cluster that most of the members that answer belong to. It is found once, and then never doubted.
    pub async fn cluster_id(&self) -> Result<u64, LedgerError> {
        if let Some(id) = self.cluster_id.get() {
            return Ok(*id);
        }
        let ask = |member| self.ask::<_, TxnResponse>(member, TXN, TxnRequest::default());
        let mut replies: FuturesUnordered<_> = (0..self.channels.len()).map(ask).collect();
        let (mut votes, mut deadline) = (HashMap::<u64, usize>::new(), Instant::now() + DEADLINE);
        while votes.values().all(|count| count * 2 <= self.channels.len())
            && let Ok(Some(reply)) = timeout_at(deadline, replies.next()).await
        {
            if let Ok(response) = reply {
                *votes.entry(response.header.cluster_id).or_default() += 1;
                deadline = deadline.min(Instant::now() + DEADLINE / 4);
            }
        }
        let answers: usize = votes.values().sum();
        match votes.into_iter().find(|(_, count)| count * 2 > answers) {
            Some((id, _)) => Ok(*self.cluster_id.get_or_init(|| id)),
            None if answers == 0 => Err(LedgerError::Unavailable("no member of etcd has answered yet".into())),
            None => Err(LedgerError::Unavailable("the members of etcd belong to different clusters".into())),
        }
    }

    /// Any member will do, but the others forward each request to the leader, which adds a round trip.
    fn seek_leader(self: &Arc<Self>, cluster_id: u64) {
        let Ok(mut sought_at) = self.leader_sought_at.try_lock() else { return };
        if sought_at.is_some_and(|at| at.elapsed() < SEEK_LEADER_EVERY) {
            return;
        }
        *sought_at = Some(Instant::now());
        for member in 0..self.channels.len() {
            let members = self.clone();
            tokio::spawn(async move {
                let status = timeout_at(Instant::now() + ASK_NEXT_AFTER, members.ask(member, STATUS, ())).await;
                if let Ok(Ok(StatusResponse { header, leader })) = status
                    && (header.cluster_id, header.member_id) == (cluster_id, leader)
                {
                    members.preferred.store(member, Ordering::Relaxed);
                }
            });
        }
    }

    async fn ask<M, R>(&self, member: usize, method: &'static str, message: M) -> Result<R, Status>
    where
        M: prost::Message + 'static,
        R: prost::Message + Default + 'static,
    {
        let mut client = tonic::client::Grpc::new(self.channels[member].clone()).max_decoding_message_size(usize::MAX);
        client.ready().await.map_err(|error| Status::unavailable(error.to_string()))?;
        let mut request = tonic::Request::new(message);
        // Asks a member without a leader to refuse at once.
        request.metadata_mut().insert("hasleader", MetadataValue::from_static("true"));
        let codec = tonic_prost::ProstCodec::<M, R>::default();
        Ok(client.unary(request, PathAndQuery::from_static(method), codec).await?.into_inner())
    }
}
