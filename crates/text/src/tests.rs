//! However a file is cut into ranges, and however its bytes arrive, the ranges together have each row once.

use std::io::Write;
use std::sync::Arc;

use arrow::array::AsArray;
use arrow::datatypes::{DataType, Field};
use bytes::Bytes;
use holdfast_tables::text::{Compression, CsvDialect, HiveLines, Serde, Syntax, TextColumn, TextFormat};
use itertools::Itertools;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::{RangeReader, Step, Wanted, count_lines};

type Row = [String; 2];

fn format(syntax: Syntax, compression: Option<Compression>) -> Arc<TextFormat> {
    let column = |name| TextColumn { field: Field::new(name, DataType::Utf8View, true), lengths: Vec::new() };
    Arc::new(TextFormat { syntax, compression, columns: vec![column("first"), column("second")] })
}

fn csv(has_bare_returns: bool) -> Syntax {
    let (header_bytes, empty_fields) = ("first,second\n".len() as u64, 0);
    Syntax::Csv(CsvDialect {
        separator: b',',
        has_quotes: true,
        is_spaced: false,
        has_bare_returns,
        header_bytes,
        empty_fields,
    })
}

/// The rows of the ranges between `cuts`, or the first error.
fn read(format: &Arc<TextFormat>, file: &Bytes, cuts: &[usize], chunk_bytes: usize) -> Result<Vec<Row>, String> {
    let (wanted, mut rows) = ([0, 1].map(|position| Wanted { position, is_whole: true }), Vec::new());
    for (start, end) in [0].iter().chain(cuts).chain([&file.len()]).sorted().dedup().tuple_windows() {
        let mut reader =
            RangeReader::new(format.clone(), &wanted, file.len() as u64, *start as u64..*end as u64).unwrap();
        loop {
            let step = reader.step().map_err(|error| {
                error.in_file("it", Some(count_lines(format, &file[..reader.first_byte() as usize]))).message
            });
            match step? {
                Step::Fetch(offset) => {
                    reader.push(file.slice(offset as usize..file.len().min(offset as usize + chunk_bytes)))
                }
                Step::Rows(count, arrays) => {
                    rows.extend(
                        (0..count).map(|row| [0, 1].map(|it| arrays[it].as_string_view().value(row).to_owned())),
                    );
                }
                Step::Done => break,
            }
        }
    }
    Ok(rows)
}

fn random_rows(random: &mut ChaCha8Rng, pieces: &[&str], count: usize) -> Vec<Row> {
    let mut value = || (0..random.random_range(1..5)).map(|_| *pieces.choose(random).unwrap()).collect();
    (0..count).map(|_| [value(), value()]).collect()
}

fn as_csv(rows: &[Row], ending: &str) -> String {
    let field = |value: &String| match value.contains([',', '"', '\r', '\n']) {
        true => format!("\"{}\"", value.replace('"', "\"\"")),
        false => value.clone(),
    };
    format!(
        "first,second{}{}",
        &ending[ending.len() - 1..],
        rows.iter().map(|row| row.iter().map(field).join(",")).join(ending)
    )
}

#[test]
fn csv_is_cut_anywhere_even_where_values_look_like_rows() {
    let alphabets: [&[&str]; 4] =
        [&["a", "é", "\u{feff}"], &["\n", ","], &["a", ",", "\"", "\n", "\r\n", "\r", "\",\""], &["1,2\n"]];
    for seed in 0..160 {
        let random = &mut ChaCha8Rng::seed_from_u64(seed);
        let rows = random_rows(random, alphabets[seed as usize % 4], if seed < 8 { 20_000 } else { 20 });
        let ending = *["\n", "\r\n", "\r", "\r\n\n"].choose(random).unwrap();
        let file = Bytes::from(as_csv(&rows, ending) + if random.random() { ending } else { "" });
        let cuts = Vec::from_iter((0..8).map(|_| random.random_range(0..file.len())));
        assert!(
            read(&format(csv(ending == "\r"), None), &file, &cuts, random.random_range(1..9000)) == Ok(rows),
            "{seed}"
        );
    }
}

