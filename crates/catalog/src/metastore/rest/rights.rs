//! Remembers which tables this coordinator may commit to, so that only its first commit to each needs a probe.

use std::time::Duration;

use bytes::Bytes;
use holdfast_commit::Answer;
use holdfast_protocol::ErrorCode;
use holdfast_tables::error::Result;
use moka::sync::Cache;

use super::RestCatalog;

const REMEMBERED_FOR: Duration = Duration::from_secs(600);
const MOST_TABLES: u64 = 10_000;

pub fn new_cache() -> Cache<String, ()> {
    Cache::builder().time_to_live(REMEMBERED_FOR).max_capacity(MOST_TABLES).build()
}

impl RestCatalog {
    /// A catalog that nobody signs in to grants no rights. SeaweedFS takes the key that has written the table's files.
    pub(super) async fn may_lack_right(&self, uuid: &str) -> Result<bool> {
        let is_unproved = self.client.signs_in() && !self.writable_tables.contains_key(uuid);
        Ok(is_unproved && self.client.seaweed_bucket().await?.is_none())
    }

    pub(super) fn note_answer_to_commit(&self, uuid: &str, answer: &Result<Bytes, Answer>) {
        match answer {
            Ok(_) => self.writable_tables.insert(uuid.to_owned(), ()),
            Err(Answer::Refused(error) | Answer::Barred(error)) if error.code == ErrorCode::PermissionDenied => {
                self.writable_tables.invalidate(uuid);
            }
            Err(_) => {}
        }
    }
}
