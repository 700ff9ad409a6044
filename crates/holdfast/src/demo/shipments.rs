//! The demo's table, its query, and that query's answer by plain arithmetic.

use std::collections::BTreeMap;
use std::fs::File;
use std::path::Path;

use itertools::Itertools;
use parquet::arrow::ArrowWriter;
use tpchgen::generators::LineItemGenerator;
use tpchgen_arrow::LineItemArrow;

/// The table is TPC-H's `lineitem` at this scale.
const SCALE: f64 = 1.0;
const FILES: i32 = 24;
const COLUMNS: [&str; 4] = ["l_suppkey", "l_extendedprice", "l_shipdate", "l_shipmode"];

pub const QUERY: &str = "\
SELECT a.l_shipmode AS mode, count(*) AS pairs, sum(b.l_extendedprice) AS later_value
FROM shipments a JOIN shipments b ON a.l_suppkey = b.l_suppkey AND a.l_shipmode = b.l_shipmode
WHERE b.l_shipdate > a.l_shipdate AND b.l_shipdate <= a.l_shipdate + INTERVAL '3' DAY
GROUP BY 1 ORDER BY 1";

/// Rows of cells, as text.
pub type Answer = Vec<Vec<String>>;

#[derive(PartialEq, Eq, PartialOrd, Ord)]
struct Shipment {
    mode: &'static str,
    supplier: i64,
    day: i32,
    cents: i64,
}

/// Writes the table, and returns the answer to `QUERY`.
pub fn make(folder: &Path) -> anyhow::Result<Answer> {
    std::fs::create_dir_all(folder)?;
    let files: anyhow::Result<Vec<_>> = std::thread::scope(|scope| {
        let writers = (1..=FILES).map(|part| scope.spawn(move || write_file(folder, part))).collect_vec();
        writers.into_iter().map(|writer| writer.join().expect("the generator does not panic")).collect()
    });
    Ok(answer(files?.into_iter().flatten().sorted_unstable().collect()))
}

fn write_file(folder: &Path, part: i32) -> anyhow::Result<Vec<Shipment>> {
    let generator = LineItemGenerator::new(SCALE, part, FILES);
    let mut batches = LineItemArrow::new(generator.clone()).map(|batch| {
        let batch = batch?;
        batch.project(&COLUMNS.iter().map(|name| batch.schema().index_of(name)).collect::<Result<Vec<_>, _>>()?)
    });
    let first = batches.next().expect("every part has rows")?;
    let file = File::create(folder.join(format!("part-{part:02}.parquet")))?;
    let mut writer = ArrowWriter::try_new(file, first.schema(), None)?;
    for batch in std::iter::once(Ok(first)).chain(batches) {
        writer.write(&batch?)?;
    }
    writer.close()?;
    let shipments = generator.iter().map(|item| Shipment {
        mode: item.l_shipmode,
        supplier: item.l_suppkey,
        day: item.l_shipdate.to_unix_epoch(),
        cents: item.l_extendedprice.0,
    });
    Ok(shipments.collect())
}

fn answer(sorted: Vec<Shipment>) -> Answer {
    let mut totals = BTreeMap::<_, (u64, i64)>::new();
    for (index, a) in sorted.iter().enumerate() {
        let near = |b: &&Shipment| (b.mode, b.supplier) == (a.mode, a.supplier) && b.day <= a.day + 3;
        for b in sorted[index..].iter().take_while(near).filter(|b| b.day > a.day) {
            let (pairs, cents) = totals.entry(a.mode).or_default();
            *pairs += 1;
            *cents += b.cents;
        }
    }
    let row = |(mode, (pairs, cents)): (&str, (u64, i64))| {
        vec![mode.into(), pairs.to_string(), format!("{}.{:02}", cents / 100, cents % 100)]
    };
    totals.into_iter().map(row).collect()
}
