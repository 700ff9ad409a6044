//! The scheduler's requests to the store, for outputs that were saved without its hearing of it.

use std::sync::Arc;
use std::time::Duration;

use futures::future::try_join_all;
use holdfast_protocol::{QueryId, Save};
use holdfast_shuffle::{ShuffleError, list_saved, read_report};
use object_store::ObjectStore;
use tokio::sync::Semaphore;
use tokio::time::timeout;

use super::{Effects, Event};

/// For all of a coordinator's queries, which paces a mass takeover.
const REQUESTS_AT_ONCE: usize = 128;
/// A query stops waiting much sooner. This only frees the way for another try.
const GIVE_UP_AFTER: Duration = Duration::from_secs(60);

pub struct StoreSearch {
    store: Arc<dyn ObjectStore>,
    turns: Semaphore,
}

impl StoreSearch {
    pub fn new(store: Arc<dyn ObjectStore>) -> Self {
        Self { store, turns: Semaphore::new(REQUESTS_AT_ONCE) }
    }
}

impl Effects {
    pub(super) async fn list_saved(self: Arc<Self>, query: QueryId) {
        let list = async {
            let _turn = self.search.turns.acquire().await;
            let listing = list_saved(&*self.search.store, &query).await?;
            Ok(Event::Listed { query: query.clone(), listing })
        };
        self.answer(&query, list).await;
    }

    pub(super) async fn read_saved(self: Arc<Self>, query: QueryId, outputs: Vec<Save>) {
        let read = async |save: Save| {
            let _turn = self.search.turns.acquire().await;
            match read_report(&*self.search.store, &query, save).await {
                Ok(report) => Ok((save.id, Some(report))),
                Err(error) if error.is_loss() => Ok((save.id, None)),
                Err(error) => Err(error),
            }
        };
        let reads = try_join_all(outputs.into_iter().map(read));
        self.answer(&query, async { Ok(Event::Read { query: query.clone(), reports: reads.await? }) }).await;
    }

    async fn answer(&self, query: &QueryId, request: impl Future<Output = Result<Event, ShuffleError>>) {
        let error = match timeout(GIVE_UP_AFTER, request).await {
            Ok(Ok(event)) => return self.driver.post(event).await,
            Ok(Err(error)) => error.to_string(),
            Err(elapsed) => elapsed.to_string(),
        };
        tracing::warn!(%query, error, "could not search the store for saved outputs");
        self.driver.post(Event::SearchFailed(query.clone())).await;
    }
}
