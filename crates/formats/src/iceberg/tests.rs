//! Metadata as other writers leave it, and as it is after damage.

use std::io::Write;
use std::time::{Duration, SystemTime};

use holdfast_connector::snapshot::Snapshot as _;
use iceberg::spec::{Literal, PrimitiveLiteral};
use serde_json::{Value, json};
use tempfile::TempDir;

use super::avro::writer::{Writer, list, optional, record, required};
use super::*;

/// It has no rows, and one column.
fn table(uuid: &str, column: &str, updated_ms: i64) -> Value {
    let field = json!({"id": 1, "name": column, "type": "double", "required": false});
    json!({
        "format-version": 2, "table-uuid": uuid, "location": "/t", "last-updated-ms": updated_ms,
        "last-sequence-number": 0, "last-column-id": 1, "current-schema-id": 0, "default-spec-id": 0,
        "schemas": [{"type": "struct", "schema-id": 0, "fields": [field]}],
        "partition-specs": [{"spec-id": 0, "fields": []}],
    })
}

fn parsed(json: &Value) -> TableMetadata {
    serde_json::from_str(&json.to_string()).unwrap()
}

fn readers() -> Iceberg {
    let storage = Storage::new(Duration::ZERO);
    Iceberg::new(storage.clone(), Footers::new(storage, 0))
}

/// All have one time, as on a store that counts whole seconds.
fn folder_of(files: &[(&str, String)]) -> TempDir {
    let folder = TempDir::new().unwrap();
    std::fs::create_dir(folder.path().join("metadata")).unwrap();
    for (name, text) in files {
        let path = folder.path().join("metadata").join(name);
        std::fs::write(&path, text).unwrap();
        std::fs::File::open(path).unwrap().set_modified(SystemTime::UNIX_EPOCH).unwrap();
    }
    folder
}

/// The name of its column, or the start of the refusal.
async fn by_location(files: &[(&str, String)]) -> String {
    let (readers, folder) = (readers(), folder_of(files));
    let address = parse_address(folder.path().to_str().unwrap()).unwrap();
    match readers.pin_folder(&address, &readers.storage.children(&address).await.unwrap(), Wanted::Current).await {
        Ok(snapshot) => snapshot.unwrap().columns()[0].field.name().clone(),
        Err(error) => error.message[..16].to_owned(),
    }
}

#[tokio::test]
async fn a_metadata_file_whose_name_is_used_again_is_read_again() {
    for is_sent in [true, false] {
        let (readers, folder) = (readers(), TempDir::new().unwrap());
        let file = folder.path().join("v1.metadata.json");
        let pin = async |json: &Value| {
            let metadata = is_sent.then(|| serde_json::value::to_raw_value(json).unwrap());
            let metadata = metadata.map(super::SentMetadata::new);
            let table = IcebergTable { metadata_location: file.display().to_string(), metadata, grant: None };
            readers.pin_catalogued(table, Wanted::Current).await.unwrap()
        };
        let mut versions = Vec::new();
        for column in ["monday", "tuesday"] {
            let json = table(column, column, 1);
            std::fs::write(&file, json.to_string()).unwrap();
            let snapshot = pin(&json).await;
            assert_eq!(snapshot.columns()[0].field.name(), column);
            assert!(Arc::ptr_eq(&snapshot, &pin(&json).await));
            versions.push(snapshot.metadata().locator.commit(1));
        }
        assert_ne!(versions[0], versions[1], "the caches of manifests and of data go by these");
    }
}

