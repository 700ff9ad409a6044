//! `holdfast sample`: the demo's shipments, and four small tables of made-up freight that join them.

use std::fs::File;
use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::sync::Arc;

use anyhow::{Context, ensure};
use arrow::array::{
    ArrayRef, Date32Array, Decimal128Array, Float64Array, Int32Array, Int64Array, ListBuilder, RecordBatch,
    StringArray, StringBuilder, TimestampMillisecondArray,
};
use arrow::temporal_conversions::MILLISECONDS_IN_DAY;
use parquet::arrow::ArrowWriter;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};

use crate::demo::shipments;

const RELATIONS: &str = "  shipments   six million rows
  carriers    carrier_id = shipments.l_suppkey
  modes       mode = shipments.l_shipmode
  ports       port_id = carriers.home_port_id
  incidents   with a carrier_id and a port_id, a time with a zone, an array and some JSON";

/// As many as `l_suppkey` has values.
const CARRIERS: i64 = 10_000;
const INCIDENTS: i64 = 100_000;
/// The years of the shipments, 1992 to 1998, in days since 1970.
const DAYS: std::ops::Range<i64> = 8035..10_592;

/// Name, country, time zone, latitude and longitude.
const PORTS: [(&str, &str, &str, f64, f64); 12] = [
    ("Rotterdam", "NL", "Europe/Amsterdam", 51.9, 4.5),
    ("Hamburg", "DE", "Europe/Berlin", 53.5, 10.0),
    ("Valencia", "ES", "Europe/Madrid", 39.4, -0.3),
    ("Singapore", "SG", "Asia/Singapore", 1.3, 103.8),
    ("Shanghai", "CN", "Asia/Shanghai", 31.2, 121.5),
    ("Busan", "KR", "Asia/Seoul", 35.1, 129.0),
    ("Mumbai", "IN", "Asia/Kolkata", 18.9, 72.8),
    ("Durban", "ZA", "Africa/Johannesburg", -29.9, 31.0),
    ("Los Angeles", "US", "America/Los_Angeles", 33.7, -118.3),
    ("New York", "US", "America/New_York", 40.7, -74.0),
    ("Paranaguá", "BR", "America/Sao_Paulo", -25.5, -48.5),
    ("Sydney", "AU", "Australia/Sydney", -33.9, 151.2),
];

/// Each value of `l_shipmode`, the days that it takes, and its surcharge in hundredths.
const MODES: [(&str, i32, i128); 7] = [
    ("AIR", 1, 35),
    ("REG AIR", 3, 22),
    ("TRUCK", 4, 9),
    ("MAIL", 6, 7),
    ("RAIL", 8, 4),
    ("FOB", 24, 0),
    ("SHIP", 28, 2),
];

#[derive(clap::Args)]
pub struct Settings {
    /// The folder of tables. Each is written to a folder of its own below it.
    tables: PathBuf,
}

