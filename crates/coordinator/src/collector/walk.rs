//! A listing that is read a slice at a time, so that a sweep's work does not grow with the number of objects.

use futures::stream::BoxStream;
use futures::{StreamExt, TryStreamExt};
use object_store::{ObjectMeta, ObjectStore, Result};
use parking_lot::Mutex;

const OBJECTS_IN_A_SLICE: usize = 5000;

#[derive(Default)]
pub struct Walk(Mutex<Option<BoxStream<'static, Result<ObjectMeta>>>>);

impl Walk {
    /// The next objects under `root`. After the last of them, or an error, it begins again.
    pub async fn next_slice(&self, store: &dyn ObjectStore, root: &str) -> Result<Vec<ObjectMeta>> {
        let mut listing = self.0.lock().take().unwrap_or_else(|| store.list(Some(&root.into())));
        let slice: Vec<_> = listing.by_ref().take(OBJECTS_IN_A_SLICE).try_collect().await?;
        *self.0.lock() = (slice.len() == OBJECTS_IN_A_SLICE).then_some(listing);
        Ok(slice)
    }
}

#[tokio::test]
async fn it_goes_on_where_it_stopped_and_then_begins_again() {
    let (store, walk) = (object_store::memory::InMemory::new(), Walk::default());
    for number in 0..OBJECTS_IN_A_SLICE + 7 {
        object_store::ObjectStoreExt::put(&store, &format!("pages/{number}").into(), "".into()).await.unwrap();
    }
    for expected in [OBJECTS_IN_A_SLICE, 7, OBJECTS_IN_A_SLICE] {
        assert_eq!(walk.next_slice(&store, "pages").await.unwrap().len(), expected);
    }
}
