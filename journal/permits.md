# A permit for each statement

**Problem.** Nine scripts showed one cause: a grant was checked once, by name, as a statement began. What came later checked only that the token existed.

**Design.** A `Permit` (`crates/sql/src/source/permit.rs`) is a token with notes: each database that the statement has opened, its ID, and for a read the grant
that opened it. Noting and checking are one call. A caller has no rights at all in a catalog that forbids any note, so each place that confirmed the
token now confirms the grants too: the review of running queries, and each commit. A cursor keeps its statement's permit, and confirms it at each fetch.

| Option | Why not |
|---|---|
| Ask `is_granted` again for each name | It ends a query of the default policy when the default changes, which 0.8.0 lets finish. Changes do go by it |
| Let any grant on the family do | That was the hole |
| One permit for a connection | The loss of one grant would end its use of all others |
| Keep a small result's query among the running ones | A held cursor would take a place and meet the time limit |

A superseded site confirms no token but the nodes' own. Its status and metrics stay open, since alerts read them. A site that has not heard of the
promotion cannot know, and serves as before.

**Cost.** A read of the log's tail at each fetch by a scoped or named token. `rejoin` no longer takes a named operator's token.

**Also closed, without scripts.** A scoped token cannot define a view of `system.audit`, and a long answer of the feed ends with its grant.

**Left.** An `INSERT` whose points fail after its deed keeps that row: noting it afterwards would let a crash hide saved rows. A writer can still push
older rows out of the 1,000 in `system.audit`, a number that replay fixes. The log keeps them all.
