//! A reader against a few holders and a store, each of which can fail.

mod bundles;
mod mergers;
mod relays;

use std::collections::HashMap;
use std::io;
use std::ops::Range;
use std::pin::pin;

use arrow::array::{ArrayRef, AsArray, Int64Array};
use arrow::datatypes::Int64Type;
use bytes::Bytes;
use futures::{StreamExt, TryStreamExt};
use holdfast_protocol::{
    Generation, Holder, MissReason, NodeId, Output, OutputLocation, Role, Save, ShuffleLocations, keys,
};
use object_store::ObjectStoreExt;
use parking_lot::Mutex;
use tempfile::TempDir;

use super::*;
use crate::testing::{attempt, memory_store, query};
use crate::*;

const WORKERS: usize = 7;
const PARTITIONS: u32 = 4;
const PLENTY: u64 = 1 << 30;
/// Every value is rotated by this much, so that each is stored in eight bytes.
const TWIST: u32 = 8;

#[derive(Clone, Copy, PartialEq)]
enum Fault {
    Refuses,
    Frozen,
    Corrupts,
    Truncates,
    Trickles,
}

#[derive(Default)]
struct Record {
    faults: HashMap<usize, Fault>,
    requests: usize,
    relayed: usize,
    misses: Vec<Miss>,
    /// The tasks whose holders have been reported as slow.
    slow: Vec<u32>,
    blocked: bool,
}

impl Record {
    fn is_stuck(&self) -> bool {
        self.blocked && !self.misses.is_empty()
    }
}

#[derive(Clone)]
struct Network {
    holders: Vec<Arc<Outputs>>,
    record: Arc<Mutex<Record>>,
}

#[async_trait::async_trait]
impl Transport for Network {
    async fn request(&self, url: &str, body: Bytes) -> io::Result<Reply> {
        let holder: usize = url.parse().unwrap();
        self.record.lock().requests += 1;
        self.deliver(holder, serve(&self.holders[holder], &body).await.unwrap().concat()).await
    }

    async fn relay(&self, url: &str, body: Bytes) -> io::Result<Reply> {
        let relay: usize = url.parse().unwrap();
        tokio::task::yield_now().await;
        self.record.lock().relayed += 1;
        self.deliver(
            relay,
            Arc::new(self.fetcher(relay, &memory_store())).serve_as_relay(&body).await.unwrap().concat(),
        )
        .await
    }
}

impl Network {
    fn fetcher(&self, worker: usize, store: &StoreAccess) -> Fetcher {
        Fetcher {
            me: node(worker),
            outputs: self.holders[worker].clone(),
            transport: Box::new(self.clone()),
            silent: holdfast_retry::SilentPeers::new(Fetcher::AVOID_SILENT_FOR),
            reply_times: Default::default(),
            links: Default::default(),
            relays: Default::default(),
            store: store.store.clone(),
            io: store.io.clone(),
            receiving: Throttle::default(),
            piece_bytes: 50_000,
        }
    }

    async fn deliver(&self, from: usize, mut reply: Vec<u8>) -> io::Result<Reply> {
        let fault = self.record.lock().faults.get(&from).copied();
        let length = reply.len();
        match fault {
            Some(Fault::Refuses) => return Err(io::ErrorKind::ConnectionRefused.into()),
            Some(Fault::Frozen) => std::future::pending().await,
            Some(Fault::Corrupts) => reply[length - 100] ^= 1,
            Some(Fault::Truncates) => reply.truncate(length / 2),
            Some(Fault::Trickles) | None => {}
        }
        let chunks: Vec<_> = reply.chunks(1000).map(|chunk| Ok(Bytes::copy_from_slice(chunk))).collect();
        let paced = move |chunk| async move {
            if matches!(fault, Some(Fault::Trickles)) {
                tokio::time::sleep(Duration::from_millis(200)).await;
            }
            chunk
        };
        Ok(Reply { length: length as u64, body: futures::stream::iter(chunks).then(paced).boxed() })
    }
}

impl Observer for Network {
    fn fetched(&self, _: u64, _: Option<&Holder>) {}

