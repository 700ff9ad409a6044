//! Lets callers that ask the same question at about the same time share one request.
//!
//! A caller only ever joins a look that has not begun, so the answer has every change that was made before the call.
//! Nothing is cached. The key must name all that the answer depends on, credentials included.
//!
//! A look begins at once if no other of its key is under way. Otherwise it gathers callers for a time that grows with
//! the number under way. So one slow answer holds up only its own callers, and a slower service gets fewer requests.

use std::collections::HashMap;
use std::hash::Hash;
use std::sync::{Arc, Weak};
use std::time::Duration;

use holdfast_interrupt::shielded;
use parking_lot::Mutex;
use tokio::sync::watch;

use crate::error::{Result, internal};
use crate::throttle::{current_submitter, with_submitter};

/// How long a look gathers callers, for each look of its key that is under way.
const GATHER_FOR: Duration = Duration::from_millis(10);

type Answer<V> = watch::Sender<Option<Result<V>>>;

pub struct SharedLooks<K, V>(Arc<Mutex<HashMap<K, Looks<V>>>>);

/// The looks of one key.
struct Looks<V> {
    /// The one that has not begun, if there is one.
    next: Weak<Answer<V>>,
    /// Each look that is under way holds a receiver of this.
    under_way: watch::Sender<()>,
}

impl<K: Clone + Eq + Hash + Send + 'static, V: Clone + Send + Sync + 'static> SharedLooks<K, V> {
    /// The answer of `look`, or of another caller's. It runs in a task of its own, for as long as anybody waits for it.
    pub async fn get<F>(&self, key: K, look: impl FnOnce(&K) -> F) -> Result<V>
    where
        F: Future<Output = Result<V>> + Send + 'static,
    {
        let mut answer = shielded(|| self.join(key, look));
        let answer = answer.wait_for(Option::is_some).await.ok().and_then(|answer| answer.clone());
        answer.unwrap_or_else(|| Err(internal("a look at a table has crashed")))
    }

    fn join<F>(&self, key: K, look: impl FnOnce(&K) -> F) -> watch::Receiver<Option<Result<V>>>
    where
        F: Future<Output = Result<V>> + Send + 'static,
    {
        let mut all = self.0.lock();
        let looks =
            all.entry(key.clone()).or_insert_with(|| Looks { next: Weak::new(), under_way: Default::default() });
        if let Some(next) = looks.next.upgrade() {
            return next.subscribe();
        }
        let (answer, under_way) = (Arc::new(Answer::new(None)), looks.under_way.clone());
        let receiver = answer.subscribe();
        looks.next = Arc::downgrade(&answer);
        drop(all);
        let look = Box::pin(with_submitter(current_submitter(), look(&key)));
        tokio::spawn(self.clone().run(key, under_way, answer, look));
        receiver
    }

    async fn run(
        self,
        key: K,
        under_way: watch::Sender<()>,
        answer: Arc<Answer<V>>,
        look: impl Future<Output = Result<V>>,
    ) {
        let _ = tokio::time::timeout(GATHER_FOR * under_way.receiver_count() as u32, under_way.closed()).await;
        let counted = under_way.subscribe();
        self.0.lock().entry(key.clone()).and_modify(|looks| looks.next = Weak::new());
        let found = tokio::select! {
            found = look => Some(found),
            () = answer.closed() => None,
        };
        drop(counted);
        let mut all = self.0.lock();
        if all.get(&key).is_some_and(|looks| looks.under_way.is_closed() && looks.next.strong_count() == 0) {
            all.remove(&key);
        }
        drop(all);
        answer.send_replace(found);
    }
}

impl<K, V> Default for SharedLooks<K, V> {
    fn default() -> Self {
        Self(Arc::default())
    }
}

impl<K, V> Clone for SharedLooks<K, V> {
    fn clone(&self) -> Self {
        Self(self.0.clone())
    }
}

impl<K, V> std::fmt::Debug for SharedLooks<K, V> {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.write_str("SharedLooks")
    }
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};

    use futures::future::join_all;
    use tokio::sync::oneshot;

    use super::*;

    #[tokio::test]
    async fn callers_share_a_look_only_if_it_begins_after_they_came_and_none_waits_for_an_earlier_one() {
        let (looks, begun) = (SharedLooks::default(), Arc::new(AtomicUsize::new(0)));
        let count = |_: &_| {
            let begun = begun.clone();
            async move { Ok(begun.fetch_add(1, SeqCst)) }
        };
        let ((has_begun, wait_until_begun), (alive, wait_until_dropped)) =
            (oneshot::channel(), oneshot::channel::<()>());
        let hanging = looks.get("t", |_| async move {
            let _alive = (alive, has_begun.send(()));
            std::future::pending().await
        });
        let later = async {
            wait_until_begun.await.unwrap();
            let together = join_all(["t", "t", "t", "other"].map(|key| looks.get(key, count))).await;
            (together, looks.get("t", count).await)
        };
        tokio::select! {
            _ = hanging => unreachable!(),
            answers = later => assert_eq!(answers, (vec![Ok(1), Ok(1), Ok(1), Ok(0)], Ok(2))),
        }
        wait_until_dropped.await.unwrap_err();
        assert!(looks.0.lock().is_empty());
    }
}
