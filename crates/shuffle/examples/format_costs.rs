//! What it costs to partition, write and read TPC-H's lineitem in our format and in Arrow IPC, on one thread.
//!
//!     cargo run --release -p holdfast-shuffle --example format_costs

use std::error::Error;
use std::io;
use std::sync::Arc;

use arrow::array::{AsArray, RecordBatch};
use arrow::compute::BatchCoalescer;
use arrow::ipc::CompressionType;
use arrow::ipc::reader::BufferStreamReader;
use arrow::ipc::writer::{IpcWriteOptions, StreamWriter};
use bytes::Bytes;
use futures::TryStreamExt;
use holdfast_protocol::*;
use holdfast_shuffle::*;
use nix::sys::time::TimeValLike;
use nix::time::ClockId;
use tpchgen::generators::LineItemGenerator;
use tpchgen_arrow::LineItemArrow;

#[global_allocator]
static ALLOCATOR: tikv_jemallocator::Jemalloc = tikv_jemallocator::Jemalloc;

type Result<T> = std::result::Result<T, Box<dyn Error>>;

/// Bytes stored, and the microseconds of processor time to write and to read them.
type Cost = (u64, i64, i64);

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result<()> {
    let lineitem =
        LineItemArrow::new(LineItemGenerator::new(10.0, 1, 60)).collect::<std::result::Result<Vec<_>, _>>()?;
    let rows = lineitem.iter().map(RecordBatch::num_rows).sum::<usize>() as f64;
    println!("| columns | partitions | format | bytes a row | write, ns a row | read, ns a row |");
    for (label, columns) in [("keys and prices", vec![0, 1, 2, 4, 5, 6]), ("all 16", (0..16).collect())] {
        for partitions in [16, 1024, 16384] {
            let route = |batch: &RecordBatch| -> Result<Routed> {
                let route = Route::by_hash(&batch.columns()[..1], batch.num_rows(), 0..partitions)?;
                Ok(Routed { batch: batch.project(&columns)?, route })
            };
            let input = lineitem.iter().map(route).collect::<Result<Vec<_>>>()?;
            for format in ["IPC", "IPC, LZ4", "ours", "ours, digest", "ours, LZ4"] {
                let mut best = (u64::MAX, i64::MAX, i64::MAX);
                for _ in 0..5 {
                    let (lz4, digest) = (format.contains("LZ4"), format.contains("digest"));
                    let cost = match format.starts_with("IPC") {
                        true => ipc(&input, partitions, lz4)?,
                        false => ours(&input, partitions, lz4, digest).await?,
                    };
                    best = (cost.0, best.1.min(cost.1), best.2.min(cost.2));
                }
                let [bytes, write, read] =
                    [best.0 as f64, best.1 as f64 * 1e3, best.2 as f64 * 1e3].map(|it| it / rows);
                println!("| {label} | {partitions} | {format} | {bytes:.0} | {write:.0} | {read:.0} |");
            }
        }
    }
    Ok(())
}

/// The usual way: take each partition's rows, coalesce them, and write a stream for each partition. No checksums.
fn ipc(input: &[Routed], partitions: u32, lz4: bool) -> Result<Cost> {
    let (schema, start) = (input[0].batch.schema(), cpu_us());
    let options = IpcWriteOptions::default().try_with_compression(lz4.then_some(CompressionType::LZ4_FRAME))?;
    let mut coalescers: Vec<_> = (0..partitions).map(|_| BatchCoalescer::new(schema.clone(), 8192)).collect();
    for Routed { batch, route } in input {
        let Route::PerRow(targets) = route else { unreachable!("there are several partitions") };
        let mut rows = vec![Vec::new(); partitions as usize];
        (0_u32..).zip(targets).for_each(|(row, target)| rows[*target as usize].push(row));
        for (coalescer, rows) in coalescers.iter_mut().zip(rows).filter(|(_, rows)| !rows.is_empty()) {
            coalescer.push_batch_with_indices(batch.clone(), &arrow::array::UInt32Array::from(rows))?;
        }
    }
    let mut streams = Vec::new();
    for mut coalescer in coalescers {
        coalescer.finish_buffered_batch()?;
        let mut stream = StreamWriter::try_new_with_options(Vec::new(), &schema, options.clone())?;
        while let Some(batch) = coalescer.next_completed_batch() {
            let columns = batch.columns().iter().map(|column| match column.as_string_view_opt() {
                Some(views) => Arc::new(views.gc()),
                None => column.clone(),
            });
            stream.write(&RecordBatch::try_new(schema.clone(), columns.collect())?)?;
        }
        streams.push(stream.into_inner()?);
    }
    let (bytes, written) = (streams.iter().map(|stream| stream.len() as u64).sum(), cpu_us());
    for stream in streams {
        BufferStreamReader::try_new(stream.into())?.try_for_each(|batch| batch.map(drop))?;
    }
    Ok((bytes, written - start, cpu_us() - written))
}

