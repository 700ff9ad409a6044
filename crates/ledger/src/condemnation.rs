//! The mark by which a coordinator that has seen its ledger go back in time stops all others, and how it is lifted.
//!
//! In time an old ledger would reach the numbers that gave it away, and pass for sound. So the finding is written to it.
//! A new or adopted ledger at the same address looks just like one that has gone back. The mark does not reach that, since
//! every write is [guarded](crate::kv::Kv::guard_writes) by the cluster's identity.
//!
//! | key | who obeys it |
//! |---|---|
//! | `cluster/condemned` | Every release from 0.3 on |
//! | `cluster/rewound` | 0.2, and later releases until the archive begins. From then on it only shuts 0.2 out. |
//! | `cluster/proven` | Nobody. It says that the mark rests on proof, since earlier builds also marked sound ledgers. |

use crate::kv::{Pair, Read, Write};
use crate::{Ledger, LedgerError, keys};

/// What earlier builds wrote to condemn a ledger.
pub(crate) const UNNAMED_VERDICT: &str = "yes";

/// Reads what [`check`] needs. In a folder the order counts: each key is read before those that are written ahead of it.
pub(crate) fn reads() -> [Read; 4] {
    let [condemned, rewound, proven] = [keys::CONDEMNED, keys::REWOUND, keys::PROVEN].map(|key| Read::Get(key.into()));
    [condemned, rewound, proven, Read::Mark(keys::PURGED.into())]
}

/// Fails if the ledger with this pairing is condemned.
pub(crate) fn check(pairing: &str, [condemned, rewound, proven, purged]: [Vec<Pair>; 4]) -> Result<(), LedgerError> {
    let names_it = |found: &[Pair]| found.iter().any(|pair| pair.value == pairing || pair.value == UNNAMED_VERDICT);
    match names_it(&condemned) || (purged.is_empty() && names_it(&rewound)) {
        true if names_it(&proven) => Err(LedgerError::Rewound),
        true => Err(LedgerError::CondemnedWithoutProof),
        false => Ok(()),
    }
}

impl Ledger {
    pub(crate) async fn condemn(&self, pairing: &str) -> Result<(), LedgerError> {
        let put = |key: &str| Write::Put(key.into(), pairing.to_owned().into());
        self.gate.back_end.write([keys::PROVEN, keys::CONDEMNED, keys::REWOUND].map(put).into()).await
    }

    pub(crate) async fn check_is_not_condemned(&self, pairing: &str) -> Result<(), LedgerError> {
        check(pairing, self.gate.back_end.read_each(reads()).await?)
    }

    pub(crate) async fn lift_condemnation(&self) -> Result<(), LedgerError> {
        let shuts_out_earlier_releases = self.read_mark(keys::PURGED).await? > 0;
        let rewound = (!shuts_out_earlier_releases).then_some(keys::REWOUND);
        let marks = rewound.into_iter().chain([keys::CONDEMNED, keys::PROVEN]);
        self.gate.back_end.write(marks.map(|key| Write::Delete(key.into())).collect()).await
    }
}
