//! The statements whose requests no condition can shut out: renaming, replacing a view, creating and dropping a schema.
//!
//! The relation's identity and the ledger are both checked just before the request is sent, which is as much as a client
//! can do. None of them destroys a row, however late it arrives, unless the server needs a [`guard`](super::guard).

use holdfast_protocol::{ErrorCode, QueryError};
use holdfast_tables::error::Result;
use serde_json::{Value, json};
use xxhash_rust::xxh3::xxh3_64;

use super::super::Namespace;
use super::super::client::{Answer, Request};
use super::super::place::{Found, Place, Search, levels_of, private_name};
use super::guard::is_guard;
use super::tidy::notice_of;
use super::{Committer, LAST_ADDED, TOKEN};
use crate::view::{COMMENT, OWNER, ViewMetadata};
use crate::write::{Identity, Kind, Settled, Verdict};

const RENAMED_BY: &str = "holdfast.renamed-by";
const RIVAL: &str = "holdfast.rival";

#[derive(Clone, Copy, PartialEq, Eq)]
enum Signing {
    Due,
    Done,
    /// A rename needs other rights than a commit, and so goes ahead.
    Refused,
}

impl Committer<'_> {
    /// Sends the request, unless the catalog has made clear that it will not have it.
    async fn ask(&mut self, request: Request) -> Result<Option<Settled>> {
        let is_barred = self.barrier().is_some();
        match self.refusal().await? {
            None => self.send(request).await.map(|()| None),
            Some(error) if !self.in_doubt => Ok(Some(Verdict::Refused(error).into())),
            Some(error) if self.commit.is_overdue || is_barred => Ok(Some(self.intent.unknown(&error.message))),
            Some(error) => Err(self.catalog.client.unavailable(error.message)),
        }
    }

    pub(super) async fn create_schema(&mut self, namespace: &str) -> Result<Settled> {
        let intent = self.intent;
        loop {
            if let Some(Answer::Accepted(body)) = &self.answer
                && serde_json::from_slice(body).is_ok_and(|it: Value| it["properties"][TOKEN] == *intent.token)
            {
                return Ok(Verdict::Applied.into());
            }
            match self.catalog.properties_of(namespace).await? {
                Some(found) if found[TOKEN] == *intent.token || self.was_accepted() => {
                    return Ok(Verdict::Applied.into());
                }
                // A server that keeps no properties gives none.
                Some(Value::Null) if self.in_doubt && !intent.is_lenient => {
                    return Ok(self.intent.unknown("the schema is there, and the catalog does not say whose it is"));
                }
                Some(_) => return Ok(intent.forestalled(intent.schema_exists()).into()),
                None => {}
            }
            let request = json!({"namespace": levels_of(namespace), "properties": {TOKEN: intent.token}});
            if let Some(settled) = self.ask(Request::post(&["namespaces"], request)).await? {
                return Ok(settled);
            }
        }
    }

    /// "Not found" answers a request that came second, whether the first was a rival's or a copy of itself. So each
    /// statement gives notice before it asks, and takes the drop for its own only if nobody else has.
    pub(super) async fn drop_schema(&mut self, namespace: &str) -> Result<Settled> {
        let (intent, notice, mut has_given_notice) = (self.intent, notice_of(namespace), false);
        // The guard that the latest request was to remove.
        let mut removed: Option<String> = None;
        loop {
            let Some(properties) = self.catalog.properties_of(namespace).await? else {
                let missing = intent.forestalled(intent.missing_schema(&intent.schema));
                let is_ours =
                    self.in_doubt || self.was_accepted() || (self.has_asked() && self.is_alone(&notice).await?);
                return Ok(if is_ours { Verdict::Applied } else { missing }.into());
            };
            let views = self.catalog.views_in(namespace).await?;
            if let Some(error) = self.what_is_left_in(namespace, &properties, &views).await? {
                return Ok(Verdict::Refused(error).into());
            }
            if !has_given_notice {
                self.give_notice(&notice).await?;
                has_given_notice = true;
                continue;
            }
            if removed.take().is_some_and(|guard| !views.contains(&guard)) {
                self.step_on();
            }
            removed = views.into_iter().next();
            let request = match &removed {
                Some(guard) => Request::delete(&["namespaces", namespace, "views", guard]),
                None => Request::delete(&["namespaces", namespace]),
            };
            if let Some(settled) = self.ask(request).await? {
                return Ok(settled);
            }
        }
    }

    /// As far as it is allowed. The first statement makes the namespace, and any other marks it.
    async fn give_notice(&self, notice: &str) -> Result<()> {
        let (client, token) = (&self.catalog.client, &self.intent.token);
        let first = json!({"namespace": [notice], "properties": {TOKEN: token}});
        let _ = client.change(&Request::post(&["namespaces"], first)).await;
        if !self.is_alone(notice).await? {
            let marking = json!({"updates": {RIVAL: token}, "removals": []});
            let _ = client.change(&Request::post(&["namespaces", notice, "properties"], marking)).await;
        }
        Ok(())
    }

    pub(super) async fn is_alone(&self, notice: &str) -> Result<bool> {
        match self.catalog.properties_of(notice).await {
            Err(error) if error.code == ErrorCode::PermissionDenied => Ok(false),
            found => Ok(found?.is_some_and(|it| it[TOKEN] == *self.intent.token && it[RIVAL].is_null())),
        }
    }

    async fn what_is_left_in(
        &self,
        namespace: &str,
        properties: &Value,
        views: &[String],
    ) -> Result<Option<QueryError>> {
        let (catalog, intent, levels) = (self.catalog, self.intent, levels_of(namespace));
        if !catalog.places_in(Kind::Table, namespace).await?.is_empty()
            || !views.iter().all(|view| is_guard(view, namespace))
        {
            return Ok(Some(intent.schema_not_empty()));
        }
        let not_empty =
            |what| QueryError::new(ErrorCode::SchemaNotEmpty, format!("schema '{intent}' still has {what}"));
        let children: Vec<Namespace> = catalog.list(&["namespaces"], Some(namespace)).await?;
        if let Some(child) = children.iter().find(|it| it.len() > levels.len() && it[..levels.len()] == levels[..]) {
            return Ok(Some(not_empty(format!("the schema {}", child.join(".")))));
        }
        // SeaweedFS keeps any location that it is given for a schema, and heeds none.
        let bucket = catalog.client.seaweed_bucket().await?.filter(|bucket| !bucket.is_empty());
        let own = bucket.map(|bucket| format!("s3://{bucket}/{}", levels.join(".")));
        let Some(folder) = own.as_deref().or(properties["location"].as_str()) else { return Ok(None) };
        // One that was renamed out of the schema.
        let lodger = catalog.table_within(folder, |_| true).await?;
        Ok(lodger.map(|it| not_empty(format!("the files of {}.{}", levels_of(&it.namespace).join("."), it.name))))
    }

    /// Two statements that ask for the same rename cannot tell whose request made it. So each first signs the relation
    /// under its old name, and the one that signed last has made it.
    pub(super) async fn rename(
        &mut self,
        relation: &Identity,
        home: &Place,
        schema: &str,
        name: &str,
    ) -> Result<Settled> {
        let (catalog, intent, Identity { kind, uuid, .. }) = (self.catalog, self.intent, relation);
        let (to, missing) = (catalog.place(schema, name)?, intent.forestalled(intent.missing(*kind)));
        let (change, mut signing) = (format!("{} {}", digest(home), digest(&to)), Signing::Due);
        let signature = format!("{change} {}", intent.token);
        while let Some(found) = catalog.load_if_meant(*kind, home, uuid).await? {
            if self.has_moved_on(&found, &to) {
                return Ok(Verdict::Applied.into());
            }
            if let Some(other) = catalog.kind_at(&to).await? {
                // A request may have arrived between the two looks.
                if catalog.load_if_meant(*kind, home, uuid).await?.is_none() {
                    break;
                }
                if let Some(how) = self.stopped_half_way(*kind, &found, &to).await? {
                    return Ok(
                        intent.unknown(&format!("the catalog has it under its old name and as {schema}.{name}{how}"))
                    );
                }
                return Ok(Verdict::Refused(intent.taken(other, schema, name)).into());
            }
            if catalog.properties_of(&to.namespace).await?.is_none() {
                return Ok(Verdict::Refused(intent.missing_schema(schema)).into());
            }
            if signing == Signing::Due {
                signing = self.sign(relation, home, &signature).await?;
                if signing == Signing::Due {
                    continue;
                }
            }
            if let Some(settled) = self.ask(home.rename(*kind, &to)).await? {
                return Ok(settled);
            }
        }
        let there = if self.has_asked() { catalog.load_at(*kind, &to).await? } else { None };
        Ok(match there {
            Some(found) if found.uuid.eq_ignore_ascii_case(uuid) => {
                let is_ours = match last_signature(&found) {
                    Some(last) if last.starts_with(&change) && signing != Signing::Refused => last == signature,
                    _ => self.in_doubt || signing != Signing::Due,
                };
                if is_ours { Verdict::Applied } else { missing }.into()
            }
            // Either the request has met another relation, or that has taken the new name since.
            Some(other) if self.was_accepted() && !was_put_at(&other, &to) => {
                if matches!(catalog.search(uuid, &to, true).await?, Search::Found(_, it) if self.has_moved_on(&it, &to))
                {
                    return Ok(Verdict::Applied.into());
                }
                if catalog.kind_at(home).await?.is_none() {
                    self.send(to.rename(*kind, home)).await?;
                }
                match catalog.load_if_meant(*kind, home, &other.uuid).await? {
                    Some(_) if was_put_at(&other, home) => missing.into(),
                    Some(_) => self
                        .intent
                        .unknown(&format!("another {kind} had become {schema}.{name}, and now has the old name")),
                    None => {
                        self.intent.unknown(&format!("another {kind} of that name may have become {schema}.{name}"))
                    }
                }
            }
            _ if self.was_accepted() => Verdict::Applied.into(),
            _ if self.in_doubt => match catalog.search(uuid, &to, true).await? {
                Search::Found(_, found) if self.has_moved_on(&found, &to) => Verdict::Applied.into(),
                _ => self.intent.unknown("an answer was lost, and it has been dropped or renamed since"),
            },
            _ => missing.into(),
        })
    }

    /// Whether our request has left the relation under both names, and what else there is to say of that.
    async fn stopped_half_way(&self, kind: Kind, found: &Found, to: &Place) -> Result<Option<&'static str>> {
        if !self.has_asked() {
            return Ok(None);
        }
        if self.catalog.load_if_meant(kind, to, &found.uuid).await?.is_some() {
            return Ok(Some(""));
        }
        let is_a_table = kind == Kind::View && found.is_a_folder() && self.catalog.twin_of(found).await?.is_some();
        Ok(is_a_table.then_some(", a table that should be dropped"))
    }

    /// Whether a later rename has found the relation where this one was to put it.
    fn has_moved_on(&self, found: &Found, to: &Place) -> bool {
        self.note.is_signed && last_signature(found).is_some_and(|it| it.starts_with(&digest(to)))
    }

    async fn sign(&mut self, Identity { kind, uuid, .. }: &Identity, home: &Place, signature: &str) -> Result<Signing> {
        if self.refusal().await?.is_some() {
            self.step_on();
            return Ok(Signing::Refused);
        }
        let requirements = json!([{"type": format!("assert-{kind}-uuid"), "uuid": uuid}]);
        let updates = json!([{"action": "set-properties", "updates": {RENAMED_BY: signature}}]);
        self.send(Request::post(&home.route(*kind), json!({"requirements": requirements, "updates": updates}))).await?;
        let Some(Answer::Accepted(body)) = &self.answer else { return Ok(Signing::Due) };
        if Found::in_answer(body).is_none() {
            self.in_doubt = true;
            return Err(self.catalog.client.unavailable("its answer to a commit is malformed"));
        }
        self.step_on();
        self.note.is_signed = true;
        self.record().await.map(|()| Signing::Done)
    }

    pub(super) async fn replace_view(&mut self, view: &ViewMetadata, home: &Place) -> Result<Settled> {
        let intent = self.intent;
        let is_made = |found: &Found| found.parse().is_ok_and(|it: ViewMetadata| it.has_version_by(&intent.token));
        loop {
            if matches!(&self.answer, Some(Answer::Accepted(body)) if Found::in_answer(body).is_some_and(|it| is_made(&it)))
            {
                return Ok(Verdict::Applied.into());
            }
            let found = match self.catalog.load_if_meant(Kind::View, home, &view.view_uuid).await? {
                Some(found) if is_made(&found) => return Ok(Verdict::Applied.into()),
                Some(found) => found.parse()?,
                None if self.in_doubt || self.was_accepted() => {
                    return Ok(self.intent.unknown("an answer was lost, and it has been dropped or renamed since"));
                }
                None => return Ok(Verdict::Refused(intent.conflict("was dropped or renamed")).into()),
            };
            if let Some(settled) = self.ask(Request::post(&home.route(Kind::View), replacement(view, &found))).await? {
                return Ok(settled);
            }
        }
    }
}

