# Two sides that never import each other

**The problem.** An independent review counted that 54% of `planner` was the workers' operators, and a third of `catalog`
the scan and its caches. A worker depended on the SQL parser to get at a registry of functions and a classifier of
errors. So an edit to an optimizer rule rebuilt the operators, and work could not go on side by side on the scan and on the
front end without meeting.

**What was done.** Files moved and behaviour did not: `exec`, `scan`, `plan`, `tables` and `functions` became crates, in
one commit. The seams were already there. Four things had to be cut:

| what crossed | where it went |
|---|---|
| Two predicates on types and window calls, which the planner and the window operator must answer alike | `plan/inspect.rs` |
| The schema of `EXPLAIN`'s text, which a worker makes rows of | `plan/body.rs` |
| `Split`, which is part of a plan, shared a file with the pinned file that a footer needs | `plan/split.rs` and `tables/file.rs` |
| A table asked its catalog whether its snapshot was still current, and the catalog made tables | A trait of one method, `Origin` |

The runner that executes a query's stages in one process needs both sides. As a module of `planner` it would have
kept the dependency alive, so it is the crate `local`, which nothing but tests imports.

**What holds it.** A test reads the manifests, follows imports through any number of crates, and compares them with the
table in ARCHITECTURE.md. Cargo forbids only circles, and a worker that imports the planner is not one.

**Words.** The same review searched for "co-located", "speculative" and "prefetch" and found none, though the engine did
all three. The [key](README.md#words) lists the renames. The "sent join" did not become a "range join", because
that term already means a join on an inequality.
