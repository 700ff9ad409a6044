//! Committing to a warehouse: look for the intent's receipt, decide on the latest state, offer the next record, and again.

use std::time::Duration;

use futures::future::join_all;
use holdfast_protocol::{ErrorCode, QueryError};
use holdfast_retry::Backoff;
use holdfast_tables::error::{Result, internal};
use serde::Serialize;

use super::Warehouse;
use super::followers::Followers;
use super::record::{Edit, Pointer, Receipt, State};
use crate::iceberg::{TableMetadata, Update};
use crate::view::ViewMetadata;
use crate::write::{
    Base, Commit, Files, Identity, Intent, Kind, Lease, Operation, Relation, Settled, TableCommitter, TableWrite,
    Unsettled, Verdict, append_all, will_pass,
};

/// Another writer has won each of these, so the catalog is making progress. The scheduler asks again.
const MOST_ROUNDS: usize = 50;
/// Of offers in one try.
const MOST_FAILURES: usize = 5;
const BACKOFF: Backoff = Backoff::from_millis(2, 100);
const PAUSE_AFTER_DENIAL: Duration = Duration::from_millis(100);

pub struct Committer<'a> {
    warehouse: &'a Warehouse,
    commit: &'a Commit<'a>,
    intent: &'a Intent,
    table: Option<TableCommitter<'a>>,
    followers: Followers,
    /// Those of this try. The last serves until its base changes, or it loses a follower.
    drafts: Vec<Draft>,
    was_denied: bool,
}

/// A metadata file that a record may point to.
struct Draft {
    pointer: Pointer,
    /// What the name pointed to when it was made.
    base: Option<Pointer>,
    /// The tokens of the other appends that it has.
    followers: Vec<String>,
    files: DraftFiles,
}

#[derive(Default)]
struct DraftFiles {
    /// The manifests and lists of a group, which no other draft shares, and the lease that they hold.
    of_group: Option<(Vec<String>, Lease)>,
}

impl<'a> Committer<'a> {
    pub fn new(warehouse: &'a Warehouse, commit: &'a Commit<'a>) -> Self {
        Self {
            warehouse,
            commit,
            intent: commit.intent,
            table: None,
            followers: Followers::of(commit),
            drafts: Vec::new(),
            was_denied: false,
        }
    }

