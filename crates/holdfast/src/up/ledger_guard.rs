//! Keeps nodes from being started while the ledger's disk is not mounted. They would begin a second cluster beneath it.

use std::fs;
use std::path::PathBuf;
use std::sync::OnceLock;

use anyhow::ensure;

pub struct LedgerGuard {
    /// `None` for etcd.
    file: Option<PathBuf>,
    pairing: OnceLock<Vec<u8>>,
}

impl LedgerGuard {
    pub fn new(ledger_url: &str) -> Self {
        Self { file: holdfast_ledger::pairing_file(ledger_url), pairing: OnceLock::new() }
    }

    /// Fails unless the ledger is the one that it first found.
    pub fn check(&self) -> anyhow::Result<()> {
        let Some(file) = &self.file else { return Ok(()) };
        let found = fs::read(file).ok().inspect(|found| _ = self.pairing.set(found.clone()));
        ensure!(
            found.as_ref() == self.pairing.get(),
            "{} is gone, or is another ledger's; is its disk mounted?",
            file.display()
        );
        Ok(())
    }
}
