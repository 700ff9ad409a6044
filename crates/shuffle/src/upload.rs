//! Writes one object to the store in bounded memory: whole if it is small, in parts if not.

use std::sync::Arc;

use bytes::Bytes;
use futures::stream::FuturesUnordered;
use futures::{FutureExt, TryStreamExt};
use holdfast_sharing::Ticket;
use holdfast_store::Hedging;
use object_store::path::Path;
use object_store::{MultipartUpload, ObjectStore, ObjectStoreExt, PutPayload, Result};
use tokio::runtime::Handle;
use tokio_util::task::AbortOnDropHandle;

use crate::{Throttle, UploadWindow};

/// For pages, which are sent as they are made. Whatever has not been sent takes their task's memory.
const SMALL_PART_BYTES: usize = 8 << 20;
const SMALL_PARTS_IN_FLIGHT: usize = 3;
const LARGE_PARTS_IN_FLIGHT: usize = 2;

/// The store, and the means of reaching it.
#[derive(Clone, Debug)]
pub struct StoreAccess {
    pub store: Arc<dyn ObjectStore>,
    /// Runs the requests, so that they never wait behind a task's computation.
    pub io: Handle,
    pub sending: Throttle,
    /// For an attempt's own uploads. Those that come after its report are paced by the scheduler.
    pub turn: Option<(UploadWindow, Ticket)>,
    /// The size of the requests that save an output.
    pub part_bytes: usize,
}

impl StoreAccess {
    fn send(&self, bytes: usize, request: impl Future<Output = Result<()>> + Send + 'static) -> Request<()> {
        match self.turn.clone() {
            Some((window, ticket)) => {
                // Not within the request: the attempt's step may end, and its wait be named, before that has begun.
                let waiting = ticket.awaits_store();
                self.spawn(window.send(ticket, bytes as u64, request).inspect(|_| drop(waiting)))
            }
            None => self.spawn(request),
        }
    }

    fn spawn<T: Send + 'static>(&self, request: impl Future<Output = Result<T>> + Send + 'static) -> Request<T> {
        let task = AbortOnDropHandle::new(self.io.spawn(request));
        Box::pin(async { task.await.map_err(|source| object_store::Error::JoinError { source })? })
    }
}

type Request<T> = futures::future::BoxFuture<'static, Result<T>>;

/// The object appears only when `finish` succeeds. Dropping the upload before that abandons it cleanly.
pub struct Upload {
    access: StoreAccess,
    path: Path,
    part_bytes: usize,
    parts_in_flight: usize,
    pending: Vec<Bytes>,
    pending_bytes: usize,
    multipart: Option<Box<dyn MultipartUpload>>,
    parts: FuturesUnordered<Request<()>>,
}

impl Upload {
    pub fn new(access: StoreAccess, key: impl Into<Path>) -> Self {
        let (pending, pending_bytes, multipart, parts) = Default::default();
        let (part_bytes, parts_in_flight) = (SMALL_PART_BYTES, SMALL_PARTS_IN_FLIGHT);
        Self { access, path: key.into(), part_bytes, parts_in_flight, pending, pending_bytes, multipart, parts }
    }

    pub fn in_large_parts(mut self) -> Self {
        (self.part_bytes, self.parts_in_flight) = (self.access.part_bytes, LARGE_PARTS_IN_FLIGHT);
        self
    }

    /// The most that it may be holding.
    pub fn memory_bytes(&self) -> usize {
        self.pending_bytes + self.parts.len() * self.part_bytes
    }

    pub async fn write(&mut self, mut bytes: Bytes) -> Result<()> {
        // Some services insist that all parts but the last are of one size.
        while self.pending_bytes + bytes.len() > self.part_bytes {
            self.pending.push(bytes.split_to(self.part_bytes - self.pending_bytes));
            self.send_part().await?;
        }
        self.pending_bytes += bytes.len();
        self.pending.push(bytes);
        Ok(())
    }

