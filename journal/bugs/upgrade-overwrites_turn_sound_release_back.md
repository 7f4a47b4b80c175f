# Overwrites of old rows made the judge reject a sound release

Scripts: `tests/bugs/upgrade/bug_overwrites_turn_sound_release_back.py` and `bug_flipping_value_turns_sound_release_back.py`. Found by an independent test of upgrades.

**How it showed.** A client rewrote a forecast every 2 s, or flipped a value many times a second, and the roll was turned back for wrong answers.

**Cause.** An answer that stood still for one window was compared with that from before the roll, however often it changed. And A, B, A from an old node, a new one and
the old one was blamed on the new one.

**Fix.** `src/upgrade/overwrites.rs` marks a question whose answer changes, with the same count, under owners that are not on trial, or for a second time while no shard moves.
Such a question is compared with the past only if it has lost rows. Two nodes must differ about it eight times with no agreement between.

Owners are now followed for each shard. As a set of nodes, a wrong owner that gains shards one by one would have looked like overwrites.

**Cost.** An owner that makes all nodes give wrong values is not seen in rows that are being overwritten, nor if its wrong values change again within three windows.

**What remains.** [Rare overwrites](upgrade-one_correction_turns_sound_release_back.md).

**Tests.** The scripts, of which the second first has a wrong release turned back under the same overwrites, and the tests in `overwrites.rs`.

**It showed again,** once, under load. Owners were looked up only at a window's end, so the first window after a restart always counted as one with a move, and its answers
were not looked at. A second change in it, or just after it, was so missed. Owners are now looked up at its beginning too. `overwrites.rs` has both cases.
