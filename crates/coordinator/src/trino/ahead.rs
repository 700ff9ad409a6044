//! Encodes the next page of a result while the client is still parsing this one.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use holdfast_protocol::QueryId;
use parking_lot::Mutex;
use tokio::sync::oneshot;
use tokio_util::task::AbortOnDropHandle;

use super::document::encode_rows;
use super::{Trino, batches_of};
use crate::json::{bounded, in_background};
use crate::service::NumberedPage;

/// For all readers together.
const MOST_PAGES: usize = 16;
const MOST_PAGE_BYTES: usize = 16 << 20;
/// A client that takes longer to ask gains little.
const KEPT_FOR: Duration = Duration::from_secs(5);

/// The query, the page, and whether the client knows precisions.
type Key = (QueryId, u64, bool);

#[derive(Default)]
pub struct EncodedAhead(Mutex<HashMap<Key, Encoding>>);

struct Encoding {
    rows: oneshot::Receiver<Bytes>,
    /// Encodes the page, and later forgets it if nobody has asked.
    _task: AbortOnDropHandle<()>,
}

impl EncodedAhead {
    /// The rows of a page that the caller has read, and so may see.
    pub async fn take(&self, page: &NumberedPage, knows_precisions: bool) -> Option<Bytes> {
        let mut encoding = self.0.lock().remove(&(page.log.id.clone(), page.number, knows_precisions))?;
        (&mut encoding.rows).await.ok()
    }
}

/// Starts on the page after `page`, if that is being fetched and there is room.
pub fn encode_next(trino: &Arc<Trino>, user: &str, page: &NumberedPage, knows_precisions: bool) {
    let (log, number) = (page.log.clone(), page.number + 1);
    let Some(next) = trino.service.results.reader().peek(&log.id, number) else { return };
    let mut all = trino.encoded_ahead.0.lock();
    if all.len() >= MOST_PAGES {
        return;
    }
    let (key, (encoded, rows)) = ((log.id.clone(), number, knows_precisions), oneshot::channel());
    let (trino, user, own_key) = (trino.clone(), user.to_owned(), key.clone());
    let encode = async move {
        let next = next.await?;
        let encode = move || encode_rows(&log.acceptance.columns, &batches_of(&next, number)?, knows_precisions);
        let rows = in_background(&user, || bounded(encode)).await.ok()?;
        encoded.send(Some(rows).filter(|rows| rows.len() <= MOST_PAGE_BYTES)?).ok()
    };
    let task = tokio::spawn(async move {
        // After a failure, the request encodes the page itself, and reports what is wrong.
        encode.await;
        tokio::time::sleep(KEPT_FOR).await;
        trino.encoded_ahead.0.lock().remove(&own_key);
    });
    all.insert(key, Encoding { rows, _task: AbortOnDropHandle::new(task) });
}
