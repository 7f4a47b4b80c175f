# Fork of a fork shows rows of their common source

Found by an independent tester of the fixes.

**How it showed.** `up --fork-of B --dir trial` still serves the rows of another cluster, A, if `trial` holds an earlier fork of A and B is a later fork of A. Release 0.9.0 does so for any B.

**Cause.** `Lineage::is_of` in crates/fork/src/lineage.rs asks only whether the bucket has the entry from which the fork parted. Every later fork of A has it.

**Fix.** A bucket that has a fork's first entry after the shared one is not the source.

**Cost.** Opening a fork with `--fork-of` reads the source's entries since it began. A copy that was restored from a later backup of the source still passes for it.

**Test.** `tests/bugs/forks/bug_fork_of_a_fork_shows_rows_of_their_common_source.py`.
