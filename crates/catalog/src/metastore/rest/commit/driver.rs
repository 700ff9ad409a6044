//! Carries out the calls of one try, against the catalog, the table's storage and the ledger.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use holdfast_commit::{
    Ancestor, Answer, Call, Content, EarlierMetadata, History, Namespace, Note, Place, Relation, Reply, Request,
    private_mark,
};
use holdfast_protocol::{ErrorCode, QueryError};
use holdfast_retry::{Backoff, Pauses};
use holdfast_store::Volume;
use holdfast_tables::error::{Result, internal, unsupported};
use holdfast_tables::storage::{Storage, parse_address};
use itertools::Itertools;
use serde::de::IgnoredAny;
use serde_json::{Value, json};
use tokio::time::{Instant, sleep, timeout};

use super::super::place::{Found, levels_of};
use super::super::search::Sought;
use super::super::{RestCatalog, client};
use super::tidy::withdrawal::Tombstone;
use super::tidy::{Patience, Tidier, private_places};
use super::{MARK, RENAMED_BY, TOKEN, find, requests};
use crate::iceberg::{TableMetadata, Update, read_metadata};
use crate::view::ViewMetadata;
use crate::write::gate::Gate;
use crate::write::upkeep::outdated::take_over_from_server;
use crate::write::{Base, Commit, Intent, Kind, Operation, TableCommitter, TableWrite, Verdict, Writable, will_pass};

const BACKOFF: Backoff = Backoff::from_millis(10, 500);
/// A check of the ledger that took longer is made again, as the coordinator may have been paused.
const CHECK_HOLDS_FOR: Duration = Duration::from_secs(2);
const LONGEST_REQUEST: Duration = Duration::from_secs(12);
/// A `DROP` that takes longer to find out whether its table may be purged leaves that to the collector.
const LONGEST_SURVEY: Duration = Duration::from_secs(10);
/// Stands in for a query's id, in the summary of a snapshot that only moves `main`.
const FENCE: &str = "fence";

pub struct Driver<'a> {
    catalog: &'a RestCatalog,
    storage: &'a Storage,
    /// `None` for a try that only looks.
    gate: Option<Gate<'a>>,
    commit: &'a Commit<'a>,
    home: Place,
    /// The relation that was found last. [`Call`] says which calls are about it.
    current: Option<Found>,
    /// Keeps the write's manifests from one round to the next.
    table: Option<TableCommitter<'a>>,
    /// The updates that add the snapshot which was built last.
    updates: Vec<Value>,
    pauses: Pauses,
}

impl<'a> Driver<'a> {
    pub fn new(
        catalog: &'a RestCatalog,
        storage: &'a Storage,
        gate: Option<Gate<'a>>,
        commit: &'a Commit<'a>,
        home: Place,
    ) -> Self {
        Self {
            catalog,
            storage,
            gate,
            commit,
            home,
            current: None,
            table: None,
            updates: Vec::new(),
            pauses: BACKOFF.pauses(),
        }
    }

    /// A catalog that is silent may be so for this coordinator alone. A look then ends the try, if a peer can have a go.
    pub async fn carry_out(&mut self, call: Call) -> Result<Reply> {
        let is_plain_look =
            matches!(call, Call::Load(..) | Call::KindAt(_) | Call::LoadNamespace(_) | Call::ReadKeyClock);
        if !is_plain_look || !self.commit.fence.may_pass_on() {
            return self.carry_out_patiently(call).await;
        }
        let client = &self.catalog.client;
        let reply = timeout(client.patience(), self.carry_out_patiently(call)).await;
        reply.unwrap_or_else(|_| Err(client.unavailable("it did not answer")))
    }

