//! Group commit: appends that wait for their turn at a table are committed by whichever of them gets it first.
//!
//! Each append still adds a snapshot of its own, on top of the one before. But their manifests and lists are written side
//! by side, and they share one metadata file and one record of the warehouse's log. See journal/many-commits.md.
//!
//! An append stays with its own try, which waits for its turn as any other does and then reads its [`Status`]. Whatever
//! the group has not made for certain is left to that try, so a group never fails a statement.

use std::sync::{Arc, Weak};
use std::time::Duration;

use bytes::Bytes;
use futures::future::join_all;
use holdfast_plan::write::WrittenFile;
use holdfast_protocol::{ErrorCode, QueryError, QueryId};
use holdfast_tables::error::Result;
use holdfast_tables::storage::Storage;
use itertools::Itertools;
use parking_lot::Mutex;

use super::summary::Summary;
use super::table::{Counters, advance_main, record_tokens};
use super::{Base, Commit, Intent, Operation, Settled, TableCommitter, TableWrite, Unsettled, Verdict};
use crate::iceberg::{TableMetadata, Update};

const MOST_APPENDS: usize = 48;
/// An append whose files' descriptions take more is committed alone, since a group has the memory of one commit.
const MOST_BYTES: usize = 64 << 10;

/// An append that another commit of this coordinator may make.
#[derive(Debug)]
pub(crate) struct Append {
    pub intent: Intent,
    pub query: QueryId,
    files: Arc<[WrittenFile]>,
    status: Mutex<Status>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Status {
    /// No group has made it, and none will.
    NotMade,
    /// A record with it has been offered to the log, and may be there or yet arrive.
    Offered,
    /// It is made, and may be acknowledged.
    Applied,
}

impl Append {
    /// `None` for any other write, and for one that an earlier try may have made.
    pub fn of(commit: &Commit) -> Option<Arc<Self>> {
        let Operation::Write(write) = &commit.intent.operation else { return None };
        let files = commit.files.clone().ok().filter(|_| matches!(write.base, Base::Append) && !commit.in_doubt)?;
        (files.iter().map(WrittenFile::memory_bytes).sum::<usize>() <= MOST_BYTES).then(|| {
            let status = Mutex::new(Status::NotMade);
            Arc::new(Self { intent: commit.intent.clone(), query: commit.query.clone(), files, status })
        })
    }

    pub fn set_status(&self, status: Status) {
        *self.status.lock() = status;
    }

    /// The outcome of its try, unless that has yet to commit it.
    pub fn outcome(&self) -> Option<Result<Settled, Unsettled>> {
        let in_doubt = || QueryError::new(ErrorCode::CatalogUnavailable, "a commit of several appends was cut short");
        match *self.status.lock() {
            Status::NotMade => None,
            Status::Offered => Some(Err(Unsettled::InDoubt(in_doubt()))),
            Status::Applied => Some(Ok(Verdict::Applied.into())),
        }
    }

    fn write(&self) -> &TableWrite {
        let Operation::Write(write) = &self.intent.operation else { unreachable!("an append writes a table") };
        write
    }

    /// The warehouse, the name and the table that it means.
    fn target(&self) -> impl Eq {
        (&self.intent.root, &self.intent.schema, &self.intent.name, &self.write().uuid)
    }
}

/// The appends whose tries are waiting for their turn, in the order of their arrival.
#[derive(Debug, Default)]
pub(crate) struct WaitingAppends(Mutex<Vec<Weak<Append>>>);

impl WaitingAppends {
    /// The append waits until a group takes it, or the result is dropped.
    pub fn join(&self, commit: &Commit) -> Option<Arc<Append>> {
        let (append, mut waiting) = (Append::of(commit)?, self.0.lock());
        waiting.retain(|other| other.strong_count() > 0);
        waiting.push(Arc::downgrade(&append));
        Some(append)
    }

    /// Moves those that are for the same table as `leader` to its `followers`.
    pub fn take(&self, leader: &Append, followers: &mut Vec<Arc<Append>>) {
        self.0.lock().retain(|waiting| {
            let Some(append) = waiting.upgrade() else { return false };
            let is_taken = followers.len() + 1 < MOST_APPENDS
                && append.target() == leader.target()
                && followers.iter().map(Arc::as_ref).chain([leader]).all(|it| it.intent.token != append.intent.token);
            followers.extend(is_taken.then_some(append));
            !is_taken
        });
    }
}

/// Returns the updates that add a snapshot for each of `appends`, and the files that it has written for those. It leaves
/// none behind if it fails. The caller must first have looked for the receipt of each.
pub(crate) async fn append_all(
    storage: &Storage,
    leader: &Commit<'_>,
    appends: &[Arc<Append>],
    table: &TableMetadata,
) -> Result<(Vec<Update>, Vec<String>)> {
    let commits = Vec::from_iter(appends.iter().map(|append| {
        let Append { intent, query, files, .. } = append.as_ref();
        Commit { intent, query, files: Ok(files.clone()), note: Bytes::new(), lasted: Duration::ZERO, ..*leader }
    }));
    let members = commits.iter().zip(appends).map(|(commit, it)| TableCommitter::new(storage, commit, it.write()));
    let mut members = members.map(TableCommitter::in_warehouse).collect_vec();
    let updates = add_snapshots(&mut members, appends, table).await;
    if updates.is_err() {
        join_all(members.iter_mut().map(TableCommitter::withdraw)).await;
    }
    Ok((updates?, members.iter_mut().flat_map(TableCommitter::take_files).collect()))
}

async fn add_snapshots(
    members: &mut [TableCommitter<'_>],
    appends: &[Arc<Append>],
    table: &TableMetadata,
) -> Result<Vec<Update>> {
    members.iter().try_for_each(|member| member.check_fit(table))?;
    let manifests =
        members.iter_mut().zip(appends).enumerate().map(async |(position, (member, append))| match position {
            0 => member.manifests_after_append(table, &append.files).await,
            _ => member.manifests(table, &append.files).await,
        });
    let manifests = join_all(manifests.collect_vec()).await;

    let (mut parent, mut counters) = (table.current_snapshot().map(|it| it.as_ref().clone()), Counters::of(table));
    let (mut listed, mut drafts) = (Vec::new(), Vec::new());
    for ((member, append), added) in members.iter_mut().zip(appends).zip(manifests) {
        listed.splice(0..0, added?);
        let snapshot = member.compose(table, parent.as_ref(), counters, &mut listed, &Summary::of_added(&append.files));
        (parent, counters) = (Some(snapshot.clone()), Counters::after(&snapshot));
        drafts.push(member.store(table, snapshot, listed.clone(), &append.files));
    }

    let (mut updates, mut time_ms) = (Vec::new(), 0);
    for snapshot in join_all(drafts).await {
        let mut snapshot = snapshot?;
        time_ms = snapshot.timestamp_ms.max(time_ms + 1);
        snapshot.timestamp_ms = time_ms;
        updates.extend(advance_main(table, snapshot));
    }
    updates.push(record_tokens(table, appends.iter().rev().map(|append| &append.intent)));
    Ok(updates)
}
