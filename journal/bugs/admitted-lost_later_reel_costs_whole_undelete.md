# A lost reel from after a delete cost the whole undelete

Found by an independent tester of backups and repairs. `tests/bugs/admitted/bug_lost_later_reel_costs_whole_undelete.py` shows it.

**How it showed.** The undelete named the reel and brought back no row, each time.

**Cause.** A rollup's closed bucket needs all that was logged since the delete. Without that, the rows were thrown away with the figures.

**Fix.** The rows come back in every shard, and those buckets keep the figures that they have. The answer is 409 and says so, and the delete stays on offer for one more try.
If that falls short too it succeeds, with `incomplete`: an offer that stayed would bar the table's earlier deletes. Computing the buckets from what is left was rejected, since it
would take the lost reel's rows out of figures that have them.

**Tests.** The script, with and without `--control`.
