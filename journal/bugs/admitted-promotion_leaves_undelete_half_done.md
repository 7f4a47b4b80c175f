# A promotion left an undelete half done

Found by an independent tester of 0.8.0. `tests/bugs/admitted/bug_promotion_leaves_undelete_half_done.py` shows it.

**How it showed.** The promoted site had only some shards' rows back, for good.

**Cause.** A standby copied nothing of the past, and a promotion ended every graft.

**Fix.** A standby copies the list and the segments that an undelete reads. A promotion keeps the graft, and the new coordinator finishes it.
Copying them only beside the cuts was tried first: with a slow store, the standby showed half an undelete that it could not finish. Waiting without a bound would let one large
undelete hold up every database.

**Cost.** The standby falls behind while it copies them, by 20 s at most and then by 3 s. A promotion in that second phase still leaves the undelete part done.

**Tests.** The script, with and without `--control`.
