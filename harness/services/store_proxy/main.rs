//! Stands between nodes and an S3 service, to make it slow, throttle or fail, and to count its requests.
//!
//! Usage: `store-proxy LISTEN UPSTREAM`. `GET /_proxy?median_ms=25&p99_ms=200&throttle=0.01&down=0` replaces the
//! conditions, among which `stall_every=N` stops every Nth read of a Parquet file half way through its body.
//! `bytes_per_s=N` shares that much evenly among all connections, both ways together, and `full=1` refuses writes.
//! `requests_per_s=N` queues all requests but `HEAD`s and those for Parquet files, and serves that many a second.
//! `GET /_proxy/hold?A,B` keeps requests waiting while their path contains one of the texts.
//! `GET /_proxy/mirror?PATH,ETAG,FILE` has ranged reads of that object answered from a local file.
//! Any `/_proxy` request is answered with the counters. Other requests pass unchanged, so signatures hold.
//! It needs only `rustc`, and a thread for each direction of a connection lets the kernel move the bytes.

use std::collections::BTreeMap;
use std::fs::File;
use std::hash::{BuildHasher, RandomState};
use std::io::{self, BufRead, BufReader, Read, Write};
use std::net::{Shutdown, TcpListener, TcpStream};
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Condvar, Mutex};
use std::time::{Duration, Instant};
use std::{env, thread};

const SLOW_DOWN: &str = "<Error><Code>SlowDown</Code><Message>Reduce your request rate.</Message></Error>";
/// Standard deviations from a normal distribution's median to its 99th percentile.
const Z_99: f64 = 2.326;

/// By name. One that is absent is zero.
static CONDITIONS: Mutex<BTreeMap<String, f64>> = Mutex::new(BTreeMap::new());
/// By the path of an object: its ETag and its local file.
static MIRRORS: Mutex<BTreeMap<String, (String, String)>> = Mutex::new(BTreeMap::new());
static HOLD: Mutex<String> = Mutex::new(String::new());
static HOLD_CHANGED: Condvar = Condvar::new();
static COUNTERS: Mutex<BTreeMap<String, u64>> = Mutex::new(BTreeMap::new());

fn main() -> io::Result<()> {
    let arguments: Vec<String> = env::args().skip(1).collect();
    let [listen, upstream] = arguments.as_slice() else {
        return Err(io::Error::other("usage: store-proxy LISTEN UPSTREAM"));
    };
    for client in TcpListener::bind(listen)?.incoming().flatten() {
        let upstream = upstream.clone();
        thread::spawn(move || {
            // A broken connection is the client's to deal with.
            let _ = serve(&client, &upstream);
            let _ = client.shutdown(Shutdown::Both);
        });
    }
    Ok(())
}

fn serve(client: &TcpStream, upstream: &str) -> io::Result<()> {
    let server = TcpStream::connect(upstream)?;
    client.set_nodelay(true)?;
    server.set_nodelay(true)?;
    thread::scope(|scope| {
        scope.spawn(|| {
            let _ = carry(&mut &server, client);
            let _ = client.shutdown(Shutdown::Both);
        });
        let relayed = relay_requests(client, &server, upstream);
        let _ = server.shutdown(Shutdown::Both);
        relayed
    })
}

/// Clients send a request only once they have the last answer, so our own answers never cut into the server's.
fn relay_requests(client: &TcpStream, mut server: &TcpStream, upstream: &str) -> io::Result<()> {
    let mut requests = BufReader::new(client);
    while let Some(head) = read_head(&mut requests)? {
        let mut words = head.split(' ');
        let (method, target) = (words.next().unwrap_or_default(), words.next().unwrap_or_default());
        let mut body = (&mut requests).take(content_length(&head));
        if let Some(query) = target.strip_prefix("/_proxy") {
            answer(client, "200 OK", &control(query))?;
        } else if condition("down") > 0.0 {
            count("dropped", 1);
            break;
        } else if condition("refuse") > 0.0 {
            io::copy(&mut body, &mut io::sink())?;
            answer(client, "403 Forbidden", "")?;
        } else if condition("full") > 0.0 && matches!(method, "PUT" | "POST") && !target.contains("?delete") {
            count("refused_writes", 1);
            io::copy(&mut body, &mut io::sink())?;
            answer(client, "507 Insufficient Storage", "")?;
        } else if uniform() < condition("throttle") {
            count("throttled", 1);
            io::copy(&mut body, &mut io::sink())?;
            answer(client, "503 Slow Down", if method == "HEAD" { "" } else { SLOW_DOWN })?;
        } else {
            count(if target.contains("list-type=") { "LIST" } else { method }, 1);
            count("bytes_written", body.limit());
            wait_while_held(target);
            if method != "HEAD" && !target.ends_with(".parquet") && !take_turn(method, client)? {
                count("abandoned", 1);
                break;
            }
            thread::sleep(latency());
            if method == "GET" && target.ends_with(".parquet") && is_due_to_stall() {
                answer_half(client, upstream, &head)?;
                return io::copy(&mut requests, &mut io::sink()).map(drop);
            }
            if let Some((e_tag, file, range)) = (method == "GET").then(|| mirrored(target, &head)).flatten() {
                answer_range(client, &e_tag, &file, range)?;
                continue;
            }
            server.write_all(head.as_bytes())?;
            carry(&mut body, server)?;
        }
    }
    Ok(())
}