    async fn carry_out_patiently(&mut self, call: Call) -> Result<Reply> {
        let (catalog, Commit { intent, fence, .. }) = (self.catalog, self.commit);
        let done = |()| Reply::Done;
        match call {
            Call::Load(kind, place) => Ok(self.show(catalog.load_at(kind, &place).await?.map(|it| (place, it)))),
            Call::Search { uuid, near } => {
                let sought = Sought { uuid: &uuid, intent, is_last_try: self.commit.is_overdue };
                Ok(self.show(catalog.search(sought, &near).await?))
            }
            Call::KindAt(place) => catalog.kind_at(&place).await.map(Reply::Kind),
            Call::LoadNamespace(name) => self.namespace(&name).await.map(Reply::Namespace),
            Call::ListPrivate => private_places(catalog, intent, &self.home).await.map(Reply::Places),
            Call::CheckEmpty => self.check_empty().await.map(done),
            Call::ReadHistory => {
                self.check_mount().await?;
                Ok(Reply::History(history(self.current()?.table()?)))
            }
            Call::ReadEarlier(age) => self.read_earlier(age).await.map(Reply::Earlier),
            Call::IsLastVersion => {
                let is_last =
                    async { self.write()?.is_last_version(self.storage, self.current()?.metadata_file()).await };
                Ok(Reply::Flag(is_last.await.unwrap_or(false)))
            }
            Call::FindFiles => self.find_files().await.map(Reply::Flag),
            Call::FindCreated => self.find_created().await.map(Reply::Flag),
            Call::IsFolderIntact => match self.write() {
                // Whoever has given the write up has left a marker, and may not have been allowed to purge.
                Ok(write) if write.lacks_any(self.storage, &[]).await? => Ok(Reply::Flag(false)),
                Ok(write) => find::is_folder_intact(self.storage, write).await.map(Reply::Flag),
                Err(_) => Ok(Reply::Flag(false)),
            },
            Call::IsWithdrawn => match Tombstone::of(intent, self.storage) {
                Some(tombstone) => tombstone.exists().await.map(Reply::Flag),
                None => Ok(Reply::Flag(false)),
            },
            Call::FindTableAt(location) => Ok(Reply::Flag(catalog.public_table_at(&location).await?.is_some())),
            Call::IsOnAnotherDisk => self.is_on_another_disk().await.map(Reply::Flag),
            Call::MayLackRight => catalog.may_lack_right(&self.current()?.uuid).await.map(Reply::Flag),
            Call::Build(Content::Rows) => self.build_rows().await.map(done),
            Call::Build(Content::Empty) => self.build_empty().await.map(done),
            Call::Send(request, key) => self.send(request, key).await.map(Reply::Answer),
            Call::NewKey => catalog.client.new_key().await.map(Reply::Key),
            Call::ReadKeyClock => catalog.client.key_clock().await.map(Reply::KeyClock),
            Call::Tidy { note, has_strays } => self.tidy(&note, has_strays).await.map(done),
            Call::CheckOwner => self.check_owner().await.map(done),
            Call::Record(note) => fence.note(note.encode()?.into()).await.map(done),
            Call::ForgetOutstanding(token) => fence.forget_unknown_commit(&token).await.map(done),
            Call::IsDenialLocal => Ok(Reply::Flag(fence.doubts_denial().await)),
            Call::Pause => {
                sleep(self.pauses.draw()).await;
                Ok(Reply::Done)
            }
        }
    }

    fn current(&self) -> Result<&Found> {
        self.current.as_ref().ok_or_else(|| internal("no table has been loaded"))
    }

