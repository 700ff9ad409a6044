//! A statement that another coordinator has begun, which has another URL under the catalog's name.
//!
//! That may be another way to the same catalog, or another catalog. Several receipts are an absence, which any other
//! catalog shows too. So the statement goes on only where something of it is found.

use holdfast_tables::error::{Result, unsupported};
use serde_json::json;
use xxhash_rust::xxh3::xxh3_64;

use super::super::RestCatalog;
use super::super::place::{Found, Place, Search, Sought};
use super::tidy::{notice_of, private_places};
use super::{Committer, TOKEN, kind_of};
use crate::write::{Base, Intent, Kind, Operation, Relation, Settled, Verdict};

impl RestCatalog {
    /// Of what decides which table a name means. They are hashed, as a URL may have a password.
    pub(in super::super) fn digests(&self) -> String {
        format!("{}{:016x}", self.digest_of_namespace(), xxh3_64(self.client.address().as_bytes()))
    }

    fn digest_of_namespace(&self) -> String {
        format!("rest-{:016x}-", xxh3_64(json!(self.namespace).to_string().as_bytes()))
    }

    pub(super) fn home_of(&self, intent: &Intent) -> Result<Place> {
        if intent.root.as_ref().is_some_and(|root| !root.starts_with(&self.digest_of_namespace())) {
            return Err(unsupported(format!("cannot change '{intent}': {}", another_url(intent))));
        }
        self.place(&intent.schema, &intent.name)
    }
}

pub(super) fn another_url(intent: &Intent) -> String {
    format!("another coordinator has begun it, which has another URL for the catalog {}", intent.catalog)
}

impl Committer<'_> {
    pub(super) fn has_another_url(&self) -> bool {
        self.intent.root.as_ref().is_some_and(|root| *root != self.catalog.digests())
    }

    /// A table may be registered in two catalogs, and to shut a request out of one does not stop it in the other.
    pub(super) fn doubt_refusal(&self, settled: Settled) -> Settled {
        match settled.verdict {
            Verdict::Refused(_) if self.commit.in_doubt && self.has_another_url() => {
                self.intent.unknown(&another_url(self.intent))
            }
            _ => settled,
        }
    }

    /// Whether an earlier try may have been made in another catalog than this one.
    pub(super) async fn may_be_elsewhere(&self, home: &Place) -> Result<bool> {
        let was_begun = self.in_doubt || self.note.holding.is_some();
        Ok(was_begun && (self.has_another_url() || self.note.is_held_elsewhere) && !self.is_here(home).await?)
    }

    /// Whether this catalog has the statement's own relation or mark, or no absence would be taken for a receipt.
    async fn is_here(&self, home: &Place) -> Result<bool> {
        let (catalog, intent, kind) = (self.catalog, self.intent, kind_of(&self.intent.operation));
        let has = async |uuid: &str| -> Result<bool> {
            Ok(catalog.load_if_meant(kind, home, uuid).await?.is_some()
                || (kind == Kind::Table
                    && matches!(catalog.search(uuid, home, self.commit.is_overdue).await?, Search::Found(..))))
        };
        let holding = self.note.holding.as_ref();
        // A copy under an earlier private name says nothing of a holding that was made in another catalog.
        let is_unpublished = async || -> Result<bool> {
            let Some(holding) = holding else { return Ok(true) };
            Ok(private_places(catalog, intent, home).await?.iter().any(|it| it.name.starts_with(&holding.name)))
        };
        Ok(match &intent.operation {
            Operation::Nothing => true,
            Operation::Write(write) if matches!(write.base, Base::New(_)) => {
                is_unpublished().await?
                    || catalog.was_created(write, home, self.storage, self.commit.is_overdue).await?
            }
            Operation::Write(write) => {
                let is_it = &|found: &Found| found.has_receipt_of(intent);
                let sought = Sought { uuid: &write.uuid, is_it, is_last_try: self.commit.is_overdue };
                catalog.load_if_meant(kind, home, &write.uuid).await?.is_some()
                    || matches!(catalog.search_for(sought, home).await?, Search::Found(_, it) if is_it(&it))
            }
            Operation::PutView { view, replaces: true } => has(&view.view_uuid).await?,
            Operation::PutView { .. } => {
                is_unpublished().await?
                    || matches!(catalog.relation_at(home).await?, Some(Relation::View(it)) if it.has_version_by(&intent.token))
            }
            Operation::Drop(relation) => {
                !private_places(catalog, intent, home).await?.is_empty() || has(&relation.uuid).await?
            }
            Operation::Rename { relation, to_schema, to_name } => {
                catalog.load_if_meant(kind, &catalog.place(to_schema, to_name)?, &relation.uuid).await?.is_some()
                    || has(&relation.uuid).await?
            }
            Operation::CreateSchema => {
                catalog.properties_of(&home.namespace).await?.is_none_or(|it| it[TOKEN] == *intent.token)
            }
            Operation::DropSchema => self.is_alone(&notice_of(&home.namespace)).await?,
        })
    }
}
