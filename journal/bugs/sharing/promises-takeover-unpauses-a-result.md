# Each new owner let a paused result grow by `result_max_unread_size` again
Kind: promise. State: fixed.

**Found by** an independent test of the core under faults.

**Showed.** Under a limit of 8 MB and five takeovers, 56 MB were written, and no page was read.

**Cause.** A successor counted only the pages that it had published itself.

**Fix.** It takes all earlier pages for unread, each of their mean size, until the reader asks for a page.

**Cost.** A result whose reader is between two requests can pause after a takeover until the next.

**Test.** `crates/simulator/scenarios/paused-through-takeovers.txt`
