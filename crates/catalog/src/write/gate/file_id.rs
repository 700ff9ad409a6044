//! Decides whether two paths may name one file.

use holdfast_store::Address;
use itertools::Itertools;
use percent_encoding::percent_decode_str;
use xxhash_rust::xxh3::xxh3_64;

/// The path of a file or folder, in a form that all its spellings share.
///
/// Writers differ on schemes (`s3a://`, `file:/`) and on percent signs, and some services merge slashes or take a backslash
/// for one. Symbolic links are followed. Two files may thus have one id, which only ever keeps a file: nothing is deleted by it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct FileId(String);

impl FileId {
    /// On a disk this blocks, to follow links.
    pub fn of(address: &Address) -> Self {
        Self::normalized(&address.real().to_string())
    }

    /// Like [`Self::of`], for a path as metadata spells it.
    pub fn parse(path: &str) -> Self {
        Address::parse(path).map_or_else(|_| Self::normalized(path), |address| Self::of(&address))
    }

    fn normalized(path: &str) -> Self {
        let path = percent_decode_str(path).decode_utf8_lossy();
        Self(path.split(['/', '\\']).filter(|name| !matches!(*name, "" | ".")).join("/"))
    }

    /// Whether it is `folder`, or lies within it.
    pub fn is_in(&self, folder: &Self) -> bool {
        self.0.strip_prefix(&folder.0).is_some_and(|rest| rest.is_empty() || rest.starts_with('/'))
    }

    pub fn is_in_any(&self, folders: &[Self]) -> bool {
        folders.iter().any(|folder| self.is_in(folder))
    }

    /// Whether it lies within one of `folders`, or around one.
    pub fn overlaps(&self, folders: &[Self]) -> bool {
        folders.iter().any(|folder| self.is_in(folder) || folder.is_in(self))
    }

    /// Whether it lies within `folder`, but not in a folder of that whose name is like `year=2030`.
    pub fn is_outside_partitions_of(&self, folder: &Self) -> bool {
        let way = self.0.strip_prefix(&folder.0).and_then(|rest| rest.strip_prefix('/'));
        way.and_then(|way| way.split('/').next()).is_some_and(|first| !first.contains('='))
    }

    pub fn hash(&self) -> u64 {
        xxh3_64(self.0.as_bytes())
    }

    /// A hash of its name and its parent's, which stay the same under another mount or an alias of the bucket.
    pub fn suffix_hash(&self) -> u64 {
        xxh3_64(self.0.rsplit('/').take(2).join("/").as_bytes())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn spellings_of_one_file_have_one_id_and_namesakes_do_not() {
        let spellings = ["s3a://b/t/p=a b/f", "s3://b/t//p=a b/f", "s3://b/t/p=a%20b/f", "s3://b/t/./p=a b\\f"];
        let id = FileId::parse("s3://b/t/p=a b/f");
        for spelling in spellings {
            assert_eq!(FileId::parse(spelling), id, "{spelling}");
        }
        assert_eq!(FileId::parse("file:/nowhere/f"), FileId::parse("/nowhere/x/../f"));
        assert_ne!(FileId::parse("s3://b/t/p=c/f").suffix_hash(), id.suffix_hash());
        assert_eq!(FileId::parse("oss://alias/p=a b/f").suffix_hash(), id.suffix_hash());
        assert!(id.is_in(&FileId::parse("s3n://b/t/")) && !id.is_in(&FileId::parse("s3://b/t/p=a")));
    }
}
