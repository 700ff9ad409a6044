# Fixed bugs: SQL and its execution

`make docs` writes this page from [the entries](../README.md).

## Lost or damaged data
- [A `?` without a value ran as NULL, so `UPDATE t SET price = ?` erased the column](sql-unbound-parameter-is-null.md)

## Wrong answers
- [A range join that was refused memory lost rows](exec-01-band-join-executes-its-input-twice.md)
- [`random()` in a window function's argument had two values for one row](exec-13-window-draws-a-rows-random-twice.md)
- [`ORDER BY random() LIMIT n` gave a biased sample](exec-random-top-n-is-biased.md)
- [`WITH RECURSIVE ... UNION` lost rows](exec-recursive-union-loses-rows.md)
- [`ORDER BY revenue - cost, revenue LIMIT n` gave other rows than the first](exec-top-n-by-nested-keys-loses-rows.md)
- [`ORDER BY ... LIMIT` and a second window trusted a false order of a window's results](exec-window-claims-an-order.md)
- [`try` turned our limit on a regular expression into NULL](known-03-try-hides-regex-limit.md)
- [Beneath `try`, the excuses of the random calls were other answers than Trino's](known-excuses-beneath-try.md)
- [`a.v = b.v` held for two NULLs above a join on equal NULLs](sql-01-null-equals-null.md)
- [`map_agg` and `multimap_agg` ignored their `ORDER BY`, and that of a large window](sql-03-order-in-map-aggregates.md)
- [A 50% sample of a 50% sample had half of the rows](sql-04-random-values-merged.md)
- [`generate_series` lost rows for a negative step in a column, and read a bound as UTC](sql-05-generate-series.md)
- [A recursion rounded numbers, cut texts and changed zones](sql-06-recursion-cast-down.md)
- [`BETWEEN` compared with each bound in a type of its own](sql-07-between-two-types.md)
- [In `ORDER BY`, a name in a subquery or a named window meant another column](sql-08-names-in-order-by.md)
- [A parameter became the position or the name of a column](sql-09-parameter-as-position.md)
- [Months went wrong across a change of the clocks, in `date_bin` and in a `RANGE`](sql-11-months-and-clocks.md)
- [`QUALIFY` beside `unnest` lost elements](sql-12-qualify-beside-unnest.md)
- [A column of text was cut or rounded before it was compared](sql-13-text-rounded-to-compare.md)
- [The alias `semi` or `anti` changed a join, and `CUBE (a, a)` had four sets](sql-14-alias-semi.md)
- [`try` and `TRY_CAST` gave a value for Trino's NULL, or NULL for its value](sql-15-try-and-extensions.md)
- [A long `coalesce` was not lazy, and under `try` gave NULL for a value](sql-16-guarded-expression-fails.md)
- [Casts of `real` and `double`, and `checksum` of three types, had other last digits than in Trino](sql-17-last-digits.md)
- [`INTERVAL '1 02:03:04'` was two hours, and `INTERVAL '1-2'` minus a second](sql-18-interval-text.md)
- [`LIMIT 'ten'` gave every row](sql-19-limit-of-bad-text.md)
- [Aggregates took `row(time, offset)` and `row(instant, zone)` for zoned times](sql-20-row-taken-for-zoned-time.md)
- [`RIGHT JOIN LATERAL ... ON true` gave no rows when its left side was empty](sql-23-right-join-lateral.md)
- [`min` and `max` of a random row, array or UUID gave any value](sql-aggregate-draws-twice.md)
- [`t ANTI JOIN u USING (k)` was an inner join in statements that Trino rejects, and an anti join once its rows were stored](sql-anti-join-beside-an-extension.md)
- [`t ANTI JOIN u` was still Trino's inner join if Trino would reject the statement only for a value](sql-anti-join-beside-an-odd-value.md)
- [A cast to a bare `numeric` rounds to an integer, unlike PostgreSQL's](sql-bare-numeric-drops-the-fraction.md)
- [`d BETWEEN` a zoned time `AND DATE 'x'` lost the day x if the clocks went forward on it](sql-between-loses-its-last-day.md)
- [A `qdigest` stored as bytes was a t-digest, which ended a Trino that read it](sql-bytes-of-a-qdigest.md)
- [`(?i)(a)\1` did not match `aA`](sql-case-of-back-references.md)
- [`CAST(json_parse(text) AS ...)` lost the digits of decimals](sql-cast-of-parsed-json.md)
- [`checksum` was not Trino's for a boolean or a long decimal in a row, a `uuid` or an `ipaddress`](sql-checksum-of-rows.md)
- [A correlated aggregate counted a row on which its condition failed, if that condition is never NULL](sql-failed-condition-counted-as-passed.md)
- [A group of only -0.0 showed 0.0, and an aggregate's `DISTINCT` compared converted arguments](sql-group-shows-its-key.md)
- [A `RANGE` to `infinity() FOLLOWING` was empty for the key `-infinity()`](sql-infinite-range-lacks-its-own-row.md)
- [A `JOIN` whose `ON` was forgotten gave every pair of rows](sql-join-without-a-condition.md)
- [A page of JSON wrote a summer after 2099 with winter's offset](sql-json-offset-after-2099.md)
- [JSON functions turn the escape of half an emoji into `?`, so different values become equal](sql-json-replaces-a-lone-surrogate.md)
- [Wrong values of Trino 476 were copied, which Trino has since mended](sql-mended-faults-of-trino-were-copied.md)
- [Patterns with two fields for one thing, and floats halfway between two shortest texts, differed from Trino](sql-rare-patterns-and-digits.md)
- [A repeated group that can match nothing captured another text than in Trino](sql-regex-empty-rounds.md)
- [A flag within a capturing group held for the rest of the pattern](sql-regex-flags-leave-their-group.md)
- [`SHOW CREATE TABLE` gave a statement that makes another table, and `DESCRIBE` had no comments](sql-show-create-table-omits-the-definition.md)
- [A stored view's `t ANTI JOIN u USING (k)` became an inner join](sql-stored-anti-join.md)
- [`to_date` took another century than in Trino, and `to_timestamp` had six digits](sql-teradata-formats.md)
- [`TRY_CAST` of odd text failed the query, or differed from Trino in what is NULL](sql-try-cast-of-odd-text.md)
- [`TRY_CAST` of a time in the zone `Etc/Zulu` gave that time, where Trino gives NULL](sql-try-cast-takes-etc-zulu.md)
- [A chain of `UNION`s over three types had other values than in Trino](sql-union-chain-converts-once.md)
- [In a regular expression, `\b` finds a boundary inside `m²` and `1½`, where Trino has none](sql-word-boundary-differs.md)
- [Two constants of one instant in different zones were taken for one expression](sql-zoned-constants-merged.md)

## Security
- [`current_groups()` was always empty, and `current_schema` within a view was the view's](sql-current-groups-is-empty.md)

## A node ends
- [One query can take a worker a fifth past `--memory`](exec-06-worker-passes-its-memory.md)
- [Three range joins and a `GROUP BY` ended the worker, and their `EXPLAIN` the coordinator](exec-09-guessed-size-makes-millions-of-partitions.md)
- [Each task that had waited 60 s for a shared build made its own copy, beyond the memory limit](exec-waiters-copy-a-blocked-build.md)
- [`round(text, 2)` ended the coordinator](sql-02-round-of-text.md)

## A query or a node is stuck
- [Forty `LEFT JOIN`s on one id were never planned](exec-04-many-left-joins-plan-for-ever.md)
- [Thirty-two window totals over a million rows were never planned](exec-05-many-windows-plan-for-ever.md)
- [A range join whose held side did not fit tried every pair of rows](exec-band-join-becomes-a-nested-loop.md)
- [Four `count(DISTINCT) OVER` in one query spun for ever, even over ten rows](exec-distinct-windows-spin.md)
- [`IN` or `EXISTS` tried every pair of equal keys if the planner expected few repeats, and the query was one task or the key a float](exec-semi-join-of-unexpected-repeats.md)
- [`status IN (SELECT status FROM events)` tried every pair of equal rows, and so did not end](exec-semi-join-tries-every-pair.md)
- [Cancelled searches with look-around kept a worker's memory, or a coordinator's core](known-02-unstoppable-searches.md)
- [An `EXISTS` that was correlated only by a test of its outer row tried every pair, if its own condition could fail](sql-exists-on-the-outer-row-tries-every-pair.md)
- [`(a, b) IN` a long list tries every pair for every row, and can run to the time limit](sql-in-list-of-pairs-is-not-hashed.md)
- [`ON a.tenant = b.tenant AND a.id IS NOT DISTINCT FROM b.id` tried every pair of a tenant's rows](sql-null-safe-key-beside-equality.md)
- [A cast or arithmetic in a correlated subquery's select list made a join try every pair, or fail for a dropped outer row](sql-risky-item-costs-a-key.md)

## Other promises
- [An expression failed on a part of a group that a join was about to drop](exec-02-filter-leaves-half-a-group.md)
- [One lost worker failed a plain join with `NOT_REPEATABLE`](exec-03-filtered-scan-is-not-repeatable.md)
- [Some windows, and `ASOF` joins, fail for memory where their neighbours spill](exec-07-operators-that-do-not-spill.md)
- [A grouping above a window failed for memory under a small `--spill-bytes`, on an idle worker](exec-10-grouping-of-sorted-rows.md)
- [A `CUBE` of many columns failed for memory instead of spilling](exec-11-cube-holds-all-its-sets.md)
- [`HAVING sum(n) <> 0` did not guard a division by `sum(n)`](exec-12-select-list-is-computed-before-its-filter.md)
- [A `FULL JOIN` whose keys are mostly NULL runs out of memory](exec-full-join-of-null-keys.md)
- [A file of many long texts that compress well gives `MEMORY_LIMIT_EXCEEDED`, even for `LIMIT 1`](exec-long-texts-cannot-be-read-back.md)
- [A function of a dimension's text ran out of memory for long values that no row had](exec-long-values-that-no-row-has-exhaust-memory.md)
- [More than eight `count(DISTINCT)` in one grouping can run out of memory if the planner underestimates their values](exec-many-underestimated-distinct-counts.md)
- [A spill file that could not be created gave `INTERNAL`](exec-no-spill-file-is-internal.md)
- [Many expressions over the columns of a large dimension ran a worker out of memory](exec-results-for-dictionaries-exhaust-memory.md)
- [Two `count(DISTINCT) OVER ()` in one query failed for memory](exec-two-distinct-windows-do-not-spill.md)
- [Two `count(DISTINCT)` in one grouping failed for memory if the planner expected few values](exec-underestimated-distinct-counts.md)
- [A window that has spilled runs out of memory for the pages that it reads back](exec-window-pages-run-out-of-memory.md)
- [A condition failed on a dropped row in a join without keys, in an outer join's `ON`, or by an overflow](known-04-guarded-condition-fails.md)
- [Planning panicked on a lambda that gives a boolean key of an outer join](sql-10-lambda-on-join-key.md)
- [A condition failed for a row that `EXISTS`, or a condition to its left, drops](sql-21-condition-fails-for-dropped-row.md)
- [A grouped `sum` of decimals failed although its total fits](sql-22-sum-overflows-on-the-way.md)
- [An `ASOF` join on a key of doubles failed with a message about DataFusion's operator](sql-asof-on-a-float.md)
- [A join without keys failed for a row that an earlier condition drops, if the value that it compares is never NULL](sql-bound-that-is-never-null-fails-early.md)
- [Queries failed as ambiguous if a table had a column named like `phone#2` or `__partial_0`](sql-column-has-an-internal-name.md)
- [A condition on the key of an outer join failed for a value that only the other table has](sql-condition-meets-the-other-table.md)
- [A window partitioned by a float or a map can raise an error, such as a division by zero, for a partition that an outer `WHERE` excludes](sql-condition-on-a-partition-of-floats.md)
- [A condition on a key of floats or maps did not keep an aggregate from failing for a group that it drops](sql-condition-on-a-shown-key.md)
- [A correlated subquery's `WHERE` can raise an error for a row that matches no outer row](sql-correlation-does-not-guard.md)
- [`array_agg(DISTINCT)` and `max(DISTINCT)` refused times whose zone varies by row](sql-distinct-of-zoned-times.md)
- [A division by a constant, or a cast of an infinite date, can fail for a row that a join drops](sql-division-fails-for-a-dropped-row.md)
- [An `EXISTS` or `IN` that was correlated by a field of a row failed, unless it was a plain condition of `WHERE`](sql-exists-on-a-field-of-a-row.md)
- [An aggregate over a window failed for a row that its `FILTER` drops](sql-filter-of-a-window.md)
- [A join on `a = b OR (guard AND risky = c)` failed on large tables for a row that the guard keeps away](sql-guard-of-an-alternative-key-is-lost.md)
- [A guard with arithmetic in it, such as `n - 1 <> 0`, stopped guarding](sql-guard-with-arithmetic.md)
- [The bound of a range that joins fails for a row that a comparison to its left drops](sql-guarded-bound-fails.md)
- [`x IN ((SELECT ...), NULL) OR x > ...` is refused if `x` needs a cast](sql-in-list-with-subquery-and-null.md)
- [A cast to `timestamp(9)` of a date after 2261 failed the query, though a join drops its row](sql-limit-fails-for-a-dropped-row.md)
- [`JOIN ... USING ("$path")` failed with `COLUMN_NOT_FOUND`](sql-path-in-using.md)
- [A recursion was refused if a column was never NULL, and its step made that with `CASE` or `coalesce`](sql-recursion-is-never-null.md)
- [The regular expression `(?:(?i)$)+` was called invalid](sql-regex-repeats-flags-and-an-anchor.md)
- [A correlated scalar subquery raised an error for a row that matched no outer row](sql-scalar-subquery-fails-for-another-key.md)
- [`t ANTI JOIN u` without `LEFT` or an alias was refused if `t` was named only outside its `ON`, or was not the first table](sql-semi-join-without-alias.md)
- [A select list failed for a row that a sorted `LIMIT`, `QUALIFY` or an aggregate's `FILTER` drops](sql-top-n-fails-for-a-dropped-row.md)
- [`UNNEST` above a correlated subquery failed with "Non-unnested column must exist in output schema"](sql-unnest-over-renamed-column.md)
- [An aggregate of a correlated subquery failed the query though nothing read it](sql-unread-aggregate-fails-a-subquery.md)
- [A column that nothing reads failed a correlated aggregate](sql-unused-column-fails-a-correlated-aggregate.md)
- [A window over the elements of an `unnest` in the same `SELECT` was refused](sql-window-over-elements.md)
- [A `CASE` of times in several zones failed for a row that a sorted `LIMIT` drops](sql-zoned-choice-fails-for-a-dropped-row.md)
