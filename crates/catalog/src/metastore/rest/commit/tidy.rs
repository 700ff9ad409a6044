//! Removes what a statement has left in the catalog, once the ledger has its verdict.
//!
//! Each request here names a private name or a private tag, so it may be sent by anybody, and arrive at any time.

use holdfast_protocol::{ErrorCode, QueryError};
use holdfast_tables::error::Result;
use serde_json::{Value, json};
use xxhash_rust::xxh3::xxh3_128;

use super::super::RestCatalog;
use super::super::client::{Answer, Request};
use super::super::place::{Found, Place, Search, private_mark};
use super::{Note, TOKEN, kind_of};
use crate::write::{Base, Identity, Intent, Kind, Operation, Settled, Verdict};

/// The one name in a private namespace.
pub(super) const HELD: &str = "held";
const TRIES: usize = 3;

pub(super) struct Tidier<'a> {
    pub catalog: &'a RestCatalog,
    pub intent: &'a Intent,
    pub settled: &'a Settled,
}

pub(super) fn is_needed(intent: &Intent) -> bool {
    matches!(
        intent.operation,
        Operation::Write(_) | Operation::PutView { replaces: false, .. } | Operation::Drop(_) | Operation::DropSchema
    )
}

fn makes_private_names(intent: &Intent) -> bool {
    is_needed(intent) && !matches!(&intent.operation, Operation::Write(write) if !matches!(write.base, Base::New(_)))
}

/// For a statement that has ended. A late request may have made a private name again.
pub async fn sweep(catalog: &RestCatalog, intent: &Intent, is_applied: bool, note: &[u8]) -> Result<()> {
    let Note { holding, settled, is_untidy, .. } = Note::decode(note)?;
    let settled = settled.unwrap_or(if is_applied { Verdict::Applied } else { Verdict::Skipped }.into());
    match is_untidy || makes_private_names(intent) {
        true => Tidier { catalog, intent, settled: &settled }.run(holding.as_ref(), true).await,
        false => Ok(()),
    }
}

/// Where to put a relation that a `DROP` took by mistake: under its name, unless that has been taken again.
pub(super) async fn return_address(catalog: &RestCatalog, intent: &Intent, home: &Place) -> Result<Place> {
    if catalog.kind_at(home).await?.is_none() {
        return Ok(home.clone());
    }
    let name = format!("{}_{}", home.name, &intent.token[..8]);
    tracing::warn!(target = %intent, name, "a relation was moved by mistake, and has lost its name meanwhile");
    Ok(home.named(name))
}

/// The private namespace in which the statements that drop a schema learn of each other.
pub(super) fn notice_of(namespace: &str) -> String {
    private_mark(&format!("{:032x}", xxh3_128(namespace.as_bytes())))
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
        places.extend(own.map(|namespace| Place { namespace, name: HELD.to_owned() }));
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
            }
            Operation::DropSchema => {
                let notice = notice_of(&home.namespace);
                // A server that keeps no properties gives none.
                let is_ours = |it: Value| it[TOKEN].as_str().is_none_or(|token| token == self.intent.token);
                if self.catalog.properties_of(&notice).await?.is_some_and(is_ours) {
                    self.ask(Request::delete(&["namespaces", &notice])).await?;
                }
            }
            Operation::Write(write) if !makes_private_names(self.intent) => {
                if let Some(place) = holding {
                    self.remove_tag(&write.uuid, place).await?;
                }
            }
            _ => {
                for place in self.strays(&home, has_strays).await? {
                    self.remove_copy(&place, &home).await?;
                }
            }
        }
        Ok(())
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
                // A rename that met another engine's change may have left the table a second name.
                if found.is_a_folder()
                    && let Some(twin) = self.catalog.twin_of(&found).await?
                {
                    tracing::warn!(target = %self.intent, twin.name, "a dropped table stays hidden, as another has its files");
                    return Ok(());
                }
                self.ask(place.delete(dropped.kind, true)).await?;
            }
            Some(_) => {
                let to = return_address(self.catalog, self.intent, home).await?;
                self.ask(place.rename(dropped.kind, &to)).await?;
            }
            None => {}
        }
        if place.namespace != home.namespace && self.catalog.properties_of(&place.namespace).await?.is_some() {
            self.ask(Request::delete(&["namespaces", &place.namespace])).await?;
        }
        Ok(())
    }

    /// A copy of a table that was created has the same files, which a catalog of folders would delete with it.
    async fn remove_copy(&self, place: &Place, home: &Place) -> Result<()> {
        let (kind, is_applied) = (kind_of(&self.intent.operation), self.settled.verdict == Verdict::Applied);
        match self.catalog.load_at(kind, place).await? {
            Some(found) if found.is_a_folder() && (is_applied || self.catalog.twin_of(&found).await?.is_some()) => {
                tracing::warn!(place.name, "a copy stays hidden, as it cannot be dropped without its original");
                Ok(())
            }
            Some(found)
                if !is_applied
                    && !self.is_at(home, &found).await?
                    && self.ask(place.delete(kind, true)).await.is_ok() =>
            {
                Ok(())
            }
            Some(_) => self.ask(place.delete(kind, false)).await,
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
        let removal = |place: &Place| {
            let requirements = json!([{"type": "assert-table-uuid", "uuid": uuid}]);
            let updates = json!([{"action": "remove-snapshot-ref", "ref-name": tag}]);
            Request::post(&place.route(Kind::Table), json!({"requirements": requirements, "updates": updates}))
        };
        if let Ok(Answer::Accepted(body)) = self.catalog.client.change(&removal(place)).await
            && Found::in_answer(&body).is_some_and(|found| !found.has_ref(&tag))
        {
            return Ok(());
        }
        let found = match self.catalog.load_if_meant(Kind::Table, place, uuid).await? {
            Some(found) => Search::Found(place.clone(), found),
            None => self.catalog.search(uuid, place, false).await?,
        };
        match found {
            Search::Found(place, found) if found.has_ref(&tag) => self.ask(removal(&place)).await,
            _ => Ok(()),
        }
    }

    async fn ask(&self, request: Request) -> Result<()> {
        match self.catalog.client.change(&request).await? {
            Answer::Accepted(_) => Ok(()),
            Answer::Overtaken => Err(self.catalog.client.unavailable("another writer came first")),
            Answer::Refused(error) | Answer::Barred(error) | Answer::Busy(error) | Answer::Broke(error) => Err(error),
        }
    }
}
