# Time zones: in the type where it can be, and never from the machine

**The problem.** The zone was always UTC, and `ts AT TIME ZONE 'X'` did not convert. A report by local day got UTC days, with no error. In Trino
each value of `timestamp with time zone` has a zone of its own, while in Arrow the zone belongs to the column.

**The options.**

| option | why not, or why |
|---|---|
| Arrow's form alone | `at_timezone(ts, depot_zone)` and `from_iso8601_timestamp` would give wrong hours. |
| A zone beside every value | Right, but no such column could prune files, or be a plain key of a join or a sort. |
| **Both, chosen by the binder** | Nearly always the zone is one constant: the session's, the file's, or a literal. It then becomes part of the type, and the values are plain instants. Otherwise each value is a pair. Clients see one type. |

Both forms are in use, so they can be compared. Nanoseconds of CPU for each of 6 million rows, on a busy machine:

| `hour(from_unixtime(n, zone))` | |
|---|---:|
| UTC | 22 |
| A region that is a literal | 43 |
| The same region, computed for each row | 70 |
| Two regions in no order | 352 |

The last is slow because only the latest name is remembered. A table of names for each batch would mend it.

**One result on any worker.** A task may be run again on another machine, and must then give the same rows. So the database of zones
is compiled into the binary, and a zone travels by name. The session's zone and the moment of `now()` are accepted with the query and bound
into each kernel. A test kills the owner, and finishes the query on workers whose machines are 24 hours apart. The price is that new rules need
a new release.

**Filters still prune.** `date(ts AT TIME ZONE 'X') = DATE '...'` hides the column from the files' statistics. A kernel may say that it never falls
as its argument rises. The range of the argument is then found by bisection, with that kernel itself, so no second implementation
of the calendar can disagree with the first.

**Oddities that we keep.** All of these are Trino's, and so ours.
- Of a local time that happens twice, a cast takes the first west of Greenwich, and the second east of it.
- A date becomes an instant with the offset at midnight in UTC, which is an hour out on some days when the clocks change.
- A time with an offset becomes a timestamp on today's date in UTC, so its own clocks may show yesterday. We had this wrong until the
  [seeded calls](conformance.md) showed it.
