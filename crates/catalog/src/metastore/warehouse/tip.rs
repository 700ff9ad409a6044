//! Where a warehouse's log is known to have got, by the ledger.
//!
//! A position there only rises. So a log that goes on without its last records is a new *branch*, with a position of its
//! own, which is named for where each earlier branch ended.

use std::sync::{Arc, OnceLock};

use holdfast_tables::error::Result;
use parking_lot::Mutex;

use crate::Positions;

#[derive(Debug, Default)]
pub struct Tip {
    pub position: u64,
    /// A late record of this branch and its token, which another history lacks however long it is.
    pub sample: Option<(u64, String)>,
    /// Such as `.71`. Empty for the first.
    pub branch: String,
}

impl Tip {
    pub fn next_branch(&self) -> String {
        format!("{}.{}", self.branch, self.position)
    }
}

#[derive(Debug, Default)]
pub struct Tips {
    /// With the name that the catalog has there.
    ledger: OnceLock<(String, Arc<dyn Positions>)>,
    branch: Mutex<String>,
}

impl Tips {
    pub fn keep_in(&self, catalog: &str, positions: Arc<dyn Positions>) {
        self.ledger.get_or_init(|| (catalog.to_owned(), positions));
    }

    /// Of the last branch that has a record.
    pub async fn latest(&self) -> Result<Tip> {
        let (mut tip, mut branch) = (Tip::default(), String::new());
        let Some((catalog, positions)) = self.ledger.get() else { return Ok(tip) };
        while let (position @ 1.., sample) = positions.highest(&format!("{catalog}{branch}")).await? {
            tip = Tip { position, sample, branch };
            branch = tip.next_branch();
        }
        Ok(tip)
    }

    pub fn follow(&self, branch: String) {
        *self.branch.lock() = branch;
    }

    /// Of the branch that is followed.
    pub async fn position(&self) -> Result<u64> {
        let Some((catalog, positions)) = self.ledger.get() else { return Ok(0) };
        let name = format!("{catalog}{}", self.branch.lock());
        Ok(positions.highest(&name).await?.0)
    }

    pub async fn raise(&self, position: u64, token: Option<&str>) -> Result<()> {
        let Some((catalog, positions)) = self.ledger.get() else { return Ok(()) };
        let name = format!("{catalog}{}", self.branch.lock());
        positions.raise(&name, position, token).await
    }
}
