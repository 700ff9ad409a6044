# A takeover put a waiting query behind all that its user had sent later
Kind: promise. State: fixed.

**Showed.** Under `queries_at_once`, a user's oldest query waited for over a minute while dozens of newer ones ran.

**Found by** the simulator, once its judge of starvation had ceased to excuse every query while any was queued.

**Cause.** A successor queued queries in the order in which it claimed them.

**Fix.** Each user's queue is in the order of acceptance.

**Test.** `crates/scheduler/src/owner/admission.rs::a_query_that_is_taken_over_goes_before_those_that_were_accepted_later`
