# A store process that restarts cleanly beside a dead peer can wait for that peer

Found when `healing::a_parting_word_outlasts_a_change_of_seating_that_leaves_its_group_alone` failed once, on a machine with twice as much work as cores. It loses nothing.

The same steps were then run by hand: six new processes, one killed and its neighbour stopped as soon as all are ready, a retirement in the other ring, and the neighbour started again. Six stores shared each two cores, at the lowest priority.

| Binary | Runs in which it was not ready within 12 s |
|---|---|
| 0.8.1 | 2 of 240 |
| 0.9.0 | 2 of 240 |

With cores to spare, none of 12 runs of either failed. So it is no regression. The process says `waiting for` the dead peer, and logs nothing else.

**Cause: not found.** A parting word is left with one request and claimed with one, and `Group::part` removes the memo first. If either request fails, nothing vouches for the disk. That one did fail is a guess.
