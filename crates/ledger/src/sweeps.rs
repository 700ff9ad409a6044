//! When each of the collector's duties was last done. It decides who does one next, never whether that is safe.

use std::collections::HashMap;
use std::time::Duration;

use bytes::Bytes;

use crate::clock::ORIGIN;
use crate::kv::{Read, Write};
use crate::log::mark;
use crate::{Ledger, LedgerError, keys};

pub struct Sweeps {
    pub now_us: i64,
    began_at_us: HashMap<String, u64>,
}

impl Sweeps {
    /// How long ago the duty's last successful sweep began, or else the ledger's age.
    pub fn since(&self, duty: &str) -> Duration {
        let began = self.began_at_us.get(&keys::swept(duty)).map_or(ORIGIN, |us| Duration::from_micros(*us));
        Duration::from_micros(self.now_us as u64).saturating_sub(began)
    }
}

impl Ledger {
    pub async fn sweeps(&self) -> Result<Sweeps, LedgerError> {
        let [pairs] = self.kv.read_each([Read::all(&keys::swept(""))]).await?;
        let began_at_us = pairs.into_iter().filter_map(|pair| Some((pair.key.clone(), mark(pair).ok()?))).collect();
        Ok(Sweeps { now_us: self.clock.earliest_us(), began_at_us })
    }

    pub async fn note_sweep(&self, duty: &str, began_at_us: i64) -> Result<(), LedgerError> {
        self.kv.write(vec![Write::Hint(keys::swept(duty), Bytes::copy_from_slice(&began_at_us.to_be_bytes()))]).await
    }
}
