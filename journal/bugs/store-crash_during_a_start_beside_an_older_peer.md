# Beside a peer of 0.8.0, a crash during a start needs both peers

Script: `tests/bugs/store/bug_crash_during_a_start_beside_an_older_peer.py`. Found by an independent tester of the fixes. It is open, and loses nothing.

One peer is down and the other runs 0.8.0. A process that crashes again within milliseconds of using its memo waits, until the third is back or it is given `stores trust`. 0.8.0 does the same.

**Cause.** [The fix](../bugs/store-crash_during_a_start_needs_both_peers.md) notes the next ticket before the claim. A peer of 0.8.0 draws that at random when it is surveyed.

**Why it stays.** After such a crash the peer has a ticket that nobody has noted. That is just what it has if a copy of the disk has surveyed it and has had a say, so going on could lose puts.

**Ended.** 0.9.0 rolls only from 0.8.1. The script now starts from that release, and holds.
