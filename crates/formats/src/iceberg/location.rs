//! Finds a table's current metadata without a catalog.

use std::cmp::Reverse;
use std::collections::HashSet;
use std::io::Read;
use std::sync::Arc;

use holdfast_interrupt::Charge;
use holdfast_protocol::QueryError;
use holdfast_store::Address;
use holdfast_tables::error::{Result, corrupt, decoding, unsupported};
use holdfast_tables::storage::Storage;
use itertools::Itertools;
use object_store::{ListResult, ObjectMeta};
use xxhash_rust::xxh3::Xxh3;

use super::TableMetadata;
use crate::off_thread::off_thread_for_a_while;

const HINT: &str = "version-hint.text";
/// Of the other metadata files, so many are read to see whether one is later than the current one.
const MOST_RIVALS: usize = 16;
/// A few damaged bytes can stand for any amount.
const MOST_EXPANDED_BYTES: u64 = 256 << 20;

/// Those in a table's folder. The one with the highest version is the current one, unless another makes that doubtful.
pub struct MetadataFiles {
    folder: Address,
    current: ObjectMeta,
    /// From the lowest version up.
    earlier: Vec<ObjectMeta>,
    unnumbered: Vec<ObjectMeta>,
    /// It can only lag behind the versions, so it matters only if it names a file that has none.
    hint: Option<ObjectMeta>,
}

impl MetadataFiles {
    /// `None` if the folder, which holds `children`, has none.
    pub async fn list(storage: &Storage, folder: &Address, children: &ListResult) -> Result<Option<Self>> {
        let Some(metadata) = children.common_prefixes.iter().find(|child| child.filename() == Some("metadata")) else {
            return Ok(None);
        };
        let all = storage.children(&folder.at(metadata.clone())).await?.objects;
        let hint = all.iter().find(|file| name(file) == HINT).cloned();
        let files = all.into_iter().filter(|file| stem(name(file)).is_some());
        let sorted = files.sorted_by_cached_key(|file| (version(name(file)), file.location.clone()));
        let (mut earlier, unnumbered): (Vec<_>, Vec<_>) = sorted.partition(|file| version(name(file)).is_some());
        let Some(current) = earlier.pop() else {
            let unknown = || unsupported(format!("only its catalog knows which the current metadata of {folder} is"));
            return if unnumbered.is_empty() { Ok(None) } else { Err(unknown()) };
        };
        let files = Self { folder: folder.clone(), current, earlier, unnumbered, hint };
        // Two writers raced for one version, and the loser left its file behind.
        match files.earlier.last().filter(|rival| version(name(rival)) == version(name(&files.current))) {
            Some(rival) => Err(files.ambiguous(rival)),
            None => Ok(Some(files)),
        }
    }

    pub fn current(&self) -> Address {
        self.address(&self.current)
    }

    /// Of all that `read_current` goes by.
    pub fn digest(&self) -> u128 {
        let hint = self.hint.iter().filter(|_| !self.unnumbered.is_empty());
        digest([&self.current].into_iter().chain(&self.earlier).chain(&self.unnumbered).chain(hint))
    }

    pub async fn read_current(&self, storage: &Storage) -> Result<TableMetadata> {
        let table = read_metadata(storage, &self.current()).await?;
        let logged: HashSet<_> =
            table.metadata_log().iter().flat_map(|it| it.metadata_file.rsplit('/').next()).collect();
        let is_logged = |file: &ObjectMeta| logged.contains(name(file));

        // A later file with a lower version is from a copy, or from a new table in the folder of a dropped one. A store
        // may keep times in whole seconds, and a table like Hadoop's uses the names in the old one's log again.
        let recent = self.earlier.iter().filter(|file| file.last_modified >= self.current.last_modified);
        let (known, unknown): (Vec<_>, Vec<_>) =
            recent.sorted_by_key(|file| Reverse(file.last_modified)).partition(|file| is_logged(file));
        for rival in unknown.into_iter().take(MOST_RIVALS).chain(known.into_iter().take(1)) {
            let other = read_metadata(storage, &self.address(rival)).await?;
            let is_later =
                rival.last_modified > self.current.last_modified || other.last_updated_ms() >= table.last_updated_ms();
            if other.uuid() != table.uuid() && is_later {
                return Err(self.ambiguous(rival));
            }
        }

        for (number, rival) in self.unnumbered.iter().filter(|file| !is_logged(file)).enumerate() {
            // A table like Hadoop's commits by renaming such a file, so this one's commit failed or is under way.
            let is_uncommitted = name(&self.current).starts_with('v') && stem(name(rival)).is_some_and(is_uuid);
            let is_later = async || -> Result<bool> {
                Ok(read_metadata(storage, &self.address(rival)).await?.last_updated_ms() >= table.last_updated_ms())
            };
            if self.is_hinted(storage, rival).await? || !is_uncommitted && (number >= MOST_RIVALS || is_later().await?)
            {
                return Err(self.ambiguous(rival));
            }
        }
        Ok(table)
    }