#[tokio::test]
async fn a_later_metadata_file_is_never_passed_over() {
    const REFUSED: &str = "only its catalog";
    const UUID: &str = "12345678-e89b-12d3-a456-426614174000.metadata.json";
    let (old, new) = (|| table("a", "old", 1).to_string(), || table("a", "new", 2).to_string());
    let of_new_table = table("b", "new", 2).to_string();
    let hint = ("version-hint.text", UUID.replace(".metadata.json", "\n"));
    for (files, expected) in [
        (vec![("00001-a.metadata.json", old()), ("00002-b.metadata.json", new())], "new"),
        (vec![("00001-a.metadata.json", old()), (UUID, new())], REFUSED),
        (vec![("00001-a.metadata.json", new()), ("first.metadata.json", old())], "new"),
        (vec![("v1.metadata.json", old()), ("latest.metadata.json", new())], REFUSED),
        (vec![("v1.metadata.json", old()), (UUID, new())], "old"),
        (vec![("v1.metadata.json", old()), (UUID, new()), hint], REFUSED),
        (vec![(UUID, new())], REFUSED),
        (vec![("00001-a.metadata.json", old()), ("00000-b.metadata.json", of_new_table)], REFUSED),
    ] {
        assert_eq!(by_location(&files).await, expected, "{files:?}");
    }
}

