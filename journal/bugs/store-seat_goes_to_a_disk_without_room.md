# A seat went to a disk without room

Script: `tests/bugs/store/bug_seat_goes_to_a_disk_without_room.py`. Found by an independent test of the blob store, before this round's fixes.

`stores retire` gave a group of 120 MiB to a disk of 96 MiB, and never returned. A process was fit if it was above `--min-free`, whatever the
group's size. The balancer now counts the group that it has chosen, and chooses again among the processes that stay above `--min-free` with it
(`balance/seats.rs`). If there is none it logs that, and looks again every 3 s. It costs one count of the group's keys for each change. A disk
that fills during the copy is still possible; retiring that process passes the seat on. The script is the test.
