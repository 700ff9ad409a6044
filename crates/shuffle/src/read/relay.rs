//! Reads a broadcast through other workers that read it, so that its holder serves only a few.
//!
//! A request names its relays, nearest first, and then the holder. A relay answers from its copies. If it has none it makes the
//! same request through the relays after it, once for all who ask, itself included. Pieces are small, so a broadcast flows down
//! all levels of the tree at once.
//!
//! - A piece is asked for by its attempt's name, which seeds its checksums, and is verified at each hop. So a relay cannot pass
//!   on damaged rows, or those of another attempt.
//! - If a relay fails or is late, the next is asked too, and in the end the holder. The first good reply counts.
//! - Only what the holder itself does is reported to the owner. A relay cannot cause a rebuild.

use std::future::pending;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use holdfast_protocol::codec::{self, DecodeError};
use holdfast_protocol::{Holder, MissReason, NodeId, QueryId, RelayedList, ShuffleLocations};
use holdfast_retry::SilentPeers;
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep, timeout};

use super::fetch::NoAnswer;
use super::merge::MergeRequest;
use super::{Fetcher, Outcome, ReplyTimes};
use crate::format::Name;
use crate::piece::{Answer, Limits, Piece, Request};
use crate::wire;

/// The same for all workers, so that they all cut a broadcast into the same pieces.
const LIMITS: Limits = Limits { enough_bytes: 1 << 20, most_bytes: 1 << 20 };
/// A relay is late after a few times what replies have lately taken, within these bounds.
const LEAST_WAIT: Duration = Duration::from_secs(1);
const MOST_WAIT: Duration = Duration::from_secs(4);
/// For each silence of a holder that is asked on behalf of another worker.
pub(super) const HOLDER_PATIENCE: Duration = Duration::from_secs(2);
const AVOID_FOR: Duration = Duration::from_secs(10);

/// What this worker has seen of relays and mergers. It says nothing about them as holders.
pub struct RelayRecord {
    pub(super) avoided: SilentPeers<NodeId>,
    reply_times: ReplyTimes,
    pub(super) merger_times: ReplyTimes,
}

impl Default for RelayRecord {
    fn default() -> Self {
        Self {
            avoided: SilentPeers::new(AVOID_FOR),
            reply_times: ReplyTimes::default(),
            merger_times: ReplyTimes::default(),
        }
    }
}

/// A request for outputs that other workers hold, or for a list of their locations.
#[derive(Serialize, Deserialize)]
pub(super) enum Through {
    Tree(Relayed),
    Merger(MergeRequest),
    List(QueryId, RelayedList),
}

#[derive(Serialize, Deserialize)]
pub(super) struct Relayed {
    request: Request,
    relays: Vec<Holder>,
    holder: Holder,
}

impl Relayed {
    pub fn new(request: Request, relays: &[Holder], holder: Holder) -> Self {
        let relays = relays.iter().take_while(|relay| relay.id != holder.id).cloned().collect();
        Self { request: Request { limits: LIMITS, ..request }, relays, holder }
    }
}

impl Fetcher {
    /// Answers a request that a peer has made through this worker. The reply is the concatenation of the result.
    pub async fn serve_as_relay(self: &Arc<Self>, request: &[u8]) -> Result<Vec<Bytes>, DecodeError> {
        let answers = match codec::decode(request)? {
            Through::List(query, wanted) => return Ok(vec![self.outputs.lists.serve(&query, &wanted).await]),
            Through::Merger(request) => self.merge(request).await,
            Through::Tree(Relayed { request, relays, holder }) => {
                let relayed = Relayed::new(request, &relays, holder);
                let answers = self.ask_through_relays(&relayed, HOLDER_PATIENCE, false, drop).await;
                answers.map_or_else(|NoAnswer| vec![Answer::Lost], |(answers, _)| answers)
            }
        };
        Ok(wire::encode_reply(answers))
    }

    /// Returns `None` if the relay fails, is late or sends anything but this list.
    pub async fn fetch_list(&self, query: &QueryId, wanted: &RelayedList) -> Option<Arc<ShuffleLocations>> {
        let request = codec::encode(&Through::List(query.clone(), wanted.clone()));
        let fetch = async { self.receive(self.transport.relay(&wanted.relay.url, request).await?, MOST_WAIT).await };
        let reply = timeout(wanted.patience(), fetch).await.ok()?.ok()?;
        ShuffleLocations::unpack(&reply).ok().filter(|list| wanted.names(list))
    }

    pub(super) fn is_worth_relaying(&self, relay: NodeId, now: Instant) -> bool {
        !self.relays.avoided.contains(&relay, now) && !self.silent.contains(&relay, now)
    }

    /// Returns the answers as they came, and at least one.
    pub(super) async fn ask_through(&self, relay: &Holder, request: &Through) -> Outcome {
        let reply = self.transport.relay(&relay.url, codec::encode(request)).await.map_err(|_| NoAnswer)?;
        let reply = self.receive(reply, MOST_WAIT).await.map_err(|_| NoAnswer)?;
        wire::decode_reply(reply).map_err(|_| NoAnswer)
    }

