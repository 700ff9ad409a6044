//! A link: an HTTP connection, upgraded to carry length-delimited messages both ways.
//!
//! The upgrade names the engine version, so nodes of different versions never exchange a message.

use std::io;
use std::time::Duration;

use axum::extract::FromRequestParts;
use axum::http::header::{CONNECTION, UPGRADE};
use axum::http::request::Parts;
use axum::http::{HeaderMap, StatusCode};
use axum::response::{IntoResponse, Response};
use bytes::Bytes;
use futures::StreamExt;
use holdfast_protocol::{ENGINE_VERSION, ErrorCode, NodeId, codec};
use hyper::upgrade::OnUpgrade;
use hyper_util::rt::TokioIo;
use serde::Serialize;
use serde::de::DeserializeOwned;
use tokio::io::{AsyncRead, AsyncWrite, AsyncWriteExt, BufWriter};
use tokio::sync::mpsc;
use tokio_util::codec::{FramedRead, LengthDelimitedCodec};

use crate::{ApiError, Peer};

pub const LINK_PATH: &str = "/internal/link";
/// Where a worker asks a coordinator for the credentials that a catalog vends.
pub const CREDENTIALS_PATH: &str = "/internal/credentials";
const NODE_HEADER: &str = "holdfast-node";
/// The marker in the store of the node that is dialled.
const PAIRING_HEADER: &str = "holdfast-pairing";
const CLUSTER_HEADER: &str = "holdfast-cluster";
const STORE_HEADER: &str = "holdfast-store";
const SEQUENCE_HEADER: &str = "holdfast-sequence";
/// Present if the node that is dialled has access rules.
const RULES_HEADER: &str = "holdfast-rules";
const MAX_FRAME_BYTES: usize = 256 << 20;
/// A frozen node accepts connections and never answers.
const DIAL_TIMEOUT: Duration = Duration::from_secs(5);

