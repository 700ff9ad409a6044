//! Gets one batch of pieces from one place: this worker, a peer or the store.

use std::io;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use futures::stream::BoxStream;
use futures::{StreamExt, TryFutureExt, TryStreamExt};
use holdfast_protocol::{Bundled, Holder, MissReason, NodeId, Save, codec};
use holdfast_retry::SilentPeers;
use holdfast_scheduler::reader::Fetch;
use object_store::path::Path;
use object_store::{GetOptions, ObjectStore};
use tokio::runtime::Handle;
use tokio::sync::Notify;
use tokio::time::{Instant, sleep, sleep_until, timeout};

use super::{LinkMeter, RelayRecord, ReplyTimes};
use crate::format::index::{self, ENTRY_BYTES};
use crate::format::{Name, block};
use crate::piece::{Answer, Limits, Piece, Request};
use crate::wire::{self, MAX_PIECE_BYTES};
use crate::{Outputs, Throttle, saved};

/// Carries a request to the peer at `url`.
#[async_trait]
pub trait Transport: Send + Sync {
    /// The peer answers with [`serve`](crate::serve).
    async fn request(&self, url: &str, body: Bytes) -> io::Result<Reply>;
    /// The peer answers with [`Fetcher::serve_as_relay`].
    async fn relay(&self, url: &str, body: Bytes) -> io::Result<Reply>;
}

pub struct Reply {
    pub length: u64,
    pub body: BoxStream<'static, io::Result<Bytes>>,
}

/// What all the readers of a worker share.
pub struct Fetcher {
    pub me: NodeId,
    pub outputs: Arc<Outputs>,
    pub transport: Box<dyn Transport>,
    pub silent: SilentPeers<NodeId>,
    pub reply_times: ReplyTimes,
    pub links: LinkMeter,
    pub relays: RelayRecord,
    pub store: Arc<dyn ObjectStore>,
    /// Runs the requests, so that they go on while the task computes.
    pub io: Handle,
    pub receiving: Throttle,
    /// The most that one request brings. A reader has a few under way.
    pub piece_bytes: u64,
}

/// A place that gave no answer, which says nothing about what it has.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct NoAnswer;

impl Fetcher {
    /// How long readers go to the store first for the outputs of a holder that has not answered.
    pub const AVOID_SILENT_FOR: Duration = Duration::from_secs(20);

    pub(super) fn limits(&self) -> Limits {
        Limits { enough_bytes: self.piece_bytes.min(2 << 20), most_bytes: self.piece_bytes }
    }

    /// Answers the first few wants. `patience` bounds each silence and not the whole, so a slow peer still succeeds.
    /// A request that `is_urgent` waits for the reply to begin only a few times as long as other replies have taken.
    /// `on_delay` hears of the first short silence, and of a reply that is late for its size. The request goes on.
    pub(super) async fn ask_holder(
        &self,
        holder: &Holder,
        request: &Request,
        patience: Duration,
        is_urgent: bool,
        on_delay: impl Fn(MissReason),
    ) -> Result<Vec<Answer>, NoAnswer> {
        if holder.id == self.me {
            return Ok(self.outputs.answer(request).await);
        }
        let (asked, at_first) =
            (Instant::now(), if is_urgent { self.reply_times.patience().min(patience) } else { patience });
        let heard = Arc::new(Notify::new());
        let reply = async {
            let mut fetch = self.links.begin(holder.id);
            let reply = timeout(at_first, self.transport.request(&holder.url, codec::encode(request))).await??;
            self.reply_times.note(asked.elapsed());
            heard.notify_one();
            let (heard, length) = (heard.clone(), reply.length);
            let body = reply.body.inspect_ok(move |chunk| {
                fetch.note(chunk.len() as u64);
                heard.notify_one();
            });
            let watch_rate = async {
                sleep_until(asked + self.reply_times.late_after(length)).await;
                loop {
                    on_delay(MissReason::HolderSlow);
                    sleep(Fetch::REPORT_SLOWNESS_EVERY).await;
                }
            };
            let whole = tokio::select! {
                biased;
                whole = self.receive(Reply { length, body: body.boxed() }, patience) => whole,
                never = watch_rate => never,
            };
            whole.inspect(|_| self.reply_times.note_whole(length, asked.elapsed()))
        };
        let listen = async {
            while timeout(Fetch::REPORT_SILENCE_AFTER, heard.notified()).await.is_ok() {}
            on_delay(MissReason::HolderSilent);
            std::future::pending().await
        };
        let reply = tokio::select! {
            biased;
            reply = reply => reply,
            never = listen => never,
        };
        let reply = reply.inspect_err(|_| self.silent.note_silence(holder.id, Instant::now()));
        let reply = reply.map_err(|error| no_answer(&holder.url, &error))?;
        self.silent.note_answer(&holder.id);
        Ok(wire::decode_reply(reply).unwrap_or_else(|_| vec![Answer::Lost]))
    }

