# A relay ran out of memory while many tables were made

Found by an engineer, in [a run on 150 machines](../roll-on-150-machines.md). While the benchmark made its 80,000 tables, the kernel killed four nodes of 0.8.1 in two tries, at 3.8 GB with `--memory 2GiB`.
Nothing was lost. A profile of one's last ten seconds had little but copies of bytes.

A reply carries up to 8 MiB of the entries that its asker lacks. Entries of a megabyte came faster than a one-core relay could send them, so each of 149 members lacked that much, and asked again while it waited.
Every call got a copy of its own, which then waited for the link. On one machine the link is never the limit.

Large replies are now counted until the network drops them. Past 32 MiB a reply carries at most 64 KiB, and its asker gets the rest by a push, from another relay or from the store. That costs one atomic load a reply.

Test: `replies_that_wait_for_the_network_take_bounded_memory` in `crates/log/tests/log/overload.rs`.
