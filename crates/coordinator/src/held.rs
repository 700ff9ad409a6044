//! Statements that are held in the store, for clients that cannot choose a query's id, as Trino's cannot.
//!
//! A statement that writes waits in the store until its client asks for the first link. So does a read that
//! an outage, or its own planning, keeps from being accepted within the client's patience.
//!
//! Clients repeat a `POST` whose answer is lost, and each gets a new id. Only one of those ids reaches the client, and
//! starting under an id can be repeated. Trino does the same, in its coordinator's memory.
//!
//! A start leaves a mark and then looks for the statement. A cancel or a refusal withdraws the statement and then looks
//! for marks. So one of them always sees the other.
//!
//! The store may apply a `PUT` of the statement late, after one that was sent again. So a withdrawal is an object of its
//! own, which stays until the statement is too old to start.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::TryStreamExt;
use holdfast_ledger::{Clock, Found, Ledger};
use holdfast_net::clock::wall_us;
use holdfast_protocol::{ErrorCode, Origin, QueryError, QueryId, Timeline, keys};
use holdfast_sql::statement::session::writes;
use object_store::path::Path;
use object_store::{ObjectMeta, ObjectStore, ObjectStoreExt, PutMode};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize, Serializer};

use crate::audit::Statement;
use crate::context::NodeContext;
use crate::history::Rights;
use crate::leftovers::unavailable;
use crate::service::{Submission, will_pass};

type Result<T> = std::result::Result<T, QueryError>;

/// By the ledger's clock.
const STARTS_WITHIN: Duration = Duration::from_secs(3600);
/// That clock is set back by a few seconds when every coordinator has stopped.
const SURELY_TOO_OLD_AFTER: Duration = Duration::from_secs(3660);

#[derive(Clone, Serialize, Deserialize)]
pub struct Held {
    pub user: String,
    pub origin: Origin,
    #[serde(default)]
    pub rights: Rights,
    #[serde(serialize_with = "without_unused_fields")]
    pub submission: Submission,
    #[serde(default = "wall_us")]
    pub sent_at_us: i64,
    /// When it was sent, by the ledger's clock. Earlier releases did not say.
    pub ledger_time_us: Option<i64>,
    #[serde(default)]
    pub timeline: Timeline,
}

/// A coordinator of the previous release may start the statement, and refuses one with a field that it does not know.
fn without_unused_fields<S: Serializer>(submission: &Submission, to: S) -> std::result::Result<S::Ok, S::Error> {
    let mut json = serde_json::json!(submission);
    if let Some(fields) = json.as_object_mut().filter(|_| submission.disabled_optimizations.is_empty()) {
        fields.remove("disabled_optimizations");
    }
    json.serialize(to)
}

pub fn sent_on_another_timeline() -> QueryError {
    let message = "the statement was sent before this cluster was restored or copied. If it is a write, it may have been \
                   made; only its table can tell";
    QueryError::new(ErrorCode::CommitUnknown, message)
}

impl Held {
    pub fn for_audit<'a>(&'a self, id: &'a QueryId) -> Statement<'a> {
        let Self { user, origin, rights, submission: Submission { sql, catalog, schema, .. }, sent_at_us, .. } = self;
        let (catalog, schema) = (catalog.as_deref(), schema.as_deref());
        Statement { user, origin, rights, sent_at_us: *sent_at_us, id: id.as_str(), sql, catalog, schema }
    }
}

#[derive(Serialize, Deserialize)]
#[serde(untagged)]
pub enum Kept {
    Waiting(Held),
    /// In a shape that no earlier release can take for one that waits.
    Withdrawn {
        statement: Held,
        error: QueryError,
    },
}

impl Kept {
    pub fn encode(&self) -> Vec<u8> {
        serde_json::to_vec(self).expect("it has only text for keys")
    }
}

#[derive(Serialize, Deserialize)]
struct Withdrawal {
    error: QueryError,
    /// The statement's.
    ledger_time_us: Option<i64>,
}

impl Withdrawal {
    fn is_needed(&self, clock: &Clock) -> bool {
        self.ledger_time_us.is_some_and(|sent_us| sent_us > clock.us_before(SURELY_TOO_OLD_AFTER))
    }
}

