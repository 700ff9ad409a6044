//! Begins a new [`Timeline`] in a ledger that was restored or copied, so that nothing of its original's future gets into it.

use holdfast_protocol::{Entry, QueryId, QueryLog, Record, Timeline};

use crate::kv::{Read, Write};
use crate::{Appended, Found, Ledger, LedgerError, keys};

impl Ledger {
    /// The timeline of the queries that are accepted now.
    pub fn timeline(&self) -> Result<Timeline, LedgerError> {
        Ok(Timeline(self.gate.check()?.identity.timeline))
    }

    /// Moves the `live` queries to a new timeline, and returns that.
    pub(crate) async fn begin_timeline(&self, live: &[QueryLog]) -> Result<Timeline, LedgerError> {
        // An adoption that was interrupted has moved some already.
        let latest = live.iter().map(|log| log.epoch.timeline()).fold(self.timeline()?, Timeline::max);
        let used_up = || LedgerError::Damaged("the cluster has been adopted too often".into());
        let timeline = latest.branch(rand::random()).ok_or_else(used_up)?;
        for log in live {
            let claim = Entry::Claimed { epoch: log.epoch.next().on(timeline), serial: rand::random() };
            let record = Record { writer: log.owner, entries: vec![claim] };
            if self.append(&log.id, log.next_position, &record).await? == Appended::Conflict {
                return Err(LedgerError::Unavailable(format!("a coordinator is still running the query {}", log.id)));
            }
        }
        Ok(timeline)
    }

    /// A query that is accepted under a forgotten id must not start with its pages acknowledged.
    pub(crate) async fn drop_acknowledgements_of_forgotten(&self) -> Result<(), LedgerError> {
        let [marks] = self.kv.read_each([Read::Keys(keys::ACK.into())]).await?;
        for query in marks.iter().filter_map(|mark| keys::id_in::<QueryId>(&mark.key, keys::ACK)) {
            match self.read_outline(&query).await {
                Ok(Found::Nothing) => self.kv.write(vec![Write::Delete(keys::ack(&query))]).await?,
                Ok(_) | Err(LedgerError::ResultsLost(_) | LedgerError::Damaged(_)) => {}
                Err(error) => return Err(error),
            }
        }
        Ok(())
    }
}
