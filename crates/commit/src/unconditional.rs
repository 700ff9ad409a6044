//! The statements whose request has no condition: changing a view, creating and dropping a schema, and renaming.
//!
//! Nothing can stop such a request, and a second copy could undo a later statement. So it is logged first, and sent
//! once. If its answer is lost, later tries only look. They end with `COMMIT_UNKNOWN` unless the change shows up.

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

    /// Takes the next step after a look has shown that the change is not made. `next` is the request, or else the
    /// verdict that the look calls for. Returns `None` if the request was sent, and the caller must look again.
    pub(crate) async fn send_once(&mut self, next: Result<Request, Verdict>) -> Result<Option<Settled>> {
        if self.in_doubt {
            let why = "its request has not been answered, cannot safely be sent again, and may yet arrive";
            let has_waited = self.given.is_overdue || self.given.lasted >= self.note.sent_after + LONGEST_WAIT;
            return match &self.answer {
                Some(Answer::Barred(error)) => Ok(Some(self.unknown(&error.message))),
                Some(Answer::Broke(error)) => Err(error.clone()),
                _ if has_waited => Ok(Some(self.unknown(why))),
                _ => Err(self.error(Problem::Unavailable(why))),
            };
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
        // Only the owner can write to the log, so this is also the check that it still is the owner.
        let before = self.note.delivery;
        if let Err(error) = self.log_delivery(Delivery::Sent).await {
            // A slow ledger may yet take that note. Notes keep their order, so this one takes it back.
            let _ = self.log_delivery(before).await;
            return Err(error);
        }
        self.send_unchecked(request).await?;
        self.note.may_be_repeated = self.is_refused_like_a_copy() && !self.skips(Sabotage::Refusal);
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
            match found.filter(|it| !it.may_be_made_up).map(is_ours) {
                Some(Some(true)) => break,
                Some(_) if self.was_accepted() => break,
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

    /// Drops a schema. That leaves no receipt, so its absence after the request is all that can be seen.
    pub(crate) async fn drop_schema(&mut self) -> Result<Settled> {
        let name = self.statement.home.namespace.clone();
        self.take_doubt_from_log();
        while self.namespace(&name).await?.is_some() {
            let next = match self.port.call(Call::CheckEmpty).await {
                Err(error) if error.code == ErrorCode::SchemaNotEmpty => Err(Verdict::Refused(error)),
                checked => checked.map(|_| Ok(Request::DropNamespace(name.clone())))?,
            };
            if let Some(settled) = self.send_once(next).await? {
                return Ok(settled);
            }
        }
        Ok(if self.in_doubt || self.was_accepted() {
            Verdict::Applied.into()
        } else if self.may_have_sent() && !self.statement.is_lenient {
            self.unknown("the schema is gone, either by another's request or by a repeat of this statement's")
        } else {
            self.overtaken(Problem::SchemaMissing).into()
        })
    }
}
