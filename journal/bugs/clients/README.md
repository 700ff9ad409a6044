# Fixed bugs: Clients and the console

`make docs` writes this page from [the entries](../README.md).

## Lost or damaged data
- [The Python client could fail over to a copy of its cluster that was made since it last asked, and write there](clients-python-fails-over-to-a-copy.md)
- [The Python client failed over to an earlier copy of its cluster, and wrote there](clients-python-fails-over-to-an-earlier-copy.md)
- [The Python client failed over to another cluster, read its rows and wrote to its tables](clients-python-fails-over-to-another-cluster.md)
- [The shell dropped a tab from a string that was pasted while a query ran](clients-shell-drops-a-pasted-tab.md)
- [The shell dropped statements that were typed or pasted while a query ran](clients-shell-drops-lines-typed-ahead.md)
- [With the first line of a `DELETE` selected, the console's Run deleted every row](console-run-takes-half-a-delete.md)
- [A `DELETE` that was selected within a line's comment ran without the `WHERE` of the next line](console-runs-a-delete-in-a-comment.md)
- [The console runs half a `DELETE` unasked if the selection ends with a comment's semicolon](console-semicolon-in-a-comment.md)

## A write that is not what its client was told
- [The console made a write twice after a gateway's error in JSON](clients-gateway-error-passes-for-a-refusal.md)
- [Trino's clients timed out while a statement was planned, and its write was made afterwards](clients-slow-planning-outlasts-trinos-clients.md)
- [A repeated write whose body stalled got a final 400, and then took effect](clients-stalled-repeat-gets-400.md)
- [The console dropped a cancel in silence when its view was left](console-cancel-is-dropped.md)
- [The console said that a write goes on after it had ended, and then sent it again without a warning](console-question-outlives-its-write.md)
- [A double click on the console's Run, a held key or a reload made a write twice](console-run-repeats-a-write.md)
- [The shell and Python said to run a write again that went on to commit, and gave no id](promises-07-clients-invite-a-second-write.md)

## Wrong answers
- [`holdfast attach` took a missing page in the middle of a result for its end](clients-attach-ends-at-a-missing-page.md)
- [`holdfast attach` after a Trino client had died skipped rows that nobody had seen](clients-attach-skips-rows-of-a-trino-reader.md)
- [The language of a Trino client was ignored: names of months and separators in numbers were always American](clients-language-is-ignored.md)
- [A submission with `timezone` for `time_zone` ran in UTC](clients-misspelt-field-is-ignored.md)
- [`--format parquet` wrote a `uuid` as bytes, and some timestamps with a zone as a struct](clients-parquet-export-changes-types.md)
- [After a fork, the Python client gave one process the rows of another's query](clients-python-after-a-fork.md)
- [A client without `PARAMETRIC_DATETIME` got one key for two times of a map](clients-rounded-keys-of-a-map.md)
- [`--detach` ran a script's statements side by side, and `--format json` gave a column another's value](clients-shell-scripts-and-keys.md)
- [`to_pandas` dropped a row's field, gave numbers for timestamps, and failed for arrays of text](clients-to-pandas-changes-nested-values.md)
- [`to_pandas` cast a column to the type of another of the same name](clients-to-pandas-twin-names.md)
- [A view's columns lost their capitals](clients-view-loses-capitals.md)
- [The shell, JSON and Python lost the zones of values and of parameters](clients-zones-are-lost.md)
- [The console dropped the sign of `-0.0`, and reordered fields and keys](console-changes-values.md)
- [The console showed the first rows of a failed query, and a partial list of queries, as if they were whole](console-failed-result-looks-whole.md)
- [The console's Next skipped the rest of a large page](console-next-skips-rows.md)
- [`EXECUTE q` ran the statement that was prepared as `Q`](promises-04-prepared-by-capitals.md)
- [The Python client cut the nanoseconds off a parameter](promises-06-python-drops-nanoseconds.md)

## Security
- [The next user of a console's tab saw the last one's statement](console-draft-outlives-sign-out.md)
- [After a token was revoked or had expired, the tab's next user saw the last one's SQL](console-next-user-after-a-revoked-token.md)

## A query or a node is stuck
- [Failed writes by Trino's protocol locked their user out for an hour](clients-failed-writes-lock-their-user-out.md)
- [A Python cursor that was used again waited behind its own unread results](clients-reused-cursor-waits-behind-itself.md)

## Other promises
- [A script stopped at a byte order mark that only comments or a semicolon followed](clients-byte-order-mark-is-a-statement.md)
- [Ctrl-C on a blocked pipeline left its query running](clients-ctrl-c-in-a-pipeline.md)
- [`holdfast demo` left its cluster running after SIGTERM](clients-demo-outlives-sigterm.md)
- [A coordinator with a notice can exit in the middle of a large page, which fails Trino's Python client on a slow link](clients-drain-cuts-a-page.md)
- [In JSON an infinite key of a map was `"inf"`](clients-infinite-key-of-a-map.md)
- [`to_sql(method="multi")` and dbt's seeds were refused at 50,000 integers](clients-integer-parameters-pass-the-limit.md)
- [A `PREPARE` with over about 10,000 parameters breaks the connection of Trino's clients](clients-long-prepared-statement.md)
- [A JDBC connection with 85 open prepared statements got HTTP 431 for every query](clients-many-open-statements.md)
- [`to_pandas` fails for an `interval year to month`](clients-months-do-not-reach-pandas.md)
- [A new Python connection gave up on a paused coordinator, despite `retry_seconds`](clients-new-connection-gives-up-early.md)
- [A NULL row with a `timestamp with time zone` in it gave `INTERNAL` to Trino's clients](clients-null-row-with-a-zoned-time.md)
- [The shell drops pasted statements that follow one of its own commands](clients-paste-after-a-command.md)
- [A write through Trino's protocol outlasted `query_max_run_time` while a table's bucket was down](clients-trino-write-outlasts-its-run-time.md)
- [`EXPLAIN (TYPE VALIDATE)` refuses some statements that run, and passes some that are refused](clients-validate-disagrees-with-running.md)
- [A login by browser that failed showed raw JSON, with no way back](console-failed-login-shows-json.md)
- [Each Run in the console left the earlier query running](console-run-leaves-queries-running.md)
- [Python's recipe for resuming raised if the last page had been acknowledged](promises-09-python-resume-after-last-page.md)
- [The shell refused `SET SESSION` for limits, and showed the time zone as their value](promises-10-shell-session-has-no-limits.md)
- [A date of `infinity` made its page a 400 in JSON, and some rows and maps raised Python's own errors](promises-22-complete-result-cannot-be-read.md)
- [A write by Trino's protocol failed at its catalog's first error if one request for its link was hung up](promises-hang-up-fails-held-write.md)
- [A query's profile and timeline showed a killed worker's tasks as running for ten more seconds](promises-killed-worker-works-on.md)
- [A quick read by Trino's protocol becomes two queries, with two bills, if etcd answers late](promises-quick-read-accepted-twice.md)