/// Waits for the request's turn under `requests_per_s`. False if its sender has gone by then, which costs no turn.
fn take_turn(method: &str, client: &TcpStream) -> io::Result<bool> {
    static TICKETS: AtomicU64 = AtomicU64::new(0);
    static SERVING: Mutex<u64> = Mutex::new(0);
    static SERVED: Condvar = Condvar::new();
    let requests_per_s = condition("requests_per_s");
    if requests_per_s == 0.0 {
        return Ok(true);
    }
    let ticket = TICKETS.fetch_add(1, Relaxed);
    let mut serving = SERVED.wait_while(SERVING.lock().unwrap(), |serving| *serving != ticket).unwrap();
    let is_awaited = is_open(client);
    if matches!(is_awaited, Ok(true)) {
        count(&format!("queued {method}"), 1);
        thread::sleep(Duration::from_secs_f64(1.0 / requests_per_s));
    }
    *serving += 1;
    SERVED.notify_all();
    is_awaited
}

fn is_open(client: &TcpStream) -> io::Result<bool> {
    client.set_read_timeout(Some(Duration::from_micros(1)))?;
    let peeked = client.peek(&mut [0]);
    client.set_read_timeout(None)?;
    Ok(peeked.map_or_else(|error| error.kind() == io::ErrorKind::WouldBlock, |bytes| bytes > 0))
}

/// Each connection takes a turn at the link for every few kilobytes.
fn carry(from: &mut impl Read, mut to: &TcpStream) -> io::Result<()> {
    static FREE_AT: Mutex<Option<Instant>> = Mutex::new(None);
    loop {
        let bytes_per_s = condition("bytes_per_s");
        let turn_bytes = if bytes_per_s > 0.0 { (bytes_per_s as u64 / 2000).max(8 << 10) } else { 256 << 10 };
        let bytes = io::copy(&mut from.take(turn_bytes), &mut to)?;
        count("bytes_carried", bytes);
        if bytes_per_s > 0.0 {
            // A thread that wakes a little late does not leave the link idle.
            let (mut free_at, earliest) = (FREE_AT.lock().unwrap(), Instant::now() - Duration::from_millis(5));
            let due = free_at.unwrap_or(earliest).max(earliest) + Duration::from_secs_f64(bytes as f64 / bytes_per_s);
            *free_at = Some(due);
            drop(free_at);
            thread::sleep(due.saturating_duration_since(Instant::now()));
        }
        if bytes < turn_bytes {
            return Ok(());
        }
    }
}

/// The ETag and the local file of a mirrored object, and the range that is asked for.
fn mirrored(target: &str, head: &str) -> Option<(String, File, Range<u64>)> {
    let (e_tag, file) = MIRRORS.lock().unwrap().get(target)?.clone();
    let file = File::open(file).ok()?;
    let size = file.metadata().ok()?.len();
    let range = match header(head, "range")?.strip_prefix("bytes=")?.split_once('-')? {
        ("", length) => size.saturating_sub(length.parse().ok()?)..size,
        (first, "") => first.parse().ok()?..size,
        (first, last) => first.parse().ok()?..size.min(last.parse::<u64>().ok()? + 1),
    };
    (!range.is_empty()).then_some((e_tag, file, range))
}

fn answer_range(mut client: &TcpStream, e_tag: &str, file: &File, range: Range<u64>) -> io::Result<()> {
    const CHUNK_BYTES: usize = 120 << 10;
    let (Range { start, end }, size) = (range, file.metadata()?.len());
    let head = format!(
        "HTTP/1.1 206 Partial Content\r\nETag: \"{e_tag}\"\r\nContent-Range: bytes {start}-{}/{size}\r\n\
        Content-Length: {}\r\n\r\n",
        end - 1,
        end - start,
    );
    client.write_all(head.as_bytes())?;
    let mut buffer = [0; CHUNK_BYTES];
    for at in (start..end).step_by(CHUNK_BYTES) {
        let chunk = &mut buffer[..CHUNK_BYTES.min((end - at) as usize)];
        file.read_exact_at(chunk, at)?;
        client.write_all(chunk)?;
        count("bytes_carried", chunk.len() as u64);
    }
    Ok(())
}

