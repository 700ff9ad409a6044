//! Memory for what is on its way in or out, of which no user can have more than a part.

use std::collections::HashMap;
use std::sync::{Arc, Weak};
use std::time::Duration;

use bytes::Bytes;
use holdfast_memory::SharedPart;
use holdfast_protocol::{ErrorCode, QueryError};
use parking_lot::Mutex;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

/// Trino's clients give up on a request after 30 seconds.
const LONGEST_WAIT: Duration = Duration::from_secs(10);
/// So little is never kept waiting for what other users hold.
pub(crate) const SMALL_BYTES: usize = 64 << 10;

pub struct Allowance {
    bytes_per_user: usize,
    all: Arc<Semaphore>,
    users: Mutex<HashMap<String, Weak<Semaphore>>>,
}

/// Part of an allowance, until it is dropped.
#[derive(Debug)]
pub struct Charge {
    own: OwnedSemaphorePermit,
    of_all: OwnedSemaphorePermit,
    most_bytes: usize,
}

impl Allowance {
    pub fn new(bytes_per_user: usize, bytes: usize) -> Self {
        Self { bytes_per_user, all: Arc::new(Semaphore::new(bytes)), users: Mutex::default() }
    }

    pub fn of(part: SharedPart) -> Self {
        Self::new(part.per_user.bytes() as usize, part.all.bytes() as usize)
    }

    /// Waits a while for room. What is larger than a user's part takes all of it.
    pub async fn charge(&self, user: &str, bytes: usize) -> Result<Charge, QueryError> {
        let bytes = bytes.min(self.bytes_per_user);
        let charging = async {
            let own = self.account(user).acquire_many_owned(bytes as u32).await.ok()?;
            let of_all = self.all.clone().acquire_many_owned(shared_part(bytes) as u32).await.ok()?;
            Some(Charge { own, of_all, most_bytes: self.bytes_per_user })
        };
        tokio::time::timeout(LONGEST_WAIT, charging).await.ok().flatten().ok_or_else(no_room)
    }

    fn account(&self, user: &str) -> Arc<Semaphore> {
        let mut users = self.users.lock();
        users.get(user).and_then(Weak::upgrade).unwrap_or_else(|| {
            let account = Arc::new(Semaphore::new(self.bytes_per_user));
            users.retain(|_, account| account.strong_count() > 0);
            users.insert(user.to_owned(), Arc::downgrade(&account));
            account
        })
    }
}

impl Charge {
    /// The same bytes, which are charged for as long as they live. It cannot wait, since they are there already.
    pub fn cover(mut self, bytes: Bytes) -> Result<Bytes, QueryError> {
        struct Covered {
            bytes: Bytes,
            _charge: Charge,
        }

        impl AsRef<[u8]> for Covered {
            fn as_ref(&self) -> &[u8] {
                &self.bytes
            }
        }

        let size = bytes.len().min(self.most_bytes);
        if size > SMALL_BYTES {
            for permit in [&mut self.own, &mut self.of_all] {
                let more = size.saturating_sub(permit.num_permits()) as u32;
                permit.merge(permit.semaphore().clone().try_acquire_many_owned(more).map_err(|_| no_room())?);
            }
        }
        Ok(Bytes::from_owner(Covered { bytes, _charge: self }))
    }
}

fn shared_part(bytes: usize) -> usize {
    if bytes > SMALL_BYTES { bytes } else { 0 }
}

fn no_room() -> QueryError {
    QueryError::new(ErrorCode::Overloaded, "too many large requests or pages are on their way; ask again")
}

#[tokio::test]
async fn a_user_waits_for_their_own_bytes_and_a_small_request_for_nobody_elses() {
    use futures::FutureExt;

    const MIB: usize = 1 << 20;
    let allowance = Allowance::new(2 * MIB, 3 * MIB);
    let charge = |user, bytes| allowance.charge(user, bytes).now_or_never().map(Result::unwrap);
    let page = charge("ann", 1).unwrap().cover(vec![0; 2 * MIB].into()).unwrap();
    let bobs = charge("bob", MIB).unwrap();
    assert!(charge("ann", 1).is_none() && charge("cat", MIB).is_none() && charge("cat", 100).is_some());
    assert!(bobs.cover(vec![0; 2 * MIB].into()).is_err());
    drop(page);
    assert!(charge("ann", 9 * MIB).is_some());
}