    fn missing(&self, misses: Vec<Miss>) {
        let mut record = self.record.lock();
        match misses[..] {
            [Miss { output, reason: MissReason::HolderSlow }] => record.slow.push(output.task.index),
            _ => record.misses = misses,
        }
    }

    fn blocked(&self, blocked: bool) {
        self.record.lock().blocked = blocked;
    }
}

/// The reader runs on holder 0. Row `n` of task `t` has the value `t * rows + n`, and goes to partition `n % 4`.
struct Fleet {
    network: Network,
    store: StoreAccess,
    locations: watch::Sender<Locations>,
    rows: i64,
    folder: TempDir,
}

impl Fleet {
    fn new(rows: i64, memory_bytes: u64) -> Self {
        let folder = TempDir::new().unwrap();
        let holders = (0..WORKERS).map(|_| Outputs::new(folder.path().into(), memory_bytes)).collect();
        let network = Network { holders, record: Arc::default() };
        Self { network, store: memory_store(), locations: watch::Sender::default(), rows, folder }
    }

    /// Later attempts write their rows backwards.
    fn write(&self, task: u32, number: u32, holder: usize) -> Result<WrittenOutput, ShuffleError> {
        let compression = Compression::UnderPressure;
        let settings = WriterSettings { partitions: PARTITIONS + 1, digest: true, compression };
        let mut writer =
            OutputWriter::new(self.network.holders[holder].clone(), &query(), attempt(task, number), settings);
        let rows = (0..self.rows).map(|row| if number == 0 { row } else { self.rows - 1 - row });
        let route = Route::PerRow(rows.clone().map(|row| row as u32 % PARTITIONS).collect());
        writer.write(&Routed { batch: batch(rows.map(|row| i64::from(task) * self.rows + row)), route })?;
        writer.finish()
    }

    fn produce(&self, task: u32, number: u32, holder: usize) {
        let written = self.write(task, number, holder).unwrap();
        self.network.holders[holder].hold(&query(), attempt(task, number), written.output);
        self.name(task, number, Some(holder), false);
    }

    async fn save(&self, task: u32, holder: usize) -> Result<(), ShuffleError> {
        let output = self.network.holders[holder].get(&query(), attempt(task, 0)).unwrap();
        output.save(self.store.clone(), &query(), &report(task)).await
    }

    fn name(&self, task: u32, number: u32, holder: Option<usize>, saved: bool) {
        let attempt = attempt(task, number).attempt;
        self.locate(task, OutputLocation { attempt, holder: holder.map(|at| at as u32), saved, bundled: None });
    }

    fn locate(&self, task: u32, source: OutputLocation) {
        let holders = (0..WORKERS).map(holder).collect();
        let patch = ShuffleLocations {
            store_window: 64,
            version: holdfast_protocol::ListVersion::FIRST,
            is_whole: false,
            pieces: Vec::new(),
            stage: StageId(0),
            history: Generation(0),
            holders,
            outputs: vec![(task, Some(source))],
        };
        self.locations.send_modify(|locations| locations.apply(&Arc::new(patch)));
    }

    fn fail(&self, holder: usize, fault: Fault) {
        self.network.record.lock().faults.insert(holder, fault);
    }

    fn fetcher(&self) -> Fetcher {
        self.network.fetcher(0, &self.store)
    }

    fn input(&self, producers: Range<u32>, partitions: Range<u32>) -> Input {
        Input {
            fetcher: Arc::new(self.fetcher()),
            query: query(),
            stage: StageId(0),
            read: Read { producers, partitions },
            locations: self.locations.subscribe(),
            relays: None,
            observer: Arc::new(self.network.clone()),
            is_urgent: false,
            sabotage: None,
        }
    }

    fn open(&self, producers: Range<u32>, partitions: Range<u32>) -> impl Stream<Item = Values> + use<> {
        values_of(self.input(producers, partitions))
    }