fn digest(place: &Place) -> String {
    format!("{:016x}", xxh3_64(json!(place).to_string().as_bytes()))
}

/// Whether the relation's last signature, or else the name of its folder, says that it was given this place.
fn was_put_at(found: &Found, place: &Place) -> bool {
    if let Some(signature) = last_signature(found) {
        return signature.split(' ').nth(1) == Some(&digest(place));
    }
    let mut folders = found.location.trim_end_matches('/').rsplit('/');
    let (own, parent) = (folders.next().unwrap_or_default(), folders.next().unwrap_or_default());
    let has_name = own.starts_with(&private_name(&place.name, ""))
        || own.strip_prefix(&place.name).is_some_and(|rest| rest.is_empty() || rest.starts_with('-'));
    has_name && levels_of(&place.namespace).last() == Some(&parent.trim_end_matches(".db"))
}

/// The digests of a rename's two places, and its token.
fn last_signature(found: &Found) -> Option<&str> {
    found.properties.get(RENAMED_BY)?.as_str()
}

fn replacement(view: &ViewMetadata, old: &ViewMetadata) -> Value {
    let (schema, mut version) = (&view.schemas[0], view.versions[0].clone());
    // Apache's server does not count a schema that it has already as the last one added.
    let known = old.schemas.iter().find(|known| known.as_struct() == schema.as_struct());
    version.schema_id = known.map_or(LAST_ADDED, |known| known.schema_id());
    let removals = Vec::from_iter([OWNER, COMMENT].into_iter().filter(|it| !view.properties.contains_key(*it)));
    let updates = json!([
        {"action": "add-schema", "schema": schema, "last-column-id": schema.highest_field_id()},
        {"action": "add-view-version", "view-version": version},
        {"action": "set-current-view-version", "view-version-id": LAST_ADDED},
        {"action": "remove-properties", "removals": removals},
        {"action": "set-properties", "updates": view.properties},
    ]);
    json!({"requirements": [{"type": "assert-view-uuid", "uuid": view.view_uuid}], "updates": updates})
}
