//! Dropping a table or a view. A request to drop names no identity, so it is only ever sent for a private name.
//!
//! The relation is first renamed into a fresh private namespace, its *holding*. If what arrives there is the one that
//! the statement means, it is dropped for good, and that is the receipt. If it is another, it is put back. Removing the
//! namespace shuts out a rename that is still on its way.

use holdfast_protocol::ErrorCode;
use holdfast_tables::error::Result;
use serde_json::json;

use super::super::client::Request;
use super::super::place::{Place, fresh, private_mark, private_name};
use super::Committer;
use super::tidy::{HELD, private_places, return_address};
use crate::write::{Identity, Kind, Operation, Verdict};

impl Committer<'_> {
    pub(super) async fn drop(&mut self, relation: &Identity, home: &Place) -> Result<Verdict> {
        let (catalog, intent, kind) = (self.catalog, self.intent, relation.kind);
        let (mut holding, mut given_up) = (self.note.holding.clone(), None);
        // Of the rename, whichever holding it named.
        let mut refusals = 0;
        loop {
            if let Some(place) = holding.clone() {
                match catalog.load_at(kind, &place).await? {
                    Some(found) if found.uuid.eq_ignore_ascii_case(&relation.uuid) => {
                        // In a catalog of folders, a rename that meets another engine's commit leaves its source there.
                        if !found.is_a_folder() || catalog.load_if_meant(kind, home, &relation.uuid).await?.is_none() {
                            return Ok(Verdict::Applied);
                        }
                        holding = None;
                        self.step_on();
                        continue;
                    }
                    Some(_) => {
                        self.put_back(kind, &place, home).await?;
                    }
                    None => {
                        self.refusals = refusals;
                        given_up = given_up.or(self.refusal().await?);
                        refusals = self.refusals;
                    }
                }
                if self.in_doubt {
                    if !self.close(kind, &place, home).await? {
                        continue;
                    }
                    holding = None;
                }
            }
            if catalog.load_if_meant(kind, home, &relation.uuid).await?.is_none() {
                // A holding that could not be closed may have got it since.
                for place in if self.has_asked() { private_places(catalog, intent, home).await? } else { Vec::new() } {
                    if catalog.load_if_meant(kind, &place, &relation.uuid).await?.is_some() {
                        return self.hold(place).await.map(|()| Verdict::Applied);
                    }
                }
                return Ok(intent.forestalled(intent.missing(kind)));
            }
            if let Some(error) = given_up {
                return Ok(Verdict::Refused(error));
            }
            let place = match holding.clone() {
                Some(place) => place,
                None => self.open(home).await?,
            };
            self.send(home.rename(kind, holding.insert(place))).await?;
        }
    }

    /// Only one request has asked for the namespace, and it has arrived, so no late one can bring that back. Who may
    /// create no namespace makes do with a private name in the relation's own.
    async fn open(&mut self, home: &Place) -> Result<Place> {
        let place = loop {
            let namespace = fresh(&private_mark(&self.intent.token));
            self.send(Request::post(&["namespaces"], json!({"namespace": [namespace], "properties": {}}))).await?;
            match self.catalog.properties_of(&namespace).await {
                Ok(Some(_)) => break Place { namespace, name: HELD.to_owned() },
                Err(error) if error.code != ErrorCode::PermissionDenied => return Err(error),
                _ if self.refusal().await?.is_some() => {
                    break home.named(fresh(&private_name(&home.name, &self.intent.token)));
                }
                _ => {}
            }
        };
        self.step_on();
        self.hold(place.clone()).await?;
        // No request has named it as its destination yet.
        self.in_doubt = false;
        Ok(place)
    }

    /// False if something has arrived there first. If it cannot be closed, the collector puts back what arrives later.
    async fn close(&mut self, kind: Kind, holding: &Place, home: &Place) -> Result<bool> {
        self.step_on();
        while holding.namespace != home.namespace && self.catalog.properties_of(&holding.namespace).await?.is_some() {
            if self.catalog.load_at(kind, holding).await?.is_some() {
                self.step_on();
                return Ok(false);
            }
            // SeaweedFS leaves a table where it has half renamed a view. That keeps the namespace, and shuts the rename out.
            let is_blocked = kind == Kind::View && self.catalog.load_at(Kind::Table, holding).await?.is_some();
            if is_blocked || self.barrier().is_some() {
                break;
            }
            self.insist().await?;
            self.send(Request::delete(&["namespaces", &holding.namespace])).await?;
        }
        self.step_on();
        Ok(true)
    }

    async fn put_back(&mut self, kind: Kind, holding: &Place, home: &Place) -> Result<()> {
        // The statement may not end before it is back.
        self.in_doubt = true;
        self.step_on();
        while self.catalog.load_at(kind, holding).await?.is_some() {
            self.insist().await?;
            let to = return_address(self.catalog, self.intent, home).await?;
            self.send(holding.rename(kind, &to)).await?;
        }
        self.step_on();
        Ok(())
    }

    /// For when the catalog lets us rename a relation, but not drop it. No other request to drop it may be on its way.
    pub(super) async fn may_take_drop_back(&self) -> bool {
        let (Operation::Drop(relation), Some(holding)) = (&self.intent.operation, &self.note.holding) else {
            return false;
        };
        self.requests > 0
            && matches!(self.catalog.load_if_meant(relation.kind, holding, &relation.uuid).await, Ok(Some(_)))
    }
}
