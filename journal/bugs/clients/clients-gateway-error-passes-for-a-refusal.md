# The console made a write twice after a gateway's error in JSON
Kind: outcome. State: fixed.

**Found by** an independent test of the clients.

**Showed.** A gateway passed an `INSERT` on, and answered 500 with `{"error": "Internal Server Error"}`. The console showed a refusal, and the next click on Run inserted the rows again.
With a number for `code`, the Python client raised an `AttributeError` that did not name the query.

**Cause.** Any member `error` was taken for the coordinator's. One without `retryable` counted as final, so the statement's id was forgotten.

**Fix.** Only an error in the documented form is the coordinator's.

**Test.** `tests/clients/test_gateway_errors.py`
