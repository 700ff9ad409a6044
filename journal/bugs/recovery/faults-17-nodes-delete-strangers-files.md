# `up`, a worker and the embedded ledger deleted files that they had not made
Kind: loss. State: fixed.

**Found by** an outside check of `6e38e5b`.

**Showed.** `up --dir D` removed `D/workers` with all in it, even if it then refused to start. A worker removed `DATA/c-2024`, and the
ledger any old file in `LEDGER/scratch`.

**Cause.** Each went by a name that anybody might choose.

**Fix.** A dead worker's folder is known by a worker's exact id and by holding exactly the folders that a worker makes, which is true of
earlier releases' too. `up` removes only those, and then the empty folders around them. Scratch files have a prefix of their own. Siblings,
all mended: `up` removed or overwrote a stranger's `cluster.json` (now refused) and emptied `.lock`; the ledger removed any
`overflow/NAME.EXT`; a new ledger accepted a store with a stranger's `writes/` or `footers/`.

**Cost.** Scratch files that a crash of an earlier release left are no longer removed.
At first `up` then left the empty folders of a worker that was killed while it removed them. It now removes those too.

**Test.** `tests/test_up.py::test_up_removes_what_its_workers_left_and_nothing_else`,
`crates/worker/src/data_dir.rs::only_the_folders_of_dead_workers_are_garbage`,
`crates/ledger/src/kv/folder.rs::only_scratch_files_of_its_own_are_removed`
