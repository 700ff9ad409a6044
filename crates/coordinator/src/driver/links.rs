//! The links to workers. Each has a task that moves frames between its socket and the driver.

use std::collections::HashMap;

use futures::FutureExt;
use holdfast_net::{Link, LinkError, LinkReceiver};
use holdfast_protocol::{Envelope, NodeId, ToCoordinator, ToWorker};
use tokio::sync::{mpsc, oneshot};

use super::encoding::{Outgoing, SharedEncodings};
use super::{Driver, Event};

/// A worker that falls this far behind loses its link, and catches up through the next one.
const OUTBOX_MESSAGES: usize = 16_384;
const HELLO_TIMEOUT: std::time::Duration = std::time::Duration::from_secs(10);

/// Dropping it closes the link, even one that is stuck in a write to a frozen worker.
pub(super) struct Outbox {
    messages: mpsc::Sender<Outgoing>,
    _open: oneshot::Sender<()>,
}

#[derive(Default)]
pub(super) struct Links {
    outboxes: HashMap<(NodeId, u64), Outbox>,
    encodings: SharedEncodings,
}

impl Links {
    pub fn open(&mut self, worker: NodeId, session: u64, outbox: Outbox) {
        self.outboxes.insert((worker, session), outbox);
    }

    pub fn close(&mut self, worker: NodeId, session: u64) {
        self.outboxes.remove(&(worker, session));
    }

    pub fn send(&mut self, worker: NodeId, envelope: Envelope<ToWorker>) {
        let (session, message) = (envelope.session, self.encodings.prepare(envelope));
        if self.outboxes.get(&(worker, session)).is_some_and(|outbox| outbox.messages.try_send(message).is_err()) {
            self.close(worker, session);
        }
    }
}

impl Driver {
    /// Runs until the link breaks or the driver closes it. Either way the scheduler is told.
    pub async fn serve_link(self, link: Link) {
        let worker = link.peer();
        let (mut sender, mut receiver) = link.split();
        let hello = tokio::time::timeout(HELLO_TIMEOUT, receiver.recv::<Envelope<ToCoordinator>>()).await;
        let Ok(Ok(Some(hello))) = hello else { return };
        let session = hello.session;
        let (messages, mut waiting) = mpsc::channel(OUTBOX_MESSAGES);
        let ((open, closed), news) = (oneshot::channel(), messages.clone());
        self.post(Event::Connected { worker, session, outbox: Outbox { messages, _open: open } }).await;
        self.post(Event::Message { worker, envelope: hello }).await;
        tracing::debug!(%worker, session, "link opened");

        // A failed write does not end the reading: the worker's last reports may still be in the socket.
        let write = async {
            let _ = sender.send_all_in_parts(&mut waiting, Outgoing::encode).await;
            std::future::pending().await
        };
        tokio::select! {
            outcome = self.relay(worker, &mut receiver) => tracing::debug!(%worker, session, ?outcome, "link lost"),
            _ = closed => tracing::debug!(%worker, session, "link closed"),
            () = write => {}
            () = self.directory.push(|frame| news.send(Outgoing::Encoded(frame)).map(drop)) => {}
        }
        self.post(Event::Disconnected { worker, session }).await;
    }

    async fn relay(&self, worker: NodeId, receiver: &mut LinkReceiver) -> Result<(), LinkError> {
        while let Some(envelope) = receiver.recv().await? {
            self.post(Event::Message { worker, envelope }).await;
        }
        Ok(())
    }
}
