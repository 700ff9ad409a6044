//! The state of a try, and the steps that all statements share.
//!
//! Every step is a loop: look at the catalog, and unless that shows the step to be made, ask for it and look again.

use holdfast_protocol::{ErrorCode, QueryError};

use crate::machine::Port;
use crate::{
    Answer, Call, Change, Delivery, Kind, Namespace, Note, Place, Problem, Relation, Request, Result, Sabotage,
    Settled, Statement, Try, Unsettled, Verdict, will_pass,
};

/// The most requests that one try sends. The scheduler then begins another.
const MOST_REQUESTS: u32 = 24;
/// One refusal may be of a token that has just expired, or of a request that was repeated on its way.
pub(crate) const REFUSALS_BELIEVED: u32 = 2;

type Describe<'a> = Box<dyn Fn(Problem) -> QueryError + Send + Sync + 'a>;

pub(crate) struct Committer<'a> {
    pub statement: Statement,
    /// What was known when the try began.
    pub given: Try,
    pub port: Port,
    describe: Describe<'a>,
    pub note: Note,
    /// Whether a request that makes the change is unanswered, so that it may have arrived or may yet.
    pub in_doubt: bool,
    /// The answer to the latest request, until it has been held against a look.
    pub answer: Option<Answer>,
    /// The number of requests that this try has sent.
    pub requests: u32,
    /// The number of times that the present step has been refused.
    pub refusals: u32,
    /// Whether this try has something to tidy without having asked for the change: a schema's mark, or a probe's manifests.
    pub has_left_traces: bool,
    /// Whether this try has repeated the request without a condition, under its key.
    pub has_repeated: bool,
}

impl<'a> Committer<'a> {
    pub fn new(statement: Statement, given: Try, port: Port, describe: Describe<'a>) -> Self {
        let (note, in_doubt) = (given.note.clone(), given.in_doubt);
        Self {
            statement,
            given,
            port,
            describe,
            note,
            in_doubt,
            answer: None,
            requests: 0,
            refusals: 0,
            has_left_traces: false,
            has_repeated: false,
        }
    }

    pub async fn run(mut self) -> Result<Settled, Unsettled> {
        if self.given.only_looks {
            let Change::Snapshot { uuid, planned_on } = self.statement.change.clone() else {
                unreachable!("only a snapshot can be looked for")
            };
            return Ok(self.find_snapshot(&uuid, planned_on).await?);
        }
        let settled = match self.note.settled.clone() {
            Some(settled) => settled,
            None => self.settle().await?,
        };
        let leaves_receipt =
            matches!(self.statement.change, Change::Snapshot { .. } | Change::Create(_) | Change::Drop { .. });
        if leaves_receipt
            && (self.has_asked() || self.has_left_traces || self.given.in_doubt || self.note.holding.is_some())
        {
            return self.conclude(settled).await.map_err(Unsettled::InDoubt);
        }
        // A request that was answered holds up no later statement. If the log does not learn that, they only wait.
        if !settled.is_certain && !self.in_doubt && self.note.outstanding.take().is_some() {
            let _ = self.record().await;
        }
        Ok(settled)
    }

    /// Reaches a verdict. An error is one only if it will last, and no request can have made the change.
    async fn settle(&mut self) -> Result<Settled, Unsettled> {
        let outcome = match self.statement.change.clone() {
            Change::Snapshot { uuid, planned_on } => self.add_snapshot(&uuid, planned_on).await,
            Change::Create(kind) => self.create(kind).await.map(Settled::from),
            Change::Drop { kind, uuid } => self.drop(kind, &uuid).await.map(Settled::from),
            Change::Rename { kind, uuid, to } => self.rename(kind, &uuid, &to).await,
            Change::ReplaceView { uuid, .. } | Change::CommentOnView { uuid, .. } => self.change_view(&uuid).await,
            Change::CreateSchema => self.create_schema().await,
            Change::DropSchema => self.drop_schema().await,
        };
        match self.retry_local_denial(outcome).await {
            Ok(settled) => Ok(settled),
            // The scheduler knows only that there was a takeover or a lost answer, and would say `COMMIT_UNKNOWN`.
            Err(error) if self.given.in_doubt && self.is_unmade_by_log(&error) => Err(Unsettled::NeverSent(error)),
            Err(error) if self.in_doubt || self.answer.is_some() => Err(Unsettled::InDoubt(error)),
            Err(error) if will_pass(&error) => Err(Unsettled::NotSent(error)),
            // The log has no request, but the look that would show a forgotten one has failed.
            Err(error) if self.given.in_doubt && self.may_be_restored() && self.requests == 0 => {
                Ok(self.unknown(&error.message))
            }
            Err(error) => Ok(Verdict::Refused(error).into()),
        }
    }

