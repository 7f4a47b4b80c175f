# A change whose reply was lost was carried out again

Script: `tests/bugs/history/bug_change_applied_twice.py`. Found by an independent test that checked clients' records under faults, before this round's
fixes.

**How it showed.** With the coordinator's replies cut off from one node for under 2 s, a delete, a drop and a rename each ran a second time and undid
what another client had done in between.

**Cause.** The sender sends a batch again when it has no reply. The draft took "its effect is there" for "it was done", which stops being true as soon
as somebody changes the same thing.

**Fix.** Every operator's change is already committed with a deed for the audit trail, which has a random nonce, and every node holds the last 1,000.
`Draft::admit` now grants an intent whose nonce is held, and writes nothing. The nonces are in the catalog and not in the coordinator's memory,
because the copy usually goes to its successor. No format changes.

A nonce is forgotten after 1,000 deeds, and one entry can hold more than that. The sender alone cannot rule this out, since its catalog may be behind,
and the coordinator alone cannot tell a copy from a first try. So the margin is split:

- The sender answers 504 once 750 deeds have followed its first try, by the catalog whose sequence it puts in the batch.
- The coordinator sends a signed batch back if a deed whose number is a multiple of 250 came after that sequence.

Sending back whenever any deed was forgotten is simpler, and was rejected on paper: once the trail is full that is every deed, so concurrent commands
would starve each other.

The sender also looks for its nonce before each resend. That answers sooner, and covers most of the window under a coordinator of 0.5.0.

It costs a scan of 1,000 keys for each signed intent, and a round trip for the commands in flight at every 250th deed. Still open: at the feature
level of 0.3.0 there are no deeds, and an older coordinator runs a copy again if the sender had not yet seen the first one land.

**Tests.** The script, and `a_copy_of_a_signed_intent_is_granted_and_undoes_nothing` and `no_copy_is_judged_once_its_deed_is_forgotten` in
`crates/catalog/tests/catalog/orders.rs`.
