//! Calls to a Hive Metastore, which may be several servers on one database.

use std::io;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use holdfast_protocol::{ErrorCode, QueryError};
use holdfast_tables::error::Result;
use parking_lot::Mutex;
use tokio::io::{AsyncWriteExt, BufReader};
use tokio::net::TcpStream;
use tokio::sync::Semaphore;
use tokio::time::timeout;

use super::thrift::{Arguments, Value, encode_call, read_reply};
use crate::breaker::Breaker;

const CONNECT_TIMEOUT: Duration = Duration::from_secs(2);
const TIMEOUT: Duration = Duration::from_secs(20);
/// Each holds one of the server's threads.
const CONNECTIONS: usize = 16;

#[derive(Debug)]
pub struct Client {
    /// The catalog's, for errors.
    name: String,
    servers: Vec<String>,
    /// The last that answered.
    preferred: AtomicUsize,
    breaker: Breaker,
    turns: Semaphore,
    idle: Mutex<Vec<BufReader<TcpStream>>>,
}

impl Client {
    pub fn new(name: &str, servers: Vec<String>) -> Self {
        let (preferred, idle) = Default::default();
        Self {
            name: name.to_owned(),
            servers,
            preferred,
            breaker: Breaker::new(name),
            turns: Semaphore::new(CONNECTIONS),
            idle,
        }
    }

    /// `None` if the method throws the exception with the id `not_found`. It must be one that only reads.
    pub async fn call(&self, method: &str, arguments: Arguments<'_>, not_found: Option<i16>) -> Result<Option<Value>> {
        let call = encode_call(method, arguments);
        let reply = async { self.exchange(&call).await.map_err(|error| self.unavailable(&error.to_string())) };
        let Value::Struct(mut fields) = self.breaker.run(reply).await? else { unreachable!("a reply is a struct") };
        match fields.pop() {
            Some((0, result)) => Ok(Some(result)),
            Some((id, _)) if Some(id) == not_found => Ok(None),
            Some((_, exception)) => Err(self.unavailable(&exception.field(1).text())),
            None => Err(self.unavailable("its reply is empty")),
        }
    }

    /// Calls a method that changes something, once. An error is retryable if the call may have been carried out. The
    /// exception with the id `harmless` counts as success.
    pub async fn change(&self, method: &str, arguments: Arguments<'_>, harmless: Option<i16>) -> Result<()> {
        let (call, _turn) = (encode_call(method, arguments), self.turns.acquire().await);
        // An idle connection may have been closed, which would leave the outcome in doubt. The caller has just read the table.
        let reply = async { self.exchange_on(self.connect(self.preferred.load(Relaxed)).await?, &call).await };
        let reply = reply.await.map_err(|error| self.unavailable(&error.to_string()))?;
        let Value::Struct(mut fields) = reply else { unreachable!("a reply is a struct") };
        // Or there would be one more for each change.
        self.idle.lock().truncate(CONNECTIONS);
        match fields.pop().filter(|(id, _)| *id != 0 && Some(*id) != harmless) {
            Some((_, exception)) => {
                let message = format!("the metastore of {} refuses: {:.500}", self.name, exception.field(1).text());
                Err(QueryError::new(ErrorCode::InvalidQuery, message))
            }
            None => Ok(()),
        }
    }

    /// An idle connection may have been closed meanwhile, so its failure is only a reason to make a new one.
    async fn exchange(&self, call: &[u8]) -> io::Result<Value> {
        let _turn = self.turns.acquire().await;
        let idle = self.idle.lock().pop();
        if let Some(connection) = idle {
            match self.exchange_on(connection, call).await {
                Ok(reply) => return Ok(reply),
                Err(_) => self.idle.lock().clear(),
            }
        }
        let mut outcome = Err(io::ErrorKind::NotConnected.into());
        let first = self.preferred.load(Relaxed);
        for server in (first..self.servers.len()).chain(0..first) {
            outcome = async { self.exchange_on(self.connect(server).await?, call).await }.await;
            if outcome.is_ok() {
                self.preferred.store(server, Relaxed);
                break;
            }
        }
        outcome
    }

    async fn connect(&self, server: usize) -> io::Result<BufReader<TcpStream>> {
        let connection = timeout(CONNECT_TIMEOUT, TcpStream::connect(&self.servers[server])).await??;
        connection.set_nodelay(true)?;
        Ok(BufReader::new(connection))
    }

    async fn exchange_on(&self, mut connection: BufReader<TcpStream>, call: &[u8]) -> io::Result<Value> {
        let exchange = async {
            connection.write_all(call).await?;
            read_reply(&mut connection).await
        };
        let reply = timeout(TIMEOUT, exchange).await??;
        self.idle.lock().push(connection);
        Ok(reply)
    }

    fn unavailable(&self, reason: &str) -> QueryError {
        QueryError::new(
            ErrorCode::CatalogUnavailable,
            format!("cannot use the metastore of {}: {reason:.500}", self.name),
        )
    }
}