#[test]
fn a_stray_quote_is_reported_wherever_the_file_is_cut() {
    for stray in ["x,5\"", "5\",x", "\"5,x", "\"5\"x,y"] {
        let text = format!("first,second\n{}{stray}\n{}", "a,b\n".repeat(5), "c,d\n".repeat(5));
        for cut in 0..text.len() {
            let error = read(&format(csv(false), None), &text.clone().into(), &[cut], 7).unwrap_err();
            assert!(error.starts_with("cannot read it: line 7: "), "{stray} {cut} {error}");
        }
    }
}

#[test]
fn lines_are_cut_anywhere_and_lose_only_their_header_and_footer() {
    let serde = Serde::OpenCsv { separator: b',', quote: b'"', escape: b'\\' };
    for (header_lines, footer_lines, ending) in itertools::iproduct!(0..3, 0..3, ["\n", "\r\n", "\r"]) {
        let rows = random_rows(&mut ChaCha8Rng::seed_from_u64(0), &["a", "é"], 6);
        let lines = HiveLines {
            serde: serde.clone(),
            header_lines,
            footer_lines,
            rounds_timestamps: false,
            has_timestamp_formats: false,
        };
        let file = Bytes::from(format!("\u{feff}{}{ending}", rows.iter().map(|row| row.join(",")).join(ending)));
        for cut in 0..file.len() {
            let found = read(&format(Syntax::Hive(lines.clone()), None), &file, &[cut], 5);
            assert_eq!(found.as_deref(), Ok(&rows[header_lines..6 - footer_lines]), "{cut} {ending:?} {lines:?}");
        }
    }
}

#[test]
fn a_compressed_file_is_read_whole_or_not_at_all() {
    let rows = random_rows(&mut ChaCha8Rng::seed_from_u64(0), &["a", "\n"], 30);
    let text = as_csv(&rows, "\n");
    let gzip = |text: &[u8]| {
        let mut encoder = flate2::write::GzEncoder::new(Vec::new(), Default::default());
        encoder.write_all(text).and_then(|()| encoder.finish()).unwrap()
    };
    let zstd = |text: &[u8]| zstd::encode_all(text, 1).unwrap();
    for (compression, compress) in [(Compression::Gzip, gzip as fn(&[u8]) -> _), (Compression::Zstd, zstd)] {
        let (format, parts) =
            (format(csv(false), Some(compression)), [&text[..40], &text[40..]].map(|it| compress(it.as_bytes())));
        let file = Bytes::from(parts.concat());
        (1..20).for_each(|chunk_bytes| assert_eq!(read(&format, &file, &[9], chunk_bytes).as_ref(), Ok(&rows)));
        for length in (1..file.len()).filter(|length| *length != parts[0].len()) {
            assert!(read(&format, &file.slice(..length), &[], 9).is_err_and(|it| it.contains("cut short")), "{length}");
        }
    }
}

#[test]
fn an_endless_line_is_refused_without_being_read_to_its_end() {
    let wanted = [Wanted { position: 0, is_whole: true }];
    for (syntax, mebibytes) in [(csv(false), 4), (Syntax::JsonLines, 32)] {
        let (mut reader, mut pushed) =
            (RangeReader::new(format(syntax, None), &wanted, 1 << 50, 0..1 << 50).unwrap(), 0);
        let error = loop {
            match reader.step() {
                Ok(Step::Fetch(_)) => (reader.push(vec![b'x'; 1 << 20].into()), pushed += 1),
                Ok(_) => continue,
                Err(error) => break error.in_file("it", Some(0)).message,
            };
        };
        assert!(error.contains(&format!("longer than {mebibytes} MiB")) && pushed <= mebibytes + 1, "{error} {pushed}");
    }
}
