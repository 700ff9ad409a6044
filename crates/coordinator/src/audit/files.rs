//! The audit log's objects in the store: `audit/<day>/<time>-<random>.jsonl`.

use std::collections::HashSet;
use std::sync::Arc;
use std::time::SystemTime;

use bytes::Bytes;
use chrono::{DateTime, NaiveDate, Utc};
use futures::future::try_join_all;
use futures::{Stream, StreamExt, TryStreamExt, stream};
use holdfast_net::clock::wall_us;
use holdfast_protocol::keys::AUDIT;
use itertools::Itertools;
use object_store::path::Path;
use object_store::{ObjectMeta, ObjectStore, ObjectStoreExt, Result};
use serde::{Deserialize, Deserializer};

use super::line::{Line, SHORT_BYTES};
use crate::history::INBOX;

const EXTENSION: &str = "jsonl";
/// Most objects are tiny, so a read takes some neighbours together.
const READS_AT_ONCE: usize = 8;
const MOST_OBJECTS_OF_A_READ: usize = 8;
const MOST_BYTES_OF_A_READ: u64 = 1 << 20;

pub struct Files(Arc<dyn ObjectStore>);

/// Two lines that agree in this are about one statement. A user chooses the id, and can send many in one microsecond.
#[derive(Deserialize, PartialEq, Eq, Hash)]
struct Identity {
    id: Option<String>,
    at: String,
    user: Option<String>,
    #[serde(default, deserialize_with = "start_of")]
    sql: String,
    /// Only a query has it.
    elapsed_ms: Option<u64>,
}

fn start_of<'de, D: Deserializer<'de>>(text: D) -> Result<String, D::Error> {
    Ok(common_start(&String::deserialize(text)?))
}

/// What a text and its form in a short line are sure to have in common.
pub fn common_start(text: &str) -> String {
    text.chars().take(SHORT_BYTES / 4).map(|it| if it.is_control() { ' ' } else { it }).collect()
}

impl Files {
    pub(super) fn new(store: Arc<dyn ObjectStore>) -> Self {
        Self(store)
    }

    /// Each line also goes to the inbox of the history.
    pub(super) async fn write(&self, lines: &[Line]) -> Result<()> {
        for (day, lines) in lines.iter().into_group_map_by(|line| line.day) {
            let name = format!("{:016x}-{:016x}.{EXTENSION}", wall_us(), rand::random::<u64>());
            let text: String = lines.iter().map(|line| line.json.as_str()).collect();
            let whole: String = lines.iter().map(|line| line.unabridged.as_deref().unwrap_or(&line.json)).collect();
            let (own, inbox) = (folder(day).join(name.as_str()), Path::from(INBOX).join(name));
            futures::try_join!(self.0.put(&own, text.into()), self.0.put(&inbox, whole.into()))?;
        }
        Ok(())
    }

    /// The lines of one day, each once, about in the order in which they were written.
    pub async fn read(&self, day: NaiveDate) -> Result<impl Stream<Item = Result<Bytes>> + use<>> {
        let store = self.0.clone();
        let texts = stream::iter(in_reads(self.list(day).await?)).map(move |keys| {
            let store = store.clone();
            async move { try_join_all(keys.iter().map(|key| async { store.get(key).await?.bytes().await })).await }
        });
        let mut seen = HashSet::<Identity>::new();
        Ok(texts.buffered(READS_AT_ONCE).map_ok(move |texts| {
            let lines = texts.iter().flat_map(|text| text.split_inclusive(|&byte| byte == b'\n'));
            let new = lines.filter(|line| serde_json::from_slice(line).map_or(true, |it| seen.insert(it)));
            new.flatten().copied().collect::<Vec<_>>().into()
        }))
    }

    /// The objects that were written before `cutoff`, by the store's clock.
    pub async fn older_than(&self, cutoff: SystemTime) -> Result<Vec<ObjectMeta>> {
        let folders = self.0.list_with_delimiter(Some(&AUDIT.into())).await?.common_prefixes;
        let days = folders.iter().filter_map(|folder| folder.filename()?.parse::<NaiveDate>().ok());
        let mut old = Vec::new();
        for day in days.filter(|day| *day < DateTime::<Utc>::from(cutoff).date_naive()).collect_vec() {
            old.extend(self.list(day).await?.into_iter().filter(|it| SystemTime::from(it.last_modified) < cutoff));
        }
        Ok(old)
    }

    async fn list(&self, day: NaiveDate) -> Result<Vec<ObjectMeta>> {
        let objects = self.0.list(Some(&folder(day)));
        objects.try_filter(|object| std::future::ready(names_lines(&object.location))).try_collect().await
    }
}

/// The objects' keys in order, grouped as they are read.
fn in_reads(objects: Vec<ObjectMeta>) -> Vec<Vec<Path>> {
    let (mut reads, mut bytes) = (Vec::<Vec<Path>>::new(), 0);
    for object in objects.into_iter().sorted_by(|a, b| a.location.cmp(&b.location)) {
        bytes += object.size;
        match reads.last_mut() {
            Some(keys) if keys.len() < MOST_OBJECTS_OF_A_READ && bytes <= MOST_BYTES_OF_A_READ => {
                keys.push(object.location)
            }
            _ => {
                bytes = object.size;
                reads.push(vec![object.location]);
            }
        }
    }
    reads
}

fn folder(day: NaiveDate) -> Path {
    Path::from_iter([AUDIT, &day.to_string()])
}

/// Whether it is a name that this module gives to an object of lines.
pub fn names_lines(key: &Path) -> bool {
    let stem = key.filename().and_then(|name| name.strip_suffix(EXTENSION)?.strip_suffix('.'));
    let is_number = |part: &str| part.len() == 16 && u64::from_str_radix(part, 16).is_ok();
    stem.and_then(|stem| stem.split_once('-')).is_some_and(|(time, random)| is_number(time) && is_number(random))
}

#[tokio::test]
async fn a_line_is_hidden_by_none_that_only_shares_its_id_and_time() {
    let files = Files::new(Arc::new(object_store::memory::InMemory::new()));
    let line = |user: &str, sql: &str, elapsed_ms: Option<u64>| {
        let fields = serde_json::json!({"id": "q", "at": "noon", "user": user, "sql": sql, "elapsed_ms": elapsed_ms});
        Line { day: Default::default(), json: format!("{fields}\n"), unabridged: None }
    };
    for _ in 0..2 {
        let refusals = [line("bob", "TABLE pay", None), line("bob", "SELECT 1", None), line("eve", "SELECT 1", None)];
        files.write(&refusals).await.unwrap();
        files.write(&[line("bob", "TABLE pay", Some(1))]).await.unwrap();
    }
    let texts: Vec<_> = files.read(Default::default()).await.unwrap().try_collect().await.unwrap();
    assert_eq!(String::from_utf8(texts.concat()).unwrap().lines().count(), 4);
}
