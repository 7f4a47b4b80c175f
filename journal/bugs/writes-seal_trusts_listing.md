# A seal stepped over a slot that only a listing had

Script: `tests/bugs/writes/bug_seal_trusts_listing.py`, which is also its test. Found by an independent test of the write path,
before this round's fixes.

One flipped bit in a listing named a slot that was never put. The seal went in after it, and the empty slot counted as the
generation's lost last one, which stopped every database of the stream.

A listing has no checksum. A slot that it leaves out is harmless, since the seal's put then loses. So the sealer only has to
confirm what is listed, and only the last nine: a slot that never landed is among the eight that can be in flight. That costs a
takeover one more round of small gets.

The writer's patrol had the same trust: it knew a seal only by its size in one listing, and would have deleted one whose size was altered.
It now deletes only what two listings agree on. That fault was found by reading, and no test stages it.
