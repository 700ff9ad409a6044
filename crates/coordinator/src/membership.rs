//! The other coordinators, and the requests that one makes of another.
//!
//! No result depends on these requests: each one only saves time, and its caller falls back on the ledger.

use std::error::Error;
use std::fmt::Display;
use std::io;
use std::iter::successors;
use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::future::ready;
use futures::stream::FuturesUnordered;
use holdfast_ledger::{Ledger, Vetoed};
use holdfast_protocol::{ENGINE_VERSION, Heartbeat, NodeId, QueryId, codec};
use holdfast_retry::{SilentPeers, Unanswered};
use holdfast_scheduler::owner::NodeState;
use rand::seq::SliceRandom;
use serde::Serialize;
use serde::de::DeserializeOwned;
use tokio::sync::watch;

use crate::contacts::{Contacts, PROBE_EVERY};

/// The last part of the path `/internal/<engine version>/...`. A node of another version answers 404, but for the calls that
/// readers and refusals need during an upgrade: `WAIT`, `READ` and `MAY_ACCEPT`, whose encodings must never change.
pub mod calls {
    pub const SUBMIT: &str = "submit";
    pub const VIEW: &str = "view";
    pub const ENDED_LOG: &str = "ended-log";
    pub const PROFILE: &str = "profile";
    pub const WAIT: &str = "wait";
    pub const READ: &str = "read";
    pub const CHANGED: &str = "changed";
    pub const WITHDRAW: &str = "withdraw";
    pub const DOUBT: &str = "doubt";
    pub const MAY_ACCEPT: &str = "may-accept";
    pub const RAISE_SEQUENCE: &str = "raise-sequence";
    pub const DETECT: &str = "detect";
    pub const INHERITED: &str = "inherited";
    pub const CAN_PLAN: &str = "can-plan";
    pub const CAN_WRITE: &str = "can-write";
    pub const AWAIT_SUBMISSIONS: &str = "await-submissions";
    pub const AWAIT_SUBMISSIONS_BEFORE: &str = "await-submissions-before";
    pub const GAVE_UP_ON: &str = "gave-up-on";
    pub const SILENCES: &str = "silences";
    pub const STORE_STATEMENT: &str = "store-statement";
    pub const IS_STORING: &str = "is-storing";
    pub const RESULT: &str = "result";
    pub const KEEP_RESULTS: &str = "keep-results";
}

/// How long a client waits for a coordinator that may be frozen.
pub const BRIEFLY: Duration = Duration::from_millis(400);
const WAIT_FOR_BUSY_PEER: Duration = Duration::from_secs(2);
/// For a second opinion.
const MOST_PEERS_ASKED: usize = 4;
const AVOID_SILENT_FOR: Duration = Duration::from_secs(5);
const PROBE_TIMEOUT: Duration = Duration::from_millis(100);

pub fn path(call: &str) -> String {
    path_in(ENGINE_VERSION, call)
}

pub fn route_of_every_version(call: &str) -> String {
    path_in("{version}", call)
}

