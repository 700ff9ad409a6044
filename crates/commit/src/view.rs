//! Changing a view that exists. The protocol has no condition for that, so the request is [logged first](crate::unconditional).
//!
//! Some servers can be made to refuse a version that arrives late: see [`Request::FenceView`]. A statement that does not
//! succeed asks for that before it ends. Nothing shows whether the server is one of those, so a doubt stays a doubt.

use crate::committer::Committer;
use crate::{Answer, Change, Delivery, Kind, Problem, Request, Result, Sabotage, Settled, Verdict, will_pass};

impl Committer<'_> {
    pub(crate) async fn change_view(&mut self, uuid: &str) -> Result<Settled> {
        let (home, mut seen_file, mut ending) = (self.statement.home.clone(), String::new(), None);
        self.take_doubt_from_log();
        while !matches!(self.answer, Some(Answer::Confirmed)) {
            let view = match self.load_if_meant(Kind::View, &home, uuid).await? {
                Some(view) if view.has_receipt => break,
                Some(view) => view,
                None if self.may_have_sent() => return Ok(self.lost_track()),
                None => return Ok(self.refused(Problem::Conflict("was dropped or renamed")).into()),
            };
            if let Some(settled) = ending {
                return Ok(settled);
            }
            if self.repeat(Request::ReplaceView(home.clone())).await? {
                continue;
            }
            // The request is refused if another replacement has come first.
            if view.metadata_file != seen_file {
                (seen_file, self.refusals) = (view.metadata_file, 0);
            }
            let Some(settled) = self.send_once(Ok(Request::ReplaceView(home.clone()))).await? else { continue };
            let can_be_fenced = matches!(self.statement.change, Change::ReplaceView { .. }) && !view.is_folder;
            if !can_be_fenced || self.note.delivery == Delivery::NotSent || self.skips(Sabotage::Fence) {
                return Ok(settled);
            }
            // The request may arrive just before the fence, so one more look follows.
            self.fence_view().await?;
            ending = Some(settled);
        }
        Ok(Verdict::Applied.into())
    }

    /// Fails only if another try is worth the wait. It is not for a statement whose outcome would still be unknown.
    async fn fence_view(&mut self) -> Result<()> {
        let in_doubt = self.in_doubt;
        self.next_step();
        let sent = self.send_until_answered(Request::FenceView(self.statement.home.clone())).await;
        // A late fence changes no view, so it puts nothing in doubt.
        self.in_doubt = in_doubt;
        self.next_step();
        match sent {
            Err(error) if will_pass(&error) && !in_doubt && !self.given.is_overdue => Err(error),
            _ => Ok(()),
        }
    }
}
