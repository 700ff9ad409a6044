//! The guards against a ledger or a store that was restored, copied or mixed up.
//!
//! An old ledger would run queries again, and publish other pages under numbers that clients have read. A copy would
//! carry on its original's writes. Nothing inside either shows what has happened, so each guard compares it with
//! something that was not copied with it. **Each protects data: remove none while its fault is possible.**
//!
//! These refuse the cluster. [`gate`] lets no call through before they have passed, or after one has failed. Only
//! [`adoption`] leads past them.
//!
//! | fault | guard | compares | tests in `tests/faults/` |
//! |---|---|---|---|
//! | The store is another ledger's, or the two are swapped | [`pairing`] | A marker in both | `test_mistakes.py` |
//! | Either was moved or copied | [`identity`] | Their location with the recorded one | `test_adopt.py` |
//! | The ledger is older than the store | [`sequence`] | A rising number with the store's copy | `test_mistakes.py` |
//! | The store was copied since the last start | [`sequence`] | The store's number with one that it has taken | `test_condemnation.py` |
//! | The store was copied before the last start, or two copies start at once | [`generation`] | An object that each start leaves | `test_mistakes.py` |
//! | A copy of the ledger runs on its original's store | [`sequence`] | The numbers under each cluster's id | `test_condemnation.py` |
//! | The ledger is put back under a running coordinator | [`witness`], `kv::etcd::revisions` | The number, the time and etcd's revision with those last seen | `test_mistakes.py` |
//! | Such a ledger reaches its former numbers again | [`condemnation`] | Nothing. It records the finding. | `test_mistakes.py` |
//! | A coordinator sleeps through an adoption | [`witness`], [`Kv::guard_writes`](crate::kv::Kv::guard_writes) | The identity, in each write | `test_condemnation.py` |
//! | A member of etcd comes back with an old disk | [`DiskCheck`](crate::kv::DiskCheck) | Its disk with the store's number, and with its peers' logs | `test_old_disks.py` |
//! | A warehouse is older than the ledger, or is not mounted | [`warehouses`] | Its log's length with the longest seen | `test_restored_writes.py` |
//!
//! These make a restore safe once the operator has declared it.
//!
//! | fault | guard | does | tests in `tests/faults/` |
//! |---|---|---|---|
//! | A query meets outputs or pages from after the backup | [`timeline`] | Gives them other names | `test_restores.py` |
//! | The original commits a write that the copy has too | [`identity`] | Leaves the write to the original | `test_adopt.py` |
//! | The ledger and the store disagree on what is archived | `archive::restore` | Indexes the store's batches again | `test_restores.py` |
//!
//! A ledger that is restored together with its store, or cloned to the same location, passes all of those. The guards
//! that are left lie with the tables, and so in other crates. `write::outcome` reads the first three.
//!
//! | fault | guard | shows | tests in `tests/faults/` |
//! |---|---|---|---|
//! | A live write has been committed or ended since | Its ticket, `write::ticket` | Whether a commit was sent, though the catalog is down | `test_undone_writes.py`, `test_cancel_after_restart.py` |
//! | A statement through REST has been made, and has left no trace there | A warehouse as its witness, `warehouse::witness` | Its latest step | `test_witness.py` |
//! | A write has been made, and is run or sent again | Its token and its request's fingerprint, `write::{traces, fingerprint}` | That a snapshot or a warehouse's log has it | `test_restored_writes.py`, `test_restores.py` |
//! | A clone deletes the files of a write that its original commits | `write::lease` | That another cluster may still commit | `test_clones.py` |

mod adoption;
mod condemnation;
mod gate;
mod generation;
mod identity;
mod pairing;
mod sequence;
mod timeline;
mod warehouses;
mod witness;

pub use adoption::{Adopted, Adoption};
pub(crate) use gate::Gate;
pub use pairing::pairing_file;
pub(crate) use sequence::SequenceWriter;
pub use warehouses::{forget_warehouse, has_seen_warehouse};
pub use witness::Witness;

#[test]
fn each_module_is_named_in_the_header() {
    let header = include_str!("mod.rs");
    for module in header.lines().filter_map(|line| line.strip_prefix("mod ")?.strip_suffix(';')) {
        assert!(header.contains(&format!("[`{module}`]")), "say which fault {module} guards against");
    }
}
