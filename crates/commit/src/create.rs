//! Creating a table or a view, in three requests.
//!
//! 1. It is created under the statement's private name. A late request makes only garbage there.
//! 2. It is renamed to a fresh private name, the *holding*, which only that one request has ever named.
//! 3. Once the log has the holding, it is renamed from there to its real name.
//!
//! So nothing can come to be at the holding again, the last request can succeed only once, and an empty holding is the
//! receipt, whatever has become of the relation since. Moving it on to the next private name stops that request.

use std::ops::ControlFlow::{self, Break, Continue};

use holdfast_protocol::ErrorCode;

use crate::committer::Committer;
use crate::{Call, Kind, LEASE, Place, Problem, Relation, Request, Result, Sabotage, Verdict, private_name};

impl Committer<'_> {
    pub(crate) async fn create(&mut self, kind: Kind) -> Result<Verdict> {
        let holding = match self.note.holding.clone() {
            Some(holding) => holding,
            None => match self.create_privately(kind).await? {
                Continue(holding) => self.hold(holding.clone()).await.map(|()| holding)?,
                Break(verdict) => return Ok(verdict),
            },
        };
        self.publish(kind, holding).await
    }

    /// Takes the first two steps, and returns the holding. Nobody can see what their requests make, so the statement
    /// may fail while one is unanswered.
    async fn create_privately(&mut self, kind: Kind) -> Result<ControlFlow<Verdict, Place>> {
        let home = self.statement.home.clone();
        let first = home.named(private_name(&home.name, &self.statement.token));
        let found = self.port.places(Call::ListPrivate).await?;
        // A clone may have made what is there, and may purge it. Building takes the lease that prevents this.
        let obstacle = if kind == Kind::Table && !found.is_empty() { self.build().await? } else { None };
        if let Some(holding) = found.into_iter().find(|it| *it != first && obstacle.is_none()) {
            return Ok(Continue(holding));
        }
        // A restored ledger may have forgotten the holding. A second table would share the folder of the first.
        if self.port.flag(Call::FindCreated).await? {
            return Ok(Break(Verdict::Applied));
        }
        if let Some(error) = obstacle {
            return Ok(Break(Verdict::Refused(error)));
        }
        while self.load(kind, &first).await?.is_none() {
            let mut refusal = self.refusal().await?.map(Verdict::Refused);
            // SeaweedFS leaves a table if the connection ends while it makes a view.
            if refusal.is_some() && kind == Kind::View && self.load(Kind::Table, &first).await?.is_some() {
                refusal = Some(self.refused(Problem::Unavailable("it has stopped half way through making the view")));
            }
            self.mark_schema(&home.namespace).await?;
            if let Some(verdict) = self.obstacle(kind).await?.or(refusal) {
                return Ok(Break(verdict));
            }
            if kind == Kind::Table
                && let Some(error) = self.build().await?
            {
                return Ok(Break(Verdict::Refused(error)));
            }
            self.send_under_logged_key(Request::Create(first.clone())).await?;
        }
        self.next_step();
        loop {
            let holding = home.named(self.fresh_name(&first.name));
            self.send(Request::Rename { kind, from: first.clone(), to: holding.clone() }).await?;
            if self.load(kind, &holding).await?.is_some() {
                return Ok(Continue(holding));
            }
            if self.load(kind, &first).await?.is_none() {
                return Err(self.error(Problem::Unavailable("an earlier request has arrived")));
            }
            if let Some(error) = self.refusal().await? {
                return Ok(Break(Verdict::Refused(error)));
            }
        }
    }

    /// Renames the relation from its holding to its real name, or else makes sure that no request will.
    async fn publish(&mut self, kind: Kind, mut holding: Place) -> Result<Verdict> {
        // An earlier try may have asked for the real name from this holding, and a gateway may replay that.
        let (mut given_up, mut is_replayable) = (None, self.given.note.holding.is_some());
        loop {
            let next = holding.named(format!("{}0", holding.name));
            let Some(held) = self.load(kind, &holding).await? else {
                let is_published = self.was_accepted() && given_up.is_none();
                let moved = if is_published { None } else { self.later_holding(kind, next).await? };
                let Some(moved) = moved else { return self.without_holding(kind).await };
                self.hold(moved.clone()).await?;
                (holding, is_replayable) = (moved, false);
                continue;
            };
            if given_up.is_none() {
                let refusal = self.refusal().await?.map(Verdict::Refused);
                given_up = self.obstacle(kind).await?.or(refusal);
                // Only now has the server written a file, which shows whether it has the disk that the table is on.
                if given_up.is_none() && kind == Kind::Table && self.port.flag(Call::IsOnAnotherDisk).await? {
                    given_up = Some(self.refused(Problem::Conflict("had its manifests written to another disk")));
                }
                if given_up.is_some() {
                    self.next_step();
                }
            }
            let to = match given_up.clone() {
                None => self.statement.home.clone(),
                Some(_) if let Some(verdict) = self.half_renamed(kind, &held).await? => return Ok(verdict),
                Some(verdict) if !(self.in_doubt || is_replayable) || self.skips(Sabotage::Fence) => {
                    return Ok(verdict);
                }
                Some(verdict) if self.is_fence_refused(self.in_doubt).await? => return Ok(verdict),
                Some(_) => next,
            };
            is_replayable |= given_up.is_none();
            self.send(Request::Rename { kind, from: holding.clone(), to }).await?;
        }
    }

    /// Finds a relation that has left its holding for `next`, or that a clone whose statement has failed has parked.
    async fn later_holding(&self, kind: Kind, next: Place) -> Result<Option<Place>> {
        if self.load(kind, &next).await?.is_some() {
            return Ok(Some(next));
        }
        match self.load(kind, &Place::parking(&self.statement.token)).await {
            Err(error) if error.code == ErrorCode::PermissionDenied => Ok(None),
            parked => Ok(parked?.map(|it| it.place)),
        }
    }

    /// The verdict for an empty holding. That is the receipt, unless a try that the log does not know of may have failed
    /// and purged the relation there: one that a restore has forgotten, or a clone's. A lease holds a clone back from the
    /// files, but it may withdraw the name.
    async fn without_holding(&self, kind: Kind) -> Result<Verdict> {
        if self.was_accepted() {
            return Ok(Verdict::Applied);
        }
        let has_asked = self.in_doubt || self.answer.is_some();
        let is_withdrawn = kind == Kind::Table && self.port.flag(Call::IsWithdrawn).await?;
        let may_be_purged = is_withdrawn || !has_asked || self.may_be_restored() || self.given.lasted >= LEASE / 2;
        let is_made = !may_be_purged
            || self.load(kind, &self.statement.home).await?.is_some_and(|it| it.has_receipt)
            || (!is_withdrawn && self.port.flag(Call::IsFolderIntact).await?)
            || self.port.flag(Call::FindCreated).await?;
        Ok(if is_made { Verdict::Applied } else { self.lost_track().verdict })
    }

    /// Detects that a catalog of folders has copied the relation to its name, but has not cleared the holding.
    async fn half_renamed(&self, kind: Kind, held: &Relation) -> Result<Option<Verdict>> {
        if !held.is_folder || !self.has_asked() {
            return Ok(None);
        }
        if self.load_if_meant(kind, &self.statement.home, &held.uuid).await?.is_some() {
            return Ok(Some(Verdict::Applied));
        }
        Ok(self.port.flag(Call::FindTableAt(held.location.clone())).await?.then(|| match kind {
            Kind::Table => Verdict::Applied,
            Kind::View => self.refused(Problem::Unknown("the catalog has made a table of it, which should be dropped")),
        }))
    }

    /// Gives the schema a property, if it has none. Apache's server makes up a namespace for a relation that is created
    /// without one, and only a property tells that from the schema, which may be dropped at any moment.
    async fn mark_schema(&mut self, namespace: &str) -> Result<()> {
        if self.note.has_bare_schema || !self.is_bare(namespace).await? {
            return Ok(());
        }
        // The request does no harm when it is late, so it puts nothing in doubt.
        self.has_left_traces = true;
        let _ = self.port.call(Call::Send(Request::MarkNamespace(namespace.to_owned()), None)).await;
        self.note.has_bare_schema = self.is_bare(namespace).await?;
        if self.note.has_bare_schema { self.record().await } else { Ok(()) }
    }

    async fn is_bare(&self, namespace: &str) -> Result<bool> {
        Ok(self.namespace(namespace).await?.is_some_and(|it| it.is_bare))
    }

    /// The verdict, if the schema is gone or the name is taken.
    async fn obstacle(&self, kind: Kind) -> Result<Option<Verdict>> {
        let home = &self.statement.home;
        if self.namespace(&home.namespace).await?.is_none_or(|it| it.is_bare && !self.note.has_bare_schema) {
            // A copy of the ledger removes the schema's mark once it has created the relation.
            let is_made = self.load(kind, home).await?.is_some_and(|it| it.has_receipt);
            return Ok(Some(if is_made { Verdict::Applied } else { self.refused(Problem::SchemaMissing) }));
        }
        let Some(other) = self.kind_at(home).await? else { return Ok(self.threat().await?.map(Verdict::Refused)) };
        // A copy of the ledger may have come first, with some of the same files.
        if other == kind && self.load(kind, home).await?.is_some_and(|it| it.has_receipt) {
            return Ok(Some(Verdict::Applied));
        }
        Ok(Some(self.overtaken(Problem::NameTaken(other))))
    }
}
