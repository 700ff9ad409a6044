//! A port's connections, in one account for each user and one for all strangers.
//!
//! Anybody can open a connection and say nothing, or send a head that never ends. So whoever has too much makes way:
//! nobody's connections can fill the memory, or keep a user or another node out.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::io::{self, IoSlice};
use std::net::{IpAddr, SocketAddr};
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};
use std::task::{Context, Poll, ready};
use std::time::Duration;

use parking_lot::Mutex;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::net::TcpStream;
use tokio::time::{Instant, Sleep, sleep};
use tokio_util::sync::CancellationToken;

/// Time enough for an honest client's handshake and first request, however many arrive at once.
const GRACE: Duration = Duration::from_secs(1);
const MOST_STRANGERS: usize = 2048;
/// So many evictions of callers that showed no token in their grace are a flood, if no [`CALM`] lay between them.
const FLOOD_EVICTIONS: usize = 1024;
const CALM: Duration = Duration::from_secs(2);
/// How often a full port looks for a connection to evict.
pub(crate) const EVICTION_INTERVAL: Duration = Duration::from_millis(50);
/// Every connection has a buffer of this size, which their number bounds.
const LEAST_BUFFER_BYTES: usize = 8 << 10;
/// A buffer grows with the largest request up to this, and never shrinks. Trino's clients keep their prepared
/// statements in the head.
pub const MAX_HEAD_BYTES: usize = 408 << 10;
const STRANGERS_BUFFER_BYTES: usize = 16 << 20;
const USER_BUFFER_BYTES: usize = 128 << 20;
/// An answer that nobody reads holds its user's allowance.
const LONGEST_STALL: Duration = Duration::from_secs(60);

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(crate) enum Holder {
    /// Nothing has been read from it, so it has no buffer yet.
    Unread,
    /// It has not yet shown a token or the cluster secret.
    Stranger,
    User(String),
    /// Another node, or anybody at all where there are no users. It has no account.
    Trusted,
}

impl Holder {
    fn is_unknown(&self) -> bool {
        matches!(self, Self::Unread | Self::Stranger)
    }
}

#[derive(Clone, Default)]
pub(crate) struct Connections {
    accounts: Arc<Mutex<Accounts>>,
    /// Those that have begun to speak queue at it for a place among the strangers.
    entrance: Arc<tokio::sync::Mutex<()>>,
}

#[derive(Default)]
struct Accounts {
    admitted: u64,
    by_holder: HashMap<Holder, Account>,
    /// How many unknown callers have been evicted since the last calm, and when the last one was.
    evictions: Option<(usize, Instant)>,
}

#[derive(Default)]
struct Account {
    /// The oldest first.
    connections: BTreeMap<u64, Connection>,
    by_address: HashMap<IpAddr, BTreeSet<u64>>,
    buffer_bytes: usize,
}

struct Connection {
    since: Instant,
    address: IpAddr,
    /// Beyond the least.
    buffer_bytes: usize,
    /// Whether a request is waiting for its answer.
    is_busy: bool,
    evicted: CancellationToken,
}

/// One connection's standing. It travels with each of its requests.
pub(crate) struct Caller {
    connections: Connections,
    number: u64,
    holder: Mutex<Holder>,
    /// Since the last answer.
    read_bytes: AtomicUsize,
    /// Whether it may leave an answer unread for long, as a task does that is paused.
    pub may_stall: AtomicBool,
    /// Whether part of an answer is waiting for the client to take what came before it.
    pub is_sending: AtomicBool,
    pub address: SocketAddr,
    pub evicted: CancellationToken,
}

impl Connections {
    pub fn admit(&self, address: SocketAddr) -> Arc<Caller> {
        let (mut accounts, evicted) = (self.accounts.lock(), CancellationToken::new());
        accounts.admitted += 1;
        let number = accounts.admitted;
        let connection = Connection {
            since: Instant::now(),
            address: address.ip(),
            buffer_bytes: 0,
            is_busy: false,
            evicted: evicted.clone(),
        };
        accounts.insert(Holder::Unread, number, connection);
        let (holder, read_bytes, may_stall) = (Holder::Unread.into(), 0.into(), false.into());
        let is_sending = false.into();
        Arc::new(Caller {
            connections: self.clone(),
            number,
            holder,
            read_bytes,
            may_stall,
            is_sending,
            address,
            evicted,
        })
    }

    /// Closes a stranger's connection, or else one of the user who has most. Says whether it did.
    pub fn evict_one(&self) -> bool {
        let mut accounts = self.accounts.lock();
        let largest = accounts.by_holder.keys().max_by_key(|holder| accounts.count(holder)).cloned();
        [Holder::Unread, Holder::Stranger].into_iter().chain(largest).any(|holder| accounts.evict_oldest(&holder))
    }
}

impl Accounts {
    fn count(&self, holder: &Holder) -> usize {
        self.by_holder.get(holder).map_or(0, |account| account.connections.len())
    }

