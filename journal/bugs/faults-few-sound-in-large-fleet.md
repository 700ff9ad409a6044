# In a fleet of more than 32, a query can fail for good if most workers cannot read its tables
Kind: promise. State: open.

**Showed.** In the simulator, with 98 of 100 workers on the wrong role, queries failed with a final `PERMISSION_DENIED`.

**Cause.** [A file is blamed](faults-10-sick-workers-as-witnesses.md) after about 40 workers have refused it, of which 32 are drawn at
random. If a part *p* of the fleet is sick, each task misses all the sound ones with a chance of up to *p*^32: 3% at nine tenths, and
0.08% at four fifths, which a query of a thousand tasks will notice.

**Fix.** Asking every worker would close it, but a file that is really bad would then take a thousand attempts in a row on a large
fleet. To try: a probe that reads the very file, sent to all workers at once.

**Test.** `crates/simulator/tests/known_issues.rs::no_query_fails_while_a_large_fleet_has_a_sound_worker`
