//! Rewrites manifests: one, so that some of its files leave the table, or several into one.
//!
//! What an entry says of its file is copied as bytes, under its writer's own schema, so nothing is lost that our decoder
//! skips. Whatever the entry inherited from the old manifest is written out, as the new one would give it other values.
//! The entry of a file that leaves loses its bounds, since those are values of rows that may have to be erased.

use bytes::Bytes;
use holdfast_protocol::keys;
use holdfast_tables::error::Parsed;
use iceberg::spec::{DataContentType, FormatVersion, ManifestContentType, ManifestFile, ManifestStatus};
use serde_json::{Value, json};

use super::decode::{
    CONTENT, DATA_FILE, FIRST_ROW_ID, LOWER_BOUNDS, SEQUENCE_NUMBER, SNAPSHOT_ID, STATUS, UPPER_BOUNDS,
};
use super::{Entry, Manifest};
use crate::avro::writer::{Encoder, Writer, optional, record, required};
use crate::avro::{Container, Cursor, Shape};

const FILE_SEQUENCE_NUMBER: i32 = 4;
const COPIED: i32 = -1;

/// What all the rewritten manifests of one snapshot have in common.
#[derive(Clone, Copy)]
pub struct Rewrite {
    pub version: FormatVersion,
    pub snapshot_id: i64,
}

/// A manifest that is to be rewritten.
pub struct Original<'a> {
    pub listed: &'a ManifestFile,
    pub file: &'a Bytes,
    /// The file as decoded.
    pub manifest: &'a Manifest,
}

/// What is needed of an entry's record, beyond what the decoded entry has.
#[derive(Default)]
struct Stored {
    status: Option<i32>,
    file_sequence_number: Option<i64>,
    /// The fields of its file, but for the first row id.
    file: Vec<u8>,
}

impl Rewrite {
    /// `manifest` is `file` as decoded, and `removed` has a verdict for each of its entries. Those stay as `DELETED`, by
    /// which other engines notice conflicts and find the files to expire.
    ///
    /// The caller gives the result its path and its sequence number.
    pub fn without(
        self,
        file: &Bytes,
        listed: &ManifestFile,
        manifest: &Manifest,
        removed: &[bool],
    ) -> Parsed<(ManifestFile, Bytes)> {
        self.rewrite(&[Original { listed, file, manifest }], |position| removed[position])
    }

    /// Lists the live files of several manifests in one. They must have the same [encoding](Self::encoding).
    ///
    /// The caller gives the result its path, its sequence number and its summary of partitions.
    pub fn merge(self, originals: &[Original]) -> Parsed<(ManifestFile, Bytes)> {
        self.rewrite(originals, |_| false)
    }

    /// A hash of what gives the bytes of a manifest's entries their meaning: their Avro type, and the table's schema.
    pub fn encoding(self, file: &Bytes) -> Parsed<u128> {
        let mut container = Container::open(file, super::PART_BYTES)?;
        let lacks_content = self.want_fields(&mut container.shape)?;
        let mut text = self.file_type(&container, lacks_content)?.to_string().into_bytes();
        text.extend(container.properties.get("schema").into_iter().flatten());
        Ok(xxhash_rust::xxh3::xxh3_128(&text))
    }

    /// `is_removed` takes the position of an entry in its manifest.
    fn rewrite(self, originals: &[Original], is_removed: impl Fn(usize) -> bool) -> Parsed<(ManifestFile, Bytes)> {
        let (mut writer, mut written) = (None, Vec::new());
        for Original { listed, file, manifest } in originals {
            let mut container = Container::open(file, super::PART_BYTES)?;
            let lacks_content = self.want_fields(&mut container.shape)?;
            let writer = match &mut writer {
                Some(writer) => writer,
                none => none.insert(self.writer(&container, listed.content, lacks_content)?),
            };
            let mut live = manifest.entries.iter().zip((0..).map(&is_removed)).peekable();
            container.for_each_record(|cursor, shape| {
                // The bounds of position deletes are paths, by which readers find the data file.
                let drops_bounds = live.peek().is_some_and(|(entry, is_removed)| {
                    *is_removed && entry.content != DataContentType::PositionDeletes
                });
                let stored = Stored::read(cursor, shape, drops_bounds)?;
                if stored.status == Some(ManifestStatus::Deleted as i32) {
                    return Ok(());
                }
                let (entry, is_removed) = live.next().ok_or("it has changed since it was read")?;
                if is_removed && may_share_its_file(entry) {
                    return Ok(());
                }
                let inherits = stored.status == Some(ManifestStatus::Added as i32) || listed.sequence_number == 0;
                let (out, snapshot_id) = (writer.record(), if is_removed { self.snapshot_id } else { entry.added_by });
                out.long(if is_removed { ManifestStatus::Deleted } else { ManifestStatus::Existing } as i64);
                if self.version == FormatVersion::V1 {
                    out.long(snapshot_id);
                } else {
                    out.option(Some(snapshot_id), Encoder::long);
                    out.option(Some(entry.sequence), Encoder::long);
                    out.option(
                        stored.file_sequence_number.or(inherits.then_some(listed.sequence_number)),
                        Encoder::long,
                    );
                }
                out.fixed(&stored.file);
                if lacks_content {
                    out.long(entry.content as i64);
                }
                if self.version > FormatVersion::V2 {
                    out.option(entry.first_row_id.map(|id| id as i64), Encoder::long);
                }
                written.push((entry, is_removed));
                Ok(())
            })?;
            if live.next().is_some() {
                return Err("it has changed since it was read".into());
            }
        }
        let bytes = writer.ok_or("there is no manifest to rewrite")?.finish();
        Ok((self.describe(originals[0].listed, &written, &bytes), bytes))
    }

