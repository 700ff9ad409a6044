//! Asks for the right to commit to a table, before any request that could succeed is sent.
//!
//! A writer that is denied cannot stop its own requests, as that takes a commit too. A gateway may replay one once the
//! right has been granted, and a catalog records no denial under a key. So the first request is a *probe*: the commit itself,
//! with a condition that never holds. It needs the same rights, and no copy of it can do anything.

use holdfast_protocol::{ErrorCode, QueryError};

use crate::committer::{Committer, REFUSALS_BELIEVED};
use crate::{Answer, Call, Place, Request, Result};

impl Committer<'_> {
    /// Returns the denial, if the snapshot that was built last may not be committed. Any other answer leaves that to the commit.
    pub(crate) async fn probe(&mut self, place: &Place) -> Result<Option<QueryError>> {
        let has_sent = self.has_asked() || self.note.replayable_on.is_some();
        if has_sent || !self.port.flag(Call::MayLackRight).await? {
            return Ok(None);
        }
        self.has_left_traces = true;
        let mut denial = None;
        for _ in 0..REFUSALS_BELIEVED {
            denial = match self.port.answer(Call::Send(Request::Probe(place.clone()), None)).await? {
                Answer::Refused(error) | Answer::Barred(error) if error.code == ErrorCode::PermissionDenied => {
                    Some(error)
                }
                _ => return Ok(None),
            };
        }
        Ok(denial)
    }
}
