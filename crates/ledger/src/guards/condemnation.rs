//! The mark by which a coordinator that has seen its ledger go back in time stops all others, and how it is lifted.
//!
//! In time an old ledger would reach the numbers that gave it away, and pass for sound. So the finding is written to it.
//! A new or adopted ledger at the same address looks just like one that has gone back. The mark does not reach that, since
//! every write is [guarded](crate::kv::Kv::guard_writes) by the cluster's identity.
//!
//! The mark is `cluster/condemned`. Version 0.3.0 also marked sound ledgers, so `cluster/proven` says that it rests on proof.

use crate::kv::{Pair, Read, Write};
use crate::{Ledger, LedgerError, keys};

/// Reads what [`check`] needs. In a folder the order counts: the mark is read first, since it is written last.
pub(super) fn reads() -> [Read; 2] {
    [keys::CONDEMNED, keys::PROVEN].map(|key| Read::Get(key.into()))
}

/// Fails if the ledger with this pairing is condemned.
pub(super) fn check(pairing: &str, found: [Vec<Pair>; 2]) -> Result<(), LedgerError> {
    match found.map(|pairs| pairs.iter().any(|pair| pair.value == pairing)) {
        [true, true] => Err(LedgerError::Rewound),
        [true, false] => Err(LedgerError::CondemnedWithoutProof),
        [false, _] => Ok(()),
    }
}

impl Ledger {
    pub(super) async fn condemn(&self, pairing: &str) -> Result<(), LedgerError> {
        let put = |key: &str| Write::Put(key.into(), pairing.to_owned().into());
        self.gate.back_end.write([keys::PROVEN, keys::CONDEMNED].map(put).into()).await
    }

    pub(super) async fn check_is_not_condemned(&self, pairing: &str) -> Result<(), LedgerError> {
        check(pairing, self.gate.back_end.read_each(reads()).await?)
    }

    pub(super) async fn lift_condemnation(&self) -> Result<(), LedgerError> {
        self.gate.back_end.write([keys::CONDEMNED, keys::PROVEN].map(|key| Write::Delete(key.into())).into()).await
    }
}