    fn insert(&mut self, holder: Holder, number: u64, connection: Connection) {
        let account = self.by_holder.entry(holder).or_default();
        account.buffer_bytes += connection.buffer_bytes;
        account.by_address.entry(connection.address).or_default().insert(number);
        account.connections.insert(number, connection);
    }

    fn remove(&mut self, holder: &Holder, number: u64) -> Option<Connection> {
        let account = self.by_holder.get_mut(holder)?;
        let connection = account.connections.remove(&number)?;
        account.buffer_bytes -= connection.buffer_bytes;
        if let Some(numbers) = account.by_address.get_mut(&connection.address) {
            numbers.remove(&number);
            if numbers.is_empty() {
                account.by_address.remove(&connection.address);
            }
        }
        if account.connections.is_empty() {
            self.by_holder.remove(holder);
        }
        Some(connection)
    }

    fn evict(&mut self, holder: &Holder, pick: impl FnOnce(&Account) -> Option<u64>) -> bool {
        let picked = self.by_holder.get(holder).and_then(pick);
        picked.and_then(|number| self.remove(holder, number)).map(|connection| connection.evicted.cancel()).is_some()
    }

    /// If there is none, the oldest stranger makes way.
    fn find_room_for_stranger(&mut self) -> bool {
        self.count(&Holder::Stranger) < MOST_STRANGERS || self.evict_oldest(&Holder::Stranger)
    }

    /// One that has had its grace, and an idle one if there is any.
    ///
    /// The grace caps the connections that a full port takes in a second, and a flood would use them all up. So in a
    /// flood the address that has most gets no grace, and the other addresses keep theirs.
    fn evict_oldest(&mut self, holder: &Holder) -> bool {
        let now = Instant::now();
        let evictions = self.evictions.filter(|(_, last)| now - *last < CALM).map_or(0, |(count, _)| count);
        let is_flooded =
            holder.is_unknown() && evictions >= FLOOD_EVICTIONS && self.count(holder) >= MOST_STRANGERS / 2;
        let is_evicted = self.evict(holder, |account| {
            let mut old = account.connections.iter().filter(|(_, it)| now - it.since >= GRACE);
            let old = old.clone().find(|(_, it)| !it.is_busy).or_else(|| old.next()).map(|(number, _)| *number);
            let of_busiest_address = || account.by_address.values().max_by_key(|it| it.len())?.first().copied();
            if is_flooded { of_busiest_address() } else { old }
        });
        if is_evicted && holder.is_unknown() {
            self.evictions = Some((evictions + 1, now));
        }
        is_evicted
    }

    fn grow_buffer(&mut self, holder: &Holder, number: u64, bytes: usize) {
        let Some(account) = self.by_holder.get_mut(holder) else { return };
        let Some(connection) = account.connections.get_mut(&number) else { return };
        let growth = bytes.saturating_sub(connection.buffer_bytes);
        connection.buffer_bytes += growth;
        account.buffer_bytes += growth;
        let limit = if *holder == Holder::Stranger { STRANGERS_BUFFER_BYTES } else { USER_BUFFER_BYTES };
        let largest = |account: &Account| {
            let grown = account.connections.iter().filter(|(_, it)| it.buffer_bytes > 0);
            let largest = || grown.min_by_key(|(_, it)| (it.is_busy, Reverse(it.buffer_bytes)));
            (account.buffer_bytes > limit).then(largest)?.map(|(number, _)| *number)
        };
        while self.evict(holder, largest) {}
    }
}

impl Caller {
    /// For a caller that has sent something. Returns once that may be read.
    pub async fn become_stranger(&self) {
        self.set_busy(&Holder::Unread, Holder::Unread, true);
        let _turn = self.connections.entrance.lock().await;
        while !self.connections.accounts.lock().find_room_for_stranger() {
            sleep(EVICTION_INTERVAL).await;
        }
        *self.holder.lock() = Holder::Stranger;
        let mut accounts = self.connections.accounts.lock();
        if let Some(connection) = accounts.remove(&Holder::Unread, self.number) {
            let connection = Connection { since: Instant::now(), is_busy: false, ..connection };
            accounts.insert(Holder::Stranger, self.number, connection);
        }
    }

    /// Asks `identify` only until it has once named somebody.
    pub fn begin_request(&self, identify: impl FnOnce() -> Holder) {
        let mut holder = self.holder.lock();
        let known = if *holder == Holder::Stranger { identify() } else { holder.clone() };
        self.set_busy(&std::mem::replace(&mut holder, known.clone()), known, true);
    }

    /// All who are no known user have the same name, which is empty.
    pub fn user(&self) -> String {
        match &*self.holder.lock() {
            Holder::User(name) => name.clone(),
            Holder::Unread | Holder::Stranger | Holder::Trusted => String::new(),
        }
    }

    pub fn end_request(&self) {
        self.read_bytes.store(0, Relaxed);
        let holder = self.holder.lock();
        self.set_busy(&holder, holder.clone(), false);
    }

    fn set_busy(&self, from: &Holder, to: Holder, is_busy: bool) {
        if *from != Holder::Trusted {
            let mut accounts = self.connections.accounts.lock();
            if let Some(connection) = accounts.remove(from, self.number).filter(|_| to != Holder::Trusted) {
                accounts.insert(to, self.number, Connection { is_busy, ..connection });
            }
        }
    }

