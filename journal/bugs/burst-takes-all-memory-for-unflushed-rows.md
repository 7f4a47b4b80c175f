# One database's burst got another's writes refused

Found by the engineer who ran [the utility mix on separate machines](../utility-mix-on-separate-machines.md): in the meters' minute, the phasors of one owner were refused for 20 s.

All shards of a node shared one bound on unflushed rows. The meters filled it while their flush was slow, so the phasors' rows stayed in the stream, whose writer then refused more.
Nor did the phasors flush: a memtable that is being flushed counted as memory about to come back.

## Fix

A database may take three quarters of what the others leave, and flushes at half of that. Equal shares would waste most of the memory among hundreds of small databases, and a fixed reserve fails with two bursts.
The cost: beside other databases, a bulk load flushes at a third of the memory and not at half, so its first segments are smaller. The first version did that to a database that was alone too, which a test noticed.

## Test

`a_database_whose_flush_is_stuck_leaves_memory_in_which_another_goes_on`.
