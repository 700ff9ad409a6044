//! Idempotency keys, on a catalog that announces them.
//!
//! Such a catalog records how it has answered each key. It gives every later copy that answer, and does not carry it out.
//! So a request whose answer is lost can be sent again under its key, which both tells the outcome and stops the first copy.
//!
//! | request | its key | is repeated |
//! |---|---|---|
//! | One [without a condition](crate::unconditional), and the first of a `CREATE` | Is in the log before it is sent | By any later try, after a look |
//! | A snapshot of rows | Stays with the try, as a successor builds another snapshot | Once, at once |
//! | Any other | Is new for each request, and only stops a gateway's copies | Under another key, as it has a condition or does no harm |
//!
//! The catalog forgets a key by its own clock, so only that clock can tell how old a key is: the ledger's stands still
//! while the cluster is down. No node's wall clock has a say.

use std::time::Duration;

use holdfast_protocol::ErrorCode;
use serde::{Deserialize, Serialize};

use crate::committer::Committer;
use crate::{Answer, Call, LONGEST_DELAY, Request, Result, Sabotage};

/// A request's idempotency key, as the log has it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct LoggedKey {
    pub key: String,
    pub request: Request,
    /// The catalog's time before the first copy was sent.
    pub drawn_at: Duration,
    /// Whether the catalog has failed at a copy. It records no such answer, though it may have made the change, so a later
    /// refusal proves nothing.
    pub has_failed: bool,
    /// Whether the catalog has refused the key, so that no copy is on its way any more.
    pub is_refused: bool,
    /// Whether an unanswered copy came before that refusal. A catalog that has lost its keys, as in a restart, refuses a
    /// repeat for the very change that the first copy has made.
    #[serde(default)]
    pub is_repeated: bool,
}

/// What a catalog says now of the keys that it keeps.
#[derive(Clone, Copy, Debug)]
pub struct KeyClock {
    /// Its own time.
    pub now: Duration,
    pub lifetime: Duration,
}

impl Answer {
    /// Whether it is a refusal of the kind that a catalog records under the key. A denial or a throttle comes before
    /// the key is looked up, and so says nothing of earlier copies.
    fn is_recorded_refusal(&self) -> bool {
        match self {
            Self::Refused(error) => error.code != ErrorCode::PermissionDenied,
            answer => matches!(answer, Self::Overtaken),
        }
    }
}

impl Committer<'_> {
    /// Returns `None` unless the catalog keeps a key for as long as a lost copy is expected.
    async fn key_clock(&self) -> Result<Option<KeyClock>> {
        Ok(self.port.clock(Call::ReadKeyClock).await?.filter(|it| it.lifetime >= LONGEST_DELAY))
    }

    /// Returns the logged key, if it is this request's and the catalog still keeps it. Half of the lifetime is left as
    /// slack, for the request's way and for replicas whose clocks differ.
    pub(crate) async fn live_key(&self, request: &Request) -> Result<Option<String>> {
        let Some(logged) = self.note.key.as_ref().filter(|it| it.request == *request && !it.is_refused) else {
            return Ok(None);
        };
        let is_young = |clock: KeyClock| clock.now.abs_diff(logged.drawn_at) < clock.lifetime / 2;
        let is_live = self.key_clock().await?.is_some_and(is_young) || self.skips(Sabotage::Lifetime);
        Ok(is_live.then(|| logged.key.clone()))
    }

    /// Puts a new key for this request in the note, if the catalog has keys. The caller logs it.
    pub(crate) async fn draw_key(&mut self, request: &Request) -> Result<Option<String>> {
        let clock = self.key_clock().await?;
        let key = if clock.is_some() { self.port.key(Call::NewKey).await? } else { None };
        self.note.key = key.clone().zip(clock).map(|(key, clock)| LoggedKey {
            key,
            request: request.clone(),
            drawn_at: clock.now,
            has_failed: false,
            is_refused: false,
            is_repeated: false,
        });
        Ok(key)
    }

    /// Notes what the latest answer says of the logged key, under which it was asked for.
    pub(crate) async fn note_answer_to_key(&mut self, request: &Request) -> Result<()> {
        // Some servers answer a copy of a success from what they have now, and a new schema may have gone again.
        let may_follow_success = matches!((request, &self.answer),
            (Request::CreateNamespace(_), Some(Answer::Refused(it))) if it.code == ErrorCode::SchemaNotFound);
        let is_refusal = self.answer.as_ref().is_some_and(Answer::is_recorded_refusal) && !may_follow_success;
        // This coordinator may have been paused, so the key's age counts as of the answer.
        let is_refused = is_refusal && self.live_key(request).await?.is_some();
        let Some(logged) = &mut self.note.key else { return Ok(()) };
        logged.is_refused = is_refused && !logged.has_failed;
        if matches!(self.answer, Some(Answer::Broke(_))) && !std::mem::replace(&mut logged.has_failed, true) {
            self.record().await?;
        }
        Ok(())
    }

    /// Whether the catalog has refused the request with the logged key.
    pub(crate) fn is_key_refused(&self) -> bool {
        self.note.key.as_ref().is_some_and(|it| it.is_refused)
    }

    /// Whether that refusal was of a [repeat](LoggedKey::is_repeated), and so may follow a success.
    pub(crate) fn is_repeat_refused(&self) -> bool {
        self.note.key.as_ref().is_some_and(|it| it.is_refused && it.is_repeated)
    }

    /// Sends a request that may be repeated freely, under the key of an earlier try's copy if that is unanswered.
    pub(crate) async fn send_under_logged_key(&mut self, request: Request) -> Result<()> {
        let earlier = self.live_key(&request).await?;
        let is_repeat = earlier.is_some();
        let key = if is_repeat { earlier } else { self.draw_key(&request).await? };
        if key.is_some() && !is_repeat {
            self.record().await?;
        }
        self.send_under(request, key).await?;
        // A key that has its answer would get the same one for ever.
        if !matches!(self.answer, Some(Answer::Busy(_) | Answer::Barred(_))) {
            self.note.key = None;
            if is_repeat {
                self.record().await?;
            }
        }
        Ok(())
    }

    /// Sends a request that has a condition, and asks again under its key if no answer comes. The second answer stands
    /// for both copies, as if a gateway had repeated the request.
    pub(crate) async fn send_and_repeat(&mut self, request: Request) -> Result<()> {
        let (key, in_doubt, before) = (self.port.key(Call::NewKey).await?, self.in_doubt, self.requests);
        let sent = self.send_under(request.clone(), key.clone()).await;
        if sent.is_ok() || key.is_none() || self.requests == before {
            return sent;
        }
        self.send_under(request, key).await?;
        if self.was_accepted() || self.answer.as_ref().is_some_and(Answer::is_recorded_refusal) {
            self.in_doubt = in_doubt;
        }
        Ok(())
    }
}
