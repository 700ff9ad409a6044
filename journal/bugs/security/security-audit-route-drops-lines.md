# A user could keep a query out of `GET /v1/audit` by decoys under its id
Kind: hole. State: fixed.

**Found by** an attacker.

**Showed.** Of 80 reads of a table, each sent with 299 requests that were refused, the route lacked three. The objects had them all.

**Cause.** Lines with the same id and microsecond were taken for one.

**Fix.** They must also agree in the user, in the start of the SQL, and in whether they are of a query. So nothing hides a statement that ran.

**Test.** `crates/coordinator/src/audit/files.rs::a_line_is_hidden_by_none_that_only_shares_its_id_and_time`
