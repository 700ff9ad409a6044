//! Credentials that a catalog vends for one table, and that expire.
//!
//! A plan never holds them, only the name of a *grant*. Whoever reads a file asks for that grant's credentials when it
//! needs them. So no secret is in the ledger, a takeover has nothing to hand over, and a query may outlive any number.

use std::collections::HashMap;
use std::fmt::Debug;
use std::sync::Arc;
use std::time::Duration;

use futures::future::BoxFuture;
use holdfast_store::{Address, Credentials, Properties, Renewal, Transport, Volume};
use moka::sync::Cache;
use object_store::ObjectStore;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::time::Instant;

use crate::error::{Result, internal};

const REMEMBERED_GRANTS: u64 = 10_000;
/// Between two tries to renew credentials that still work.
const RENEWAL_PAUSE: Duration = Duration::from_secs(1);

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Vended {
    /// Each for the URLs that begin so. The longest prefix wins.
    pub by_prefix: Vec<(String, Properties)>,
    /// From now. It only says when to ask again: it is the store that decides whether they have expired.
    pub life: Duration,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Wanted {
    pub grant: Arc<str>,
    /// The store has refused the last ones, so none from a cache will do.
    pub was_refused: bool,
}

pub trait Vendor: Debug + Send + Sync {
    fn credentials(&self, wanted: Wanted) -> BoxFuture<'_, Result<Vended>>;
}

/// By the position of their prefix, if any fits, and their volume.
type Stores = HashMap<(Option<usize>, Volume), Arc<dyn ObjectStore>>;

/// One set of credentials, and the clients that use it.
#[derive(Debug)]
pub struct Lease {
    by_prefix: Vec<(String, Properties)>,
    expiry: Instant,
    renewal: Mutex<Instant>,
    stores: Mutex<Stores>,
}

impl Lease {
    fn new(Vended { by_prefix, life }: Vended) -> Arc<Self> {
        let now = Instant::now();
        Arc::new(Self { by_prefix, expiry: now + life, renewal: Mutex::new(now + life / 2), stores: Mutex::default() })
    }

    /// The position of the longest prefix that the address has.
    fn position_of(&self, address: &Address) -> Option<usize> {
        let url = address.to_string();
        let fitting = self.by_prefix.iter().enumerate().filter(|(_, (prefix, _))| url.starts_with(prefix));
        fitting.max_by_key(|(_, (prefix, _))| prefix.len()).map(|(position, _)| position)
    }

    pub(crate) fn properties(&self, address: &Address) -> Properties {
        self.position_of(address).map(|position| self.by_prefix[position].1.clone()).unwrap_or_default()
    }

    /// True for one caller in each pause.
    fn takes_turn_to_renew(&self) -> bool {
        let (mut renewal, now) = (self.renewal.lock(), Instant::now());
        let is_due = *renewal <= now;
        if is_due {
            *renewal = now + RENEWAL_PAUSE;
        }
        is_due
    }
}

#[derive(Debug, Default)]
struct Slot {
    lease: Mutex<Option<Arc<Lease>>>,
    /// Makes one request of many, and keeps its failure for those who waited for it.
    asking: tokio::sync::Mutex<Option<(Instant, holdfast_protocol::QueryError)>>,
}

#[derive(Clone, Debug)]
pub struct Leases {
    vendor: Arc<dyn Vendor>,
    /// Shared, so that new credentials cost no new connections.
    transport: Transport,
    slots: Cache<Arc<str>, Arc<Slot>>,
}

impl Leases {
    pub fn new(vendor: Arc<dyn Vendor>, retry_for: Duration) -> Self {
        Self { vendor, transport: Transport::shared(retry_for), slots: Cache::new(REMEMBERED_GRANTS) }
    }

    /// It waits only if it has none that still work. Those past half their life are renewed in the background.
    pub async fn current(&self, grant: &Arc<str>) -> Result<Arc<Lease>> {
        let held = self.slots.get_with_by_ref(grant, Arc::default).lease.lock().clone();
        let Some(lease) = held.clone().filter(|lease| Instant::now() < lease.expiry) else {
            return self.replace(grant, held.as_ref(), false).await;
        };
        if lease.takes_turn_to_renew() {
            let (leases, grant) = (self.clone(), grant.clone());
            tokio::spawn(async move { leases.replace(&grant, held.as_ref(), false).await });
        }
        Ok(lease)
    }

    pub async fn replace(&self, grant: &Arc<str>, old: Option<&Arc<Lease>>, was_refused: bool) -> Result<Arc<Lease>> {
        let (slot, began) = (self.slots.get_with_by_ref(grant, Arc::default), Instant::now());
        let mut failure = slot.asking.lock().await;
        if let Some(newer) = slot.lease.lock().clone().filter(|held| !old.is_some_and(|old| Arc::ptr_eq(old, held))) {
            return Ok(newer);
        }
        if let Some((_, error)) = failure.as_ref().filter(|(time, _)| *time > began) {
            return Err(error.clone());
        }
        let vended = self.vendor.credentials(Wanted { grant: grant.clone(), was_refused }).await;
        let lease = Lease::new(vended.inspect_err(|error| *failure = Some((Instant::now(), error.clone())))?);
        *slot.lease.lock() = Some(lease.clone());
        Ok(lease)
    }

    /// Sends a request, and again with new credentials if the store refuses the present ones. The outer error is the vendor's.
    pub async fn send<T, F: Future<Output = object_store::Result<T>>>(
        &self,
        grant: &Arc<str>,
        address: &Address,
        request: impl Fn(Arc<dyn ObjectStore>) -> F,
    ) -> Result<object_store::Result<T>> {
        let lease = self.current(grant).await?;
        match request(self.store(&lease, address)?).await {
            Err(error) if may_have_expired(&error) => {}
            response => return Ok(response),
        }
        let lease = self.replace(grant, Some(&lease), true).await?;
        Ok(request(self.store(&lease, address)?).await)
    }

    fn store(&self, lease: &Lease, address: &Address) -> Result<Arc<dyn ObjectStore>> {
        let (mut stores, key) = (lease.stores.lock(), (lease.position_of(address), address.volume.clone()));
        if let Some(store) = stores.get(&key) {
            return Ok(store.clone());
        }
        let store = self.open(lease, address, None)?;
        stores.insert(key, store.clone());
        Ok(store)
    }

    pub(crate) fn open(
        &self,
        lease: &Lease,
        address: &Address,
        renewal: Option<&Arc<dyn Renewal>>,
    ) -> Result<Arc<dyn ObjectStore>> {
        let credentials = Credentials { first: &lease.properties(address), renewal };
        // The library's complaint might quote them.
        holdfast_store::open_volume(&address.volume, self.transport.clone(), credentials)
            .map_err(|_| internal(format!("the catalog's credentials for {address} are malformed")))
    }
}

/// S3 answers an expired token with 400, which the library does not tell apart from other failures. Nor does it tell a
/// refused listing or batch of deletions.
pub(crate) fn may_have_expired(error: &object_store::Error) -> bool {
    use object_store::Error::*;
    let text = error.to_string();
    matches!(error, PermissionDenied { .. } | Unauthenticated { .. })
        || ["Token", "401 Unauthorized", "403 Forbidden"].iter().any(|sign| text.contains(sign))
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::Ordering::Relaxed;
    use std::sync::atomic::{AtomicBool, AtomicUsize};

    use futures::future::join_all;

    use super::*;

    #[derive(Debug, Default)]
    struct Counting {
        asked: AtomicUsize,
        is_down: AtomicBool,
    }

    impl Vendor for Counting {
        fn credentials(&self, _: Wanted) -> BoxFuture<'_, Result<Vended>> {
            Box::pin(async {
                self.asked.fetch_add(1, Relaxed);
                tokio::time::sleep(Duration::from_millis(5)).await;
                let vended = Vended { by_prefix: Vec::new(), life: Duration::from_secs(3600) };
                if self.is_down.load(Relaxed) { Err(internal("down")) } else { Ok(vended) }
            })
        }
    }

    #[tokio::test]
    async fn many_readers_make_one_request_whatever_becomes_of_it() {
        let (vendor, grant) = (Arc::new(Counting::default()), Arc::from("t"));
        let leases = Leases::new(vendor.clone(), Duration::ZERO);
        let first = join_all((0..9).map(|_| leases.current(&grant))).await.remove(0).unwrap();
        let second = join_all((0..9).map(|_| leases.replace(&grant, Some(&first), true))).await.remove(8).unwrap();
        assert!(!Arc::ptr_eq(&first, &second) && vendor.asked.load(Relaxed) == 2);

        vendor.is_down.store(true, Relaxed);
        let refused = join_all((0..9).map(|_| leases.replace(&grant, Some(&second), true))).await;
        assert!(refused.iter().all(Result::is_err) && vendor.asked.load(Relaxed) == 3);
        *second.renewal.lock() = Instant::now();
        assert!(Arc::ptr_eq(&leases.current(&grant).await.unwrap(), &second), "they serve until they expire");
    }
}
