//! A snapshot's summary: what it adds and removes, and the table's totals afterwards.

use std::collections::BTreeMap;

use holdfast_iceberg::Entry;
use holdfast_plan::write::{DeleteForm, WrittenFile};
use holdfast_protocol::QueryId;
use iceberg::spec::{DataContentType, ManifestFile};
use itertools::Itertools;

use crate::iceberg::{ManifestList, Snapshot};

/// The count of a statement that deletes or updates, which Iceberg's own figures do not give.
pub const CHANGED_ROWS: &str = "holdfast.changed-rows";
pub const QUERY_ID: &str = "holdfast.query-id";

/// The count of the statement that has added the snapshot.
pub fn changed_rows(snapshot: &Snapshot) -> Option<u64> {
    snapshot.count(CHANGED_ROWS).or(snapshot.count("added-records"))
}

/// Each total, with the word that Iceberg has for taking from it.
const TOTALS: [(&str, &str); 4] = [
    ("records", "deleted"),
    ("files-size", "removed"),
    ("position-deletes", "removed"),
    ("equality-deletes", "removed"),
];

/// By Iceberg's names for them.
#[derive(Clone, Default)]
pub struct Summary(BTreeMap<&'static str, u64>);

impl Summary {
    pub fn of_added(files: &[WrittenFile]) -> Self {
        let partitions = files.iter().filter(|it| it.deletes.is_none()).map(|it| &it.partition).unique().count();
        let mut summary = Self::default();
        summary.add([("added-data-files", 0), ("added-records", 0), ("added-files-size", 0)]);
        summary.add([match files.iter().any(|file| file.deletes.is_some()) {
            true => (CHANGED_ROWS, files.iter().map(WrittenFile::changed_rows).sum()),
            false => ("changed-partition-count", partitions as u64),
        }]);
        for file in files {
            let (kind, bytes) = match file.deletes.as_ref().map(|deletes| &deletes.form) {
                None => ("added-data-files", file.bytes),
                Some(DeleteForm::Positions) => ("added-position-delete-files", file.bytes),
                Some(DeleteForm::Vector(bytes)) => ("added-dvs", bytes.end - bytes.start),
                Some(DeleteForm::WholeFile) => continue,
            };
            summary.add([(kind, 1), ("added-files-size", bytes)]);
            match file.deletes {
                None => summary.add([("added-records", file.rows)]),
                Some(_) => summary.add([("added-delete-files", 1), ("added-position-deletes", file.rows)]),
            }
        }
        summary
    }

    pub fn count_removed(&mut self, entry: &Entry) {
        let (kind, rows) = match (entry.content, &entry.blob) {
            (DataContentType::Data, _) => ("deleted-data-files", "deleted-records"),
            (DataContentType::PositionDeletes, Some(_)) => ("removed-dvs", "removed-position-deletes"),
            (DataContentType::PositionDeletes, None) => ("removed-position-delete-files", "removed-position-deletes"),
            (DataContentType::EqualityDeletes, _) => ("removed-equality-delete-files", "removed-equality-deletes"),
        };
        let bytes = entry.blob.as_ref().map_or(entry.size, |bytes| bytes.end - bytes.start);
        self.add([(kind, 1), (rows, entry.rows), ("removed-files-size", bytes)]);
        self.add((entry.content != DataContentType::Data).then_some(("removed-delete-files", 1)));
    }

    pub fn merge(&mut self, other: Self) {
        self.add(other.0);
    }

    pub fn add(&mut self, counts: impl IntoIterator<Item = (&'static str, u64)>) {
        for (name, count) in counts {
            let sum = self.0.entry(name).or_default();
            *sum = sum.saturating_add(count);
        }
    }

    pub fn count(&self, name: &str) -> u64 {
        self.0.get(name).copied().unwrap_or(0)
    }

    /// Other engines choose by this which snapshots to check for conflicts.
    fn operation(&self, parent: Option<&Snapshot>, listed: &[ManifestFile]) -> &'static str {
        let is_emptied = listed.is_empty() && parent.is_some_and(|it| it.count("total-data-files") != Some(0));
        let deletes = is_emptied || self.count("deleted-data-files") + self.count("added-delete-files") > 0;
        match (deletes, self.count("added-data-files")) {
            (false, _) => "append",
            (true, 0) => "delete",
            (true, _) => "overwrite",
        }
    }

    /// The totals of files are the list's, as the parent's may be wrong. Any other is left out if the parent has none.
    pub fn finish(
        &self,
        query: &QueryId,
        parent: Option<&Snapshot>,
        listed: &[ManifestFile],
    ) -> BTreeMap<String, String> {
        let mut properties = BTreeMap::from([
            ("operation".to_owned(), self.operation(parent, listed).to_owned()),
            ("engine-name".to_owned(), "holdfast".to_owned()),
            (QUERY_ID.to_owned(), query.to_string()),
        ]);
        let counts = self.0.iter().map(|(name, count)| (*name, *count)).chain(ManifestList::totals(listed));
        properties.extend(counts.map(|(name, count)| (name.to_owned(), count.to_string())));
        for (name, removed) in TOTALS {
            let total = format!("total-{name}");
            let after = || {
                let before = parent.map_or(Some(0), |it| it.count(&total))?;
                before
                    .checked_add(self.count(&format!("added-{name}")))?
                    .checked_sub(self.count(&format!("{removed}-{name}")))
            };
            let after = if listed.is_empty() { Some(0) } else { after() };
            properties.extend(after.map(|after| (total, after.to_string())));
        }
        properties
    }
}