    fn files(&self) -> Files<'a> {
        Files { storage: &self.warehouse.storage, grant: None }
    }

    pub async fn run(mut self) -> Result<Settled, Unsettled> {
        let (log, token) = (&self.warehouse.log, &self.intent.token);
        let (mut searched, mut may_be_made, mut pauses) = (0, false, BACKOFF.pauses());
        // What became of the last offer, how many have failed, and whether any may still arrive.
        let (mut offered, mut failures, mut is_unaccounted) = (None, 0, false);
        if self.intent.position > 0 && self.intent.previous.is_none() {
            // An earlier release has seen it, and did not tell the ledger.
            log.remember(self.intent.position, None).await?;
        }
        for round in 0..MOST_ROUNDS {
            let unsettled = |error| if may_be_made { Unsettled::InDoubt(error) } else { Unsettled::NotSent(error) };
            if round > 2 || matches!(offered, Some(Err(_))) {
                tokio::time::sleep(pauses.draw()).await;
            }
            let (state, hold) = log.held_state().await.map_err(unsettled)?;
            if round == 0 {
                searched = log.before(self.intent, &state).await.map_err(unsettled)?;
            }
            let receipt = log.receipt(token, searched + 1..=state.position).await;
            if let Some(receipt) = log.check_hold(&hold).await.and(receipt).map_err(unsettled)? {
                // A change without a head could be lost unnoticed, so it is never acknowledged.
                let head = async { log.advance_head(&state).await.and(log.check_hold(&hold).await) };
                let Commit { intent, is_overdue, .. } = *self.commit;
                return match tokio::join!(head, self.tidy_up(&receipt.edits)).0 {
                    Err(error) if !receipt.edits.is_empty() => match is_overdue {
                        true => Ok(intent.unknown(&format!("it is recorded, but has no head: {}", error.message))),
                        false => Err(Unsettled::InDoubt(error)),
                    },
                    _ => {
                        self.followers.settle(Some(&receipt));
                        Ok(receipt.verdict().into())
                    }
                };
            }
            if let Some(root) = self.warehouse.other_root(self.intent) {
                return self.leave_to(root);
            }
            match offered.take() {
                // Somebody has said that the position is taken, and it is not.
                Some(Ok(())) => is_unaccounted |= state.position == searched,
                Some(Err(Unsettled::NotSent(error))) if failures < MOST_FAILURES && self.doubts(&error).await => {}
                Some(Err(Unsettled::NotSent(error))) if !will_pass(&error) || failures == MOST_FAILURES => {
                    return if is_unaccounted { Err(Unsettled::InDoubt(error)) } else { self.give_up(error).await };
                }
                Some(Err(Unsettled::InDoubt(error))) if failures == MOST_FAILURES => return self.leave_in_doubt(error),
                _ => {}
            }
            searched = searched.max(state.position);
            let decision = self.decide(&state).await;
            log.check_hold(&hold).await.map_err(unsettled)?;
            let decision = match decision {
                Err(error) if self.doubts(&error).await => continue,
                Err(error) if will_pass(&error) => return Err(unsettled(error)),
                decision => decision,
            };
            self.check_leases().map_err(unsettled)?;
            let mut receipt = Receipt::new(token, self.commit.query.to_string(), decision);
            self.followers.sign(&mut receipt);
            let outcome = offered.insert(log.offer(&state, receipt).await);
            // A denial is the one answer that needs no look at the log.
            may_be_made |= !matches!(outcome, Err(Unsettled::NotSent(it)) if it.code == ErrorCode::PermissionDenied);
            is_unaccounted |= matches!(outcome, Err(Unsettled::InDoubt(_)));
            failures += usize::from(outcome.is_err());
        }
        Err(Unsettled::InDoubt(self.intent.conflict("was committed to by many others")))
    }

    fn check_leases(&self) -> Result<()> {
        self.drafts.last().and_then(|it| it.files.of_group.as_ref()).map_or(Ok(()), |(_, lease)| lease.check())?;
        self.table.as_ref().map_or(Ok(()), TableCommitter::check_lease)
    }

    /// One denial may pass.
    async fn doubts(&mut self, error: &QueryError) -> bool {
        let is_first = error.code == ErrorCode::PermissionDenied && !std::mem::replace(&mut self.was_denied, true);
        if is_first {
            tokio::time::sleep(PAUSE_AFTER_DENIAL).await;
        }
        is_first
    }

    /// Only the warehouse that the statement means can say what became of an earlier try. A peer may have that one.
    fn leave_to(&self, root: &str) -> Result<Settled, Unsettled> {
        let why = format!("it is in the catalog {root}, but this coordinator has {} by that name", self.warehouse.root);
        let error = |code| QueryError::new(code, format!("cannot change '{}': {why}", self.intent));
        match (self.commit.in_doubt, self.commit.is_overdue) {
            (false, _) => Ok(Verdict::Refused(error(ErrorCode::NotSupported)).into()),
            (true, false) => Err(Unsettled::InDoubt(error(ErrorCode::CatalogUnavailable))),
            (true, true) => Ok(self.intent.unknown(&why)),
        }
    }

    /// A gateway that lets no offer through would otherwise hold up every statement for ever.
    fn leave_in_doubt(&self, error: QueryError) -> Result<Settled, Unsettled> {
        match error.code == ErrorCode::PermissionDenied && (!self.commit.in_doubt || self.commit.is_overdue) {
            true => Ok(self.intent.unknown(&error.message)),
            false => Err(Unsettled::InDoubt(error)),
        }
    }

    /// No offer of this try has been taken, or ever will be. If that goes for every try, a refusal needs no receipt.
    async fn give_up(mut self, error: QueryError) -> Result<Settled, Unsettled> {
        // A change of owner may leave the statement in doubt, and only a record can settle that. So a denial is handed
        // on only if somebody can write one.
        let error = self.commit.unless_only_ours(error).await;
        let is_final = !self.commit.in_doubt && !will_pass(&error);
        self.followers.settle(None);
        self.tidy_up(&[]).await;
        if is_final { Ok(Verdict::Refused(error).into()) } else { Err(Unsettled::NotSent(error)) }
    }

    /// No edits mean that there is nothing to do.
    async fn decide(&mut self, state: &State) -> Result<Vec<Edit>> {
        let intent = self.intent;
        let forestalled = |error| if intent.is_lenient { Ok(Vec::new()) } else { Err(error) };
        let set = |schema: &str, name: &str, pointer| Edit::Set { schema: schema.into(), name: name.into(), pointer };
        let (members, found) = (state.schemas.get(&intent.schema), state.get(&intent.schema, &intent.name));
        let meant = |uuid: &str| found.filter(|found| found.identity.uuid == uuid);
        let replaced = match &intent.operation {
            Operation::Nothing | Operation::RemoveOrphans(_) | Operation::External(_) | Operation::Unload(_) => {
                return Ok(Vec::new());
            }
            Operation::CreateSchema if members.is_some() => return forestalled(intent.schema_exists()),
            Operation::CreateSchema => return Ok(vec![Edit::CreateSchema(intent.schema.clone())]),
            Operation::DropSchema => {
                return match members {
                    None => forestalled(intent.missing_schema(&intent.schema)),
                    Some(members) if members.is_empty() => Ok(vec![Edit::DropSchema(intent.schema.clone())]),
                    Some(_) => Err(intent.schema_not_empty()),
                };
            }
            Operation::DropSchemaCascade(planned) => {
                let is_planned = |(name, it): (&String, &Pointer)| planned.get(name) == Some(&it.identity);
                return match members {
                    None => forestalled(intent.missing_schema(&intent.schema)),
                    Some(members) if members.iter().all(is_planned) => {
                        Ok(vec![Edit::DropSchema(intent.schema.clone())])
                    }
                    Some(_) => Err(intent.conflict("got another table or view")),
                };
            }
            Operation::Drop(relation) | Operation::Rename { relation, .. } if meant(&relation.uuid).is_none() => {
                return forestalled(intent.missing(relation.kind));
            }
            Operation::Drop(_) => return Ok(vec![set(&intent.schema, &intent.name, None)]),
            Operation::Rename { to_schema, to_name, .. } => {
                let there = state.schemas.get(to_schema).ok_or_else(|| intent.missing_schema(to_schema))?;
                return match there.get(to_name) {
                    Some(other) => Err(intent.taken(other.identity.kind, to_schema, to_name)),
                    None => Ok(vec![set(&intent.schema, &intent.name, None), set(to_schema, to_name, found.cloned())]),
                };
            }
            Operation::Write(write) => (!matches!(write.base, Base::New(_))).then_some(&write.uuid),
            Operation::PutView { view, replaces } => replaces.then_some(&view.view_uuid),
            Operation::CommentOnView { uuid, .. } => Some(uuid),
        };
        match (replaced, found) {
            (None, _) if members.is_none() => return Err(intent.missing_schema(&intent.schema)),
            (None, Some(other)) => return forestalled(intent.exists(other.identity.kind)),
            (Some(uuid), _) if meant(uuid).is_none() => return Err(intent.conflict("was dropped or renamed")),
            _ => {}
        }
        Ok(vec![set(&intent.schema, &intent.name, Some(self.draft(state, found).await?))])
    }

    async fn draft(&mut self, state: &State, current: Option<&Pointer>) -> Result<Pointer> {
        let last = self.drafts.last().filter(|draft| draft.base.as_ref() == current);
        if last.is_none() {
            self.followers.gather(self.warehouse);
        }
        self.followers.keep_unsettled(self.warehouse, state).await;
        if let Some(draft) = last.filter(|draft| draft.followers == self.followers.tokens()) {
            return Ok(draft.pointer.clone());
        }
        let mut files = DraftFiles::default();
        let (identity, json) = match &self.intent.operation {
            Operation::Write(write) => self.next_table(write, current, &mut files).await?,
            Operation::PutView { view, .. } => self.next_view(view)?,
            Operation::CommentOnView { comment, .. }
                if let Some(pointer) = current
                    && let Relation::View(view) = self.warehouse.follow(pointer).await? =>
            {
                self.next_view(&view.commented(comment, &self.intent.token)?)?
            }
            _ => return Err(internal("only a table or a view has metadata")),
        };
        let version = current.and_then(|it| it.metadata.rsplit('/').next()?.split('-').next()?.parse::<u64>().ok());
        let random = format!("{:032x}", rand::random::<u128>());
        let uuid = [0..8, 8..12, 12..16, 16..20, 20..32].map(|digits| &random[digits]).join("-");
        let metadata =
            format!("{}/metadata/{:05}-{uuid}.metadata.json", identity.location, version.map_or(0, |it| it + 1));
        self.files().put_new(&metadata, json.into()).await?;
        let (pointer, followers) = (Pointer { identity, metadata }, self.followers.tokens());
        self.drafts.push(Draft { pointer: pointer.clone(), base: current.cloned(), followers, files });
        Ok(pointer)
    }

    async fn next_table(
        &mut self,
        write: &'a TableWrite,
        current: Option<&Pointer>,
        files: &mut DraftFiles,
    ) -> Result<(Identity, Vec<u8>)> {
        let (base, at) = match (&write.base, current) {
            (Base::New(staged), _) => (staged.clone(), None),
            (_, pointer) => (self.table_at(pointer).await?, pointer.map(|pointer| pointer.metadata.as_str())),
        };
        let identity = Identity { kind: Kind::Table, uuid: write.uuid.clone(), location: base.location().into() };
        self.warehouse.check_own(&identity)?;
        let next = base.updated(&self.updates(write, &base, files).await?, at)?;
        Ok((identity, json(&next)?))
    }

    async fn updates(
        &mut self,
        write: &'a TableWrite,
        base: &TableMetadata,
        files: &mut DraftFiles,
    ) -> Result<Vec<Update>> {
        let (storage, lease) = (&self.warehouse.storage, Lease::begin());
        if let Some(group) = self.followers.group() {
            if let Ok((updates, written)) = append_all(storage, self.commit, &group, base).await {
                files.of_group = Some((written, lease));
                return Ok(updates);
            }
            // The error may be one append's alone, so each finds out for itself.
            self.followers.disband();
        }
        self.table
            .get_or_insert_with(|| TableCommitter::new(storage, self.commit, write).in_warehouse())
            .next(base)
            .await
    }

    fn next_view(&self, view: &ViewMetadata) -> Result<(Identity, Vec<u8>)> {
        let mut view = view.clone();
        if view.location.is_empty() {
            view.location = self.warehouse.new_location(&self.intent.schema, &self.intent.name, &self.intent.token);
        }
        let identity = Identity { kind: Kind::View, uuid: view.view_uuid.clone(), location: view.location.clone() };
        self.warehouse.check_own(&identity)?;
        Ok((identity, json(&view)?))
    }

    async fn table_at(&self, pointer: Option<&Pointer>) -> Result<Box<TableMetadata>> {
        match self.warehouse.follow(pointer.ok_or_else(|| self.intent.missing(Kind::Table))?).await? {
            Relation::Table(metadata) => Ok(metadata),
            _ => Err(self.intent.missing(Kind::Table)),
        }
    }

    /// An intent has one receipt, so whatever its edits do not lead to is garbage.
    async fn tidy_up(&mut self, edits: &[Edit]) {
        let winner = edits.iter().find_map(|edit| match edit {
            Edit::Set { pointer, .. } => pointer.as_ref(),
            _ => None,
        });
        let (storage, mut garbage) = (self.files(), Vec::new());
        for Draft { pointer, files, .. } in self.drafts.iter().filter(|draft| Some(&draft.pointer) != winner) {
            garbage.push(&pointer.metadata);
            garbage.extend(files.of_group.iter().flat_map(|(written, _)| written));
        }
        join_all(Vec::from_iter(garbage.into_iter().map(|file| storage.remove(file)))).await;
        if self.drafts.iter().all(|draft| Some(&draft.pointer) == winner) {
            return;
        }
        match self.table.take() {
            Some(mut table) if winner.is_none() => table.withdraw().await,
            Some(table) if let Ok(committed) = self.table_at(winner).await => table.tidy_up(&committed).await,
            _ => {}
        }
    }
}

fn json(metadata: &impl Serialize) -> Result<Vec<u8>> {
    serde_json::to_vec(metadata).map_err(internal)
}
