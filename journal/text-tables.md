# CSV, JSON and text

**The problem.** Partners send CSV and JSON, and a team that runs Trino has such tables in its metastore. Holdfast refused both. Text has no footer: nothing
says where a row begins, what type a column has, or whether the first line is a header. Each of those can be guessed wrongly without any error.

## Two sets of rules
A declared table has an oracle, Trino, whose readers never fail on a bad number and give NULL. A folder has none, and its user has declared nothing. One set of
rules would either differ from Trino or lose values in folders. So they share the framing, the decompression and the builders, and differ in one step, from a value's text to the value.

In a folder, inference and reading call the same parsers. So a later value gives what it would have given in the sample, or an error.

| option for a folder's types | why not |
|---|---|
| All `varchar`, as in Trino's CSV | Nothing is misread, but every sum needs a cast. |
| Read the whole table first | A coordinator would read terabytes. |
| `arrow-csv` and `arrow-json`, with their inference | They take `007` for 7 and a long id for a double. `arrow-csv` cannot tell `""` from an empty field. |
| `decimal` for numbers with a point | The scale is a guess, and a later value with one more digit fails. |
| **A sample, and only types that lose nothing** | Chosen. A column with one `NA` is text, which `DESCRIBE` shows. |

A title, a row of units and a row of totals are refused and not skipped, since a rule that skips lines will one day skip data. Errors quote no value, as a row filter may hide its row.

## Cutting a file whose quotes hold line ends
| option | why not |
|---|---|
| One task for a file, as DataFusion does when told of such line ends | A large file would take one core. |
| A stage that counts each extent's quotes | It reads the file twice, and needs a new kind of stage. |
| Take the next line that has the right number of fields | A value that itself holds CSV defeats it, in silence. |
| **Try both states, and have the task before check the guess** | Chosen. |

Under RFC 4180 the wrong state meets a quote in an impossible place within a few bytes, or sees no end of a row within the limit. That is why a row may have only 4 MiB: the evidence then lies in the task's own extent.
If both states survive, the task reads from the start of the file.

The first design had no check, and was exact only for well-formed files. One stray `5",` refutes the right state and fits the wrong one, and the rows before it would have been
dropped. The task before knows the true state, and now looks 64 KiB beyond its end. Hive's formats need none of this: a line end always ends a row.

## Libraries
`simd-csv` splits fields. Unlike `csv-core` it gives them as written, so a quoted empty text is not NULL. `serde_json` takes JSON apart one level at a time, and numbers stay text until their column is known.
`jiter` was not tried, since it turns on features of two libraries that Arrow uses. Hive's `OpenCSVSerde` and its nested separators have no library. 5,000 random lines against Trino found one difference, in a state that a doubled quote toggles.

## CPU
The aim was no more CPU than DuckDB. **Gzipped CSV meets it, plain CSV is 1.2 times that, and JSON 2.2 times.** These are CPU seconds for a filtered count of 1.5 million rows
of 7 columns, as medians of five runs in turn, on a busy machine. Holdfast's are those of a coordinator and a worker, through Trino's client, in a dev build in which only the crate `text` is optimized. No release build was timed.

| file | columns read | Holdfast | its reader alone, compiled as for a release | DuckDB 2.0.1, one thread |
|---|---|---|---|---|
| CSV, 118 MiB | 2 | 0.49 | 0.14 | 0.41 |
| | 7 | 0.83 | 0.42 | 0.70 |
| The same, gzipped | 2 | 0.67 | | 1.29 |
| | 7 | 0.97 | | 1.56 |
| JSON, 194 MiB | 2 | 0.99 | 0.50 | 0.47 |
| | 7 | 1.65 | 1.17 | 0.75 |

A file of 100 rows answers in 0.04 s, and 5,000 small files in 1.4 s at first and 0.6 s afterwards. A line of 300 MiB is refused in 1.2 s.

- Giving a field as a slice, and unescaping into one buffer, took all of CSV from about 1.5 times DuckDB's CPU to 1.2.
- Stepping over a JSON value that is not read, in place of finding its text, gains about a sixth with 2 columns, which is near the noise.
- Over half of JSON's time is within `serde_json`, which takes about eight calls for a value. Only another parser would close that gap.

## External tables
A Hive Metastore and Glue take no condition and no idempotency key. A repeated `create_table` could bring back a table that was dropped since. So the request is noted in the log, sent once, and recognized by a token among
the table's parameters. The price is `COMMIT_UNKNOWN` if an owner dies between its note and its request. `Writable` was not used: most of its methods are about Iceberg's metadata and files.

Checking for restricted tables only when a table is declared would let it outlive a later rule. So a declared table also reports its folder as a place that it has imported, and the rules that follow files apply.
