# While one user attacks a cluster, another's statements and reads of the audit log can take over half a minute
Kind: hang. State: open.

**Found by** the harsh check.

**Showed.** With seed 47002, a `DROP` through REST took 33 s during the attacker's siege, and the audit log could not be read in time (X4, L6). [The journal](../checking-changes-of-rows.md) has the runs.

**Cause.** Not known.

**Fix.** Not tried.

**Test.** None, as no smaller scene is known to show it. `python -m check local --harsh --seed 47002 --seconds 600` did.