    fn write(&self) -> Result<&'a TableWrite> {
        match &self.commit.intent.operation {
            Operation::Write(write) => Ok(write),
            _ => Err(internal("the statement writes no table")),
        }
    }

    /// Describes a relation to the machine, and makes it the current one.
    fn show(&mut self, found: Option<(Place, Found)>) -> Reply {
        Reply::Relation(found.map(|(place, found)| {
            let found = self.current.insert(found);
            Relation {
                place,
                uuid: found.uuid.clone(),
                location: found.location.clone(),
                metadata_file: found.metadata_file().to_owned(),
                has_receipt: found.has_receipt_of(self.commit.intent),
                signature: found.properties.get(RENAMED_BY).and_then(Value::as_str).map(str::to_owned),
                is_folder: found.is_a_folder(),
            }
        }))
    }

    async fn namespace(&self, name: &str) -> Result<Option<Namespace>> {
        let (catalog, intent) = (self.catalog, self.commit.intent);
        let Some(properties) = catalog.properties_of(name).await? else { return Ok(None) };
        let is_anothers_mark = |name: &str| name.strip_prefix(MARK).is_some_and(|it| it != intent.token);
        let is_bare =
            properties.as_object().is_none_or(|all| all.keys().all(|it| it == "location" || is_anothers_mark(it)));
        Ok(Some(Namespace {
            has_properties: properties.is_object(),
            creator: properties[TOKEN].as_str().map(str::to_owned),
            is_bare: is_bare && catalog.may_make_up_namespaces().await?,
            may_be_made_up: matches!(intent.operation, Operation::CreateSchema)
                && catalog.may_have_made_up(name).await?,
        }))
    }

    async fn check_owner(&self) -> Result<()> {
        let started = Instant::now();
        self.commit.fence.check().await?;
        if started.elapsed() > CHECK_HOLDS_FOR {
            self.commit.fence.check().await?;
        }
        self.table.as_ref().map_or(Ok(()), TableCommitter::check_lease)
    }

    /// Fails on a coordinator that lacks the table's mount, which would write to its own disk. A peer may have it.
    async fn check_mount(&self) -> Result<()> {
        let file = self.current()?.metadata_file();
        if is_missing_from_disk(file).await {
            let why = format!("this coordinator cannot see {file}; is the disk mounted?");
            return Err(self.catalog.client.unavailable(why));
        }
        Ok(())
    }

    async fn is_on_another_disk(&self) -> Result<bool> {
        self.check_mount().await?;
        match self.current()?.table().ok().and_then(TableMetadata::current_snapshot) {
            Some(snapshot) => Ok(is_missing_from_disk(&snapshot.manifest_list).await),
            None => Ok(false),
        }
    }

    async fn read_earlier(&self, age: usize) -> Result<Option<EarlierMetadata>> {
        let (table, files) = (self.current()?.table()?, self.write()?.files(self.storage));
        let Some(entry) = table.metadata_log().iter().nth_back(age) else { return Ok(None) };
        let earlier = match async { read_metadata(self.storage, &files.address(&entry.metadata_file)?).await }.await {
            Err(error) if will_pass(&error) && error.code != ErrorCode::SnapshotGone => return Err(error),
            read => read.ok().filter(|earlier| earlier.uuid() == table.uuid()),
        };
        Ok(earlier.map(|it| EarlierMetadata { has_receipt: self.commit.intent.is_in(&it), history: history(&it) }))
    }

    /// Only a file that is found proves anything, so manifests that cannot be read count as having none.
    async fn find_files(&self) -> Result<bool> {
        match self.write()?.named_in(self.storage, self.current()?.table()?, self.commit.intent.snapshot_id()).await {
            Err(error) if will_pass(&error) => Err(error),
            named => Ok(named.is_ok_and(|it| !it.is_empty())),
        }
    }

    pub async fn find_created(&self) -> Result<bool> {
        let Commit { intent, is_overdue, .. } = *self.commit;
        match &intent.operation {
            Operation::Write(write) => self.catalog.was_created(intent, write, self.storage, is_overdue).await,
            Operation::PutView { .. } => {
                Ok(self.catalog.view_at(&self.home).await?.is_some_and(|it| it.has_version_by(&intent.token)))
            }
            _ => Ok(false),
        }
    }

    async fn check_empty(&self) -> Result<()> {
        let (catalog, intent, namespace) = (self.catalog, self.commit.intent, self.home.namespace.as_str());
        if !catalog.places_in(Kind::Table, namespace).await?.is_empty()
            || !catalog.views_in(namespace).await?.is_empty()
        {
            return Err(intent.schema_not_empty());
        }
        let levels = levels_of(namespace);
        let not_empty =
            |what| Err(QueryError::new(ErrorCode::SchemaNotEmpty, format!("schema '{intent}' still has {what}")));
        catalog.check_no_schema_within(intent).await?;
        // A table that was renamed out of the schema keeps its files in the schema's folder, which may be deleted too.
        // SeaweedFS stores any location that it is given for a schema, and heeds none.
        let folder = match catalog.client.seaweed_bucket().await?.filter(|bucket| !bucket.is_empty()) {
            Some(bucket) => Some(format!("s3://{bucket}/{}", levels.join("."))),
            None => catalog.properties_of(namespace).await?.and_then(|it| Some(it["location"].as_str()?.to_owned())),
        };
        let Some(folder) = folder else { return Ok(()) };
        match catalog.table_within(&folder, |_| true).await? {
            Some(table) => not_empty(format!("the files of {}.{}", levels_of(&table.namespace).join("."), table.name)),
            None => Ok(()),
        }
    }

    async fn build_rows(&mut self) -> Result<()> {
        let (write, intent) = (self.write()?, self.commit.intent);
        let (base, is_tagged) = match (&write.base, &self.current) {
            (Base::New(staged), _) => (&**staged, false),
            (_, Some(current)) if !current.has_uuid() => {
                return Err(unsupported(format!(
                    "'{intent}' has no UUID, by which a commit could tell it from the next table of its name; a commit by \
                     Spark or Trino gives it one"
                )));
            }
            (_, Some(current)) => (current.table()?, true),
            (_, None) => return Err(internal("no table has been loaded")),
        };
        let table = self.table.get_or_insert_with(|| TableCommitter::new(self.storage, self.commit, write));
        let tag = |snapshot_id| requests::tag(&private_mark(&intent.token), snapshot_id);
        // These come first, since the statement may itself set one of their properties.
        let mut updates = take_over_from_server(base);
        updates.extend(table.next(base).await?);
        let updates = untag_expired(base, &updates).into_iter().chain(updates.iter().map(|update| json!(update)));
        // Another engine can expire a rollback's target, and delete its files, without moving `main`. No requirement asks
        // for a snapshot, but a server refuses to tag one that it lacks. So the tag is put on the target first.
        let on_target = write.base.restored_snapshot().map(tag);
        self.updates =
            on_target.into_iter().chain(updates).chain(is_tagged.then(|| tag(intent.snapshot_id()))).collect();
        Ok(())
    }

    /// Builds an append of no files, under a token of its own.
    async fn build_empty(&mut self) -> Result<()> {
        let base = self.current()?.table()?;
        let (schema, spec) = (base.current_schema().as_ref().clone(), base.default_partition_spec().clone());
        let write = TableWrite { base: Base::Append, schema, spec, ..self.write()?.clone() };
        let intent = Intent { token: Intent::new_token(), ..self.commit.intent.clone() };
        let (query, files) = (FENCE.parse().map_err(internal)?, Ok(Arc::default()));
        let empty = Commit { query: &query, intent: &intent, files, note: self.commit.note.clone(), ..*self.commit };
        let updates = TableCommitter::new(self.storage, &empty, &write).next(base).await?;
        self.updates = updates.iter().map(|update| json!(update)).collect();
        Ok(())
    }

    async fn send(&mut self, request: Request, key: Option<String>) -> Result<Answer> {
        let (client, encoded) = (&self.catalog.client, client::Request { key, ..self.encode(&request)? });
        let reply = tokio::select! {
            // A coordinator that wakes from a pause must see the timeout before it sends any more of the request.
            biased;
            () = sleep(LONGEST_REQUEST) => return Err(client.unavailable("it did not answer")),
            reply = client.change(&encoded) => reply?,
        };
        if let Request::Commit(_) = request {
            self.catalog.note_answer_to_commit(&self.current()?.uuid, &reply);
        }
        let body = match reply {
            Ok(body) => body,
            Err(refusal) => return Ok(refusal),
        };
        if !body.is_empty() && serde_json::from_slice::<IgnoredAny>(&body).is_err() {
            return Err(client.unavailable("something else has answered in its place"));
        }
        let is_confirmed = match request {
            Request::CreateNamespace(_) => serde_json::from_slice(&body)
                .is_ok_and(|it: Value| it["properties"][TOKEN] == *self.commit.intent.token),
            Request::Commit(_) | Request::ReplaceView(_) => {
                let found = Found::in_answer(&body).filter(|it| it.has_receipt_of(self.commit.intent));
                found.map(|found| self.current.insert(found)).is_some()
            }
            _ => false,
        };
        Ok(if is_confirmed { Answer::Confirmed } else { Answer::Accepted })
    }

    fn encode(&self, request: &Request) -> Result<client::Request> {
        let Intent { token, operation, .. } = self.commit.intent;
        Ok(match (request, operation) {
            (Request::Commit(place), Operation::Write(write)) => {
                requests::commit(place, self.current()?.table()?, &write.base, &self.updates)
            }
            (Request::Probe(place), _) => requests::probe(place, &self.updates),
            (Request::Create(place), Operation::Write(write)) if let Base::New(staged) = &write.base => {
                requests::create_table(place, staged, &self.updates)
            }
            (Request::Create(place), Operation::PutView { view, .. }) => requests::create_view(place, view),
            (Request::ReplaceView(place), Operation::PutView { view, .. }) => {
                requests::replace_view(place, view, &self.current()?.parse()?)
            }
            (Request::ReplaceView(place), Operation::CommentOnView { comment, .. }) => {
                let old: ViewMetadata = self.current()?.parse()?;
                requests::comment_on_view(place, comment, &old.commented(comment, token)?, &old)
            }
            (Request::FenceView(place), _) => requests::fence_view(place, &self.current()?.parse()?)?,
            (Request::Rename { kind, from, to }, _) => requests::rename(*kind, from, to),
            (Request::Sign { kind, place, uuid, signature }, _) => requests::sign(*kind, place, uuid, signature),
            (Request::CreateNamespace(name), _) => requests::create_namespace(name, token),
            (Request::MarkNamespace(name), _) => requests::mark_namespace(name, token),
            (Request::ClaimNamespace(name), _) => requests::claim_namespace(name, token),
            (Request::DropNamespace(name), _) => requests::drop_namespace(name),
            _ => return Err(internal(format!("{request:?} does not fit the statement"))),
        })
    }

    /// Removes the manifests of this try that lost, and then the receipts.
    async fn tidy(&mut self, note: &Note, has_strays: bool) -> Result<()> {
        let (intent, settled) = (self.commit.intent, note.settled.as_ref().ok_or_else(|| internal("no verdict"))?);
        // The manifests of a new table go with its folder.
        let is_new = self.write().is_ok_and(|write| matches!(write.base, Base::New(_)));
        if let Some(mut table) = self.table.take().filter(|_| !is_new && settled.is_certain) {
            match (&settled.verdict, self.current()?.table()) {
                (Verdict::Applied, Ok(committed)) => table.tidy_up(committed).await,
                (Verdict::Applied, Err(_)) => {}
                _ if note.replayable_on.is_some() => {}
                _ => table.withdraw().await,
            }
        }
        let (catalog, storage, ended_by) = (self.catalog, self.storage, Some(self.commit.owner));
        let gate = self.gate.ok_or_else(|| internal("a look has nothing to tidy"))?;
        // An error in place of the files says that the last try had too little memory.
        let wait = if self.commit.files.is_ok() { LONGEST_SURVEY } else { Duration::ZERO };
        let tidier = Tidier {
            catalog,
            storage,
            gate,
            intent,
            settled,
            ended_by,
            patience: Patience::Until(Instant::now() + wait),
        };
        let tidied = tidier.run(note.holding.as_ref(), has_strays).await;
        tidied.inspect_err(|error| tracing::warn!(%error, target = %intent, "a write's receipt was not removed"))
    }
}