    /// The Avro type that the files of the entries have once they are rewritten.
    fn file_type(self, old: &Container, lacks_content: bool) -> Parsed<Value> {
        let schema: Value = serde_json::from_slice(&old.properties["avro.schema"])?;
        let is = |field: &Value, id: i32, name: &str| field["name"] == name || field["field-id"] == id;
        let file = schema["fields"].as_array().into_iter().flatten().find(|it| is(it, DATA_FILE, "data_file"));
        let mut file = file.ok_or("its entries have no file")?["type"].clone();
        let fields = file.get_mut("fields").and_then(Value::as_array_mut).ok_or("its entries' files are no records")?;
        fields.retain(|field| !is(field, FIRST_ROW_ID, "first_row_id"));
        fields.extend(lacks_content.then(|| required(CONTENT, "content", "int")));
        fields.extend((self.version > FormatVersion::V2).then(|| optional(FIRST_ROW_ID, "first_row_id", "long")));
        Ok(file)
    }

    fn writer(self, old: &Container, content: ManifestContentType, lacks_content: bool) -> Parsed<Writer> {
        let file = required(DATA_FILE, "data_file", self.file_type(old, lacks_content)?);
        let numbers = match self.version {
            FormatVersion::V1 => vec![required(SNAPSHOT_ID, "snapshot_id", "long")],
            _ => vec![
                optional(SNAPSHOT_ID, "snapshot_id", "long"),
                optional(SEQUENCE_NUMBER, "sequence_number", "long"),
                optional(FILE_SEQUENCE_NUMBER, "file_sequence_number", "long"),
            ],
        };
        let entry = [required(STATUS, "status", "int")].into_iter().chain(numbers).chain([file]);
        let mut properties =
            vec![("format-version", json!(self.version).to_string()), ("content", content.to_string())];
        for (name, value) in &old.properties {
            if !name.starts_with("avro.") && properties.iter().all(|(given, _)| given != name) {
                properties.push((name, String::from_utf8(value.clone())?));
            }
        }
        Ok(Writer::new(&record("manifest_entry", entry), properties))
    }

    /// Each of the `written` entries comes with whether it is removed. It keeps the old summary of partitions.
    fn describe(self, listed: &ManifestFile, written: &[(&Entry, bool)], file: &Bytes) -> ManifestFile {
        let entries = |wanted: bool| written.iter().filter(move |it| it.1 == wanted).map(|it| it.0);
        let [existing_files_count, deleted_files_count] = [false, true].map(|it| Some(entries(it).count() as u32));
        let [existing_rows_count, deleted_rows_count] =
            [false, true].map(|it| Some(entries(it).map(|it| it.rows).sum()));
        ManifestFile {
            manifest_length: file.len() as i64,
            min_sequence_number: entries(false).map(|entry| entry.sequence).min().unwrap_or(i64::MAX),
            added_snapshot_id: self.snapshot_id,
            added_files_count: Some(0),
            existing_files_count,
            deleted_files_count,
            added_rows_count: Some(0),
            existing_rows_count,
            deleted_rows_count,
            first_row_id: None,
            ..listed.clone()
        }
    }

    /// Returns whether the entries must be given a `content`, which those of version 1 lack.
    fn want_fields(self, entry: &mut Shape) -> Parsed<bool> {
        entry.want(STATUS, "status");
        entry.want(FILE_SEQUENCE_NUMBER, "file_sequence_number");
        let file = entry.want(DATA_FILE, "data_file").ok_or("its entries have no file")?;
        file.want(FIRST_ROW_ID, "first_row_id");
        let lacks_content = file.want(CONTENT, "content").is_none();
        file.want(LOWER_BOUNDS, "lower_bounds");
        file.want(UPPER_BOUNDS, "upper_bounds");
        file.want_others(COPIED);
        Ok(lacks_content && self.version > FormatVersion::V1)
    }
}

/// Whether it is a deletion vector in another engine's Puffin file, which may hold live vectors too. It leaves without a
/// `DELETED` entry, because the expiry of Iceberg's Java library deletes the whole file of any such entry.
fn may_share_its_file(entry: &Entry) -> bool {
    entry.blob.is_some() && entry.path.rsplit('/').next().and_then(keys::writer_of).is_none()
}

impl Stored {
    fn read(cursor: &mut Cursor, shape: &Shape, drops_bounds: bool) -> Parsed<Self> {
        let mut stored = Self::default();
        cursor.record(shape, |cursor, id, shape| match id {
            STATUS => cursor.integer(shape).map(|status| stored.status = status),
            FILE_SEQUENCE_NUMBER => cursor.integer(shape).map(|number| stored.file_sequence_number = number),
            _ => cursor.record(shape, |cursor, id, shape| match id {
                FIRST_ROW_ID => cursor.skip(shape),
                LOWER_BOUNDS | UPPER_BOUNDS if drops_bounds => {
                    stored.file.push(empty_value(shape).ok_or("its bounds cannot be left out")?);
                    cursor.skip(shape)
                }
                _ => cursor.raw(shape).map(|bytes| stored.file.extend(bytes)),
            }),
        })?;
        Ok(stored)
    }
}

/// Avro's one byte for a null, or for an empty array or map.
fn empty_value(shape: &Shape) -> Option<u8> {
    match shape {
        // The number of a union's branch is zigzag-encoded.
        Shape::Union(branches) => {
            branches.iter().take(2).position(|it| matches!(it, Shape::Null)).map(|at| 2 * at as u8)
        }
        Shape::Array(_) | Shape::Map(_) => Some(0),
        _ => None,
    }
}
