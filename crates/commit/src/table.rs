//! Adding a snapshot to a table that exists.
//!
//! Each request has the condition that `main` is where its sender saw it. So only one of them can succeed, and moving
//! `main` stops all that were sent. The receipt is a tag on the new snapshot, which keeps that from being expired.
//!
//! Each round has the same order: look for the receipt, prove that the write is absent, validate and build, send.
//! Validating any sooner would make a successor conflict with its predecessor's commit.

use holdfast_protocol::{ErrorCode, QueryError};

use crate::committer::Committer;
use crate::{
    Answer, Call, Content, Kind, Place, Problem, Relation, Request, Result, Sabotage, Settled, Verdict, Version,
    will_pass,
};

const MOVED: Problem = Problem::Conflict("was dropped or renamed");

/// What a look for the receipt has shown.
enum Look {
    Settled(Settled),
    /// The table lacks the write, and never had it.
    Absent {
        table: Relation,
        main: Option<i64>,
    },
}

impl Committer<'_> {
    pub(crate) async fn add_snapshot(&mut self, uuid: &str, planned_on: Version) -> Result<Settled> {
        let known = self.note.absent_from.get_or_insert(planned_on).clone();
        let outcome = self.commit_rows(uuid).await;
        // The next try then needs the history only from here on. It can do without, so a failure is ignored.
        if outcome.is_err() && self.has_asked() && self.note.absent_from != Some(known) {
            let _ = self.record().await;
        }
        outcome
    }

    async fn commit_rows(&mut self, uuid: &str) -> Result<Settled> {
        let (home, mut seen_file) = (self.statement.home.clone(), String::new());
        loop {
            let (table, main) = match self.look(uuid, &home).await? {
                Look::Settled(settled) => return Ok(settled),
                Look::Absent { table, main } => (table, main),
            };
            // A commit to another branch, say, breaks no condition and yet makes the request invalid.
            let is_denied = matches!(&self.answer, Some(Answer::Refused(it)) if it.code == ErrorCode::PermissionDenied);
            if seen_file != table.metadata_file && !is_denied {
                self.refusals = 0;
            }
            seen_file = table.metadata_file;
            let obstacle = match self.refusal().await? {
                _ if table.place != home => Some(self.error(MOVED)),
                None => self.build().await?,
                refusal => refusal,
            };
            match obstacle {
                None => self.send(Request::Commit(table.place)).await?,
                Some(error) => return self.give_up(uuid, table.place, main, error).await,
            }
        }
    }

    /// Validates the write and builds its snapshot. Returns why it can never be committed, if so.
    pub(crate) async fn build(&self) -> Result<Option<QueryError>> {
        match self.retry_local_denial(self.port.call(Call::Build(Content::Rows)).await).await {
            Err(error) if will_pass(&error) => Err(error),
            built => Ok(built.err()),
        }
    }

    /// Fails with `error`, once no request that was built on `main` can succeed any more. One may do so meanwhile.
    async fn give_up(&mut self, uuid: &str, mut place: Place, main: Option<i64>, error: QueryError) -> Result<Settled> {
        self.next_step();
        while self.needs_fence() {
            if let Some(error) = self.gateway_refusal() {
                return Ok(self.unknown(&error.message));
            }
            self.insist().await?;
            self.port.call(Call::Build(Content::Empty)).await?;
            self.send(Request::Commit(place.clone())).await?;
            match self.look(uuid, &place).await? {
                Look::Settled(settled) => return Ok(settled),
                Look::Absent { main: now, .. } if now != main => break,
                Look::Absent { table, .. } => place = table.place,
            }
        }
        Ok(Verdict::Refused(error).into())
    }

    async fn look(&mut self, uuid: &str, place: &Place) -> Result<Look> {
        if matches!(self.answer, Some(Answer::Confirmed)) {
            return Ok(self.made_at(place.clone()));
        }
        let is_unanswered = self.in_doubt || self.was_accepted();
        let may_be_made = self.has_asked() || self.given.may_be_restored;
        let found = match self.load_if_meant(Kind::Table, place, uuid).await? {
            None if may_be_made => self.search(uuid, place).await?,
            found => found,
        };
        let needs_proof = is_unanswered || self.given.may_be_restored;
        let Some(table) = found else { return Ok(Look::Settled(self.without_table(is_unanswered))) };
        if table.has_receipt && !self.skips(Sabotage::Receipt) {
            return Ok(self.made_at(table.place));
        }
        let history = self.port.history(Call::ReadHistory).await?;
        let is_whole = self.note.absent_from.as_ref().is_some_and(|it| history.shows_all_writes_since(it));
        if may_be_made && !is_whole {
            // Somebody may have removed the receipt and expired the snapshot, but kept the files.
            if self.port.flag(Call::FindFiles).await? {
                return Ok(self.made_at(table.place));
            }
            if needs_proof && !self.skips(Sabotage::Gap) {
                return Ok(Look::Settled(self.unknown("the snapshots that would show it have been expired")));
            }
        }
        self.note.absent_from = Some(history.version());
        Ok(Look::Absent { table, main: history.main })
    }

    fn made_at(&mut self, place: Place) -> Look {
        self.note.holding = Some(place);
        Look::Settled(Verdict::Applied.into())
    }

    /// The verdict for a table that cannot be found. It may have been dropped with the write, or be out of sight.
    fn without_table(&self, is_unanswered: bool) -> Settled {
        match is_unanswered {
            true if self.skips(Sabotage::Vanished) => Verdict::Applied.into(),
            true => self.unknown("an answer was lost, and the table has been dropped since, or cannot be found"),
            // The files stay if a gateway can have repeated a request that the catalog then refused.
            false => Settled { verdict: self.refused(MOVED), is_certain: self.requests == 0 },
        }
    }
}
