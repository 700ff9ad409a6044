//! Safety rules that a test build can switch off, to show that the simulator's checks can fail.

use std::str::FromStr;

use serde::Deserialize;
use serde::de::value::{Error, StrDeserializer};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Sabotage {
    /// A table is committed to without a look for the receipt.
    Receipt,
    /// A write fails while one of its requests can still succeed.
    Fence,
    /// A missing receipt counts as proof, though the table's history has a gap.
    Gap,
    /// A refusal counts as proof that no copy of the request has succeeded.
    Refusal,
    /// The log counts as a full record of the earlier tries, though the ledger may have been restored.
    Restore,
    /// A write whose table has vanished counts as made.
    Vanished,
    /// A request without a condition is sent again when its answer is lost.
    Once,
    /// A request without a condition is sent without being logged.
    Log,
    /// A request is repeated under a key that the catalog may have forgotten.
    Lifetime,
    /// Rows are changed though a file that they are in has left the table.
    TargetRemoved,
    /// Rows are changed though a file that they are in has got other deletes.
    TargetDeletes,
    /// Rows are changed though a file was added that the statement would have read.
    ReadAdded,
    /// Rows are changed though a file that the statement read has left the table.
    ReadRemoved,
    /// Rows are changed though a file that the statement read has got other deletes.
    ReadDeletes,
}

impl FromStr for Sabotage {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self, Error> {
        Self::deserialize(StrDeserializer::new(text))
    }
}
