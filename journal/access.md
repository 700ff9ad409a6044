# Who may read what, and the record of who did

## The problem
A trial as the head of a data platform would make it ended at "everyone reads everything". A pilot needs rules, the
company's own sign-on, Superset acting for its users, and an audit log. Each has a way to look done and not be: a path
that skips the check, or a record that a reclaimed coordinator takes with it.

## Rules: one door
The planner reaches catalogs only through the trait `Tables`, and the coordinator's one implementation of it holds the
rules. So listings, `DESCRIBE`, `EXPLAIN` and the "did you mean" hints are covered without knowing it.

| question | chosen | and not |
|---|---|---|
| Which rule counts? | The first that fits, as in Trino's file | A union of grants cannot say "all but this table". |
| A hidden column | It keeps its name in the binder, and is cut off from the plan. | Dropping it from the schema was the first idea, and is a wrong answer: in `(SELECT max(phone) FROM t)` the name then means a column of the enclosing query. Checking the optimized plan makes a permission depend on the optimizer. |
| `SELECT *` | It leaves hidden columns out. | Trino fails by default, and then no BI tool can preview the table. |
| Time travel with hidden columns | Refused | An old snapshot may have the column under another name. |
| Odd names | One with more than letters, digits and `_` counts only as the metastore lists it. | A metastore on MySQL takes `"orders "` for `orders`, and a rule against that would miss it. Asking for the list every time would cost every query a round trip. |
| A file caught half written | A change counts once it has been read twice. | Half a rule, without its `hidden_columns`, allows more than the whole. |

## Tokens
`jsonwebtoken` would have done, but it turns on features of the TLS library's dependencies that nothing else needs, and
brings a second set of traits for signatures. We only verify, with six algorithms, which is 80 lines over `aws-lc-rs`, already in the
build. The test sends the classic forgeries: `none`, a public key as an HMAC secret, another audience, another provider.

Trino refuses any `X-Trino-User` that is not the principal's. We had always ignored it, and clients send the
operating system's user unasked. Ignoring it for good would serve a misconfigured Superset with the service's own, wider
rights, in silence. So it is ignored only where nothing shows that the caller means it.

## The audit log: two roads
| option | |
|---|---|
| A line in each coordinator's log | Coordinators are reclaimed all day, some with no notice. |
| A write to the store before each acceptance | 25 ms and more on a query of 12, and the cost is not known yet. |
| Copy the ledger's history, by a cursor in time | A query can be retired long after it ended, behind the cursor. |
| **A queue in the ledger, filled in the step that retires a query** | No further round trip on etcd. The collector moves it to the store. |

Refusals cannot take that road: they come in floods under overload, and the ledger is what must not fill. They go straight to
the store, many to an object, and a final one is waited for. A coordinator that vanishes can thus lose two seconds of 429s.

The files are JSON lines and not a table. One object each 30 s would need compacting before a scan could bear a year of it, and
the tools that keep audit logs take JSON.

## Views leaked by their errors
A view is the way to filter rows, so we tried `WHERE CAST(name AS bigint) = 7` on twelve kinds of view, to see whether the error
would quote a row that the view leaves out. Plain filters and inner joins held. Four kinds did not: `HAVING`, a condition after an outer
join, `OR ... IN (subquery)`, and a comparison with a scalar subquery. In each the failing condition moved down while the view's own could
not. That is a spurious error for anybody, so it was mended in the optimizer for all queries (`risky_conditions.rs`). We did not
build PostgreSQL's security barrier, and the documents do not promise one.