/// The updates that remove the tags which writes have left behind on the snapshots that `updates` expire.
fn untag_expired(table: &TableMetadata, updates: &[Update]) -> Vec<Value> {
    let is_expired = |id| {
        updates.iter().any(|it| matches!(it, Update::RemoveSnapshots { snapshot_ids } if snapshot_ids.contains(&id)))
    };
    let tags = table.references().filter(|(name, it)| holdfast_commit::is_private(name) && is_expired(it.snapshot_id));
    tags.map(|(name, _)| json!({"action": "remove-snapshot-ref", "ref-name": name})).collect()
}

fn history(table: &TableMetadata) -> History {
    // A snapshot that replaces a table has no parent, but the log says what came before it.
    let log = table.history().iter().map(|entry| entry.snapshot_id);
    let before: HashMap<i64, i64> = log.rev().tuple_windows().collect();
    let snapshots = table.snapshots().map(|snapshot| {
        let previous = snapshot.parent_snapshot_id.or_else(|| before.get(&snapshot.snapshot_id).copied());
        (snapshot.snapshot_id, Ancestor { previous, sequence_number: snapshot.sequence_number })
    });
    History {
        main: table.current_snapshot_id(),
        next_sequence_number: table.next_sequence_number(),
        snapshots: snapshots.collect(),
        writes: crate::write::latest_writes(table).map(str::to_owned).collect(),
    }
}

async fn is_missing_from_disk(file: &str) -> bool {
    let Some(file) = parse_address(file).ok().filter(|it| it.volume == Volume::Disk) else { return false };
    matches!(tokio::fs::try_exists(format!("/{}", file.path)).await, Ok(false))
}
