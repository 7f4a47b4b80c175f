# One death stopped a group whose seat was passing

Script: `tests/bugs/store/bug_one_death_stops_a_group_whose_seat_passes.py`. Found by an independent test of the blob store, before this round's fixes.

The former holder lost its vote at once, and the newcomer got one only from both other replicas. With one of them dead the group stopped,
and the replacement made a second empty disk, which needed `--accept-loss`. A newcomer now inherits the former holder's vote and log, with one
other replica's answer. It may do so only if, since its own start, it has heard both while they knew nothing of the change. A newcomer that
restarts at that moment still needs both others, like any replica. [The first seat bug](store-seat_passes_with_a_member_far_behind.md) has the design and the tests.
