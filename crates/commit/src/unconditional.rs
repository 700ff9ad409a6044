//! The statements whose request has no condition: changing a view, creating and dropping a schema, and renaming.
//!
//! A second copy of such a request could undo a later statement. So it is logged first. If its answer is lost, later tries
//! repeat it under its [idempotency key](crate::key). Without one they only look, and end with `COMMIT_UNKNOWN` unless the
//! change shows up.

use std::time::Duration;

use holdfast_protocol::ErrorCode;

use crate::committer::Committer;
use crate::{Answer, Call, Delivery, Namespace, Problem, Request, Result, Sabotage, Settled, Verdict};

/// How long an unanswered request is given to arrive. Other statements on the same names wait for as long.
const LONGEST_WAIT: Duration = Duration::from_secs(30);

impl Committer<'_> {
    /// Replaces the scheduler's doubt, which any takeover raises, by what the log says of the request.
    pub(crate) fn take_doubt_from_log(&mut self) {
        self.in_doubt = self.note.delivery == Delivery::Sent && !self.skips(Sabotage::Once);
    }

    /// Whether the request may ever have been sent.
    pub(crate) fn may_have_sent(&self) -> bool {
        self.note.delivery != Delivery::NotSent || self.may_be_restored()
    }

    fn has_waited(&self) -> bool {
        self.given.is_overdue || self.given.lasted >= self.note.sent_after + LONGEST_WAIT
    }

    /// Whether this try could still [repeat](Self::repeat) an unanswered request.
    pub(crate) fn may_repeat(&self) -> bool {
        self.in_doubt && !self.has_repeated && self.note.key.is_some()
    }

    /// Sends an unanswered request again, if it has a key that the catalog still keeps. Returns whether it did, in which
    /// case the caller must look again. This may be the first copy to arrive, so a look must have shown that it does no harm.
    pub(crate) async fn repeat(&mut self, request: Request) -> Result<bool> {
        let key = if self.may_repeat() { self.live_key(&request).await? } else { None };
        if key.is_none() {
            return Ok(false);
        }
        self.next_step();
        self.has_repeated = true;
        if let Some(logged) = &mut self.note.key {
            logged.is_repeated = true;
        }
        self.port.call(Call::CheckOwner).await?;
        let sent = self.send_unchecked(request.clone(), key).await;
        self.note_answer_to_key(&request).await?;
        if self.is_key_refused() {
            self.log_delivery(Delivery::Declined).await?;
        }
        self.in_doubt = !self.is_key_refused() && !self.was_accepted();
        if !self.in_doubt || matches!(self.answer, Some(Answer::Barred(_))) {
            return Ok(true);
        }
        // The next try may get the recorded answer. In the end only looks are left, as without a key.
        match (sent, self.answer.take()) {
            (Err(error), _) | (_, Some(Answer::Busy(error))) if !self.given.is_overdue => Err(error),
            (_, Some(Answer::Refused(error))) if error.code == ErrorCode::PermissionDenied && !self.has_waited() => {
                Err(error)
            }
            _ => Ok(true),
        }
    }

    /// The verdict for a change that is or may have been there, though the catalog has refused the request's key.
    pub(crate) fn made_by_another(&self, problem: Problem) -> Settled {
        if self.statement.is_lenient || !(self.may_be_restored() || self.is_repeat_refused()) {
            return self.overtaken(problem).into();
        }
        self.unknown(match self.is_repeat_refused() {
            true => "a repeat of its request was refused, but the catalog may have forgotten the unanswered first copy",
            false => "its request was refused, but the ledger may have forgotten another",
        })
    }

    /// Takes the next step after a look has shown that the change is not made. `next` is the request, or else the
    /// verdict that the look calls for. Returns `None` if the request was sent, and the caller must look again.
    pub(crate) async fn send_once(&mut self, next: Result<Request, Verdict>) -> Result<Option<Settled>> {
        if self.in_doubt {
            let why = "its request has not been answered, cannot safely be sent again, and may yet arrive";
            return match &self.answer {
                Some(Answer::Barred(error)) => Ok(Some(self.unknown(&error.message))),
                Some(Answer::Broke(error)) => Err(error.clone()),
                _ if self.has_waited() => Ok(Some(self.unknown(why))),
                _ => Err(self.error(Problem::Unavailable(why))),
            };
        }
        if self.has_repeated && self.was_accepted() {
            return Ok(Some(self.unknown("its request was carried out, but the catalog no longer shows the change")));
        }
        let request = match (self.refusal().await?, next) {
            (_, Err(verdict)) => return Ok(Some(verdict.into())),
            // The catalog does not show what it refused the request for, so somebody has changed that since.
            _ if self.note.may_be_repeated => {
                return Ok(Some(
                    self.unknown("a gateway may have repeated its request, and somebody has undone it since"),
                ));
            }
            (Some(error), _) => return Ok(Some(Verdict::Refused(error).into())),
            (None, Ok(request)) => request,
        };
        if let Some(error) = self.threat().await? {
            return Ok(Some(Verdict::Refused(error).into()));
        }
        self.check_budget()?;
        // A copy that was denied or throttled may yet be replayed, so its key is kept.
        let key = match self.live_key(&request).await? {
            None => self.draw_key(&request).await?,
            kept => kept,
        };
        // Only the owner can write to the log, so this is also the check that it still is the owner.
        let before = self.note.delivery;
        if let Err(error) = self.log_delivery(Delivery::Sent).await {
            // A slow ledger may yet take that note. Notes keep their order, so this one takes it back.
            let _ = self.log_delivery(before).await;
            return Err(error);
        }
        self.send_unchecked(request.clone(), key).await?;
        self.note_answer_to_key(&request).await?;
        self.note.may_be_repeated =
            self.is_refused_like_a_copy() && !self.is_key_refused() && !self.skips(Sabotage::Refusal);
        if matches!(self.answer, Some(Answer::Overtaken | Answer::Refused(_) | Answer::Busy(_))) {
            self.log_delivery(Delivery::Declined).await?;
        }
        Ok(None)
    }

    /// Whether the latest answer is one that a second copy of the request gets, once the first has succeeded.
    fn is_refused_like_a_copy(&self) -> bool {
        let codes = [ErrorCode::AlreadyExists, ErrorCode::TableNotFound, ErrorCode::SchemaNotFound];
        let keeps_receipt = self.statement.view().is_some();
        !keeps_receipt && matches!(&self.answer, Some(Answer::Refused(error)) if codes.contains(&error.code))
    }

    async fn log_delivery(&mut self, delivery: Delivery) -> Result<()> {
        (self.note.delivery, self.note.sent_after) = (delivery, self.given.lasted);
        self.note.outstanding = (delivery == Delivery::Sent).then(|| self.statement.clone());
        if self.skips(Sabotage::Log) { Ok(()) } else { self.record().await }
    }

    pub(crate) async fn create_schema(&mut self) -> Result<Settled> {
        let name = self.statement.home.namespace.clone();
        self.take_doubt_from_log();
        while !matches!(self.answer, Some(Answer::Confirmed)) {
            let is_ours = |it: Namespace| it.has_properties.then(|| it.creator.as_ref() == Some(&self.statement.token));
            let found = self.namespace(&name).await?;
            let request = if found.is_some() { Request::ClaimNamespace } else { Request::CreateNamespace };
            let is_ours = found.filter(|it| !it.may_be_made_up).map(is_ours);
            // To claim a schema that is real by now would take it from its creator.
            if is_ours != Some(Some(true))
                && (self.repeat(Request::CreateNamespace(name.clone())).await?
                    || (is_ours.is_none() && self.repeat(Request::ClaimNamespace(name.clone())).await?))
            {
                continue;
            }
            match is_ours {
                Some(Some(true)) => break,
                Some(_) if self.was_accepted() => break,
                Some(None) if self.is_key_refused() => return Ok(self.made_by_another(Problem::SchemaExists)),
                Some(None) if self.may_have_sent() && !self.statement.is_lenient => {
                    return Ok(self.unknown("the schema is there, and the catalog does not say whose it is"));
                }
                Some(Some(false)) if self.in_doubt => {
                    return Ok(self.unknown("an answer was lost, and somebody else has created the schema since"));
                }
                Some(_) => return Ok(self.overtaken(Problem::SchemaExists).into()),
                None => {}
            }
            if let Some(settled) = self.send_once(Ok(request(name.clone()))).await? {
                return Ok(settled);
            }
        }
        Ok(Verdict::Applied.into())
    }

    /// Drops a schema. That leaves no receipt, so without a key its absence after the request is all that can be seen.
    pub(crate) async fn drop_schema(&mut self) -> Result<Settled> {
        let name = self.statement.home.namespace.clone();
        self.take_doubt_from_log();
        let request = Request::DropNamespace(name.clone());
        loop {
            if self.namespace(&name).await?.is_none() {
                if self.repeat(request.clone()).await? {
                    continue;
                }
                break;
            }
            let next = match self.port.call(Call::CheckEmpty).await {
                Err(error) if error.code == ErrorCode::SchemaNotEmpty => Err(Verdict::Refused(error)),
                checked => checked.map(|_| Ok(request.clone()))?,
            };
            if next.is_ok() && self.repeat(request.clone()).await? {
                continue;
            }
            if let Some(settled) = self.send_once(next).await? {
                return Ok(settled);
            }
        }
        Ok(if self.in_doubt || self.was_accepted() {
            Verdict::Applied.into()
        } else if self.is_key_refused() {
            self.made_by_another(Problem::SchemaMissing)
        } else if self.may_have_sent() && !self.statement.is_lenient {
            self.unknown("the schema is gone, either by another's request or by a repeat of this statement's")
        } else {
            self.overtaken(Problem::SchemaMissing).into()
        })
    }
}
