//! All that the machine asks of the catalog, the storage and the ledger, and all that it is told.

use holdfast_protocol::QueryError;
use serde::{Deserialize, Serialize};

use crate::{History, KeyClock, Kind, Note, Place};

/// One piece of I/O. Each variant names the [`Reply`] that it gets if it succeeds, unless that is [`Reply::Done`].
///
/// The *current* relation is the latest that was found by `Load` or `Search`, or came with [`Answer::Confirmed`].
#[derive(Clone, Debug)]
pub enum Call {
    /// Loads a table or a view: `Relation`.
    Load(Kind, Place),
    /// Looks for a table under any name, and first beside this place: `Relation`. Of several with the UUID, only one
    /// with the statement's receipt counts. To find none proves nothing, as a search is not atomic.
    Search { uuid: String, near: Place },
    /// Asks what has a name: `Kind`.
    KindAt(Place),
    /// Loads a namespace: `Namespace`.
    LoadNamespace(String),
    /// Lists the private names that have the statement's token: `Places`.
    ListPrivate,
    /// Fails with `SCHEMA_NOT_EMPTY` unless the statement's schema can be dropped without loss.
    CheckEmpty,
    /// Reads the current table's snapshots: `History`.
    ReadHistory,
    /// Reads a file of the current table's metadata log, counted from the newest, which is 0: `Earlier`. There is none
    /// if the log is shorter, or if the file is gone.
    ReadEarlier(usize),
    /// Asks whether the current table's metadata file is still there, and the newest in its folder, as a drop without a purge
    /// leaves it: `Flag`. It is false if that cannot be told.
    IsLastVersion,
    /// Asks whether the current table's manifests name a file of the write: `Flag`.
    FindFiles,
    /// Asks whether the statement's new relation has a name that SQL can reach: `Flag`.
    FindCreated,
    /// Asks whether the folder of the statement's new table has metadata and manifests, which a purge deletes: `Flag`.
    IsFolderIntact,
    /// Asks whether a clone whose statement has failed may have dropped the new table's private names: `Flag`.
    IsWithdrawn,
    /// Asks whether a table that SQL can reach has its files at this location: `Flag`.
    FindTableAt(String),
    /// Asks whether the current table's manifest list is missing from the disk that has its metadata: `Flag`.
    IsOnAnotherDisk,
    /// Asks whether the catalog may well deny a commit to the current table, so that a probe is worth its cost: `Flag`.
    MayLackRight,
    /// Validates the write against the current table, or the staged one, and writes the manifests for the next request.
    Build(Content),
    /// Sends a request one time: `Answer`. After an error it may have been carried out, or may yet be.
    /// Without a key it gets a new one, if the catalog has idempotency keys.
    Send(Request, Option<String>),
    /// Makes an idempotency key, if the catalog has those: `Key`.
    NewKey,
    /// Asks the catalog for its time and for the lifetime of its keys, if it has those: `KeyClock`.
    ReadKeyClock,
    /// Removes the statement's receipts and private names. Without `has_strays`, only the note's holding has any.
    Tidy { note: Box<Note>, has_strays: bool },
    /// Fails unless the query, as the ledger has it now, still waits for this coordinator's commit.
    CheckOwner,
    /// Appends the note to the query's log, which only its owner can. After an error it may yet get there.
    Record(Box<Note>),
    /// Tells the ledger that the request of the earlier statement with this token has arrived.
    ForgetOutstanding(String),
    /// Asks whether a denial may be meant for this coordinator alone, as when it has a stale key: `Flag`.
    IsDenialLocal,
    /// Waits for a moment, and for longer each time.
    Pause,
}

/// What a snapshot adds.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Content {
    /// The write's files, with its receipt.
    Rows,
    /// Nothing. It only moves `main`.
    Empty,
}

#[derive(Debug)]
pub enum Reply {
    Done,
    Flag(bool),
    Relation(Option<Relation>),
    Kind(Option<Kind>),
    Namespace(Option<Namespace>),
    Places(Vec<Place>),
    History(History),
    Earlier(Option<EarlierMetadata>),
    Answer(Answer),
    Key(Option<String>),
    KeyClock(Option<KeyClock>),
}

/// A request that changes the catalog. A [`Note`] may store it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Request {
    /// Commits the snapshot that was built last, if the table's UUID and `main` are still those that it was built on.
    Commit(Place),
    /// The same, with a condition that never holds.
    Probe(Place),
    /// Creates the statement's table or view, if the name is free.
    Create(Place),
    /// Renames whatever has the name `from`, if `to` is free.
    Rename { kind: Kind, from: Place, to: Place },
    /// Sets [`Relation::signature`], if the relation has this UUID.
    Sign { kind: Kind, place: Place, uuid: String, signature: String },
    /// Makes the statement's version of a view the current one, if the view has the UUID that the statement means.
    ReplaceView(Place),
    /// Adds to the current view's history what makes a server refuse every `ReplaceView` that was built before, if the
    /// server makes the checks of Iceberg's Java library. The view stays as it is, so this may arrive at any time.
    FenceView(Place),
    /// Creates a namespace that has the statement's token as a property.
    CreateNamespace(String),
    /// Gives a namespace a property of the statement's own, which [`Call::Tidy`] removes.
    MarkNamespace(String),
    /// Gives a namespace that [may be made up](Namespace::may_be_made_up) the statement's token, and so makes it real.
    ClaimNamespace(String),
    /// Drops a namespace, if it is empty.
    DropNamespace(String),
}

/// What was said to a request. A gateway may have sent it twice, so even a refusal is held against a look at the catalog.
#[derive(Clone, Debug)]
pub enum Answer {
    /// It succeeded, and the answer shows the statement's receipt.
    Confirmed,
    /// It succeeded, by the status of the answer.
    Accepted,
    /// Another commit came first.
    Overtaken,
    /// The catalog itself has refused it.
    Refused(QueryError),
    /// The catalog itself has turned it away for now, or no connection could be made.
    Busy(QueryError),
    /// It was refused, but not in the catalog's words. Whoever said so may have passed it on.
    Barred(QueryError),
    /// The catalog failed at it, and may yet finish it.
    Broke(QueryError),
}

/// A table or a view, as one look has shown it.
#[derive(Clone, Debug)]
pub struct Relation {
    pub place: Place,
    pub uuid: String,
    /// The folder of its files.
    pub location: String,
    /// Its metadata file, which differs after each commit.
    pub metadata_file: String,
    /// Whether it has the statement's tag, snapshot or token.
    pub has_receipt: bool,
    /// What the latest of Holdfast's renames wrote on it before sending its request.
    pub signature: Option<String>,
    /// Whether its catalog keeps it as a folder. Such a catalog renames by copying and then clearing, and may stop between.
    pub is_folder: bool,
}

/// A table as one of its earlier metadata files shows it.
#[derive(Clone, Debug)]
pub struct EarlierMetadata {
    /// Whether it had the statement's snapshot or token.
    pub has_receipt: bool,
    pub history: History,
}

/// What a namespace's properties say.
#[derive(Clone, Debug)]
pub struct Namespace {
    /// Whether the server keeps any.
    pub has_properties: bool,
    /// The token of the statement that created it.
    pub creator: Option<String>,
    /// Whether it has no property but those that a server adds by itself, and the marks of other statements. Never on
    /// a server that is known to make up no namespace.
    pub is_bare: bool,
    /// Whether the server may show it only because a late request has put a private name into it. It would go with that.
    pub may_be_made_up: bool,
}
