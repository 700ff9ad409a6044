//! What a query asks a catalog for: a table, and which state or aspect of it.

use std::fmt;

/// As in Trino, SQL's names are in lower case whatever their metastore calls them.
#[derive(Clone, Debug, PartialEq, Eq, Hash, PartialOrd, Ord)]
pub struct TableName {
    pub catalog: String,
    pub schema: String,
    pub table: String,
}

impl TableName {
    pub fn new(catalog: &str, schema: &str, table: &str) -> Self {
        Self { catalog: catalog.to_owned(), schema: schema.to_owned(), table: table.to_owned() }
    }
}

impl fmt::Display for TableName {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}.{}.{}", self.catalog, self.schema, self.table)
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum Selection {
    /// Its rows as they are now.
    Current,
    /// Its rows, and its columns, as they were.
    AsOf(AsOf),
    /// Rows about the table, as in `"orders$snapshots"`. Those about its files show some of its values.
    Metadata(MetadataTable),
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum AsOf {
    Snapshot(i64),
    /// A branch or a tag.
    Reference(String),
    /// In milliseconds since 1970.
    Time(i64),
}

impl AsOf {
    /// Whether it only spells out the current version, to a query that is accepted at `now_ms`.
    pub fn is_current(&self, now_ms: i64) -> bool {
        match self {
            Self::Snapshot(_) => false,
            Self::Reference(name) => name == "main",
            Self::Time(ms) => *ms >= now_ms,
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum MetadataTable {
    Files,
    History,
    Manifests,
    MetadataLogEntries,
    Partitions,
    Properties,
    Refs,
    Snapshots,
    /// One that Trino has under this suffix, and that is refused here.
    Unsupported(&'static str),
}

impl MetadataTable {
    const SUFFIXES: [(&str, Self); 11] = [
        ("files", Self::Files),
        ("history", Self::History),
        ("manifests", Self::Manifests),
        ("metadata_log_entries", Self::MetadataLogEntries),
        ("partitions", Self::Partitions),
        ("properties", Self::Properties),
        ("refs", Self::Refs),
        ("snapshots", Self::Snapshots),
        ("all_entries", Self::Unsupported("all_entries")),
        ("all_manifests", Self::Unsupported("all_manifests")),
        ("entries", Self::Unsupported("entries")),
    ];

    /// Whether its rows come from the current snapshot's manifests, and not from the metadata file alone.
    pub fn reads_manifests(self) -> bool {
        matches!(self, Self::Files | Self::Manifests | Self::Partitions)
    }

    /// `orders$files` is about `orders`.
    pub fn split(name: &str) -> Option<(&str, Self)> {
        let (table, suffix) = name.rsplit_once('$')?;
        Self::SUFFIXES.iter().find(|(known, _)| *known == suffix).map(|(_, kind)| (table, *kind))
    }
}