/// Says that a statement may yet be accepted.
pub struct Mark(Path);

pub struct HeldStatements(Arc<dyn ObjectStore>, Ledger);

impl HeldStatements {
    pub fn of(node: &NodeContext) -> Self {
        Self(node.store.clone(), node.ledger.clone())
    }

    /// `json` is from [`Kept::encode`].
    pub async fn keep(&self, id: &QueryId, json: Bytes) -> Result<()> {
        self.0.put(&keys::statement(id).into(), json.into()).await.map(drop).map_err(unavailable)
    }

    pub async fn withdraw(&self, id: &QueryId, statement: Held, error: QueryError) -> Result<()> {
        self.put_withdrawal(id, &Withdrawal { error: error.clone(), ledger_time_us: statement.ledger_time_us }).await?;
        // For coordinators of earlier releases, which read nothing else.
        self.keep(id, Kept::Withdrawn { statement, error }.encode().into()).await
    }

    /// Withdraws a statement that the store does not have yet, but may get late.
    pub async fn withdraw_unstored(&self, id: &QueryId, error: QueryError, clock: &Clock) -> Result<()> {
        self.put_withdrawal(id, &Withdrawal { error, ledger_time_us: Some(clock.now_us()) }).await
    }

    /// Before the collector removes a statement that is not in the ledger, since a late `PUT` may bring it back.
    pub async fn abandon(&self, id: &QueryId, statement: &Held, error: &QueryError, clock: &Clock) -> Result<()> {
        let withdrawal = Withdrawal { error: error.clone(), ledger_time_us: statement.ledger_time_us };
        if withdrawal.is_needed(clock) { self.put_withdrawal(id, &withdrawal).await } else { Ok(()) }
    }

    pub async fn needs_withdrawal(&self, id: &QueryId, clock: &Clock) -> Result<bool> {
        let withdrawal: Option<Withdrawal> = self.get(keys::withdrawal_of_statement(id)).await?;
        Ok(withdrawal.is_some_and(|withdrawal| withdrawal.is_needed(clock)))
    }

    async fn put_withdrawal(&self, id: &QueryId, withdrawal: &Withdrawal) -> Result<()> {
        let json = serde_json::to_vec(withdrawal).expect("it has only text for keys");
        self.0.put(&keys::withdrawal_of_statement(id).into(), json.into()).await.map(drop).map_err(unavailable)
    }

    /// `None` if it has been withdrawn, or is too old.
    pub async fn take_up(&self, id: &QueryId, held: &Held, clock: &Clock) -> Result<Option<Mark>> {
        let mark = self.mark(id).await?;
        if let Some(Kept::Waiting(_)) = self.read(id).await?
            && held.ledger_time_us.is_none_or(|sent_us| clock.now_us() - sent_us < STARTS_WITHIN.as_micros() as i64)
        {
            return Ok(Some(mark));
        }
        self.settle(mark).await;
        Ok(None)
    }

    pub async fn mark(&self, id: &QueryId) -> Result<Mark> {
        let mark = Mark(keys::start_of_statement(id, rand::random_range(1..=u64::MAX)).into());
        self.0.put(&mark.0, "".into()).await.map_err(unavailable)?;
        Ok(mark)
    }

    /// A mark that stays only makes a withdrawal go to the ledger.
    pub async fn settle(&self, mark: Mark) {
        let _ = self.0.delete(&mark.0).await;
    }

    /// Once a statement is withdrawn and this is false, it is in the ledger already or never will be.
    ///
    /// The first answer is stored, in the form of a mark, and holds for all who ask. Otherwise one request could record
    /// that the statement never started, and another that sees a late mark make a query of it.
    pub async fn may_yet_start(&self, id: &QueryId) -> Result<bool> {
        let (is_marked, key) = (self.is_marked(id).await?, keys::start_of_statement(id, 0));
        match self.0.put_opts(&key.as_str().into(), is_marked.to_string().into(), PutMode::Create.into()).await {
            Err(object_store::Error::AlreadyExists { .. }) => Ok(self.get(key).await?.unwrap_or(is_marked)),
            _ => Ok(is_marked),
        }
    }