type Columns = Vec<(&'static str, ArrayRef)>;

pub fn run(Settings { tables }: &Settings) -> anyhow::Result<ExitCode> {
    let mut draw = StdRng::seed_from_u64(1);
    let small = [
        ("ports", ports()),
        ("modes", modes()?),
        ("carriers", carriers(&mut draw)),
        ("incidents", incidents(&mut draw)),
    ];
    for folder in small.iter().map(|(name, _)| *name).chain(["shipments"]).map(|name| tables.join(name)) {
        ensure!(!folder.exists(), "{} is there already", folder.display());
    }
    let cannot_write = || format!("cannot write below {}", tables.display());
    shipments::make(&tables.join("shipments")).with_context(cannot_write)?;
    for (name, columns) in small {
        write(&tables.join(name), columns).with_context(cannot_write)?;
    }
    println!("Wrote five tables to {}:\n{RELATIONS}", tables.display());
    Ok(ExitCode::SUCCESS)
}

fn write(folder: &Path, columns: Columns) -> anyhow::Result<()> {
    let batch = RecordBatch::try_from_iter(columns)?;
    std::fs::create_dir(folder)?;
    let mut writer = ArrowWriter::try_new(File::create(folder.join("all.parquet"))?, batch.schema(), None)?;
    writer.write(&batch)?;
    writer.close()?;
    Ok(())
}

fn texts(values: impl IntoIterator<Item = impl AsRef<str>>) -> ArrayRef {
    Arc::new(StringArray::from_iter_values(values))
}

fn numbers(values: impl IntoIterator<Item = i64>) -> ArrayRef {
    Arc::new(Int64Array::from_iter_values(values))
}

fn ports() -> Columns {
    vec![
        ("port_id", numbers(1..=PORTS.len() as i64)),
        ("port", texts(PORTS.map(|port| port.0))),
        ("country", texts(PORTS.map(|port| port.1))),
        ("time_zone", texts(PORTS.map(|port| port.2))),
        ("latitude", Arc::new(Float64Array::from_iter_values(PORTS.map(|port| port.3)))),
        ("longitude", Arc::new(Float64Array::from_iter_values(PORTS.map(|port| port.4)))),
    ]
}

fn modes() -> anyhow::Result<Columns> {
    let surcharges = Decimal128Array::from_iter_values(MODES.map(|mode| mode.2)).with_precision_and_scale(3, 2)?;
    Ok(vec![
        ("mode", texts(MODES.map(|mode| mode.0))),
        ("transit_days", Arc::new(Int32Array::from_iter_values(MODES.map(|mode| mode.1)))),
        ("surcharge", Arc::new(surcharges)),
    ])
}

/// The first ports are the busiest.
fn some_port(draw: &mut StdRng) -> i64 {
    1 + (draw.random::<f64>().powi(2) * PORTS.len() as f64) as i64
}

fn carriers(draw: &mut StdRng) -> Columns {
    let (first, second) = (["Blue", "Iron", "North", "Swift", "Golden"], ["Anchor", "Heron", "Star", "Wheel"]);
    let ids = || 1..=CARRIERS;
    let names = ids().map(|id| format!("{} {} {id}", first[id as usize % 5], second[id as usize % 4]));
    // Some have not been rated.
    let rating = |draw: &mut StdRng| draw.random_bool(0.9).then(|| f64::from(draw.random_range(10..=50)) / 10.0);
    vec![
        ("carrier_id", numbers(ids())),
        ("carrier", texts(names)),
        ("home_port_id", numbers(ids().map(|_| some_port(draw)))),
        ("founded", Arc::new(Date32Array::from_iter_values(ids().map(|_| draw.random_range(-9000..8000))))),
        ("rating", Arc::new(ids().map(|_| rating(draw)).collect::<Float64Array>())),
    ]
}

fn incidents(draw: &mut StdRng) -> Columns {
    let ids = || 1..=INCIDENTS;
    let mut causes = ListBuilder::new(StringBuilder::new());
    for _ in ids() {
        let count = draw.random_range(1..=3);
        let some = ["weather", "customs", "congestion", "strike", "breakdown"].choose_multiple(draw, count);
        causes.append_value(some.map(Some));
    }
    let moments = ids().map(|_| draw.random_range(DAYS.start * MILLISECONDS_IN_DAY..DAYS.end * MILLISECONDS_IN_DAY));
    let moments = TimestampMillisecondArray::from_iter_values(moments).with_timezone("UTC");
    let details = |draw: &mut StdRng| {
        format!(r#"{{"containers": {}, "insured": {}}}"#, draw.random_range(1..40), draw.random_bool(0.7))
    };
    vec![
        ("incident_id", numbers(ids())),
        ("carrier_id", numbers(ids().map(|_| draw.random_range(1..=CARRIERS)))),
        ("port_id", numbers(ids().map(|_| some_port(draw)))),
        ("occurred_at", Arc::new(moments)),
        ("delay_hours", numbers(ids().map(|_| 1 + (draw.random::<f64>().powi(4) * 240.0) as i64))),
        ("causes", Arc::new(causes.finish())),
        ("details", texts(ids().map(|_| details(draw)))),
    ]
}