#[derive(Debug, thiserror::Error)]
pub enum LinkError {
    #[error("the node cannot be reached: {0}")]
    Unreachable(#[from] reqwest::Error),
    #[error("the node did not answer in time")]
    Silent,
    #[error("the node runs another version of the engine")]
    OtherVersion,
    #[error("the node refused the link; HOLDFAST_CLUSTER_SECRET must be the same on every node")]
    WrongSecret,
    #[error("the node answered {0} instead of opening a link")]
    Refused(StatusCode),
    #[error("the link broke: {0}")]
    Broken(#[from] io::Error),
    #[error(transparent)]
    Malformed(#[from] codec::DecodeError),
}

pub struct Link {
    peer: NodeId,
    sender: LinkSender,
    receiver: LinkReceiver,
}

/// What a node says of itself when it is dialled.
#[derive(Debug, Default)]
pub struct Greeting {
    /// The marker in its store, which the caller should find in its own.
    pub pairing: String,
    pub cluster_id: String,
    /// Changes when its store is moved.
    pub store: String,
    /// A sequence number that the caller's store should have reached under that id.
    pub sequence: u64,
    pub has_access_rules: bool,
}

impl Link {
    pub async fn dial(client: &reqwest::Client, url: &str, me: NodeId) -> Result<(Self, Greeting), LinkError> {
        let request = client
            .get(format!("{}{LINK_PATH}", url.trim_end_matches('/')))
            .header(CONNECTION, "upgrade")
            .header(UPGRADE, protocol_name())
            .header(NODE_HEADER, me.to_string());
        let response = tokio::time::timeout(DIAL_TIMEOUT, request.send()).await.map_err(|_| LinkError::Silent)??;
        let text = |name| response.headers().get(name).and_then(|it| it.to_str().ok()).unwrap_or("");
        let greeting = Greeting {
            pairing: text(PAIRING_HEADER).into(),
            cluster_id: text(CLUSTER_HEADER).into(),
            store: text(STORE_HEADER).into(),
            sequence: text(SEQUENCE_HEADER).parse().unwrap_or(0),
            has_access_rules: response.headers().contains_key(RULES_HEADER),
        };
        match (response.status(), node(response.headers())) {
            (StatusCode::SWITCHING_PROTOCOLS, Some(peer)) => {
                Ok((Self::over(response.upgrade().await?, peer), greeting))
            }
            (StatusCode::UPGRADE_REQUIRED, _) => Err(LinkError::OtherVersion),
            (StatusCode::UNAUTHORIZED, _) => Err(LinkError::WrongSecret),
            (status, _) => Err(LinkError::Refused(status)),
        }
    }

    fn over(stream: impl AsyncRead + AsyncWrite + Send + 'static, peer: NodeId) -> Self {
        let (read, write) = tokio::io::split(stream);
        let frames = LengthDelimitedCodec::builder().max_frame_length(MAX_FRAME_BYTES).new_codec();
        let sender = LinkSender(BufWriter::new(Box::new(write)));
        Self { peer, sender, receiver: LinkReceiver(FramedRead::new(Box::new(read), frames)) }
    }

    /// The node at the other end, which need not be the one that was last at its address.
    pub fn peer(&self) -> NodeId {
        self.peer
    }

    /// The connection closes once both halves are dropped.
    pub fn split(self) -> (LinkSender, LinkReceiver) {
        (self.sender, self.receiver)
    }
}

/// What is larger than its buffer is written from where it is, so a link holds no copy of a large message.
pub struct LinkSender(BufWriter<Box<dyn AsyncWrite + Send + Unpin>>);

impl LinkSender {
    pub async fn send<T: Serialize>(&mut self, message: &T) -> Result<(), LinkError> {
        self.write_frame(&[codec::encode(message)]).await?;
        Ok(self.0.flush().await?)
    }

    /// Sends until `outbox` is closed and empty. Messages that are already waiting share one write.
    pub async fn send_all<T: Serialize>(&mut self, outbox: &mut mpsc::Receiver<T>) -> Result<(), LinkError> {
        self.send_all_in_parts(outbox, |message| [codec::encode(&message)]).await
    }

    /// Like `send_all`, for messages whose encoding has parts that many links share.
    pub async fn send_all_in_parts<T, const PARTS: usize>(
        &mut self,
        outbox: &mut mpsc::Receiver<T>,
        encode: impl Fn(T) -> [Bytes; PARTS],
    ) -> Result<(), LinkError> {
        while let Some(message) = outbox.recv().await {
            self.write_frame(&encode(message)).await?;
            while let Ok(waiting) = outbox.try_recv() {
                self.write_frame(&encode(waiting)).await?;
            }
            self.0.flush().await?;
        }
        Ok(())
    }

    async fn write_frame(&mut self, parts: &[Bytes]) -> io::Result<()> {
        let length: usize = parts.iter().map(Bytes::len).sum();
        if length > MAX_FRAME_BYTES {
            return Err(io::Error::new(io::ErrorKind::InvalidInput, "the message is too large"));
        }
        self.0.write_u32(length as u32).await?;
        for part in parts {
            self.0.write_all(part).await?;
        }
        Ok(())
    }
}

pub struct LinkReceiver(FramedRead<Box<dyn AsyncRead + Send + Unpin>, LengthDelimitedCodec>);

impl LinkReceiver {
    /// `None` once the other side has closed. Cancelling it loses no message.
    pub async fn recv<T: DeserializeOwned>(&mut self) -> Result<Option<T>, LinkError> {
        let frame = self.0.next().await.transpose()?;
        Ok(frame.map(|frame| codec::decode(&frame)).transpose()?)
    }
}

/// A request for a link, from a node that knows the cluster secret and runs this version.
pub struct LinkRequest {
    peer: NodeId,
    upgrade: OnUpgrade,
}

impl LinkRequest {
    /// The response to send. Once it has gone, `serve` runs in a task of its own.
    pub fn accept<F>(self, me: NodeId, greeting: Greeting, serve: impl FnOnce(Link) -> F + Send + 'static) -> Response
    where
        F: Future<Output = ()> + Send,
    {
        tokio::spawn(async move {
            if let Ok(stream) = self.upgrade.await {
                serve(Link::over(TokioIo::new(stream), self.peer)).await;
            }
        });
        let headers = [
            ("connection", "upgrade".into()),
            ("upgrade", protocol_name()),
            (NODE_HEADER, me.to_string()),
            (PAIRING_HEADER, greeting.pairing),
            (CLUSTER_HEADER, greeting.cluster_id),
            (STORE_HEADER, greeting.store),
            (SEQUENCE_HEADER, greeting.sequence.to_string()),
        ];
        let rules = greeting.has_access_rules.then_some([(RULES_HEADER, "true")]);
        (StatusCode::SWITCHING_PROTOCOLS, headers, rules, ()).into_response()
    }
}

impl<S: Sync> FromRequestParts<S> for LinkRequest {
    type Rejection = ApiError;

    async fn from_request_parts(parts: &mut Parts, state: &S) -> Result<Self, ApiError> {
        Peer::from_request_parts(parts, state).await?;
        let refuse = |message: String| ApiError::new(ErrorCode::BadRequest, message);
        if parts.headers.get(UPGRADE).is_none_or(|name| *name != protocol_name()) {
            return Err(
                refuse(format!("this node speaks {}", protocol_name())).with_status(StatusCode::UPGRADE_REQUIRED)
            );
        }
        match (node(&parts.headers), parts.extensions.remove()) {
            (Some(peer), Some(upgrade)) => Ok(Self { peer, upgrade }),
            _ => Err(refuse(format!("a link needs an HTTP/1.1 upgrade and the header {NODE_HEADER}"))),
        }
    }
}

fn protocol_name() -> String {
    format!("holdfast/{ENGINE_VERSION}")
}

fn node(headers: &HeaderMap) -> Option<NodeId> {
    headers.get(NODE_HEADER)?.to_str().ok()?.parse().ok()
}
