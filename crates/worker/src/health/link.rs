//! The probe of the link: a few megabytes to and from some other workers, each way at once.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::{Duration, Instant};

use axum::Router;
use axum::routing::get;
use bytes::Bytes;
use futures::FutureExt;
use futures::future::{select_all, select_ok};
use holdfast_net::Peer;
use holdfast_protocol::{LinkRates, NodeId};
use holdfast_shuffle::Throttle;
use reqwest::Client;
use tokio::sync::Mutex;
use tokio::time::timeout;

const PATH: &str = "/internal/probe";
/// What one request carries.
static BLOCK: [u8; 512 << 10] = [0; _];
/// A direction has been measured after so many blocks, or with the first to arrive after this long.
const ENOUGH_BLOCKS: usize = 12;
const ENOUGH_TIME: Duration = Duration::from_millis(250);
/// For a partner to answer at all, and again for the blocks.
const PATIENCE: Duration = Duration::from_secs(1);

#[derive(Clone, Copy)]
enum Direction {
    Out,
    In,
}

pub struct LinkProbe {
    client: Client,
    /// The caps of `--bandwidth`, which stand for the link.
    sending: Throttle,
    receiving: Throttle,
    /// The last result, and when it came. Coordinators that ask meanwhile share it, or their probes would slow each other.
    last: Mutex<Option<(Instant, Option<LinkRates>)>>,
}

impl LinkProbe {
    pub fn new(client: Client, sending: Throttle, receiving: Throttle) -> Self {
        Self { client, sending, receiving, last: Mutex::default() }
    }

    /// Returns the routes by which this worker is the partner of others.
    pub fn routes(&self) -> Router {
        Router::new().route(PATH, get(async |_: Peer| Bytes::from_static(&BLOCK)).post(async |_: Peer, _: Bytes| ()))
    }

    /// Returns `None` if no partner answers, which is for other probes to explain.
    pub(super) async fn rates(&self, partners: &[(NodeId, Arc<str>)]) -> Option<LinkRates> {
        let urls: Vec<_> = partners.iter().map(|(_, url)| format!("{url}{PATH}")).collect();
        let asked = urls.first().map(|_| Instant::now())?;
        let mut last = self.last.lock().await;
        if last.is_none_or(|(ended, _)| ended < asked) {
            let rates = self.measure(&urls).await;
            *last = Some((Instant::now(), rates));
        }
        last.and_then(|(_, rates)| rates)
    }

    async fn measure(&self, urls: &[String]) -> Option<LinkRates> {
        let greetings: Vec<_> = urls.iter().map(|url| self.client.post(url).send().boxed()).collect();
        timeout(PATIENCE, select_ok(greetings)).await.ok()?.ok()?;
        let (sending, receiving) =
            tokio::join!(self.bytes_per_s(urls, Direction::Out), self.bytes_per_s(urls, Direction::In));
        Some(LinkRates { sending, receiving })
    }

    /// Carries one block after another with each partner, and returns the rate of all together.
    async fn bytes_per_s(&self, urls: &[String], direction: Direction) -> u64 {
        let (started, blocks) = (Instant::now(), &AtomicUsize::new(0));
        let with_partner = |url| async move {
            while self.carry_block(url, direction).await.is_ok() {
                if blocks.fetch_add(1, Relaxed) + 1 >= ENOUGH_BLOCKS || started.elapsed() >= ENOUGH_TIME {
                    return;
                }
            }
            std::future::pending().await
        };
        let partners: Vec<_> = urls.iter().map(|url| with_partner(url.as_str()).boxed()).collect();
        let _ = timeout(PATIENCE, select_all(partners)).await;
        ((blocks.load(Relaxed) * BLOCK.len()) as f64 / started.elapsed().as_secs_f64()) as u64
    }

    async fn carry_block(&self, url: &str, direction: Direction) -> reqwest::Result<()> {
        let (request, cap) = match direction {
            Direction::Out => (self.client.post(url).body(&BLOCK[..]), &self.sending),
            Direction::In => (self.client.get(url), &self.receiving),
        };
        request.send().await?.error_for_status()?.bytes().await?;
        cap.pass_in_steps(BLOCK.len()).await;
        Ok(())
    }
}