    async fn is_hinted(&self, storage: &Storage, file: &ObjectMeta) -> Result<bool> {
        let Some(hint) = self.hint.as_ref().filter(|hint| hint.size < 1 << 10) else { return Ok(false) };
        let hint = storage.read(&self.address(hint)).await?;
        Ok([Some(name(file)), stem(name(file))].contains(&Some(String::from_utf8_lossy(&hint).trim())))
    }

    fn address(&self, file: &ObjectMeta) -> Address {
        self.folder.at(file.location.clone())
    }

    fn ambiguous(&self, rival: &ObjectMeta) -> QueryError {
        let (a, b, folder) = (&self.current.location, &rival.location, &self.folder);
        unsupported(format!("only its catalog knows whether {a} or {b} is the current metadata of {folder}"))
    }
}

/// Changes when any of the files does.
pub fn digest<'a>(files: impl IntoIterator<Item = &'a ObjectMeta>) -> u128 {
    let mut hash = Xxh3::new();
    for ObjectMeta { location, last_modified, size, e_tag, .. } in files {
        hash.update(format!("{location} {last_modified} {size} {e_tag:?}\n").as_bytes());
    }
    hash.digest128()
}

fn name(file: &ObjectMeta) -> &str {
    file.location.filename().unwrap_or_default()
}

/// Of a metadata file, compressed or not.
fn stem(name: &str) -> Option<&str> {
    let stem = name.strip_suffix(".gz").unwrap_or(name).strip_suffix(".metadata.json")?;
    Some(stem.strip_suffix(".gz").unwrap_or(stem)).filter(|stem| !stem.starts_with('.'))
}

/// Of `v7.metadata.json`, or of `00007-` and anything.
pub fn version(name: &str) -> Option<u64> {
    let stem = stem(name).filter(|stem| !is_uuid(stem))?;
    stem.strip_prefix('v').or(stem.split_once('-').map(|(number, _)| number))?.parse().ok()
}

fn is_uuid(text: &str) -> bool {
    text.split('-').map(str::len).eq([8, 4, 4, 4, 12])
}

pub async fn read_metadata(storage: &Storage, file: &Address) -> Result<TableMetadata> {
    let (metadata, charge) = read_metadata_for_a_while(storage, file).await?;
    charge.keep();
    Ok(metadata)
}

/// The metadata counts against the caller's memory only until the charge is dropped.
pub async fn read_metadata_for_a_while(storage: &Storage, file: &Address) -> Result<(TableMetadata, Arc<Charge>)> {
    const GZIP_MAGIC: [u8; 2] = [0x1f, 0x8b];
    let (mut bytes, file) = (storage.read(file).await?, file.clone());
    off_thread_for_a_while(move || {
        if bytes.starts_with(&GZIP_MAGIC) {
            let (mut json, decoder) = (Vec::new(), flate2::read::GzDecoder::new(bytes.as_ref()));
            if decoding(&file, || decoder.take(MOST_EXPANDED_BYTES).read_to_end(&mut json))? as u64
                == MOST_EXPANDED_BYTES
            {
                return Err(corrupt(&file, "it expands beyond reason"));
            }
            bytes = json.into();
        }
        decoding(&file, || serde_json::from_slice(&bytes))
    })
    .await
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_committed_metadata_has_a_version() {
        let uuid = "12345678-e89b-12d3-a456-426614174000";
        for (name, expected) in [
            ("v12.metadata.json", Some(12)),
            ("v3.gz.metadata.json", Some(3)),
            (&format!("00007-{uuid}.metadata.json.gz"), Some(7)),
            ("00008-anything.metadata.json", Some(8)),
            (&format!("{uuid}.metadata.json"), None),
            ("version-hint.text", None),
        ] {
            assert_eq!(version(name), expected, "{name}");
        }
    }
}
