# A full store ended an undelete half done

Found by a model that read the code. It was first reproduced by `an_undelete_outlasts_a_full_store_that_ends_the_past`, in `crates/shard/tests/shard/grafts.rs`.

**How it showed.** Of two shards, one had its rows back when the store filled up. The past was given up, and 66 of 99 rows were back for good.

**Cause.** A horizon that passed a graft ended it. The janitor moves it so with under 16 MiB left, and so does an owner that cannot keep a manifest's version.

**Fix.** An undelete outlasts the horizon, as it already did a promotion. The janitor then keeps only what the graft's list names, and the record of final deletes.
Those rows were asked for, so they count as the table's, and the rest of the past is still gone before a write is refused.

**A wrong argument.** Sparing the graft had been ruled out, since every purge begins with it, and so no delete could free the room that it waits for. But a purge only *retires* a delete.
Its rows are freed by the shard's own sifting, and a graft that finds no room gives its turn up. One of its steps did wait for room, and no longer does.

**Cost.** The figures of buckets that a rollup has closed since the delete need reels, which grow with every write and so cannot be kept. The answer says `incomplete` for those.
A check after they are computed throws them away if the past has gone meanwhile.

**Tests.** That one, and `an_undelete_that_has_outlasted_the_past_says_that_closed_buckets_may_lack_its_rows`.
