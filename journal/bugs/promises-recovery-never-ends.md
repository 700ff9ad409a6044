# After several takeovers, a query that names something unrepeatable twice can wait for its recovery without end
Kind: hang. State: open.

**Showed.** Once among 6,813 queries of the independent check (seed 91092, 700 s, on `e9afc92`). After five takeovers in a minute, a query of the
template `twice_float_sums` had finished 28 of 36 tasks and was waiting for `recovery`. It gave no page in four minutes, and no log has its
end or a failed attempt, through many more takeovers. A run of 8,403 queries on `06fa604` had no such case.

**Cause.** Not known. It may have come with the changes to sealed outputs and restores in `807b74f`, or to waits in `58ce3cf`.

**Fix.** Not tried yet. Look for it in the simulator, with volatile stages that have two consumers, lost saves and repeated takeovers.

**Test.** None yet: it has not been reproduced. The checker `ends` of `check/` fails when it happens.
