//! What a metastore says of a table: its format, and where to find it.

use holdfast_store::Address;
use holdfast_tables::error::{Result, unsupported};
use holdfast_tables::storage::parse_address;

use crate::hive::HiveTable;
use crate::iceberg::IcebergTable;

#[derive(Clone)]
pub enum Definition {
    /// Whatever is in this folder: Parquet files, an Iceberg table, or nothing at all.
    Folder(Address),
    Iceberg(IcebergTable),
    Hive(Box<HiveTable>),
}

/// Where a table's files are.
#[derive(Clone, Debug)]
pub enum Location {
    /// Whatever is in the folder is the table's.
    Folder(Address),
    /// A table with metadata of its own, and so no part of a folder of Parquet files around it.
    Iceberg(Address),
}

impl Definition {
    pub fn location(&self) -> Option<Location> {
        match self {
            Self::Folder(folder) => Some(Location::Folder(folder.clone())),
            Self::Iceberg(table) => table.location().map(Location::Iceberg),
            Self::Hive(table) => parse_address(table.description.root()).ok().map(Location::Folder),
        }
    }
}

pub fn refuse_overlap(tables: &Address, store: &Address) -> Result<()> {
    match tables.real().below(store).or_else(|| store.below(&tables.real())) {
        Some(_) => Err(unsupported(format!("{tables} overlaps the store, {store}; give --store a place of its own"))),
        None => Ok(()),
    }
}
