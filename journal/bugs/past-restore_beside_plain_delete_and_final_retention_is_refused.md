# A restore beside a plain delete and a final retention was refused

Found by a reader of the changed tests. `tests/bugs/past/bug_restore_beside_plain_delete_and_final_retention_is_refused.py` shows it.

**How it showed.** 409, for a restore that 0.8.0 answered. A bucket that a later final delete had cut came with later writes, or not at all.

**Cause.** A delete voids the buckets that it cuts, and the scrub had freed the raw rows from which they are computed anew.

**Attempts.** The source's present gave later writes. Leaving the bucket out lost it. Sparing its raw rows would keep erased rows for a day. The random story then found stand-ins that were made before a seal and stored after it, and so passed for freed. The scrub now discards those.

**Fix.** Before it frees them, the scrub computes each cut bucket for every version of a manifest, and for every plain delete that was in force over that. It keeps the figures as a list of parts, under a hash of the inputs. A restore takes those, or computes them while the raw rows last. Nothing is taken from the present any more.

**Cost.** One computation and four puts for each such state.

**Tests.** The script, and the story of cut buckets in `crates/shard/tests/shard/rollups.rs`.
