# An idle fleet refuses a burst of queries whose results are kept
Kind: promise. State: fixed.

**Showed.** A query took 3 s of a fleet's one core, and its result was kept. It was then sent forty times at once, as when many people open one dashboard.
Twenty-four got 429 with a `Retry-After` of 26 s, though no task ran and the others had their rows in 0.2 s.

**Cause.** So that queries which come together cannot all pass, each [counted as backlog](../../admission-by-capacity.md) from its arrival, at what its shape had cost before.
That is before planning, and so before anybody knows that it will reuse a result or follow an equal query.

**Fix.** A query is still refused on arrival if its lane is full. But it joins the backlog only once it is planned and known to need workers, and is checked again then.

**Cost.** The part of a burst that arrives before the lane is full may be planned and then refused.

**Test.** `tests/test_admission.py::test_an_idle_fleet_refuses_no_burst_of_queries_whose_results_are_kept`
