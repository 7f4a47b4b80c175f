# An old disk while a seat passed lost puts silently

Script: `tests/bugs/store/bug_old_disk_while_a_seat_passes.py`. Found by an independent test of the blob store, before this round's fixes.

A replica came back on an old copy of its disk while the other holder of 20 puts was being retired. All 20 got 404. Its survey asked only the
seats: a lagging one and the empty newcomer. It now hears the former holder too, and copies its log. [The first seat bug](store-seat_passes_with_a_member_far_behind.md) has the design, its cost and
the tests.
