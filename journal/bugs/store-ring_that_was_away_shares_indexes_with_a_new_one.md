# A ring that was away shared its indexes with a new one

Script: `tests/bugs/store/bug_ring_that_was_away_shares_indexes_with_a_new_one.py`. Found by an independent tester of the bundled store.

**How it showed.** A store accepted a loss without its second ring, and grew again. The old ring came back and served beside the new one, and 101 of 411 acknowledged puts were lost. 0.8.0 does the same.

**Cause.** Both rings had generation 1 in the same slots, and a process went by the address that it had heard last. No seat had passed, so no fork was seen.

**Fix.** Rosters of different eras that have the first holder of an added slot at different addresses are of different histories.

**Cost.** None. The ring that returns must run this release, and the store must be at level 2 or above.

**Tests.** The script.
