//! Removes what a statement has left in the catalog, once the ledger has its verdict.
//!
//! Each request here names a private name, tag or property, so it may be sent by anybody, and arrive at any time.

pub mod withdrawal;

use std::future::ready;
use std::sync::Arc;

use holdfast_commit::{Note, Place, private_mark};
use holdfast_protocol::{ErrorCode, NodeId, QueryError};
use holdfast_tables::error::Result;
use holdfast_tables::storage::Storage;
use tokio::time::{Instant, timeout_at};

use self::withdrawal::Tombstone;
use super::super::RestCatalog;
use super::super::client::Request;
use super::super::place::Found;
use super::super::search::Sought;
use super::{MARK, kind_of, requests};
use crate::write::gate::{Disposal, Gate, PendingDeletion, Purge, Subject};
use crate::write::upkeep::outdated::Outdated;
use crate::write::{Base, Ended, Files, Identity, Intent, Kind, Leases, Operation, Settled, Verdict, will_pass};

const TRIES: usize = 3;

pub(super) struct Tidier<'a> {
    pub catalog: &'a RestCatalog,
    pub storage: &'a Storage,
    pub gate: Gate<'a>,
    pub patience: Patience,
    pub intent: &'a Intent,
    pub settled: &'a Settled,
    /// See [`Ended::by`].
    pub ended_by: Option<NodeId>,
}

/// What becomes of a dropped table while the gate cannot say which of its files are garbage.
#[derive(Clone, Copy)]
pub(super) enum Patience {
    /// It stays hidden for the collector, also if the gate has not decided by then.
    Until(Instant),
    /// It stays hidden until the next sweep.
    UntilNextSweep,
    /// It leaves the catalog, and its files stay.
    Exhausted,
}

fn makes_private_names(intent: &Intent) -> bool {
    match &intent.operation {
        Operation::Write(write) => matches!(write.base, Base::New(_)),
        operation => matches!(operation, Operation::PutView { replaces: false, .. } | Operation::Drop(_)),
    }
}

/// For a statement that has ended. A late request may have made a private name again.
pub async fn sweep(
    catalog: &RestCatalog,
    storage: &Storage,
    gate: Gate<'_>,
    intent: &Intent,
    ended: Ended<'_>,
) -> Result<()> {
    let Ended { is_applied, by: ended_by, note, is_overdue, .. } = ended;
    let patience = if is_overdue { Patience::Exhausted } else { Patience::UntilNextSweep };
    let Note { holding, settled, is_untidy, .. } = Note::decode(note)?;
    let settled = settled.unwrap_or(if is_applied { Verdict::Applied } else { Verdict::Skipped }.into());
    let tidier = Tidier { catalog, storage, gate, patience, intent, settled: &settled, ended_by };
    if ended.is_unknown && !intent.drops() {
        return tidier.remove_traces(holding.as_ref()).await;
    }
    match is_untidy || makes_private_names(intent) {
        true => tidier.run(holding.as_ref(), true).await,
        false => Ok(()),
    }
}

/// All that the statement's requests have made, as far as we may list them.
pub(super) async fn private_places(catalog: &RestCatalog, intent: &Intent, home: &Place) -> Result<Vec<Place>> {
    let mark = private_mark(&intent.token);
    let mut places = catalog.places_in(kind_of(&intent.operation), &home.namespace).await?;
    places.retain(|place| place.name.contains(&mark));
    if intent.drops() {
        let namespaces = match catalog.namespaces(false).await {
            Err(error) if error.code == ErrorCode::PermissionDenied => Vec::new(),
            namespaces => namespaces?,
        };
        let own = namespaces.into_iter().filter_map(|it| it.into_iter().next()).filter(|it| it.starts_with(&mark));
        places.extend(own.map(Place::held_in));
    }
    Ok(places)
}

