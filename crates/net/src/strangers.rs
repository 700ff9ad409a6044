//! The connections that have not yet shown a token or the cluster secret.
//!
//! Anybody can open such a connection and say nothing. So when the port has no room for a new one, the oldest of these
//! makes way, and they can never keep a user or another node out.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;
use tokio_util::sync::CancellationToken;

/// Time enough for an honest client's handshake and first request, however many arrive at once.
const GRACE: Duration = Duration::from_secs(1);

#[derive(Clone, Default)]
pub(crate) struct Strangers(Arc<Mutex<Arrivals>>);

#[derive(Default)]
struct Arrivals {
    count: u64,
    waiting: BTreeMap<u64, (Instant, CancellationToken)>,
}

/// One connection's standing. It travels with each of its requests.
pub(crate) struct Caller {
    strangers: Strangers,
    number: u64,
    is_known: AtomicBool,
    pub address: SocketAddr,
    pub evicted: CancellationToken,
}

impl Strangers {
    pub fn admit(&self, address: SocketAddr) -> Arc<Caller> {
        let (mut arrivals, evicted) = (self.0.lock(), CancellationToken::new());
        arrivals.count += 1;
        let number = arrivals.count;
        arrivals.waiting.insert(number, (Instant::now(), evicted.clone()));
        Arc::new(Caller { strangers: self.clone(), number, is_known: false.into(), address, evicted })
    }

    /// Closes the oldest, if it has had its time to speak. Says whether it did.
    pub fn evict_one(&self) -> bool {
        let mut arrivals = self.0.lock();
        let oldest = arrivals.waiting.first_entry().filter(|oldest| oldest.get().0.elapsed() >= GRACE);
        oldest.map(|oldest| oldest.remove().1.cancel()).is_some()
    }
}

impl Caller {
    /// Asks `has_credentials` only until it has once said yes.
    pub fn vouch_if(&self, has_credentials: impl FnOnce() -> bool) {
        if !self.is_known.load(Relaxed) && has_credentials() {
            self.is_known.store(true, Relaxed);
            self.strangers.0.lock().waiting.remove(&self.number);
        }
    }
}

impl Drop for Caller {
    fn drop(&mut self) {
        self.vouch_if(|| true);
    }
}