    pub async fn is_marked(&self, id: &QueryId) -> Result<bool> {
        let folder = Path::from_iter([keys::STATEMENTS, id.as_str()]);
        let others =
            [keys::statement(id), keys::withdrawal_of_statement(id), keys::start_of_statement(id, 0)].map(Path::from);
        let is_mark = |object: ObjectMeta| std::future::ready(!others.contains(&object.location));
        self.0.list(Some(&folder)).try_any(is_mark).await.map_err(unavailable)
    }

    pub async fn read(&self, id: &QueryId) -> Result<Option<Kept>> {
        let withdrawal = self.get::<Withdrawal>(keys::withdrawal_of_statement(id));
        Ok(match tokio::try_join!(self.get(keys::statement(id)), withdrawal)? {
            (Some(Kept::Waiting(statement) | Kept::Withdrawn { statement, .. }), _)
                if statement.timeline != self.1.timeline()? && writes(&statement.submission.sql) =>
            {
                Some(Kept::Withdrawn { statement, error: sent_on_another_timeline() })
            }
            (Some(Kept::Waiting(statement)), Some(Withdrawal { error, .. })) => {
                Some(Kept::Withdrawn { statement, error })
            }
            (kept, _) => kept,
        })
    }

    async fn get<T: DeserializeOwned>(&self, key: String) -> Result<Option<T>> {
        let damaged = |error| QueryError::new(ErrorCode::Internal, format!("the statement is damaged: {error}"));
        match async { self.0.get(&key.into()).await?.bytes().await }.await {
            Ok(json) => serde_json::from_slice(&json).map_err(damaged),
            Err(object_store::Error::NotFound { .. }) => Ok(None),
            Err(error) => Err(unavailable(error)),
        }
    }
}

/// The ledger's clock, which has not been read until the ledger is paired.
pub fn clock(node: &NodeContext) -> Result<&Clock> {
    node.ledger.pairing()?;
    Ok(node.ledger.clock())
}

/// Whether the collector may remove this old object of a statement. One that never became a query gets its line in the
/// audit log first. If it has a line already, that is the one that is read.
pub async fn release(node: &NodeContext, id: &QueryId, key: &Path) -> Result<bool> {
    let held = HeldStatements::of(node);
    if key.as_ref() == keys::withdrawal_of_statement(id) {
        return match held.needs_withdrawal(id, clock(node)?).await {
            Err(error) if will_pass(&error) => Err(error),
            is_needed => Ok(is_needed != Ok(true)),
        };
    }
    let Found::Nothing = node.logs.read(id).await? else { return Ok(true) };
    let (statement, error) = match held.read(id).await {
        Ok(Some(Kept::Waiting(statement))) => {
            held.abandon(id, &statement, &not_started(), clock(node)?).await?;
            (statement, not_started())
        }
        Ok(Some(Kept::Withdrawn { statement, error })) => (statement, error),
        Err(error) if will_pass(&error) => return Err(error),
        Ok(None) | Err(_) => return Ok(true),
    };
    node.audit.abandoned(statement.for_audit(id), &error).await.map(|()| true).map_err(unavailable)
}

pub fn not_stored() -> QueryError {
    let message = "the statement never started: the store was down until its coordinator was lost or gave up";
    QueryError::new(ErrorCode::StoreUnavailable, message)
}

pub fn not_started() -> QueryError {
    QueryError::new(
        ErrorCode::Cancelled,
        "the statement was cancelled before it started, or not started within an hour",
    )
}

#[test]
fn a_submission_reaches_a_peer_whole_and_the_store_without_an_unused_new_field() {
    use holdfast_protocol::codec;

    for disabled in ["", "top_n"] {
        let sent = Submission { disabled_optimizations: disabled.into(), ..Submission::default() };
        assert_eq!(codec::decode::<Submission>(&codec::encode(&sent)).unwrap().disabled_optimizations, disabled);
        let stored = without_unused_fields(&sent, serde_json::value::Serializer).unwrap();
        assert_eq!(stored.get("disabled_optimizations").is_some(), !disabled.is_empty());
    }
}
