//! Renaming a table or a view. The request names no UUID, so it is [logged first](crate::unconditional).
//!
//! A rename leaves no receipt, and without keys two statements that ask for the same one cannot tell whose request made it.
//! So each first *signs* the relation: it sets a property to digests of both names and its token. A later signature then also
//! shows under which name the next rename found the relation.

use serde_json::json;
use xxhash_rust::xxh3::xxh3_64;

use crate::committer::Committer;
use crate::{Call, Delivery, Kind, Place, Problem, Relation, Request, Result, Settled, Verdict, private_name};

impl Committer<'_> {
    pub(crate) async fn rename(&mut self, kind: Kind, uuid: &str, to: &Place) -> Result<Settled> {
        let home = self.statement.home.clone();
        self.take_doubt_from_log();
        let mut must_sign = self.note.delivery == Delivery::NotSent;
        let request = Request::Rename { kind, from: home.clone(), to: to.clone() };
        loop {
            if self.may_repeat() && !self.would_move_another(kind, uuid, to).await? {
                self.repeat(request.clone()).await?;
            }
            let Some(found) = self.load_if_meant(kind, &home, uuid).await? else { break };
            if self.has_been_at(&found, to) {
                return Ok(Verdict::Applied.into());
            }
            let next = if let Some(other) = self.kind_at(to).await? {
                // The request may have arrived between the two looks.
                if self.load_if_meant(kind, &home, uuid).await?.is_none() {
                    break;
                }
                if let Some(why) = self.stopped_half_way(kind, &found, to).await? {
                    return Ok(self.unknown(why));
                }
                Err(self.refused(Problem::NameTaken(other)))
            } else if self.namespace(&to.namespace).await?.is_none() {
                Err(self.refused(Problem::SchemaMissing))
            } else if std::mem::take(&mut must_sign) {
                self.sign(kind, uuid, to).await?;
                continue;
            } else {
                Ok(request.clone())
            };
            if let Some(settled) = self.send_once(next).await? {
                return Ok(settled);
            }
        }
        match self.may_have_sent() {
            true => self.trace_rename(kind, uuid, to).await,
            false => Ok(self.overtaken(Problem::Missing(kind)).into()),
        }
    }

    /// Whether the request would succeed now, and for a relation that the statement does not mean.
    async fn would_move_another(&self, kind: Kind, uuid: &str, to: &Place) -> Result<bool> {
        let source = self.load(kind, &self.statement.home).await?;
        Ok(source.is_some_and(|it| !it.uuid.eq_ignore_ascii_case(uuid)) && self.kind_at(to).await?.is_none())
    }

    /// Signs the relation, unless the catalog refuses that: a rename needs other rights, and may still succeed.
    async fn sign(&mut self, kind: Kind, uuid: &str, to: &Place) -> Result<()> {
        let (place, signature) = (self.statement.home.clone(), self.signature(to));
        self.send_until_answered(Request::Sign { kind, place, uuid: uuid.to_owned(), signature }).await?;
        self.note.is_signed = self.was_accepted();
        // A late signature renames nothing.
        self.in_doubt = false;
        self.next_step();
        Ok(())
    }

    /// The verdict for a relation that has lost its old name after the request may have been sent.
    async fn trace_rename(&mut self, kind: Kind, uuid: &str, to: &Place) -> Result<Settled> {
        let (missing, may_be_made) = (self.overtaken(Problem::Missing(kind)), self.in_doubt || self.was_accepted());
        let there = self.load(kind, to).await?;
        if let Some(found) = there.as_ref().filter(|it| it.uuid.eq_ignore_ascii_case(uuid)) {
            if self.is_key_refused() {
                return Ok(self.made_by_another(Problem::Missing(kind)));
            }
            if self.note.key.is_some() && self.was_accepted() {
                return Ok(Verdict::Applied.into());
            }
            // Of two statements that ask for the same rename, the one that signed last takes it for its own.
            let is_ours = found.signature == Some(self.signature(to));
            let has_rival = !is_ours && was_signed_at(found, &self.statement.home) && was_signed_for(found, to);
            return Ok(match (has_rival, may_be_made || self.may_be_restored()) {
                (true, true) => self.unknown("another statement has asked for the same rename at the same time"),
                (true, false) => missing.into(),
                (false, _) if may_be_made || is_ours || self.has_been_at(found, to) => Verdict::Applied.into(),
                (false, _) => self.unknown("it has the new name, but the catalog does not say by whose request"),
            });
        }
        // It may have had the new name before somebody moved or dropped it.
        if self.is_repeat_refused() {
            return Ok(self.made_by_another(Problem::Missing(kind)));
        }
        if !may_be_made && !self.may_be_restored() && !self.note.may_be_repeated {
            return Ok(missing.into());
        }
        // Even a success does not say which relation was moved.
        let meant = if kind == Kind::Table { self.search(uuid, to).await? } else { None };
        if meant.as_ref().is_some_and(|it| self.has_been_at(it, to)) {
            return Ok(Verdict::Applied.into());
        }
        let home = self.statement.home.clone();
        // Another rename has taken the table straight from its old name.
        let was_overtaken =
            meant.is_some_and(|it| was_signed_at(&it, &home) && was_signed_for(&it, &it.place) && it.place != *to);
        if was_overtaken && !may_be_made && !self.may_be_restored() {
            return Ok(missing.into());
        }
        let Some(stranger) = there.filter(|it| self.was_accepted() && !was_put_at(it, to)) else {
            return Ok(self.lost_track());
        };
        // The request has then moved the next of that name. Only the try that heard the first answer undoes this, so
        // that request is sent once too.
        if was_overtaken && !self.has_repeated {
            self.send(Request::Rename { kind, from: to.clone(), to: home.clone() }).await?;
            if self.load_if_meant(kind, &home, &stranger.uuid).await?.is_some() {
                return Ok(missing.into());
            }
        }
        Ok(self.unknown(&format!("another {kind} has the new name, and the request may have moved that one")))
    }

    /// Says in what way the request has left the relation under both names, if it has.
    async fn stopped_half_way(&self, kind: Kind, found: &Relation, to: &Place) -> Result<Option<&'static str>> {
        if !self.may_have_sent() {
            return Ok(None);
        }
        if self.load_if_meant(kind, to, &found.uuid).await?.is_some() {
            return Ok(Some("the catalog has it under its old name and its new one"));
        }
        let is_a_table =
            kind == Kind::View && found.is_folder && self.port.flag(Call::FindTableAt(found.location.clone())).await?;
        Ok(is_a_table.then_some(
            "the catalog has it under its old name, and under its new one as a table that should be dropped",
        ))
    }

    /// Whether a later rename has found the relation where this one was to put it.
    fn has_been_at(&self, found: &Relation, to: &Place) -> bool {
        self.note.is_signed && self.may_have_sent() && was_signed_at(found, to)
    }

    fn signature(&self, to: &Place) -> String {
        format!("{} {} {}", digest(&self.statement.home), digest(to), self.statement.token)
    }
}

fn digest(place: &Place) -> String {
    format!("{:016x}", xxh3_64(json!(place).to_string().as_bytes()))
}

/// Whether the latest rename found the relation at this place.
fn was_signed_at(found: &Relation, place: &Place) -> bool {
    found.signature.as_ref().is_some_and(|it| it.starts_with(&digest(place)))
}

/// Whether the latest rename was to move the relation to this place.
fn was_signed_for(found: &Relation, place: &Place) -> bool {
    found.signature.as_ref().is_some_and(|it| it.split(' ').nth(1) == Some(&digest(place)))
}

/// Whether a statement of Holdfast's gave the relation this name: a rename, or the `CREATE` that named its folder.
fn was_put_at(found: &Relation, place: &Place) -> bool {
    let folder = found.location.trim_end_matches('/').rsplit('/').next().unwrap_or_default();
    was_signed_for(found, place) || (found.signature.is_none() && folder.starts_with(&private_name(&place.name, "")))
}
