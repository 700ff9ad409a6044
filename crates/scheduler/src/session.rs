//! Turns a link that may lose, repeat or reorder messages into one that either works or is known to be broken.

use holdfast_protocol::Envelope;

#[derive(Debug)]
pub(crate) struct Session {
    pub id: u64,
    sent: u64,
    received: u64,
}

pub(crate) enum Received<M> {
    Next(M),
    /// A repeat, or a straggler from another session.
    Stale,
    /// Something before it is missing, so the session must end.
    Gap,
}

impl Session {
    pub fn new(id: u64) -> Self {
        Self { id, sent: 0, received: 0 }
    }

    pub fn received(&self) -> u64 {
        self.received
    }

    pub fn wrap<M>(&mut self, message: M) -> Envelope<M> {
        self.sent += 1;
        Envelope { session: self.id, sequence: self.sent - 1, message }
    }

    pub fn unwrap<M>(&mut self, envelope: Envelope<M>) -> Received<M> {
        if envelope.session != self.id || envelope.sequence < self.received {
            return Received::Stale;
        }
        if envelope.sequence > self.received {
            return Received::Gap;
        }
        self.received += 1;
        Received::Next(envelope.message)
    }
}