    fn assert_complete(&self, mut values: Vec<i64>, producers: Range<u32>, partitions: Range<u32>) {
        values.sort_unstable();
        let all = i64::from(producers.start) * self.rows..i64::from(producers.end) * self.rows;
        let expected: Vec<_> =
            all.filter(|value| partitions.contains(&((value % self.rows) as u32 % PARTITIONS))).collect();
        assert!(values == expected, "{} values instead of {}", values.len(), expected.len());
        assert!(!self.network.record.lock().blocked);
    }

    /// Reads to the end, or until the reader is blocked and has said what it misses.
    async fn available(&self, stream: &mut (impl Stream<Item = Values> + Unpin)) -> Values {
        let (record, mut values) = (&self.network.record, Vec::new());
        record.lock().misses.clear();
        loop {
            match tokio::time::timeout(Duration::from_millis(10), stream.next()).await {
                Ok(Some(more)) => values.extend(more?),
                Ok(None) => return Ok(values),
                Err(_) if record.lock().is_stuck() => return Ok(values),
                Err(_) => {}
            }
        }
    }

    fn reasons(&self) -> Vec<(u32, MissReason)> {
        self.network.record.lock().misses.iter().map(|miss| (miss.output.task.index, miss.reason)).collect()
    }
}

type Values = Result<Vec<i64>, ShuffleError>;

fn values_of(input: Input) -> impl Stream<Item = Values> {
    let values = |column: &ArrayRef| {
        column.as_primitive::<Int64Type>().values().iter().map(|it| it.rotate_left(TWIST)).collect()
    };
    input.open(batch(0..0).schema()).map_ok(move |batch| values(batch.column(0)))
}

fn holder(number: usize) -> Holder {
    Holder { id: node(number), url: number.to_string().into(), zone: "".into() }
}

fn node(holder: usize) -> NodeId {
    NodeId::new(Role::Worker, holder as u64)
}

fn batch(values: impl Iterator<Item = i64>) -> RecordBatch {
    RecordBatch::try_from_iter([(
        "x",
        Arc::new(Int64Array::from_iter_values(values.map(|value| value.rotate_right(TWIST)))) as ArrayRef,
    )])
    .unwrap()
}

#[tokio::test]
async fn a_rectangle_is_read_exactly_from_memory_disk_and_store() {
    for (rows, memory_bytes) in [(0, PLENTY), (3, PLENTY), (100_000, PLENTY), (100_000, 500_000), (5000, 0)] {
        let fleet = Fleet::new(rows, memory_bytes);
        (0..7).for_each(|task| fleet.produce(task, 0, task as usize % 3));
        fleet.save(4, 1).await.unwrap();
        fleet.name(4, 0, None, true);
        assert!(fleet.network.holders.iter().all(|holder| holder.memory_bytes() <= memory_bytes));
        for (producers, partitions) in [(0..7, 0..5), (2..5, 1..3), (3..6, 4..5), (1..1, 0..4), (0..7, 2..2)] {
            let values = fleet.open(producers.clone(), partitions.clone()).try_concat().await.unwrap();
            fleet.assert_complete(values, producers, partitions);
        }
        assert_eq!(fleet.reasons(), []);
        fleet.network.holders.iter().for_each(|holder| drop(holder.remove_query(&query())));
        assert!(fleet.network.holders.iter().all(|holder| holder.memory_bytes() + holder.disk_bytes() == 0));
        assert_eq!(fleet.folder.path().read_dir().unwrap().count(), 0);
    }
}

#[tokio::test]
async fn small_partitions_take_one_request_for_each_remote_holder() {
    let fleet = Fleet::new(8, PLENTY);
    (0..300).for_each(|task| fleet.produce(task, 0, task as usize % 3));
    let batches: Vec<_> = fleet.open(0..300, 1..2).try_collect().await.unwrap();
    assert_eq!((batches.len(), fleet.network.record.lock().requests), (1, 2));
}

