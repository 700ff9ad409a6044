# Proof of absence

**The problem.** Behind a gateway that gave one odd answer, queries were `complete` with rows missing, `DROP TABLE IF EXISTS` dropped nothing, and a
sweep deleted a neighbour's files. Each client of a service had its own rule for "not there", and each rule went by the status alone.

**The rule.** Absent, empty and "the last page" need the service's own word. Anything else is retried, and is then a retryable error.

| service | its own word | where |
|---|---|---|
| S3, Google, Azure | A listing's root element; an error code such as `NoSuchKey`; an ETag or a time on an object | `store/answers.rs` |
| REST | The protocol's type of error, or a sound listing of the level above that lacks the name | `catalog/metastore/rest/lookup.rs` |
| Glue | `EntityNotFoundException` for a first page; the expected member in a success | `metastore/glue.rs` |
| Hive | Thrift's declared exception, as before | `metastore/hive/client.rs` |

For buckets the check is in the transport, so the engine's own store, warehouses and tables all have it, and the library retries with its usual back-off.

## What was too strict
| first idea | why not |
|---|---|
| Only `NoSuchTable` and its kin are an absence | SeaweedFS answers a name with a capital or a `$` with 400 `BadRequestException`. Hence the listing of the level above, which a catalog that throttles fails too. |
| An empty 200 is an error | Apache's server over a Hadoop catalog announces views, and answers so on all their routes. It is believed twice in a row, until the server has once shown that it has views. |
| A listing needs its member | The protocol lets a server send `{}`. That too is believed twice in a row, and only as a first page. |
| A 404 to `HEAD` needs the header of a request's id | No protocol demands one. The miss is confirmed by a `GET`, which has a body. |
| Check every answer of the transport | Requests for credentials pass through it. Reads are marked, and listings and deletions known by their form. |

## What is left
A gateway that forges the service's own words is believed. So is one that answers `{}` to a REST listing twice in a row, or that keeps refusing the
routes of views of a server which announces none and has shown none. No real cloud was seen to give any of these answers: all came from a proxy before emulators.
