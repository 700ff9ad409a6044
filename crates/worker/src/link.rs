//! The link to one coordinator: dials, carries messages, and dials again.

use std::mem::discriminant;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Instant;

use holdfast_net::{Link, LinkError, LinkReceiver};
use holdfast_protocol::{Envelope, NodeId, Sickness, Symptom, ToCoordinator, ToWorker, WorkerInfo};
use holdfast_retry::Backoff;
use tokio::sync::{mpsc, oneshot};
use tokio_util::sync::{CancellationToken, DropGuard};

use crate::directory::Directory;
use crate::pairing::{Pairing, PairingError};

/// A coordinator that is this far behind loses its link, and catches up through a new session.
const OUTBOX_MESSAGES: usize = 16_384;
const REDIAL: Backoff = Backoff::from_millis(10, 500);

pub enum LinkEvent {
    /// Answered with the number of the session.
    Connected {
        coordinator: NodeId,
        outbox: Outbox,
        session: oneshot::Sender<u64>,
    },
    Message {
        coordinator: NodeId,
        envelope: Box<Envelope<ToWorker>>,
    },
    Disconnected {
        coordinator: NodeId,
        session: u64,
    },
}

/// The driver's end of a link. Dropping it cuts the link at once.
pub struct Outbox {
    messages: mpsc::Sender<Envelope<ToCoordinator>>,
    cut: DropGuard,
}

impl Outbox {
    /// If this fails, the session has lost a message and must end.
    pub fn send(&self, envelope: Envelope<ToCoordinator>) -> bool {
        self.messages.try_send(envelope).is_ok()
    }

    /// Returns once everything has been written, or the link has broken.
    pub async fn close(self) {
        drop(self.messages);
        self.cut.disarm().cancelled().await;
    }
}

#[derive(Debug, thiserror::Error)]
enum DialError {
    #[error(transparent)]
    Link(#[from] LinkError),
    #[error(transparent)]
    Pairing(#[from] PairingError),
}

#[derive(Clone)]
pub struct Dialler {
    pub me: WorkerInfo,
    pub client: reqwest::Client,
    pub pairing: Pairing,
    pub events: mpsc::Sender<LinkEvent>,
    pub directory: Arc<Directory>,
    /// Whether any coordinator so far has had access rules.
    pub is_under_rules: Arc<AtomicBool>,
}

impl Dialler {
    pub async fn keep_linked(self, url: String, listed: Arc<AtomicBool>) {
        let (mut pauses, mut warned) = (REDIAL.pauses(), None);
        while listed.load(Relaxed) && !self.events.is_closed() {
            match self.dial(&url).await {
                Ok(link) => {
                    let since = Instant::now();
                    self.carry(link).await;
                    if since.elapsed() > REDIAL.longest() {
                        pauses = REDIAL.pauses();
                    }
                    warned = None;
                }
                Err(error) if warned.replace(discriminant(&error)) != Some(discriminant(&error)) => {
                    tracing::warn!(url, %error, "cannot link")
                }
                Err(_) => {}
            }
            tokio::time::sleep(pauses.draw()).await;
        }
    }

    async fn dial(&self, url: &str) -> Result<Link, DialError> {
        let (link, greeting) = Link::dial(&self.client, url, self.me.id).await?;
        if let Err(error) = self.pairing.prove(&greeting).await {
            // A worker with another store may be another cluster's, and has no place in this one's list.
            if let PairingError::Store(_) = error {
                self.explain_absence(url, &error).await;
            }
            return Err(error.into());
        }
        self.is_under_rules.fetch_or(greeting.has_access_rules, Relaxed);
        Ok(link)
    }

    /// So that the reason shows in the list of nodes, and not only in this worker's log.
    async fn explain_absence(&self, url: &str, error: &PairingError) {
        let sickness = Sickness { symptom: Symptom::Store, message: format!("{:.400}", error.to_string()) };
        let request = self.client.post(format!("{url}/internal/turned-away")).json(&(&self.me, sickness));
        if let Err(error) = request.timeout(REDIAL.longest()).send().await {
            tracing::debug!(url, %error, "cannot say why there is no link");
        }
    }

    async fn carry(&self, link: Link) {
        let coordinator = link.peer();
        let (mut sender, receiver) = link.split();
        let (messages, mut queued) = mpsc::channel(OUTBOX_MESSAGES);
        let (cut, (session, numbered)) = (CancellationToken::new(), oneshot::channel());
        let outbox = Outbox { messages, cut: cut.clone().drop_guard() };
        let _ = self.events.send(LinkEvent::Connected { coordinator, outbox, session }).await;
        let Ok(session) = numbered.await else { return };
        tracing::info!(%coordinator, session, "linked");
        let outcome = tokio::select! {
            outcome = sender.send_all(&mut queued) => outcome,
            outcome = self.receive(coordinator, session, receiver) => outcome,
            () = cut.cancelled() => Ok(()),
        };
        tracing::info!(%coordinator, session, error = outcome.err().map(tracing::field::display), "the link ended");
        cut.cancel();
        self.directory.handle_closed(session);
        let _ = self.events.send(LinkEvent::Disconnected { coordinator, session }).await;
    }

    async fn receive(&self, coordinator: NodeId, session: u64, mut receiver: LinkReceiver) -> Result<(), LinkError> {
        while let Some(frame) = receiver.recv().await? {
            let Some(envelope) = self.directory.handle_frame(Instant::now(), session, frame).map(Box::new) else {
                continue;
            };
            // A driver that has stopped listening may still have a goodbye on its way out.
            let _ = self.events.send(LinkEvent::Message { coordinator, envelope }).await;
        }
        Ok(())
    }
}