#[test]
fn a_default_is_the_very_number_in_any_version() {
    let text = table("a", "rate", 1).to_string().replace(r#""id":1"#, r#""id":1,"initial-default":123456789.12345679"#);
    let table: TableMetadata = serde_json::from_str(&text).unwrap();
    let expected = Some(Literal::Primitive(PrimitiveLiteral::Double(123456789.12345679.into())));
    for table in [table.updated(&[], None).unwrap(), table] {
        assert_eq!(table.current_schema().field_by_id(1).unwrap().initial_default, expected);
    }
}

fn snapshot(summary: Value) -> Snapshot {
    serde_json::from_value(json!({"snapshot-id": 2, "timestamp-ms": 2, "manifest-list": "/l", "summary": summary}))
        .unwrap()
}

#[test]
fn a_commit_keeps_what_it_does_not_understand() {
    let mut json = table("a", "n", 1);
    json["current-snapshot-id"] = 1.into();
    json["snapshots"] = json!([{"snapshot-id": 1, "timestamp-ms": 1, "manifest-list": "/l", "of-tomorrow": [1]}]);
    json["refs"] = json!({"main": {"snapshot-id": 1, "type": "branch", "max-ref-age-ms": 5, "of-tomorrow": 2}});
    json["of-tomorrow"] = 3.into();
    let before = parsed(&json);
    let main = Update::SetSnapshotRef { ref_name: "main".into(), reference: before.main_at(2) };
    let after = json!(before.updated(&[Update::AddSnapshot { snapshot: snapshot(json!({})) }, main], None).unwrap());
    json["refs"]["main"]["snapshot-id"] = 2.into();
    for place in ["/refs", "/snapshots/0", "/of-tomorrow", "/schemas"] {
        assert_eq!(after.pointer(place), json.pointer(place));
    }
}

/// Of one manifest with two files. Its names are not Iceberg's, and only its ids are.
fn manifest_list(content: i64, unknown: Option<i64>) -> bytes::Bytes {
    let numbers = [501, 502, 503, 504, 505, 517].map(|id| required(id, &format!("f{id}"), "long"));
    let fields = [required(500, "path", "string"), optional(9000, "of_tomorrow", "long")].into_iter().chain(numbers);
    let mut writer = Writer::new(&record("r", fields), Vec::new());
    let out = writer.record();
    out.bytes("/m");
    out.option(unknown, |out, value| out.long(value));
    [100, 0, 1, 1, 1, content].into_iter().for_each(|number| out.long(number));
    writer.finish()
}

#[test]
fn a_list_is_read_by_ids_and_held_against_its_snapshots_totals() {
    for (content, total) in [(0, "total-data-files"), (1, "total-delete-files")] {
        let parse =
            |files: &str| ManifestList::parse(&manifest_list(content, None), &snapshot(json!({total: files})), "it");
        let list = parse("2").unwrap();
        assert!(list.manifests[0].added_files_count == Some(1) && !list.has_unknown_values);
        assert!(parse("3").err().unwrap().message.contains("it lists 2 of its snapshot's 3"));
    }
    assert!(ManifestList::parse(&manifest_list(0, Some(7)), &snapshot(json!({})), "it").unwrap().has_unknown_values);
}

#[test]
fn totals_that_are_too_high_are_passed_over_only_if_java_or_duckdb_has_ended_the_list() {
    let numbers = [501, 502, 503, 504, 505].map(|id| required(id, &format!("f{id}"), "long"));
    let schema = record("r", [required(500, "path", "string")].into_iter().chain(numbers));
    let (java, duckdb, other) = (Some("iceberg.schema"), None, Some("snapshot-id"));
    let by_java = [(&[2][..], true), (&[70_000, 2], true), (&[70_000], false), (&[], false)].map(|it| (java, it));
    let by_others = [(duckdb, (&[2][..], true)), (duckdb, (&[9_000], false)), (other, (&[2], false))];
    for (mark, (paths, is_whole)) in by_java.into_iter().chain(by_others) {
        let mut writer = Writer::new(&schema, Vec::from_iter(mark.map(|key| (key, String::new()))));
        for length in paths {
            let out = writer.record();
            out.bytes("m".repeat(*length));
            [100, 0, 1, 1, 0].into_iter().for_each(|number| out.long(number));
        }
        let mut of_version_3 = snapshot(json!({"total-data-files": "3"}));
        of_version_3.first_row_id = Some(0);
        let list = ManifestList::parse(&writer.finish(), &of_version_3, "it");
        assert_eq!(list.is_ok(), is_whole, "{paths:?}");
    }
}

#[test]
fn a_long_list_of_duckdbs_is_whole_unless_it_ends_in_a_full_chunk() {
    let numbers = [501, 502, 503, 504, 505].map(|id| required(id, &format!("f{id}"), "long"));
    let schema = record("r", [required(500, "path", json!({"type": "string"}))].into_iter().chain(numbers));
    let (duckdb, other) = (None, Some("snapshot-id"));
    for (mark, manifests, is_whole) in
        [(duckdb, 2047, true), (duckdb, 2048, false), (duckdb, 2049, true), (duckdb, 0, false), (other, 2047, false)]
    {
        let mut writer = Writer::new(&schema, Vec::from_iter(mark.map(|key| (key, String::new()))));
        for _ in 0..manifests {
            let out = writer.record();
            out.bytes("/m");
            [100, 0, 1, 1, 0].into_iter().for_each(|number| out.long(number));
        }
        let mut of_version_3 = snapshot(json!({"total-data-files": "3000"}));
        of_version_3.first_row_id = Some(0);
        assert_eq!(ManifestList::parse(&writer.finish(), &of_version_3, "it").is_ok(), is_whole, "{manifests}");
    }
}

#[tokio::test]
async fn what_expands_beyond_reason_is_refused() {
    // What deflate makes of a mebibyte can be repeated.
    let mut encoder = flate2::write::DeflateEncoder::new(Vec::new(), flate2::Compression::best());
    encoder.write_all(&vec![b' '; 1 << 20]).and_then(|()| encoder.flush()).unwrap();
    let bomb = encoder.get_ref().repeat(300);

    let block = avro::Block { records: 1, bytes: bomb.clone().into() };
    assert!(avro::Codec::Deflate.expand(&[block]).err().unwrap().to_string().ends_with("expands beyond reason"));

    let file = tempfile::NamedTempFile::new().unwrap();
    std::fs::write(&file, [&[0x1f, 0x8b, 8, 0, 0, 0, 0, 0, 0, 0], &bomb[..]].concat()).unwrap();
    let address = parse_address(file.path().to_str().unwrap()).unwrap();
    assert!(read_metadata(&readers().storage, &address).await.unwrap_err().message.ends_with("expands beyond reason"));
}

#[test]
fn a_list_that_holds_itself_or_has_no_end_is_refused() {
    let endless = record("r", [required(9000, "a", list(1, "null"))]);
    for (schema, reason) in [(record("r", [required(9000, "a", "r")]), "does not define r"), (endless, "of no size")] {
        let mut writer = Writer::new(&schema, Vec::new());
        writer.record().long(1 << 40);
        let error = ManifestList::parse(&writer.finish(), &snapshot(json!({})), "it").err().unwrap();
        assert!(error.message.ends_with(reason), "{error}");
    }
}