    /// Answers the first want, whose output is in a bundle if `bundled` says so. `again` if it has failed before.
    pub(super) async fn ask_store(
        &self,
        request: &Request,
        bundled: Option<Bundled>,
        patience: Duration,
        again: bool,
    ) -> Result<Answer, NoAnswer> {
        let mut outcome = self.read_saved(request, bundled, patience).await;
        // If a bundle is lost, what cannot be made again is saved once more under its own name.
        if outcome.as_ref().is_err_and(|error| again || is_loss(error)) && bundled.is_some() {
            outcome = match self.read_saved(request, None, patience).await {
                Err(error) if is_loss(&error) => outcome,
                second => second,
            };
        }
        match outcome {
            Ok(piece) => Ok(Answer::Piece(piece)),
            Err(error) if is_loss(&error) => Ok(Answer::Lost),
            Err(error) => Err(no_answer("the store", &error)),
        }
    }

    async fn read_saved(&self, request: &Request, bundled: Option<Bundled>, patience: Duration) -> io::Result<Piece> {
        let (query, want) = (&request.query, &request.wants[0]);
        let (path, within) = saved::place(query, Save { id: want.output, bundled });
        let base = within.map_or(0, |within| within.start);
        let entry_at = |partition: u32| base + u64::from(partition) * ENTRY_BYTES as u64;
        let index = self.get(&path, entry_at(want.partitions.start)..entry_at(want.partitions.end), patience).await?;
        let entries = index::decode(Name::new(query, want.output), want.partitions.start, &index);
        let entries = entries.map_err(|error| io::Error::new(io::ErrorKind::InvalidData, error))?;
        // A request to the store costs too much to stop at what is enough from a peer.
        let limits = Limits { enough_bytes: request.limits.most_bytes, ..request.limits };
        let (entries, bytes) = limits.extent(entries.into_iter(), want.offset);
        let (start, end) = (base + entries[0].start + want.offset, base + entries[0].end());
        let mut blocks = self.get(&path, start..start + bytes, patience).await?;
        match whole_blocks(&blocks) {
            0 if bytes > 0 => {
                let first = block::declared_bytes(&blocks).ok_or(io::ErrorKind::InvalidData)?;
                blocks = self.get(&path, start..end.min(start.saturating_add(first)), patience).await?;
            }
            whole => blocks.truncate(whole),
        }
        Ok(Piece { index: index.slice(..entries.len() * ENTRY_BYTES), chunks: vec![blocks] })
    }

    /// An object that ends before `range` does is `InvalidData`.
    async fn get(&self, path: &Path, range: Range<u64>, patience: Duration) -> io::Result<Bytes> {
        if range.is_empty() {
            return Ok(Bytes::new());
        }
        let get = self.store.get_opts(path, GetOptions::new().with_range(Some(range.clone())));
        let reply = match timeout(patience, get.map_err(io::Error::from)).await? {
            Ok(reply) if reply.range == range => reply,
            Ok(_) => return Err(io::ErrorKind::InvalidData.into()),
            Err(error) if error.kind() == io::ErrorKind::NotFound => return Err(error),
            // Stores report a range beyond the end like any other failure.
            Err(error) => {
                let head = timeout(patience, self.store.get_opts(path, GetOptions::new().with_head(true))).await??;
                return Err(if head.meta.size < range.end { io::ErrorKind::InvalidData.into() } else { error });
            }
        };
        let body = match reply.payload {
            object_store::GetResultPayload::Stream(body) => body,
            _ => futures::stream::once(reply.bytes()).boxed(),
        };
        let body = body.map(|chunk| Ok(chunk?)).boxed();
        self.receive(Reply { length: range.end - range.start, body }, patience).await
    }

    /// Gathers a body in one buffer.
    pub(super) async fn receive(&self, Reply { length, mut body }: Reply, patience: Duration) -> io::Result<Bytes> {
        let mut whole = Vec::new();
        while let Some(chunk) = timeout(patience, body.next()).await?.transpose()? {
            self.receiving.pass(chunk.len()).await;
            if whole.is_empty() && chunk.len() as u64 == length {
                // Reading to the end lets the connection be used again.
                timeout(patience, body.next()).await?;
                return Ok(chunk);
            }
            if whole.is_empty() {
                whole.reserve_exact(length.min(2 * MAX_PIECE_BYTES) as usize);
            }
            whole.extend_from_slice(&chunk);
        }
        if whole.len() as u64 == length { Ok(whole.into()) } else { Err(io::ErrorKind::UnexpectedEof.into()) }
    }
}

fn is_loss(error: &io::Error) -> bool {
    matches!(error.kind(), io::ErrorKind::NotFound | io::ErrorKind::InvalidData)
}

fn no_answer(place: &str, error: &io::Error) -> NoAnswer {
    tracing::debug!(place, %error, "a fetch failed");
    NoAnswer
}

/// The length of the longest prefix that ends between blocks.
fn whole_blocks(bytes: &[u8]) -> usize {
    let mut end = 0;
    while let Some(next) = block::declared_bytes(&bytes[end..]).filter(|next| *next <= (bytes.len() - end) as u64) {
        end += next as usize;
    }
    end
}
