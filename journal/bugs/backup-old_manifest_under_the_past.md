# The past made an old copy of a manifest look sound

- **Found by** the past's builder, running the older scripts at level 90. No release had it.
- **It showed** as deleted rows that were back, and a `repair` that said "sound". The next owner would have swept the rewrites, and the janitor the originals.
- **Cause.** A merge or a purge moves no place in a stream, so such a copy was noticed only by its missing segments. The past keeps those.
- **Fix.** A manifest that lists a marked segment is damage: for a claim, a seal, a new follower, `verify` and `repair`. The repair rebuilds it from the unmarked segments.
  It also takes the marker off any segment that it lists again from a backup, which the janitor would have deleted a day later.
- **Cost.** One listing of the shard's markers, beside the read of its manifest: about 1,700 keys with a flush a minute.
- **Not chosen.** Comparing counters with the kept versions takes one short listing, but a repair resets the counter, and versions expire while a copy keeps the segments.
- **Tests.** `backup/old_manifest_from_before_a_rewrite`, `…_a_merge_and_a_deletion`, and two in `crates/shard/tests/shard/restores.rs`.
