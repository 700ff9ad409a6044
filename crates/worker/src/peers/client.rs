//! The asking side of a read.

use std::collections::HashMap;
use std::io;
use std::sync::Arc;
use std::time::Instant;

use async_trait::async_trait;
use bytes::Bytes;
use futures::{StreamExt, TryStreamExt};
use holdfast_net::KEEP_IDLE_FOR;
use holdfast_shuffle::{Reply, Transport};
use parking_lot::Mutex;
use reqwest::header::CONNECTION;

use super::{LinkSpeed, PATH, RELAY_PATH};

#[derive(Clone, Debug)]
pub struct Http {
    client: reqwest::Client,
    regulars: Arc<Mutex<Regulars>>,
    speed: Arc<LinkSpeed>,
}

impl Http {
    /// Connections are kept open to `lasting_peers`. Any other is closed after its reply.
    pub fn new(client: reqwest::Client, speed: Arc<LinkSpeed>, lasting_peers: usize) -> Self {
        Self { client, regulars: Arc::new(Mutex::new(Regulars::new(lasting_peers))), speed }
    }

    pub(super) fn post(&self, url: &str, path: &str) -> reqwest::RequestBuilder {
        let request = self.client.post(format!("{url}{path}"));
        let is_regular = self.regulars.lock().admit(url, Instant::now());
        if is_regular { request } else { request.header(CONNECTION, "close") }
    }

    async fn exchange(&self, url: &str, path: &str, body: Bytes) -> io::Result<Reply> {
        let (request, started) = (self.post(url, path).body(body), Instant::now());
        let response = request.send().await.and_then(reqwest::Response::error_for_status).map_err(io::Error::other)?;
        let length = response.content_length().ok_or(io::ErrorKind::InvalidData)?;
        let (speed, mut received) = (self.speed.clone(), 0);
        let body = response.bytes_stream().inspect_ok(move |chunk| {
            received += chunk.len() as u64;
            if received == length {
                speed.note(length, started, Instant::now());
            }
        });
        Ok(Reply { length, body: body.map_err(io::Error::other).boxed() })
    }
}

/// The peers whose connections are kept.
#[derive(Debug)]
struct Regulars {
    most: usize,
    /// When each was last asked.
    asked: HashMap<String, Instant>,
    /// Before this, none can have timed out.
    next_vacancy: Option<Instant>,
}

impl Regulars {
    fn new(most: usize) -> Self {
        Self { most, asked: HashMap::new(), next_vacancy: None }
    }

    /// A slot falls vacant only when its connections have timed out, so those never pile up.
    fn admit(&mut self, url: &str, now: Instant) -> bool {
        if let Some(asked) = self.asked.get_mut(url) {
            *asked = now;
            return true;
        }
        if self.next_vacancy.is_none_or(|vacancy| vacancy <= now) {
            self.asked.retain(|_, asked| now - *asked < KEEP_IDLE_FOR);
            self.next_vacancy = Some(*self.asked.values().min().unwrap_or(&now) + KEEP_IDLE_FOR);
        }
        let has_room = self.asked.len() < self.most;
        self.asked.extend(has_room.then(|| (url.to_owned(), now)));
        has_room
    }
}

#[async_trait]
impl Transport for Http {
    async fn request(&self, url: &str, body: Bytes) -> io::Result<Reply> {
        self.exchange(url, PATH, body).await
    }

    async fn relay(&self, url: &str, body: Bytes) -> io::Result<Reply> {
        self.exchange(url, RELAY_PATH, body).await
    }
}

#[cfg(test)]
mod tests {
    use std::net::SocketAddr;
    use std::time::Duration;

    use tokio::io::{AsyncBufReadExt, AsyncWriteExt, BufReader};
    use tokio::net::{TcpListener, TcpStream};

    use super::*;

    const PEERS: usize = 2500;
    const MOST_REGULARS: usize = 64;

    #[test]
    fn connections_are_kept_to_a_few_peers_however_many_are_asked() {
        let (mut regulars, start) = (Regulars::new(MOST_REGULARS), Instant::now());
        let mut kept = |peers: std::ops::Range<u32>, now| peers.filter(|n| regulars.admit(&n.to_string(), now)).count();
        assert_eq!(kept(0..2500, start), MOST_REGULARS);
        assert_eq!(kept(0..10, start + KEEP_IDLE_FOR / 2), 10);
        assert_eq!(kept(1000..2500, start + KEEP_IDLE_FOR), MOST_REGULARS - 10);
    }

    /// Answers until the other side hangs up.
    async fn answer(stream: TcpStream, _open: Arc<()>) -> io::Result<()> {
        let mut lines = BufReader::new(stream).lines();
        while let Some(line) = lines.next_line().await? {
            if line.is_empty() {
                lines.get_mut().write_all(b"HTTP/1.1 200 OK\r\ncontent-length: 1\r\n\r\nx").await?;
            }
        }
        Ok(())
    }

    #[tokio::test]
    async fn reading_from_a_whole_fleet_leaves_few_connections_open_and_uses_them_again() {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let (address, open, opened) = (listener.local_addr().unwrap(), Arc::new(()), Arc::default());
        let (token, count): (_, Arc<Mutex<usize>>) = (Arc::downgrade(&open), Arc::clone(&opened));
        tokio::spawn(async move {
            while let Ok((stream, _)) = listener.accept().await {
                *count.lock() += 1;
                tokio::spawn(answer(stream, token.upgrade().unwrap()));
            }
        });
        let names: Vec<String> = (0..PEERS).map(|peer| format!("w{peer}.invalid")).collect();
        let anywhere = SocketAddr::new(address.ip(), 0);
        let client = names.iter().fold(reqwest::Client::builder(), |client, name| client.resolve(name, anywhere));
        let http = Http::new(client.no_proxy().tls_certs_only([]).build().unwrap(), Arc::default(), MOST_REGULARS);

        for name in names.iter().chain(&names) {
            let reply = http.request(&format!("http://{name}:{}", address.port()), Bytes::new()).await.unwrap();
            assert_eq!(reply.body.try_collect::<Vec<_>>().await.unwrap(), ["x"]);
        }

        // The client may open a second connection to a peer while the first is on its way back to the pool.
        let all_others_closed = async {
            while Arc::strong_count(&open) - 1 > 4 * MOST_REGULARS {
                tokio::time::sleep(Duration::from_millis(10)).await;
            }
        };
        tokio::time::timeout(Duration::from_secs(15), all_others_closed).await.unwrap();
        assert!(*opened.lock() < 2 * PEERS);
    }
}
