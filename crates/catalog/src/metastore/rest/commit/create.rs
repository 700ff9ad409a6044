//! Creating a table or a view, in three requests.
//!
//! 1. It is created under the statement's private name. A late request makes only garbage there.
//! 2. It is renamed to a fresh private name, the *holding*, which only that one request has ever named.
//! 3. Once the ledger has the holding, it is renamed from there to its real name.
//!
//! So nothing can come to be at the holding again, the last request can succeed only once, and an empty holding is the
//! receipt, whatever has become of the relation since. Moving it on to the next private name shuts that request out.

use holdfast_tables::error::{Result, internal};
use serde_json::{Value, json};

use super::super::client::Request;
use super::super::place::{Found, Place, fresh, private_name};
use super::table::creation;
use super::{Committer, TOKEN, is_missing_from_disk, kind_of};
use crate::iceberg::TableMetadata;
use crate::view::ViewMetadata;
use crate::write::{Base, Kind, Operation, TableCommitter, TableWrite, Verdict, will_pass};

#[derive(Clone, Copy)]
pub enum New<'a> {
    Table(&'a TableWrite),
    View(&'a ViewMetadata),
}

/// A server may add a location by itself.
fn is_bare(properties: &Value) -> bool {
    properties.as_object().is_none_or(|all| all.keys().all(|name| name == "location"))
}

impl<'a> Committer<'a> {
    pub(super) async fn create(&mut self, new: New<'a>, home: &Place) -> Result<Verdict> {
        let holding = match self.note.holding.clone() {
            Some(holding) => holding,
            None => match self.make(new, home).await? {
                Ok(holding) => {
                    self.hold(holding.clone()).await?;
                    // No request has named it as its source yet.
                    self.in_doubt = false;
                    holding
                }
                Err(verdict) => return Ok(verdict),
            },
        };
        self.publish(holding, home).await
    }

    /// Nobody can see what these requests make, so the statement can fail without shutting them out.
    async fn make(&mut self, new: New<'a>, home: &Place) -> Result<Result<Place, Verdict>> {
        let (catalog, kind) = (self.catalog, kind_of(&self.intent.operation));
        let first = home.named(private_name(&home.name, &self.intent.token));
        if self.in_doubt {
            let is_holding = |it: &Place| it.name.starts_with(&first.name) && *it != first;
            if let Some(holding) = catalog.places_in(kind, &home.namespace).await?.into_iter().find(is_holding) {
                return Ok(Ok(holding));
            }
        }
        // A second table would share its folder.
        if let New::Table(write) = new
            && catalog.was_created(write, home, self.storage, self.commit.is_overdue).await?
        {
            return Ok(Err(Verdict::Applied));
        }
        while catalog.load_at(kind, &first).await?.is_none() {
            let mut refusal = self.refusal().await?;
            // SeaweedFS leaves a table where the connection ends while it makes a view.
            if refusal.is_some() && kind == Kind::View && catalog.load_at(Kind::Table, &first).await?.is_some() {
                refusal = Some(catalog.client.unavailable("it has stopped half way through making the view"));
            }
            let refusal = refusal.map(Verdict::Refused);
            self.mark_schema(&home.namespace).await?;
            if let Some(verdict) = self.obstacle(home).await?.or(refusal) {
                return Ok(Err(verdict));
            }
            match self.commit.weigh(self.creation(new, &first).await).await {
                Err(error) if !will_pass(&error) => return Ok(Err(Verdict::Refused(error))),
                request => self.send(request?).await?,
            }
        }
        self.step_on();
        loop {
            let holding = home.named(fresh(&first.name));
            self.send(first.rename(kind, &holding)).await?;
            if catalog.load_at(kind, &holding).await?.is_some() {
                self.step_on();
                return Ok(Ok(holding));
            }
            if catalog.load_at(kind, &first).await?.is_none() {
                return Err(catalog.client.unavailable("an earlier request has arrived"));
            }
            if let Some(error) = self.refusal().await? {
                return Ok(Err(Verdict::Refused(error)));
            }
        }
    }

    async fn creation(&self, new: New<'a>, place: &Place) -> Result<Request> {
        match new {
            New::Table(write @ TableWrite { base: Base::New(staged), .. }) => {
                creation(&mut TableCommitter::new(self.storage, self.commit, write), staged, place).await
            }
            New::Table(_) => Err(internal("the table is not new")),
            New::View(ViewMetadata { schemas, versions, properties, .. }) => {
                let (name, schema, version) = (&place.name, &schemas[0], &versions[0]);
                let view = json!({"name": name, "schema": schema, "view-version": version, "properties": properties});
                Ok(Request::post(&["namespaces", &place.namespace, "views"], view))
            }
        }
    }

    async fn publish(&mut self, mut holding: Place, home: &Place) -> Result<Verdict> {
        let (catalog, kind, mut given_up) = (self.catalog, kind_of(&self.intent.operation), None);
        loop {
            let next = holding.named(format!("{}0", holding.name));
            let Some(found) = catalog.load_at(kind, &holding).await? else {
                if !self.in_doubt || catalog.load_at(kind, &next).await?.is_none() {
                    return Ok(Verdict::Applied);
                }
                self.hold(next.clone()).await?;
                (holding, self.in_doubt) = (next, false);
                self.step_on();
                continue;
            };
            if given_up.is_none() {
                let refusal = self.refusal().await?.map(Verdict::Refused);
                given_up = match self.obstacle(home).await?.or(refusal) {
                    None if kind == Kind::Table => self.misplacement(&found).await?,
                    obstacle => obstacle,
                };
                if given_up.is_some() {
                    self.step_on();
                }
            }
            if given_up.is_some()
                && self.has_asked()
                && let Some(verdict) = self.half_renamed(&found, home).await?
            {
                return Ok(verdict);
            }
            match given_up.clone() {
                None => self.send(holding.rename(kind, home)).await?,
                Some(verdict) if !self.in_doubt => return Ok(verdict),
                Some(_) => {
                    self.insist().await?;
                    self.send(holding.rename(kind, &next)).await?;
                }
            }
        }
    }

    /// Only now has the server written a file, by which to tell whether the table was made on the disk that it has.
    async fn misplacement(&self, held: &Found) -> Result<Option<Verdict>> {
        self.check_mount(held).await?;
        let table = held.parse::<TableMetadata>().ok();
        let Some(snapshot) = table.as_ref().and_then(|it| it.current_snapshot()) else { return Ok(None) };
        let conflict = || Verdict::Refused(self.intent.conflict("had its manifests written to another disk"));
        Ok(is_missing_from_disk(&snapshot.manifest_list).await.then(conflict))
    }

    /// A catalog of folders renames by copying and then clearing, and stops if the connection ends in between.
    async fn half_renamed(&self, held: &Found, home: &Place) -> Result<Option<Verdict>> {
        let (catalog, kind) = (self.catalog, kind_of(&self.intent.operation));
        if !held.is_a_folder() {
            return Ok(None);
        }
        if catalog.load_if_meant(kind, home, &held.uuid).await?.is_some() {
            return Ok(Some(Verdict::Applied));
        }
        Ok(catalog.twin_of(held).await?.map(|_| match kind {
            Kind::Table => Verdict::Applied,
            Kind::View => self.intent.unknown("the catalog has made a table of it, which should be dropped").verdict,
        }))
    }

    /// Apache's server makes up a namespace for a relation that is created without one. To tell that from the schema,
    /// which may be dropped at any moment, the schema must have a property.
    async fn mark_schema(&mut self, namespace: &str) -> Result<()> {
        let is_unmarked =
            async |it: &Self| Ok(it.catalog.properties_of(namespace).await?.is_some_and(|it| is_bare(&it)));
        if self.note.has_bare_schema || !is_unmarked(self).await? {
            return Ok(());
        }
        let marking = json!({"updates": {TOKEN: self.intent.token}, "removals": []});
        let _ = self.catalog.client.change(&Request::post(&["namespaces", namespace, "properties"], marking)).await;
        self.note.has_bare_schema = is_unmarked(self).await?;
        if self.note.has_bare_schema { self.record().await } else { Ok(()) }
    }

    async fn obstacle(&self, home: &Place) -> Result<Option<Verdict>> {
        let (intent, properties) = (self.intent, self.catalog.properties_of(&home.namespace).await?);
        if properties.is_none_or(|it| is_bare(&it) && !self.note.has_bare_schema) {
            return Ok(Some(Verdict::Refused(intent.missing_schema(&intent.schema))));
        }
        let Some(kind) = self.catalog.kind_at(home).await? else { return Ok(None) };
        // Another history of the ledger may have come first, with some of the same files.
        if let Operation::Write(write) = &intent.operation
            && kind == Kind::Table
            && self.catalog.load_if_meant(kind, home, &write.uuid).await?.is_some()
        {
            return Ok(Some(Verdict::Applied));
        }
        Ok(Some(intent.forestalled(intent.exists(kind))))
    }
}
