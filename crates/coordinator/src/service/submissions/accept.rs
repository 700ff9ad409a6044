//! Accepting a query: plan it, write it to the ledger, and only then tell the scheduler and the client.

use std::sync::Arc;

use futures::future::OptionFuture;
use holdfast_ledger::{Appended, LedgerError};
use holdfast_protocol::{Acceptance, Change, Entry, QueryContext, QueryError, QueryLog};
use holdfast_scheduler::owner::Shape;

use super::deferred::LONGEST_DEFERRAL;
use super::plan::Planned;
use super::{Request, Status, Submissions};
use crate::membership::calls;
use crate::reuse::Source;

impl Submissions {
    /// `None` if the id is taken.
    pub(super) async fn accept(self: &Arc<Self>, request: &Request) -> Result<Option<Status>, QueryError> {
        let query = &request.query;
        let status = |log: &_, live| Status::new(&request.user, log, None, live, &self.node.settings.prices);
        // A cancel that finds nothing in the ledger must find this instead, for as long as the acceptance is under way.
        let (listed, Planned { mut record, mut log, forecasts, room, result_key, .. }, with_ticket) =
            self.plan_beside_jobs(request).await?;
        if let Some((change, intent)) = log.acceptance.change.as_ref().zip(with_ticket) {
            let change = Some(Change { intent: intent.encode()?, ..change.clone() });
            record.entries[0] = Entry::Accepted(Acceptance { change, ..Acceptance::clone(&log.acceptance) }.into());
            log = Arc::new(QueryLog::new(query.clone(), &record).expect("the record starts with an acceptance"));
        }
        let context = log.acceptance.context.clone();
        let source = OptionFuture::from(result_key.map(|key| self.reuse.find_source(key, &context))).await;
        listed.check()?;
        if let Some(Source::Kept(_, result)) = &source
            && let Some(record) = self.reuse.record_with_result(&log, result).await
        {
            let log = Arc::new(QueryLog::new(query.clone(), &record).expect("the record starts with an acceptance"));
            let is_accepted = self.note_acceptance(&log, self.reuse.write_with_result(&log, &record).await).await?;
            return Ok(is_accepted.then(|| status(&log, None)));
        }
        let (lead, followed) = match source {
            Some(Source::Lead(lead)) => (Some(lead), None),
            other => (None, other),
        };
        if followed.is_none() {
            self.admit_work(request).await?;
        }
        let (user, class) = (&request.user.name, context.class);
        if let Some(alias) = request.alias.clone().filter(|alias| self.node.logs.cached(alias).is_none())
            && log.acceptance.change.is_none()
            && followed.is_none()
            && self.is_worth_deferring(request).await
        {
            let log = QueryLog { id: alias, ..Arc::unwrap_or_clone(log) };
            // The next try at this request is not deferred, and first finds out what became of this one.
            let log =
                self.accept_deferred(log, record, forecasts, room).await.inspect_err(|_| self.in_doubt.note(query))?;
            tracing::info!(query = %log.id, user, ?class, "accepted");
            if let Some(lead) = lead {
                self.reuse.lead(lead, log.id.clone());
            }
            return Ok(Some(status(&log, self.queries.view(&log).await)));
        }
        let appended = self.node.ledger.append_within(query, 0, &record, &self.node.quota.share(user)).await;
        if !self.note_acceptance(&log, appended).await? {
            return Ok(None);
        }
        match followed {
            Some(source) => {
                self.node.driver.accepted_follower(log.clone(), forecasts, room).await;
                self.reuse.follow(source, query.clone(), context);
            }
            None => self.node.driver.accepted(log.clone(), forecasts, room).await,
        }
        if let Some(lead) = lead {
            self.reuse.lead(lead, query.clone());
        }
        if listed.check().is_err() {
            return self.queries.cancel(&request.user, query).await.map(Some);
        }
        Ok(Some(status(&log, self.queries.view_here(query).await)))
    }

    /// Takes note of what became of the write of a query's first record. False if the id is taken.
    async fn note_acceptance(
        &self,
        log: &Arc<QueryLog>,
        appended: Result<(Appended, u64), LedgerError>,
    ) -> Result<bool, QueryError> {
        let (query, QueryContext { user, class, .. }) = (&log.id, &*log.acceptance.context);
        if appended.is_err() {
            self.in_doubt.note(query);
            self.node.membership.tell_all(calls::DOUBT, query).await;
        }
        match appended? {
            (Appended::Written, bytes) => self.node.quota.charge(user, query, bytes),
            (Appended::Conflict, _) => return Ok(false),
        }
        tracing::info!(%query, user, ?class, "accepted");
        self.node.logs.remember(log.clone());
        Ok(true)
    }

    async fn is_worth_deferring(&self, request: &Request) -> bool {
        if self.in_doubt.contains(&request.query) {
            return false;
        }
        let shape = Shape::new(&request.user.name, &request.submission.sql);
        self.node.driver.inspect(move |it, _| it.is_quicker_than(shape, LONGEST_DEFERRAL)).await
    }
}