    /// Whether the catalog is what has failed, and the log shows that no request can have made the change.
    fn is_unmade_by_log(&self, error: &QueryError) -> bool {
        let is_unsent = match self.statement.change {
            Change::Snapshot { .. } => false,
            Change::Create(_) | Change::Drop { .. } => self.note.holding.is_none(),
            _ => self.note.delivery == Delivery::NotSent,
        };
        is_unsent && !self.may_be_restored() && error.code == ErrorCode::CatalogUnavailable
    }

    /// Logs the verdict, and then removes what the catalog kept for finding it.
    async fn conclude(&mut self, mut settled: Settled) -> Result<Settled> {
        loop {
            self.note.settled = Some(settled.clone());
            self.record().await?;
            let is_applied = settled.verdict == Verdict::Applied;
            let has_strays = self.given.in_doubt || self.in_doubt || self.has_left_traces || !is_applied;
            let tidy = Call::Tidy { note: self.note.clone().into(), has_strays };
            let Err(error) = self.port.call(tidy).await else { return Ok(settled) };
            if is_applied && error.code == ErrorCode::PermissionDenied && self.may_take_drop_back().await {
                settled = Verdict::Refused(error).into();
                continue;
            }
            self.note.is_untidy = true;
            return self.record().await.map(|()| settled);
        }
    }

    /// Makes `PERMISSION_DENIED` retryable while only this coordinator's credentials may be at fault.
    pub async fn retry_local_denial<T>(&self, result: Result<T>) -> Result<T> {
        match result {
            Err(error) if error.code == ErrorCode::PermissionDenied && self.port.flag(Call::IsDenialLocal).await? => {
                Err(QueryError { code: ErrorCode::StoreUnavailable, ..error })
            }
            result => result,
        }
    }

    pub async fn record(&self) -> Result<()> {
        self.port.call(Call::Record(self.note.clone().into())).await.map(drop)
    }

    /// Logs a holding that no request can make the change with yet. Every later try looks there.
    pub async fn hold(&mut self, place: Place) -> Result<()> {
        self.note.holding = Some(place);
        self.record().await?;
        self.in_doubt = false;
        self.next_step();
        Ok(())
    }

    /// Sends a request, if this coordinator still owns the query. The caller must look at what became of it.
    pub async fn send(&mut self, request: Request) -> Result<()> {
        self.send_under(request, None).await
    }

    pub async fn send_under(&mut self, request: Request, key: Option<String>) -> Result<()> {
        self.check_budget()?;
        self.port.call(Call::CheckOwner).await?;
        self.send_unchecked(request, key).await
    }

    /// Sends a request that may be repeated freely, until the catalog takes it or keeps refusing it.
    pub async fn send_until_answered(&mut self, request: Request) -> Result<()> {
        while !self.was_accepted() && self.refusal().await?.is_none() {
            self.send(request.clone()).await?;
        }
        Ok(())
    }

    pub fn check_budget(&self) -> Result<()> {
        match self.requests < MOST_REQUESTS {
            true => Ok(()),
            false => Err(self.error(Problem::Unavailable("many others are making changes of the same name"))),
        }
    }

    pub async fn send_unchecked(&mut self, request: Request, key: Option<String>) -> Result<()> {
        self.requests += 1;
        let answer = self.port.answer(Call::Send(request, key)).await;
        self.in_doubt |= matches!(answer, Err(_) | Ok(Answer::Broke(_) | Answer::Barred(_)));
        self.answer = Some(answer?);
        Ok(())
    }

    /// Forgets the answers of the present step.
    pub fn next_step(&mut self) {
        (self.answer, self.refusals) = (None, 0);
    }

