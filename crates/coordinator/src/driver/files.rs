//! The owner's own try at the files that its workers could not read.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use holdfast_plan::body::Assignment;
use holdfast_protocol::{AttemptId, QueryId, codec};
use itertools::Itertools;
use tokio::time::timeout;

use super::{Effects, Event};

const READS_AT_ONCE: usize = 32;
const GIVE_UP_AFTER: Duration = Duration::from_secs(10);

impl Effects {
    pub(super) async fn try_files(self: Arc<Self>, query: QueryId, attempt: AttemptId, splits: Bytes) {
        let are_readable = timeout(GIVE_UP_AFTER, self.can_read(&splits)).await.unwrap_or(false);
        tracing::info!(%query, %attempt, are_readable, "tried the files that the workers were refused");
        self.driver.post(Event::FilesTried { query, attempt, are_readable }).await;
    }

    async fn can_read(&self, splits: &Bytes) -> bool {
        let Ok(assignment) = codec::decode::<Assignment>(splits) else { return false };
        let files = assignment.files().unique_by(|file| file.url.clone());
        let reads = Vec::from_iter(files.map(|file| file.read_first_byte(self.catalogs.storage())));
        stream::iter(reads).buffer_unordered(READS_AT_ONCE).try_collect::<()>().await.is_ok()
    }
}
