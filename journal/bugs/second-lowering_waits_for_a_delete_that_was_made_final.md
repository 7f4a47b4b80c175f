# A lowering waits for a delete that was made final

- **Found by** a developer and an independent tester, in four runs.
- **How it showed:** after a promotion had made a `delete --has-tag --now`, a lowering to 0.8.1 was still waiting after minutes.
- **Cause:** until 0.9.1 is finalized, a promotion's delete is one that can be undone for an undo window, and the lowering waits for every such delete. It also waited for one that had been repeated with `--now`, though nothing could come back. And `rejoin` ended only what a finalized promotion had hidden.
- **Fix:** a delete that a later final one covers no longer counts. `rejoin` makes the promotion's deletes final at either level, with records that 0.9.0 has.
- **Not explained:** one of the runs was said to be of a finalized cluster after `rejoin`. There the lowering took 24 s when it was tried again. Any other delete that can still be undone would explain it.
- **Cost:** none.
- **Test:** `tests/bugs/second/bug_lowering_waits_for_a_delete_that_was_made_final.py`.
