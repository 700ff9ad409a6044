//! Publishes the files of an `UNLOAD`. Any number of tries may run, also side by side, since all do the same.
//!
//! 1. The public names follow from the log's list of files, so a late copy can only repeat one that was made.
//! 2. The place is locked and found empty before the log says [`PUBLISHING`]. No later try asks again.
//! 3. Files are taken back only after the log says [`WITHDRAWING`], so a deposed owner cannot undo its successor's work.

use bytes::Bytes;
use futures::{StreamExt, stream};
use holdfast_plan::write::WrittenFile;
use holdfast_protocol::{Lock, QueryError};
use holdfast_tables::error::Result;
use holdfast_tables::storage::{Storage, parse_address};
use itertools::Itertools;
use xxhash_rust::xxh3::xxh3_64;

use super::Export;
use crate::write::{Commit, Intent, Settled, Unsettled, Verdict, will_pass};

/// Commits to catalogs read both notes as ones that hold nothing.
const PUBLISHING: Bytes = Bytes::from_static(br#"{"unload":"publishing"}"#);
const WITHDRAWING: Bytes = Bytes::from_static(br#"{"unload":"withdrawing"}"#);
const COPIES_AT_ONCE: usize = 32;

impl Export {
    pub(in crate::write) async fn commit(&self, commit: &Commit<'_>, storage: &Storage) -> Result<Settled, Unsettled> {
        let (intent, has_begun) = (commit.intent, !commit.note.is_empty());
        let files = match (self.published_rows(intent, storage).await, &commit.files) {
            (Ok(Some(_)), _) => return Ok(self.applied(intent, storage).await),
            (Ok(None), Ok(files)) => files,
            (Err(error), _) if has_begun => return in_doubt(commit, error),
            (_, Err(error)) if has_begun => return in_doubt(commit, error.clone()),
            (Err(error), _) => return commit.retry_or_refuse(error).await,
            (_, Err(error)) => return commit.retry_or_refuse(error.clone()).await,
        };
        if !has_begun {
            commit.fence.lock(&intent.token, &self.locks(intent)?).await?;
            if let Err(error) = self.check_empty(storage).await {
                return commit.retry_or_refuse(error).await;
            }
            commit.fence.note(PUBLISHING).await?;
        }
        let names = self.public_names(intent, files);
        if commit.note == WITHDRAWING {
            return self.withdraw(commit, &names, intent.conflict("could not take the files"), storage).await;
        }
        let copies =
            Vec::from_iter(files.iter().zip(&names).map(|(file, name)| self.publish(intent, file, name, storage)));
        // No copy may be under way when the files are taken back.
        let outcomes: Vec<_> = stream::iter(copies).buffer_unordered(COPIES_AT_ONCE).collect().await;
        match outcomes.into_iter().try_collect() {
            Ok(()) => {}
            Err(error) if will_pass(&error) && !commit.is_overdue => return Err(Unsettled::InDoubt(error)),
            Err(error) => {
                commit.fence.note(WITHDRAWING).await.map_err(Unsettled::InDoubt)?;
                return self.withdraw(commit, &names, error, storage).await;
            }
        }
        commit.fence.check().await.map_err(Unsettled::InDoubt)?;
        match self.mark_success(intent, files.iter().map(|file| file.rows).sum(), storage).await {
            Ok(()) => Ok(self.applied(intent, storage).await),
            Err(error) => in_doubt(commit, error),
        }
    }

    /// The collector removes whatever staged files this leaves.
    async fn applied(&self, intent: &Intent, storage: &Storage) -> Settled {
        if let Err(error) = self.remove_staged(intent, storage).await {
            tracing::warn!(%error, place = self.place, "the staged files of an UNLOAD are left for later");
        }
        Verdict::Applied.into()
    }

    /// The staged files go first, so that no late copy finds its source.
    async fn withdraw(
        &self,
        commit: &Commit<'_>,
        names: &[String],
        cause: QueryError,
        storage: &Storage,
    ) -> Result<Settled, Unsettled> {
        let removed = async {
            self.remove_staged(commit.intent, storage).await?;
            self.remove_published(names, storage).await
        };
        match removed.await {
            Ok(()) => Ok(Verdict::Refused(cause).into()),
            Err(error) => in_doubt(commit, error),
        }
    }

    /// No two statements commit to one place at once, nor to a place and one within it.
    fn locks(&self, intent: &Intent) -> Result<Vec<Lock>> {
        let place = parse_address(&self.place)?.real().to_string();
        let lock =
            |folder: &str, group: &str| Lock { name: xxh3_64(folder.as_bytes()), group: xxh3_64(group.as_bytes()) };
        let place = place.trim_end_matches('/');
        let above = place.match_indices('/').map(|(end, _)| lock(&place[..end], "unloads within"));
        Ok(above.chain([lock(place, &intent.token)]).collect())
    }

    /// A ledger that was restored runs the same intent again, and its files get other names.
    fn public_names(&self, intent: &Intent, files: &[WrittenFile]) -> Vec<String> {
        let hash = xxh3_64(files.iter().map(|file| &file.name).chain([&intent.token]).join("/").as_bytes());
        let digits = files.len().to_string().len().max(5);
        (0..files.len()).map(|number| format!("{hash:016x}-{number:0digits$}.{}", self.extension)).collect()
    }
}

/// The outcome of a try that has failed when some files may be public.
fn in_doubt(commit: &Commit<'_>, error: QueryError) -> Result<Settled, Unsettled> {
    match will_pass(&error) && !commit.is_overdue {
        true => Err(Unsettled::InDoubt(error)),
        false => {
            Ok(commit.intent.unknown(&format!("its files are complete only if it has _SUCCESS: {}", error.message)))
        }
    }
}
