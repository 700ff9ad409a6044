//! Joins the small requests that a worker's readers make to one peer at about the same time.
//!
//! A request waits a moment before it is sent. Readers ask which peers have a request waiting, and turn to those first.

use std::collections::HashMap;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use bytes::{Buf, Bytes};
use futures::{StreamExt, stream};
use holdfast_protocol::codec::{self, DecodeError};
use holdfast_shuffle::{Outputs, Reply, Transport};
use parking_lot::Mutex;
use tokio::sync::oneshot;

use super::Http;

pub(super) const PATH: &str = "/internal/joined-outputs";

type Waiting = Vec<(Bytes, oneshot::Sender<Bytes>)>;

pub struct Joining {
    http: Http,
    wait: Duration,
    gathering: Arc<Mutex<HashMap<Arc<str>, Waiting>>>,
}

impl Joining {
    pub fn new(http: Http, wait: Duration) -> Self {
        Self { http, wait, gathering: Arc::default() }
    }
}

#[async_trait]
impl Transport for Joining {
    async fn request(&self, url: &str, body: Bytes) -> io::Result<Reply> {
        self.http.request(url, body).await
    }

    async fn request_with_others(&self, url: &str, body: Bytes) -> io::Result<Reply> {
        if self.wait.is_zero() {
            return self.request(url, body).await;
        }
        let ((sender, receiver), url) = (oneshot::channel(), Arc::<str>::from(url));
        let send_later = || {
            let (http, wait, gathering, url) = (self.http.clone(), self.wait, self.gathering.clone(), url.clone());
            tokio::spawn(async move {
                tokio::time::sleep(wait).await;
                let waiting = gathering.lock().remove(&url).unwrap_or_default();
                send(&http, &url, waiting).await
            });
            Waiting::new()
        };
        self.gathering.lock().entry(url.clone()).or_insert_with(send_later).push((body, sender));
        let reply = receiver.await.map_err(io::Error::other)?;
        Ok(Reply { length: reply.len() as u64, body: stream::iter([Ok(reply)]).boxed() })
    }

    fn gathering(&self) -> Vec<Arc<str>> {
        self.gathering.lock().keys().cloned().collect()
    }
}

/// If it fails, the senders are dropped, and each reader sees a peer that gave no answer.
async fn send(http: &Http, url: &str, waiting: Waiting) -> Option<()> {
    let (requests, senders): (Vec<_>, Vec<_>) = waiting.into_iter().unzip();
    let request = http.post(url, PATH).body(codec::encode(&requests)).timeout(Duration::from_secs(60));
    let mut reply = request.send().await.ok()?.error_for_status().ok()?.bytes().await.ok()?;
    for sender in senders {
        let length = reply.try_get_u64_le().ok().filter(|&length| length <= reply.len() as u64)?;
        drop(sender.send(reply.split_to(length as usize)));
    }
    Some(())
}

/// Answers each of the requests, with the length of each answer before it.
pub(super) async fn serve(outputs: &Outputs, requests: &[u8]) -> Result<Vec<Bytes>, DecodeError> {
    let mut reply = Vec::new();
    for request in codec::decode::<Vec<Bytes>>(requests)? {
        let chunks = holdfast_shuffle::serve(outputs, &request).await?;
        let length: u64 = chunks.iter().map(|chunk| chunk.len() as u64).sum();
        reply.push(Bytes::copy_from_slice(&length.to_le_bytes()));
        reply.extend(chunks);
    }
    Ok(reply)
}