    /// Like `ask_holder`, and any failure is the holder's own. Also returns which worker the answers came from.
    pub(super) async fn ask_through_relays(
        &self,
        relayed @ Relayed { request, relays, holder }: &Relayed,
        patience: Duration,
        is_urgent: bool,
        on_delay: impl Fn(MissReason) + Send + Sync,
    ) -> Result<(Vec<Answer>, Holder), NoAnswer> {
        let copies = self.outputs.copies.of(&request.query);
        let kept = || {
            let (pieces, from) = copies.get(&request.wants, request.limits.enough_bytes)?;
            Some((pieces.into_iter().map(Answer::Piece).collect(), from))
        };
        if let Some(kept) = kept() {
            return Ok(kept);
        }
        let _turn = copies.turn_to_fetch(request.wants.first().ok_or(NoAnswer)?, relays.len()).await;
        if let Some(kept) = kept() {
            return Ok(kept);
        }
        let ask_holder = async {
            match self.silent.contains(&holder.id, Instant::now()) {
                true => Err(NoAnswer),
                false => self.ask_holder(holder, request, patience, is_urgent, on_delay).await,
            }
        };
        let (answers, from) = self.first_reply(relayed, ask_holder).await?;
        for (piece, want) in verified(request, &answers).zip(&request.wants) {
            copies.keep(want, piece, from);
        }
        Ok((answers, from.clone()))
    }

    /// Asks one relay after another, and then the holder, while those that are late go on.
    async fn first_reply<'a>(
        &self,
        Relayed { request, relays, holder }: &'a Relayed,
        ask_holder: impl Future<Output = Outcome>,
    ) -> Result<(Vec<Answer>, &'a Holder), NoAnswer> {
        let (record, began) = (&self.relays, Instant::now());
        let is_worth_asking = |&at: &usize| relays[at].id != self.me && self.is_worth_relaying(relays[at].id, began);
        let mut untried = (0..relays.len()).filter(is_worth_asking);
        let mut wait = record.reply_times.patience().clamp(LEAST_WAIT, MOST_WAIT);
        let (mut flights, mut late) = (FuturesUnordered::new(), Vec::new());
        let (mut ask_holder, mut holder_asked) = (std::pin::pin!(ask_holder), None);
        let (answers, from, asked) = loop {
            match untried.next().filter(|_| holder_asked.is_none()) {
                Some(at) => {
                    let (relay, asked) = (&relays[at], Instant::now());
                    let onward = Relayed::new(request.clone(), &relays[at + 1..], holder.clone());
                    flights.push(self.ask_relay(relay, onward).map(move |outcome| (outcome, relay, asked)));
                    late.push(relay.id);
                }
                None => drop(holder_asked.get_or_insert_with(Instant::now)),
            }
            let from_holder = async {
                let Some(asked) = holder_asked else { return pending().await };
                (ask_holder.as_mut().await, asked)
            };
            tokio::select! {
                biased;
                Some((outcome, relay, asked)) = flights.next() => {
                    late.retain(|id| *id != relay.id);
                    match outcome {
                        // The relay has asked the holder in vain, and the others would only do the same.
                        Ok(answers) if answers.is_empty() => drop(holder_asked.get_or_insert_with(Instant::now)),
                        Ok(answers) => {
                            record.reply_times.note(asked.elapsed());
                            break (answers, relay, asked);
                        }
                        Err(NoAnswer) => record.avoided.note_silence(relay.id, Instant::now()),
                    }
                }
                (outcome, asked) = from_holder => break (outcome?, holder, asked),
                // If the holder is what is slow, all readers wait, and must not all climb to it.
                () = sleep(wait), if holder_asked.is_none() => wait = MOST_WAIT.min(2 * wait),
            }
        };
        // If this reply was slow too, the delay is further up, and no fault of those that were asked before.
        if asked.elapsed() * 4 < asked - began {
            late.into_iter().for_each(|id| record.avoided.note_silence(id, Instant::now()));
        }
        Ok((answers, from))
    }

    /// Returns only pieces that are verified, and none if the relay could not get any.
    async fn ask_relay(&self, relay: &Holder, onward: Relayed) -> Outcome {
        let request = onward.request.clone();
        let mut answers = self.ask_through(relay, &Through::Tree(onward)).await?;
        match (verified(&request, &answers).count(), &answers[0]) {
            (0, Answer::Piece(_)) => return Err(NoAnswer),
            (good, _) => answers.truncate(good),
        }
        Ok(answers)
    }
}

/// The answers up to the first that is not what its want asks for.
fn verified<'a>(request: &'a Request, answers: &'a [Answer]) -> impl Iterator<Item = &'a Piece> {
    answers.iter().zip(&request.wants).map_while(|(answer, want)| {
        let Answer::Piece(piece) = answer else { return None };
        piece.verify(Name::new(&request.query, want.output), &mut want.clone()).is_ok().then_some(piece)
    })
}