fn path_in(engine_version: impl Display, call: &str) -> String {
    format!("/internal/{engine_version}/{call}")
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Member {
    pub id: NodeId,
    pub url: Arc<str>,
    pub stable: bool,
    pub engine_version: u32,
    /// How many workers it could give tasks to.
    pub workers: u32,
    pub state: NodeState,
    /// Whether its heartbeat has moved lately. A refused connection makes it `Gone` sooner than that.
    pub has_a_pulse: bool,
}

pub struct Membership {
    me: Member,
    client: reqwest::Client,
    /// As of the last round of failure detection. This node is among them.
    members: watch::Sender<Vec<Member>>,
    /// Those that have failed to take a query from this node.
    pub silent: SilentPeers<NodeId>,
    /// The queries that this node is waiting for each to take.
    pub forwards: Unanswered<NodeId>,
    pub contacts: Contacts,
}

impl Membership {
    pub fn new(me: Member, client: reqwest::Client) -> Self {
        Self {
            silent: SilentPeers::new(AVOID_SILENT_FOR),
            forwards: Unanswered::default(),
            contacts: Contacts::default(),
            members: watch::Sender::new(vec![me.clone()]),
            me,
            client,
        }
    }

    pub fn own_id(&self) -> NodeId {
        self.me.id
    }

    pub fn members(&self) -> Vec<Member> {
        self.members.borrow().clone()
    }

    pub fn replace(&self, members: impl Iterator<Item = Member>) {
        let mut members: Vec<Member> = members.collect();
        // A peer removes the heartbeat of a node that was frozen for long.
        members.retain(|member| member.id != self.me.id || member.state != NodeState::Gone);
        if members.iter().all(|member| member.id != self.me.id) {
            members.push(self.me.clone());
        }
        members.sort_by_key(|member| member.id);
        self.contacts.retain(|peer| members.iter().any(|member| member.id == peer));
        if *self.members.borrow() != members {
            self.members.send_replace(members);
        }
    }

    /// How many coordinators go before this one, for work that one is enough for. `None` if it is leaving.
    pub fn rank(&self) -> Option<u32> {
        let mut members = self.members();
        members.retain(|member| member.state == NodeState::Active);
        members.sort_by_key(|member| (!member.stable, member.id));
        members.iter().position(|member| member.id == self.me.id).map(|rank| rank as u32)
    }

    /// The other coordinators that could take a query from this one.
    pub fn active_peers(&self) -> Vec<Member> {
        let suits = |member: &&Member| {
            member.id != self.me.id && member.state == NodeState::Active && member.engine_version == ENGINE_VERSION
        };
        self.members.borrow().iter().filter(suits).cloned().collect()
    }

    /// Asks a coordinator, for as long as it seems to be alive. `None` stands for every way of not answering.
    pub async fn call<R: DeserializeOwned>(&self, node: NodeId, call: &str, request: &impl Serialize) -> Option<R> {
        self.call_at(node, &path(call), request).await
    }

    /// Tells a query's owner that a page has been asked for. An earlier release takes that only under its own version.
    pub async fn tell_of_reader(&self, owner: NodeId, query: &QueryId, page: u64) -> Option<()> {
        let version = self.members.borrow().iter().find(|member| member.id == owner)?.engine_version;
        tokio::time::timeout(BRIEFLY, self.call_at(owner, &path_in(version, calls::READ), &(query, page))).await.ok()?
    }

    async fn call_at<R: DeserializeOwned>(&self, node: NodeId, path: &str, request: &impl Serialize) -> Option<R> {
        let url = answering(&self.members.borrow(), node)?;
        let mut members = self.members.subscribe();
        tokio::select! {
            reply = post(&self.client, format!("{url}{path}"), node, request) => {
                reply.inspect(|_| self.contacts.of(node).note_answer())
            }
            _ = members.wait_for(|members| answering(members, node).is_none()) => None,
        }
    }

    /// Returns once a peer has finished its submissions or told them of the deletion, or has had them vetoed. It is asked whatever its
    /// state and version, since one that is draining, or cut off for a while, can still accept a query that it has planned.
    pub async fn await_submissions(&self, ledger: &Ledger, peer: &Member, deletion: &impl Serialize) {
        let url = |call| format!("{}{}", peer.url, path_in(peer.engine_version, call));
        let ask = async || match peer.engine_version == ENGINE_VERSION {
            true => post::<()>(&self.client, url(calls::AWAIT_SUBMISSIONS_BEFORE), peer.id, deletion).await,
            false => post::<()>(&self.client, url(calls::AWAIT_SUBMISSIONS), peer.id, &()).await,
        };
        while peer.id != self.me.id && ask().await.is_none() && !self.veto_if_gone(ledger, peer.id, &peer.url).await {
            tokio::time::sleep(PROBE_EVERY).await;
        }
    }

    /// True unless the peer says that it will not accept the query, or has had it vetoed.
    pub async fn may_accept(&self, ledger: &Ledger, peer: &Heartbeat, query: &QueryId) -> bool {
        let asking = post(&self.client, peer.url.clone() + &path(calls::MAY_ACCEPT), peer.id, query);
        let has_a_pulse = self.has_a_pulse(peer.id);
        match tokio::time::timeout(if has_a_pulse { WAIT_FOR_BUSY_PEER } else { BRIEFLY }, asking).await {
            Ok(Some(answer)) => answer,
            _ => !self.veto_if_gone(ledger, peer.id, &peer.url).await,
        }
    }

    /// Vetoes the submissions of a node that seems to have exited. True if it can accept none of them any more.
    async fn veto_if_gone(&self, ledger: &Ledger, node: NodeId, url: &str) -> bool {
        !self.has_a_pulse(node)
            && self.has_exited(node, url).await
            && ledger.veto_submissions(node, Vetoed::All).await.is_ok()
    }

    fn has_a_pulse(&self, node: NodeId) -> bool {
        self.members.borrow().iter().any(|member| member.id == node && member.has_a_pulse)
    }

    /// Whether the node's port is closed or belongs to another node. A firewall can refuse a connection too, so whoever
    /// acts on this must fence the node in the ledger: by a claim, or by a veto.
    pub async fn has_exited(&self, node: NodeId, url: &str) -> bool {
        #[derive(serde::Deserialize)]
        struct Health {
            id: NodeId,
        }
        match self.client.get(format!("{url}/v1/health")).timeout(PROBE_TIMEOUT).send().await {
            Ok(response) => response.json::<Health>().await.is_ok_and(|health| health.id != node),
            Err(error) => successors(error.source(), |&cause| cause.source())
                .filter_map(|cause| cause.downcast_ref::<io::Error>())
                .any(|cause| cause.kind() == io::ErrorKind::ConnectionRefused),
        }
    }

    /// Waits for `work`, unless the node fails to answer even the simplest request. One that is only busy answers those.
    pub async fn unless_silent<T>(&self, node: NodeId, work: impl Future<Output = T>) -> Option<T> {
        let (url, contact) = (answering(&self.members.borrow(), node)?, self.contacts.of(node));
        let probe = || async { self.client.get(format!("{url}/v1/health")).timeout(BRIEFLY).send().await.is_ok() };
        tokio::select! {
            biased;
            done = work => Some(done),
            () = contact.falls_silent(probe) => None,
        }
    }

    /// A request to one of a peer's public routes.
    pub fn request(&self, peer: &Member, method: reqwest::Method, path: &str) -> reqwest::RequestBuilder {
        self.client.request(method, format!("{}{path}", peer.url)).header(ADDRESSEE, peer.id.to_string())
    }

    /// Asks any node, a worker too, for the files with which it was started.
    pub async fn files_of(&self, node: NodeId, url: &str) -> Option<Vec<String>> {
        let asking = post(&self.client, format!("{url}{}", holdfast_catalog::own_files::PATH), node, &());
        tokio::time::timeout(WAIT_FOR_BUSY_PEER, asking).await.ok()?
    }

    /// Tells every active peer, and waits briefly for them to have heard.
    pub async fn tell_all(&self, call: &str, request: &impl Serialize) {
        let calls = self.active_peers().into_iter().map(|peer| self.call::<()>(peer.id, call, request));
        let _ = tokio::time::timeout(BRIEFLY, futures::future::join_all(calls)).await;
    }

    /// Whether any of a few peers soon says yes.
    pub async fn any_peer(&self, call: &str, request: &impl Serialize) -> bool {
        let mut peers = self.active_peers();
        peers.shuffle(&mut rand::rng());
        let ask =
            async |peer: NodeId| self.unless_silent(peer, self.call(peer, call, request)).await == Some(Some(true));
        let answers: FuturesUnordered<_> = peers.iter().take(MOST_PEERS_ASKED).map(|peer| ask(peer.id)).collect();
        tokio::time::timeout(WAIT_FOR_BUSY_PEER, answers.any(ready)).await.unwrap_or(false)
    }

    pub async fn ask_briefly<R: DeserializeOwned>(&self, node: NodeId, call: &str, query: &QueryId) -> Option<R> {
        tokio::time::timeout(BRIEFLY, self.call(node, call, query)).await.ok()?
    }
}

pub async fn post<R: DeserializeOwned>(
    client: &reqwest::Client,
    url: String,
    node: NodeId,
    request: &impl Serialize,
) -> Option<R> {
    let sent = client.post(url).header(ADDRESSEE, node.to_string());
    let response = sent.body(codec::encode(request)).send().await.ok()?.error_for_status().ok()?;
    codec::decode(&response.bytes().await.ok()?).ok()
}

/// Names the node that a request is for. Another may have taken its address.
pub const ADDRESSEE: &str = "holdfast-addressee";

fn answering(members: &[Member], node: NodeId) -> Option<Arc<str>> {
    let member = members.iter().find(|member| member.id == node)?;
    matches!(member.state, NodeState::Active | NodeState::Draining).then(|| member.url.clone())
}

#[tokio::test]
async fn a_closed_port_is_no_exit_while_the_heartbeat_moves() {
    let member = |number, state, has_a_pulse| {
        let (id, url) = (NodeId::new(holdfast_protocol::Role::Coordinator, number), "http://127.0.0.1:1".into());
        Member { id, url, stable: false, engine_version: ENGINE_VERSION, workers: 0, state, has_a_pulse }
    };
    let client = reqwest::Client::builder().no_proxy().build().unwrap();
    let membership = Membership::new(member(1, NodeState::Active, true), client);
    let peer = member(2, NodeState::Gone, true);
    let (folder, store) = (tempfile::tempdir().unwrap(), Arc::new(object_store::memory::InMemory::new()));
    let ledger = Ledger::open(&format!("file://{}", folder.path().display()), store).unwrap();
    ledger.pair(&holdfast_store::Address::parse("s3://bucket").unwrap()).await.unwrap();
    membership.replace([peer.clone()].into_iter());
    assert!(tokio::time::timeout(BRIEFLY, membership.await_submissions(&ledger, &peer, &())).await.is_err());

    membership.replace([member(2, NodeState::Gone, false)].into_iter());
    membership.await_submissions(&ledger, &peer, &()).await;
}
