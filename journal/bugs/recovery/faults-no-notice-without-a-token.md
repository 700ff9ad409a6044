# Without an IMDSv2 token, a worker heard no notice from AWS
Kind: promise. State: fixed.

**Showed.** In a container on a machine whose hop limit is 1, the token never arrives. The worker missed its notice, its early warning and its zone, and said so in one line of its log.

**Cause.** It never asked without a token.

**Fix.** It does, and goes on so until the service answers 401. `GET /v1/cluster` has `notice_source_fails` for a worker whose service has failed three times in a row. Tried against a mock only.

**Test.** `tests/faults/test_notices.py::test_aws_is_asked_without_a_token_that_never_arrives_and_a_refusal_of_that_is_shown`
