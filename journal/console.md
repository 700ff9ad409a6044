# The console

## The problem
"Why was my query slow?" has new answers here: a notice, a lost worker, a takeover. The coordinator that saw them is
probably gone by the time that someone asks.

## Decisions
**It is a client like any other.** The page is static, and gets all its data from the public API with the user's token.
So it looks the same on every coordinator, and has no permissions of its own to get wrong. History comes from the ledger,
and a query's profile is stored when it ends. The test reads a timeline from a coordinator that started after both of
the query's owners had died.

**No framework and no build step.** About 700 lines of plain modules are compiled into the binary. A bundler would have
made Node a requirement of `cargo build`. Text only ever becomes a text node, and the content policy allows nothing
remote or inline.

**Amber and red mean churn and failure only.** No stage is drawn in them, so a calm query has none, and the cost of a
troubled one shows at a glance.

**A profile is bounded.** It keeps 2,000 unusual attempts and an even sample of up to 2,000 ordinary ones. The browser
draws 40 workers, those that something happened to first.

## What it gives up
Events of single tasks stay out of the ledger, which is why a query costs only a handful of writes. So a timeline dies
with its owner, and the successor's starts at the takeover. The counts survive. A coordinator with a notice could pass
its timeline on; that is not built.

A bar starts when its attempt is sent, not when it runs, so a worker with one core shows two lanes.
