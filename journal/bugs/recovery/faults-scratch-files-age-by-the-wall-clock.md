# A coordinator whose clock was ahead failed writes to a folder ledger, and a killed one left a file there for ten minutes
Kind: promise. State: fixed.

**Showed.** With a clock a day ahead, calls failed with `LEDGER_UNAVAILABLE: No such file or directory`. A query did not expire for
30 s, because the duties begin together and the expiry lost the race each time. Another time, a file in `LEDGER/scratch` outlasted its query.

**Cause.** A value is written to a scratch file first. The collector took one for a crash's if it was ten minutes old by the process's
wall clock, so to one that was ahead every write under way was garbage. And as age could not tell a frozen writer from a dead one, it had to wait long.

**Fix.** A writer holds an advisory lock on its scratch file, which nobody waits for. A file goes if it is not locked and is 10 s old by
the clock that dates the files. If it was already linked under its real name, that name is made durable first. Siblings: the collector's other ages go by the
store's or the ledger's clock already.

**Cost.** One more system call for each write to a folder ledger. On a file system without locks, a write that stalls for 10 s may fail.

**Test.** `tests/faults/test_clocks.py::test_the_ledgers_scratch_files_age_by_the_clock_that_dates_them`,
`crates/ledger/src/kv/folder.rs::a_scratch_file_goes_soon_after_its_writer_and_not_before`