#[tokio::test]
async fn a_holder_that_is_never_silent_but_slow_is_reported_measured_and_still_read() {
    let fleet = Fleet::new(1000, PLENTY);
    (0..3).for_each(|task| fleet.produce(task, 0, task as usize));
    fleet.fail(1, Fault::Trickles);
    let input = fleet.input(0..3, 0..4);
    let fetcher = input.fetcher.clone();
    fleet.assert_complete(values_of(input).try_concat().await.unwrap(), 0..3, 0..4);
    assert!(fleet.network.record.lock().slow.contains(&1));
    let (_, by_peer) = fetcher.links.take();
    assert!(by_peer.iter().any(|(peer, transfer)| *peer == node(1) && transfer.us >= 400_000), "{by_peer:?}");
}

#[tokio::test]
async fn a_reader_reads_the_rest_then_waits_for_a_rebuild() {
    let unreachable = MissReason::HolderUnreachable;
    let faults = [Fault::Refuses, Fault::Frozen, Fault::Truncates].map(|fault| (fault, unreachable));
    for (fault, reason) in faults.into_iter().chain([(Fault::Corrupts, MissReason::HolderLostIt)]) {
        let fleet = Fleet::new(1000, PLENTY);
        (0..3).for_each(|task| fleet.produce(task, 0, task as usize));
        fleet.fail(1, fault);
        let mut stream = pin!(fleet.open(0..3, 0..4));
        let mut values = fleet.available(&mut stream).await.unwrap();
        assert_eq!((values.len(), fleet.reasons()), (2000, vec![(1, reason)]));
        assert!(fleet.network.record.lock().blocked);

        fleet.produce(1, 1, 2);
        values.extend(stream.try_concat().await.unwrap());
        fleet.assert_complete(values, 0..3, 0..4);
    }
}

#[tokio::test]
async fn a_holder_that_comes_back_is_read_again() {
    let fleet = Fleet::new(1000, PLENTY);
    fleet.produce(0, 0, 1);
    fleet.fail(1, Fault::Refuses);
    let mut stream = pin!(fleet.open(0..1, 0..4));
    assert!(fleet.available(&mut stream).await.unwrap().is_empty());
    fleet.network.record.lock().faults.clear();
    fleet.assert_complete(stream.try_concat().await.unwrap(), 0..1, 0..4);
}

#[tokio::test]
async fn a_half_read_partition_goes_on_from_the_store_even_if_nobody_said_it_was_saved() {
    let fleet = Fleet::new(200_000, PLENTY);
    fleet.produce(0, 0, 1);
    let mut stream = pin!(fleet.open(0..1, 0..2));
    let mut values = stream.next().await.unwrap().unwrap();
    fleet.save(0, 1).await.unwrap();
    fleet.fail(1, Fault::Frozen);
    values.extend(fleet.available(&mut stream).await.unwrap());
    fleet.assert_complete(values, 0..1, 0..2);
}

#[tokio::test]
async fn a_half_read_partition_is_never_finished_from_another_attempt() {
    let fleet = Fleet::new(200_000, PLENTY);
    fleet.produce(0, 0, 1);
    let mut stream = pin!(fleet.open(0..1, 0..2));
    stream.next().await.unwrap().unwrap();
    fleet.fail(1, Fault::Refuses);
    fleet.produce(0, 1, 2);
    assert!(matches!(stream.try_concat().await, Err(ShuffleError::Vanished(output)) if output == attempt(0, 0)));
}

#[tokio::test]
async fn attempts_change_between_partitions() {
    for rows in [20_000, 200_000] {
        let fleet = Fleet::new(rows, PLENTY);
        fleet.produce(0, 0, 1);
        let mut stream = pin!(fleet.open(0..1, 0..4));
        let mut values = stream.next().await.unwrap().unwrap();
        fleet.produce(0, 1, 2);
        values.extend(stream.try_concat().await.unwrap());
        fleet.assert_complete(values, 0..1, 0..4);
    }
}

