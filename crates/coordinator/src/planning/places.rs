//! A number of places, of which no user gets more than a share, and at which users take turns.

use std::collections::HashMap;
use std::hash::Hash;
use std::sync::{Arc, Weak};

use futures::future::OptionFuture;
use parking_lot::Mutex;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

pub struct Places {
    all: Arc<Semaphore>,
    share: usize,
    users: InUse<String, Account>,
}

/// Of one user.
struct Account {
    own: Arc<Semaphore>,
    /// Held by the one of the user's statements that waits among other users'.
    turn: tokio::sync::Mutex<()>,
    /// Held by the one of the user's new statements that waits among those that have begun.
    entry: tokio::sync::Mutex<()>,
}

pub struct Place {
    _permits: [OwnedSemaphorePermit; 2],
    _of: (Arc<Account>, Arc<Places>),
}

/// Values that last for as long as somebody holds them.
pub struct InUse<K, V>(Mutex<HashMap<K, Weak<V>>>);

impl<K: Clone + Eq + Hash, V> InUse<K, V> {
    pub fn new() -> Self {
        Self(Mutex::default())
    }

    pub fn get(&self, key: &K, make: impl FnOnce() -> V) -> Arc<V> {
        let mut values = self.0.lock();
        values.get(key).and_then(Weak::upgrade).unwrap_or_else(|| {
            let value = Arc::new(make());
            values.retain(|_, value| value.strong_count() > 0);
            values.insert(key.clone(), Arc::downgrade(&value));
            value
        })
    }
}

impl Places {
    pub fn new(all: usize, least_share: usize) -> Self {
        Self { all: Arc::new(Semaphore::new(all)), share: (all * 3 / 4).max(least_share), users: InUse::new() }
    }

    fn account(&self, user: &str) -> Arc<Account> {
        self.users.get(&user.into(), || {
            let (turn, entry) = Default::default();
            Account { own: Arc::new(Semaphore::new(self.share)), turn, entry }
        })
    }

    pub fn try_take(self: Arc<Self>, user: &str, permits: u32) -> Option<Place> {
        let account = self.account(user);
        let take = |from: &Arc<Semaphore>| from.clone().try_acquire_many_owned(permits).ok();
        Some(Place { _permits: [take(&account.own)?, take(&self.all)?], _of: (account, self) })
    }

    /// A statement that has begun goes before its user's new ones, so a backlog waits as mere text.
    pub async fn take(self: Arc<Self>, user: &str, is_new: bool) -> Place {
        let account = self.account(user);
        let take = async |from: Arc<Semaphore>| from.acquire_owned().await.expect("it is never closed");
        let permits = {
            let _entry = OptionFuture::from(is_new.then(|| account.entry.lock())).await;
            let _turn = account.turn.lock().await;
            [take(account.own.clone()).await, take(self.all.clone()).await]
        };
        Place { _permits: permits, _of: (account, self) }
    }
}