fn is_due_to_stall() -> bool {
    static READS: AtomicU64 = AtomicU64::new(0);
    let every = condition("stall_every") as u64;
    every > 0 && READS.fetch_add(1, Relaxed).is_multiple_of(every)
}

fn answer_half(mut client: &TcpStream, upstream: &str, request: &str) -> io::Result<()> {
    let mut server = TcpStream::connect(upstream)?;
    server.write_all(request.as_bytes())?;
    let mut response = BufReader::new(server);
    let head = read_head(&mut response)?.unwrap_or_default();
    count("stalled", 1);
    client.write_all(head.as_bytes())?;
    io::copy(&mut response.take(content_length(&head) / 2), &mut client).map(drop)
}

fn read_head(requests: &mut impl BufRead) -> io::Result<Option<String>> {
    let mut head = String::new();
    while !head.ends_with("\r\n\r\n") {
        if requests.read_line(&mut head)? == 0 {
            return Ok(None);
        }
    }
    Ok(Some(head))
}

/// S3 takes no body without one.
fn content_length(head: &str) -> u64 {
    header(head, "content-length").and_then(|value| value.parse().ok()).unwrap_or(0)
}

fn header<'a>(head: &'a str, wanted: &str) -> Option<&'a str> {
    let mut headers = head.lines().filter_map(|line| line.split_once(':'));
    headers.find(|(name, _)| name.eq_ignore_ascii_case(wanted)).map(|(_, value)| value.trim())
}

fn answer(mut client: &TcpStream, status: &str, body: &str) -> io::Result<()> {
    client.write_all(format!("HTTP/1.1 {status}\r\nContent-Length: {}\r\n\r\n{body}", body.len()).as_bytes())
}

/// Returns the counters as JSON.
fn control(query: &str) -> String {
    if let Some(text) = query.strip_prefix("/hold?") {
        *HOLD.lock().unwrap() = text.to_owned();
        HOLD_CHANGED.notify_all();
    } else if let Some(mirror) = query.strip_prefix("/mirror?") {
        if let [path, e_tag, file] = mirror.splitn(3, ',').collect::<Vec<_>>()[..] {
            MIRRORS.lock().unwrap().insert(path.to_owned(), (e_tag.to_owned(), file.to_owned()));
        }
    } else if let Some(query) = query.strip_prefix('?') {
        let pairs = query.split('&').filter_map(|pair| pair.split_once('='));
        *CONDITIONS.lock().unwrap() =
            pairs.filter_map(|(name, value)| Some((name.to_owned(), value.parse().ok()?))).collect();
    }
    format!("{:?}", COUNTERS.lock().unwrap())
}

fn wait_while_held(target: &str) {
    let reason = |texts: &str| texts.split_terminator(',').find(|text| target.contains(text)).map(str::to_owned);
    let texts = HOLD.lock().unwrap();
    if let Some(text) = reason(&texts) {
        count("held", 1);
        count(&format!("held {text}"), 1);
        drop(HOLD_CHANGED.wait_while(texts, |texts| reason(texts).is_some()));
    }
}

fn condition(name: &str) -> f64 {
    CONDITIONS.lock().unwrap().get(name).copied().unwrap_or(0.0)
}

fn count(name: &str, amount: u64) {
    *COUNTERS.lock().unwrap().entry(name.to_owned()).or_default() += amount;
}

/// Log-normal, through the median and the 99th percentile.
fn latency() -> Duration {
    let median_ms = condition("median_ms");
    if median_ms == 0.0 {
        return Duration::ZERO;
    }
    let sigma = (condition("p99_ms").max(median_ms) / median_ms).ln() / Z_99;
    let normal = (-2.0 * (1.0 - uniform()).ln()).sqrt() * (std::f64::consts::TAU * uniform()).cos();
    Duration::from_secs_f64(median_ms * (sigma * normal).exp() / 1000.0)
}

/// In `[0, 1)`. Every `RandomState` has keys of its own.
fn uniform() -> f64 {
    (RandomState::new().hash_one(0) >> 11) as f64 / (1u64 << 53) as f64
}