#[tokio::test]
async fn a_saved_output_that_is_missing_or_damaged_never_reads_as_empty() {
    let fleet = Fleet::new(1000, PLENTY);
    fleet.produce(0, 0, 1);
    fleet.save(0, 1).await.unwrap();
    fleet.name(0, 0, None, true);
    let (store, path) = (&fleet.store.store, keys::output(&query(), attempt(0, 0)).into());
    let intact = store.get(&path).await.unwrap().bytes().await.unwrap();
    let zeroed = Bytes::from(vec![0; intact.len()]);
    for damaged in [None, Some(zeroed), Some(intact.slice(..0)), Some(intact.slice(..100)), Some(intact.slice(..1000))]
    {
        match damaged {
            Some(bytes) => drop(store.put(&path, bytes.into()).await.unwrap()),
            None => store.delete(&path).await.unwrap(),
        }
        assert!(fleet.available(&mut pin!(fleet.open(0..1, 0..4))).await.unwrap().is_empty());
        assert_eq!(fleet.reasons(), [(0, MissReason::StoreLostIt)]);
        assert!(
            fleet
                .fetcher()
                .restore(&query(), Save::alone(attempt(0, 0)), PARTITIONS + 1)
                .await
                .is_err_and(|it| it.is_loss())
        );
    }
}

#[tokio::test]
async fn what_the_store_said_before_a_save_is_not_reported_as_a_loss() {
    let fleet = Fleet::new(100, PLENTY);
    (0..2).for_each(|task| fleet.produce(task, 0, task as usize + 1));
    fleet.fail(1, Fault::Refuses);
    let mut stream = pin!(fleet.open(0..2, 0..1));
    let mut values = stream.next().await.unwrap().unwrap();
    // While the task is busy with the other producer's rows, the store says "not found", and then the save ends.
    tokio::time::sleep(Duration::from_millis(10)).await;
    fleet.save(0, 1).await.unwrap();
    fleet.name(0, 0, Some(1), true);

    values.extend(fleet.available(&mut stream).await.unwrap());
    assert_eq!(fleet.reasons(), []);
    fleet.assert_complete(values, 0..2, 0..1);
}

#[tokio::test]
async fn a_damaged_file_is_neither_read_nor_saved() {
    let fleet = Fleet::new(1000, 0);
    fleet.produce(0, 0, 1);
    let file = fleet.folder.path().read_dir().unwrap().next().unwrap().unwrap().path();
    let mut bytes = std::fs::read(&file).unwrap();
    bytes[500] ^= 1;
    std::fs::write(&file, bytes).unwrap();
    assert!(fleet.available(&mut pin!(fleet.open(0..1, 0..4))).await.unwrap().is_empty());
    assert_eq!(fleet.reasons(), [(0, MissReason::HolderLostIt)]);
    assert!(matches!(fleet.save(0, 1).await, Err(ShuffleError::Corrupt(_))));
}

#[tokio::test]
async fn cool_outputs_leave_memory_first_and_stay_readable() {
    let fleet = Fleet::new(10_000, 100_000);
    fleet.produce(0, 0, 1);
    fleet.network.holders[1].cool(&query(), StageId(0));
    assert_eq!(fleet.write(1, 0, 1).unwrap().spilled_bytes, 0);
    assert!(fleet.network.holders[1].disk_bytes() > 0);
    fleet.assert_complete(fleet.open(0..1, 0..4).try_concat().await.unwrap(), 0..1, 0..4);
}

#[tokio::test]
async fn a_failing_disk_is_a_typed_error_and_attempts_agree_on_their_digest() {
    let fleet = Fleet::new(1000, 0);
    let digest = |task, number| fleet.write(task, number, 0).unwrap().digest;
    assert!(digest(0, 0) == digest(0, 1) && digest(0, 0) != digest(1, 0));
    std::fs::remove_dir(fleet.folder.path()).unwrap();
    assert!(matches!(fleet.write(0, 2, 0), Err(ShuffleError::Disk(_))));
}