async fn ours(input: &[Routed], partitions: u32, lz4: bool, digest: bool) -> Result<Cost> {
    let (query, me, stage) = ("q".parse::<QueryId>()?, NodeId::new(Role::Worker, 0), StageId(0));
    let id = AttemptId { task: TaskId { stage, index: 0 }, attempt: Attempt { epoch: Epoch::FIRST, number: 0 } };
    let (outputs, start) = (Outputs::new("unused".into(), u64::MAX / 2), cpu_us());
    let compression = if lz4 { Compression::Always } else { Compression::Never };
    let settings = WriterSettings { partitions, digest, compression };
    let mut writer = OutputWriter::new(outputs.clone(), &query, id, settings);
    input.iter().try_for_each(|routed| writer.write(routed))?;
    outputs.hold(&query, id, writer.finish()?.output);
    let (bytes, written) = (outputs.memory_bytes(), cpu_us());

    let mut known = Locations::default();
    let source = OutputLocation { attempt: id.attempt, holder: Some(0), saved: false, bundled: None };
    let (holders, history) = (vec![Holder { id: me, url: "".into(), zone: "".into() }], Generation(0));
    known.apply(&Arc::new(ShuffleLocations {
        store_window: 64,
        version: holdfast_protocol::ListVersion::FIRST,
        is_whole: false,
        pieces: Vec::new(),
        stage,
        history,
        holders,
        outputs: vec![(0, Some(source))],
    }));
    let fetcher = Arc::new(Fetcher {
        me,
        outputs,
        transport: Box::new(Alone),
        silent: holdfast_retry::SilentPeers::new(Fetcher::AVOID_SILENT_FOR),
        reply_times: Default::default(),
        links: Default::default(),
        relays: Default::default(),
        store: Arc::new(object_store::memory::InMemory::new()),
        io: tokio::runtime::Handle::current(),
        receiving: Throttle::default(),
        piece_bytes: 16 << 20,
    });
    let (locations, read) =
        (tokio::sync::watch::Sender::new(known), Read { producers: 0..1, partitions: 0..partitions });
    let reader = Input {
        fetcher,
        query,
        stage,
        read,
        locations: locations.subscribe(),
        relays: None,
        observer: Arc::new(Alone),
        is_urgent: false,
        sabotage: None,
    };
    reader.open(input[0].batch.schema()).try_for_each(async |_| Ok(())).await?;
    Ok((bytes, written - start, cpu_us() - written))
}

struct Alone;

#[async_trait::async_trait]
impl Transport for Alone {
    async fn request(&self, _: &str, _: Bytes) -> io::Result<Reply> {
        Err(io::ErrorKind::NotConnected.into())
    }

    async fn relay(&self, url: &str, body: Bytes) -> io::Result<Reply> {
        self.request(url, body).await
    }
}

impl Observer for Alone {
    fn fetched(&self, _: u64, _: Option<&Holder>) {}
    fn missing(&self, _: Vec<Miss>) {}
    fn blocked(&self, _: bool) {}
}

fn cpu_us() -> i64 {
    ClockId::CLOCK_THREAD_CPUTIME_ID.now().map_or(0, |time| time.num_microseconds())
}
