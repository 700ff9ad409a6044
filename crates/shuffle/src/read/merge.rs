//! Reads a shuffle through mergers, so that a reader makes one request for a whole group of holders.
//!
//! The request names the outputs that the reader wants, their holders, and the range of partitions that it shares with other
//! readers. The merger fetches that range from each holder, once for all who ask, and cuts out the reader's partitions. So it
//! needs no orders, and does not know which attempts have won.
//!
//! - A piece is asked for by its attempt's name, which seeds its checksums, and the reader verifies it as it would a holder's.
//!   So a merger cannot pass on damaged rows, those of another attempt, or another partition's.
//! - For what it cannot get soon, or has no room for, it answers `Lost`. The reader then asks the holder, and blames nobody.

use std::sync::Arc;
use std::time::Duration;

use holdfast_protocol::{Holder, MergedRange, QueryId};
use serde::{Deserialize, Serialize};
use tokio::sync::watch;
use tokio::time::{Instant, sleep, timeout};

use super::fetch::NoAnswer;
use super::relay::{HOLDER_PATIENCE, Through};
use super::{Fetcher, Outcome};
use crate::held::{Arrival, Fetched};
use crate::piece::{Answer, Limits, Request, Want};

/// The most that a merger takes from one holder for one range: four times what the owner aims at. The rest is read directly.
const MOST_FETCHED_BYTES: u64 = 2 << 20;
/// A reader gives up on a merger after a few times what replies have lately taken, within these bounds. The least is long,
/// since readers that leave their mergers on a busy fleet make it far busier.
const LEAST_WAIT: Duration = Duration::from_secs(3);
const LEAST_URGENT_WAIT: Duration = Duration::from_millis(1500);
const MOST_WAIT: Duration = Duration::from_secs(10);

#[derive(Serialize, Deserialize)]
pub(super) struct MergeRequest {
    pub request: Request,
    /// Each has the next so many of the request's wants.
    pub holders: Vec<(Holder, u32)>,
    pub range: MergedRange,
}

impl Fetcher {
    /// Answers the first few wants. A merger that fails is avoided for a while.
    pub(super) async fn ask_merger(
        self: &Arc<Self>,
        merger: &Holder,
        request: MergeRequest,
        is_urgent: bool,
    ) -> Outcome {
        if merger.id == self.me {
            return Ok(self.merge(request).await);
        }
        let asked = Instant::now();
        if !self.is_worth_relaying(merger.id, asked) {
            return Err(NoAnswer);
        }
        let least = if is_urgent { LEAST_URGENT_WAIT } else { LEAST_WAIT };
        let wait = self.relays.merger_times.patience().clamp(least, MOST_WAIT);
        let outcome = timeout(wait, self.ask_through(merger, &Through::Merger(request))).await.unwrap_or(Err(NoAnswer));
        match outcome {
            Ok(_) => self.relays.merger_times.note(asked.elapsed()),
            Err(NoAnswer) => self.relays.avoided.note_silence(merger.id, Instant::now()),
        }
        outcome
    }

    /// Does a merger's work. Answers wants in order until the reply is large enough.
    pub(super) async fn merge(self: &Arc<Self>, MergeRequest { request, holders, range }: MergeRequest) -> Vec<Answer> {
        let (Request { query, wants, limits }, merged) = (&request, &self.outputs.merged);
        let (mut rest, mut arrivals) = (&wants[..], Vec::new());
        for (holder, count) in holders {
            let Some(own) = rest.split_off(..count as usize) else { break };
            arrivals.extend(merged.find_or_fetch(query, &range, own, |wants| self.fetch_range(query, holder, wants)));
        }
        let (mut answers, mut total_bytes) = (Vec::new(), 0);
        for (mut arrival, want) in arrivals.into_iter().zip(wants) {
            let piece = match arrival.wait_for(|it| !matches!(it, Fetched::UnderWay)).await.as_deref() {
                Ok(Fetched::Done(reply)) => reply.piece(query, want).filter(|it| it.bytes() <= limits.most_bytes),
                _ => None,
            };
            let answer = piece.map_or(Answer::Lost, Answer::Piece);
            if total_bytes > 0 && total_bytes + answer.bytes() > limits.enough_bytes {
                break;
            }
            total_bytes += answer.bytes();
            answers.push(answer);
        }
        merged.note_served(query, &range, wants.iter().take(answers.len()));
        answers
    }

    /// The fetch goes on if the reader that began it is stopped, since others wait for it.
    fn fetch_range(self: &Arc<Self>, query: &QueryId, holder: Holder, wants: Vec<Want>) -> Arrival {
        let limits = Limits { enough_bytes: MOST_FETCHED_BYTES, most_bytes: MOST_FETCHED_BYTES };
        let (fetcher, request) = (self.clone(), Request { query: query.clone(), wants, limits });
        let (state, arrival) = watch::channel(Fetched::UnderWay);
        self.io.spawn(async move {
            let merged = &fetcher.outputs.merged;
            let _turn = merged.fetches.acquire().await;
            let mut answers = Vec::new();
            if !state.is_closed() && merged.has_room() && !fetcher.silent.contains(&holder.id, Instant::now()) {
                let report_lateness = async {
                    sleep(fetcher.reply_times.patience()).await;
                    state.send_replace(Fetched::Late);
                    std::future::pending().await
                };
                answers = tokio::select! {
                    biased;
                    outcome = fetcher.ask_holder(&holder, &request, HOLDER_PATIENCE, false, drop) => outcome.unwrap_or_default(),
                    never = report_lateness => never,
                };
            }
            state.send_replace(Fetched::Done(merged.keep(&request.wants, answers)));
        });
        arrival
    }
}