#[tokio::test]
async fn mangled_requests_and_replies_cause_no_panic() {
    use rand::{Rng, SeedableRng};
    let mut random = rand_chacha::ChaCha8Rng::seed_from_u64(3);
    let fleet = Fleet::new(40, PLENTY);
    fleet.produce(0, 0, 0);
    let (want, limits) = (Want::new(attempt(0, 0), 0..4), piece::Limits { enough_bytes: 500, most_bytes: 500 });
    let request = holdfast_protocol::codec::encode(&Request { query: query(), wants: vec![want.clone()], limits });
    let reply = serve(&fleet.network.holders[0], &request).await.unwrap().concat();
    let mut mangle = |intact: &[u8]| {
        let mut bytes = intact.to_vec();
        (0..2).for_each(|_| bytes[random.random_range(0..intact.len())] = random.random());
        bytes
    };
    for _ in 0..20_000 {
        drop(serve(&fleet.network.holders[0], &mangle(&request)).await);
        if let Ok([Answer::Piece(piece), ..]) = wire::decode_reply(mangle(&reply).into()).as_deref() {
            drop(piece.verify(Name::new(&query(), want.output), &mut want.clone()));
        }
    }
}

#[tokio::test]
async fn a_restored_output_is_served_like_the_original() {
    for (rows, memory_bytes) in [(0, PLENTY), (1_000_000, PLENTY), (1_000_000, 1 << 20)] {
        let fleet = Fleet::new(rows, memory_bytes);
        fleet.produce(0, 0, 1);
        fleet.save(0, 1).await.unwrap();
        let restored = fleet.fetcher().restore(&query(), Save::alone(attempt(0, 0)), PARTITIONS + 1).await.unwrap();
        fleet.store.store.delete(&keys::output(&query(), attempt(0, 0)).into()).await.unwrap();
        fleet.network.holders[2].hold(&query(), attempt(0, 0), restored);
        fleet.name(0, 0, Some(2), false);
        fleet.assert_complete(fleet.open(0..1, 0..5).try_concat().await.unwrap(), 0..1, 0..5);
    }
}

/// Task 1's is too long for the first request.
fn report(task: u32) -> Output {
    let (basis, digest, pages, saved, bundled, metrics, operators) = Default::default();
    let (id, partition_bytes) = (attempt(task, 0), vec![1 << 20; task as usize * 4096]);
    Output {
        id,
        piece: None,
        basis,
        rows: 1,
        bytes: 2,
        stored_bytes: 3,
        digest,
        partition_bytes,
        pages,
        saved,
        bundled,
        metrics,
        operators,
        optimizations: Default::default(),
        unlogged_usage: Vec::new(),
    }
}

#[tokio::test]
async fn a_saved_output_is_found_with_its_report_and_a_damaged_report_is_a_loss() {
    let fleet = Fleet::new(100, PLENTY);
    let store = &*fleet.store.store;
    for task in 0..2 {
        fleet.produce(task, 0, 1);
        fleet.save(task, 1).await.unwrap();
    }
    saved::save_report(fleet.store.clone(), &query(), &report(2)).await.unwrap();
    assert_eq!(list_saved(store, &query()).await.unwrap().outputs, [0, 1, 2].map(|task| Save::alone(attempt(task, 0))));
    for task in 0..3 {
        assert_eq!(read_report(store, &query(), Save::alone(attempt(task, 0))).await.unwrap(), report(task));
    }

    let path = |task| keys::output(&query(), attempt(task, 0)).into();
    let intact = store.get(&path(0)).await.unwrap().bytes().await.unwrap();
    let flipped = |back: usize| {
        let mut bytes = intact.to_vec();
        bytes[intact.len() - back] ^= 1;
        Bytes::from(bytes)
    };
    for damaged in (1..24).map(flipped).chain([intact.slice(..0), intact.slice(..intact.len() - 1)]) {
        store.put(&path(0), damaged.into()).await.unwrap();
        assert!(read_report(store, &query(), Save::alone(attempt(0, 0))).await.is_err_and(|error| error.is_loss()));
    }
    store.put(&path(1), intact.into()).await.unwrap();
    for under_another_name_or_absent in [1, 3] {
        let read = read_report(store, &query(), Save::alone(attempt(under_another_name_or_absent, 0))).await;
        assert!(read.is_err_and(|error| error.is_loss()));
    }
}
