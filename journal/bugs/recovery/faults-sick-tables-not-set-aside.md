# A worker that could not read the tables was set aside late, and several such were not at all
Kind: promise. State: fixed.

**Showed.** In the simulator, a worker whose mount hung still took tasks after a whole query had waited 10 s for it. Two workers on the
wrong role were both kept. Queries only lost time by it.

**Found by** the scheduler's fixer, with the simulator.

**Cause.** No probe looked at the tables, so only tasks showed such a worker up: five failures or two hangs, one after the other, and
more than three quarters of all that the fleet had had.

**Fix.** An examination names the files of a task that has failed or hung, and the worker and the panel each read a byte of up to three
of them, past every cache. Files that nobody can read blame nobody, and neither does a catalog that gives no credentials. A worker that
lacks one table is taken back if only it has another. Where no probe shows an illness, up to half of the workers can now be set aside
for the same one.

**Cost.** Examinations and their answers have new fields, and `/v1/cluster` has a new symptom, `tables`. A worker that lacks one table
runs no task of any other, for up to ten minutes at a time.

**Test.** `tests/faults/test_sick_workers.py::test_workers_that_lack_only_the_tables_are_set_aside_until_they_have_them`,
`crates/simulator/scenarios/one-hang.txt`, `crates/simulator/scenarios/two-workers-without-tables.txt`,
`crates/simulator/scenarios/brief-hangs.txt`, `crates/simulator/scenarios/hang-behind-forbidden-file.txt`,
`crates/simulator/scenarios/each-lacks-another-table.txt`, `crates/simulator/scenarios/two-small-disks.txt`