    fn has_read(&self, bytes: usize) {
        let bytes = self.read_bytes.fetch_add(bytes, Relaxed).saturating_add(bytes).min(MAX_HEAD_BYTES);
        let holder = self.holder.lock();
        if bytes > LEAST_BUFFER_BYTES && *holder != Holder::Trusted {
            self.connections.accounts.lock().grow_buffer(&holder, self.number, bytes - LEAST_BUFFER_BYTES);
        }
    }
}

impl Drop for Caller {
    fn drop(&mut self) {
        self.connections.accounts.lock().remove(self.holder.get_mut(), self.number);
    }
}

/// A socket whose caller is charged for what is read from it, and must take what is written to it.
pub(crate) struct Metered {
    stream: TcpStream,
    caller: Arc<Caller>,
    stall: Option<Pin<Box<Sleep>>>,
}

impl Metered {
    pub fn new(stream: TcpStream, caller: Arc<Caller>) -> Self {
        Self { stream, caller, stall: None }
    }

    fn unless_stalled(&mut self, context: &mut Context, written: Poll<io::Result<usize>>) -> Poll<io::Result<usize>> {
        self.caller.is_sending.store(written.is_pending(), Relaxed);
        if written.is_ready() || self.caller.may_stall.load(Relaxed) {
            self.stall = None;
            return written;
        }
        let stall = self.stall.get_or_insert_with(|| Box::pin(sleep(LONGEST_STALL)));
        stall.as_mut().poll(context).map(|()| Err(io::ErrorKind::TimedOut.into()))
    }
}

impl AsyncRead for Metered {
    fn poll_read(mut self: Pin<&mut Self>, context: &mut Context, buffer: &mut ReadBuf) -> Poll<io::Result<()>> {
        let before = buffer.filled().len();
        ready!(Pin::new(&mut self.stream).poll_read(context, buffer))?;
        self.caller.has_read(buffer.filled().len() - before);
        Poll::Ready(Ok(()))
    }
}

impl AsyncWrite for Metered {
    fn poll_write(mut self: Pin<&mut Self>, context: &mut Context, bytes: &[u8]) -> Poll<io::Result<usize>> {
        let written = Pin::new(&mut self.stream).poll_write(context, bytes);
        self.unless_stalled(context, written)
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context,
        parts: &[IoSlice],
    ) -> Poll<io::Result<usize>> {
        let written = Pin::new(&mut self.stream).poll_write_vectored(context, parts);
        self.unless_stalled(context, written)
    }

    fn is_write_vectored(&self) -> bool {
        self.stream.is_write_vectored()
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_shutdown(context)
    }
}

#[tokio::test]
async fn a_connection_that_takes_nothing_for_a_minute_is_closed() {
    use futures::FutureExt;
    use tokio::io::AsyncWriteExt;

    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let _client = TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
    let (stream, address) = listener.accept().await.unwrap();
    let mut metered = Metered::new(stream, Connections::default().admit(address));
    let (bytes, began) = (vec![0; 1 << 20], Instant::now());
    // The kernel takes some, now and then. Each wait after that is cut short.
    let error = loop {
        match metered.write(&bytes).now_or_never() {
            Some(Ok(_)) => assert!(metered.stall.is_none()),
            Some(Err(error)) => break error,
            None => {
                let stall = metered.stall.as_mut().expect("it would wait for ever");
                assert!((began + LONGEST_STALL..=Instant::now() + LONGEST_STALL).contains(&stall.deadline()));
                stall.as_mut().reset(began);
                stall.await;
            }
        }
    };
    assert_eq!(error.kind(), io::ErrorKind::TimedOut);
}

#[tokio::test]
async fn a_burst_of_strangers_has_its_grace_and_a_flood_makes_way_at_once() {
    use futures::FutureExt;

    let connections = Connections::default();
    let enter = |host: u8| {
        let caller = connections.admit(([10, 0, 0, host], 1).into());
        tokio::task::unconstrained(caller.become_stranger()).now_or_never().map(|()| caller.clone())
    };
    let mut flood = Vec::from_iter(std::iter::from_fn(|| enter(1)).take(MOST_STRANGERS));
    let set_ages = |since| {
        let mut accounts = connections.accounts.lock();
        accounts.by_holder.values_mut().flat_map(|it| it.connections.values_mut()).for_each(|it| it.since = since);
    };
    set_ages(Instant::now() + 100 * GRACE);
    assert!(enter(2).is_none() && flood.iter().all(|it| !it.evicted.is_cancelled()));

    set_ages(Instant::now() - GRACE);
    let slow_user = enter(2).unwrap();
    flood.extend((0..3 * MOST_STRANGERS).map(|_| enter(1).expect("nobody waits")));
    assert!(!slow_user.evicted.is_cancelled());
    assert_eq!(flood.iter().filter(|it| !it.evicted.is_cancelled()).count(), MOST_STRANGERS - 1);
}