impl Tidier<'_> {
    /// Without `has_strays`, only the holding is looked at.
    pub async fn run(&self, holding: Option<&Place>, has_strays: bool) -> Result<()> {
        let mut outcome = Ok(());
        for _ in 0..TRIES {
            let latest = self.run_once(holding, has_strays).await;
            if latest.is_ok() {
                return latest;
            }
            // A refusal counts only if no request went unanswered.
            if outcome.as_ref().err().is_none_or(|error: &QueryError| error.code == ErrorCode::PermissionDenied) {
                outcome = latest;
            }
        }
        outcome
    }

    async fn run_once(&self, holding: Option<&Place>, has_strays: bool) -> Result<()> {
        let home = self.catalog.home_of(self.intent)?;
        match &self.intent.operation {
            Operation::Drop(relation) => {
                if let Some(holding) = holding {
                    self.empty(relation, holding, &home).await?;
                }
                for place in self.strays(&home, has_strays).await? {
                    self.empty(relation, &place, &home).await?;
                }
                let is_sweep = !matches!(self.patience, Patience::Until(_));
                let is_dropped = relation.kind == Kind::Table && self.settled.verdict == Verdict::Applied;
                let is_due = is_sweep && is_dropped && self.gate.is_due;
                if let Some(pending) = self.pending_deletion(&relation.location).filter(|_| is_due) {
                    let load =
                        |last| ready(Ok(Subject::Dropped { location: relation.location.clone(), last: Some(last) }));
                    Box::pin(pending.finish(self.gate, self.intent, load)).await?;
                }
            }
            Operation::Write(write) if !makes_private_names(self.intent) => {
                if let Some(place) = holding {
                    self.remove_tag(&write.uuid, place).await?;
                }
            }
            _ => {
                let removed = self.remove_private_names(holding, &home, has_strays).await;
                if has_strays && (removed.is_ok() || self.would_fail_anywhere()) {
                    self.unmark(&home.namespace).await?;
                }
                removed?;
            }
        }
        Ok(())
    }

    /// For a `CREATE`. It fails while a lease keeps anything, so that a later sweep comes back.
    async fn remove_private_names(&self, holding: Option<&Place>, home: &Place, has_strays: bool) -> Result<()> {
        // The names are listed first, so that whoever has made one has taken its lease by now.
        let (mut places, parking) = (self.drop_dangling(home, has_strays).await?, self.parking().await?);
        if let Some(namespace) = &parking {
            places.extend(self.catalog.places_in(Kind::Table, namespace).await?);
        }
        let has_failed = self.settled.verdict != Verdict::Applied && self.settled.is_certain;
        let tombstone = Tombstone::of(self.intent, self.storage).filter(|_| has_failed);
        let tombstone = match tombstone {
            Some(_) if self.catalog.client.seaweed_bucket().await?.is_some() => None,
            Some(it) if places.is_empty() && !it.exists().await? => None,
            other => other,
        };
        let is_applied = if places.is_empty() && tombstone.is_none() { Ok(false) } else { self.is_created().await };
        match (&is_applied, &tombstone) {
            (Ok(false), Some(tombstone)) if !places.is_empty() => tombstone.write().await?,
            (Ok(_), _) => {}
            (Err(error), Some(tombstone)) if self.would_fail_anywhere() => {
                tombstone.write().await?;
                for place in &places {
                    self.ask(requests::drop(Kind::Table, place, None)).await?;
                }
                return Err(error.clone());
            }
            (Err(_), _) => {
                if let Some(holding) = holding.filter(|it| places.contains(it))
                    && let Err(error) = self.park(holding).await
                {
                    tracing::warn!(%error, target = %self.intent, "a hidden table stays in its schema for now");
                }
            }
        }
        let is_applied = is_applied?;
        for place in places {
            self.remove_copy(&place, home, is_applied).await?;
        }
        if let Some(namespace) = parking {
            self.ask(requests::drop_namespace(&namespace)).await?;
        }
        if let (Some(tombstone), Operation::Write(write)) = (tombstone, &self.intent.operation) {
            if !is_applied && !self.catalog.was_created(self.intent, write, self.storage, false).await? {
                tombstone.clear_metadata().await?;
                self.drop_dangling(home, has_strays).await?;
            }
            tombstone.remove().await;
        }
        Ok(())
    }

    /// Drops the private names whose metadata file is gone, and returns the others. A late request to create the relation
    /// leaves such a name if its folder is cleared just then. Nobody can load it, which holds up every search of the catalog.
    async fn drop_dangling(&self, home: &Place, has_strays: bool) -> Result<Vec<Place>> {
        let (kind, mut others) = (kind_of(&self.intent.operation), Vec::new());
        for place in self.strays(home, has_strays).await? {
            match self.catalog.is_dangling(kind, &place).await? {
                true => self.ask(requests::drop(kind, &place, None)).await?,
                false => others.push(place),
            }
        }
        Ok(others)
    }

    /// Whether the catalog's own state has failed the statement. After any other failure, a clone may yet complete it.
    fn would_fail_anywhere(&self) -> bool {
        match &self.settled.verdict {
            Verdict::Refused(error) => matches!(error.code, ErrorCode::AlreadyExists | ErrorCode::SchemaNotFound),
            verdict => *verdict == Verdict::Skipped,
        }
    }

    /// The namespace of [`Place::parking`], if the statement has failed and there is one.
    async fn parking(&self) -> Result<Option<String>> {
        if self.settled.verdict == Verdict::Applied || !self.settled.is_certain {
            return Ok(None);
        }
        let namespace = Place::parking(&self.intent.token).namespace;
        match self.catalog.properties_of(&namespace).await {
            Err(error) if error.code == ErrorCode::PermissionDenied => Ok(None),
            properties => Ok(properties?.map(|_| namespace)),
        }
    }

    /// In a catalog of folders this would not help, as the table's files stay in the folder of its schema.
    async fn park(&self, holding: &Place) -> Result<()> {
        let (parking, found) = (Place::parking(&self.intent.token), self.catalog.load_at(Kind::Table, holding).await?);
        if holding.namespace == parking.namespace || found.is_none_or(|it| it.is_a_folder()) {
            return Ok(());
        }
        if self.parking().await?.is_none() {
            self.ask(requests::create_namespace(&parking.namespace, &self.intent.token)).await?;
        }
        self.ask(requests::rename(Kind::Table, holding, &parking)).await
    }

    /// For a statement whose outcome is unknown. Nobody will look for its receipt again, but a table may have its files.
    async fn remove_traces(&self, holding: Option<&Place>) -> Result<()> {
        let home = self.catalog.home_of(self.intent)?;
        if makes_private_names(self.intent) {
            for place in private_places(self.catalog, self.intent, &home).await? {
                // This waits for a clone that may still be giving the table its name.
                self.is_created().await?;
                self.remove_copy(&place, &home, true).await?;
            }
            return self.unmark(&home.namespace).await;
        }
        let Operation::Write(write) = &self.intent.operation else { return Ok(()) };
        self.find_and_remove_tag(&write.uuid, holding.unwrap_or(&home)).await
    }

    /// Trino's `SHOW CREATE SCHEMA` fails at a property that it does not know.
    async fn unmark(&self, namespace: &str) -> Result<()> {
        let (properties, token) = (self.catalog.properties_of(namespace).await?, &self.intent.token);
        match properties.is_some_and(|all| all.get(format!("{MARK}{token}")).is_some()) {
            true => self.ask(requests::unmark_namespace(namespace, token)).await,
            false => Ok(()),
        }
    }

    async fn strays(&self, home: &Place, has_strays: bool) -> Result<Vec<Place>> {
        if !has_strays || !self.settled.is_certain {
            return Ok(Vec::new());
        }
        private_places(self.catalog, self.intent, home).await
    }

    async fn empty(&self, dropped: &Identity, place: &Place, home: &Place) -> Result<()> {
        match self.catalog.load_at(dropped.kind, place).await? {
            Some(found)
                if self.settled.verdict == Verdict::Applied && found.uuid.eq_ignore_ascii_case(&dropped.uuid) =>
            {
                // A catalog vends no credentials for a table that it has forgotten, so this one waits for its files' time.
                // Under a private name in its own schema, it would keep that from being dropped.
                let is_vended = self.catalog.vending.is_some() && dropped.kind == Kind::Table;
                if is_vended && self.files_wait(&found) && place.namespace != home.namespace {
                    return Ok(());
                }
                let is_gone = self.dispose(dropped.kind, place, &found).await?;
                if !is_gone {
                    tracing::warn!(target = %self.intent, "a dropped table stays hidden, as another may have its files");
                    return Ok(());
                }
            }
            Some(_) => {
                let is_taken = self.catalog.kind_at(home).await?.is_some();
                let to = if is_taken { home.fallback(&self.intent.token) } else { home.clone() };
                tracing::warn!(target = %self.intent, to.name, "a relation that a drop had moved is put back");
                self.ask(requests::rename(dropped.kind, place, &to)).await?;
            }
            None => {}
        }
        if place.namespace != home.namespace && self.catalog.properties_of(&place.namespace).await?.is_some() {
            self.ask(requests::drop_namespace(&place.namespace)).await?;
        }
        Ok(())
    }

    /// Takes a dropped relation out of the catalog, and deletes those of its files that the gate lets go. Returns false if
    /// it must stay, because a catalog of folders would delete files that are needed with it.
    async fn dispose(&self, kind: Kind, place: &Place, found: &Found) -> Result<bool> {
        let disposal = match (kind, self.patience) {
            (Kind::View, _)
                if found.is_a_folder() && self.catalog.public_table_at(&found.location).await?.is_some() =>
            {
                None
            }
            (Kind::View, _) => Some(Disposal::default()),
            (Kind::Table, Patience::Until(deadline)) => {
                let others = self.gate.neighbours.check_none_is_down(&self.intent.catalog).await;
                others.map_err(|error| QueryError { code: ErrorCode::CatalogUnavailable, ..error })?;
                let too_slow = |_| self.catalog.client.unavailable("it takes long to check whether files are shared");
                timeout_at(deadline, self.disposal(place, found)).await.map_err(too_slow)??
            }
            (Kind::Table, Patience::UntilNextSweep) => self.disposal(place, found).await?,
            (Kind::Table, Patience::Exhausted) => self.disposal(place, found).await.unwrap_or_else(|error| {
                tracing::warn!(%error, found.location, "the files of a dropped table stay for good");
                (!found.is_a_folder()).then(Disposal::default)
            }),
        };
        let Some(Disposal { mut purge, named, unnamed }) = disposal else { return Ok(false) };
        // No file may go before the catalog has dropped the table, since it may refuse. After that only this list leads to them.
        let pending = self.pending_deletion(&found.location).filter(|_| !named.is_empty() || !unnamed.is_empty());
        let mut waits = pending.is_some() && self.files_wait(found) && self.can_delete(found).await?;
        let garbage = if purge.is_some() && !waits { unnamed } else { named.and(unnamed) };
        let pending = pending.filter(|_| !garbage.is_empty());
        if let Some(pending) = &pending {
            waits &= pending.record(&found.parse()?, &garbage.paths()).await?;
        }
        purge.take_if(|_| waits);
        let dropped = self.ask(requests::drop(kind, place, purge)).await;
        let is_over = match &dropped {
            Ok(()) if waits => false,
            Ok(()) => {
                let deleted = garbage.delete(self.storage).await;
                deleted
                    .inspect_err(|error| tracing::warn!(%error, found.location, "some files of a dropped table stay"))
                    .is_ok()
            }
            Err(error) => error.code == ErrorCode::PermissionDenied,
        };
        if let Some(pending) = pending.filter(|_| is_over) {
            pending.remove().await;
        }
        dropped.map(|()| true)
    }

    /// If the storage refuses us that, only the catalog's purge can remove the table's files.
    async fn can_delete(&self, found: &Found) -> Result<bool> {
        match (Files { storage: self.storage, grant: None }).check_deletable(&found.parse()?).await {
            Err(error) if will_pass(&error) => Err(error),
            probe => Ok(probe.is_ok()),
        }
    }

    /// A catalog of folders deletes a table's files as it forgets the table, and also with the schema in which that was made.
    fn files_wait(&self, found: &Found) -> bool {
        !self.gate.is_due && !found.is_a_folder()
    }

    /// `None` if the catalog vends the credentials, as it has none for a table that it has forgotten.
    fn pending_deletion<'a>(&'a self, location: &'a str) -> Option<PendingDeletion<'a>> {
        self.catalog
            .vending
            .is_none()
            .then(|| PendingDeletion::of(self.intent, Files { storage: self.storage, grant: None }, location))
    }

    async fn disposal(&self, place: &Place, found: &Found) -> Result<Option<Disposal>> {
        let Self { catalog, storage, gate, intent, .. } = *self;
        let decide = async {
            // Credentials for its files now come only with its private name.
            let grant = catalog.grant_at(place, intent).await?;
            let (files, last) = (Files { storage, grant: grant.as_ref() }, Arc::new(found.parse()?));
            let subject = Subject::Dropped { location: found.location.clone(), last: Some(Arc::clone(&last)) };
            let survey = gate.survey(intent, files, async { Ok(subject) }).await?;
            match found.is_a_folder() && !survey.is_abandoned() {
                true => Ok(None),
                false => {
                    let outdated = Outdated::of_dropped(files, &last).await?;
                    survey.disposal(found.metadata_file(), outdated).await.map(Some)
                }
            }
        };
        // Only the catalog's denial of the drop itself may take the statement back.
        Box::pin(decide).await.map_err(|error: QueryError| QueryError { code: ErrorCode::CatalogUnavailable, ..error })
    }

    /// Whether the relation was created, by this cluster or a clone. Fails while a clone may still be creating a table.
    async fn is_created(&self) -> Result<bool> {
        let Self { catalog, storage, intent, settled, ended_by, .. } = *self;
        if settled.verdict == Verdict::Applied {
            return Ok(true);
        }
        let Operation::Write(write) = &intent.operation else { return Ok(false) };
        let Base::New(staged) = &write.base else { return Ok(false) };
        match write.close_leases(storage, &write.marker(&[]), staged, intent.snapshot_id(), ended_by).await? {
            Leases::None => Ok(false),
            Leases::Held => Err(catalog.client.unavailable("an earlier owner's lease on a new table has not ended")),
            Leases::Expired => catalog.was_created(intent, write, storage, true).await,
        }
    }

    /// A copy of a table that was created has the same files, which a catalog of folders would delete with it.
    async fn remove_copy(&self, place: &Place, home: &Place, is_applied: bool) -> Result<()> {
        let kind = kind_of(&self.intent.operation);
        match self.catalog.load_at(kind, place).await? {
            Some(found)
                if found.is_a_folder()
                    && (is_applied || self.catalog.public_table_at(&found.location).await?.is_some()) =>
            {
                tracing::warn!(place.name, "a copy stays hidden, as it cannot be dropped without its original");
                Ok(())
            }
            Some(found)
                if !is_applied
                    && !self.is_at(home, &found).await?
                    && self.ask(requests::drop(kind, place, Some(Purge::of_unpublished_table()))).await.is_ok() =>
            {
                Ok(())
            }
            Some(_) => self.ask(requests::drop(kind, place, None)).await,
            None => Ok(()),
        }
    }

    /// Whether another history of the ledger has created the same table.
    async fn is_at(&self, home: &Place, copy: &Found) -> Result<bool> {
        match self.catalog.load_if_meant(Kind::Table, home, &copy.uuid).await {
            Err(error) if error.code == ErrorCode::PermissionDenied => Ok(false),
            found => Ok(found?.is_some()),
        }
    }

    async fn remove_tag(&self, uuid: &str, place: &Place) -> Result<()> {
        let tag = private_mark(&self.intent.token);
        if let Ok(body) = self.catalog.client.demand(&requests::remove_tag(place, uuid, &tag)).await
            && Found::in_answer(&body).is_some_and(|found| !found.has_ref(&tag))
        {
            return Ok(());
        }
        self.find_and_remove_tag(uuid, place).await
    }

    async fn find_and_remove_tag(&self, uuid: &str, place: &Place) -> Result<()> {
        let tag = private_mark(&self.intent.token);
        let found = match self.catalog.load_if_meant(Kind::Table, place, uuid).await? {
            Some(found) => Some((place.clone(), found)),
            None => self.catalog.search(Sought { uuid, intent: self.intent, is_last_try: false }, place).await?,
        };
        match found {
            Some((place, found)) if found.has_ref(&tag) => self.ask(requests::remove_tag(&place, uuid, &tag)).await,
            _ => Ok(()),
        }
    }

    async fn ask(&self, request: Request) -> Result<()> {
        self.catalog.client.demand(&request).await.map(drop)
    }
}
