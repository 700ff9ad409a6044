//! Dropping a table or a view. A request to drop names no UUID, so it is only ever sent for a private name.
//!
//! The relation is first renamed into a fresh private namespace, its *holding*. If what arrives there is the one that
//! the statement means, that is the receipt, and it is purged once the verdict is logged. If it is another, it is put
//! back. Dropping the namespace stops a rename that is still on its way.

use holdfast_protocol::ErrorCode;

use crate::committer::Committer;
use crate::{Call, Change, Kind, Place, Problem, Request, Result, Sabotage, Verdict, private_mark, private_name};

impl Committer<'_> {
    pub(crate) async fn drop(&mut self, kind: Kind, uuid: &str) -> Result<Verdict> {
        let (home, mut holding, mut given_up) = (self.statement.home.clone(), self.note.holding.clone(), None);
        // The refusals of the rename, whichever holding it named.
        let mut refusals = 0;
        loop {
            if let Some(place) = holding.clone() {
                match self.load(kind, &place).await? {
                    Some(held) if held.uuid.eq_ignore_ascii_case(uuid) => {
                        // In a catalog of folders, a rename that meets another engine's commit leaves its source there.
                        if !held.is_folder || self.load_if_meant(kind, &home, uuid).await?.is_none() {
                            return Ok(Verdict::Applied);
                        }
                        holding = None;
                        self.next_step();
                        continue;
                    }
                    Some(_) => self.put_back(kind, &place).await?,
                    None => {
                        self.refusals = refusals;
                        given_up = given_up.or(self.refusal().await?);
                        refusals = self.refusals;
                    }
                }
                // Also after a refusal, as a gateway may replay the request.
                if !self.skips(Sabotage::Fence) {
                    if !self.close_holding(kind, &place).await? {
                        continue;
                    }
                    holding = None;
                }
            }
            if self.load_if_meant(kind, &home, uuid).await?.is_none() {
                return self.without_relation(kind, uuid).await;
            }
            if let Some(error) = given_up {
                return Ok(Verdict::Refused(error));
            }
            if let Some(error) = self.threat().await? {
                return Ok(Verdict::Refused(error));
            }
            let to = match holding.clone() {
                Some(place) => place,
                None => holding.insert(self.open_holding().await?).clone(),
            };
            self.send(Request::Rename { kind, from: home.clone(), to }).await?;
        }
    }

    /// The verdict for a relation that has lost its name. A holding that could not be closed may have got it.
    async fn without_relation(&mut self, kind: Kind, uuid: &str) -> Result<Verdict> {
        if self.has_asked() {
            for place in self.port.places(Call::ListPrivate).await? {
                if self.load_if_meant(kind, &place, uuid).await?.is_some() {
                    self.note.holding = Some(place);
                    return Ok(Verdict::Applied);
                }
            }
        }
        // A try that the log has forgotten would have purged it, so only finding it elsewhere proves that none did.
        if self.may_be_restored()
            && !self.statement.is_lenient
            && (kind == Kind::View || self.search(uuid, &self.statement.home).await?.is_none())
        {
            return Ok(self.lost_track().verdict);
        }
        Ok(self.overtaken(Problem::Missing(kind)))
    }

    /// Makes and logs a holding. Only one request has asked for its namespace, and that has arrived, so no late one
    /// can bring it back. Without the right to create a namespace, it is a private name beside the relation.
    async fn open_holding(&mut self) -> Result<Place> {
        let (home, token) = (self.statement.home.clone(), self.statement.token.clone());
        let place = loop {
            let namespace = self.fresh_name(&private_mark(&token));
            self.send(Request::CreateNamespace(namespace.clone())).await?;
            match self.namespace(&namespace).await {
                Ok(Some(_)) => break Place::held_in(namespace),
                Err(error) if error.code != ErrorCode::PermissionDenied => return Err(error),
                _ if self.refusal().await?.is_some() => {
                    break home.named(self.fresh_name(&private_name(&home.name, &token)));
                }
                _ => {}
            }
        };
        self.hold(place.clone()).await.map(|()| place)
    }

    /// Drops the holding's namespace. Returns false if something has arrived there first. If it cannot be dropped, the
    /// collector puts back what arrives later.
    async fn close_holding(&mut self, kind: Kind, holding: &Place) -> Result<bool> {
        let namespace = &holding.namespace;
        self.next_step();
        while *namespace != self.statement.home.namespace && self.namespace(namespace).await?.is_some() {
            if self.load(kind, holding).await?.is_some() {
                self.next_step();
                return Ok(false);
            }
            // SeaweedFS leaves a table where it has half renamed a view. That keeps the namespace, and stops the rename.
            let is_blocked = kind == Kind::View && self.load(Kind::Table, holding).await?.is_some();
            if is_blocked || self.gateway_refusal().is_some() {
                break;
            }
            if self.is_fence_refused(self.in_doubt).await? {
                break;
            }
            self.send(Request::DropNamespace(namespace.clone())).await?;
        }
        self.next_step();
        Ok(true)
    }

    /// Returns a relation that took the name while the rename was on its way.
    async fn put_back(&mut self, kind: Kind, holding: &Place) -> Result<()> {
        // No error may end the statement before it is back.
        self.in_doubt = true;
        self.next_step();
        while self.load(kind, holding).await?.is_some() {
            self.insist().await?;
            let home = &self.statement.home;
            let is_taken = self.kind_at(home).await?.is_some();
            let to = if is_taken { home.fallback(&self.statement.token) } else { home.clone() };
            self.send(Request::Rename { kind, from: holding.clone(), to }).await?;
        }
        self.next_step();
        Ok(())
    }

    /// Whether a drop can still fail because the catalog lets the relation be renamed but not purged. It must be in
    /// its holding, and this try must have put it there, so that no other request to purge it is on its way.
    pub(crate) async fn may_take_drop_back(&self) -> bool {
        let (Change::Drop { kind, uuid }, Some(holding)) = (&self.statement.change, &self.note.holding) else {
            return false;
        };
        self.requests > 0 && matches!(self.load_if_meant(*kind, holding, uuid).await, Ok(Some(_)))
    }
}
