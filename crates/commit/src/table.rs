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
    Answer, Call, Content, History, Kind, Place, Problem, Relation, Request, Result, Sabotage, Settled, Verdict,
    Version, will_pass,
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
        self.note.absent_from.get_or_insert(planned_on);
        let known = self.note.clone();
        let outcome = self.commit_rows(uuid).await;
        // The next try then needs the history only from here on, and knows which request a gateway may replay.
        let has_sent_anew = self.note.replayable_on != known.replayable_on;
        if outcome.is_err() && self.has_asked() && (has_sent_anew || self.note.absent_from != known.absent_from) {
            self.in_doubt |= self.record().await.is_err() && has_sent_anew;
        }
        outcome
    }

    /// Looks for the write once, and changes nothing. The verdict is `Skipped` if it was never made.
    pub(crate) async fn find_snapshot(&mut self, uuid: &str, planned_on: Version) -> Result<Settled> {
        self.note.absent_from = Some(planned_on);
        Ok(match self.look(uuid, &self.statement.home.clone()).await? {
            Look::Settled(settled) => settled,
            Look::Absent { .. } => Verdict::Skipped.into(),
        })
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
                None => match self.build().await? {
                    None => self.probe(&table.place).await?,
                    obstacle => obstacle,
                },
                refusal => refusal,
            };
            match obstacle {
                None => self.send_rows(table.place).await?,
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
    ///
    /// If the catalog has answered every request, and refuses the fence too, the write fails without it. The note then
    /// keeps its files.
    async fn give_up(&mut self, uuid: &str, place: Place, main: Option<i64>, error: QueryError) -> Result<Settled> {
        self.next_step();
        let (in_doubt, mut overruling) = (self.in_doubt, Ok(None));
        if (in_doubt || self.note.replayable_on.is_some()) && !self.skips(Sabotage::Fence) {
            overruling = self.fence(uuid, place, main, in_doubt).await;
            // A late fence adds no rows, so it puts nothing in doubt.
            self.in_doubt = in_doubt;
            self.next_step();
        }
        match overruling {
            Ok(Some(settled)) => Ok(settled),
            Err(failure) if in_doubt || (will_pass(&failure) && !self.given.is_overdue) => Err(failure),
            _ => Ok(Verdict::Refused(error).into()),
        }
    }

    /// Moves `main` with an empty snapshot. Returns the verdict, if a look on the way has given one.
    async fn fence(&mut self, uuid: &str, mut place: Place, main: Option<i64>, must: bool) -> Result<Option<Settled>> {
        loop {
            if let Some(error) = self.gateway_refusal() {
                return Ok(must.then(|| self.unknown(&error.message)));
            }
            if self.is_fence_refused(must).await? {
                return Ok(None);
            }
            self.port.call(Call::Build(Content::Empty)).await?;
            self.send(Request::Commit(place.clone())).await?;
            match self.look(uuid, &place).await? {
                Look::Settled(settled) => return Ok(Some(settled)),
                Look::Absent { main: now, .. } if now != main => return Ok(None),
                Look::Absent { table, .. } => place = table.place,
            }
        }
    }

    /// Sends the snapshot that was built on the version which the latest look has shown.
    async fn send_rows(&mut self, place: Place) -> Result<()> {
        let before = self.requests;
        let sent = self.send_and_repeat(Request::Commit(place)).await;
        if self.requests > before {
            self.note.replayable_on = self.note.absent_from.clone();
        }
        sent
    }

    async fn look(&mut self, uuid: &str, place: &Place) -> Result<Look> {
        if matches!(self.answer, Some(Answer::Confirmed)) {
            return Ok(self.made_at(place.clone()));
        }
        let may_be_made = self.may_be_made();
        let found = match self.load_if_meant(Kind::Table, place, uuid).await? {
            None if may_be_made => self.search(uuid, place).await?,
            found => found,
        };
        let Some(table) = found else { return Ok(Look::Settled(self.without_table().await?)) };
        if table.has_receipt && !self.skips(Sabotage::Receipt) {
            return Ok(self.made_at(table.place));
        }
        let history = self.port.history(Call::ReadHistory).await?;
        if may_be_made && !self.reaches_back(&history) {
            match self.was_made_in_gap().await? {
                Some(true) => return Ok(self.made_at(table.place)),
                None if !self.skips(Sabotage::Gap) => {
                    return Ok(Look::Settled(self.unknown("the snapshots that would show it have been expired")));
                }
                _ => {}
            }
        }
        self.note.absent_from = Some(history.version());
        self.note.replayable_on.take_if(|version| version.main != history.main);
        Ok(Look::Absent { table, main: history.main })
    }

    /// Whether only the table can tell that the write was never made.
    fn may_be_made(&self) -> bool {
        let has_sent = self.requests > 0 || self.note.replayable_on.is_some();
        let may_be_repeated = has_sent && !self.skips(Sabotage::Refusal);
        self.in_doubt || self.was_accepted() || may_be_repeated || self.may_be_restored()
    }

    /// Whether a history shows every write since the latest version that is known to lack this one.
    fn reaches_back(&self, history: &History) -> bool {
        self.note.absent_from.as_ref().is_some_and(|version| history.shows_all_writes_since(version))
    }

    /// Finds out whether one of the expired snapshots was the write's. Returns `None` if nothing is left to tell by.
    ///
    /// Each commit has left a metadata file, and the write's own would have the receipt. So the files are read from the
    /// newest on, until one has the receipt or is from before the expiry.
    async fn was_made_in_gap(&self) -> Result<Option<bool>> {
        for age in 0.. {
            let Some(earlier) = self.port.earlier(Call::ReadEarlier(age)).await? else { break };
            if earlier.has_receipt || self.reaches_back(&earlier.history) {
                return Ok(Some(earlier.has_receipt));
            }
        }
        // Somebody may have removed every receipt, but kept the data files.
        Ok(self.port.flag(Call::FindFiles).await?.then_some(true))
    }

    fn made_at(&mut self, place: Place) -> Look {
        self.note.holding = Some(place);
        Look::Settled(Verdict::Applied.into())
    }

    /// The verdict for a table that cannot be found. It may have been dropped with the write, or be out of sight.
    async fn without_table(&self) -> Result<Settled> {
        Ok(match self.may_be_made() {
            true if self.skips(Sabotage::Vanished) => Verdict::Applied.into(),
            true if !self.has_gone_without_write().await? => self.lost_track(),
            _ => self.refused(MOVED).into(),
        })
    }

    /// Whether the table has gone as this try last saw it, without the write. An unanswered request could still reach it.
    async fn has_gone_without_write(&self) -> Result<bool> {
        Ok(!self.in_doubt && !self.was_accepted() && self.port.flag(Call::IsLastVersion).await?)
    }
}
