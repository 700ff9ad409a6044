//! The keys of many equality delete files in one table, so that a row is looked up once however many files there are.
//!
//! A data file's deletes are those that were committed after it: the end of one list, which is in the order of commits.
//! So the table holds a run of files from the newest back, and says for each key how far back its newest file is. It
//! then serves every data file whose list ends with some of that run.

use std::sync::Arc;

use arrow::row::{Row, Rows};
use datafusion::common::HashMap;
use holdfast_tables::file::PinnedFile;
use holdfast_tables::overwrites::Written;

#[derive(Debug, Default)]
pub struct DeletedKeys {
    /// The newest first.
    files: Vec<Arc<PinnedFile>>,
    /// Keys are in Arrow's row format, in which NULL equals NULL, as Iceberg requires here.
    newest_file: HashMap<Box<[u8]>, u32>,
    bytes: usize,
    /// The files, as their store had them when they were read.
    pub written: Vec<Arc<Written>>,
}

impl DeletedKeys {
    /// How many files at the end of the list, which has the oldest first, it holds.
    pub fn covers(&self, list: &[Arc<PinnedFile>]) -> usize {
        self.files.iter().zip(list.iter().rev()).take_while(|(own, listed)| own == listed).count()
    }

    /// The older files of the list that it can take next. None, if another list has continued it in another way.
    pub fn lacks<'a>(&self, list: &'a [Arc<PinnedFile>]) -> &'a [Arc<PinnedFile>] {
        let covered = self.covers(list);
        if covered == self.files.len() { &list[..list.len() - covered] } else { &[] }
    }

    /// From the file that will be at this position in the next `add_files`.
    pub fn add_keys(&mut self, position: usize, keys: &Rows) {
        const ENTRY_BYTES: usize = 48;
        let file = (self.files.len() + position) as u32;
        for key in keys {
            let newest = self.newest_file.entry(key.data().into()).or_insert_with(|| {
                self.bytes += key.data().len() + ENTRY_BYTES;
                file
            });
            *newest = file.min(*newest);
        }
    }

    /// They are older than all that it has, and the newest is first.
    pub fn add_files(&mut self, files: Vec<Arc<PinnedFile>>) {
        self.files.extend(files);
    }

    /// Whether one of its newest `files` has the key.
    pub fn deletes(&self, key: Row, files: usize) -> bool {
        self.newest_file.get(key.data()).is_some_and(|file| (*file as usize) < files)
    }

    pub fn bytes(&self) -> usize {
        self.bytes
    }
}

#[cfg(test)]
mod tests {
    use arrow::array::{ArrayRef, Int64Array};
    use arrow::datatypes::DataType;
    use arrow::row::{RowConverter, SortField};
    use holdfast_tables::file::Version;

    use super::*;

    fn rows(keys: &[i64]) -> Rows {
        let column: ArrayRef = Arc::new(Int64Array::from(keys.to_vec()));
        RowConverter::new(vec![SortField::new(DataType::Int64)]).unwrap().convert_columns(&[column]).unwrap()
    }

    fn list(names: &str) -> Vec<Arc<PinnedFile>> {
        names
            .chars()
            .map(|name| {
                Arc::new(PinnedFile {
                    url: name.into(),
                    size: 1,
                    version: Version::Commit(1, Default::default()),
                    grant: None,
                })
            })
            .collect()
    }

    #[test]
    fn it_serves_the_lists_that_end_with_its_files() {
        let mut keys = DeletedKeys::default();
        assert_eq!(keys.lacks(&list("bc")), list("bc"));
        for (position, batch) in [(1, &[2][..]), (0, &[1, 2]), (1, &[2, 3])] {
            keys.add_keys(position, &rows(batch));
        }
        keys.add_files(list("cb"));

        assert_eq!(["c", "abc", "xc", "cb"].map(|names| keys.covers(&list(names))), [1, 2, 1, 0]);
        assert_eq!(["c", "abc", "xc"].map(|names| keys.lacks(&list(names)).len()), [0, 1, 0]);
        let deleted = |files| rows(&[1, 2, 3, 4]).iter().map(|key| keys.deletes(key, files)).collect::<Vec<_>>();
        assert_eq!([deleted(1), deleted(2)], [[true, true, false, false], [true, true, true, false]]);
    }
}