    /// Judges the latest answer, after a look has shown that the step is not made. Returns why it never will be, or
    /// `None` if it is worth asking again.
    pub async fn refusal(&mut self) -> Result<Option<QueryError>> {
        match self.answer.take() {
            None => Ok(None),
            Some(Answer::Accepted | Answer::Confirmed) => {
                self.in_doubt = true;
                Err(self
                    .error(Problem::Unavailable("a request was accepted, but the catalog does not have the change")))
            }
            Some(Answer::Overtaken) => self.port.call(Call::Pause).await.map(|_| None),
            Some(Answer::Refused(error) | Answer::Barred(error)) => {
                self.refusals += 1;
                Ok((self.refusals >= REFUSALS_BELIEVED).then_some(error))
            }
            Some(Answer::Broke(error) | Answer::Busy(error)) if self.given.is_overdue => Ok(Some(error)),
            Some(Answer::Broke(error) | Answer::Busy(error)) => Err(error),
        }
    }

    /// Like [`Self::refusal`], for a step that the statement cannot end without. A refusal ends only the try.
    pub async fn insist(&mut self) -> Result<()> {
        self.refusal().await?.map_or(Ok(()), |error| Err(self.error(Problem::Unavailable(&error.message))))
    }

    /// Returns why a gateway keeps turning this step away, so that one which lets nothing through holds up no
    /// statement. If an earlier try has left a request unanswered, the gateway is waited for until the commit is overdue.
    pub fn gateway_refusal(&self) -> Option<&QueryError> {
        let Some(Answer::Barred(error)) = &self.answer else { return None };
        let may_wait = self.given.in_doubt && !self.given.is_overdue;
        (self.refusals + 1 >= REFUSALS_BELIEVED && !may_wait).then_some(error)
    }

    /// Whether any request may have been carried out. Even a refusal may be of a copy that a gateway has repeated.
    pub fn has_asked(&self) -> bool {
        self.in_doubt || self.requests > 0
    }

    /// Whether a try that the log has forgotten may have made the change, or given it up, and then removed its receipt.
    pub fn may_be_restored(&self) -> bool {
        self.given.may_be_restored && !self.skips(Sabotage::Restore)
    }

    pub fn was_accepted(&self) -> bool {
        matches!(self.answer, Some(Answer::Accepted | Answer::Confirmed))
    }

    /// Whether the catalog refuses the request that is to stop the earlier ones. If the statement `must` stop them, since one
    /// is unanswered, that ends the try instead.
    pub async fn is_fence_refused(&mut self, must: bool) -> Result<bool> {
        if must { self.insist().await.map(|()| false) } else { Ok(self.refusal().await?.is_some()) }
    }

    pub fn skips(&self, rule: Sabotage) -> bool {
        cfg!(feature = "sabotage") && self.given.sabotage == Some(rule)
    }

    /// Makes a name for the next request that no earlier request has used.
    pub fn fresh_name(&self, stem: &str) -> String {
        format!("{stem}_{:016x}", self.given.seed.wrapping_add(self.requests.into()))
    }

    pub async fn load(&self, kind: Kind, place: &Place) -> Result<Option<Relation>> {
        self.port.relation(Call::Load(kind, place.clone())).await
    }

    /// Loads a relation, unless its name has gone to one with another UUID.
    pub async fn load_if_meant(&self, kind: Kind, place: &Place, uuid: &str) -> Result<Option<Relation>> {
        Ok(self.load(kind, place).await?.filter(|found| found.uuid.eq_ignore_ascii_case(uuid)))
    }

    pub async fn search(&self, uuid: &str, near: &Place) -> Result<Option<Relation>> {
        self.port.relation(Call::Search { uuid: uuid.to_owned(), near: near.clone() }).await
    }

    pub async fn kind_at(&self, place: &Place) -> Result<Option<Kind>> {
        self.port.kind(Call::KindAt(place.clone())).await
    }

    pub async fn namespace(&self, name: &str) -> Result<Option<Namespace>> {
        self.port.namespace(Call::LoadNamespace(name.to_owned())).await
    }

    pub fn error(&self, problem: Problem) -> QueryError {
        (self.describe)(problem)
    }

    pub fn refused(&self, problem: Problem) -> Verdict {
        Verdict::Refused(self.error(problem))
    }

    /// The verdict for when another writer has done first what the statement asks for.
    pub fn overtaken(&self, problem: Problem) -> Verdict {
        if self.statement.is_lenient { Verdict::Skipped } else { self.refused(problem) }
    }

    /// The verdict for a relation that has vanished, and may have done so after the statement took effect.
    pub fn lost_track(&self) -> Settled {
        self.unknown("a request may have been carried out, and it has been dropped or renamed since")
    }

    pub fn unknown(&self, why: &str) -> Settled {
        Settled { verdict: self.refused(Problem::Unknown(why)), is_certain: false }
    }
}