    pub async fn finish(mut self) -> Result<()> {
        if self.multipart.is_none() {
            let (store, path, payload) = (self.access.store.clone(), self.path.clone(), self.take_pending().await);
            let bytes = payload.content_length();
            // The name is this attempt's alone, so a late copy has the same bytes. If it brings back an object that was
            // deleted, the collector finds that as it finds a paused worker's.
            let put = Hedging::Writes.scope(async move { store.put(&path, payload).await.map(drop) });
            return self.access.send(bytes, put).await;
        }
        self.send_part().await?;
        while self.parts.try_next().await?.is_some() {}
        let mut multipart = self.multipart.take().expect("a part was just sent");
        let complete = async move {
            let result = multipart.complete().await;
            if result.is_err() {
                abandon(multipart).await;
            }
            result.map(drop)
        };
        self.access.send(0, complete).await
    }

    async fn send_part(&mut self) -> Result<()> {
        if self.parts.len() >= self.parts_in_flight {
            self.parts.try_next().await?;
        }
        let payload = self.take_pending().await;
        let multipart = match &mut self.multipart {
            Some(multipart) => multipart,
            empty => {
                let (store, path) = (self.access.store.clone(), self.path.clone());
                let _waiting = self.access.turn.as_ref().map(|(_, ticket)| ticket.awaits_store());
                empty.insert(self.access.spawn(async move { store.put_multipart(&path).await }).await?)
            }
        };
        self.parts.push(self.access.send(payload.content_length(), multipart.put_part(payload)));
        Ok(())
    }

    async fn take_pending(&mut self) -> PutPayload {
        let bytes = self.pending.iter().map(Bytes::len).sum();
        match self.access.turn {
            Some(_) => self.access.sending.pass_in_steps(bytes).await,
            None => self.access.sending.pass_upload(bytes).await,
        }
        self.pending_bytes = 0;
        self.pending.drain(..).collect()
    }
}

impl Drop for Upload {
    fn drop(&mut self) {
        if let Some(multipart) = self.multipart.take() {
            self.access.io.spawn(abandon(multipart));
        }
    }
}

async fn abandon(mut multipart: Box<dyn MultipartUpload>) {
    if let Err(error) = multipart.abort().await {
        tracing::debug!(%error, "could not abandon an upload");
    }
}

#[cfg(test)]
mod tests {
    use holdfast_sharing::{Priority, Shares};

    use super::*;
    use crate::testing::memory_store;

    #[tokio::test]
    async fn an_attempt_waits_for_the_store_from_the_moment_that_it_hands_a_request_over() {
        let ticket = Ticket::new(Priority::default(), Default::default());
        let access =
            StoreAccess { turn: Some((UploadWindow::new(Shares::default()), ticket.clone())), ..memory_store() };
        let mut upload = Box::pin(Upload::new(access, "key").finish());
        // This runtime has one thread, so the request has not begun.
        assert!(upload.as_mut().now_or_never().is_none() && ticket.is_awaiting_store());
        upload.await.unwrap();
        assert!(!ticket.is_awaiting_store());
    }

    #[tokio::test]
    async fn an_attempt_that_waits_for_a_core_holds_up_no_save() {
        let access = StoreAccess { sending: Throttle::new(Some(10 << 20)), ..memory_store() };
        let upload = async |access, key| {
            let mut upload = Upload::new(access, key);
            upload.write(vec![0; 1 << 20].into()).await?;
            upload.finish().await
        };
        let turn = Some((UploadWindow::new(Shares::default()), Ticket::default()));
        let mut of_attempt = Box::pin(upload(StoreAccess { turn, ..access.clone() }, "page"));
        assert!(futures::poll!(&mut of_attempt).is_pending());
        tokio::time::timeout(std::time::Duration::from_secs(60), upload(access, "output")).await.unwrap().unwrap();
    }
}
